"""Tells callers that their long requests are still being served.

A bulk transfer into a node delays and drops the pings that reach it, but not what the node sends.
"""

import asyncio
from dataclasses import dataclass, field
from typing import Protocol

from consentry.transport import framing

_TICK_SECONDS = 0.25
_INTERVAL_PER_BUSY_SECOND = 0.125  # Half of the rate at which a watcher's ping interval grows
_INTERVAL_SECONDS_MAX = 0.6


class _Caller(Protocol):
    def send_report(self, kind: int) -> None: ...


@dataclass(slots=True)
class _BusyPeriod:
    start_time: float
    send_time: float  # Of the last response or heartbeat
    call_ids: set[int] = field(default_factory=set)


class Heartbeats:
    """One timer for all connections, which runs only while a request is unanswered."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._periods: dict[_Caller, _BusyPeriod] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add_request(self, connection: _Caller, call_id: int) -> None:
        if (period := self._periods.get(connection)) is None:
            now = self._loop.time()
            period = self._periods[connection] = _BusyPeriod(now, now)
        period.call_ids.add(call_id)
        if self._timer is None:
            self._timer = self._loop.call_later(_TICK_SECONDS, self._send_heartbeats)

    def record_response(self, connection: _Caller, call_id: int) -> None:
        """`call_id` need not have been added."""
        if (period := self._periods.get(connection)) is None:
            return
        period.call_ids.discard(call_id)
        period.send_time = self._loop.time()
        if not period.call_ids:
            del self._periods[connection]
        if not self._periods and self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _send_heartbeats(self) -> None:
        now = self._loop.time()
        for connection, period in self._periods.items():
            interval = (now - period.start_time) * _INTERVAL_PER_BUSY_SECOND
            interval = min(interval, _INTERVAL_SECONDS_MAX)
            # Rounded down to whole ticks, so that a gap is shorter than a silence's confirmation.
            if now - period.send_time >= max(interval - _TICK_SECONDS, 0.8 * _TICK_SECONDS):
                period.send_time = now
                connection.send_report(framing.HEARTBEAT)
        self._timer = self._loop.call_later(_TICK_SECONDS, self._send_heartbeats)
