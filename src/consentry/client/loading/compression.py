"""Opens a text file that may be compressed."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pyarrow

from consentry.model.errors import InvalidRequestError

CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}


@contextmanager
def open_decompressed(path: Path) -> Iterator[pyarrow.NativeFile]:
    """Raises `InvalidRequestError` if the compressed stream is truncated or corrupt."""
    codec = CODECS.get(path.suffix.lower())
    if codec and path.is_file() and not path.stat().st_size:  # Arrow would read it as empty.
        raise InvalidRequestError(f"the {codec} file is truncated: it has 0 bytes")
    with pyarrow.input_stream(path, codec) as stream:
        try:
            yield stream
        except OSError as error:
            if error.errno or not codec:  # Of the system, and not of the file's content
                raise
            raise InvalidRequestError(f"cannot decompress the {codec} file: {error}") from error
