"""A token bucket for each caller."""

import time
from collections.abc import Callable

from consentry.model.errors import OverloadedError

BURST_SECONDS = 2.0


class RateLimiter:
    def __init__(
        self,
        rate: int,
        get_time: Callable[[], float] = time.monotonic,
        burst_seconds: float = BURST_SECONDS,
        unit: str = "requests",
    ) -> None:
        self._rate = rate  # In `unit` per second
        self._get_time = get_time
        self._burst_seconds = burst_seconds
        self._unit = unit
        self._full_at: dict[str, float] = {}  # When each caller's bucket will be full again

    def acquire(self, caller: str, amount: int = 1, *, is_forced: bool = False) -> None:
        """Charge `amount` to `caller`. Raises `OverloadedError`, unless `is_forced`."""
        now = self._get_time()
        full_at = max(self._full_at.get(caller, now), now)
        if full_at - now >= self._burst_seconds and not is_forced:
            raise OverloadedError(
                f"{caller}: more than {self._rate} {self._unit} per second at this node"
            )
        self._full_at[caller] = full_at + amount / self._rate
