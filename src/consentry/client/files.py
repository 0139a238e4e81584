"""Writes an output file atomically and durably."""

import os
import shutil
import stat
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from consentry.model.files import sync_parent, sync_paths


@contextmanager
def replace_file(path: Path) -> Iterator[Path]:
    """Yield a temporary path whose file replaces `path` if the block succeeds."""
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".consentry-") as directory:
        partial_path = Path(directory, path.name)
        yield partial_path
        sync_paths([partial_path])
        if path.exists():
            _copy_permissions(path, partial_path)
        partial_path.replace(path)
    sync_parent(path)


def _copy_permissions(source: Path, target: Path) -> None:
    """Let nobody read `target` who cannot read `source`."""
    status = source.stat()
    shutil.copystat(source, target)  # Unlike `copymode`, it includes the access control list.
    os.utime(target)
    if target.stat().st_gid != status.st_gid:
        try:
            os.chown(target, -1, status.st_gid)
        except PermissionError:
            target.chmod(status.st_mode & stat.S_IRWXU)
