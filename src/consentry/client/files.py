"""Writes an output file atomically."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def replace_file(path: Path) -> Iterator[Path]:
    """Yield a temporary path whose file replaces `path` if the block succeeds."""
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".consentry-") as directory:
        partial_path = Path(directory, path.name)
        yield partial_path
        partial_path.replace(path)
