"""Admits one requester's streams under `max_released_bytes_per_day`. No I/O."""

from collections.abc import Collection
from typing import Literal

Verdict = Literal["granted", "wait", "exhausted"]

# A stream reserves at least this fraction of the limit, since its estimate may be too low.
STREAM_COUNT_MAX = 32
# A permit, or the closure of a release, may reach this node's replica that much later.
_RUN_GRACE_SECONDS = 5.0


class ReleaseReservations:
    """A run may need several streams, so one run that has begun may finish past the limit."""

    def __init__(self) -> None:
        self._streams: dict[str, tuple[str, float]] = {}  # The run id and bytes, by stream id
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
    ) -> Verdict:
        """`released_bytes` is the size of the closed streams, and `run_bytes` that of the run's.

        Both come from the ledger, so they outlast a failover and the gap between two attempts.
        """
        if stream_id in self._streams:
            return "granted"
        used_bytes = released_bytes + sum(item[1] for item in self._streams.values())
        # If the other runs have used less than `limit`, the whole excess is that of this run.
        is_below_limit = min(released_bytes, used_bytes - run_bytes) < limit
        if is_below_limit and self._finishing_run_id not in self._active_times:
            self._finishing_run_id = None
        if used_bytes >= limit:
            if self._finishing_run_id is None and (run_bytes or run_id in self._active_times):
                self._finishing_run_id = run_id
            if run_id != self._finishing_run_id:
                return "wait" if released_bytes < limit else "exhausted"
        self._streams[stream_id] = run_id, max(byte_count, limit / STREAM_COUNT_MAX)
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
        self._streams = {key: v for key, v in self._streams.items() if v[0] in self._active_times}
