"""Sends requests that no user waits for, so that a retry never adds to work that is running.

See journal/background-calls.md.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import nullcontext, suppress
from functools import partial
from random import Random
from typing import NoReturn

from consentry.model.errors import OverloadedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.overload import confirm_silence
from consentry.runtime.tasks import Backoff, ResultT, get_retry_after_seconds, wait_for_first
from consentry.transport.interface import ConcurrencyLimit, Request, Transport

RETRY_SECONDS_MAX = 30.0
_FIRST_RETRY_SECONDS = 0.1
# A call ends when its node is silent or impaired. This timeout is only for a handler that hangs.
_TIMEOUT_SECONDS = 600.0
_SILENCE_SECONDS = 3.0


class _RetryLoop:
    """The failed operations towards one member take turns, with one growing delay."""

    def __init__(self, random: Random) -> None:
        self._create_backoff = partial(Backoff, random, _FIRST_RETRY_SECONDS, RETRY_SECONDS_MAX)
        self._backoff = self._create_backoff()
        self._has_succeeded = asyncio.Event()  # The latest try of any operation
        self._lock = asyncio.Lock()

    async def run_operation(self, operation: Callable[[], Awaitable[ResultT]]) -> ResultT:
        is_retry = False
        while True:
            async with self._lock if is_retry else nullcontext():
                if is_retry:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(self._backoff.get_next_delay()):
                            await self._has_succeeded.wait()
                try:
                    result = await operation()
                except UnavailableError as error:
                    self._has_succeeded.clear()
                    delay_seconds = get_retry_after_seconds(error)
                else:
                    self._backoff = self._create_backoff()
                    self._has_succeeded.set()
                    return result
            is_retry = True
            await asyncio.sleep(delay_seconds)


class BackgroundCalls:
    def __init__(self, transport: Transport, random: Random) -> None:
        self._transport = transport
        self._retry_loops: defaultdict[str, _RetryLoop] = defaultdict(partial(_RetryLoop, random))
        self._semaphores: dict[tuple[str, ConcurrencyLimit], asyncio.Semaphore] = {}

    async def call_until_answered(self, member: str, request: Request[ResultT]) -> ResultT:
        """Repeat `call_member`. Raises `NotFoundError` once `member` has left the roster."""
        return await self.retry_operation(member, partial(self.call_member, member, request))

    async def retry_operation(
        self, member: str, operation: Callable[[], Awaitable[ResultT]]
    ) -> ResultT:
        """Repeat `operation` while it raises `UnavailableError`. It must not call this method."""
        return await self._retry_loops[member].run_operation(operation)

    async def call_member(self, member: str, request: Request[ResultT]) -> ResultT:
        """Try each node of `member` in turn, and wait for a slow one as long as it is healthy."""
        limit = request.get_concurrency_limit()
        assert limit is not None
        semaphore = asyncio.Semaphore(limit.request_count_max)
        async with self._semaphores.setdefault((member, limit), semaphore):
            *nodes, last_node = self._transport.rank_nodes(member)
            for node in nodes:
                try:
                    return await self._call_node(node, request)
                except OverloadedError:  # The nodes share one ledger, and thus the load.
                    raise
                except UnavailableError:
                    continue
            return await self._call_node(last_node, request)

    async def _call_node(self, node: NodeId, request: Request[ResultT]) -> ResultT:
        transport = self._transport

        async def raise_after_silence() -> NoReturn:
            await confirm_silence(
                partial(transport.wait_until_suspected, node),
                partial(transport.is_suspected, node),
                lambda: _SILENCE_SECONDS,
            )
            raise UnavailableError(f"{node} is silent or impaired during {request.tag}")

        call = transport.call(node, request, _TIMEOUT_SECONDS)
        return await wait_for_first([call, raise_after_silence()])
