"""Detects that a peer is paused, cut off or down, or reports that it is impaired.

Suspicion only changes which node is tried next. A false one costs duplicate work, never safety.
The constants are explained in journal/transport.md.
"""

import asyncio
from collections.abc import Callable
from enum import IntEnum
from time import monotonic

from consentry.runtime.overload import DecayingPeak, SilenceCounter

MIN_SLACK_SECONDS = 0.03
SLACK_SECONDS_MAX = 1.0

_OVERLOAD_SECONDS_MAX = 10.0
_INITIAL_ROUND_TRIP_SECONDS = 0.1
_SHARED_DELAY_SECONDS_MAX = 0.1  # Bounds the effect of one slow peer on the others' timeouts
# A peer that has sent something is not probed for this long. Its heartbeats come sooner.
_PING_INTERVAL_SECONDS_MIN = 0.4
_REPORT_AGE_SECONDS_MAX = 2.0
_LOAD_REFRESH_SECONDS = 0.1
_PING_INTERVAL_SECONDS_MAX = 1.0
_PING_INTERVAL_PER_WATCH_SECOND = 0.25
_RECOVERY_PROBE_INTERVAL_SECONDS = 0.25
_LIGHT_LOAD_SLACK_SECONDS = 0.04  # Added slack up to which a first ping is not delayed
_UNREACHABLE_SECONDS_MIN = 0.35
_POLL_DELAY_SECONDS = 0.001


class Health(IntEnum):
    """What a node reports of itself, best first."""

    HEALTHY = 0
    BUSY = 1  # It waits for cores. New calls prefer other nodes, but no call is repeated
    IMPAIRED = 2  # It answers, but makes no progress. Callers treat it as silent


class LoadEstimate:
    """What all detectors of a node have seen."""

    def __init__(self) -> None:
        self.delay = DecayingPeak()
        self.silences = SilenceCounter(tolerated_count=2)
        self.impairments = SilenceCounter(tolerated_count=2)


class FailureDetector:
    """Suspects one peer once it has sent nothing for a round trip plus slack after a ping.

    The slack follows the recent delays of this peer's pongs, of other peers' pongs and of the local
    event loop. The last two are in `load`, which all detectors of a node share.
    """

    def __init__(self, send_ping: Callable[[], None], load: LoadEstimate) -> None:
        self.is_suspected = False
        self.is_impaired = False
        self._reported_health = Health.HEALTHY
        self._job_load = 0
        self._report_time = 0.0
        self._impairments = load.impairments
        self._impairment_watchers: set[asyncio.Future[None]] = set()
        self._send_ping = send_ping
        self._shared_delay = load.delay
        self._silences = load.silences
        self._delay = DecayingPeak()
        self._loop = asyncio.get_running_loop()
        self._round_trip_seconds = _INITIAL_ROUND_TRIP_SECONDS
        self._receive_time = 0.0
        self._failure_time = 0.0
        self._ping_time: float | None = None  # Of the one unanswered ping
        self._probe_time: float | None = None  # Since when a sign of life is expected
        self._watchers: dict[asyncio.Future[None], float] = {}  # Value: start time
        self._timer: asyncio.TimerHandle | None = None

    async def wait_until_silent(self, *, includes_impairment: bool = False) -> None:
        is_impaired = includes_impairment and self.is_impaired
        if is_impaired:
            self.probe_for_recovery()
        if is_impaired or (self.is_suspected and self._probe_time is not None):
            await asyncio.sleep(0)  # A caller's retry loop must yield to the event loop
            return
        watcher = self._loop.create_future()
        self._watchers[watcher] = monotonic()
        if includes_impairment:
            self._impairment_watchers.add(watcher)
        try:
            self._check()
            await watcher
        finally:
            del self._watchers[watcher]
            self._impairment_watchers.discard(watcher)

    def probe_for_recovery(self) -> None:
        """Ping a suspected peer, unless a ping is unanswered or it has just failed or reported."""
        if monotonic() - self._failure_time > _RECOVERY_PROBE_INTERVAL_SECONDS:
            self._ensure_ping()

    @property
    def is_busy(self) -> bool:
        is_recent = monotonic() - self._receive_time < _REPORT_AGE_SECONDS_MAX
        return is_recent and self._reported_health is not Health.HEALTHY

    @property
    def receive_time(self) -> float:
        return self._receive_time

    def get_load(self) -> int:
        if monotonic() - max(self._report_time, self._failure_time) > _LOAD_REFRESH_SECONDS:
            self._ensure_ping()
        return self._job_load

    def measure_silence(self) -> float:
        """Return for how long a ping is overdue. Sends one unless the peer was just heard."""
        now = monotonic()
        interval = _RECOVERY_PROBE_INTERVAL_SECONDS + self._get_slack(now) - MIN_SLACK_SECONDS
        if now - max(self._receive_time, self._failure_time) > interval:
            self._ensure_ping()
        if self._ping_time is None:
            return 0.0
        return now - max(self._ping_time, self._receive_time) - self._round_trip_seconds

    def is_late(self) -> bool:
        """Return whether a ping is more overdue than recent pongs. It may send one."""
        return self.measure_silence() > (self._get_slack(monotonic()) - MIN_SLACK_SECONDS) / 2

    def is_unreachable(self, extra_seconds: float) -> bool:
        """Many silences do not lengthen this timeout: they are what it has to recognize."""
        timeout_seconds = _UNREACHABLE_SECONDS_MIN + 4 * self._get_slack(monotonic())
        return self.measure_silence() > timeout_seconds + extra_seconds

    def record_receive(self) -> None:
        self._receive_time = monotonic()
        self._probe_time = None
        self.is_suspected = False

    def record_connect(self, duration_seconds: float) -> None:
        """Record a TCP handshake. It is no sign of life: a paused peer's kernel completes it."""
        self._round_trip_seconds = min(duration_seconds, SLACK_SECONDS_MAX)
        if self._probe_time is not None:
            self._probe_time = monotonic()
            self._check()

    def record_handshake(self) -> None:
        if self._ping_time is not None:
            self._ping_time = monotonic()  # The ping was queued until now

    def record_pong(self) -> None:
        if self._ping_time is None:
            return
        now = monotonic()
        delay = now - self._ping_time - self._round_trip_seconds
        self._ping_time = None
        if delay < 0:
            self._round_trip_seconds += delay
        elif delay < SLACK_SECONDS_MAX:  # A longer delay is a pause, which predicts nothing
            delay = min(delay, self._get_slack(now))  # One outlier at most triples the slack
            self._round_trip_seconds += delay / 16
            self._delay.add_sample(delay, now)
            self._shared_delay.add_sample(min(delay, _SHARED_DELAY_SECONDS_MAX), now)

    def record_report(self, health: Health, job_load: int = 0) -> None:
        """Record what a pong or a heartbeat says about its sender."""
        now, is_impaired = monotonic(), health is Health.IMPAIRED
        if is_impaired and self._reported_health is not Health.IMPAIRED:
            self._impairments.record_silence(now)
        self._reported_health, self._job_load, self._report_time = health, job_load, now
        # If many peers are impaired, the cause is load, to which a hedge would add.
        self.is_impaired = is_impaired and self._impairments.get_timeout_factor(now) == 1
        if self.is_impaired:
            self._failure_time = now
            for watcher in self._impairment_watchers:
                if not watcher.done():
                    watcher.set_result(None)

    def record_failure(self) -> None:
        """Record that the connection which carries the pings has failed."""
        self._ping_time = self._probe_time = None
        self._failure_time = monotonic()
        self._suspect()

    def _get_slack(self, now: float) -> float:
        peak = max(self._delay.get_seconds(now), self._shared_delay.get_seconds(now))
        return min(MIN_SLACK_SECONDS + 2 * peak, SLACK_SECONDS_MAX)

    def _get_scaled_slack(self, now: float) -> float:
        factor = self._silences.get_timeout_factor(now)
        return min(self._get_slack(now) * factor, _OVERLOAD_SECONDS_MAX)

    def _get_next_ping_time(self, now: float) -> float:
        """Long watches ping rarely: detection then adds a fixed fraction to the time waited."""
        watched_at = next(reversed(self._watchers.values()))
        interval = (now - watched_at) * _PING_INTERVAL_PER_WATCH_SECOND
        interval = max(interval, _PING_INTERVAL_SECONDS_MIN)
        # Under load the timeout grows, and pings at a fixed rate would add to that load.
        added_slack = self._get_scaled_slack(now) - MIN_SLACK_SECONDS
        interval = min(interval, _PING_INTERVAL_SECONDS_MAX) + 2 * added_slack
        # A first ping waits too, or every call on an otherwise idle connection would cause one.
        # The oldest watch counts, so that new ones cannot postpone it.
        first_delay = min(added_slack - _LIGHT_LOAD_SLACK_SECONDS, _PING_INTERVAL_SECONDS_MAX)
        first_time = next(iter(self._watchers.values())) + first_delay
        return max(self._receive_time + interval, first_time)

    def _ensure_ping(self) -> None:
        if self._ping_time is None:
            self._ping_time = monotonic()
            self._send_ping()

    def _check(self, *, has_polled: bool = False) -> None:
        if not self._watchers:
            return
        now = monotonic()
        if self._probe_time is None:
            ping_time = self._get_next_ping_time(now)
            if now < ping_time:
                self._set_timer(ping_time - now)
                return
            self._probe_time = now
            self._ensure_ping()
            if self._probe_time is None:  # The write failed
                return
        deadline = self._probe_time + self._round_trip_seconds + self._get_scaled_slack(now)
        if now < deadline:
            self._set_timer(min(deadline - now, SLACK_SECONDS_MAX))  # The slack decays meanwhile
        elif has_polled:
            self._silences.record_silence(now)
            self._suspect()
        else:
            # After a local stall the answer may be unread in the socket: let the loop poll first.
            self._set_timer(_POLL_DELAY_SECONDS, is_poll=True)

    def _set_timer(self, delay_seconds: float, *, is_poll: bool = False) -> None:
        if self._timer is not None:
            self._timer.cancel()
        delay_seconds = max(delay_seconds, _POLL_DELAY_SECONDS)  # uvloop rounds to milliseconds
        self._timer = self._loop.call_later(
            delay_seconds, self._handle_timer, monotonic() + delay_seconds, is_poll
        )

    def _handle_timer(self, scheduled_time: float, is_poll: bool) -> None:
        now = monotonic()
        lag = now - scheduled_time
        if lag < SLACK_SECONDS_MAX:
            self._shared_delay.add_sample(lag, now)
        self._check(has_polled=is_poll)

    def _suspect(self) -> None:
        self.is_suspected = True
        for watcher in self._watchers:
            if not watcher.done():
                watcher.set_result(None)
