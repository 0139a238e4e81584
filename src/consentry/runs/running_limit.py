"""Limits the runs for which a node has a request in progress at an escrow that answers."""

import asyncio
from collections import Counter
from dataclasses import dataclass, field

from consentry.model.errors import OverloadedError

_LIGHT_USER_RUN_COUNT = 16  # A user with fewer running runs may take a reserved slot.
_RESERVED_FRACTION = 1 / 8


@dataclass(eq=False, slots=True)
class RunningSlot:
    user: str
    granted: asyncio.Event = field(default_factory=asyncio.Event)


class RunningLimit:
    """Grants `count_max` slots, each to the waiting user who holds the fewest."""

    def __init__(self, count_max: int) -> None:
        self._count_max = count_max
        self._shared_count_max = int(count_max * (1 - _RESERVED_FRACTION))
        self._light_count = min(_LIGHT_USER_RUN_COUNT, self._shared_count_max)
        self._held_slots: set[RunningSlot] = set()
        self._held_counts: Counter[str] = Counter()  # By user
        self._queues: dict[str, dict[RunningSlot, None]] = {}  # By user

    def check_submission(self, user: str) -> None:
        """Raise `OverloadedError` if too many runs hold a slot or wait for one."""
        total_count = len(self._held_slots) + sum(map(len, self._queues.values()))
        user_count = self._held_counts[user] + len(self._queues.get(user, ()))
        if total_count >= self._count_max * (2 if user_count < self._light_count else 1):
            raise OverloadedError(
                f"this node is already driving {total_count} running runs, "
                f"{user_count} of them yours"
            )

    def has_free_slot(self, user: str) -> bool:
        is_light_user = self._held_counts[user] < self._light_count
        count_max = self._count_max if is_light_user else self._shared_count_max
        return len(self._held_slots) < count_max

    def request_slot(self, user: str) -> RunningSlot:
        slot = RunningSlot(user)
        self._queues.setdefault(user, {})[slot] = None
        self._grant_slots()
        return slot

    def hold_slot(self, slot: RunningSlot) -> None:
        """Count `slot` even past the limit, since its request has already been sent."""
        if slot not in self._held_slots:
            self._held_slots.add(slot)
            self._held_counts[slot.user] += 1

    def release_slot(self, slot: RunningSlot) -> None:
        """`slot` may be queued, held or already released."""
        if slot in self._held_slots:
            self._held_slots.remove(slot)
            self._held_counts -= Counter([slot.user])
            self._grant_slots()
        elif slot in self._queues.get(slot.user, ()):
            self._dequeue_slot(slot)

    def _dequeue_slot(self, slot: RunningSlot) -> None:
        del self._queues[slot.user][slot]
        if not self._queues[slot.user]:
            del self._queues[slot.user]

    def _grant_slots(self) -> None:
        while self._queues:
            user = min(self._queues, key=self._held_counts.__getitem__)
            if not self.has_free_slot(user):
                return
            self._dequeue_slot(slot := next(iter(self._queues[user])))
            self.hold_slot(slot)
            slot.granted.set()
