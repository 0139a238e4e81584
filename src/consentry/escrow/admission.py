"""Bounds the attempts, staged runs, inputs and memory of an escrow node.

A job holds no worker or memory while it waits for its inputs. The engine grants the workers.
See journal/placement.md and journal/admission.md.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from consentry.escrow.stream_slots import StreamSlots
from consentry.runtime.priority import Priority, PrioritySemaphore
from consentry.runtime.tasks import wait_for_first
from consentry.runtime.timings import enter_phase
from consentry.wire.contract import Contract
from consentry.wire.views import Phase
from consentry.workers.config import MEMORY_PER_INPUT_BYTE, get_small_input_bytes

RETAINED_BYTES = 3 << 30

_JOB_MEMORY_BYTES_MIN = 1 << 30
_SMALL_ATTEMPT_COUNT = 64  # Each has a connection and a file per owner
_STAGED_BYTES_PER_MEMORY_BYTE = 4
_UNCOUNTED_BYTES_MAX = 1 << 20
# Of a whole escrow, since every node has a session of each. More would only share its threads.
_STAGED_RUN_COUNT = 16
_STAGED_RUN_EXEMPT_COUNT = 2
_LARGE_JOB_LOAD = 4  # In small jobs
_USED_BYTES_PER_INPUT_BYTE = 2
_SLOT_BYTES_MIN = 128 << 20
# Once a job or task has held memory for this long, other runs may use the spare memory.
_LONG_JOB_SECONDS = 5.0
# Once every holder of memory has run for this long, one job of another requester joins them.
_STALLED_MEMORY_SECONDS = 2 * _LONG_JOB_SECONDS
_STALLED_QUEUE_SECONDS = _STALLED_MEMORY_SECONDS  # The same for `disk` and `stages`
_STALL_CHECK_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class EscrowLimits:
    memory_bytes: int
    job_count: int
    saved_step_bytes: int
    partition_bytes: int
    retained_bytes: int = RETAINED_BYTES
    thread_count: int = 1
    descriptor_count: int = 65536


@dataclass
class _Overflow:
    """The runs that a stalled queue has admitted beyond its capacity, by at most as much again."""

    admitted_at: float = 0.0  # Of the queue's latest run, whether in `weights` or not
    weights: dict["Reservation", int] = field(default_factory=dict)


def format_requester(contract: Contract) -> str:
    return f"{contract.requester}/{contract.requester_user}"


class Reservation:
    """One job's share of the node. Each method replaces the share that it last granted."""

    def __init__(self, admission: "Admission", priority: Priority) -> None:
        self.is_large = False
        self._admission = admission
        self._priority = priority
        self._weights: dict[PrioritySemaphore, int] = {}
        self._disk_lock = asyncio.Lock()
        self._staged_bytes = 0
        self._excess_bytes = 0  # Of `_staged_bytes`, beyond the share of `Admission.disk`

    async def admit_attempt(self) -> None:
        """Call this before the permits are requested."""
        queues = self._admission.attempts, self._admission.spare_attempts
        try:
            async with asyncio.timeout(_LONG_JOB_SECONDS):
                await self._acquire(queues[0], 1, "admission_queue")
        except TimeoutError:
            await wait_for_first(self._acquire(queue, 1, "admission_queue") for queue in queues)
        enter_phase("permits")

    async def admit_stages(
        self, input_bytes: int, descriptor_count: int, node_count: int, staged_bytes: int
    ) -> None:
        """Wait until this node may coordinate a run that opens `descriptor_count` on each node.

        The other nodes never wait, so each of the `node_count` admits only its share of the runs.
        Call `reserve_disk` afterwards: an admitted run may be waiting for this job's disk share.
        """
        admission, capacity = self._admission, self._admission.stages.capacity
        # The other half is for connections, and for jobs without stages.
        descriptors_max = admission.descriptor_count / 2 / (_STAGED_RUN_EXEMPT_COUNT + 1)
        share = max(input_bytes, int(capacity * descriptor_count * node_count / descriptors_max))
        # One large run leaves room for a small one, which would otherwise wait for its transfer.
        weight_min = capacity // max(_STAGED_RUN_COUNT // node_count, 3)
        weight = max(min(share, capacity * 2 // 3), weight_min)
        self.is_large, self._priority.size = True, max(input_bytes, self._priority.size)
        self._release(admission.disk)
        if staged_bytes <= _UNCOUNTED_BYTES_MAX:
            self._release_attempt()
        await self._acquire_with_overflow(admission.stages, weight, "admission_queue")
        enter_phase("transfer")

    def has_disk_share(self) -> bool:
        return self._admission.disk in self._weights

    def record_staged_bytes(self, byte_count: int) -> None:
        """Make later jobs wait for the inputs that have arrived beyond this job's estimate."""
        admission, self._staged_bytes = self._admission, byte_count
        excess_bytes = 0
        if byte_count > admission.small_input_bytes:
            weight = min(byte_count, admission.disk_share_max)
            excess_bytes = max(weight - self._weights.get(admission.disk, 0), 0)
        added_bytes, self._excess_bytes = excess_bytes - self._excess_bytes, excess_bytes
        admission.disk.set_capacity(admission.disk.capacity - added_bytes)

    async def reserve_disk(self, input_bytes: int, staged_bytes: int = 0) -> None:
        """Wait until inputs of this expected Arrow size may be staged. Small ones never wait.

        `staged_bytes` of them have arrived already. Concurrent calls can only raise the share.
        """
        admission = self._admission
        weight = min(input_bytes, admission.disk_share_max)
        async with self._disk_lock:
            if input_bytes <= admission.small_input_bytes:
                return
            self.is_large, self._priority.size = True, max(input_bytes, self._priority.size)
            # Otherwise only the number of attempts bounds the rows of the jobs that wait here.
            if staged_bytes <= _UNCOUNTED_BYTES_MAX:
                self._release_attempt()
            if weight > self._weights.get(admission.disk, 0):
                await self._acquire_with_overflow(admission.disk, weight, "disk_queue")
                enter_phase("transfer")
                self.record_staged_bytes(self._staged_bytes)
            self._release_attempt()

    async def reserve_memory(self, staged_bytes: int) -> int:
        """Return the memory limit of a job whose complete inputs have this Arrow size."""
        admission, self._priority.size = self._admission, staged_bytes
        # A power of two, because a change of its limit makes a warm worker return its memory.
        memory_bytes = 1 << (MEMORY_PER_INPUT_BYTE * staged_bytes).bit_length()
        memory_bytes = min(memory_bytes, admission.large_bytes)
        if staged_bytes > admission.small_input_bytes:
            self.is_large = True
            # Spilling can be twenty times slower, and a quantile needs more than the estimate.
            if not admission.memory.used_weight:
                memory_bytes = min(2 * memory_bytes, admission.large_bytes)
            # The share is the expected use. The supervisor bounds the sum of the actual ones.
            share_bytes = max(_USED_BYTES_PER_INPUT_BYTE * staged_bytes, admission.job_share_min)
            memory_bytes = await self._acquire_memory(memory_bytes, min(share_bytes, memory_bytes))
        # The input size says nothing of join fan-out, so small jobs get room to exceed it.
        return max(memory_bytes, admission.job_bytes_min)

    async def reserve_slots(self, input_bytes: int) -> tuple[int, int]:
        """Return the memory limit and thread count of a stage's task with this Arrow size."""
        admission, slot_bytes = self._admission, self._admission.slot_bytes
        slot_count = min(
            MEMORY_PER_INPUT_BYTE * input_bytes // slot_bytes + 1, admission.slot_count
        )
        memory_bytes = await self._acquire_memory(slot_count * slot_bytes, slot_count * slot_bytes)
        return memory_bytes, max(memory_bytes // slot_bytes, 1)

    def release_memory(self) -> None:
        self._admission.memory_grants.pop(self, None)
        self._admission.memory_holders.pop(self, None)
        self._release(self._admission.memory)
        self._release(self._admission.spare_memory)

    def release(self) -> None:
        """Return every share. The reservation can be used again."""
        self.release_memory()
        for queue in [*self._weights, *self._admission.overflows]:
            self._release(queue)
        self.record_staged_bytes(0)

    async def _acquire_memory(self, memory_bytes: int, share_bytes: int) -> int:
        """Return `memory_bytes` with `share_bytes` of the queue, or less with spare memory."""
        admission, loop = self._admission, asyncio.get_running_loop()
        spare_bytes = min(memory_bytes, admission.spare_memory.capacity)

        def record_holder(limit_bytes: int) -> int:
            admission.memory_holders[self] = self._priority.requester, loop.time()
            return limit_bytes

        async def acquire_main() -> int:
            await self._acquire(admission.memory, share_bytes, "memory_queue")
            admission.memory_grants[self] = self._priority, loop.time()
            return record_holder(memory_bytes)

        async def acquire_spare() -> int:
            await admission.wait_for_long_job(self._priority)
            await self._acquire(admission.spare_memory, spare_bytes, "memory_queue")
            return record_holder(spare_bytes)

        async def bypass_queues() -> int:  # The supervisor bounds the memory that jobs use.
            await admission.wait_for_stalled_memory(self._priority.requester)
            return record_holder(spare_bytes)

        return await wait_for_first([acquire_main(), acquire_spare(), bypass_queues()])

    async def _acquire(self, queue: PrioritySemaphore, weight: int, phase: Phase) -> None:
        enter_phase(phase)
        await queue.acquire(self._priority, weight, self._weights.pop(queue, 0))
        self._weights[queue] = weight

    async def _acquire_with_overflow(
        self, queue: PrioritySemaphore, weight: int, phase: Phase
    ) -> None:
        overflow = self._admission.overflows[queue]
        stall_check = asyncio.create_task(self._admit_when_stalled(queue, weight))
        try:
            await self._acquire(queue, weight, phase)
        finally:
            stall_check.cancel()
        overflow.admitted_at = asyncio.get_running_loop().time()

    async def _admit_when_stalled(self, queue: PrioritySemaphore, weight: int) -> None:
        """A holder cannot be preempted, since its owners would release their rows again."""
        overflow, loop = self._admission.overflows[queue], asyncio.get_running_loop()
        while queue.has_waiter(self._priority):
            is_stalled = loop.time() - overflow.admitted_at >= _STALLED_QUEUE_SECONDS
            is_eligible = is_stalled and not queue.get_share(self._priority.requester)
            # A run raises its disk share with each owner's estimate.
            weights = overflow.weights | {self: weight}
            if (is_eligible or self in overflow.weights) and sum(
                weights.values()
            ) <= queue.capacity:
                overflow.weights, overflow.admitted_at = weights, loop.time()
                queue.force_admission(self._priority)
                return
            await asyncio.sleep(_STALL_CHECK_INTERVAL_SECONDS)

    def _release_attempt(self) -> None:
        self._release(self._admission.attempts)
        self._release(self._admission.spare_attempts)

    def _release(self, queue: PrioritySemaphore) -> None:
        if overflow := self._admission.overflows.get(queue):
            overflow.weights.pop(self, None)
        if queue in self._weights:
            queue.release(self._priority, self._weights.pop(queue))


class Admission:
    """Leaves a quarter of the memory to small jobs, which share no queue with large ones."""

    def __init__(self, limits: EscrowLimits) -> None:
        self.small_input_bytes = get_small_input_bytes(limits.memory_bytes, limits.job_count)
        self.large_bytes = limits.memory_bytes * 3 // 4
        self.job_bytes_min = min(_JOB_MEMORY_BYTES_MIN, self.large_bytes)
        # With more shares, most would only wait for a worker, and keep stages from the memory.
        self.job_share_min = self.large_bytes // (2 * limits.job_count)
        # A larger input would spill.
        self.partition_bytes = min(limits.partition_bytes, self.large_bytes // 2)
        self.worker_count = limits.job_count
        self.final_job_count = 0  # Started on this node, including repetitions
        # A slot is one thread with its share of the memory. Tasks in separate processes use half
        # the CPU time of one task on all threads (journal/exchange.md).
        self.slot_count = max(min(limits.thread_count, self.large_bytes // _SLOT_BYTES_MIN), 1)
        self.slot_bytes = self.large_bytes // self.slot_count
        self.attempts = PrioritySemaphore(_SMALL_ATTEMPT_COUNT, exempt_count=2)
        # One per requester, so that the queued jobs of a few cannot keep out all others.
        self.spare_attempts = PrioritySemaphore(1, exempt_count=_SMALL_ATTEMPT_COUNT - 1)
        disk_bytes = _STAGED_BYTES_PER_MEMORY_BYTE * limits.memory_bytes
        self.disk = PrioritySemaphore(disk_bytes, exempt_count=1)
        # No single job fills the queue's capacity, so a smaller one can always overtake it.
        self.disk_share_max = disk_bytes // 2
        # Of the runs that this node coordinates, in their bytes on all nodes
        self.stages = PrioritySemaphore(disk_bytes, exempt_count=_STAGED_RUN_EXEMPT_COUNT)
        self.overflows = {self.disk: _Overflow(), self.stages: _Overflow()}
        self.descriptor_count = limits.descriptor_count
        self.streams = StreamSlots()
        self.memory = PrioritySemaphore(self.large_bytes)
        # Beyond `limits.memory_bytes`, so that a runaway job does not block the other large ones.
        self.spare_memory = PrioritySemaphore(limits.memory_bytes // 4, exempt_count=1)
        self.memory_grants: dict[Reservation, tuple[Priority, float]] = {}  # Oldest first
        # Of `memory`, `spare_memory` or neither, each with its requester and start time
        self.memory_holders: dict[Reservation, tuple[str, float]] = {}
        self._reservations: set[Reservation] = set()

    def get_load(self) -> int:
        """Return the number of small jobs that would occupy the node as much as its jobs do."""
        return sum(_LARGE_JOB_LOAD if item.is_large else 1 for item in self._reservations)

    def get_queues(self) -> dict[str, PrioritySemaphore]:
        return {
            "admission": self.attempts,
            "stages": self.stages,
            "disk": self.disk,
            "streams": self.streams.shared,
            "memory": self.memory,
        }

    async def wait_for_long_job(self, priority: Priority) -> None:
        """Return once a job of another run than `priority`'s has held `memory` for a long time."""
        while True:
            now = asyncio.get_running_loop().time()
            times = (time for holder, time in self.memory_grants.values() if holder is not priority)
            if (delay_seconds := next(times, now) + _LONG_JOB_SECONDS - now) <= 0:
                return
            await asyncio.sleep(max(delay_seconds, _LONG_JOB_SECONDS / 100))

    async def wait_for_stalled_memory(self, requester: str) -> None:
        """Return once only long jobs hold memory, and none of them is `requester`'s."""
        while True:
            await asyncio.sleep(_STALL_CHECK_INTERVAL_SECONDS)
            latest_time = asyncio.get_running_loop().time() - _STALLED_MEMORY_SECONDS
            holders = self.memory_holders.values()
            if all(name != requester and time <= latest_time for name, time in holders):
                return

    @contextmanager
    def create_reservation(self, requester: str | Priority) -> Iterator[Reservation]:
        """The tasks of a run pass its `Priority`, so that they queue by the size of the run."""
        priority = Priority(requester) if isinstance(requester, str) else requester
        reservation = Reservation(self, priority)
        self._reservations.add(reservation)
        try:
            yield reservation
        finally:
            self._reservations.remove(reservation)
            reservation.release()
