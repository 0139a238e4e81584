"""Finds a part range whose replica is degraded. See journal/lagging-part-ranges.md."""

import asyncio
import contextlib

from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.owner.slow_streams import CheckSlowStream
from consentry.runtime.stalls import StreamStatus
from consentry.transport.interface import Transport

_LAG_SECONDS = 0.6  # After half of the ranges are complete
_SLOWDOWN_MIN = 5.0  # Healthy hosts differ in speed by a factor of up to 3.
_POLL_SECONDS, _POLL_AGE_SHARE = 0.1, 0.1


class RangeLag:
    """Compares the part ranges that one owner sends at the same time, which have equal work."""

    def __init__(self, transport: Transport, range_count: int) -> None:
        self._transport = transport
        self._range_count = range_count
        self._loop = asyncio.get_running_loop()
        self._start_time = self._loop.time()
        self._rates: list[float] = []  # Of the first half of the ranges, in bytes per second
        self._is_half_complete = asyncio.Event()

    def record_completion(self, byte_count: int) -> None:
        if not self._is_half_complete.is_set():
            self._rates.append(byte_count / max(self._get_age_seconds(), _POLL_SECONDS))
            if 2 * len(self._rates) >= self._range_count:
                self._is_half_complete.set()

    async def wait_until_degraded(self, node: NodeId, status: StreamStatus) -> None:
        """Return once the stream is far slower than the others, and `node` rules out load."""
        await self._is_half_complete.wait()
        await asyncio.sleep(_LAG_SECONDS)
        while True:
            if self._is_slow(status):
                with contextlib.suppress(ConsentryError):
                    is_degraded = await self._transport.call(
                        node, CheckSlowStream(min(self._rates))
                    )
                    if is_degraded and self._is_slow(status):
                        return
            await asyncio.sleep(max(_POLL_SECONDS, _POLL_AGE_SHARE * self._get_age_seconds()))

    def _is_slow(self, status: StreamStatus) -> bool:
        return _SLOWDOWN_MIN * status.staged_bytes <= min(self._rates) * self._get_age_seconds()

    def _get_age_seconds(self) -> float:
        return self._loop.time() - self._start_time
