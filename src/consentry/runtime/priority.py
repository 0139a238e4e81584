"""The order in which a node's scarce resources serve runs. See journal/scheduling.md."""

import asyncio
import bisect
import heapq
import itertools
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from operator import attrgetter

from consentry.model.errors import OverloadedError

_QUEUE_SIZE_PER_REQUESTER = 1024
_QUEUE_SIZE_PER_MEMBER = 4096  # A member can name any number of analysts
_ORDERED_COST_FACTOR = 3  # After a waiter that is admitted out of order, times its cost

_current_requester = ContextVar("requester", default="")
_arrival_indexes = itertools.count()
_get_size_key, _get_age_key = attrgetter("size_key"), attrgetter("age_key")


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


class Priority:
    """One run's rank in a queue. A change of `size` also moves the run's waiters."""

    __slots__ = ("_size", "arrival_index", "member", "requester", "tie_breaker", "waiters")

    def __init__(self, requester: str = "", size: float = 0) -> None:
        self.requester = requester  # "<member>/<user>"
        self.member = requester.partition("/")[0]
        self.arrival_index = next(_arrival_indexes)
        self.tie_breaker = 0.0  # Orders runs of equal `size`, before `arrival_index` does
        self.waiters: dict[_Waiter, _WaiterQueue] = {}
        self._size = size

    @property
    def size(self) -> float:
        """The run's estimated use of the resource, in any unit that all runs share."""
        return self._size

    @size.setter
    def size(self, size: float) -> None:
        if size != self._size:
            self._size = size
            for waiter, queue in list(self.waiters.items()):
                queue.remove_waiter(waiter)
                queue.add_waiter(waiter)


@dataclass(slots=True, eq=False)
class _Waiter:
    priority: Priority
    weight: int
    cost: float
    admitted: asyncio.Future[None]
    index: int = field(default_factory=itertools.count().__next__)
    size_key: tuple[float, ...] = ()  # As of its insertion into the queue

    @property
    def age_key(self) -> tuple[int, int]:
        return self.priority.arrival_index, self.index


class _WaiterQueue:
    """Keeps the waiters sorted in each order of service."""

    def __init__(self) -> None:
        self.by_size: list[_Waiter] = []
        self.by_age: list[_Waiter] = []
        self.by_member: dict[str, dict[str, list[_Waiter]]] = {}  # Then by requester and by size

    def add_waiter(self, waiter: _Waiter) -> None:
        priority = waiter.priority
        priority.waiters[waiter] = self
        waiter.size_key = (priority.size, priority.tie_breaker, *waiter.age_key)
        own = self.by_member.setdefault(priority.member, {}).setdefault(priority.requester, [])
        for waiters, get_key in self._list_indexes(own):
            bisect.insort(waiters, waiter, key=get_key)

    def remove_waiter(self, waiter: _Waiter) -> None:
        """`waiter` may have been removed already."""
        priority = waiter.priority
        if priority.waiters.pop(waiter, None) is None:
            return
        by_requester = self.by_member[priority.member]
        for waiters, get_key in self._list_indexes(own := by_requester[priority.requester]):
            del waiters[bisect.bisect_left(waiters, get_key(waiter), key=get_key)]
        if not own:
            del by_requester[priority.requester]
        if not by_requester:
            del self.by_member[priority.member]

    def iter_by_turn(self, last_turns: dict[str, int]) -> Iterator[_Waiter]:
        """Yield each requester's smallest waiter, least recently admitted member first."""

        def get_member_turn(member: str) -> int:
            return last_turns.get(member, 0)

        def get_rank(waiter: _Waiter) -> tuple[float, ...]:
            return last_turns.get(waiter.priority.requester, 0), *waiter.size_key

        by_member = self.by_member
        for _, members in itertools.groupby(
            sorted(by_member, key=get_member_turn), get_member_turn
        ):
            heads = (own[0] for member in members for own in by_member[member].values())
            yield from sorted(heads, key=get_rank)

    def _list_indexes(
        self, own: list[_Waiter]
    ) -> list[tuple[list[_Waiter], "attrgetter[tuple[float, ...]]"]]:
        return [(self.by_size, _get_size_key), (own, _get_size_key), (self.by_age, _get_age_key)]


class PrioritySemaphore:
    """A weighted semaphore that admits the smallest run first.

    Of every eight waiters that it admits, one is the oldest run, so that none starves. Another is
    the smallest run of the member and analyst that were admitted least recently, so that a flood of
    small runs crowds out nobody. If costs differ, these are eighths of the admitted cost.

    The `exempt_count` largest shares of other requesters do not count against a request. So the
    long jobs of that many requesters cannot make the others wait, and at most `exempt_count + 1`
    times `capacity` is in use.
    """

    def __init__(self, capacity: int, *, exempt_count: int = 0, is_bounded: bool = True) -> None:
        """Without `is_bounded`, `acquire` never raises `OverloadedError`."""
        self.capacity = capacity
        self.wait_seconds = 0.0  # The sum over all admitted waiters
        self._exempt_count = exempt_count
        self._shares: Counter[str] = Counter()  # By requester
        self._is_bounded = is_bounded
        self._queue = _WaiterQueue()
        self._turn = 0
        self._ordered_cost: float = _ORDERED_COST_FACTOR  # To admit before the next exception
        self._is_oldest_next = False  # Of the two exceptions
        self._last_turns: dict[str, int] = {}  # By member and by requester, while any run waits

    @property
    def used_weight(self) -> int:
        return self._shares.total()

    @property
    def waiter_count(self) -> int:
        return len(self._queue.by_size)

    def has_waiter(self, priority: Priority) -> bool:
        waiters = priority.waiters.items()
        return any(queue is self._queue and not item.admitted.done() for item, queue in waiters)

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
        if not self.waiter_count and not released_weight and self._has_capacity(priority, weight):
            self._shares[priority.requester] += weight
            return
        waiter, started_at = _Waiter(priority, weight, cost, loop.create_future()), loop.time()
        try:
            self._check_queue_size(priority)
            self._queue.add_waiter(waiter)
        finally:
            self.release(priority, released_weight)
        try:
            await waiter.admitted
        except asyncio.CancelledError:
            self._queue.remove_waiter(waiter)
            self.release(priority, 0 if waiter.admitted.cancelled() else weight)
            raise
        self.wait_seconds += loop.time() - started_at

    def release(self, priority: Priority, weight: int = 1) -> None:
        self._shares[priority.requester] -= weight
        if not self._shares[priority.requester]:
            del self._shares[priority.requester]
        while (waiter := self._choose_waiter()) is not None:
            self._queue.remove_waiter(waiter)
            if waiter.admitted.cancelled():
                continue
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
        if not self.waiter_count:
            self._last_turns.clear()

    def get_share(self, requester: str) -> int:
        return self._shares[requester]

    def force_admission(self, priority: Priority) -> None:
        """Admit the waiters of `priority` beyond the capacity."""
        for waiter, queue in list(priority.waiters.items()):
            if queue is self._queue and not waiter.admitted.done():
                queue.remove_waiter(waiter)
                self._shares[priority.requester] += waiter.weight
                waiter.admitted.set_result(None)
        self.release(Priority(), 0)

    def set_capacity(self, capacity: int) -> None:
        """Holders keep their shares if `capacity` is lower."""
        previous_capacity, self.capacity = self.capacity, capacity
        if capacity > previous_capacity:
            self.release(Priority(), 0)

    def _choose_waiter(self) -> _Waiter | None:
        """Return the next waiter if it fits, or if it was cancelled."""
        skipped_requesters: set[str] = set()
        for waiter in self._iter_waiters():
            if (requester := waiter.priority.requester) in skipped_requesters:
                continue
            if waiter.admitted.cancelled() or self._has_capacity(waiter.priority, waiter.weight):
                return waiter
            if not self._exempt_count or self._shares[requester] < max(self._shares.values()):
                return None  # Lighter waiters would otherwise starve this one
            skipped_requesters.add(requester)
        return None

    def _iter_waiters(self) -> Iterator[_Waiter]:
        if self._ordered_cost > 0:
            return iter(self._queue.by_size)
        if self._is_oldest_next:
            return iter(self._queue.by_age)
        return self._queue.iter_by_turn(self._last_turns)

    def _has_capacity(self, priority: Priority, weight: int) -> bool:
        shares = self._shares
        others = (share for name, share in shares.items() if name != priority.requester)
        used_weight = shares.total() - sum(heapq.nlargest(self._exempt_count, others))
        return not used_weight or used_weight + weight <= self.capacity

    def _check_queue_size(self, priority: Priority) -> None:
        if not self._is_bounded or self.waiter_count < _QUEUE_SIZE_PER_REQUESTER:
            return
        by_requester = self._queue.by_member.get(priority.member, {})
        if (
            sum(map(len, by_requester.values())) >= _QUEUE_SIZE_PER_MEMBER
            or len(by_requester.get(priority.requester, ())) >= _QUEUE_SIZE_PER_REQUESTER
        ):
            raise OverloadedError("the node is at capacity")
