"""The lock that gives one process the use of a node directory."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from consentry.model.errors import ConflictError
from consentry.node.config import LOCK_FILE_NAME


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Hold the lock. It is a POSIX record lock, so that no forked child keeps it."""
    with open(directory / LOCK_FILE_NAME, "a") as lock_file:
        try:
            fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            raise ConflictError(f"{directory} is in use by a running node; stop it first") from None
        yield
