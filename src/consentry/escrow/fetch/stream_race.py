"""Ends the duplicates of a stream as soon as one healthy replica is ahead of the others."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from consentry.model.identity import NodeId
from consentry.runtime.stalls import StreamStatus

ResultT = TypeVar("ResultT")

_POLL_SECONDS = 0.05


class StreamRace(Generic[ResultT]):
    """A false alarm then costs only the bytes that a second replica has sent meanwhile."""

    def __init__(
        self,
        pull: Callable[[NodeId, asyncio.Event], Awaitable[ResultT]],
        statuses: dict[NodeId, StreamStatus],
        is_suspected: Callable[[NodeId], bool],
    ) -> None:
        self._pull = pull
        self._statuses = statuses
        self._is_suspected = is_suspected
        self._pulls: dict[NodeId, asyncio.Future[ResultT]] = {}
        # Each is dropped only once, so that a flapping leader cannot cause endless releases.
        self._dropped_nodes: set[NodeId] = set()
        self._timer: asyncio.TimerHandle | None = None

    async def pull_stream(self, node: NodeId) -> ResultT:
        """Pull from `node`. If that is dropped, pull again once no healthy replica sends rows."""
        while True:
            status = self._statuses[node]
            status.clear()
            status.is_receiving, status.staged_bytes = False, 0
            pull = self._pulls[node] = asyncio.ensure_future(self._pull(node, status))
            if len(self._pulls) > 1 and self._timer is None:
                self._drop_followers()
            try:
                await asyncio.wait([pull])
            finally:
                pull.cancel()
                pull.add_done_callback(lambda done: done.cancelled() or done.exception())
                del self._pulls[node]
            if not pull.cancelled() or node not in self._dropped_nodes:
                return pull.result()
            status.clear()
            while self._find_leader() is not None:
                await asyncio.sleep(_POLL_SECONDS)
            await asyncio.sleep(_POLL_SECONDS)  # A leader that has finished cancels this call.

    def _find_leader(self) -> NodeId | None:
        """Return the healthy node that has sent the most rows."""
        statuses = self._statuses
        nodes = (
            node
            for node in self._pulls
            if statuses[node].staged_bytes
            and not (statuses[node].is_set() or statuses[node].is_degraded)
            and not self._is_suspected(node)
        )
        return max(nodes, key=lambda node: statuses[node].staged_bytes, default=None)

    def _drop_followers(self) -> None:
        self._timer = None
        if (leader := self._find_leader()) is not None:
            leader_bytes = self._statuses[leader].staged_bytes
            for node, pull in self._pulls.items():
                is_behind = node != leader and self._statuses[node].staged_bytes <= leader_bytes
                if is_behind and node not in self._dropped_nodes:
                    self._dropped_nodes.add(node)
                    pull.cancel()
        if len(self._pulls) > 1:
            self._timer = asyncio.get_running_loop().call_later(_POLL_SECONDS, self._drop_followers)
