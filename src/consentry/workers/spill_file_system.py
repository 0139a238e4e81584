"""The file system through which DuckDB spills. It returns only the bytes that were written."""

import contextlib
import datetime
import io
import os
import secrets
from collections.abc import Iterator

from fsspec import AbstractFileSystem

from consentry.model.errors import CorruptFileError
from consentry.workers.checksums import add_checksum, read_segment
from consentry.workers.messages import Segment
from consentry.workers.shared_files import SharedFile

_PROTOCOL = "spill"
URL_PREFIX = f"{_PROTOCOL}://"
# DuckDB keeps only the text of an exception. These are random, so that no SQL can imitate them.
READ_ERROR_TEXT = secrets.token_hex()
WRITE_ERROR_TEXT = secrets.token_hex()

# The writes to each file, by URL and offset. DuckDB overwrites only a whole earlier write.
_writes: dict[str, dict[int, Segment]] = {}


@contextlib.contextmanager
def _replace_error(text: str) -> Iterator[None]:
    try:
        yield
    except (OSError, CorruptFileError):
        raise OSError(text) from None


class _SpillFile(SharedFile):
    def __init__(self, file: io.FileIO, writes: dict[int, Segment]) -> None:
        super().__init__()
        self._file = file
        self._writes = writes

    def write(self, data: bytes) -> int:  # type: ignore[override]
        offset, view = self.tell(), memoryview(data)
        self._writes[offset] = add_checksum(Segment(1, len(data)), view)
        with _replace_error(WRITE_ERROR_TEXT):
            while view:
                byte_count = os.pwrite(self._file.fileno(), view, offset)
                offset, view = offset + byte_count, view[byte_count:]
        self.seek(offset)
        return len(data)

    def read(self, byte_count: int = -1, /) -> bytes:
        start = offset = self.tell()
        end, blocks = self.seek(start + byte_count), []
        with _replace_error(READ_ERROR_TEXT):
            while offset < end:
                blocks.append(read_segment(self._file, self._writes[offset], offset))
                offset += len(blocks[-1])
        return b"".join(blocks)[:byte_count]

    def close(self) -> None:
        self._file.close()


class SpillFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Has the methods that DuckDB calls for its temporary directory."""

    protocol = _PROTOCOL

    def open(self, url: str, mode: str) -> _SpillFile:
        flags = os.O_RDONLY if mode == "rb" else os.O_RDWR | os.O_CREAT
        with _replace_error(WRITE_ERROR_TEXT):
            file = io.FileIO(os.open(url.removeprefix(URL_PREFIX), flags, 0o600))
        return _SpillFile(file, _writes.setdefault(url, {}))

    def isdir(self, url: str) -> bool:
        return os.path.isdir(url.removeprefix(URL_PREFIX))

    def isfile(self, url: str) -> bool:
        return os.path.isfile(url.removeprefix(URL_PREFIX))

    def size(self, url: str) -> int:
        return os.path.getsize(url.removeprefix(URL_PREFIX))

    def modified(self, url: str) -> datetime.datetime:
        return datetime.datetime.now(datetime.UTC)

    def ls(self, url: str) -> list[str]:
        """DuckDB looks for the files of other processes, and each worker has its own directory."""
        return []

    def touch(self, url: str, truncate: bool) -> None:
        """DuckDB shortens a file by this call, which omits the size. The file keeps its length."""

    def rm(self, url: str) -> None:
        _writes.pop(url, None)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(url.removeprefix(URL_PREFIX))
