"""Randomized exponential delays between the retries of one operation."""

import asyncio

from consentry.model.environment import Environment
from consentry.model.errors import UnavailableError

RETRY_COUNT_MAX = 12
_FIRST_DELAY_SECONDS = 0.005
_DELAY_SECONDS_MAX = 0.5


async def wait_before_retry(environment: Environment, retry_count: int, cause: str) -> None:
    """Sleep before retry number `retry_count` (from 0), or raise if there were too many."""
    if retry_count >= RETRY_COUNT_MAX:
        raise UnavailableError(f"ledger operation failed after {retry_count} retries: {cause}")
    limit = min(_FIRST_DELAY_SECONDS * 2**retry_count, _DELAY_SECONDS_MAX)
    await asyncio.sleep(environment.random.uniform(0, limit))
