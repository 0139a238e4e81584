"""Sends further copies of a request through a member's only URL, which may be a load balancer.

The other nodes behind it answer the probes of a paused one, and name it in their health.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from consentry.model.errors import AuthenticationError, ConsentryError, UnavailableError
from consentry.wire.api import NodeHealth

ResultT = TypeVar("ResultT")

HEDGE_DELAY_SECONDS = 1.0  # It doubles with each copy.
COPY_COUNT_MAX = 4
_UPLOAD_BYTES_PER_SECOND = 1_000_000  # Until then, a copy would only share the upload's link.
_HEALTH_TIMEOUT_SECONDS = 1.25  # The node probes for half a second.
_HEALTH_INTERVAL_SECONDS = 1.0
_SINGLE_NODE_INTERVAL_SECONDS = 60.0


class Balancer:
    def __init__(self, member: str, get_health: Callable[[], Awaitable[NodeHealth]]) -> None:
        self._member = member
        self._get_health = get_health
        self._lock = asyncio.Lock()
        self._next_check_at = -math.inf
        self._has_unanswered_check = False
        self._has_silent_node = False

    async def send_request(
        self, send_copy: Callable[[], Coroutine[Any, Any, ResultT]], byte_count: int
    ) -> ResultT:
        """Return the outcome of the first copy, or an earlier answer to a further one.

        An unanswered copy occupies its connection, so the next one has another.
        """
        first = asyncio.create_task(send_copy())
        copies, copy_count = {first}, 1
        delay_seconds = HEDGE_DELAY_SECONDS + byte_count / _UPLOAD_BYTES_PER_SECOND
        watcher: asyncio.Task[None] | None = None
        try:
            while True:
                if watcher is None and copy_count < COPY_COUNT_MAX:
                    watcher = asyncio.create_task(self._wait_for_silent_node(delay_seconds))
                tasks: set[asyncio.Task[Any]] = {*copies, watcher} if watcher else {*copies}
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for copy in [item for item in copies if item.done()]:
                    copies.remove(copy)
                    # Neither error says whether the first copy takes effect.
                    is_open = isinstance(copy.exception(), UnavailableError | AuthenticationError)
                    if copy is first or not is_open:
                        return copy.result()
                if watcher is not None and watcher.done():
                    copies.add(asyncio.create_task(send_copy()))
                    watcher, copy_count, delay_seconds = None, copy_count + 1, 2 * delay_seconds
        finally:
            if watcher is not None:
                watcher.cancel()
            for copy in copies:
                copy.cancel()
            await asyncio.gather(*copies, return_exceptions=True)

    async def _wait_for_silent_node(self, delay_seconds: float) -> None:
        """Concurrent requests share each health check."""
        await asyncio.sleep(delay_seconds)
        while True:
            async with self._lock:
                if asyncio.get_running_loop().time() >= self._next_check_at:
                    await self._check_health()
            if self._has_silent_node:
                return
            if not self._has_unanswered_check:
                await asyncio.sleep(_HEALTH_INTERVAL_SECONDS)

    async def _check_health(self) -> None:
        """If no node answers, or the member has only one, a copy would merely add to the load."""
        interval_seconds, self._has_silent_node = _HEALTH_INTERVAL_SECONDS, False
        try:
            async with asyncio.timeout(_HEALTH_TIMEOUT_SECONDS):
                health = await self._get_health()
        except TimeoutError:
            self._has_unanswered_check = True
            return
        except ConsentryError:
            pass
        else:
            own = next((item for item in health.peers if item.member == self._member), None)
            if own is None or own.node_count == 1:
                interval_seconds = _SINGLE_NODE_INTERVAL_SECONDS
            else:
                self._has_silent_node = bool(own.suspected_nodes) or self._has_unanswered_check
        self._has_unanswered_check = False
        self._next_check_at = asyncio.get_running_loop().time() + interval_seconds
