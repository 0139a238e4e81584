"""Judges a stream by the bytes that it delivers. See journal/partial-failures.md.

A stall only starts the same request on another node. A false one costs duplicate bytes, never
safety.
"""

import asyncio
from collections.abc import Hashable
from typing import Generic, TypeVar

from consentry.runtime.overload import DecayingPeak, SilenceCounter, get_confirmation_seconds

PathT = TypeVar("PathT", bound=Hashable)

HEARTBEAT_INTERVAL_SECONDS = 0.2  # Of a new stream
PROGRESS_INTERVAL_SECONDS = 0.05  # Between the first checks of a stream

_TIMEOUT_SECONDS = 0.55
_HANDSHAKE_TIMEOUT_SECONDS = 1.0  # The peer may have to start its workers
_LARGE_STREAM_TIMEOUT_SECONDS = 2.0  # Several retransmissions on a saturated link
_TIMEOUT_SECONDS_MAX = 10.0
# Added while the path delivers other streams, which may be filling the link. By `is_large`.
_CONGESTION_SECONDS = {False: 1.0, True: 10.0}
_GAP_SECONDS_MAX = 2.0  # A longer gap is a fault that has ended, which predicts nothing
_AVOIDANCE_SECONDS_MIN = 2.0


def get_heartbeat_seconds(age_seconds: float) -> float:
    """Return the interval for a stream of this age. It grows half as fast as the timeout."""
    return HEARTBEAT_INTERVAL_SECONDS + get_confirmation_seconds(age_seconds) / 2


class StreamStatus(asyncio.Event):
    """Set while a stream is stalled."""

    def __init__(self) -> None:
        super().__init__()
        self.is_receiving = False  # It is connected, and neither rows nor a heartbeat are overdue
        self.is_degraded = False  # It delivers, but far slower than another replica would
        self.staged_bytes = 0


class PathHealth(Generic[PathT]):
    """Remembers each path on which a stream has stalled, until it delivers bytes again."""

    def __init__(self) -> None:
        self._stall_times: dict[PathT, float] = {}
        self._progress_times: dict[PathT, float] = {}
        self._gaps = DecayingPeak()
        self._consecutive_stall_count = 0  # Of paths, since the last progress on any path
        self._silences = SilenceCounter(tolerated_count=2)

    def is_stalled(self, path: PathT) -> bool:
        return path in self._stall_times

    def has_progress_since(self, path: PathT, time: float) -> bool:
        return self._progress_times.get(path, time) > time

    @property
    def is_none_delivering(self) -> bool:
        """Whether several paths have stalled since the last progress on any."""
        return self._consecutive_stall_count > 1

    def claim_probe(self, path: PathT, now: float) -> bool:
        """Return whether it is time to test a stalled `path`. If so, restart the interval."""
        if now - self._stall_times.get(path, now) < _AVOIDANCE_SECONDS_MIN:
            return False
        self._stall_times[path] = now
        return True

    def record_stall(self, path: PathT, now: float) -> None:
        if path not in self._stall_times:  # One fault stalls many streams.
            self._silences.record_silence(now)
            self._consecutive_stall_count += 1
        self._stall_times[path] = now

    def record_progress(self, path: PathT, gap_seconds: float, now: float) -> None:
        self._stall_times.pop(path, None)
        self._progress_times[path] = now
        self._consecutive_stall_count = 0
        if gap_seconds < _GAP_SECONDS_MAX:
            self._gaps.add_sample(gap_seconds, now)

    def scale_timeout(self, seconds: float, now: float) -> float:
        """Lengthen a timeout while healthy streams have long gaps, or many paths stall at once."""
        seconds = max(seconds, 2 * self._gaps.get_seconds(now))
        if self._consecutive_stall_count > 2:  # Under load, some path would still deliver.
            return seconds
        return min(seconds * self._silences.get_timeout_factor(now), _TIMEOUT_SECONDS_MAX)


class StallDetector(Generic[PathT]):
    """Keeps `stalled` set while one stream has received nothing for too long."""

    def __init__(
        self, paths: PathHealth[PathT], path: PathT, is_large: bool, stalled: asyncio.Event
    ) -> None:
        self._paths = paths
        self._path = path
        self._timeout_seconds = _LARGE_STREAM_TIMEOUT_SECONDS if is_large else _TIMEOUT_SECONDS
        self._congestion_seconds = _CONGESTION_SECONDS[is_large]
        self._stalled = stalled
        self._status = stalled if isinstance(stalled, StreamStatus) else StreamStatus()
        self._loop = asyncio.get_running_loop()
        self._start_time = self._progress_time = self._loop.time()
        self._silence_seconds = 0.0  # At the last check

    def restart_timeout(self) -> None:
        """Call this after a wait of which the peer is not the cause."""
        self._progress_time = self._loop.time()

    def record_connection(self) -> None:
        self._status.is_receiving = True
        self.restart_timeout()

    def record_progress(self, staged_bytes: int = 0) -> None:
        self._status.is_receiving = True
        self._status.staged_bytes = max(self._status.staged_bytes, staged_bytes)
        now = self._loop.time()
        self._paths.record_progress(self._path, self._silence_seconds, now)
        self._progress_time, self._silence_seconds = now, 0.0
        self._stalled.clear()

    def record_silence(self, seconds: float) -> None:
        """Record the receiver's report, so that a hung receiver is not held against the peer."""
        self._status.is_receiving = False
        self._progress_time = self._loop.time() - seconds
        self.check_timeout()

    def check_timeout(self, *, is_handshake: bool = False) -> None:
        now = self._loop.time()
        is_handshake = is_handshake and not self._paths.is_none_delivering
        seconds = max(self._timeout_seconds, is_handshake * _HANDSHAKE_TIMEOUT_SECONDS)
        # The cost of a false alarm grows with the work that it repeats.
        seconds += get_confirmation_seconds(self._progress_time - self._start_time)
        self._silence_seconds = now - self._progress_time
        seconds = self._paths.scale_timeout(seconds, now)
        # After a fault, the last bytes of the path's streams are reported at different times.
        if self._paths.has_progress_since(self._path, now - seconds / 2):
            seconds += self._congestion_seconds
        if self._silence_seconds > seconds and not self._stalled.is_set():
            self._paths.record_stall(self._path, now)
            self._stalled.set()
