"""Limits and times out a gateway's chunk requests, which share one connection to an escrow node."""

import asyncio
import math
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.interruption import allow_interruption
from consentry.runtime.priority import Priority, PrioritySemaphore

# A node drops its responses once 64 MiB are queued on their connection.
_REQUEST_COUNT_MAX = 32
_STALL_TIMEOUT_SECONDS = 60.0


class ChunkRequests:
    def __init__(self) -> None:
        self._receive_times: dict[NodeId, float] = {}  # Of each node's latest chunk
        self._slots: defaultdict[NodeId, PrioritySemaphore] = defaultdict(
            lambda: PrioritySemaphore(_REQUEST_COUNT_MAX, is_bounded=False)
        )

    @asynccontextmanager
    async def admit_request(self, node: NodeId, recipient: str) -> AsyncIterator[None]:
        """The body requests a chunk. It times out only once `node` sends none to any fetch."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def check_progress(checked_time: float) -> None:
            nonlocal timer
            if (time := self._receive_times.get(node, -math.inf)) > checked_time:
                timer = loop.call_at(time + _STALL_TIMEOUT_SECONDS, check_progress, time)
            else:
                interrupt(UnavailableError(f"{node} sent no chunk for {_STALL_TIMEOUT_SECONDS} s"))

        async with allow_interruption() as interrupt:
            timer = loop.call_later(_STALL_TIMEOUT_SECONDS, check_progress, loop.time())
            try:
                async with self._slots[node].hold(Priority(recipient)):
                    yield
            finally:
                timer.cancel()
        self._receive_times[node] = loop.time()
