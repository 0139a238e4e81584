"""Writes to accepted data connections what the node passes it. It runs no SQL."""

import asyncio
import socket
from collections.abc import AsyncIterator
from functools import partial

from consentry.model.errors import ErrorInfo, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.stalls import HEARTBEAT_INTERVAL_SECONDS
from consentry.streams import protocol as wire
from consentry.streams.pacing import Flow, Pacer
from consentry.streams.sockets import HANDSHAKE_TIMEOUT_SECONDS, STALL_TIMEOUT_SECONDS
from consentry.wire.retention import ScanKeys
from consentry.wire.versions import negotiate_version
from consentry.workers.checksums import read_segment
from consentry.workers.interface import InputEstimate
from consentry.workers.messages import OutgoingSegment

_HEARTBEATS_PER_CALL = 5
_LIMIT_CHECKS_PER_HEARTBEAT = 4
_BUFFERED_BYTES_MAX = 16 << 10  # Above the TLS layer's own buffer

_connections = wire.ConnectionTable()
_flows: dict[int, Flow] = {}  # By the index of the connection
_pacer = Pacer()


async def accept(index: int, tcp_socket: socket.socket, remote_host: str | None) -> NodeId:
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
    if remote_host is not None:
        connection.transport.set_write_buffer_limits(_BUFFERED_BYTES_MAX)
    _flows[index] = Flow(tcp_socket, remote_host)
    connection.closed.add_done_callback(lambda _: _flows.pop(index))
    return peer


async def read_requests(index: int) -> AsyncIterator[bytes]:
    """Yield each request once the previous stream has ended, until the connection fails."""
    connection = _connections.get(index)
    while True:
        message = await connection.read_message()
        if not isinstance(message, wire.StreamRequest):
            raise connection.abort(f"expected a StreamRequest, got {type(message).__name__}")
        try:
            negotiate_version(message.versions)
        except UnavailableError as error:
            await send_error(index, error.to_info())
            raise
        connection.is_streaming, connection.digest = True, wire.StreamDigest()
        connection.requested_at = asyncio.get_running_loop().time()
        yield message.body
        await connection.wait_until_idle()


async def send_heartbeats(writer_limit: int) -> AsyncIterator[int]:
    """Let each receiver tell a stream that waits in a queue from one that is lost.

    The node repeats this call, so the heartbeats also stop if only the node hangs. It yields each
    change of `writer_limit`, the number of streams that keep the link full.
    """
    for _ in range(_HEARTBEATS_PER_CALL):
        for _ in range(_LIMIT_CHECKS_PER_HEARTBEAT):
            await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS / _LIMIT_CHECKS_PER_HEARTBEAT)
            if writer_limit != (writer_limit := _pacer.compute_writer_limit()):
                yield writer_limit
        now = asyncio.get_running_loop().time()
        for connection in _connections.list_connections():
            connection.write_heartbeat(now)


async def compute_saturated_rate() -> float:
    return _pacer.compute_saturated_rate()


async def send_error(index: int, error: ErrorInfo) -> None:
    await _end_stream(_connections.get(index), wire.Failure(error))


async def send_segments(index: int, items: list[OutgoingSegment], rank: float) -> None:
    """Return once the connection has taken the last byte of `items`. A lower `rank` goes first."""
    try:
        connection, flow = _connections.get(index), _flows[index]
        acquire_bytes = partial(_pacer.acquire_bytes, flow)
        with _pacer.track_batch(flow, rank):
            for item in items:
                data = memoryview(read_segment(item.file, item.segment, item.offset))
                await connection.queue_segment(item.input_index, item.segment, data, acquire_bytes)
    finally:
        for item in items:
            item.file.close()


async def send_trailer(
    index: int, estimates: tuple[InputEstimate, ...], keys: tuple[ScanKeys, ...]
) -> None:
    """Return only once the receiver has confirmed the stream."""
    connection = _connections.get(index)
    digest = connection.digest
    await _end_stream(
        connection, wire.Trailer(digest.row_count, digest.hasher.digest(), estimates, keys)
    )


async def _end_stream(
    connection: wire.DataConnection, message: wire.Trailer | wire.Failure
) -> None:
    connection.requested_at = None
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
