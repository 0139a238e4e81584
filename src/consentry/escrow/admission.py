"""Bounds the attempts, staged inputs and memory of an escrow node. See journal/placement.md.

A job holds no worker or memory while it waits for its inputs. The engine grants the workers.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from consentry.engine.config import MEMORY_PER_INPUT_BYTE, get_small_input_bytes
from consentry.model.contract import Contract
from consentry.model.views import Phase
from consentry.runtime.priority import Priority, PrioritySemaphore
from consentry.runtime.timings import enter_phase

RETAINED_BYTES = 3 << 30

_JOB_MEMORY_BYTES_MIN = 1 << 30
_SMALL_ATTEMPT_COUNT = 64  # Each has a connection and a file per owner
_STAGED_BYTES_PER_MEMORY_BYTE = 4
_LARGE_JOB_LOAD = 4  # In small jobs


@dataclass(frozen=True)
class EscrowLimits:
    memory_bytes: int
    job_count: int
    saved_step_bytes: int
    partition_bytes: int
    retained_bytes: int = RETAINED_BYTES


def format_requester(contract: Contract) -> str:
    return f"{contract.requester}/{contract.requester_user}"


class Reservation:
    """One job's share of the node. Each method replaces the share that it last granted."""

    def __init__(self, admission: "Admission", requester: str) -> None:
        self.is_large = False
        self._admission = admission
        self._priority = Priority(requester)
        self._weights: dict[PrioritySemaphore, int] = {}

    async def admit_attempt(self) -> None:
        """Call this before the permits are requested."""
        await self._acquire(self._admission.attempts, 1, "admission_queue")
        enter_phase("permits")

    async def reserve_disk(self, input_bytes: int) -> None:
        """Wait until inputs of this expected Arrow size may be staged. Small ones never wait."""
        admission = self._admission
        if input_bytes > admission.small_input_bytes:
            self.is_large, self._priority.size = True, input_bytes
            self._release(admission.attempts)
            # No single job fills the queue's capacity, so a smaller one can always overtake it.
            weight = min(input_bytes, admission.disk.capacity // 2)
            await self._acquire(admission.disk, weight, "disk_queue")
            enter_phase("transfer")

    async def reserve_memory(self, staged_bytes: int) -> int:
        """Return the memory limit of a job whose complete inputs have this Arrow size."""
        admission, self._priority.size = self._admission, staged_bytes
        # A power of two, because a change of its limit makes a warm worker return its memory.
        memory_bytes = 1 << (MEMORY_PER_INPUT_BYTE * staged_bytes).bit_length()
        memory_bytes = min(memory_bytes, admission.large_bytes)
        if staged_bytes > admission.small_input_bytes:
            self.is_large = True
            await self._acquire(admission.memory, memory_bytes, "memory_queue")
        # The input size says nothing of join fan-out, so small jobs get room to exceed it.
        return max(memory_bytes, admission.job_bytes_min)

    def release(self) -> None:
        """Return every share. The reservation can be used again."""
        for queue in list(self._weights):
            self._release(queue)

    async def _acquire(self, queue: PrioritySemaphore, weight: int, phase: Phase) -> None:
        enter_phase(phase)
        await queue.acquire(self._priority, weight, self._weights.pop(queue, 0))
        self._weights[queue] = weight

    def _release(self, queue: PrioritySemaphore) -> None:
        if queue in self._weights:
            queue.release(self._priority, self._weights.pop(queue))


class Admission:
    """Leaves a quarter of the memory to small jobs, which share no queue with large ones."""

    def __init__(self, limits: EscrowLimits) -> None:
        self.small_input_bytes = get_small_input_bytes(limits.memory_bytes, limits.job_count)
        self.large_bytes = limits.memory_bytes * 3 // 4
        self.job_bytes_min = min(_JOB_MEMORY_BYTES_MIN, self.large_bytes)
        # A larger input would spill.
        self.partition_bytes = min(limits.partition_bytes, self.large_bytes // 2)
        self.worker_count = limits.job_count
        self.attempts = PrioritySemaphore(_SMALL_ATTEMPT_COUNT, exempt_count=2)
        self.disk = PrioritySemaphore(
            _STAGED_BYTES_PER_MEMORY_BYTE * limits.memory_bytes, exempt_count=1
        )
        self.memory = PrioritySemaphore(self.large_bytes)
        self._reservations: set[Reservation] = set()

    def get_load(self) -> int:
        """Return the number of small jobs that would occupy the node as much as its jobs do."""
        return sum(_LARGE_JOB_LOAD if item.is_large else 1 for item in self._reservations)

    def get_queues(self) -> dict[str, PrioritySemaphore]:
        return {"admission": self.attempts, "disk": self.disk, "memory": self.memory}

    @contextmanager
    def create_reservation(self, requester: str) -> Iterator[Reservation]:
        reservation = Reservation(self, requester)
        self._reservations.add(reservation)
        try:
            yield reservation
        finally:
            self._reservations.remove(reservation)
            reservation.release()
