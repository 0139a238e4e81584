"""Spreads a burst of client handshakes over threads, because OpenSSL releases the GIL.

A gateway's first analysis connects to all of its owners at once. See journal/cold-members.md.
"""

import os
from concurrent.futures import ThreadPoolExecutor

_THREAD_COUNT_MAX = 4
# A thread adds a quarter to a handshake's CPU time. A node's four peers at boot are not a burst.
_INLINE_HANDSHAKE_COUNT_MAX = 4


class HandshakeThreads:
    """The threads exist only during a burst, so an idle node has none."""

    def __init__(self) -> None:
        self._connections: set[object] = set()
        self._executor: ThreadPoolExecutor | None = None

    def add_connection(self, connection: object) -> None:
        self._connections.add(connection)

    def remove_connection(self, connection: object) -> None:
        """Record that the handshake of `connection` has ended. Idempotent."""
        self._connections.discard(connection)
        if not self._connections and self._executor is not None:
            self._executor.shutdown(wait=False)
            self._executor = None

    def get_executor(self) -> ThreadPoolExecutor | None:
        """Return None if the next handshake step should run on the event loop."""
        if self._executor is None and len(self._connections) > _INLINE_HANDSHAKE_COUNT_MAX:
            thread_count = min(len(os.sched_getaffinity(0)), _THREAD_COUNT_MAX)
            self._executor = ThreadPoolExecutor(thread_count, "handshake")
        return self._executor
