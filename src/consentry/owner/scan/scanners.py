"""Runs an owner's scans, each in a worker of its own that the node can kill."""

import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import partial

from msgspec.structs import replace

from consentry.ir.scans import KeySet
from consentry.model.errors import (
    DiskWriteError,
    RefusalReason,
    RefusedError,
    SpoolWriteError,
    UnavailableError,
)
from consentry.model.thresholds import get_thresholds
from consentry.owner.scan.cache import ScanCache, compute_task_key
from consentry.owner.scan.offloading import Offloader, TaskOffer
from consentry.owner.scan.tasks import (
    OUTPUT_COST_FACTOR,
    ScanTask,
    has_small_table,
    list_scan_tasks,
)
from consentry.runtime.preemption import PreemptedError
from consentry.runtime.priority import Priority
from consentry.workers.config import EngineConfig
from consentry.workers.handle import (
    WORKER_FAILURE_COUNT_MAX,
    Worker,
    WorkerFailedError,
)
from consentry.workers.interface import JoinKeys, Scan, ScanEstimate
from consentry.workers.messages import LimitError, MemoryLimitError, ScanOutput, SegmentFile
from consentry.workers.pools import ExclusivePool
from consentry.workers.spawner import Spawner
from consentry.workers.supervisor import Activity, Supervisor, format_size

_IDLE_BYTES_MAX = 768 << 20  # With the libraries. A new worker would fault the same pages in again
_START_CPU_SECONDS = 0.15
_CACHING_START_CPU_SECONDS = 1.0
_COLUMN_CACHE_BYTES_MAX = 192 << 20
_LONG_TASK_THREAD_COUNT = 4
_COST_PER_CPU_SECOND = 1 << 30
_EXPECTED_CPU_SECONDS_MAX = 1.0  # Bounds the wait of the other runs that are served out of order
_KEY_SOURCE_BYTES_MIN = 16 << 20  # An estimate below this can ignore the row filter
_KEY_SOURCE_BYTES_MAX = 64 << 20  # More rows would have too many keys
_CHEAP_KEY_SCAN_COST = 256 << 20  # Worth spending to release fewer rows, however few bytes that is


class ScannerFailedError(UnavailableError):
    """A scanner exited during a call. The scan may be the cause."""


class Scanners:
    def __init__(
        self, member: str, config: EngineConfig, spawner: Spawner, supervisor: Supervisor
    ) -> None:
        count, timeout_seconds = config.scanner_count, config.idle_timeout_seconds
        create_pool = partial(
            ExclusivePool, idle_timeout_seconds=timeout_seconds, idle_bytes_max=_IDLE_BYTES_MAX
        )
        self.pool = create_pool(
            self._create_worker, count, is_preemptible=True, start_cpu_seconds=_START_CPU_SECONDS
        )
        # Usually one worker, so that each column is decoded once.
        self.small_table_pool = create_pool(
            partial(self._create_worker, min(config.memory_bytes // 4, _COLUMN_CACHE_BYTES_MAX)),
            count,
            is_preemptible=True,
            start_cpu_seconds=_CACHING_START_CPU_SECONDS,
        )
        self.cache = ScanCache(config)
        self.offloader = Offloader(count)
        # The kernel prefers small scans to these, including those of other nodes on the host.
        self._bulk_pool = create_pool(
            self._create_bulk_worker, count, start_cpu_seconds=_START_CPU_SECONDS
        )
        self.bulk_slots = self._bulk_pool.slots
        self.bulk_progress_time = 0.0  # When a bulk scanner last finished a task
        self.spill_directory = config.spill_directory
        self._member = member
        self._config = config
        self._spawner = spawner
        self._supervisor = supervisor

    async def estimate_scan(self, scan: Scan) -> Scan:
        if sum(part.byte_count for part in scan.parts) < get_thresholds().estimated_bytes_min:
            return scan
        try:
            pool = self._get_pool(has_small_table(scan))
            async with self._acquire_worker(pool, Priority(scan.requester)) as worker:
                estimate = await worker.call(
                    "owner.scan.scanner:estimate_scan", (scan,), ScanEstimate
                )
        except (LimitError, PreemptedError, RefusedError, ScannerFailedError):
            return scan  # Such a failure depends on the rows, so it must follow a logged release.
        return replace(scan, estimate=estimate)

    async def count_rows(self, scan: Scan) -> int:
        priority = Priority(scan.requester, sum(part.byte_count for part in scan.parts))
        with self.refuse_failed_scan(scan):
            for _ in range(WORKER_FAILURE_COUNT_MAX - 1):
                with contextlib.suppress(ScannerFailedError):
                    return await self._count_rows(scan, priority)
            return await self._count_rows(scan, priority)

    async def collect_own_keys(
        self, scan: Scan, key_set: KeySet, target_bytes: float
    ) -> JoinKeys | None:
        scan = await self.estimate_scan(scan)
        tasks = list_scan_tasks([scan])
        cost = sum(task.cost for task in tasks)
        parts = tuple(part for task in tasks for part in task.scan.parts)
        # Nearly every row of the target matches a source that is about as large.
        source_bytes_max = min(max(target_bytes / 4, _KEY_SOURCE_BYTES_MIN), _KEY_SOURCE_BYTES_MAX)
        # The keys of one part are cheap to collect, whatever its size.
        source_bytes = scan.estimate_output_bytes() if len(parts) > 1 else 0
        if source_bytes > source_bytes_max or cost > max(
            _CHEAP_KEY_SCAN_COST, OUTPUT_COST_FACTOR * target_bytes
        ):
            return None
        spec = replace(scan.spec, reduction=key_set)
        arguments = (replace(scan, spec=spec, parts=parts, estimate=None),)
        pool = self._get_pool(has_small_table(scan), source_bytes > _KEY_SOURCE_BYTES_MIN)
        try:
            async with self._acquire_worker(pool, Priority(scan.requester, cost), cost) as worker:
                (keys,) = await worker.call(
                    "owner.scan.scanner:collect_keys", arguments, tuple[JoinKeys | None]
                )
        except (LimitError, RefusedError, ScannerFailedError):
            return None  # Such a failure depends on the rows, so it must follow a logged release.
        return keys

    async def read_segments(
        self,
        task: ScanTask,
        priority: Priority,
        consume: Callable[[SegmentFile, bool], Awaitable[None]],
        *,
        is_bulk: bool,
        is_compressed: bool,
        is_local: bool = False,
        has_sent_rows: Callable[[], bool] = bool,
    ) -> None:
        """Pass the output of `task` to `consume`. Only a very large one keeps its worker waiting,
        which the second argument of `consume` states. Unless `is_local`, a replica may compute it.

        Raises `LimitError`, `ScannerFailedError`, or an error of the scan. Cancellation kills the
        worker.
        """
        key = compute_task_key(task, is_compressed)
        pool = self._get_pool(task.has_small_table, is_bulk)
        while (data := await self.cache.open_output(key)) is None:
            with self.offloader.offer_task(
                task, priority, pool.slots, is_bulk=is_bulk, is_local=is_local
            ) as offer:
                with offer.exit_on_assignment():
                    async with self._acquire_worker(
                        pool, priority, task.cost, has_sent_rows
                    ) as worker:
                        offer.withdraw()
                        if not self.cache.is_available(key, is_bulk):
                            output = await self._start_task(
                                worker, task, key, is_bulk, is_compressed
                            )
                            data = await self._finish_task(worker, output, consume, is_bulk)
                if offer.replica is not None and not self.cache.is_available(key, is_bulk):
                    data, is_local = await self._offload_task(offer, key, is_compressed), True
            if data is not None:
                break
            await self.cache.wait_for_scan(key, is_bulk)
        await consume(data, False)

    @contextlib.contextmanager
    def refuse_failed_scan(self, scan: Scan) -> Iterator[None]:
        """Make a limit or a repeated failure final. Another replica would meet it too."""
        try:
            yield
        except MemoryLimitError:
            size = format_size(self._config.scanner_memory_bytes)
            raise self._create_refusal(scan, f"exceeded the memory limit of {size}") from None
        except LimitError as error:
            raise self._create_refusal(scan, f"exceeded {error}") from None
        except ScannerFailedError:
            cause = f"ended its worker {WORKER_FAILURE_COUNT_MAX} times"
            raise self._create_refusal(scan, cause) from None

    async def _start_task(
        self, worker: Worker, task: ScanTask, key: str | None, is_bulk: bool, is_compressed: bool
    ) -> ScanOutput:
        # Threads shorten a long task, but add CPU time that other tasks could use.
        is_idle = self.pool.slots.used_weight + self.bulk_slots.used_weight == 1
        thread_count = min(_LONG_TASK_THREAD_COUNT, self._config.thread_count)
        arguments = (task.scan, is_compressed, thread_count if task.is_long and is_idle else 1)
        scanning = worker.call("owner.scan.scanner:start_scan", arguments, ScanOutput)
        if key is None:
            return await scanning
        with self.cache.register_scan(key, is_bulk):
            if (output := await scanning).is_last:
                self.cache.add_output(key, task, output.data)
        return output

    async def _finish_task(
        self,
        worker: Worker,
        output: ScanOutput,
        consume: Callable[[SegmentFile, bool], Awaitable[None]],
        is_bulk: bool,
    ) -> SegmentFile:
        """Return the last output, and pass the others to `consume`."""
        while not output.is_last:
            await consume(output.data, True)
            output = await worker.call("owner.scan.scanner:continue_scan", (), ScanOutput)
        if is_bulk:
            self.bulk_progress_time = time.monotonic()
        return output.data

    async def _offload_task(
        self, offer: TaskOffer, key: str | None, is_compressed: bool
    ) -> SegmentFile | None:
        if key is None:
            return await self.offloader.pull_output(offer, is_compressed)
        with self.cache.register_scan(key, offer.is_bulk):
            if (data := await self.offloader.pull_output(offer, is_compressed)) is not None:
                self.cache.add_output(key, offer.task, data)
        return data

    def _get_pool(self, is_small_table: bool, is_bulk: bool = False) -> ExclusivePool:
        if is_bulk:
            return self._bulk_pool
        return self.small_table_pool if is_small_table else self.pool

    async def _count_rows(self, scan: Scan, priority: Priority) -> int:
        pool = self._get_pool(has_small_table(scan))
        async with self._acquire_worker(pool, priority, priority.size) as worker:
            return await worker.call("owner.scan.scanner:count_rows", (scan,), int)

    @contextlib.asynccontextmanager
    async def _acquire_worker(
        self,
        pool: ExclusivePool,
        priority: Priority,
        cost: float = 0,
        has_sent_rows: Callable[[], bool] = bool,
    ) -> AsyncIterator[Worker]:
        """`cost` is that of the call, in bytes filtered."""
        cpu_seconds = min(cost / _COST_PER_CPU_SECOND, _EXPECTED_CPU_SECONDS_MAX)
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(self._limit_bulk_scans)
            worker = await stack.enter_async_context(pool.acquire(0, priority, cpu_seconds))
            self._limit_bulk_scans()
            activity = Activity(
                requester=priority.requester,
                worker=worker,
                memory_bytes_max=self._config.scanner_memory_bytes,
                has_sent_rows=has_sent_rows,
            )
            try:
                async with self._supervisor.supervise(activity):
                    yield worker
            except WorkerFailedError as error:
                raise ScannerFailedError(str(error)) from None
            except DiskWriteError as error:  # The escrow would take it for its own disk's
                raise SpoolWriteError(f"the owner's scan failed: {error}") from None

    def _limit_bulk_scans(self) -> None:
        """The kernel moves waiting threads to a core that is idle, but late to one that is not."""
        self.bulk_slots.set_capacity(max(self.pool.slots.capacity - self.pool.slots.used_weight, 1))

    def _create_refusal(self, scan: Scan, cause: str) -> RefusedError:
        return RefusedError(
            RefusalReason.EXECUTION_FAILED,
            self._member,
            f"the part of the SQL that {self._member} evaluates on table {scan.spec.table} "
            f"{cause}. Read fewer rows, or compute smaller values.",
        )

    async def _create_bulk_worker(self) -> Worker:
        worker = await self._create_worker()
        worker.move_to_background()
        return worker

    async def _create_worker(self, cache_bytes: int = 0) -> Worker:
        self._spawner.check_sandbox()
        worker = await self._spawner.spawn("scanner")
        directory = str(self._spawner.create_spill_directory(worker))
        # The other half is for what DuckDB does not account for, such as the exported batches.
        arguments = (self._member, directory, self._config.scanner_memory_bytes // 2, cache_bytes)
        return await self._spawner.prepare_worker(worker, "owner.scan.scanner:prepare", arguments)
