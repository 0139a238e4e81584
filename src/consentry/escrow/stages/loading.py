"""Pulls one node's buckets from the owners, in order, and from each source at its own pace."""

import asyncio
from collections import Counter
from functools import partial

from consentry.consent.messages import BucketRequest, InputRequest, ReleaseRequest
from consentry.consent.resources.data import EngineResources
from consentry.escrow.attempts import Execution
from consentry.escrow.fetch.encrypted_requests import encrypt_request
from consentry.escrow.fetch.input_fetcher import pull_from_owner
from consentry.escrow.stages.layout import ExecutionLayout, Source
from consentry.escrow.stages.messages import Task
from consentry.escrow.stream_slots import RunStreamSlots, StreamSlots
from consentry.ir.graph import Exchange
from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.model.thresholds import get_thresholds
from consentry.runtime.priority import Priority
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.workers.interface import SpooledInput, StagedStream

_FILE_BYTES = 16 << 20  # Of Arrow data. A file stays on the disk until all its buckets are spent
_PREFETCHED_BUCKET_COUNT = 31  # After the latest that a task has asked for. Bounds the disk space
_STREAM_DESCRIPTOR_COUNT = 64  # Sockets, and the copies of the blocks that tasks are reading


def estimate_descriptor_count(resources: EngineResources, layout: ExecutionLayout) -> int:
    """Return about the most files and sockets that one node holds for a run."""
    node_count = len(resources.environment.roster.get_member(resources.member).nodes)
    file_count = sum(_count_files(item.byte_count // node_count) for item in layout.sources)
    task_count = sum(len(layout.list_task_buckets(stage.name)) for stage in layout.graph.stages)
    return file_count + task_count // node_count + _STREAM_DESCRIPTOR_COUNT


def _count_files(byte_count: int) -> int:
    return 1 + byte_count // _FILE_BYTES


class BucketLoader:
    def __init__(
        self,
        resources: EngineResources,
        execution: Execution,
        layout: ExecutionLayout,
        tasks: TaskSet,
        stream_slots: StreamSlots,
        priority: Priority,
    ) -> None:
        self._resources = resources
        self._execution = execution
        self._layout = layout
        self._tasks = tasks
        self._layouts = {t.source_name: t.layout for t in layout.graph.list_tasks(Exchange)}
        self._permit_set = encode(execution.held.permit_set)
        # By source and bucket. None once a task has taken the bucket.
        self._pulls: dict[tuple[Source, int], asyncio.Task[dict[int, SpooledInput]] | None] = {}
        self._later_buckets: dict[str, tuple[int, ...]] = {}  # By fragment name
        owner_bytes = Counter[str]()
        for source in layout.sources:
            owner_bytes[source.owner] += source.byte_count
        largest_owner = max(owner_bytes, key=owner_bytes.__getitem__, default="")
        self._stream_slots = RunStreamSlots(stream_slots, priority, largest_owner)
        self._node_indexes = {source: source.node_index for source in layout.sources}

    async def load_bucket(self, task: Task) -> list[tuple[str, SpooledInput]]:
        """Return one verified part, with its owner, for each source of the task's fragment."""
        name = self._layout.graph.get_fragment(task.name).name
        sources = [item for item in self._layout.sources if item.fragment_name == name]
        (bucket,) = task.buckets
        # Each node starts with other sources, so that all owners start to scan at once.
        start = self._resources.environment.random.randrange(len(sources))
        sources = sources[start:] + sources[:start]
        self._later_buckets[name] = task.later_buckets
        pulls = [self._take_pull(source, bucket) for source in sources]
        parts = await gather_or_cancel(map(asyncio.shield, pulls))
        return [(source.owner, item[bucket]) for source, item in zip(sources, parts, strict=True)]

    def _take_pull(self, source: Source, bucket: int) -> asyncio.Task[dict[int, SpooledInput]]:
        pull = self._pulls.get((source, bucket)) or self._start_pull(source, bucket)
        self._pulls[source, bucket] = None
        return pull

    def _start_pull(self, source: Source, bucket: int) -> asyncio.Task[dict[int, SpooledInput]]:
        """Request `bucket`, and as many of the later ones as fit in a request."""
        request_bytes = get_thresholds().bucket_request_bytes
        count = max(request_bytes * self._layout.bucket_count // max(source.byte_count, 1), 1)
        later = [item for item in self._list_unrequested(source) if item != bucket]
        buckets = (bucket, *later[: count - 1])

        async def pull_and_prefetch() -> dict[int, SpooledInput]:
            parts = await self._pull_buckets(source, buckets)
            # The next tasks start only once the slowest source has delivered these buckets.
            if unrequested := self._list_unrequested(source, _PREFETCHED_BUCKET_COUNT):
                self._start_pull(source, unrequested[0])
            return parts

        pull = self._tasks.start(pull_and_prefetch())
        self._pulls |= {(source, item): pull for item in buckets}
        return pull

    def _list_unrequested(self, source: Source, count_max: int | None = None) -> list[int]:
        """Return those of the next `count_max` buckets for which no pull has started."""
        buckets = self._later_buckets[source.fragment_name][:count_max]
        return [bucket for bucket in buckets if (source, bucket) not in self._pulls]

    async def _pull_buckets(
        self, source: Source, buckets: tuple[int, ...]
    ) -> dict[int, SpooledInput]:
        layout, transport = self._layout, self._resources.transport
        fragment_layout = self._layouts[source.fragment_name]
        request = ReleaseRequest(
            self._permit_set,
            (InputRequest(source.fragment_name, source.part_range),),
            buckets=BucketRequest(
                fragment_layout, layout.bucket_count, buckets, layout.graph.engine_version
            ),
        )
        # In the same order on every node, so that one other replica scans for a failed one.
        nodes = transport.rank_nodes(source.owner)
        nodes = sorted(nodes, key=lambda n: (n.index - self._node_indexes[source]) % len(nodes))

        async def pull_request(request: ReleaseRequest) -> StagedStream:
            pull = partial(self._pull_from_node, source, request, len(buckets))
            return await pull_from_owner(self._resources, nodes, pull, is_spooled=True)

        async with self._stream_slots.hold_slot(source.owner):
            stream = await self._execution.pull_release(source.owner, request, pull_request)
        return dict(zip(buckets, stream.parts, strict=True))

    async def _pull_from_node(
        self,
        source: Source,
        request: ReleaseRequest,
        bucket_count: int,
        node: NodeId,
        stalled: asyncio.Event,
    ) -> StagedStream:
        transport, held = self._resources.transport, self._execution.held
        payload = await encrypt_request(transport, held, node, request, stalled)
        file_count = _count_files(source.byte_count * bucket_count // self._layout.bucket_count)
        stream = await self._execution.workspace.pull(
            node, payload, bucket_count, True, stalled, file_count
        )
        if stream.estimates:
            raise UnavailableError(f"{node} sent an estimate instead of buckets")
        self._node_indexes[source] = node.index
        return stream
