"""Tells an escrow whether its slow stream is due to load. See journal/lagging-part-ranges.md."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Iterator

from consentry.model.identity import NodeId
from consentry.transport.interface import Peer, Request
from consentry.workers.handle import Worker

_STREAM_COUNT_MAX = 3  # That overlap the caller's stream, including that one
_STREAM_SECONDS_MIN = 0.1  # A shorter stream has not delayed the others
_SAMPLE_SECONDS = 0.25
_WORKER_CPU_SHARE_MAX, _TOTAL_CPU_SHARE_MAX = 0.25, 1.0  # Of one core
# A degraded link's total rate is below both. The cap is a fifth of 1 Gbit/s.
_REPLICA_RATE_SHARE_MAX, _DEGRADED_BYTES_PER_SECOND_MAX = 0.5, 25e6


class CheckSlowStream(Request[bool], frozen=True):
    """Returns True if load does not explain that the caller's stream is slow."""

    tag = "CheckSlowStream"
    replica_bytes_per_second: float  # Of one stream of the same input from another replica


class SlowStreamChecker:
    def __init__(
        self,
        get_workers: Callable[[], Iterable[Worker]],
        is_serving: Callable[[], bool],
        fetch_link_rate: Callable[[NodeId], Awaitable[float]],
    ) -> None:
        """`is_serving` returns whether a stream holds a scanner or a slot of the link.

        `fetch_link_rate` returns the bytes per second of all streams, or infinity unless the link
        limits them and a stream of the given node waits for it.
        """
        self._fetch_link_rate = fetch_link_rate
        self._get_workers = get_workers
        self._is_serving = is_serving
        self._streams: dict[object, tuple[NodeId, float]] = {}  # The peer and the start time
        self._end_times = deque[float](maxlen=_STREAM_COUNT_MAX)

    @contextlib.contextmanager
    def track_stream(self, peer: NodeId) -> Iterator[None]:
        loop, key = asyncio.get_running_loop(), object()
        self._streams[key] = (peer, loop.time())
        try:
            yield
        finally:
            if loop.time() - self._streams.pop(key)[1] >= _STREAM_SECONDS_MIN:
                self._end_times.append(loop.time())

    async def handle_request(self, peer: Peer, request: CheckSlowStream) -> bool:
        if all(node != peer.node for node, _ in self._streams.values()):
            return False
        # Streams accumulate on a degraded link, so their number does not show load.
        rate_max = _REPLICA_RATE_SHARE_MAX * request.replica_bytes_per_second
        if await self._fetch_link_rate(peer.node) < min(rate_max, _DEGRADED_BYTES_PER_SECOND_MAX):
            return True
        if not self._is_served_without_queue(peer.node):
            return False
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        initial_seconds = {worker: worker.get_cpu_seconds() for worker in self._get_workers()}
        await asyncio.sleep(_SAMPLE_SECONDS)
        shares = [
            (worker.get_cpu_seconds() - initial_seconds.get(worker, 0)) / (loop.time() - start_time)
            for worker in self._get_workers()
        ]
        return (
            max(shares, default=0) < _WORKER_CPU_SHARE_MAX
            and sum(shares) < _TOTAL_CPU_SHARE_MAX
            and self._is_served_without_queue(peer.node)
        )

    def _is_served_without_queue(self, node: NodeId) -> bool:
        """Streams that have ended count too, since the last one of a queue runs alone."""
        start_times = [time for peer, time in self._streams.values() if peer == node]
        if not start_times or len(self._streams) > _STREAM_COUNT_MAX:
            return False
        ended_count = sum(time > min(start_times) for time in self._end_times)
        return len(self._streams) + ended_count <= _STREAM_COUNT_MAX and self._is_serving()
