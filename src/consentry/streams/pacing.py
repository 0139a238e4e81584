"""Paces a sender's writes, so that they queue in order here instead of on the link.

Of the connections that can take bytes, the one with the lowest rank writes next.
"""

import asyncio
import math
import socket
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from time import monotonic

from consentry.streams.rate_control import CONTROL_INTERVAL_SECONDS, RateController
from consentry.streams.sockets import TcpStatistics, limit_unsent_bytes, read_tcp_statistics

# Their batches keep a link of 1 Gbit/s busy while the node's event loop lags by 0.2 s.
WRITER_COUNT = 12

_BLOCKED_COUNT_MAX = 48  # Bounds the writers on a link that drops packets without delaying them
_STALL_SECONDS = 0.5
_CHUNK_SECONDS = 0.002
_CHUNK_BYTES_MIN = 16 << 10
_CHUNK_BYTES_MAX = 256 << 10
_CHUNKS_PER_SOCKET = 3  # That the kernel has not sent yet
# How much of the link's unused time a write may make up for: after none was due, and while this
# process was late
_IDLE_BURST_SECONDS = 0.005
_LATE_BURST_SECONDS = 0.025
# No heartbeat can be sent inside a segment, so its bytes must not pause for longer than this.
_SEGMENT_PAUSE_SECONDS = 0.15
_BASE_ROUND_TRIP_LIFETIME_SECONDS = 60.0
# A delay is the link's if all but this share of the bytes have it. Others are their receivers'.
_UNDELAYED_SHARE = 0.25
_SATURATION_INTERVAL_COUNT = 10
_SATURATED_SHARE_MIN = 0.8  # Of those intervals


@dataclass(slots=True, eq=False)
class Flow:
    """The pacer's state of one connection."""

    tcp_socket: socket.socket
    remote_host: str | None  # None within the machine, where nothing is paced
    rank: float = 0
    write_time: float = 0.0
    acknowledged_bytes: int = 0


@dataclass(slots=True)
class _Request:
    byte_count: int
    deadline: float
    granted: asyncio.Future[None]


class Pacer:
    def __init__(self) -> None:
        self._writing_flows: set[Flow] = set()  # Those that are in a batch
        self._controller = RateController()
        self._requests: dict[Flow, _Request] = {}
        self._unacknowledged_flows: set[Flow] = set()
        self._base_round_trips: dict[str | None, tuple[float, float]] = {}  # With their expiry
        self._next_write_time = 0.0
        self._is_limited = False  # In this interval
        self._written_bytes = 0  # In this interval
        self._idle_time = monotonic()  # When the last written byte was acknowledged
        self._blocked_count = 0
        # The delivery rates of the latest intervals, and whether the link limited each
        self._intervals = deque[tuple[float, bool]](maxlen=_SATURATION_INTERVAL_COUNT)
        self._grant_task: asyncio.Task[None] | None = None
        self._control_task: asyncio.Task[None] | None = None

    @contextmanager
    def track_batch(self, flow: Flow, rank: float) -> Iterator[None]:
        flow.rank, flow.write_time = rank, monotonic()
        if flow.remote_host is not None:
            self._limit_unsent_bytes(flow)
        self._writing_flows.add(flow)
        try:
            yield
        finally:
            self._writing_flows.remove(flow)

    def compute_writer_limit(self) -> int:
        """Return how many streams should be in a batch. Those that TCP holds back are extra."""
        now = monotonic()
        blocked_flows = self._writing_flows - self._requests.keys()
        stalled_count = sum(now - flow.write_time > _STALL_SECONDS for flow in blocked_flows)
        count_max = self._blocked_count if self._controller.is_congested else _BLOCKED_COUNT_MAX
        self._blocked_count = min(len(blocked_flows) - stalled_count, count_max)
        return WRITER_COUNT + self._blocked_count + stalled_count

    def compute_saturated_rate(self) -> float:
        """Return the bytes per second of all flows, or infinity unless the link limits them."""
        rates = [rate for rate, _ in self._intervals]
        saturated_count = sum(is_saturated for _, is_saturated in self._intervals)
        if saturated_count < _SATURATED_SHARE_MIN * _SATURATION_INTERVAL_COUNT:
            return math.inf
        return sum(rates) / len(rates)

    async def acquire_bytes(self, flow: Flow, byte_count: int, is_inside_segment: bool) -> int:
        """Wait until `flow` may write, and return how many of `byte_count` bytes."""
        now = monotonic()
        if flow.remote_host is not None:
            byte_count = min(byte_count, self._get_chunk_bytes())
            if self._grant_task is None and self._next_write_time <= now:
                self._next_write_time = max(self._next_write_time, now - _IDLE_BURST_SECONDS)
                self._record_write(flow, byte_count)
            else:
                deadline = now + _SEGMENT_PAUSE_SECONDS if is_inside_segment else float("inf")
                granted = asyncio.get_running_loop().create_future()
                self._requests[flow] = _Request(byte_count, deadline, granted)
                self._grant_task = self._grant_task or asyncio.create_task(self._grant_requests())
                await granted
        flow.write_time = monotonic()
        return byte_count

    def _get_chunk_bytes(self) -> int:
        byte_count = int(self._controller.bytes_per_second * _CHUNK_SECONDS)
        return min(max(byte_count, _CHUNK_BYTES_MIN), _CHUNK_BYTES_MAX)

    def _limit_unsent_bytes(self, flow: Flow) -> None:
        limit_unsent_bytes(flow.tcp_socket, _CHUNKS_PER_SOCKET * self._get_chunk_bytes())

    async def _grant_requests(self) -> None:
        while self._requests:
            if (seconds := self._next_write_time - monotonic()) > 0:
                self._is_limited = True
                await asyncio.sleep(max(seconds, 0.001))  # uvloop rounds to milliseconds
            flow = min(self._requests, key=lambda item: self._requests[item].deadline)
            if self._requests[flow].deadline > monotonic():
                flow = min(self._requests, key=lambda item: item.rank)
            request = self._requests.pop(flow)
            if not request.granted.cancelled():
                self._record_write(flow, request.byte_count)
                request.granted.set_result(None)
            await asyncio.sleep(0)  # The flow writes, and makes its next request.
        self._grant_task = None

    def _record_write(self, flow: Flow, byte_count: int) -> None:
        start_time = max(self._next_write_time, monotonic() - _LATE_BURST_SECONDS)
        self._next_write_time = start_time + byte_count / self._controller.bytes_per_second
        self._written_bytes += byte_count
        self._unacknowledged_flows.add(flow)
        self._control_task = self._control_task or asyncio.create_task(self._control_rate())

    async def _control_rate(self) -> None:
        self._controller.record_idle_time(monotonic() - self._idle_time)
        while self._unacknowledged_flows:
            start_time = monotonic()
            await asyncio.sleep(CONTROL_INTERVAL_SECONDS)
            now, samples = monotonic(), []
            for flow in list(self._unacknowledged_flows):
                statistics = read_tcp_statistics(flow.tcp_socket)
                if statistics and statistics.acknowledged_bytes > flow.acknowledged_bytes:
                    byte_count = statistics.acknowledged_bytes - flow.acknowledged_bytes
                    flow.acknowledged_bytes = statistics.acknowledged_bytes
                    samples.append((self._compute_delay(flow, statistics, now), byte_count))
                if not (
                    flow in self._writing_flows or (statistics and statistics.has_pending_bytes)
                ):
                    self._unacknowledged_flows.remove(flow)
            delivered_bytes = sum(byte_count for _, byte_count in samples)
            delay_seconds = _find_common_delay(samples, delivered_bytes)
            delivery_rate = delivered_bytes / (now - start_time)
            limited_rate = self._written_bytes / (now - start_time) if self._is_limited else None
            self._controller.update_rate(now, delivery_rate, delay_seconds, limited_rate)
            # A write that is overdue waits for a core, and not for the link.
            is_write_waiting = bool(self._requests) and self._next_write_time > now
            is_saturated = is_write_waiting or self._controller.is_congested
            self._intervals.append((delivery_rate, is_saturated))
            self._is_limited, self._written_bytes = False, 0
            for flow in self._unacknowledged_flows:
                self._limit_unsent_bytes(flow)
        self._intervals.clear()
        self._control_task, self._idle_time = None, monotonic()

    def _compute_delay(self, flow: Flow, statistics: TcpStatistics, now: float) -> float:
        """A connection that was opened on a full link has never seen the path's round trip."""
        base_seconds, expiry_time = self._base_round_trips.get(flow.remote_host, (0.0, 0.0))
        if now > expiry_time or statistics.round_trip_seconds_min <= base_seconds:
            base_seconds = statistics.round_trip_seconds_min
            expiry_time = now + _BASE_ROUND_TRIP_LIFETIME_SECONDS
            self._base_round_trips[flow.remote_host] = (base_seconds, expiry_time)
        return statistics.round_trip_seconds - base_seconds


def _find_common_delay(samples: list[tuple[float, int]], total_bytes: int) -> float:
    """Each of `samples` has a flow's delay in seconds, and its delivered bytes."""
    remaining_bytes = _UNDELAYED_SHARE * total_bytes
    for delay_seconds, byte_count in sorted(samples):
        remaining_bytes -= byte_count
        if remaining_bytes <= 0:
            return delay_seconds
    return 0.0
