"""Detects that a file has changed since its checksum was verified, without reading it."""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from consentry.model.errors import UnavailableError


class Fingerprint(NamedTuple):
    """One version of a file. Any write changes it."""

    inode: int
    byte_count: int
    modified_at_ns: int
    changed_at_ns: int


def read_fingerprint(path: str | Path) -> Fingerprint:
    status = os.stat(path)
    return Fingerprint(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def check_unchanged(paths: Iterable[str], fingerprints: Iterable[Fingerprint]) -> None:
    """Raise `UnavailableError` if a file differs. A retry verifies it again, and repairs it."""
    try:
        pairs = zip(paths, fingerprints, strict=False)
        if all(read_fingerprint(path) == expected for path, expected in pairs):
            return
    except OSError:
        pass
    raise UnavailableError("a table part has changed on disk since its checksum was verified")
