"""Bounds the memory that a gateway holds for clients that read their results slowly."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from consentry.model.errors import OverloadedError
from consentry.wire.storage import RESULT_CHUNK_BYTES

_CAPACITY_BYTES_MIN = 256 << 20
# The chunk, and its copies in HTTP's framing, TLS and the transport. 3.4 were measured.
_COPY_COUNT = 4


class DownloadBudget:
    """A user may hold as much as remains free, so the others always have a share."""

    def __init__(self, memory_bytes: int) -> None:
        self._capacity_bytes = max(memory_bytes // 8, _CAPACITY_BYTES_MIN)
        self._used_bytes: Counter[str] = Counter()  # By user

    def check_capacity(self, user_name: str) -> None:
        """Raise `OverloadedError` if the user may start no further download."""
        own_bytes = self._used_bytes[user_name]
        if own_bytes and own_bytes >= self._capacity_bytes - self._used_bytes.total():
            raise OverloadedError(
                f"the open downloads of {user_name} hold {own_bytes >> 20} MiB at this node, "
                "which is that user's share; read or close some of them"
            )

    @contextmanager
    def admit_download(self, user_name: str, is_one_chunk: bool) -> Iterator[Callable[[int], None]]:
        """Yield a function that records the size of the chunk that the download now holds."""
        self.check_capacity(user_name)
        held_bytes = 0

        def set_held_bytes(byte_count: int) -> None:
            nonlocal held_bytes
            self._used_bytes[user_name] += byte_count - held_bytes
            held_bytes = byte_count
            if not self._used_bytes[user_name]:
                del self._used_bytes[user_name]

        chunk_bytes_min = 0 if is_one_chunk else RESULT_CHUNK_BYTES
        try:
            yield lambda size: set_held_bytes(_COPY_COUNT * max(size, chunk_bytes_min))
        finally:
            set_held_bytes(0)
