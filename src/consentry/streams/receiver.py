"""Stages incoming streams in unlinked files. It does not parse Arrow: the sandbox does."""

import asyncio
import socket
from collections.abc import AsyncIterator

from msgspec.structs import astuple

from consentry.model.errors import ConsentryError, ErrorInfo, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.part_files import BLOCK_CHECKSUM_BYTES
from consentry.runtime.stalls import (
    HEARTBEAT_INTERVAL_SECONDS,
    PROGRESS_INTERVAL_SECONDS,
    get_heartbeat_seconds,
)
from consentry.streams import protocol as wire
from consentry.streams.sockets import HANDSHAKE_TIMEOUT_SECONDS
from consentry.streams.spool import Spool
from consentry.wire.versions import SUPPORTED_VERSIONS
from consentry.workers.messages import ReceivedStream, Segment, SegmentFile

_connections = wire.ConnectionTable()


class _Staging:
    def __init__(self, directory: str, input_count: int, file_count: int = 1) -> None:
        self.spools = [Spool(directory) for _ in range(min(file_count, input_count))]
        self._input_spools = [
            self.spools[index * len(self.spools) // input_count] for index in range(input_count)
        ]
        self._input_index = self._segment_count = 0

    def start_segment(self, input_index: int, segment: Segment) -> None:
        sizes = [size for size in astuple(segment) if isinstance(size, int)]
        if not all(0 < size <= wire.SEGMENT_BYTES_MAX for size in sizes):
            raise ValueError(f"a size of {segment} is not between 1 and {wire.SEGMENT_BYTES_MAX}")
        if len(segment.checksum) > BLOCK_CHECKSUM_BYTES:
            raise ValueError(f"a segment's checksum has more than {BLOCK_CHECKSUM_BYTES} bytes")
        if self._segment_count >= wire.SEGMENT_COUNT_MAX:
            raise ValueError(f"the stream has more than {wire.SEGMENT_COUNT_MAX} segments")
        if not 0 <= input_index < len(self._input_spools):
            raise ValueError(f"input_index={input_index} was not requested")
        self._input_index, self._segment_count = input_index, self._segment_count + 1
        self._input_spools[input_index].start_segment(segment, input_index)

    def write(self, data: memoryview) -> None:
        self._input_spools[self._input_index].write(data)

    def list_inputs(self) -> list[SegmentFile]:
        return [spool.get_contents(index) for index, spool in enumerate(self._input_spools)]

    def close(self) -> None:
        for spool in self.spools:
            spool.get_contents().file.close()


async def connect(connection_id: int, tcp_socket: socket.socket, node: NodeId) -> None:
    identity = wire.get_identity()
    try:
        _, connection = await asyncio.get_running_loop().create_connection(
            wire.DataConnection,
            sock=tcp_socket,
            ssl=identity.get_client_context(node.member),
            server_hostname=identity.server_name,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
        )
    except (OSError, ConsentryError) as error:
        raise UnavailableError(f"the TLS handshake with {node} failed: {error!r}") from None
    connection.authenticate(node)
    _connections.add(connection_id, connection)


async def report_progress(connection_id: int) -> AsyncIterator[tuple[int, float]]:
    """Yield the current stream's staged bytes, and the seconds since it received any byte.

    A stream that receives only heartbeats yields nothing. Silence is counted in checks, so a delay
    of this process adds nothing to it.
    """
    connection = _connections.get(connection_id)
    sink, interval_seconds = connection.sink, PROGRESS_INTERVAL_SECONDS
    received_bytes, age_seconds, silence_seconds, report = 0, 0.0, 0.0, (0, 0.0)
    while isinstance(sink, _Staging) and sink is connection.sink and not connection.closed.done():
        staged_bytes = sum(spool.byte_count for spool in sink.spools)
        interval_seconds_max = get_heartbeat_seconds(age_seconds - silence_seconds)
        is_late = silence_seconds > interval_seconds_max + HEARTBEAT_INTERVAL_SECONDS
        if report != (report := (staged_bytes, silence_seconds if is_late else 0.0)):
            yield report
        await asyncio.sleep(interval_seconds)
        age_seconds += interval_seconds
        has_received = received_bytes != (received_bytes := connection.received_bytes)
        silence_seconds = 0.0 if has_received else silence_seconds + interval_seconds
        if has_received:
            interval_seconds = min(2 * interval_seconds, 2 * HEARTBEAT_INTERVAL_SECONDS)


async def pull(
    connection_id: int, request: bytes, input_count: int, directory: str, file_count: int = 1
) -> tuple[ReceivedStream | None, ErrorInfo | None]:
    """Return the staged stream or the owner's error. After either the connection is reusable."""
    connection = _connections.get(connection_id)
    staging = connection.sink = _Staging(directory, input_count, file_count)
    digest = connection.digest = wire.StreamDigest()
    connection.received_bytes = 0
    connection.write_message(wire.StreamRequest(SUPPORTED_VERSIONS, request))
    try:
        message = await connection.read_message()
        if isinstance(message, wire.Trailer):
            if (message.row_count, message.checksum) != (digest.row_count, digest.hasher.digest()):
                raise connection.abort("the trailer does not match the row count and checksum")
            if message.estimates and (digest.row_count or len(message.estimates) != input_count):
                raise connection.abort("the trailer's estimates do not match the request")
        elif not isinstance(message, wire.Failure):
            raise connection.abort(f"unexpected {type(message).__name__}")
    except ConsentryError:
        staging.close()
        raise
    connection.write_message(wire.Confirmation(message.nonce))
    if isinstance(message, wire.Failure):
        staging.close()
        return None, message.error
    if message.estimates:
        staging.close()
        return ReceivedStream([], message.estimates), None
    return ReceivedStream(staging.list_inputs(), (), message.keys), None
