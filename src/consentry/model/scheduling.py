"""Keeps the event loop's iterations short, so that urgent work does not queue behind a burst."""

import asyncio
import math
from collections import deque
from typing import Any

_STARTS_PER_ITERATION = 4
_SUSPENSION_SECONDS = 0.25


class Scheduler:
    """Starts a few ordinary requests in each iteration, round-robin between members.

    An urgent operation needs several iterations for each message that it awaits, and asyncio runs
    all ready callbacks in each. See journal/permits-and-revocation.md.
    """

    def __init__(self) -> None:
        self._queues: dict[str, deque[asyncio.Future[None]]] = {}
        self._start_count = 0  # In this iteration
        self._is_dispatch_scheduled = False
        self._urgent_count = 0
        self._suspension_end = -math.inf
        self._timer: asyncio.TimerHandle | None = None  # Pending until `_suspension_end`

    async def wait_for_turn(self, member: str) -> None:
        self._schedule_dispatch()
        if self._queues or self._start_count >= _STARTS_PER_ITERATION or self._is_suspended():
            turn = asyncio.get_running_loop().create_future()
            self._queues.setdefault(member, deque()).append(turn)
            await turn
        else:
            self._start_count += 1

    def prioritize_task(self, task: asyncio.Task[Any]) -> None:
        """Start no ordinary request until `task` is done, or for `_SUSPENSION_SECONDS`.

        Suspensions take at most half of the time, however many urgent tasks there are.
        """
        self._urgent_count += 1
        task.add_done_callback(self._finish_urgent_task)
        now = asyncio.get_running_loop().time()
        if now >= self._suspension_end + _SUSPENSION_SECONDS:
            self._suspension_end = now + _SUSPENSION_SECONDS
            self._timer = asyncio.get_running_loop().call_at(self._suspension_end, self._resume)

    def _resume(self) -> None:
        self._timer = None
        self._schedule_dispatch()

    def _finish_urgent_task(self, task: asyncio.Task[Any]) -> None:
        self._urgent_count -= 1
        self._schedule_dispatch()

    def _is_suspended(self) -> bool:
        return self._timer is not None and self._urgent_count > 0

    def _schedule_dispatch(self) -> None:
        if not self._is_dispatch_scheduled:
            self._is_dispatch_scheduled = True
            asyncio.get_running_loop().call_soon(self._dispatch_turns)

    def _dispatch_turns(self) -> None:
        self._is_dispatch_scheduled = False
        self._start_count = 0
        if self._is_suspended():
            return
        while self._queues and self._start_count < _STARTS_PER_ITERATION:
            member = next(iter(self._queues))
            queue = self._queues.pop(member)
            if not (turn := queue.popleft()).cancelled():
                turn.set_result(None)
                self._start_count += 1
            if queue:
                self._queues[member] = queue
        if self._start_count:
            self._schedule_dispatch()
