"""Tells overload from failure, so that hedging does not amplify overload."""

_HALF_LIFE_SECONDS = 4.0
_FACTOR_MAX = 256.0


class SilenceCounter:
    """Counts the peers that recently went silent, discounted exponentially by age.

    Failures hit few peers at a time. When many are late at once, the likely cause is load, and
    every hedge adds to it. See journal/overload.md.
    """

    def __init__(self, tolerated_count: int) -> None:
        self._tolerated_count = tolerated_count
        self._count = 0.0
        self._time = 0.0

    def record_silence(self, now: float) -> None:
        self._count = self._get_count(now) + 1
        self._time = now

    def get_timeout_factor(self, now: float) -> float:
        """Return the factor for silence timeouts: 1, times 3 for each count above the tolerated."""
        excess = min(max(self._get_count(now) - self._tolerated_count, 0.0), 16.0)
        return min(float(3.0**excess), _FACTOR_MAX)

    def _get_count(self, now: float) -> float:
        return self._count * float(0.5 ** ((now - self._time) / _HALF_LIFE_SECONDS))
