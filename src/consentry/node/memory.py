"""Returns the memory that a node has freed to the operating system."""

import asyncio
import ctypes

_M_ARENA_MAX = -8
_TRIM_INTERVAL_SECONDS = 30.0

_libc = ctypes.CDLL(None)


def limit_malloc_arenas() -> None:
    """Make all threads share one glibc heap. `malloc_trim` does not shrink the other arenas."""
    _libc.mallopt(_M_ARENA_MAX, 1)


def trim_heap_periodically() -> None:
    """Release the heap's free pages now and at intervals. `free` releases only those at its end."""
    _libc.malloc_trim(0)
    asyncio.get_running_loop().call_later(_TRIM_INTERVAL_SECONDS, trim_heap_periodically)
