"""The escrow's end of data connections: the node pools and controls, receiver workers stage."""

import asyncio
import contextlib
import itertools
import socket
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

from consentry.model.errors import (
    ConnectionLostError,
    ConsentryError,
    ErrorInfo,
    NotFoundError,
    UnavailableError,
)
from consentry.model.identity import NodeId, Roster
from consentry.runtime.stalls import PROGRESS_INTERVAL_SECONDS, PathHealth, StallDetector
from consentry.streams.sockets import (
    HANDSHAKE_TIMEOUT_SECONDS,
    configure_socket,
    is_idle_and_open,
    reset_connection,
)
from consentry.transport.addresses import split_address
from consentry.transport.resolution import connect_socket
from consentry.workers.channel import Message
from consentry.workers.config import EngineConfig
from consentry.workers.handle import Worker
from consentry.workers.messages import ReceivedStream
from consentry.workers.pools import SharedPool, SharedWorker, WorkerFactory

_RECEIVER_COUNT_MAX = 16
_SMALL_RECEIVER_COUNT = 2
_STREAMS_PER_SMALL_RECEIVER = 16
_STREAMS_PER_LARGE_RECEIVER = 8
_IDLE_CONNECTIONS_PER_NODE = 8
_PROBE_TIMEOUT_SECONDS = 3.0

_PullReply = tuple[ReceivedStream | None, ErrorInfo | None]


@dataclass(eq=False)
class _Connection:
    connection_id: int
    node: NodeId
    is_large: bool
    tcp_socket: socket.socket
    receiver: SharedWorker
    idle_timer: asyncio.TimerHandle | None = None


class _PullMonitor:
    """Watches the progress of one pull. One that ends within the first interval costs a timer."""

    def __init__(
        self,
        detector: StallDetector[NodeId],
        receivers: SharedPool,
        is_connecting: Callable[[], bool],
        on_progress: Callable[[int], None],
    ) -> None:
        self.connection: _Connection | None = None  # Set once it is authenticated
        self._detector = detector
        self._receivers = receivers
        self._is_connecting = is_connecting
        self._on_progress = on_progress
        self._is_closed = False
        self._watch: asyncio.TimerHandle | asyncio.Task[None] = (
            asyncio.get_running_loop().call_later(PROGRESS_INTERVAL_SECONDS, self._start_watch)
        )

    def close(self) -> None:
        self._is_closed = True
        self._watch.cancel()

    def _start_watch(self) -> None:
        self._watch = asyncio.create_task(self._watch_stream())

    async def _watch_stream(self) -> None:
        while self.connection is None:
            if self._receivers.is_starting:
                self._detector.restart_timeout()
            self._detector.check_timeout(is_handshake=not self._is_connecting())
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
        if (worker := self.connection.receiver.worker) is not None:
            arguments = (self.connection.connection_id,)
            with contextlib.suppress(ConsentryError):  # The pull fails too
                await worker.subscribe(
                    "streams.receiver:report_progress", arguments, self._handle_report
                )

    def _handle_report(self, message: Message) -> None:
        if self._is_closed:
            return
        staged_bytes, silence_seconds = message.decode(tuple[int, float])
        self._on_progress(staged_bytes)
        if silence_seconds:
            self._detector.record_silence(silence_seconds)
        else:
            self._detector.record_progress(staged_bytes)


class StreamClient:
    def __init__(self, config: EngineConfig, roster: Roster, create_worker: WorkerFactory) -> None:
        self._config = config
        self._roster = roster
        receiver_count = min(config.thread_count, _RECEIVER_COUNT_MAX)
        # Keyed by `is_large`. Small streams never wait behind large ones, and start few workers.
        self._receivers = {
            False: SharedPool(create_worker, _SMALL_RECEIVER_COUNT, _STREAMS_PER_SMALL_RECEIVER),
            True: SharedPool(create_worker, receiver_count, _STREAMS_PER_LARGE_RECEIVER),
        }
        self._spill_directory = str(config.spill_directory)
        self._connections: set[_Connection] = set()
        self._connection_counts: Counter[tuple[NodeId, bool]] = Counter()
        self._connect_counts: Counter[NodeId] = Counter()  # Of unfinished TCP handshakes
        self._preconnects: dict[NodeId, set[asyncio.Task[None]]] = {}
        self._idle: dict[tuple[NodeId, bool], list[_Connection]] = {}
        self._connection_ids = itertools.count()
        self._paths = PathHealth[NodeId]()
        self._probes: set[asyncio.Task[None]] = set()

    def get_workers(self) -> list[Worker]:
        return [worker for pool in self._receivers.values() for worker in pool.get_workers()]

    def is_path_stalled(self, node: NodeId) -> bool:
        """If so, this tests the path in the background with a new connection."""
        if self._paths.claim_probe(node, asyncio.get_running_loop().time()):
            probe = asyncio.create_task(self._probe_path(node))
            self._probes.add(probe)
            probe.add_done_callback(self._probes.discard)
        return self._paths.is_stalled(node)

    def preconnect(self, node: NodeId, stream_count: int) -> None:
        """Start opening the connections that `stream_count` small streams from `node` lack."""
        count = min(stream_count, _IDLE_CONNECTIONS_PER_NODE) - self._connection_counts[node, False]
        if count <= 0 or self._preconnects.get(node):
            return
        tasks = {asyncio.create_task(self._add_idle_connection(node)) for _ in range(count)}
        self._preconnects[node] = tasks
        for task in tasks:
            task.add_done_callback(tasks.discard)

    async def pull(
        self,
        node: NodeId,
        request: bytes,
        input_count: int,
        is_large: bool,
        on_progress: Callable[[int], None],
        register_reset: Callable[[Callable[[], None]], AbstractContextManager[None]],
        stalled: asyncio.Event | None = None,
        file_count: int = 1,
    ) -> ReceivedStream:
        """Stage one stream. If this raises or is cancelled, the stream can deliver nothing more.

        Meanwhile `on_progress` is called at intervals with the number of staged bytes.
        `register_reset` receives a function that resets the stream, before its request is sent.
        """
        detector = StallDetector(self._paths, node, is_large, stalled or asyncio.Event())
        monitor = _PullMonitor(
            detector, self._receivers[is_large], lambda: node in self._connect_counts, on_progress
        )
        with contextlib.closing(monitor):
            connection = monitor.connection = await self._acquire_connection(node, is_large)
            detector.record_connection()
            directory = self._spill_directory
            arguments = (connection.connection_id, request, input_count, directory, file_count)
            with register_reset(partial(self._close, connection)):
                data, error = await self._call_receiver(
                    connection, "streams.receiver:pull", arguments, _PullReply
                )
        detector.record_progress(sum(item.byte_count for item in data.inputs) if data else 0)
        self._release(connection)
        if data is None:
            raise ConsentryError.from_info(error)
        return cast("ReceivedStream", data)

    def disconnect_members(self, members: Collection[str]) -> None:
        for connection in list(self._connections):
            if connection.node.member in members:
                self._close(connection)

    def stop(self) -> None:
        for task in itertools.chain(self._probes, *self._preconnects.values()):
            task.cancel()
        for connection in list(self._connections):
            self._close(connection)

    async def _acquire_connection(self, node: NodeId, is_large: bool) -> _Connection:
        connection = self._take_idle_connection(node, is_large)
        while connection is None and not is_large and (tasks := self._preconnects.get(node)):
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            connection = self._take_idle_connection(node, is_large)
        return connection or await self._open_connection(node, is_large)

    async def _probe_path(self, node: NodeId) -> None:
        # They may have been dropped without a reset, and would then stall the next streams.
        for connection in [*self._idle.get((node, False), ()), *self._idle.get((node, True), ())]:
            self._close(connection)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                await self._add_idle_connection(node)

    async def _call_receiver(
        self,
        connection: _Connection,
        function: str,
        arguments: tuple[object, ...],
        result_type: Any,
    ) -> Any:
        """Close `connection` if the call fails or is cancelled."""
        connection.receiver.stream_count += 1
        try:
            worker = await asyncio.shield(connection.receiver.started)
            return await worker.call(function, arguments, result_type)
        except BaseException as error:
            self._close(connection)
            if type(error) is UnavailableError:  # The peer's refusal is a reply, and no error.
                raise ConnectionLostError(str(error)) from None
            raise
        finally:
            connection.receiver.stream_count -= 1

    async def _add_idle_connection(self, node: NodeId) -> None:
        with contextlib.suppress(ConsentryError):  # The next `pull` reports the cause
            self._release(await self._open_connection(node, is_large=False))

    async def _open_connection(self, node: NodeId, is_large: bool) -> _Connection:
        self._connect_counts[node] += 1
        try:
            tcp_socket = await self._connect_socket(node)
        except (OSError, UnicodeError) as error:
            raise UnavailableError(f"cannot reach the data port of {node}: {error!r}") from error
        finally:
            self._connect_counts -= Counter([node])
        receiver = self._receivers[is_large].acquire()
        connection = _Connection(next(self._connection_ids), node, is_large, tcp_socket, receiver)
        self._connections.add(connection)
        self._connection_counts[node, is_large] += 1
        arguments = (connection.connection_id, tcp_socket, node)
        await self._call_receiver(connection, "streams.receiver:connect", arguments, None)
        self._paths.record_progress(node, 0.0, asyncio.get_running_loop().time())
        return connection

    async def _connect_socket(self, node: NodeId) -> socket.socket:
        try:
            address = self._roster.get_member(node.member).nodes[node.index].data_address
        except (NotFoundError, IndexError):
            raise UnavailableError(f"node {node} is not in the roster") from None
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
            return await connect_socket(*split_address(address), configure_socket)

    def _take_idle_connection(self, node: NodeId, is_large: bool) -> _Connection | None:
        while idle := self._idle.get((node, is_large)):
            connection = min(reversed(idle), key=lambda item: item.receiver.stream_count)
            if connection.receiver.has_failed or not is_idle_and_open(connection.tcp_socket):
                self._close(connection)
                continue
            self._remove_idle(connection)
            return connection
        return None

    def _release(self, connection: _Connection) -> None:
        idle = self._idle.setdefault((connection.node, connection.is_large), [])
        if connection not in self._connections:
            return
        if len(idle) >= _IDLE_CONNECTIONS_PER_NODE:
            self._close(idle[0])
        idle.append(connection)
        connection.idle_timer = asyncio.get_running_loop().call_later(
            self._config.idle_timeout_seconds, self._close, connection
        )

    def _remove_idle(self, connection: _Connection) -> None:
        if connection.idle_timer is not None:
            connection.idle_timer.cancel()
            connection.idle_timer = None
            self._idle[connection.node, connection.is_large].remove(connection)

    def _close(self, connection: _Connection) -> None:
        if connection in self._connections:
            reset_connection(connection.tcp_socket)
            self._connections.remove(connection)
            self._connection_counts[connection.node, connection.is_large] -= 1
            self._remove_idle(connection)
            self._receivers[connection.is_large].release(connection.receiver)
