"""Ends a block of another task with an error."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager


@asynccontextmanager
async def allow_interruption() -> AsyncIterator[Callable[[Exception], None]]:
    """Yield a function that cancels the body, and makes this context raise its argument."""
    errors: list[Exception] = []

    def interrupt(error: Exception) -> None:
        if not errors:
            errors.append(error)
            timeout.reschedule(asyncio.get_running_loop().time())

    try:
        async with asyncio.timeout(None) as timeout:
            yield interrupt
    except Exception:
        if not errors:
            raise
    if errors:
        raise errors[0]
