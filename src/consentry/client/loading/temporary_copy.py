"""A temporary copy of a source, with a checksum from before its bytes reach the disk."""

import io
import zlib
from pathlib import Path
from typing import Any

from consentry.model.errors import UnavailableError

_READ_BYTES = 1 << 20


class TemporaryCopy(io.BufferedWriter):
    """It is written sequentially, and closed before `remove_tail` or `verify_checksum`."""

    def __init__(self, path: Path) -> None:
        super().__init__(io.FileIO(path, "w"))
        self.path = path
        self._checksum = 0
        self._removed_tail = b""

    def write(self, data: Any, /) -> int:
        self._checksum = zlib.crc32(data, self._checksum)
        return super().write(data)

    def remove_tail(self, offset: int) -> None:
        """Truncate the file at `offset`. The removed bytes stay in memory, for the checksum."""
        with self.path.open("r+b") as file:
            file.seek(offset)
            self._removed_tail = file.read() + self._removed_tail
            file.truncate(offset)

    def verify_checksum(self) -> None:
        checksum = 0
        with self.path.open("rb") as file:
            while data := file.read(_READ_BYTES):
                checksum = zlib.crc32(data, checksum)
        if zlib.crc32(self._removed_tail, checksum) != self._checksum:
            raise UnavailableError(
                f"the temporary file {self.path} is corrupt; check its disk. Nothing was loaded"
            )
