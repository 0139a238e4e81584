"""Keeps the long calls of any number of requesters from blocking all other requesters."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from typing import TypeVar

from consentry.model.errors import OverloadedError
from consentry.runtime.interruption import allow_interruption
from consentry.runtime.priority import Priority, PrioritySemaphore

ResultT = TypeVar("ResultT")

_LONG_CALL_SECONDS = 15.0
_CHECK_INTERVAL_SECONDS = 1.0

_Interrupt = Callable[[Exception], None]


class PreemptedError(OverloadedError):
    """The call has lost its slot to another requester, and may queue again."""

    async def wait_for_restart(self) -> None:
        """Return once the call may be repeated."""


async def retry_if_preempted(operation: Callable[[], Awaitable[ResultT]]) -> ResultT:
    while True:
        try:
            return await operation()
        except PreemptedError as error:
            await error.wait_for_restart()


class _SlotTransferredError(Exception):
    """Ends the wait for the semaphore."""


@dataclass(slots=True, eq=False)
class _Call:
    requester: str
    # What it has to release. A transferred slot still counts against the preempted requester.
    shares: list[Priority] = field(default_factory=list)
    started_at: float = 0.0
    is_preempted: bool = False
    transfers_slot: bool = False


class PreemptibleSlots:
    """Once every holder has run for long, the newest yields to the requesters without a slot.

    The older holders continue, so they finish or reach their time limit. Each preemption doubles
    the time that its victim must leave to others, so calls that take turns finish too.
    """

    def __init__(self, slots: PrioritySemaphore) -> None:
        self._slots = slots
        # Both oldest first
        self._waiters: dict[_Call, _Interrupt] = {}
        self._holders: dict[_Call, _Interrupt] = {}
        self._preemption_counts: Counter[str] = Counter()  # By victim, while any call waits
        self._timer: asyncio.TimerHandle | None = None

    @asynccontextmanager
    async def hold(self, priority: Priority, *, cost: float = 1) -> AsyncIterator[None]:
        """May cancel the body, and then raises `PreemptedError`."""
        call = _Call(priority.requester)
        try:
            await self._acquire_slot(call, priority, cost)
            call.started_at = asyncio.get_running_loop().time()
            async with allow_interruption() as self._holders[call]:
                yield
        finally:
            self._holders.pop(call, None)
            self._release_slot(call)

    async def _acquire_slot(self, call: _Call, priority: Priority, cost: float) -> None:
        self._schedule_check()
        with suppress(_SlotTransferredError):
            try:
                async with allow_interruption() as self._waiters[call]:
                    await self._slots.acquire(priority, cost=cost)
                    call.shares.append(priority)
            finally:
                self._waiters.pop(call, None)

    def _release_slot(self, call: _Call) -> None:
        if call.transfers_slot and (successor := self._find_successor()):
            successor.shares += call.shares
            successor.transfers_slot = True
            self._waiters.pop(successor)(_SlotTransferredError())
        else:
            for priority in call.shares:
                self._slots.release(priority)

    def _find_successor(self) -> _Call | None:
        served = {call.requester for call in self._holders}
        calls = (call for call in self._waiters if call.requester not in served)
        return min(calls, key=self._get_threshold_seconds, default=None)

    def _get_threshold_seconds(self, waiter: _Call) -> float:
        """Return how long a holder must have run before `waiter` may preempt it."""
        return _LONG_CALL_SECONDS * (1 << self._preemption_counts[waiter.requester])

    def _schedule_check(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._preempt_newest_holder)

    def _preempt_newest_holder(self) -> None:
        self._timer = None
        if self._waiters:
            self._schedule_check()
        else:
            self._preemption_counts.clear()
        now = asyncio.get_running_loop().time()
        if (
            (newest := next(reversed(self._holders), None)) is not None
            and not newest.is_preempted
            and (successor := self._find_successor()) is not None
            and now - newest.started_at >= self._get_threshold_seconds(successor)
        ):
            self._preemption_counts[newest.requester] += 1
            newest.is_preempted = newest.transfers_slot = True
            self._holders[newest](PreemptedError("long jobs occupy all of the node's workers"))
