"""The owner's end of data connections: the node accepts and controls, a sender worker transmits."""

import asyncio
import contextlib
import io
import logging
import mmap
import socket
from collections.abc import Awaitable, Callable, Collection, Coroutine
from dataclasses import dataclass

from consentry.engine.channel import Message
from consentry.engine.config import EngineConfig
from consentry.engine.interface import OutgoingStream, Scan
from consentry.engine.linux import create_memory_file
from consentry.engine.pools import SharedPool
from consentry.engine.sockets import STALL_TIMEOUT_SECONDS, configure_socket, reset_connection
from consentry.engine.workers import Worker
from consentry.model.errors import (
    ConsentryError,
    InvalidRequestError,
    OverloadedError,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.transport.resolution import create_listeners

StreamHandler = Callable[[OutgoingStream, bytes], Awaitable[None]]

_CONNECTION_COUNT_MAX = 4096
_HANDSHAKE_COUNT_MAX = 256
_STREAM_COUNT_MAX = 512
_ACCEPT_RETRY_SECONDS = 0.1

_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Connection:
    tcp_socket: socket.socket
    index: int  # Names the connection in the worker, and its byte counter
    peer: NodeId | None = None


class _Stream:
    def __init__(self, connection: _Connection, worker: Worker, counters: memoryview) -> None:
        assert connection.peer is not None
        self.peer = connection.peer
        self._connection = connection
        self._worker = worker
        self._counters = counters
        self._initial_count = counters[connection.index]
        self._final_count = 0
        self._reply: asyncio.Future[None] | None = None
        # Completes with whether the connection can carry another stream.
        self.finished: asyncio.Future[bool] = asyncio.get_running_loop().create_future()

    @property
    def byte_count(self) -> int:
        if self.finished.done():
            return self._final_count
        return self._counters[self._connection.index] - self._initial_count

    async def send(self, scan: Scan) -> None:
        await self._answer("sender:send_scan", scan)

    async def refuse(self, error: ConsentryError) -> None:
        with contextlib.suppress(UnavailableError):
            await self._answer("sender:send_error", error.to_info())

    async def abort(self) -> None:
        self._finish(is_confirmed=False)

    async def _answer(self, function: str, argument: object) -> None:
        if self._reply is not None or self.finished.done():
            raise UnavailableError("the stream was aborted or already answered")
        reply = self._reply = self._worker.call(function, (self._connection.index, argument), None)
        is_confirmed = False
        try:
            await reply
            is_confirmed = True
        except (RefusedError, InvalidRequestError):
            is_confirmed = True
            raise
        finally:
            self._finish(is_confirmed=is_confirmed)

    def _finish(self, *, is_confirmed: bool) -> None:
        if self.finished.done():
            return
        if not is_confirmed:
            reset_connection(self._connection.tcp_socket)
        # The worker counts before it writes, so after a reset this is an upper bound.
        self._final_count = self.byte_count
        self.finished.set_result(is_confirmed)
        if self._reply is not None and not self._reply.done():
            self._reply.set_exception(UnavailableError("the stream was aborted"))


class StreamServer:
    def __init__(
        self, config: EngineConfig, create_worker: Callable[[io.FileIO], Awaitable[Worker]]
    ) -> None:
        self.handler: StreamHandler | None = None
        self._config = config
        self._counter_file = create_memory_file("stream-counters")
        self._counter_file.truncate(8 * _CONNECTION_COUNT_MAX)
        self._counters = memoryview(mmap.mmap(self._counter_file.fileno(), 0)).cast("Q")
        self.senders = SharedPool(lambda: create_worker(self._counter_file), 1, _STREAM_COUNT_MAX)
        self._connections: dict[int, _Connection] = {}
        self._last_index = 0
        self._stream_count = 0
        self._tasks: set[asyncio.Task[None]] = set()

    def start(self, host: str, port: int) -> int:
        """Listen, and return the port."""
        for listener in create_listeners(host, port, backlog=1024):
            listener.setblocking(False)
            self._start_task(self._accept_connections(listener))
        return int(listener.getsockname()[1])

    async def stop(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._counter_file.close()

    def disconnect_members(self, members: Collection[str]) -> None:
        """Reset the connections of `members`, and those that are not authenticated yet."""
        for connection in self._connections.values():
            if connection.peer is None or connection.peer.member in members:
                reset_connection(connection.tcp_socket)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _accept_connections(self, listener: socket.socket) -> None:
        with listener:
            while True:
                try:
                    tcp_socket, _ = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    _logger.warning("cannot accept a data connection: %r", error)
                    await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                    continue
                self._start_task(self._serve_connection(tcp_socket))

    async def _serve_connection(self, tcp_socket: socket.socket) -> None:
        handshake_count = sum(item.peer is None for item in self._connections.values())
        if (
            handshake_count >= _HANDSHAKE_COUNT_MAX
            or len(self._connections) >= _CONNECTION_COUNT_MAX
        ):
            reset_connection(tcp_socket)
            return
        while (index := (self._last_index + 1) % _CONNECTION_COUNT_MAX) in self._connections:
            self._last_index = index
        self._last_index = index
        connection = self._connections[index] = _Connection(tcp_socket, index)
        sender = self.senders.acquire()
        try:
            configure_socket(tcp_socket)
            worker = await asyncio.shield(sender.started)
            connection.peer = await worker.call("sender:accept", (index, tcp_socket), NodeId)
            await self._serve_requests(connection, worker)
        except (ConsentryError, OSError) as error:
            _logger.debug("data connection of peer=%s ended: %r", connection.peer, error)
        finally:
            reset_connection(tcp_socket)
            del self._connections[index]
            self.senders.release(sender)

    async def _serve_requests(self, connection: _Connection, worker: Worker) -> None:
        # Longer than the client's timeout, so that the client does not race with this close.
        timeout_seconds = self._config.idle_timeout_seconds + STALL_TIMEOUT_SECONDS
        requests: asyncio.Queue[Message | None] = asyncio.Queue()  # None ends the connection
        reading = worker.subscribe("sender:read_requests", (connection.index,), requests.put_nowait)
        reading.add_done_callback(lambda _: requests.put_nowait(None))
        try:
            while True:
                timer = asyncio.get_running_loop().call_later(timeout_seconds, reading.cancel)
                request = await requests.get()
                timer.cancel()
                if request is None:
                    return
                stream = _Stream(connection, worker, self._counters)
                self._start_task(self._handle_request(stream, request.decode(bytes)))
                try:
                    if not await asyncio.shield(stream.finished):
                        return
                finally:
                    await stream.abort()
        finally:
            if not reading.cancel() and not reading.cancelled():
                reading.result()

    async def _handle_request(self, stream: _Stream, request: bytes) -> None:
        error: ConsentryError = UnavailableError("the owner sent no stream")
        self._stream_count += 1
        try:
            if self._stream_count > _STREAM_COUNT_MAX:
                raise OverloadedError(f"the node is sending {_STREAM_COUNT_MAX} streams")
            if self.handler is not None:
                await self.handler(stream, request)
        except ConsentryError as handler_error:
            error = handler_error
        except Exception:
            _logger.exception("the stream handler failed for peer=%s", stream.peer)
        finally:
            self._stream_count -= 1
        if not stream.finished.done():
            await stream.refuse(error)
