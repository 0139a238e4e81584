"""Holds the outputs of one node's tasks, and moves their blocks between the escrow's nodes."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from consentry.consent.resources.data import EngineResources
from consentry.escrow.fetch.stream_hedging import StreamStalledError, pull_from_replicas
from consentry.escrow.stages.messages import (
    FetchShuffleBlocks,
    Location,
    ShuffleBlock,
    ShuffleBlockId,
    TaskOutput,
)
from consentry.model.encoding import encode
from consentry.model.errors import (
    ConnectionLostError,
    DiskWriteError,
    OverloadedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.runtime.priority import Priority
from consentry.runtime.tasks import Backoff, TaskSet, gather_or_cancel
from consentry.workers.interface import OutgoingStream, SpooledInput, StagedStream, Workspace

ShuffleBlockParts = Mapping[
    tuple[int, str], Sequence[SpooledInput]
]  # By `ShuffleBlock.bucket` and `ShuffleBlock.owner`
_Groups = tuple[tuple[ShuffleBlockId, ...], ...]

# With the 2 s until a stream counts as stalled, the time after which a silent worker is removed
_STALL_TIMEOUT_SECONDS = 2.0
# A source that accepts data connections and then loses each one is removed after this many.
_LOST_STREAM_COUNT_MAX = 12

_logger = logging.getLogger(__name__)


class LostInputError(UnavailableError):
    def __init__(self, message: str, location: Location | None = None) -> None:
        super().__init__(message)
        self.location = location


class ShuffleBlockStore:
    def __init__(
        self, resources: EngineResources, location: Location, workspace: Workspace, tasks: TaskSet
    ) -> None:
        self.outputs: dict[str, TaskOutput] = {}
        self._resources = resources
        self._location = location
        self._workspace = workspace
        self._tasks = tasks
        self._parts: dict[ShuffleBlockId, Sequence[SpooledInput]] = {}
        self._broadcasts: dict[_Groups, asyncio.Task[Sequence[SpooledInput]]] = {}

    def add_output(self, output: TaskOutput, parts: ShuffleBlockParts) -> TaskOutput:
        """Return `output`, with this location and the blocks of `parts`."""
        blocks = []
        for (bucket, owner), items in parts.items():
            if byte_count := sum(part.byte_count for part in items):
                blocks.append(ShuffleBlock(bucket, owner, byte_count))
                self._parts[output.output_id, bucket, owner] = items
            else:
                self._workspace.delete_parts(items)
        output = replace(output, location=self._location, blocks=tuple(blocks))
        self.outputs[output.output_id] = output
        return output

    def delete_output(self, output_id: str) -> None:
        if (output := self.outputs.pop(output_id, None)) is not None:
            for block_id in _list_block_ids(output):
                self._workspace.delete_parts(self._parts.pop(block_id))

    async def copy_output(self, output: TaskOutput) -> TaskOutput:
        """Return a copy on this node, which survives the loss of the original."""
        groups = tuple((block_id,) for block_id in _list_block_ids(output))
        parts = await self._pull_groups(output.location, groups) if groups else ()
        pairs = zip(groups, parts, strict=True)
        return self.add_output(output, {group[0][1:]: [part] for group, part in pairs})

    async def collect_blocks(
        self, outputs: Iterable[TaskOutput], is_broadcast: bool, copies: list[SpooledInput]
    ) -> list[tuple[ShuffleBlockId, Sequence[SpooledInput]]]:
        """Return the parts of each block. Those of a stage may all be under the first block.

        The caller deletes the parts that are added to `copies`. A broadcast stays for other tasks.
        """
        by_location: defaultdict[Location, list[ShuffleBlockId]] = defaultdict(list)
        for output in outputs:
            by_location[output.location] += _list_block_ids(output)
        local = [(item, self._get_parts(item)) for item in by_location.pop(self._location, ())]

        async def fetch_blocks(
            location: Location, block_ids: list[ShuffleBlockId]
        ) -> list[tuple[ShuffleBlockId, Sequence[SpooledInput]]]:
            # A fragment's rows need their owner and their ids, which follow from their block.
            has_owners = any(owner for _, _, owner in block_ids)
            groups = tuple((item,) for item in block_ids) if has_owners else (tuple(block_ids),)
            if is_broadcast:
                parts = await self._pull_broadcast(location, groups)
            else:
                parts = await self._pull_groups(location, groups)
                copies.extend(parts)
            return [(group[0], [part]) for group, part in zip(groups, parts, strict=True)]

        remote = await gather_or_cancel(
            fetch_blocks(*item) for item in by_location.items() if item[1]
        )
        return local + [item for items in remote for item in items]

    async def send_blocks(
        self, stream: OutgoingStream, groups: _Groups, priority: Priority
    ) -> None:
        parts = [[part for item in group for part in self._get_parts(item)] for group in groups]
        await self._workspace.send_parts(stream, parts, priority)

    def _get_parts(self, block_id: ShuffleBlockId) -> Sequence[SpooledInput]:
        if block_id not in self._parts:
            raise UnavailableError(f"{self._location.node} has no block {block_id}")
        return self._parts[block_id]

    async def _pull_broadcast(self, location: Location, groups: _Groups) -> Sequence[SpooledInput]:
        pull = self._broadcasts.get(groups)
        if pull is None or (pull.done() and (pull.cancelled() or pull.exception())):
            pull = self._broadcasts[groups] = self._tasks.start(self._pull_groups(location, groups))
        return await asyncio.shield(pull)

    async def _pull_groups(self, location: Location, groups: _Groups) -> Sequence[SpooledInput]:
        payload = encode(FetchShuffleBlocks(location.session_id, groups))

        async def pull_from_node(node: NodeId, stalled: asyncio.Event) -> StagedStream:
            return await self._workspace.pull(node, payload, len(groups), True, stalled)

        backoff, lost_count = Backoff(self._resources.environment.random), 0
        while True:
            try:
                stream = await pull_from_replicas(
                    self._resources,
                    [location.node],
                    pull_from_node,
                    stall_timeout_seconds=_STALL_TIMEOUT_SECONDS,
                )
                return stream.parts
            except DiskWriteError:
                raise
            except OverloadedError:
                pass
            except UnavailableError as error:
                lost_count += 1
                if lost_count >= _LOST_STREAM_COUNT_MAX or not self._may_retry(location, error):
                    message = f"cannot fetch from {location.node}: {error}"
                    _logger.warning("%s", message)
                    raise LostInputError(message, location) from None
            await backoff.sleep()

    def _may_retry(self, location: Location, error: UnavailableError) -> bool:
        """Return whether `error` concerns one connection, and not the source or its data path."""
        return isinstance(
            error, ConnectionLostError | StreamStalledError
        ) and not self._resources.engine.is_path_stalled(location.node)


def _list_block_ids(output: TaskOutput) -> list[ShuffleBlockId]:
    return [(output.output_id, block.bucket, block.owner) for block in output.blocks]
