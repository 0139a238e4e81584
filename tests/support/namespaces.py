"""Keeps the mounts and network namespaces of tests apart from the machine and other tests."""

import ctypes
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import cache

_CLONE_NEWNS = 0x20000
_MS_REC, _MS_PRIVATE = 0x4000, 0x40000


@cache
def enter_mount_namespace():
    """Return whether that is permitted. Threads that already exist keep the old namespace."""
    libc = ctypes.CDLL(None)
    flags = ctypes.c_ulong(_MS_REC | _MS_PRIVATE)
    return libc.unshare(_CLONE_NEWNS) == 0 and libc.mount(None, b"/", None, flags, None) == 0


def run_in_new_process(function, *arguments, **options):
    """The client's one loop thread per process stays in the network namespace of its first use."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments, **options).result()
