"""Moves one stream's rows through the node's scanners and its link, smallest stream first."""

import asyncio
import itertools
import math
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from msgspec.structs import replace

from consentry.model.errors import OverloadedError, UnavailableError
from consentry.model.thresholds import get_thresholds
from consentry.owner.scan.ranks import StreamRanks
from consentry.owner.scan.scanners import ScannerFailedError, Scanners
from consentry.owner.scan.tasks import ScanTask, list_scan_tasks
from consentry.runtime.preemption import PreemptedError
from consentry.runtime.priority import Priority, PrioritySemaphore
from consentry.streams.pacing import WRITER_COUNT
from consentry.workers.handle import WORKER_FAILURE_COUNT_MAX, WorkerHungError
from consentry.workers.interface import Scan
from consentry.workers.messages import MemoryLimitError, OutgoingSegment, SegmentFile

BULK_BYTES_MIN = 192 << 20  # Of all of the owner's part ranges
_BULK_BUCKET_COUNT_MIN = 41  # Then all of the run's inputs have several gigabytes
_UNQUEUED_BYTES_MAX = 256 << 10  # Less than a round trip of the link's time
# In the sender, a batch overtakes this many earlier ones of a stream of twice its size.
_OVERTAKEN_BATCH_COUNT = 6
# Each batch costs a round trip to the sender, which takes milliseconds on a busy host.
_BATCH_BYTES = 2 << 20
_BATCH_SEGMENT_COUNT_MAX = 128
# After this long without output from any bulk scanner, a bulk stream queues with the small ones.
_STARVATION_SECONDS = 60.0
_STALL_CHECK_SECONDS = 2.0
_FULL_QUEUE_RETRY_SECONDS = 0.1


# Its future completes once the connection can take more. The number is the batch's rank.
BatchWriter = Callable[[Sequence[OutgoingSegment], float], asyncio.Future[None]]


class RowWriter(Protocol):
    """Receives the output of a `Transfer`, which keeps `priority` at the output's expected size."""

    priority: Priority

    async def write_file(self, input_index: int, data: SegmentFile) -> None: ...


@dataclass(slots=True)
class _RunningTask:
    task: ScanTask
    is_first: asyncio.Event = field(default_factory=asyncio.Event)  # Its output is next in order
    output_bytes: int = 0
    has_output: bool = False
    has_written: bool = False
    is_holding_scanner: bool = False  # Until its output has been written


class Transfer:
    def __init__(
        self, scanners: Scanners, scans: Sequence[Scan], writer: RowWriter, is_compressed: bool
    ) -> None:
        self._scanners = scanners
        self._writer = writer
        self._is_compressed = is_compressed
        self._pending = deque(list_scan_tasks(scans))
        self._running: deque[tuple[_RunningTask, asyncio.Task[None]]] = deque()
        self._ranks = StreamRanks(scans[0], self._pending, writer.priority)
        bucket_hash = scans[0].bucket_hash
        self._has_large_run = bool(
            bucket_hash and bucket_hash.bucket_count >= _BULK_BUCKET_COUNT_MIN
        )
        self._pending_cost = sum(task.cost for task in self._pending)
        self._is_sequential = self._pending_cost < get_thresholds().parallel_scan_cost_min
        self._failure_count = 0
        self._has_hung = False
        self._has_written = False
        self._is_starved = False
        self._progress_time = time.monotonic()

    @property
    def _is_bulk(self) -> bool:
        return self._has_large_run or self._ranks.output_bytes >= BULK_BYTES_MIN

    async def send_rows(self) -> None:
        """Raises the errors of `OutgoingStream.send`. Cancellation kills the running scans."""
        with self._scanners.offloader.track_cost(self._get_remaining_cost):
            await self._run_tasks()

    def _get_remaining_cost(self) -> tuple[float, bool]:
        scanning = (item.task.cost for item, _ in self._running if not item.has_output)
        return self._pending_cost + sum(scanning), self._is_bulk

    async def _run_tasks(self) -> None:
        try:
            while self._pending or self._running:
                self._start_tasks()
                first, future = self._running[0]
                first.is_first.set()
                while not (await asyncio.wait([future], timeout=_STALL_CHECK_SECONDS))[0]:
                    self._resolve_stall(first)
                if future.cancelled():
                    continue
                with self._scanners.refuse_failed_scan(first.task.scan):
                    try:
                        await future
                        self._ranks.finish_task(self._running.popleft()[0].task)
                    except (
                        MemoryLimitError,
                        PreemptedError,
                        ScannerFailedError,
                        WorkerHungError,
                    ) as error:
                        self._repeat_first_task(error)
        finally:
            self._cancel_tasks()

    def _start_tasks(self) -> None:
        """The tasks ahead of the one that is being sent bound the spooled bytes."""
        count = self._scanners.pool.slots.capacity
        is_scan_bound = not (self._running and self._running[0][0].has_output)
        if self._pending and is_scan_bound and not self._is_sequential:
            count += self._scanners.offloader.count_extra_tasks(self._is_bulk)
        while self._pending and len(self._running) < (1 if self._is_sequential else count):
            running = _RunningTask(self._pending.popleft())
            self._pending_cost -= running.task.cost
            self._running.append((running, asyncio.create_task(self._run_task(running))))

    def _resolve_stall(self, first: _RunningTask) -> None:
        if first.has_written:
            return
        progress_time = max(self._progress_time, self._scanners.bulk_progress_time)
        is_overdue = time.monotonic() - progress_time > _STARVATION_SECONDS
        if is_overdue and not self._is_starved and (self._is_bulk or first.task.is_bulk):
            self._is_starved = True
            self._cancel_tasks()
        elif any(running.is_holding_scanner for running, _ in self._running):
            # `first` may need one of the scanners that the later tasks hold while they wait for it.
            self._cancel_tasks(kept_count=1)

    def _cancel_tasks(self, kept_count: int = 0) -> None:
        while len(self._running) > kept_count:
            running, future = self._running.pop()
            if not future.cancel() and not future.cancelled():
                future.exception()  # Only the first task's error is reported
            self._pending.appendleft(running.task)
            self._pending_cost += running.task.cost

    def _repeat_first_task(
        self, error: MemoryLimitError | PreemptedError | ScannerFailedError | WorkerHungError
    ) -> None:
        """Or raise `error`, if that cannot help."""
        first = self._running[0][0]
        if isinstance(error, MemoryLimitError):
            if first.has_written or len(first.task.scan.parts) <= 1:
                raise error
            tasks = first.task.split_by_part()
        elif isinstance(error, PreemptedError):
            if first.has_written:
                raise error
            tasks = [first.task]
        elif isinstance(error, WorkerHungError):
            if first.has_written or self._has_hung:  # Another replica has other workers and disks.
                raise error
            self._has_hung, tasks = True, [first.task]
        else:
            self._failure_count += 1
            if self._failure_count >= WORKER_FAILURE_COUNT_MAX:
                raise error
            if first.has_written:
                raise UnavailableError(f"the owner's scan failed: {error}")
            tasks = [first.task]
        # The later tasks may hold the scanners while they wait for this one.
        self._cancel_tasks()
        self._pending.popleft()
        self._pending.extendleft(reversed(tasks))

    async def _run_task(self, running: _RunningTask) -> None:
        task = running.task

        async def write_output(data: SegmentFile, is_holding_scanner: bool) -> None:
            running.has_output, running.is_holding_scanner = True, is_holding_scanner
            if number := task.part_number:
                data = replace(
                    data, segments=[replace(s, part_number=number) for s in data.segments]
                )
            with data.file:
                self._record_output(running, data)
                await running.is_first.wait()
                running.has_written = self._has_written = True
                await self._writer.write_file(task.input_index, data)

        while True:
            try:
                return await self._scanners.read_segments(
                    task,
                    self._ranks.scan_priority,
                    write_output,
                    is_bulk=(self._is_bulk or task.is_bulk) and not self._is_starved,
                    is_compressed=self._is_compressed,
                    has_sent_rows=lambda: running.has_written,
                )
            except PreemptedError:
                if running.has_output:  # `_repeat_first_task` also discards the later tasks' work.
                    raise
            except OverloadedError:
                # Once rows have left, a failure would make the escrow request them again.
                await running.is_first.wait()
                if running.has_output or not self._has_written:
                    raise
                await asyncio.sleep(_FULL_QUEUE_RETRY_SECONDS)

    def _record_output(self, running: _RunningTask, data: SegmentFile) -> None:
        """Replace the task's estimate with its size. That demotes a stream that outgrows it."""
        self._progress_time = time.monotonic()
        previous_bytes = running.output_bytes or running.task.output_bytes
        running.output_bytes += sum(segment.arrow_byte_count for segment in data.segments)
        self._ranks.correct_output_bytes(running.task, running.output_bytes - previous_bytes)


class Link:
    """The sender sets the capacity of `slots`, and orders the batches that hold one."""

    def __init__(self) -> None:
        # Its waiters are admitted streams, whose number is limited already.
        self.slots = PrioritySemaphore(WRITER_COUNT, is_bounded=False)
        self._batch_indexes = itertools.count()

    def assign_rank(self, priority: Priority) -> float:
        return next(self._batch_indexes) + _OVERTAKEN_BATCH_COUNT * math.log2(max(priority.size, 1))


class LinkWriter:
    """Writes one stream's segments, each batch in its turn on the node's link."""

    def __init__(self, link: Link, priority: Priority, write_batch: BatchWriter) -> None:
        self.priority = priority
        self.is_writing = False  # Or waiting for a slot
        self._link = link
        self._write_batch = write_batch
        self._written_bytes = 0

    async def write_file(self, input_index: int, data: SegmentFile) -> None:
        await self.write_files([(input_index, data)])

    async def write_files(self, files: Iterable[tuple[int, SegmentFile]]) -> None:
        """Each of `files` follows the index of its input."""
        slots, priority, held_weight = self._link.slots, self.priority, 0
        self.is_writing = True
        try:
            for batch in _iter_batches(files):
                self._written_bytes += sum(item.segment.byte_count for item in batch)
                if self._written_bytes > _UNQUEUED_BYTES_MAX:
                    released_weight, held_weight = held_weight, 0
                    await slots.acquire(priority, 1, released_weight)
                    held_weight = 1
                await self._write_batch(batch, self._link.assign_rank(priority))
        finally:
            self.is_writing = False
            if held_weight:
                slots.release(priority)


def _iter_batches(files: Iterable[tuple[int, SegmentFile]]) -> Iterator[list[OutgoingSegment]]:
    batch, byte_count = list[OutgoingSegment](), 0
    for input_index, data in files:
        for segment, offset in data.iter_segments():
            byte_count += segment.byte_count
            if batch and (byte_count > _BATCH_BYTES or len(batch) == _BATCH_SEGMENT_COUNT_MAX):
                yield batch
                batch, byte_count = [], segment.byte_count
            batch.append(OutgoingSegment(input_index, data.file, segment, offset))
    if batch:
        yield batch
