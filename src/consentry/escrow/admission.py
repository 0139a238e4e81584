"""Admission of jobs by memory, fair between requesters and sizes."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from consentry.model.contract import Contract
from consentry.model.errors import OverloadedError
from consentry.runtime.priority import Priority, PrioritySemaphore

_JOB_MEMORY_BYTES_MIN = 1 << 30
_LARGE_TRANSFER_COUNT = 2
# A job mostly waits for permits and inputs. The engine computes only `job_count` at a time.
_SLOTS_PER_WORKER = 4
# A measured self-join peaked at 1.5 times its input. The rest is slack, since spilling is slow.
_MEMORY_PER_STAGED_BYTE_MIN = 3


@dataclass(frozen=True)
class EscrowLimits:
    memory_bytes: int
    job_count: int
    intermediate_bytes: int
    partition_bytes: int


def format_requester(contract: Contract) -> str:
    return f"{contract.requester}/{contract.requester_user}"


class Reservation:
    """One job's share of the node. A job holds a job slot until it turns out to be large."""

    def __init__(self, admission: "Admission", requester: str, may_queue: bool) -> None:
        self._admission = admission
        self._priority = Priority(requester)
        self._may_queue = may_queue
        self._held: tuple[PrioritySemaphore, int] | None = None

    async def acquire_slot(self) -> None:
        admission = self._admission
        # A large transfer fills the node's link, so a job with a choice goes elsewhere.
        if not self._may_queue and admission.large_transfers.used_weight:
            raise OverloadedError("the escrow node is receiving a large job")
        if not self._may_queue and len(admission.long_jobs) >= admission.worker_count:
            raise OverloadedError("long jobs occupy all workers of the escrow node")
        # A short wait costs less than starting workers and connections on another node.
        waiter_count = admission.slots.count_waiters(self._priority.requester)
        if not self._may_queue and waiter_count >= admission.worker_count:
            raise OverloadedError("the escrow node is at capacity")
        await self._exchange(admission.slots, 1)

    async def reserve_transfer(self, input_bytes: int) -> None:
        """If the inputs may be large, give the slot to small jobs and queue with the large."""
        admission, self._priority.size = self._admission, input_bytes
        if _MEMORY_PER_STAGED_BYTE_MIN * input_bytes > admission.slot_bytes:
            # Little is released yet, so moving to another node costs mainly a round of permits.
            if admission.long_jobs and not self._may_queue:
                raise OverloadedError("the escrow node is already running a long job")
            admission.long_jobs.add(self)
        if input_bytes > admission.slot_bytes:
            self._release_share()
            await self._exchange(admission.large_transfers, 1)

    async def reserve_link(self) -> None:
        """Wait until no other large job is being staged. A partition needs this, not a slot."""
        await self._exchange(self._admission.large_transfers, _LARGE_TRANSFER_COUNT)

    async def reserve_memory(self, staged_bytes: int) -> int:
        """Return the memory limit of a job whose inputs have this Arrow size."""
        admission, self._priority.size = self._admission, staged_bytes
        # A power of two, because a change of its limit makes a warm worker return its memory.
        memory_bytes = 1 << (_MEMORY_PER_STAGED_BYTE_MIN * staged_bytes).bit_length()
        memory_bytes = min(memory_bytes, admission.large_bytes)
        if memory_bytes > admission.slot_bytes:
            # The earlier share is kept meanwhile, which bounds the staged data that waits here.
            await self._exchange(admission.large_jobs, memory_bytes)
        # The input size says nothing of join fan-out, so small jobs get room to exceed it.
        return max(memory_bytes, admission.job_bytes_min)

    def release(self) -> None:
        self._admission.long_jobs.discard(self)
        self._release_share()

    def _release_share(self) -> None:
        if self._held is not None:
            queue, weight = self._held
            self._held = None
            queue.release(self._priority, weight)

    async def _exchange(self, queue: PrioritySemaphore, weight: int) -> None:
        await queue.acquire(self._priority, weight)
        self._release_share()
        self._held = queue, weight


class Admission:
    """Gives a quarter of the memory to the job slots, and the rest to large jobs."""

    def __init__(self, limits: EscrowLimits) -> None:
        self.slot_bytes = limits.memory_bytes // 4 // limits.job_count
        self.large_bytes = limits.memory_bytes * 3 // 4
        self.job_bytes_min = min(_JOB_MEMORY_BYTES_MIN, self.large_bytes)
        # A larger input would spill.
        self.partition_bytes = min(limits.partition_bytes, self.large_bytes // 2)
        self.worker_count = limits.job_count
        self.long_jobs: set[Reservation] = set()  # Each will probably use all cores for seconds
        self.slots = PrioritySemaphore(_SLOTS_PER_WORKER * limits.job_count, is_elastic=True)
        self.large_transfers = PrioritySemaphore(_LARGE_TRANSFER_COUNT)
        self.large_jobs = PrioritySemaphore(self.large_bytes)

    @contextmanager
    def create_reservation(self, requester: str, may_queue: bool) -> Iterator[Reservation]:
        reservation = Reservation(self, requester, may_queue)
        try:
            yield reservation
        finally:
            reservation.release()
