"""The calls by which an owner's nodes run each other's scan tasks. No row leaves the member."""

import asyncio
import contextlib
import dataclasses
from pathlib import Path
from typing import ClassVar, NoReturn, cast

from msgspec.structs import replace

from consentry.consent.resources.data import TableResources
from consentry.consent.streams import StreamRequest
from consentry.model.encoding import decode, encode
from consentry.model.errors import PermissionDeniedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.owner.scan.offloading import Backlog
from consentry.owner.scan.outgoing import Stream
from consentry.owner.scan.scanners import Scanners
from consentry.owner.scan.tasks import ScanTask
from consentry.owner.scan.transfer import BULK_BYTES_MIN
from consentry.owner.slow_streams import CheckSlowStream, SlowStreamChecker
from consentry.runtime.priority import Priority
from consentry.runtime.tasks import wait_for_first
from consentry.streams.incoming import StreamClient
from consentry.transport.interface import Peer, Request
from consentry.workers.interface import OutgoingStream
from consentry.workers.linux import duplicate_file
from consentry.workers.messages import BucketSegment, SegmentFile, group_by_bucket

_TASK_TIMEOUT_SECONDS = 20.0
_OUTPUT_BYTES_MAX = 256 << 20  # Both nodes hold all of it on their disks


class GetScanBacklog(Request[Backlog], frozen=True):
    tag = "GetScanBacklog"
    is_internal: ClassVar[bool] = True
    version: str


class RunScanTask(StreamRequest, frozen=True, tag="RunScanTask"):
    """The stream has one input for each bucket of the task, or one in all."""

    version: str
    task: bytes  # An encoded `ScanTask`, whose format may differ in another `version`
    is_bulk: bool
    is_compressed: bool


class ReplicaScans:
    """Implements `ReplicaClient`, and serves its calls."""

    def __init__(
        self,
        resources: TableResources,
        scanners: Scanners,
        client: StreamClient,
        blob_directory: Path,
        slow_streams: SlowStreamChecker,
    ) -> None:
        self._resources = resources
        self._scanners = scanners
        self._client = client
        self._blob_directory = blob_directory
        self._slow_streams = slow_streams

    def start(self) -> None:
        self._resources.transport.register(GetScanBacklog, self._handle_backlog_request)
        self._resources.transport.register(CheckSlowStream, self._slow_streams.handle_request)
        self._resources.streams.register(RunScanTask, self._handle_task)
        self._scanners.offloader.client = self

    async def stop(self) -> None:
        await self._scanners.offloader.tasks.stop()

    def list_replicas(self) -> list[NodeId]:
        resources = self._resources
        return [
            node
            for node in resources.transport.rank_nodes(resources.member)
            if node != resources.environment.node
            and not (resources.transport.is_suspected(node) or self._client.is_path_stalled(node))
        ]

    async def fetch_backlog(self, node: NodeId) -> Backlog:
        request = GetScanBacklog(self._resources.engine.steps.version)
        return await self._resources.transport.call(node, request)

    async def pull_output(
        self, node: NodeId, task: ScanTask, is_bulk: bool, is_compressed: bool
    ) -> SegmentFile:
        version, bucket_hash = self._resources.engine.steps.version, task.scan.bucket_hash
        request = encode(RunScanTask(version, encode(task), is_bulk, is_compressed))
        stalled = asyncio.Event()

        async def raise_when_stalled() -> NoReturn:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stalled.wait(), _TASK_TIMEOUT_SECONDS)
            raise UnavailableError(f"the scan task at {node} has stalled or timed out")

        pull = self._client.pull(
            node,
            request,
            _count_inputs(task),
            is_bulk,
            lambda _: None,
            lambda _: contextlib.nullcontext(),
            stalled,
        )
        inputs = (await wait_for_first([pull, raise_when_stalled()])).inputs
        located = [
            BucketSegment(bucket, *location)
            for bucket, data in enumerate(inputs)
            for location in data.iter_segments()
        ]
        return SegmentFile(
            inputs[0].file,  # Of all inputs
            [item.segment for item in located],
            [item.offset for item in located],
            [item.bucket for item in located] if bucket_hash else [],
        )

    def _handle_backlog_request(self, peer: Peer, request: GetScanBacklog) -> Backlog:
        self._check_version(request.version)
        return self._scanners.offloader.get_backlog()

    async def _handle_task(self, stream: OutgoingStream, request: RunScanTask) -> None:
        if stream.peer.member != self._resources.member:
            raise PermissionDeniedError("only a node of the same member may send a scan task")
        self._check_version(request.version)
        task = self._localize_task(decode(request.task, ScanTask))
        groups: list[list[SegmentFile]] = [[] for _ in range(_count_inputs(task))]
        with contextlib.ExitStack() as files:

            async def add_output(data: SegmentFile, is_holding_scanner: bool) -> None:
                with data.file:
                    file = files.enter_context(duplicate_file(data.file))
                buckets = data.buckets or [0] * len(data.segments)
                located = zip(buckets, data.iter_segments(), strict=True)
                items = (BucketSegment(bucket, *location) for bucket, location in located)
                for bucket, output in group_by_bucket(file, items).items():
                    groups[bucket].append(output)
                if sum(item.byte_count for group in groups for item in group) > _OUTPUT_BYTES_MAX:
                    raise UnavailableError(f"the task's output exceeds {_OUTPUT_BYTES_MAX} bytes")

            # The caller would run this task next, so it goes before this node's own of its pool.
            scanning = self._scanners.read_segments(
                task,
                Priority(task.scan.requester, 1),
                add_output,
                is_bulk=request.is_bulk,
                is_compressed=request.is_compressed,
                is_local=True,
            )
            with (
                self._scanners.offloader.track_cost(lambda: (task.cost, request.is_bulk)),
                self._resources.tables.repair_on_corruption(task.scan.parts),
            ):
                await stream.run_until_reset(scanning)
            size = BULK_BYTES_MIN if request.is_bulk else task.output_bytes
            await cast("Stream", stream).send_files(groups, Priority(task.scan.requester, size))

    def _localize_task(self, task: ScanTask) -> ScanTask:
        """The caller's block checksums verify every byte that the scan reads from these copies."""
        parts = tuple(
            replace(part, path=str(self._blob_directory / Path(part.path).name))
            for part in task.scan.parts
        )
        return dataclasses.replace(task, scan=replace(task.scan, parts=parts))

    def _check_version(self, version: str) -> None:
        if version != (own_version := self._resources.engine.steps.version):
            raise UnavailableError(f"the node has version={own_version}, not {version}")


def _count_inputs(task: ScanTask) -> int:
    return task.scan.bucket_hash.bucket_count if task.scan.bucket_hash else 1
