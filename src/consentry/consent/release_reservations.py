"""Admits one requester's streams under `max_released_bytes_per_day`. No I/O."""

import math
from collections.abc import Collection
from typing import Literal, NamedTuple

Verdict = Literal["granted", "wait", "exhausted"]

# An estimate may be too low, so a stream reserves this fraction of the limit if it can be so large.
STREAM_COUNT_MAX = 32
# A permit, or the closure of a release, may reach this node's replica that much later.
_RUN_GRACE_SECONDS = 5.0


class _Reservation(NamedTuple):
    run_id: str
    estimated_bytes: float
    bytes_max: float


class ReleaseReservations:
    """A run may need several streams, so one run that has begun may finish past the limit."""

    def __init__(self) -> None:
        self._streams: dict[str, _Reservation] = {}  # By stream id
        self._active_times: dict[str, float] = {}  # Of the runs that have begun, by run id
        self._finishing_run_id: str | None = None

    def reserve_stream(
        self,
        run_id: str,
        stream_id: str,
        byte_count: float,
        released_bytes: int,
        limit: float,
        now: float,
        run_bytes: int = 0,
        bytes_max: float = math.inf,
    ) -> Verdict:
        """`released_bytes` is the size of the closed streams, and `run_bytes` that of the run's.

        Both come from the ledger, so they outlast a failover and the gap between two attempts.
        `bytes_max` is the stream's size if its estimate `byte_count` is wrong. No open stream
        counts with more than that or its own estimate, so a small one waits for no uncertain one.
        """
        if stream_id in self._streams:
            return "granted"
        bytes_max = min(bytes_max, limit / STREAM_COUNT_MAX)
        used_bytes = released_bytes + sum(
            max(item.estimated_bytes, min(item.bytes_max, bytes_max))
            for item in self._streams.values()
        )
        # If the other runs have used less than `limit`, the whole excess is that of this run.
        is_below_limit = min(released_bytes, used_bytes - run_bytes) < limit
        if is_below_limit and self._finishing_run_id not in self._active_times:
            self._finishing_run_id = None
        if used_bytes >= limit:
            if self._finishing_run_id is None and (run_bytes or run_id in self._active_times):
                self._finishing_run_id = run_id
            if run_id != self._finishing_run_id:
                return "wait" if released_bytes < limit else "exhausted"
        self._streams[stream_id] = _Reservation(run_id, byte_count, bytes_max)
        self._active_times[run_id] = now
        return "granted"

    def close_stream(self, stream_id: str) -> None:
        self._streams.pop(stream_id, None)

    def forget_ended_runs(self, running_ids: Collection[str], now: float) -> None:
        """This also frees the streams that never started, or whose closure a crash has lost."""
        self._active_times = {
            run_id: now if run_id in running_ids else time
            for run_id, time in self._active_times.items()
            if run_id in running_ids or now - time < _RUN_GRACE_SECONDS
        }
        self._streams = {
            key: item for key, item in self._streams.items() if item.run_id in self._active_times
        }
