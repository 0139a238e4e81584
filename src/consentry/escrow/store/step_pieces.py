"""Moves the pieces of objects between an escrow's nodes, and protects unrecorded ones."""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from typing import ClassVar, NoReturn

from consentry.consent.contracts import SignedContract
from consentry.consent.resources.data import EngineResources
from consentry.consent.streams import StreamRequest
from consentry.escrow.fetch.stream_hedging import pull_from_replicas
from consentry.model.encoding import compute_digest, encode
from consentry.model.errors import DiskWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.protocol.merging import check_exchange
from consentry.runtime.priority import Priority
from consentry.runtime.tasks import gather_or_cancel, wait_for_first
from consentry.transport.hedging import call_until_unreachable, wait_until_unreachable
from consentry.transport.interface import Peer, Request
from consentry.wire.saved_steps import Extent, StepPiece, StepUnavailableError
from consentry.workers.interface import (
    OutgoingStream,
    SpooledInput,
    StagedInput,
    StagedStream,
    Workspace,
)

_PEER_TIMEOUT_SECONDS = 2.0
_PREFIX_LENGTH = 24
_SILENCE_SECONDS = 2.0  # A large run saturates the holder's link

_logger = logging.getLogger(__name__)


class FetchStepPieces(StreamRequest, frozen=True, tag="FetchStepPieces"):
    """On a data connection. The stream has one input for each step file, which stays encrypted."""

    pieces: tuple[StepPiece, ...]
    requester: str


class FetchExtents(StreamRequest, frozen=True, tag="FetchExtents"):
    """On a data connection. The stream has one input, which stays encrypted."""

    extents: tuple[Extent, ...]
    requester: str


class DeleteStepPieces(Request[None], frozen=True):
    tag = "DeleteStepPieces"
    is_internal: ClassVar[bool] = True
    piece_ids: tuple[str, ...]


class ListSavingRuns(Request[tuple[str, ...]], frozen=True):
    """Returns the `get_piece_prefix` of each run that is saving steps on the node."""

    tag = "ListSavingRuns"
    is_internal: ClassVar[bool] = True


def get_piece_prefix(contract_id: str, run_id: str) -> str:
    """Return the start of the id of every piece that the run writes."""
    return compute_digest((contract_id, run_id))[:_PREFIX_LENGTH]


class StepPieces:
    def __init__(self, resources: EngineResources) -> None:
        self.last_use_times: dict[str, float] = {}  # Of this node's pieces, by id
        self._resources = resources
        self._saving_counts: Counter[str] = Counter()  # Of attempts, by piece prefix

    def start(self) -> None:
        transport = self._resources.transport
        transport.register(DeleteStepPieces, self._handle_deletion)
        transport.register(ListSavingRuns, lambda *_: tuple(self._saving_counts))
        self._resources.streams.register(FetchStepPieces, self._handle_fetch)
        self._resources.streams.register(FetchExtents, self._handle_extent_fetch)

    def protect_pieces(self, entry: SignedContract, run_id: str) -> AbstractContextManager[None]:
        """Keep the run's pieces on all nodes, although no ledger record names them yet."""
        if entry.contract.reuse is None:
            return nullcontext()
        return self.protect_piece(get_piece_prefix(entry.contract_id, run_id))

    @contextmanager
    def protect_piece(self, piece_id: str) -> Iterator[None]:
        counts = Counter([piece_id[:_PREFIX_LENGTH]])
        self._saving_counts += counts
        try:
            yield
        finally:
            self._saving_counts -= counts

    async def select_unprotected(self, piece_ids: Iterable[str]) -> list[str]:
        """A silent node protects nothing. If it records a step, that step is lost."""
        transport, prefixes = self._resources.transport, set[str]()

        async def ask_node(node: NodeId) -> None:
            with suppress(UnavailableError):
                call = call_until_unreachable(
                    transport, node, ListSavingRuns(), _PEER_TIMEOUT_SECONDS
                )
                prefixes.update(await call)

        await gather_or_cancel(map(ask_node, transport.rank_nodes(self._resources.member)))
        return [piece_id for piece_id in piece_ids if piece_id[:_PREFIX_LENGTH] not in prefixes]

    async def stage_pieces(
        self, workspace: Workspace, pieces: Iterable[StepPiece], requester: str
    ) -> list[StagedInput]:
        """Return a copy of each step file on another node. Raises `StepUnavailableError`."""
        by_node = self._group_by_node(dict.fromkeys(pieces))
        self.record_use(p.piece_id for p in by_node.pop(self._resources.environment.node, ()))
        copies = await gather_or_cancel(
            self._pull_pieces(workspace, node, FetchStepPieces(tuple(items), requester))
            for node, items in by_node.items()
        )
        return [copy for items in copies for copy in items]

    async def pull_extents(
        self, workspace: Workspace, holder: NodeId, extents: tuple[Extent, ...], requester: str
    ) -> SpooledInput:
        """Return the concatenation of `extents`. Raises `StepUnavailableError`."""
        return (await self._pull_inputs(workspace, holder, FetchExtents(extents, requester), 1))[0]

    def record_use(self, piece_ids: Iterable[str]) -> None:
        self.last_use_times |= dict.fromkeys(piece_ids, self._resources.environment.get_time())

    async def delete_pieces(self, pieces: Iterable[StepPiece]) -> None:
        """Skips a node that does not answer, which deletes them when it learns of the closure."""

        async def ask_node(node: NodeId, items: Sequence[StepPiece]) -> None:
            request = DeleteStepPieces(tuple(piece.piece_id for piece in items))
            with suppress(UnavailableError):
                await self._resources.transport.call(node, request, _PEER_TIMEOUT_SECONDS)

        await gather_or_cancel(ask_node(*item) for item in self._group_by_node(pieces).items())

    async def delete_local_pieces(self, piece_ids: Iterable[str]) -> None:
        for piece_id in piece_ids:
            self.last_use_times.pop(piece_id, None)
            try:
                await self._resources.engine.steps.delete_piece(piece_id)
            except OSError as error:  # The next sweep tries again.
                _logger.warning("cannot delete the piece %s yet: %s", piece_id, error)

    async def _pull_pieces(
        self, workspace: Workspace, holder: NodeId, request: FetchStepPieces
    ) -> list[StagedInput]:
        names = [name for piece in request.pieces for name in piece.list_step_file_names()]
        parts = await self._pull_inputs(workspace, holder, request, len(names))
        return [StagedInput(name, holder.member, p) for name, p in zip(names, parts, strict=True)]

    async def _pull_inputs(
        self, workspace: Workspace, holder: NodeId, request: StreamRequest, input_count: int
    ) -> tuple[SpooledInput, ...]:
        async def pull_from_node(node: NodeId, stalled: asyncio.Event) -> StagedStream:
            # A worker reads each copy as a whole file.
            payload = encode(request)
            return await workspace.pull(node, payload, input_count, True, stalled, input_count)

        async def watch_holder() -> NoReturn:
            await wait_until_unreachable(self._resources.transport, [holder], _SILENCE_SECONDS)
            raise UnavailableError("the node is silent")

        try:
            pull = pull_from_replicas(self._resources, [holder], pull_from_node)
            stream = await wait_for_first([pull, watch_holder()])
        except DiskWriteError:
            raise
        except UnavailableError as error:
            raise StepUnavailableError(f"cannot fetch a piece from {holder}: {error}") from None
        return stream.parts

    def _group_by_node(self, pieces: Iterable[StepPiece]) -> dict[NodeId, list[StepPiece]]:
        by_node = defaultdict(list)
        for piece in pieces:
            by_node[NodeId(self._resources.member, piece.node_index)].append(piece)
        return by_node

    async def _handle_deletion(self, peer: Peer, request: DeleteStepPieces) -> None:
        await self.delete_local_pieces(request.piece_ids)

    async def _handle_extent_fetch(self, stream: OutgoingStream, request: FetchExtents) -> None:
        check_exchange(self._resources.environment.node, stream.peer)
        self.record_use(extent.piece_id for extent in request.extents)
        priority = Priority(request.requester, sum(item.byte_count for item in request.extents))
        await self._resources.engine.steps.send_extents(stream, request.extents, priority)

    async def _handle_fetch(self, stream: OutgoingStream, request: FetchStepPieces) -> None:
        check_exchange(self._resources.environment.node, stream.peer)
        self.record_use(piece.piece_id for piece in request.pieces)
        priority = Priority(request.requester, sum(piece.byte_count for piece in request.pieces))
        await self._resources.engine.steps.send_pieces(stream, request.pieces, priority)
