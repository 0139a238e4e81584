"""Pulls a stream as a selection of cells, where the owner's permit states a retention term."""

import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.consent.messages import CELL_SET_COUNT_MAX, InputRequest
from consentry.consent.resources import Resources
from consentry.engine.interface import CellLoad, LoadedCells, StagedPart, StagedStream
from consentry.escrow.admission import format_requester
from consentry.escrow.attempts import Execution
from consentry.escrow.objects import RetainedCells
from consentry.escrow.retained_inputs import RetainedInputs
from consentry.model.errors import UnavailableError
from consentry.model.plan import Fragment
from consentry.model.retention import CellSet, RetentionTerm, StoredCellSet
from consentry.model.storage import Blob
from consentry.model.tasks import gather_or_cancel
from consentry.protocol.retaining import is_unexpired, list_usable_columns, select_column_terms

# Sizes of the descriptors in one request. The first request of a run may be for a few rows.
_FIRST_OFFER_BYTES_MAX = 128 << 10
_OFFER_BYTES_MAX = 3 << 20
_DESCRIPTOR_OVERHEAD_BYTES = 200
_OFFERED_OBJECT_COUNT_MAX = 256  # Each is an open file, and may be a key of the owner's guard
_PULL_COUNT_MAX = 2  # Of cells. After these, the stream is pulled as rows

# Receives the inputs and `ReleaseRequest.unannounced_bytes_max`.
StreamPull = Callable[[Sequence[InputRequest], int | None], Awaitable[StagedStream]]

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _Offer:
    """The retained cells that one request lists for one input."""

    fragment: Fragment
    terms: Mapping[str, RetentionTerm]  # By column
    sets: list[tuple[str, StoredCellSet]]  # With the id of each one's object
    omitted_bytes: int  # Of the descriptors that exceed the request's limit

    def list_cells(self) -> tuple[CellSet, ...]:
        return tuple(stored.cells for _, stored in self.sets)


class CellPuller:
    def __init__(
        self, resources: Resources, retained: RetainedInputs, execution: Execution, owner: str
    ) -> None:
        self._resources = resources
        self._retained = retained
        self._execution = execution
        self._owner = owner

    async def pull_stream(
        self, inputs: Sequence[InputRequest], unannounced_bytes_max: int | None, pull: StreamPull
    ) -> StagedStream:
        """Return what `pull` would return for `inputs` without retention."""
        is_first = unannounced_bytes_max is not None
        offer_bytes = (_FIRST_OFFER_BYTES_MAX if is_first else _OFFER_BYTES_MAX) // len(inputs)
        for _ in range(
            _PULL_COUNT_MAX if self._execution.held.permits[self._owner].retention else 0
        ):
            offers = [self._create_offer(item, offer_bytes) for item in inputs]
            requests = [
                item if offer is None else replace(item, cells=offer.list_cells())
                for item, offer in zip(inputs, offers, strict=True)
            ]
            # Rows that outweigh the omitted descriptors merit a second request, with all of them.
            omitted_bytes = sum(offer.omitted_bytes for offer in offers if offer is not None)
            limit_bytes = unannounced_bytes_max and min(
                unannounced_bytes_max, omitted_bytes or unannounced_bytes_max
            )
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
        execution, now = self._execution, self._resources.environment.get_time()
        name, permit = request.fragment_name, execution.held.permits[self._owner]
        fragment = next((item for item in execution.plan.plan.fragments if item.name == name), None)
        if fragment is None:
            return None
        terms = select_column_terms(permit.retention, fragment, request.keys is not None)
        sets: list[tuple[str, StoredCellSet]] = []
        object_ids: set[str] = set()
        omitted_bytes = 0
        objects = self._retained.iter_objects(self._owner, fragment.table) if terms else ()
        # The owner takes each row from the first set that has it, so duplicates fall out of use.
        for item in sorted(objects, key=lambda item: -item.record.blob.byte_count):
            for stored in item.sets:
                if not (
                    is_unexpired(stored.cells, now) and list_usable_columns(stored.cells, terms)
                ):
                    continue
                byte_count = len(stored.cells.rows) + _DESCRIPTOR_OVERHEAD_BYTES
                if byte_count > byte_count_max or len(sets) >= CELL_SET_COUNT_MAX:
                    omitted_bytes += byte_count
                else:
                    byte_count_max -= byte_count
                    sets.append((item.record.blob.blob_id, stored))
                    object_ids.add(item.record.blob.blob_id)
            if len(object_ids) >= _OFFERED_OBJECT_COUNT_MAX:
                break
        is_useful = terms and (sets or omitted_bytes or execution.entry.contract.retain_inputs)
        return _Offer(fragment, terms, sets, omitted_bytes) if is_useful else None

    async def _load_cells(self, offer: _Offer | None, part: StagedPart) -> StagedPart | None:
        """Return the rows of the owner's answer `part`, or None if they must be pulled again."""
        if offer is None or not part.byte_count:
            return part
        resources, workspace = self._resources, self._execution.workspace
        contract, is_recorded = self._execution.entry.contract, False
        load = CellLoad(
            part=part,
            columns=offer.fragment.columns,
            retained=offer.sets,
            object_id=resources.environment.create_id(),
            # One object must not evict all others.
            object_bytes_max=self._retained.quota_bytes // 2 if contract.retain_inputs else 0,
            requester=format_requester(contract),
        )
        try:
            loaded = await workspace.load_cells(load)
            for object_id in dict.fromkeys(offer.sets[index][0] for index in loaded.set_indexes):
                if loaded.part is None:
                    _logger.warning("the retained object %s is missing or damaged", object_id)
                    self._retained.delete_object(object_id)
                else:
                    self._retained.record_use(object_id)
            if record := self._create_record(offer, load, loaded):
                is_recorded = True
                await self._retained.add_object(record, loaded.stored)
        except UnavailableError as error:
            _logger.warning("cannot load the cells of %s: %s", self._owner, error)
            return None
        finally:
            workspace.delete_parts([part])
            if not is_recorded:
                resources.tasks.start(resources.engine.cells.delete_object(load.object_id))
        return loaded.part

    def _create_record(
        self, offer: _Offer, load: CellLoad, loaded: LoadedCells
    ) -> RetainedCells | None:
        """Return None if there is nothing to keep, or if the permit's terms do not cover it all."""
        sets, entry, table = (
            [item.cells for item in loaded.stored],
            self._execution.entry,
            offer.fragment.table,
        )
        if not sets or any(list_usable_columns(item, offer.terms) != item.columns for item in sets):
            return None
        columns = list(dict.fromkeys(name for item in sets for name in item.columns))
        return RetainedCells(
            blob=Blob(load.object_id, loaded.object_bytes, ""),
            label=f"Cells of {', '.join(columns)}",
            contract_id=entry.contract_id,
            approvers=entry.contract.approvers,
            snapshots={self._owner: {table: self._execution.snapshots[self._owner][table]}},
            origins=(),
            expires_at=min(item.expires_at for item in sets),
            node=self._resources.environment.node,
            terms=tuple(dict.fromkeys(offer.terms[name] for name in columns)),
            part_ids=tuple(dict.fromkeys(item.part_id for item in sets)),
        )
