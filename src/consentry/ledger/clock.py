"""The member's wall time: what the clocks of a majority of its nodes say.

Expiry, deletion and the times in records all use it, so one node's wrong clock decides nothing.
"""

import asyncio
import itertools
import logging
import statistics
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import ClassVar

from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.runtime.tasks import TaskSet
from consentry.transport.interface import Lane, Peer, Request, Transport

TOLERANCE_SECONDS = 1.0  # Clocks that differ by less agree
SAMPLE_INTERVAL_SECONDS = 600.0  # Bounds the drift of a clock that runs at a wrong rate
_SPREAD_SECONDS_MAX = 300.0  # Of a majority's clocks, while other nodes do not answer
_CALL_TIMEOUT_SECONDS = 2.0
_FIRST_RETRY_SECONDS = 0.1
_RETRY_SECONDS_MAX = 30.0

_logger = logging.getLogger(__name__)


class ReadClock(Request[float], frozen=True):
    """Returns the callee's uncorrected wall time."""

    tag = "ReadClock"
    lane: ClassVar[Lane] = Lane.URGENT
    is_internal: ClassVar[bool] = True
    has_changed: bool  # The caller has booted or its clock was set, so the callee samples too


class MemberClock:
    """Follows the local wall clock plus a correction. A step of that clock changes nothing."""

    def __init__(
        self,
        nodes: Sequence[NodeId],
        local_node: NodeId,
        get_wall_time: Callable[[], float],
        get_monotonic_time: Callable[[], float],
    ) -> None:
        self._peers = [node for node in nodes if node != local_node]
        self._majority = len(nodes) // 2 + 1
        self._get_wall_time = get_wall_time
        self._get_monotonic_time = get_monotonic_time
        self._wall_origin = get_wall_time() - get_monotonic_time()
        self._has_changed = True
        self._accepts_two_clocks = False
        self._wakeup = asyncio.Event()
        self._sampled = asyncio.Event()
        self._tasks = TaskSet()
        self.correction_seconds = 0.0

    def get_time(self) -> float:
        wall_time = self._get_wall_time()
        origin = wall_time - self._get_monotonic_time()
        step_seconds, self._wall_origin = origin - self._wall_origin, origin
        if self._peers and abs(step_seconds) > TOLERANCE_SECONDS:
            self.correction_seconds -= step_seconds
            self._has_changed = True
            self._wakeup.set()
        return wall_time + self.correction_seconds

    def start(self, transport: Transport) -> None:
        transport.register(ReadClock, self._handle_read)
        if self._peers:
            self._tasks.start(self._follow_majority(transport))
        else:
            self._sampled.set()

    async def stop(self) -> None:
        await self._tasks.stop()

    async def wait_until_sampled(self, *, is_waived: bool = False) -> None:
        """Return once `get_time` follows the majority. Call this once that is reachable.

        If an operator has waived the other nodes, the first sample may rest on only two clocks.
        """
        if is_waived:
            self._accepts_two_clocks = True
        while not self._sampled.is_set():
            self._wakeup.set()
            try:
                async with asyncio.timeout(2 * _CALL_TIMEOUT_SECONDS):
                    await self._sampled.wait()
            except TimeoutError:
                _logger.warning("waiting for a majority of the member's nodes to agree on the time")

    def _handle_read(self, peer: Peer, request: ReadClock) -> float:
        if request.has_changed:
            self._wakeup.set()
        return self._get_wall_time()

    async def _follow_majority(self, transport: Transport) -> None:
        retry_seconds = _FIRST_RETRY_SECONDS
        while True:
            self.get_time()  # Detects a step
            self._wakeup.clear()
            origin = self._wall_origin
            offset_seconds = await self._sample_offset(transport, origin)
            if offset_seconds is None:
                delay_seconds = retry_seconds
                retry_seconds = min(2 * retry_seconds, _RETRY_SECONDS_MAX)
            else:
                self._set_correction(origin + offset_seconds - self._wall_origin)
                delay_seconds, retry_seconds = SAMPLE_INTERVAL_SECONDS, _FIRST_RETRY_SECONDS
            with suppress(TimeoutError):
                async with asyncio.timeout(delay_seconds):
                    await self._wakeup.wait()

    def _set_correction(self, seconds: float) -> None:
        self.correction_seconds = seconds if abs(seconds) > TOLERANCE_SECONDS else 0.0
        self._sampled.set()
        if self.correction_seconds:
            _logger.warning("correcting this node's clock by %+.0f s to match its peers", seconds)

    async def _sample_offset(self, transport: Transport, origin: float) -> float | None:
        """Return the majority's time minus the local one, or None if too few nodes answer."""
        request, self._has_changed = ReadClock(self._has_changed), False
        correction_seconds = self.correction_seconds

        async def read_offset(node: NodeId) -> float:
            sent_at = origin + self._get_monotonic_time()
            peer_time = await transport.call(node, request, _CALL_TIMEOUT_SECONDS)
            # Of the offsets that are consistent with the round trip, the nearest to the current one
            received_at = origin + self._get_monotonic_time()
            return min(max(correction_seconds, peer_time - received_at), peer_time - sent_at)

        offsets = [0.0]
        tasks = [self._tasks.start(read_offset(node)) for node in self._peers]
        for reply in asyncio.as_completed(tasks):
            with suppress(ConsentryError):
                offsets.append(await reply)
            for offset in sorted(offsets, key=abs):
                agreeing = [item for item in offsets if abs(item - offset) <= TOLERANCE_SECONDS]
                if len(agreeing) >= self._majority:
                    return offset
        if len(offsets) > len(self._peers):  # The median of all lies between two right clocks.
            return statistics.median_low(offsets)
        # Any majority includes a right clock, so its spread bounds its error.
        count_min = 2 if self._accepts_two_clocks and not self._sampled.is_set() else 3
        groups = itertools.combinations(sorted(offsets), max(self._majority, count_min))
        group = min(groups, key=lambda items: items[-1] - items[0], default=None)
        if group is None or group[-1] - group[0] > _SPREAD_SECONDS_MAX:
            return None
        return statistics.median_low(group)
