"""Sends scans on accepted data connections, each only after the node has asked for it."""

import asyncio
import io
import ipaddress
import mmap
import socket
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor

from consentry.engine import database
from consentry.engine.interface import Scan
from consentry.engine.part_file_system import URL_PREFIX
from consentry.engine.sockets import HANDSHAKE_TIMEOUT_SECONDS, STALL_TIMEOUT_SECONDS
from consentry.engine.worker import sandbox, wire
from consentry.engine.worker.column_cache import ColumnCache
from consentry.engine.worker.scans import ScanReader, count_scan_rows
from consentry.engine.worker.segments import EncodedSegment
from consentry.model.errors import ConsentryError, ErrorInfo, InvalidRequestError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.part_files import CorruptPartError

_CACHE_IDLE_SECONDS = 300.0  # So that the columns of a dropped or replaced table leave memory

_connections = wire.ConnectionTable()
_byte_counters: memoryview  # By connection index; shared with the node
_cache: ColumnCache


def prepare(
    spill_directory: str,
    thread_count: int,
    memory_bytes: int,
    cache_bytes: int,
    counter_file: io.FileIO,
) -> None:
    global _byte_counters, _cache
    _cache = ColumnCache(cache_bytes)
    _evict_idle_columns()
    _byte_counters = memoryview(mmap.mmap(counter_file.fileno(), 0)).cast("Q")
    sandbox.restrict_writes(spill_directory)
    database.set_lossless_export(True)
    # DuckDB gets no threads of its own: each scan runs on one thread of the executor.
    database.apply_settings(
        memory_limit=f"{memory_bytes}B",
        parquet_metadata_cache=True,
        enable_external_file_cache=False,  # The page cache already holds the parts
    )
    database.restrict_database(spill_directory, [URL_PREFIX])
    # More threads than cores, so that a small scan does not queue behind long aggregations.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(4 * thread_count + 4))


async def accept(index: int, tcp_socket: socket.socket) -> NodeId:
    connection = wire.DataConnection()
    try:
        await asyncio.get_running_loop().connect_accepted_socket(
            lambda: connection,
            tcp_socket,
            ssl=wire.get_identity().get_server_context(),
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
        )
    except OSError as error:
        raise UnavailableError(f"the TLS handshake failed: {error!r}") from None
    peer = connection.authenticate()
    _connections.add(index, connection)
    return peer


async def read_requests(index: int) -> AsyncIterator[bytes]:
    """Yield each request once the previous stream has ended, until the connection fails."""
    connection = _connections.get(index)
    while True:
        message = await connection.read_message()
        if not isinstance(message, wire.StreamRequest):
            raise connection.abort(f"expected a StreamRequest, got {type(message).__name__}")
        if message.version != wire.PROTOCOL_VERSION:
            error = InvalidRequestError(
                f"stream protocol version {message.version} is not supported; "
                f"expected {wire.PROTOCOL_VERSION}"
            )
            await send_error(index, error.to_info())
            raise error
        connection.is_streaming = True
        yield message.body
        await connection.wait_until_idle()


async def send_error(index: int, error: ErrorInfo) -> None:
    await _end_stream(_connections.get(index), wire.Failure(error))


async def send_scan(index: int, scan: Scan) -> None:
    """Return, or raise a non-retryable error, only once the receiver has confirmed the stream."""
    connection = _connections.get(index)
    try:
        reader = ScanReader(scan, wire.get_settings().member, _cache, _is_remote(connection))
        await _write_segments(connection, index, reader)
    except ConsentryError as error:
        # Only this node can act on a damaged part. The peer tries another replica.
        reported = UnavailableError(str(error)) if isinstance(error, CorruptPartError) else error
        await _end_stream(connection, wire.Failure(reported.to_info()))
        raise
    await _end_stream(connection, wire.Trailer(reader.row_count, reader.hasher.digest()))


async def count_rows(scan: Scan) -> int:
    return await asyncio.to_thread(count_scan_rows, scan, wire.get_settings().member)


def _evict_idle_columns() -> None:
    _cache.evict_idle(_CACHE_IDLE_SECONDS)
    asyncio.get_running_loop().call_later(_CACHE_IDLE_SECONDS / 4, _evict_idle_columns)


async def _write_segments(connection: wire.DataConnection, index: int, reader: ScanReader) -> None:
    def count_bytes(byte_count: int) -> None:
        _byte_counters[index] += byte_count

    async def queue_segments(segments: list[EncodedSegment]) -> None:
        for segment, data in segments:
            connection.queue_message(wire.SegmentHeader(segment))
            await connection.queue_bytes(data, count_bytes)

    if reader.is_quick:
        while not reader.is_finished:
            await queue_segments(reader.read_segments())
        return
    loop = asyncio.get_running_loop()
    pending = loop.run_in_executor(None, reader.read_segments)
    try:
        is_last = False
        while not is_last:
            await asyncio.wait((pending, connection.closed), return_when=asyncio.FIRST_COMPLETED)
            if connection.closed.done():
                raise connection.closed.result()
            segments, is_last = pending.result(), reader.is_finished
            if not is_last:
                pending = loop.run_in_executor(None, reader.read_segments)  # Overlaps the writes
            await queue_segments(segments)
    finally:
        pending.cancel()
        if not reader.is_finished:
            reader.interrupt()
            loop.run_in_executor(None, reader.close)


async def _end_stream(
    connection: wire.DataConnection, message: wire.Trailer | wire.Failure
) -> None:
    connection.write_message(message)
    timer = asyncio.get_running_loop().call_later(
        STALL_TIMEOUT_SECONDS, connection.abort, "the receiver did not confirm the stream"
    )
    try:
        reply = await connection.read_message()
    finally:
        timer.cancel()
    if reply != wire.Confirmation(message.nonce):
        raise connection.abort("the receiver's reply does not confirm the stream")
    connection.end_stream()


def _is_remote(connection: wire.DataConnection) -> bool:
    """Compression pays on a network link, and costs more than it saves within one machine."""
    peer, local = map(connection.transport.get_extra_info, ("peername", "sockname"))
    if peer is None or local is None:
        raise connection.abort("it was closed")
    return peer[0] != local[0] and not ipaddress.ip_address(peer[0]).is_loopback
