"""Pulls a stream as a selection of cells, where the owner's permit states a retention term."""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NoReturn

from msgspec.structs import replace

from consentry.consent.messages import CELL_SET_COUNT_MAX, InputRequest
from consentry.consent.resources import Resources
from consentry.escrow.admission import format_requester
from consentry.escrow.attempts import Execution
from consentry.escrow.store.cell_index import HeldSet
from consentry.escrow.store.objects import RetainedCells
from consentry.escrow.store.retained_inputs import FetchCells, RetainedInputs
from consentry.ir.plan import Fragment
from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.protocol.retaining import is_unexpired, list_usable_columns, select_column_terms
from consentry.runtime.tasks import gather_or_cancel, wait_for_first
from consentry.wire.retention import CellSet, RetentionTerm, find_derivation, has_derivation
from consentry.wire.storage import Blob
from consentry.workers.interface import CellLoad, LoadedCells, SetRead, SpooledInput, StagedStream

# Sizes of the descriptors in one request. The first request of a run may be for a few rows.
_FIRST_OFFER_BYTES_MAX = 128 << 10
_OFFER_BYTES_MAX = 8 << 20
_DESCRIPTOR_OVERHEAD_BYTES = 200
_UNOFFERED_BYTES_MAX = 1 << 20  # Of the rows that answer a first request which omits descriptors
_OFFERED_OBJECT_COUNT_MAX = 256  # Each is an open file, and may be a key of the owner's guard
_PULL_COUNT_MAX = 2  # Of cells. After these, the stream is pulled as rows
_LARGE_COPY_BYTES_MIN = 64 << 20  # Of the input's Arrow size

# Receives the inputs and `ReleaseRequest.unannounced_bytes_max`.
StreamPull = Callable[[Sequence[InputRequest], int | None], Awaitable[StagedStream]]

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _Offer:
    """The retained cells that one request lists for one input."""

    fragment: Fragment
    terms: Mapping[str, RetentionTerm]  # By column
    sets: list[HeldSet]
    omitted_bytes: int  # Of the descriptors that exceed the request's limit
    input_bytes: (
        int  # The expected Arrow size of all part ranges, or 0 if the owner has not stated it
    )

    def list_cells(self) -> tuple[CellSet, ...]:
        return tuple(item.stored.cells for item in self.sets)


class CellPuller:
    def __init__(
        self, resources: Resources, retained: RetainedInputs, execution: Execution, owner: str
    ) -> None:
        self._resources = resources
        self._retained = retained
        self._execution = execution
        self._owner = owner
        self._avoided_nodes: set[NodeId] = set()  # They have failed to send their cells

    async def pull_stream(
        self, inputs: Sequence[InputRequest], unannounced_bytes_max: int | None, pull: StreamPull
    ) -> StagedStream:
        """Return what `pull` would return for `inputs` without retention."""
        is_first = unannounced_bytes_max is not None
        offer_bytes = (_FIRST_OFFER_BYTES_MAX if is_first else _OFFER_BYTES_MAX) // len(inputs)
        for _ in range(
            _PULL_COUNT_MAX if self._execution.held.permits[self._owner].retention else 0
        ):
            # An estimate without parts says that the owner sends the rows afresh.
            offers = [
                self._create_offer(item, offer_bytes)
                if is_first or item.part_range.part_ids
                else None
                for item in inputs
            ]
            requests = [
                item if offer is None else replace(item, cells=offer.list_cells())
                for item, offer in zip(inputs, offers, strict=True)
            ]
            # Rows that outweigh the omitted descriptors merit a second request, which lists them.
            omitted_bytes = sum(offer.omitted_bytes for offer in offers if offer is not None)
            limit_bytes = unannounced_bytes_max
            if limit_bytes and omitted_bytes:
                limit_bytes = min(limit_bytes, omitted_bytes, _UNOFFERED_BYTES_MAX)
            stream = await pull(requests, limit_bytes)
            if stream.estimates:
                return stream
            parts = await gather_or_cancel(map(self._load_cells, offers, stream.parts))
            loaded = tuple(part for part in parts if part is not None)
            if len(loaded) == len(parts):
                return StagedStream(loaded)
            self._execution.workspace.delete_parts(loaded)
        return await pull(inputs, unannounced_bytes_max)

    def _create_offer(self, request: InputRequest, byte_count_max: int) -> _Offer | None:
        """Return None if the input should be sent as rows."""
        execution, name = self._execution, request.fragment_name
        fragment = next((item for item in execution.plan.plan.fragments if item.name == name), None)
        if fragment is None:
            return None
        permit = execution.held.permits[self._owner]
        terms = select_column_terms(permit.retention, fragment, request.keys is not None)
        sets: list[HeldSet] = []
        object_ids: set[str] = set()
        omitted_bytes, part_ids = 0, request.part_range.part_ids
        # Concurrent runs store similar sets. Those of one part must not crowd out another's.
        part_bytes_max, part_bytes = byte_count_max // max(len(part_ids), 1), Counter[str]()
        for item in self._iter_sets(fragment, terms, part_ids) if terms else ():
            cells = item.stored.cells
            byte_count = len(cells.rows) + _DESCRIPTOR_OVERHEAD_BYTES
            object_count = len(object_ids) + (item.object_id not in object_ids)
            if (
                byte_count > min(byte_count_max, part_bytes_max - part_bytes[cells.part_id])
                or len(sets) >= CELL_SET_COUNT_MAX
                or object_count > _OFFERED_OBJECT_COUNT_MAX
            ):
                omitted_bytes += byte_count
            else:
                byte_count_max -= byte_count
                part_bytes[cells.part_id] += byte_count
                sets.append(item)
                object_ids.add(item.object_id)
        is_useful = terms and (sets or omitted_bytes or execution.entry.contract.retain_inputs)
        input_bytes = request.part_range.size_class or 0
        return _Offer(fragment, terms, sets, omitted_bytes, input_bytes) if is_useful else None

    def _iter_sets(
        self, fragment: Fragment, terms: Mapping[str, RetentionTerm], part_ids: Sequence[str]
    ) -> Iterator[HeldSet]:
        """Yield the usable sets. Those that a complete one makes redundant fall out of use."""
        resources, derivation = self._resources, find_derivation(fragment.spec) or ""
        now, nodes = resources.environment.get_time(), self._list_usable_nodes()
        for sets in self._retained.index.iter_sets_by_part(self._owner, fragment.table, part_ids):
            complete: set[tuple[str, str]] = set()  # Derivations and columns
            for item in sets:
                cells = item.stored.cells
                if (
                    item.node in nodes
                    and is_unexpired(cells, now)
                    and has_derivation(cells, derivation)
                ):
                    names = list_usable_columns(cells, terms)
                    columns = {
                        (cells.derivation, column.name)
                        for column in fragment.columns
                        if column.name in names and cells.has_column(column)
                    }
                    if not columns <= complete:
                        yield item
                    if cells.is_complete:
                        complete |= columns
                if not derivation and len(complete) == len(terms):
                    break

    def _list_usable_nodes(self) -> set[NodeId]:
        resources = self._resources
        return {resources.environment.node} | {
            node
            for node in resources.transport.rank_nodes(resources.member)
            if not (
                node in self._avoided_nodes
                or resources.transport.is_suspected(node)
                or resources.engine.is_path_stalled(node)
            )
        }

    async def _load_cells(self, offer: _Offer | None, part: SpooledInput) -> SpooledInput | None:
        """Return the rows of the owner's answer `part`, or None if they must be pulled again."""
        if offer is None or not part.has_cells:
            return part
        resources, workspace = self._resources, self._execution.workspace
        contract, is_recorded = self._execution.entry.contract, False
        local_sets = (item for item in offer.sets if item.node == resources.environment.node)
        load = CellLoad(
            part=part,
            columns=offer.fragment.columns,
            retained=[(item.object_id, item.stored) for item in offer.sets],
            local_ids=tuple(dict.fromkeys(item.object_id for item in local_sets)),
            object_id=resources.environment.create_id(),
            # One object must not evict all others.
            object_bytes_max=self._retained.quota_bytes // 2 if contract.retain_inputs else 0,
            requester=format_requester(contract),
            run_bytes=offer.input_bytes,
        )
        copies: list[tuple[list[int], SpooledInput]] = []
        try:
            loaded = await workspace.load_cells(load)
            if loaded.reads:
                await self._fetch_copies(offer, loaded.reads, copies)
                loaded = await workspace.load_cells(replace(load, copies=copies))
            if loaded.part is None:
                self._retained.delete_damaged_objects(loaded.object_ids)
            else:
                self._retained.record_uses(loaded.object_ids)
            if record := self._create_record(offer, load, loaded):
                is_recorded = True
                await self._retained.add_object(record, loaded.stored)
        except UnavailableError as error:
            _logger.warning("cannot load the cells of %s: %s", self._owner, error)
            return None
        finally:
            workspace.delete_parts([part, *(copy for _, copy in copies)])
            if not is_recorded:
                resources.tasks.start(resources.engine.cells.delete_object(load.object_id))
        return loaded.part

    async def _fetch_copies(
        self, offer: _Offer, reads: Sequence[SetRead], copies: list[tuple[list[int], SpooledInput]]
    ) -> None:
        """Have the other nodes select from their own sets, and add their answers to `copies`."""
        requester = format_requester(self._execution.entry.contract)
        is_large = offer.input_bytes >= _LARGE_COPY_BYTES_MIN
        reads_by_node: defaultdict[NodeId, list[SetRead]] = defaultdict(list)
        for read in reads:
            reads_by_node[offer.sets[read.set_index].node].append(read)

        async def fetch_copy(node: NodeId, node_reads: list[SetRead]) -> None:
            request = FetchCells(offer.fragment.columns, node_reads, requester, offer.input_bytes)
            stalled = asyncio.Event()

            async def fail_on_stall() -> NoReturn:
                await stalled.wait()
                raise UnavailableError(f"{node} does not send its cells")

            pull = self._execution.workspace.pull(node, encode(request), 1, is_large, stalled)
            try:
                stream = await wait_for_first([pull, fail_on_stall()])
            except UnavailableError:
                self._avoided_nodes.add(node)
                raise
            copies.extend(([read.set_index for read in node_reads], part) for part in stream.parts)

        await gather_or_cancel(fetch_copy(*item) for item in reads_by_node.items())

    def _create_record(
        self, offer: _Offer, load: CellLoad, loaded: LoadedCells
    ) -> RetainedCells | None:
        """Return None if there is nothing to keep, or if the permit's terms do not cover it all."""
        sets, entry = [item.cells for item in loaded.stored], self._execution.entry
        if not sets or any(list_usable_columns(item, offer.terms) != item.columns for item in sets):
            return None
        columns = list(dict.fromkeys(name for item in sets for name in item.columns))
        table, label = offer.fragment.table, f"Cells of {', '.join(columns)}"
        if offer.fragment.spec.is_aggregated:
            label = f"Partial aggregates of {', '.join(offer.fragment.source_columns)}"
        return RetainedCells(
            blob=Blob(load.object_id, loaded.object_bytes, ""),
            label=label,
            contract_id=entry.contract_id,
            approvers=entry.contract.approvers,
            snapshots={self._owner: {table: self._execution.snapshots[self._owner][table]}},
            origins=(),
            expires_at=min(item.expires_at for item in sets),
            node=self._resources.environment.node,
            terms=tuple(dict.fromkeys(offer.terms[name] for name in columns)),
            part_ids=tuple(dict.fromkeys(item.part_id for item in sets)),
        )
