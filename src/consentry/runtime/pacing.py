"""Keeps the event loop's iterations short when new work arrives in a burst.

A ledger round or a revocation takes tens of iterations, and an iteration runs everything that is
ready. So a backlog has to wait here, and not in the loop. See journal/wave-control-plane.md.
"""

import asyncio
from collections import deque

_TURNS_PER_ITERATION = 2


class Pacer:
    """Starts a few operations per iteration of the event loop, round-robin by key."""

    def __init__(self) -> None:
        self._queues: dict[str, deque[asyncio.Future[None]]] = {}
        self._turn_count = 0  # In the current iteration

    async def wait_for_turn(self, key: str) -> None:
        loop = asyncio.get_running_loop()
        if not self._turn_count:
            loop.call_soon(self._start_iteration)
        if self._turn_count < _TURNS_PER_ITERATION:
            self._turn_count += 1
            return
        waiter = loop.create_future()
        self._queues.setdefault(key, deque()).append(waiter)
        await waiter

    def _start_iteration(self) -> None:
        self._turn_count = 0
        while self._queues and self._turn_count < _TURNS_PER_ITERATION:
            key = next(iter(self._queues))
            queue = self._queues.pop(key)
            if not (waiter := queue.popleft()).done():
                waiter.set_result(None)
                self._turn_count += 1
            if queue:
                self._queues[key] = queue
        if self._turn_count:
            asyncio.get_running_loop().call_soon(self._start_iteration)
