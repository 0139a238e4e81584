"""Lets the testbed set a node's wall clock, and fail one of its syncs.

Python imports this from PYTHONPATH. It acts only in the processes that the supervisor forks, which
read their control files from `<alliance>/faults/<bank>/<index>/`.
"""

import errno
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

_POLL_SECONDS = 0.05


def _find_control_path(name):
    """A node's standard error is `<alliance>/nodes/<bank>/<index>/node.log`."""
    directory = Path(os.readlink("/proc/self/fd/2")).parent
    return Path(os.environ["CONSENTRY_FAULTS"], directory.parent.name, directory.name, name)


def _install_hooks():
    get_real_time, sync_file = time.time, os.fdatasync
    offset_seconds = read_at = 0.0

    def get_time():
        nonlocal offset_seconds, read_at
        if time.monotonic() - read_at > _POLL_SECONDS:
            read_at = time.monotonic()
            try:
                offset_seconds = float(_find_control_path("clock_offset").read_text())
            except (FileNotFoundError, ValueError):
                offset_seconds = 0.0
        return get_real_time() + offset_seconds

    def sync_or_fail(descriptor):
        with suppress(FileNotFoundError):
            _find_control_path("fail_sync").unlink()
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        sync_file(descriptor)

    time.time, os.fdatasync = get_time, sync_or_fail


if "consentry.devtools.supervisor" in sys.orig_argv:
    _install_hooks()
