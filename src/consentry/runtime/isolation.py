"""Tells a node that its own calls reach no other member."""

import asyncio
from collections.abc import Callable, Sequence
from time import monotonic

from consentry.runtime.liveness import FailureDetector, LoadEstimate

_CHECK_INTERVAL_SECONDS = 0.1
_RECOVERY_SECONDS = 1.5  # A connection that works only briefly must not abort a takeover.
_LATE_WITNESS_SECONDS = 3.0  # Their silence may have another cause, such as a host that they share.


class IsolationDetector:
    """Pings a few other members for some seconds after any silence, and while none answers."""

    def __init__(
        self, list_witnesses: Callable[[], Sequence[FailureDetector]], load: LoadEstimate
    ) -> None:
        self._list_witnesses = list_witnesses
        self._silences = load.silences
        self._isolated_until = 0.0
        self._was_unreachable = False
        # The witnesses as of `_late_at`, when the first one was late. None has answered since.
        self._late_witnesses: Sequence[FailureDetector] = ()
        self._late_at = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def is_isolated(self) -> bool:
        if self._timer is None:
            self._check_witnesses()
        return monotonic() < self._isolated_until

    def close(self) -> None:
        self._list_witnesses = list
        if self._timer is not None:
            self._timer.cancel()

    def _check_witnesses(self) -> None:
        now, self._timer = monotonic(), None
        was_isolated = now < self._isolated_until
        is_doubtful = was_isolated or self._silences.has_recent_silence(now)
        if not is_doubtful or len(witnesses := self._list_witnesses()) < 2:
            return
        if was_isolated:
            verdicts = [item.measure_silence() > _CHECK_INTERVAL_SECONDS for item in witnesses]
        elif self._check_late_witnesses(witnesses, now):
            # A peer that was heard since then defers the verdict only while it answers each ping.
            for item in witnesses:
                item.probe_for_recovery()
            verdicts = [
                item.measure_silence() > _CHECK_INTERVAL_SECONDS and item.is_late()
                for item in witnesses
            ]
        else:
            if not witnesses[0].is_late():  # The most recently heard one suffices.
                witnesses = witnesses[:1]
            verdicts = [item.is_unreachable(0.0) for item in witnesses]
        # After a local stall, one check may precede the read of the pongs.
        if all(verdicts) and self._was_unreachable:
            self._isolated_until = now + _RECOVERY_SECONDS
        self._was_unreachable = all(verdicts)
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_witnesses)

    def _check_late_witnesses(self, witnesses: Sequence[FailureDetector], now: float) -> bool:
        """Update `_late_witnesses`, and return whether all of them are unreachable."""
        if now - self._late_at > _LATE_WITNESS_SECONDS or any(
            item.receive_time > self._late_at for item in self._late_witnesses
        ):
            self._late_witnesses = ()
        if not self._late_witnesses and witnesses[0].is_late():
            self._late_witnesses, self._late_at = witnesses, now
        verdicts = [item.is_unreachable(0.0) for item in self._late_witnesses]
        return bool(verdicts) and all(verdicts)
