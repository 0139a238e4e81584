"""Limits the runs that a gateway has in progress while the alliance is congested.

Runs beyond capacity would spend the CPU on their first steps, and none would finish. See
journal/overload.md.
"""

import asyncio
import bisect
import math
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import ClassVar

from consentry.consent.resources import Resources
from consentry.model.errors import OverloadedError
from consentry.runtime.cache import LruCache
from consentry.transport.interface import Peer, Request

# Approvals that take longer, although no officer or failure delays them, indicate congestion.
_CONGESTED_DELAY_SECONDS = 1.0
_CONGESTED_RUN_COUNT_MIN = 3  # With fewer, the cause is more likely a cold start.
# A burst may delay approvals for this long without a limit. Its runs are better queued by size at
# the owners and escrows than by arrival here.
_BURST_SECONDS = 3.0
_RECOVERY_SECONDS = 5.0  # The limit ends this long after the last sign of congestion.
_UNAPPROVED_SECONDS_MAX = 30.0
_APPROVED_SECONDS_MAX = 5.0  # A longer computation is limited by its escrow's admission.
_QUEUE_SECONDS_MAX = 1.0
_HINT_SECONDS = 1.0
_HINT_REFUSAL_SECONDS_MAX = 15.0  # Per submission, whose client may reach no other node
_SUBMISSION_COUNT_MAX = 16_384  # Whose first refusal is remembered


class ReportCongestion(Request[None], frozen=True):
    """From a node that refuses submissions to its peers, at which the clients will retry."""

    tag = "ReportCongestion"
    is_internal: ClassVar[bool] = True


class WindowEntry:
    """Counts one run as in progress, and measures its time until every approver has approved."""

    def __init__(self, on_remove: Callable[[], None], on_delay: Callable[[float], None]) -> None:
        self._on_remove = on_remove
        self._on_delay = on_delay
        self._is_counted = True
        self._started_at = _get_time()
        self._timer = asyncio.get_running_loop().call_later(_UNAPPROVED_SECONDS_MAX, self.remove)

    def report_approval(self) -> None:
        if self._is_counted:
            self._timer.cancel()
            self._timer = asyncio.get_running_loop().call_later(_APPROVED_SECONDS_MAX, self.remove)
            self._on_delay(_get_time() - self._started_at)

    def remove(self) -> None:
        """Call this when the run ends, or waits for an officer or for a failure to end."""
        if self._is_counted:
            self._is_counted = False
            self._timer.cancel()
            self._on_remove()


class RunWindow:
    """A congestion window: no limit by default, then one that bounds the approval latency."""

    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._size = math.inf
        self._run_count = 0
        # Ordered by the first arrival of each submission, so that a retry keeps its position
        self._waiters: list[tuple[float, asyncio.Future[None]]] = []
        self._arrival_times: LruCache[str, float] = LruCache(_SUBMISSION_COUNT_MAX)  # By run id
        self._congested_at = self._congested_since = -math.inf
        self._idle_at = -math.inf  # The start of the last run whose approvals met no queue
        self._hint_sent_at = self._hint_received_at = -math.inf

    def start(self) -> None:
        self._resources.transport.register(ReportCongestion, self._handle_hint)

    @property
    def is_congested(self) -> bool:
        return _get_time() < self._congested_at + _RECOVERY_SECONDS

    @asynccontextmanager
    async def admit_submission(self, run_id: str) -> AsyncIterator[None]:
        """Wait briefly for capacity in the window, or raise `OverloadedError`."""
        arrived_at = self._arrival_times.get(run_id) or _get_time()
        try:
            await self._acquire_capacity(arrived_at)
        except OverloadedError:
            self._arrival_times.put(run_id, arrived_at)
            raise
        try:
            yield
        finally:
            self._remove_run()

    def add_run(self) -> WindowEntry:
        self._run_count += 1
        return WindowEntry(self._remove_run, self._record_delay)

    def _record_delay(self, delay_seconds: float) -> None:
        if delay_seconds <= _CONGESTED_DELAY_SECONDS:
            is_idle = delay_seconds <= _CONGESTED_DELAY_SECONDS / 4
            self._size += 1 if is_idle else 1 / self._size
            if is_idle:
                self._idle_at = _get_time() - delay_seconds
            self._admit_waiters()
        elif self._idle_at > _get_time() - delay_seconds:
            return  # A later run was approved at once, so the cause is one slow member.
        elif self.is_congested or self._run_count >= _CONGESTED_RUN_COUNT_MIN:
            # By Little's law, this many runs would have been delayed just to the threshold.
            size = max(self._run_count * _CONGESTED_DELAY_SECONDS / delay_seconds, 1)
            if not self.is_congested:
                self._size, self._congested_since = size, _get_time()
            self._size = min(size, self._size)
            self._congested_at = _get_time()

    def _has_capacity(self) -> bool:
        is_limited = self.is_congested and _get_time() >= self._congested_since + _BURST_SECONDS
        return not is_limited or self._run_count + 1 <= self._size

    async def _acquire_capacity(self, arrived_at: float) -> None:
        hint_end = min(
            self._hint_received_at + _HINT_SECONDS, arrived_at + _HINT_REFUSAL_SECONDS_MAX
        )
        if not self.is_congested and _get_time() < hint_end:
            raise _create_overloaded_error()
        if self._waiters or not self._has_capacity():
            await self._wait_for_capacity(arrived_at)
        else:
            self._run_count += 1

    async def _wait_for_capacity(self, arrived_at: float) -> None:
        waiter = asyncio.get_running_loop().create_future()
        bisect.insort(self._waiters, (arrived_at, waiter), key=lambda item: item[0])
        try:
            self._admit_waiters()
            await asyncio.wait([waiter], timeout=_QUEUE_SECONDS_MAX)
        except asyncio.CancelledError:
            if waiter.done():
                self._remove_run()
            raise
        finally:
            if not waiter.done():
                self._waiters.remove((arrived_at, waiter))
        if not waiter.done():
            self._congested_at = _get_time()  # The limit must not end at once under this demand.
            self._send_hints()
            raise _create_overloaded_error()

    def _remove_run(self) -> None:
        self._run_count -= 1
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._waiters and self._has_capacity():
            self._run_count += 1
            self._waiters.pop(0)[1].set_result(None)

    def _send_hints(self) -> None:
        resources = self._resources
        if _get_time() >= self._hint_sent_at + _HINT_SECONDS / 2:
            self._hint_sent_at = _get_time()
            for node in resources.transport.rank_nodes(resources.member):
                if node != resources.environment.node:
                    resources.send_hint(node, ReportCongestion())

    def _handle_hint(self, peer: Peer, request: ReportCongestion) -> None:
        self._hint_received_at = _get_time()


def _get_time() -> float:
    return asyncio.get_running_loop().time()


def _create_overloaded_error() -> OverloadedError:
    return OverloadedError("the alliance is at capacity, and earlier runs are waiting; retry later")
