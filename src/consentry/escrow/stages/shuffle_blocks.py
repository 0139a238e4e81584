"""Holds the outputs of one node's tasks, and moves their pieces between the escrow's nodes."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from consentry.consent.resources import Resources
from consentry.escrow.fetch.stream_hedging import pull_from_replicas
from consentry.escrow.stages.messages import FetchPieces, Location, Piece, PieceId, TaskOutput
from consentry.model.encoding import encode
from consentry.model.errors import DiskWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.priority import Priority
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.workers.interface import OutgoingStream, StagedPart, StagedStream, Workspace

PieceParts = Mapping[tuple[int, str], Sequence[StagedPart]]  # By `Piece.bucket` and `Piece.owner`
_Groups = tuple[tuple[PieceId, ...], ...]

# With the 2 s until a stream counts as stalled, the time after which a silent worker is removed
_STALL_TIMEOUT_SECONDS = 2.0


class LostInputError(UnavailableError):
    def __init__(self, message: str, location: Location | None = None) -> None:
        super().__init__(message)
        self.location = location


class PieceStore:
    def __init__(
        self, resources: Resources, location: Location, workspace: Workspace, tasks: TaskSet
    ) -> None:
        self.outputs: dict[str, TaskOutput] = {}
        self._resources = resources
        self._location = location
        self._workspace = workspace
        self._tasks = tasks
        self._parts: dict[PieceId, Sequence[StagedPart]] = {}
        self._broadcasts: dict[_Groups, asyncio.Task[Sequence[StagedPart]]] = {}

    def add_output(self, output: TaskOutput, parts: PieceParts) -> TaskOutput:
        """Return `output`, with this location and the pieces of `parts`."""
        pieces = []
        for (bucket, owner), items in parts.items():
            if byte_count := sum(part.byte_count for part in items):
                pieces.append(Piece(bucket, owner, byte_count))
                self._parts[output.output_id, bucket, owner] = items
            else:
                self._workspace.delete_parts(items)
        output = replace(output, location=self._location, pieces=tuple(pieces))
        self.outputs[output.output_id] = output
        return output

    def delete_output(self, output_id: str) -> None:
        if (output := self.outputs.pop(output_id, None)) is not None:
            for piece_id in _list_piece_ids(output):
                self._workspace.delete_parts(self._parts.pop(piece_id))

    async def copy_output(self, output: TaskOutput) -> TaskOutput:
        """Return a copy on this node, which survives the loss of the original."""
        groups = tuple((piece_id,) for piece_id in _list_piece_ids(output))
        parts = await self._pull_groups(output.location, groups) if groups else ()
        pairs = zip(groups, parts, strict=True)
        return self.add_output(output, {group[0][1:]: [part] for group, part in pairs})

    async def collect_pieces(
        self, outputs: Iterable[TaskOutput], is_broadcast: bool, copies: list[StagedPart]
    ) -> list[tuple[PieceId, Sequence[StagedPart]]]:
        """Return the parts of each piece. Those of a stage may all be under the first piece.

        The caller deletes the parts that are added to `copies`. A broadcast stays for other tasks.
        """
        by_location: defaultdict[Location, list[PieceId]] = defaultdict(list)
        for output in outputs:
            by_location[output.location] += _list_piece_ids(output)
        local = [(item, self._get_parts(item)) for item in by_location.pop(self._location, ())]

        async def fetch_pieces(
            location: Location, piece_ids: list[PieceId]
        ) -> list[tuple[PieceId, Sequence[StagedPart]]]:
            # A fragment's rows need their owner and their ids, which follow from their piece.
            has_owners = any(owner for _, _, owner in piece_ids)
            groups = tuple((item,) for item in piece_ids) if has_owners else (tuple(piece_ids),)
            if is_broadcast:
                parts = await self._pull_broadcast(location, groups)
            else:
                parts = await self._pull_groups(location, groups)
                copies.extend(parts)
            return [(group[0], [part]) for group, part in zip(groups, parts, strict=True)]

        remote = await gather_or_cancel(
            fetch_pieces(*item) for item in by_location.items() if item[1]
        )
        return local + [item for items in remote for item in items]

    async def send_pieces(
        self, stream: OutgoingStream, groups: _Groups, priority: Priority
    ) -> None:
        parts = [[part for item in group for part in self._get_parts(item)] for group in groups]
        await self._workspace.send_parts(stream, parts, priority)

    def _get_parts(self, piece_id: PieceId) -> Sequence[StagedPart]:
        if piece_id not in self._parts:
            raise UnavailableError(f"{self._location.node} has no piece {piece_id}")
        return self._parts[piece_id]

    async def _pull_broadcast(self, location: Location, groups: _Groups) -> Sequence[StagedPart]:
        pull = self._broadcasts.get(groups)
        if pull is None or (pull.done() and (pull.cancelled() or pull.exception())):
            pull = self._broadcasts[groups] = self._tasks.start(self._pull_groups(location, groups))
        return await asyncio.shield(pull)

    async def _pull_groups(self, location: Location, groups: _Groups) -> Sequence[StagedPart]:
        payload = encode(FetchPieces(location.session_id, groups))

        async def pull_from_node(node: NodeId, stalled: asyncio.Event) -> StagedStream:
            return await self._workspace.pull(node, payload, len(groups), True, stalled)

        try:
            return (
                await pull_from_replicas(
                    self._resources,
                    [location.node],
                    pull_from_node,
                    stall_timeout_seconds=_STALL_TIMEOUT_SECONDS,
                )
            ).parts
        except DiskWriteError:
            raise
        except UnavailableError as error:
            raise LostInputError(f"cannot fetch from {location.node}: {error}", location) from None


def _list_piece_ids(output: TaskOutput) -> list[PieceId]:
    return [(output.output_id, piece.bucket, piece.owner) for piece in output.pieces]
