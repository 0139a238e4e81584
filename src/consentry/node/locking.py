"""The lock that gives one process the use of a node directory."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from consentry.model.errors import ConflictError
from consentry.node.config import LOCK_FILE_NAME


@contextmanager
def lock_directory(directory: Path, *, is_shared: bool = False) -> Iterator[None]:
    """Hold the lock. It is a POSIX record lock, so that no forked child keeps it.

    A shared lock needs an existing lock file, which may be on read-only storage.
    """
    mode, operation = ("r", fcntl.LOCK_SH) if is_shared else ("a", fcntl.LOCK_EX)
    with open(directory / LOCK_FILE_NAME, mode) as lock_file:
        try:
            fcntl.lockf(lock_file, operation | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            raise ConflictError(f"{directory} is in use by a running node; stop it first") from None
        yield
