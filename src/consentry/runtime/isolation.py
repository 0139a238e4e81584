"""Tells a node that its own calls reach no other member."""

import asyncio
from collections.abc import Callable, Sequence
from time import monotonic

from consentry.runtime.liveness import FailureDetector, LoadEstimate

_CHECK_INTERVAL_SECONDS = 0.1
_RECOVERY_SECONDS = 1.5  # A connection that works only briefly must not abort a takeover.


class IsolationDetector:
    """Pings a few other members for some seconds after any silence, and while none answers."""

    def __init__(
        self, list_witnesses: Callable[[], Sequence[FailureDetector]], load: LoadEstimate
    ) -> None:
        self._list_witnesses = list_witnesses
        self._silences = load.silences
        self._isolated_until = 0.0
        self._was_unreachable = False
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
        if not (was_isolated or witnesses[0].is_late()):  # The most recently heard one suffices.
            witnesses = witnesses[:1]
        verdicts = [
            item.measure_silence() > _CHECK_INTERVAL_SECONDS
            if was_isolated
            else item.is_unreachable(0.0)
            for item in witnesses
        ]
        # After a local stall, one check may precede the read of the pongs.
        if all(verdicts) and self._was_unreachable:
            self._isolated_until = now + _RECOVERY_SECONDS
        self._was_unreachable = all(verdicts)
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_witnesses)
