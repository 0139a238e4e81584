"""The order in which a node's scarce resources serve runs. See journal/scheduling.md."""

import asyncio
import heapq
import itertools
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field

from consentry.model.errors import OverloadedError

_QUEUE_SIZE_PER_REQUESTER = 1024
_QUEUE_SIZE_PER_MEMBER = 4096  # A member can name any number of analysts
_ORDERED_COST_FACTOR = 3  # After a waiter that is admitted out of order, times its cost

_current_requester = ContextVar("requester", default="")


@contextmanager
def attribute_work(requester: str) -> Iterator[None]:
    """Make `get_current_requester` return `requester` in this task, and in those that it starts."""
    token = _current_requester.set(requester)
    try:
        yield
    finally:
        _current_requester.reset(token)


def get_current_requester() -> str:
    return _current_requester.get()


@dataclass(slots=True, eq=False)
class Priority:
    """One run's rank in a queue. Raising `size` demotes the run, also while it waits."""

    requester: str = ""  # "<member>/<user>"
    size: float = 0  # The run's estimated use of the resource, in any unit that all runs share
    arrival_index: int = field(default_factory=itertools.count().__next__)

    @property
    def member(self) -> str:
        return self.requester.partition("/")[0]


@dataclass(slots=True, eq=False)
class _Waiter:
    priority: Priority
    weight: int
    cost: float
    admitted: asyncio.Future[None]


class PrioritySemaphore:
    """A weighted semaphore that admits the smallest run first.

    Of every eight waiters that it admits, one is the oldest run, so that none starves. Another is
    the smallest run of the member and analyst that were admitted least recently, so that a flood of
    small runs crowds out nobody. If costs differ, these are eighths of the admitted cost.

    The `exempt_count` largest shares of other requesters do not count against a request. So the
    long jobs of that many requesters cannot make the others wait, and at most `exempt_count + 1`
    times `capacity` is in use.
    """

    def __init__(self, capacity: int, *, exempt_count: int = 0) -> None:
        self.capacity = capacity
        self.wait_seconds = 0.0  # The sum over all admitted waiters
        self._exempt_count = exempt_count
        self._shares: Counter[str] = Counter()  # By requester
        self._waiters: list[_Waiter] = []
        self._turn = 0
        self._ordered_cost: float = _ORDERED_COST_FACTOR  # To admit before the next exception
        self._is_oldest_next = False  # Of the two exceptions
        self._last_turns: dict[str, int] = {}  # By member and by requester, while any run waits

    @property
    def used_weight(self) -> int:
        return self._shares.total()

    @property
    def waiter_count(self) -> int:
        return len(self._waiters)

    @asynccontextmanager
    async def hold(
        self, priority: Priority, weight: int = 1, *, cost: float = 1
    ) -> AsyncIterator[None]:
        await self.acquire(priority, weight, cost=cost)
        try:
            yield
        finally:
            self.release(priority, weight)

    async def acquire(
        self, priority: Priority, weight: int = 1, released_weight: int = 0, *, cost: float = 1
    ) -> None:
        """Wait for `weight`, or raise `OverloadedError` if the requester's queue is full.

        `released_weight` is returned first in any case, but after this request has joined the
        queue. A run that keeps the best rank therefore keeps its share. `cost` is the expected
        duration of the hold, as a multiple of the shortest.
        """
        loop = asyncio.get_running_loop()
        if not self._waiters and not released_weight and self._has_capacity(priority, weight):
            self._shares[priority.requester] += weight
            return
        waiter, started_at = _Waiter(priority, weight, cost, loop.create_future()), loop.time()
        try:
            self._check_queue_size(priority)
            self._waiters.append(waiter)
        finally:
            self.release(priority, released_weight)
        try:
            await waiter.admitted
        except asyncio.CancelledError:
            self.release(priority, 0 if waiter.admitted.cancelled() else weight)
            raise
        self.wait_seconds += loop.time() - started_at

    def release(self, priority: Priority, weight: int = 1) -> None:
        self._shares[priority.requester] -= weight
        if not self._shares[priority.requester]:
            del self._shares[priority.requester]
        self._waiters = [item for item in self._waiters if not item.admitted.cancelled()]
        while (waiter := self._choose_waiter()) is not None:
            self._waiters.remove(waiter)
            self._shares[waiter.priority.requester] += waiter.weight
            self._turn += 1
            if self._ordered_cost > 0:
                self._ordered_cost -= waiter.cost
            else:
                self._ordered_cost = _ORDERED_COST_FACTOR * waiter.cost
                self._is_oldest_next = not self._is_oldest_next
            for name in (waiter.priority.member, waiter.priority.requester):
                self._last_turns[name] = self._turn
            waiter.admitted.set_result(None)
        if not self._waiters:
            self._last_turns.clear()

    def set_capacity(self, capacity: int) -> None:
        """Holders keep their shares if `capacity` is lower."""
        previous_capacity, self.capacity = self.capacity, capacity
        if capacity > previous_capacity:
            self.release(Priority(), 0)

    def _choose_waiter(self) -> _Waiter | None:
        candidates, get_rank = self._waiters, self._get_ranking()
        while candidates:
            waiter = min(candidates, key=lambda item: get_rank(item.priority))
            requester = waiter.priority.requester
            if self._has_capacity(waiter.priority, waiter.weight):
                return waiter
            if not self._exempt_count or self._shares[requester] < max(self._shares.values()):
                return None  # Lighter waiters would otherwise starve this one
            candidates = [item for item in candidates if item.priority.requester != requester]
        return None

    def _get_ranking(self) -> Callable[[Priority], tuple[float, ...]]:
        if self._ordered_cost > 0:
            return lambda item: (item.size, item.arrival_index)
        if self._is_oldest_next:
            return lambda item: (item.arrival_index,)
        turns = self._last_turns
        return lambda item: (turns.get(item.member, 0), turns.get(item.requester, 0), item.size)

    def _has_capacity(self, priority: Priority, weight: int) -> bool:
        shares = self._shares
        others = (share for name, share in shares.items() if name != priority.requester)
        used_weight = shares.total() - sum(heapq.nlargest(self._exempt_count, others))
        return not used_weight or used_weight + weight <= self.capacity

    def _check_queue_size(self, priority: Priority) -> None:
        if len(self._waiters) < _QUEUE_SIZE_PER_REQUESTER:
            return
        own = [item.priority for item in self._waiters if item.priority.member == priority.member]
        requester_count = sum(item.requester == priority.requester for item in own)
        if len(own) >= _QUEUE_SIZE_PER_MEMBER or requester_count >= _QUEUE_SIZE_PER_REQUESTER:
            raise OverloadedError("the node is at capacity")
