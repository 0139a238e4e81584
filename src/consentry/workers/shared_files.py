"""The base class of the files that DuckDB opens through a Python file system."""

import io
import os
import threading


class SharedFile(io.RawIOBase):
    """DuckDB's threads share a file. Each calls `seek`, then `read` or `write`, without a lock."""

    def __init__(self) -> None:
        # By thread id. A `threading.local` of a foreign thread ends when it releases the GIL.
        self._positions: dict[int, int] = {}

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        assert whence == os.SEEK_SET
        self._positions[threading.get_ident()] = offset
        return offset

    def tell(self) -> int:
        return self._positions.get(threading.get_ident(), 0)
