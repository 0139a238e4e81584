"""Remembers which escrows are saturated, so that later runs do not probe them in vain."""

import asyncio
from collections.abc import Collection

from consentry.escrow.messages import Level

PROBE_COUNT_MAX = 3  # Per run, including the first escrow
_MEMORY_SECONDS = 10.0


class EscrowLevels:
    def __init__(self) -> None:
        self._saturated_until: dict[str, float] = {}

    def record_level(self, escrow: str, level: Level) -> None:
        seconds = _MEMORY_SECONDS if level is Level.SATURATED else 0.0
        self._saturated_until[escrow] = asyncio.get_running_loop().time() + seconds

    def get_level_max(self, alternatives: Collection[str]) -> Level:
        """Return the level up to which probing `alternatives` would not improve on an escrow."""
        now = asyncio.get_running_loop().time()
        saturated_count = sum(self._saturated_until.get(name, now) > now for name in alternatives)
        are_saturated = saturated_count >= min(len(alternatives), PROBE_COUNT_MAX - 1)
        return Level.SATURATED if are_saturated else Level.LIGHT
