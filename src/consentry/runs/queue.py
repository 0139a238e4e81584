"""Limits the runs that a driver node has in progress. See journal/run-queue.md.

Runs beyond capacity would spend the CPU on their first steps, and none would finish. A queued run
holds no permit or stream, and sends nothing. A new run frees its slot soon after it has its
permits: the queues of owners and escrows, which know its size, order the rest.
"""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from consentry.model.errors import OverloadedError

NEW_RUN_COUNT_MIN, NEW_RUN_COUNT_MAX = 8, 64
RESUMED_RUN_COUNT_MAX = 8
QUEUED_COUNT_PER_USER_MAX = 256
QUEUE_SECONDS_MAX = 5.0
_RETRY_AFTER_SECONDS_MAX = 10
# Approvals that take longer, although no officer or failure delays them, indicate congestion.
_APPROVAL_SECONDS_MAX = 1.0
_PERMIT_SECONDS_MAX = 0.3  # Lower, so that resumed runs yield to new ones
_INITIAL_RESUMED_RUN_COUNT = 2  # The backlogs of many members resume at the same time.
_REQUEST_COUNT_PER_APPROVER = 4
_SLOT_SECONDS_MAX = 5.0  # So that a silent member blocks no other run
# A tiny run's releases and result load the control plane this many times as long as its permits.
_EXECUTION_SLOT_FACTOR = 2.0
# The approvals of this many runs after an idle period do not lower the limit.
BURST_RUN_COUNT = 96
BURST_RUN_COUNT_PER_ESCROW = 8  # With more, this node's own runs may be what delays the escrow.
_NEW_RUN_WAIT_SECONDS_MAX = 3.0  # A failover is shorter, and must not put a run behind a backlog.


def _get_time() -> float:
    return asyncio.get_running_loop().time()


@dataclass(eq=False, slots=True)
class _Slot:
    user: str
    queued_at: float = field(default_factory=_get_time)
    granted: asyncio.Event = field(default_factory=asyncio.Event)
    expires_at: float = math.inf


class _FairLimiter:
    """Grants `limit` slots, each to the waiting user who holds the fewest."""

    def __init__(self, limit_min: int, limit_max: int, *, slots_per_user_min: int = 0) -> None:
        self.limit = float(limit_max)
        self.queues: dict[str, dict[_Slot, None]] = {}  # By user, least recently served first
        # Both since it was last idle
        self.request_count = 0
        self.approval_counts: Counter[str] = Counter()  # By escrow
        self._limit_min, self._limit_max = limit_min, limit_max
        self._slots_per_user_min = slots_per_user_min
        self._expiry_timers: dict[_Slot, asyncio.TimerHandle] = {}  # Of the granted slots
        self._slot_counts: Counter[str] = Counter()
        self._uncongested_at = -math.inf  # The start of the last sample that met no queue

    @property
    def is_idle(self) -> bool:
        return not self._expiry_timers

    def request_slot(self, user: str) -> _Slot:
        slot = _Slot(user)
        if self.is_idle:
            self.request_count, self.approval_counts = 0, Counter()
        self.request_count += 1
        self.queues.setdefault(user, {})[slot] = None
        self._grant_slots()
        return slot

    def release_slot(self, slot: _Slot) -> None:
        """`slot` may be queued, granted or already released."""
        if (timer := self._expiry_timers.pop(slot, None)) is not None:
            timer.cancel()
            self._slot_counts -= Counter([slot.user])
            self._grant_slots()
        elif slot in (queue := self.queues.get(slot.user, {})):
            del queue[slot]
            if not queue:
                del self.queues[slot.user]

    def expire_slot(self, slot: _Slot, delay_seconds: float) -> None:
        """Release `slot` within `delay_seconds`, if it is granted."""
        if slot in self._expiry_timers and slot.expires_at > _get_time() + delay_seconds:
            self._expiry_timers[slot].cancel()
            self._start_expiry_timer(slot, delay_seconds)

    def record_delay(self, seconds: float, seconds_max: float) -> None:
        """Adapt `limit` to a delay that does not depend on the size of a run."""
        started_at, limit = _get_time() - seconds, self.limit
        if seconds <= seconds_max / 4:
            limit, self._uncongested_at = limit + 1, started_at
        elif seconds <= seconds_max:
            limit += 1 / limit
        elif self._uncongested_at < started_at:  # Otherwise the cause is one slow member.
            # By Little's law, this many runs would have been delayed by just `seconds_max`.
            limit = min(limit, len(self._expiry_timers) * seconds_max / seconds)
        self.limit = min(max(limit, self._limit_min), self._limit_max)
        self._grant_slots()

    def _grant_slots(self) -> None:
        while self.queues:
            user = min(self.queues, key=self._slot_counts.__getitem__)
            is_full = len(self._expiry_timers) + 1 > self.limit
            if is_full and self._slot_counts[user] >= self._slots_per_user_min:
                return
            queue = self.queues.pop(user)
            del queue[slot := next(iter(queue))]
            if queue:
                self.queues[user] = queue
            self._slot_counts[user] += 1
            self._start_expiry_timer(slot, _SLOT_SECONDS_MAX)
            slot.granted.set()

    def _start_expiry_timer(self, slot: _Slot, delay_seconds: float) -> None:
        loop, slot.expires_at = asyncio.get_running_loop(), _get_time() + delay_seconds
        self._expiry_timers[slot] = loop.call_later(delay_seconds, self.release_slot, slot)


class RunQueue:
    def __init__(self) -> None:
        self.new_runs = _FairLimiter(NEW_RUN_COUNT_MIN, NEW_RUN_COUNT_MAX, slots_per_user_min=1)
        self.resumed_runs = _FairLimiter(1, RESUMED_RUN_COUNT_MAX)
        self.approval_requests: defaultdict[str, _FairLimiter] = defaultdict(
            lambda: _FairLimiter(_REQUEST_COUNT_PER_APPROVER, _REQUEST_COUNT_PER_APPROVER)
        )

    @property
    def is_congested(self) -> bool:
        return self.new_runs.limit < NEW_RUN_COUNT_MAX and bool(self.new_runs.queues)

    def check_submission(self, user: str) -> None:
        """Raise `OverloadedError` if `user` has too many new runs queued, or one for too long."""
        if queue := self.new_runs.queues.get(user):
            wait_seconds = _get_time() - next(iter(queue)).queued_at
            if len(queue) >= QUEUED_COUNT_PER_USER_MAX or wait_seconds > QUEUE_SECONDS_MAX:
                raise OverloadedError(
                    f"the alliance is at capacity, and {len(queue)} of your runs are queued",
                    retry_after_seconds=min(math.ceil(wait_seconds), _RETRY_AFTER_SECONDS_MAX) or 1,
                )


class QueueEntry:
    """One run's admission. It counts as resumed once it has waited for an officer or an outage."""

    def __init__(self, queue: RunQueue, user: str, *, is_resumed: bool) -> None:
        self._queue = queue
        self._user = user
        self._held: tuple[_FairLimiter, _Slot] | None = None
        self._wait_seconds = math.inf if is_resumed else 0.0
        self._changed_at = _get_time()  # Of the last admission or release

    @property
    def is_resumed(self) -> bool:
        current_seconds = 0.0 if self._held else _get_time() - self._changed_at
        return self._wait_seconds + current_seconds > _NEW_RUN_WAIT_SECONDS_MAX

    def request_admission(self) -> bool:
        """Join the queue unless the run is admitted. Return whether it is admitted now."""
        if self._held is None:
            limiter = self._queue.resumed_runs if self.is_resumed else self._queue.new_runs
            if self.is_resumed and limiter.is_idle:
                limiter.limit = _INITIAL_RESUMED_RUN_COUNT
            self._wait_seconds += _get_time() - self._changed_at
            self._held, self._changed_at = (limiter, limiter.request_slot(self._user)), _get_time()
        return self._held[1].granted.is_set()

    async def wait_for_admission(self) -> None:
        assert self._held is not None
        await self._held[1].granted.wait()
        self._changed_at = _get_time()

    def release(self) -> None:
        """Call this when the run ends, or waits for an officer or for a failure to end."""
        if self._held is not None:
            (limiter, slot), self._held, self._changed_at = self._held, None, _get_time()
            limiter.release_slot(slot)

    def report_execution(self) -> None:
        """Shorten the slot of a new run that has all permits. The run stays admitted."""
        if self._held is not None:
            delay_seconds = _EXECUTION_SLOT_FACTOR * (_get_time() - self._changed_at)
            self._queue.new_runs.expire_slot(self._held[1], delay_seconds)

    def report_approval(self, escrow: str) -> None:
        if self._held is not None and not self.is_resumed:
            limiter, seconds = self._queue.new_runs, _get_time() - self._changed_at
            limiter.approval_counts[escrow] += 1
            if (
                seconds <= _APPROVAL_SECONDS_MAX
                or limiter.request_count > BURST_RUN_COUNT
                or limiter.approval_counts[escrow] > BURST_RUN_COUNT_PER_ESCROW
            ):
                limiter.record_delay(seconds, _APPROVAL_SECONDS_MAX)

    def report_permit_delay(self, seconds: float) -> None:
        if self.is_resumed:
            self._queue.resumed_runs.record_delay(seconds, _PERMIT_SECONDS_MAX)

    @asynccontextmanager
    async def limit_request(self, approver: str) -> AsyncIterator[None]:
        """Bound the concurrent approval requests of resumed runs to `approver`."""
        if not self.is_resumed:
            yield
            return
        limiter = self._queue.approval_requests[approver]
        slot = limiter.request_slot(self._user)
        try:
            await slot.granted.wait()
            yield
        finally:
            limiter.release_slot(slot)
