"""Lets the testbed set a node's wall clock, fail one of its syncs, and identify its connections.

Python imports this from PYTHONPATH. It acts only in the processes that the supervisor forks, which
read their control files from `<alliance>/faults/<bank>/<index>/`.
"""

import errno
import os
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

_POLL_SECONDS = 0.05


def _find_node_directory():
    """A node's standard error is `<alliance>/nodes/<bank>/<index>/node.log`."""
    return Path(os.readlink("/proc/self/fd/2")).parent


def _find_control_path(name):
    directory = _find_node_directory()
    return Path(os.environ["CONSENTRY_FAULTS"], directory.parent.name, directory.name, name)


def _install_hooks():
    get_real_time, sync_file = time.time, os.fdatasync
    connect_socket = socket.socket.connect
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

    def connect_from_node_host(tcp_socket, address):
        """The relay identifies the node by the source address `127.1.<bank>.<index>`."""
        if tcp_socket.family == socket.AF_INET and tcp_socket.getsockname()[1] == 0:
            directory = _find_node_directory()
            bank_number = int(directory.parent.name.removeprefix("bank_"))
            tcp_socket.bind((f"127.1.{bank_number}.{directory.name}", 0))
        connect_socket(tcp_socket, address)

    time.time, os.fdatasync = get_time, sync_or_fail
    socket.socket.connect = connect_from_node_host


if "consentry.devtools.supervisor" in sys.orig_argv:
    _install_hooks()
