"""Lets the table changes at one node take turns instead of competing. See also `contention`."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from consentry.model.errors import StaleRequestError

RESERVATION_SECONDS = 2.0


class ChangeLock:
    """A change that is refused as stale keeps the lock briefly for its client's next request.

    Otherwise a steady stream of appends would make each of those requests stale too.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._reservation: tuple[str, asyncio.TimerHandle] | None = None

    @asynccontextmanager
    async def acquire(self, expected_snapshot_id: str | None) -> AsyncIterator[None]:
        if self._reservation is not None and self._reservation[0] == expected_snapshot_id:
            self._reservation[1].cancel()
            self._reservation = None
        else:
            await self._lock.acquire()
        try:
            yield
        except StaleRequestError as error:
            timer = asyncio.get_running_loop().call_later(RESERVATION_SECONDS, self._release)
            self._reservation = error.snapshot_id, timer
            raise
        finally:
            if self._reservation is None:
                self._release()

    def _release(self) -> None:
        self._reservation = None
        self._lock.release()
