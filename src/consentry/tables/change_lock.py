"""Lets the table changes at one node take turns instead of competing."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from consentry.model.errors import StaleRequestError

RESERVATION_SECONDS = 2.0
APPEND_DELAY_SECONDS_MAX = 20.0  # Below the default timeout of a client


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


class AppendBackoff:
    """Delays this node's appends while another change is repeated, possibly at another node."""

    def __init__(self) -> None:
        self._deadline = self._deadline_max = 0.0
        self._has_ended = asyncio.Event()
        self._has_ended.set()

    @property
    def is_active(self) -> bool:
        return not self._has_ended.is_set() and asyncio.get_running_loop().time() < self._deadline

    def start_delay(self) -> None:
        """Start a delay of `RESERVATION_SECONDS`, or extend the active one."""
        now = asyncio.get_running_loop().time()
        if not self.is_active:
            self._deadline_max = now + APPEND_DELAY_SECONDS_MAX
        self._deadline = min(now + RESERVATION_SECONDS, self._deadline_max)
        self._has_ended.clear()

    def end_delay(self) -> None:
        self._has_ended.set()

    async def wait_until_ended(self) -> None:
        deadline = 0.0
        while self.is_active and deadline < self._deadline:
            deadline = self._deadline
            with suppress(TimeoutError):
                async with asyncio.timeout_at(deadline):
                    await self._has_ended.wait()
