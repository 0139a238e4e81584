"""Keeps the mounts of tests out of the machine's mount namespace."""

import ctypes
from functools import cache

_CLONE_NEWNS = 0x20000
_MS_REC, _MS_PRIVATE = 0x4000, 0x40000


@cache
def enter_mount_namespace():
    """Return whether that is permitted. Threads that already exist keep the old namespace."""
    libc = ctypes.CDLL(None)
    flags = ctypes.c_ulong(_MS_REC | _MS_PRIVATE)
    return libc.unshare(_CLONE_NEWNS) == 0 and libc.mount(None, b"/", None, flags, None) == 0
