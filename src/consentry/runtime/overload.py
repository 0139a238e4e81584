"""Tells overload from failure, so that hedging does not amplify overload."""

import asyncio
from collections.abc import Awaitable, Callable

_PEAK_HALF_LIFE_SECONDS = 2.0
_YOUNG_SECONDS = 0.5
_CONFIRMATION_SECONDS_MAX = 3.0
_RECHECK_INTERVAL_SECONDS = 0.1
_TIMER_RESOLUTION_SECONDS = 0.001
_HALF_LIFE_SECONDS = 4.0
_FACTOR_MAX = 256.0
_HEDGES_PER_OPERATION = 0.02
_HEDGE_BURST_COUNT = 8.0

# A silence of this length justifies any failover. A shorter one is often a wait for a core.
LASTING_SILENCE_SECONDS = 0.5


class DecayingPeak:
    """The maximum of recent delays, each discounted exponentially by its age."""

    def __init__(self) -> None:
        self._seconds = 0.0
        self._time = 0.0

    def get_seconds(self, now: float) -> float:
        decay: float = 0.5 ** ((now - self._time) / _PEAK_HALF_LIFE_SECONDS)
        return self._seconds * decay

    def add_sample(self, seconds: float, now: float) -> None:
        if seconds > self.get_seconds(now):
            self._seconds = seconds
            self._time = now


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

    def has_recent_silence(self, now: float) -> bool:
        return self._get_count(now) > 0.25  # Two half-lives

    def get_timeout_factor(self, now: float) -> float:
        """Return the factor for silence timeouts: 1, times 3 for each count above the tolerated."""
        excess = min(max(self._get_count(now) - self._tolerated_count, 0.0), 16.0)
        return min(float(3.0**excess), _FACTOR_MAX)

    def _get_count(self, now: float) -> float:
        return self._count * float(0.5 ** ((now - self._time) / _HALF_LIFE_SECONDS))


class HedgeBudget:
    """A token bucket that limits a node's speculative hedges to a share of its operations."""

    def __init__(self) -> None:
        self._token_count = _HEDGE_BURST_COUNT

    def record_operation(self) -> None:
        self._token_count = min(self._token_count + _HEDGES_PER_OPERATION, _HEDGE_BURST_COUNT)

    def take_token(self) -> bool:
        has_token = self._token_count >= 1
        self._token_count -= has_token
        return has_token


def get_confirmation_seconds(elapsed_seconds: float) -> float:
    """Return how long a silence must last before work of this age is repeated elsewhere."""
    return min(max(elapsed_seconds - _YOUNG_SECONDS, 0.0) / 4, _CONFIRMATION_SECONDS_MAX)


async def confirm_silence(
    wait_until_silent: Callable[[], Awaitable[None]],
    is_silent: Callable[[], bool] | None = None,
    get_seconds_min: Callable[[], float] = float,
) -> None:
    """Wait for a silence that lasts, so that a false alarm does not duplicate much work.

    The confirmation starts again whenever `is_silent` returns False. Without that argument, it
    continues with the next silence.
    """
    loop = asyncio.get_running_loop()
    started_at = loop.time()
    while True:
        await wait_until_silent()
        seconds_min = get_seconds_min()
        remaining_seconds = max(get_confirmation_seconds(loop.time() - started_at), seconds_min)
        while remaining_seconds > _TIMER_RESOLUTION_SECONDS:
            step_seconds, slept_at = min(remaining_seconds, _RECHECK_INTERVAL_SECONDS), loop.time()
            await asyncio.sleep(step_seconds)
            if is_silent is None:
                await wait_until_silent()
            elif not is_silent():
                break
            # The peer may have run while this timer was late, which must not repeat costly work.
            remaining_seconds -= step_seconds if seconds_min else loop.time() - slept_at
        else:
            return
