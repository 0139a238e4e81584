"""A token bucket for each caller."""

import time
from collections.abc import Callable

from consentry.model.errors import OverloadedError

BURST_SECONDS = 2.0


class RateLimiter:
    def __init__(
        self, requests_per_second: int, get_time: Callable[[], float] = time.monotonic
    ) -> None:
        self._requests_per_second = requests_per_second
        self._get_time = get_time
        self._full_at: dict[str, float] = {}  # When each caller's bucket will be full again

    def acquire(self, caller: str) -> None:
        """Count one request of `caller`, or raise `OverloadedError`."""
        now = self._get_time()
        full_at = max(self._full_at.get(caller, now), now)
        if full_at - now >= BURST_SECONDS:
            raise OverloadedError(
                f"{caller}: more than {self._requests_per_second} requests per second at this node"
            )
        self._full_at[caller] = full_at + 1 / self._requests_per_second
