"""Bounds the memory that a gateway holds for clients that read their results slowly."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

from consentry.model.errors import OverloadedError
from consentry.wire.storage import RESULT_CHUNK_BYTES

_CAPACITY_BYTES_MIN = 256 << 20
# The chunk, and its copies in HTTP's framing, TLS and the transport. 3.4 were measured.
_COPY_COUNT = 4
_RESERVATION_TIMEOUT_SECONDS = 5.0


class DownloadBudget:
    """A user may hold as much as remains free, so the others always have a share."""

    def __init__(self, memory_bytes: int) -> None:
        self._capacity_bytes = max(memory_bytes // 8, _CAPACITY_BYTES_MIN)
        self._used_bytes: Counter[str] = Counter()  # By user
        self._reservations: set[object] = set()  # Each ends at its first chunk
        self._reservation_ended = asyncio.Event()

    @asynccontextmanager
    async def admit_download(self, user_name: str) -> AsyncIterator[Callable[[int, bool], None]]:
        """Reserve a whole chunk, or raise `OverloadedError`. Enter this before the release.

        Yields a function that records the size of the chunk that the download now holds, and
        whether that is the last one.
        """
        await self.wait_for_capacity(user_name)
        held_bytes, reservation = 0, object()
        self._reservations.add(reservation)

        def set_held_bytes(byte_count: int) -> None:
            nonlocal held_bytes
            self._used_bytes[user_name] += byte_count - held_bytes
            held_bytes = byte_count
            if not self._used_bytes[user_name]:
                del self._used_bytes[user_name]

        def record_chunk(byte_count: int, is_last: bool) -> None:
            set_held_bytes(_COPY_COUNT * max(byte_count, 0 if is_last else RESULT_CHUNK_BYTES))
            if reservation in self._reservations:
                self._reservations.remove(reservation)
                self._reservation_ended.set()
                self._reservation_ended.clear()

        set_held_bytes(_COPY_COUNT * RESULT_CHUNK_BYTES)
        try:
            yield record_chunk
        finally:
            record_chunk(0, True)

    async def wait_for_capacity(self, user_name: str) -> None:
        """Most reservations shrink at their first chunk, so a burst of small results only waits."""
        loop, used_bytes = asyncio.get_running_loop(), self._used_bytes
        deadline = loop.time() + _RESERVATION_TIMEOUT_SECONDS
        while (own_bytes := used_bytes[user_name]) and (
            own_bytes >= self._capacity_bytes - used_bytes.total()
        ):
            if not self._reservations or loop.time() >= deadline:
                raise OverloadedError(
                    f"the open downloads of {user_name} hold {own_bytes >> 20} MiB at this node, "
                    "which is that user's share; read or close some of them"
                )
            with suppress(TimeoutError):
                async with asyncio.timeout_at(deadline):
                    await self._reservation_ended.wait()
