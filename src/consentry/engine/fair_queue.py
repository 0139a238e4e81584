"""A weighted semaphore that is fair between members, and between the analysts of each."""

import asyncio
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass

from consentry.model.errors import OverloadedError

_QUEUE_SIZE_PER_REQUESTER = 256
_QUEUE_SIZE_PER_MEMBER = 1024  # A member can name any number of analysts


@dataclass(slots=True, eq=False)
class _Waiter:
    weight: int
    admitted: asyncio.Future[None]


class FairQueue:
    """Members take turns, and so do the requesters ("member/user") within a member's turn.

    If `is_elastic`, the largest share of another requester does not count against a request. So no
    one requester can make the others wait, and at most twice `capacity` is in use.
    """

    def __init__(self, capacity: int, *, is_elastic: bool = False) -> None:
        self._capacity = capacity
        self._is_elastic = is_elastic
        self._shares: Counter[str] = Counter()
        self._queues: dict[str, dict[str, deque[_Waiter]]] = {}  # By member and requester

    @property
    def is_in_use(self) -> bool:
        return bool(self._shares)

    def count_waiters(self, requester: str) -> int:
        """Return the number of waiters that compete with `requester` for capacity."""
        sizes = {name: len(queue) for _, name, queue in self._iter_queues()}
        return sum(sizes.values()) - self._get_exempt_amount(sizes, requester)

    async def acquire(self, requester: str, weight: int, *, may_queue: bool = True) -> None:
        member = requester.partition("/")[0]
        queues = self._queues.get(member, {})
        is_next = requester not in queues if self._is_elastic else not self._queues
        if is_next and self._has_capacity(requester, weight):
            self._shares[requester] += weight
            return
        if (
            not may_queue
            or len(queues.get(requester, ())) >= _QUEUE_SIZE_PER_REQUESTER
            or sum(map(len, queues.values())) >= _QUEUE_SIZE_PER_MEMBER
        ):
            raise OverloadedError("the node is at capacity")
        waiter = _Waiter(weight, asyncio.get_running_loop().create_future())
        self._queues.setdefault(member, queues).setdefault(requester, deque()).append(waiter)
        try:
            await waiter.admitted
        except asyncio.CancelledError:
            self.release(requester, 0 if waiter.admitted.cancelled() else weight)
            raise

    def release(self, requester: str, weight: int) -> None:
        self._shares[requester] -= weight
        if not self._shares[requester]:
            del self._shares[requester]
        while self._admit_next_waiter():
            pass

    def _admit_next_waiter(self) -> bool:
        for member, requester, queue in self._iter_queues():
            waiter = queue[0]
            if not waiter.admitted.cancelled():
                if not self._has_capacity(requester, waiter.weight):
                    if self._is_elastic and requester in self._shares:
                        continue  # A requester with a smaller share may still fit
                    return False  # Lighter waiters would otherwise starve this one
                self._shares[requester] += waiter.weight
                waiter.admitted.set_result(None)
            queue.popleft()
            queues = self._queues.pop(member)
            del queues[requester]
            if queue:
                queues[requester] = queue
            if queues:
                self._queues[member] = queues
            return True
        return False

    def _iter_queues(self) -> Iterator[tuple[str, str, deque[_Waiter]]]:
        for member, queues in self._queues.items():
            for requester, queue in queues.items():
                yield member, requester, queue

    def _has_capacity(self, requester: str, weight: int) -> bool:
        used = self._shares.total() - self._get_exempt_amount(self._shares, requester)
        return used + weight <= self._capacity

    def _get_exempt_amount(self, amounts: dict[str, int], requester: str) -> int:
        if not self._is_elastic:
            return 0
        return max((amount for name, amount in amounts.items() if name != requester), default=0)
