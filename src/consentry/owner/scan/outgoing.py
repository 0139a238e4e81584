"""The owner's end of data connections: the node accepts and controls, a sender worker transmits."""

import asyncio
import contextlib
import io
import itertools
import logging
import math
import socket
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Coroutine, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from consentry.model.errors import (
    ConsentryError,
    CorruptFileError,
    OverloadedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.model.part_files import CorruptPartError
from consentry.owner.scan.bucket_spools import BucketSpools
from consentry.owner.scan.scanners import Scanners
from consentry.owner.scan.transfer import Link, LinkWriter, Transfer
from consentry.owner.slow_streams import SlowStreamChecker
from consentry.runtime.priority import Priority
from consentry.runtime.tasks import wait_for_first
from consentry.streams.protocol import SegmentHeader, get_framed_size
from consentry.streams.sockets import (
    STALL_TIMEOUT_SECONDS,
    configure_socket,
    is_remote,
    reset_connection,
)
from consentry.transport.resolution import create_listeners
from consentry.wire.retention import ScanKeys
from consentry.workers.channel import Message
from consentry.workers.config import EngineConfig
from consentry.workers.handle import Worker
from consentry.workers.interface import InputEstimate, OutgoingStream, Scan
from consentry.workers.messages import OutgoingSegment, SegmentFile, divide_file
from consentry.workers.pools import SharedPool, WorkerFactory

ResultT = TypeVar("ResultT")
StreamHandler = Callable[[OutgoingStream, bytes], Awaitable[None]]

_CONNECTION_COUNT_MAX = 4096
_HANDSHAKE_COUNT_MAX = 256
_STREAM_COUNT_MAX = 2048
_ACCEPT_BATCH_SIZE = 32
_ACCEPT_RETRY_SECONDS = 0.1

_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Connection:
    tcp_socket: socket.socket
    index: int  # Names the connection in the worker
    is_remote: bool = False
    peer: NodeId | None = None
    writer: LinkWriter | None = None  # Of the current stream


class Stream:
    def __init__(self, server: "StreamServer", connection: _Connection, worker: Worker) -> None:
        assert connection.peer is not None
        self.peer = connection.peer
        self._server = server
        self._connection = connection
        self._worker = worker
        self._byte_counts: Counter[int] = Counter()
        self._overhead_counts: Counter[int] = Counter()
        self._has_one_release = False
        self._answer: asyncio.Task[None] | None = None
        # Completes with whether the connection can carry another stream.
        self.finished: asyncio.Future[bool] = asyncio.get_running_loop().create_future()

    def get_byte_count(self, input_index: int) -> int:
        return self._get_count(self._byte_counts, input_index)

    def get_overhead_byte_count(self, input_index: int) -> int:
        return self._get_count(self._overhead_counts, input_index)

    def _get_count(self, counts: Counter[int], input_index: int) -> int:
        return counts.total() if self._has_one_release else counts[input_index]

    async def run_until_reset(self, preparation: Awaitable[ResultT]) -> ResultT:
        async def wait_for_reset() -> ResultT:
            await asyncio.shield(self.finished)
            raise UnavailableError("the stream was aborted")

        return await wait_for_first([preparation, wait_for_reset()])

    async def send(self, scans: Sequence[Scan], keys: Sequence[ScanKeys] = ()) -> None:
        writer = self._create_writer(Priority(scans[0].requester))
        # Compression pays on a network link, and costs more than it saves within one machine.
        transfer = Transfer(self._server.scanners, scans, writer, self._connection.is_remote)
        await self._run_answer(self._send_rows(transfer.send_rows, keys))

    async def send_buckets(
        self, scan: Scan, buckets: Sequence[int], run_id: str, keys: Sequence[ScanKeys] = ()
    ) -> None:
        async def write_buckets() -> None:
            spools, is_compressed = self._server.spools, self._connection.is_remote
            with spools.open_spool(run_id, scan, buckets, is_compressed) as spool:
                writer = self._create_writer(spool.priority)
                async for files in spool.iter_files(buckets):
                    await writer.write_files(files)

        self._has_one_release = True
        await self._run_answer(self._send_rows(write_buckets, keys))

    async def send_files(self, groups: Sequence[Sequence[SegmentFile]], priority: Priority) -> None:
        async def write_groups() -> None:
            files = ((index, data) for index, group in enumerate(groups) for data in group)
            await self._create_writer(priority).write_files(files)

        await self._run_answer(self._send_rows(write_groups))

    async def send_file(self, path: Path, priority: Priority) -> None:
        with io.FileIO(path) as file:
            await self.send_files([[divide_file(file, file.seek(0, io.SEEK_END))]], priority)

    async def send_estimates(self, estimates: Sequence[InputEstimate]) -> None:
        await self._run_answer(self._end_stream("streams.sender:send_trailer", estimates, ()))

    async def refuse(self, error: ConsentryError) -> None:
        with contextlib.suppress(UnavailableError):
            await self._run_answer(self._end_stream("streams.sender:send_error", error.to_info()))

    async def abort(self) -> None:
        self.reset()

    def reset(self) -> None:
        """Unless the receiver has confirmed the stream, end it and stop its scans."""
        if not self.finished.done():
            reset_connection(self._connection.tcp_socket)
            self.finished.set_result(False)
            if self._answer is not None:
                self._answer.cancel()

    async def _run_answer(self, answer: Coroutine[None, None, None]) -> None:
        if self._answer is not None or self.finished.done():
            answer.close()
            raise UnavailableError("the stream was aborted or already answered")
        task = self._answer = asyncio.create_task(answer)
        try:
            await asyncio.wait([task])
        finally:
            self.reset()
        if task.cancelled():
            raise UnavailableError("the stream was aborted")
        task.result()

    def _create_writer(self, priority: Priority) -> LinkWriter:
        writer = self._connection.writer = LinkWriter(
            self._server.link, priority, self._write_batch
        )
        return writer

    async def _send_rows(
        self, write_rows: Callable[[], Awaitable[None]], keys: Sequence[ScanKeys] = ()
    ) -> None:
        try:
            await write_rows()
        except ConsentryError as error:
            # Only this node can act on a damaged file. The peer tries another replica.
            is_corrupt = isinstance(error, CorruptPartError | CorruptFileError)
            reported = UnavailableError(str(error)) if is_corrupt else error
            with contextlib.suppress(UnavailableError):
                await self._end_stream("streams.sender:send_error", reported.to_info())
            raise
        for item in keys:
            self._overhead_counts[item.scan_index] += get_framed_size(item)
        await self._end_stream("streams.sender:send_trailer", (), keys)

    def _write_batch(self, items: Sequence[OutgoingSegment], rank: float) -> asyncio.Future[None]:
        if self.finished.done() or any(item.file.closed for item in items):
            raise UnavailableError("the stream was aborted")
        # Counted before they are written, so after a reset the count is an upper bound.
        for item in items:
            self._byte_counts[item.input_index] += item.segment.byte_count
            header = SegmentHeader(item.input_index, item.segment)
            self._overhead_counts[item.input_index] += get_framed_size(header)
        arguments = (self._connection.index, items, rank)
        return self._worker.call("streams.sender:send_segments", arguments, None)

    async def _end_stream(self, function: str, *arguments: object) -> None:
        await self._worker.call(function, (self._connection.index, *arguments), None)
        if not self.finished.done():
            self.finished.set_result(True)


class StreamServer:
    def __init__(
        self,
        config: EngineConfig,
        scanners: Scanners,
        create_worker: WorkerFactory,
        get_workers: Callable[[], list[Worker]],
    ) -> None:
        self.handler: StreamHandler | None = None
        self.scanners = scanners
        self.spools = BucketSpools(scanners)
        self.link = Link()
        self.slow_streams = SlowStreamChecker(get_workers, self._is_serving, self._fetch_link_rate)
        # A sender only encrypts, at about 5 Gbit/s.
        self.senders = SharedPool(create_worker, 1, _STREAM_COUNT_MAX)
        self._config = config
        self._connections: dict[int, _Connection] = {}
        self._handshakes: set[int] = set()  # The indexes of unauthenticated connections
        self._indexes = itertools.count()
        self._stream_count = 0
        self._heartbeat_workers: set[Worker] = set()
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
        self.spools.close()
        self.scanners.cache.clear()

    def disconnect_members(self, members: Collection[str]) -> None:
        """Reset the connections of `members`, and those that are not authenticated yet."""
        for connection in self._connections.values():
            if connection.peer is None or connection.peer.member in members:
                reset_connection(connection.tcp_socket)

    def _is_serving(self) -> bool:
        pools = (self.scanners.pool, self.scanners.small_table_pool)
        queues = (self.link.slots, self.scanners.bulk_slots, *(pool.slots for pool in pools))
        return any(slots.used_weight for slots in queues)

    async def _fetch_link_rate(self, peer: NodeId) -> float:
        writers = (item.writer for item in self._connections.values() if item.peer == peer)
        worker = next(iter(self._heartbeat_workers), None)
        if worker is None or not any(writer and writer.is_writing for writer in writers):
            return math.inf
        return await worker.call("streams.sender:compute_saturated_rate", (), float)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _accept_connections(self, listener: socket.socket) -> None:
        with listener:
            while True:
                try:
                    tcp_socket, _ = await asyncio.get_running_loop().sock_accept(listener)
                    self._start_task(self._serve_connection(tcp_socket))
                    # A busy event loop would otherwise accept a few dozen connections a second.
                    for _ in range(_ACCEPT_BATCH_SIZE):
                        self._start_task(self._serve_connection(listener.accept()[0]))
                except BlockingIOError:
                    continue
                except OSError as error:
                    _logger.warning("cannot accept a data connection: %r", error)
                    await asyncio.sleep(_ACCEPT_RETRY_SECONDS)

    async def _serve_connection(self, tcp_socket: socket.socket) -> None:
        if (
            len(self._handshakes) >= _HANDSHAKE_COUNT_MAX
            or len(self._connections) >= _CONNECTION_COUNT_MAX
        ):
            reset_connection(tcp_socket)
            return
        index = next(self._indexes)
        connection = self._connections[index] = _Connection(tcp_socket, index)
        self._handshakes.add(index)
        sender = self.senders.acquire()
        try:
            configure_socket(tcp_socket)
            connection.is_remote = is_remote(tcp_socket)
            remote_host = tcp_socket.getpeername()[0] if connection.is_remote else None
            worker = await asyncio.shield(sender.started)
            connection.peer = await worker.call(
                "streams.sender:accept", (index, tcp_socket, remote_host), NodeId
            )
            self._handshakes.remove(index)
            await self._serve_requests(connection, worker)
        except (ConsentryError, OSError) as error:
            _logger.debug("data connection of peer=%s ended: %r", connection.peer, error)
        finally:
            reset_connection(tcp_socket)
            del self._connections[index]
            self._handshakes.discard(index)
            self.senders.release(sender)

    async def _serve_requests(self, connection: _Connection, worker: Worker) -> None:
        # Longer than the client's timeout, so that the client does not race with this close.
        timeout_seconds = self._config.idle_timeout_seconds + STALL_TIMEOUT_SECONDS
        requests: asyncio.Queue[Message | None] = asyncio.Queue()  # None ends the connection
        reading = worker.subscribe(
            "streams.sender:read_requests", (connection.index,), requests.put_nowait
        )
        reading.add_done_callback(lambda _: requests.put_nowait(None))
        try:
            while True:
                timer = asyncio.get_running_loop().call_later(timeout_seconds, reading.cancel)
                request = await requests.get()
                timer.cancel()
                if request is None:
                    return
                stream = Stream(self, connection, worker)
                self._start_task(self._handle_request(stream, request.decode(bytes)))
                if worker not in self._heartbeat_workers:
                    self._heartbeat_workers.add(worker)
                    self._start_task(self._send_heartbeats(worker))
                try:
                    # The end of `reading` shows a reset while the stream waits for its scans.
                    ends: list[asyncio.Future[Any]] = [stream.finished, reading]
                    await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
                finally:
                    stream.reset()
                    connection.writer = None
                if not stream.finished.result():
                    return
        finally:
            if not reading.cancel() and not reading.cancelled():
                reading.result()

    async def _send_heartbeats(self, worker: Worker) -> None:
        with contextlib.suppress(UnavailableError):  # Its streams fail too.
            while self._stream_count:
                await worker.subscribe(
                    "streams.sender:send_heartbeats",
                    (self.link.slots.capacity,),
                    lambda message: self.link.slots.set_capacity(message.decode(int)),
                )
        self._heartbeat_workers.remove(worker)

    async def _handle_request(self, stream: Stream, request: bytes) -> None:
        error: ConsentryError = UnavailableError("the owner sent no stream")
        self._stream_count += 1
        try:
            if self._stream_count > _STREAM_COUNT_MAX:
                raise OverloadedError(f"the node is sending {_STREAM_COUNT_MAX} streams")
            if self.handler is not None:
                with self.slow_streams.track_stream(stream.peer):
                    await self.handler(stream, request)
        except ConsentryError as handler_error:
            error = handler_error
        except Exception:
            _logger.exception("the stream handler failed for peer=%s", stream.peer)
        finally:
            self._stream_count -= 1
        if not stream.finished.done():
            await stream.refuse(error)
