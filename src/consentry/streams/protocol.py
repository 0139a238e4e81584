"""The protocol on a data connection, inside TLS.

The escrow sends a `StreamRequest` for one or more inputs. The owner answers with any number of
`SegmentHeader`s, each followed by its bytes, and then a `Trailer` or a `Failure`. The escrow's
`Confirmation` ends the stream and frees the connection for the next request. It repeats the last
message's random `nonce`, which proves that every earlier byte has left the owner. While it has
nothing to send, the owner sends `Heartbeat`s. A message is MessagePack after its size.
"""

import asyncio
import os
import struct
from collections import deque
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Protocol, cast

import msgspec
from blake3 import blake3
from msgspec import Struct, field

from consentry.model.errors import ConsentryError, DiskWriteError, ErrorInfo, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.stalls import HEARTBEAT_INTERVAL_SECONDS, get_heartbeat_seconds
from consentry.transport.tls import TlsIdentity
from consentry.wire.retention import ScanKeys
from consentry.wire.versions import VersionRange
from consentry.workers.interface import InputEstimate
from consentry.workers.messages import Segment, StreamSettings

MESSAGE_BYTES_MAX = 16 << 20
SEGMENT_BYTES_MAX = 256 << 20
SEGMENT_COUNT_MAX = 250_000

_SIZE = struct.Struct("<I")
_PENDING_MESSAGE_COUNT_MAX = 2  # A confirmation and the next request
_QUEUE_BYTES = 128 << 10
_WRITE_BYTES = 256 << 10  # OpenSSL's memory buffer keeps the size of the largest write

# One buffer serves all connections, since each read is consumed before the next.
_read_buffer = memoryview(bytearray(256 << 10))
_settings: StreamSettings
_identity: TlsIdentity


def _create_nonce() -> bytes:
    return os.urandom(16)


class StreamRequest(Struct, tag=1):
    versions: VersionRange
    body: bytes


class SegmentHeader(Struct, tag=2):
    input_index: int
    segment: Segment


class Trailer(Struct, tag=3):
    row_count: int
    checksum: bytes  # BLAKE3 of the segments' bytes
    estimates: tuple[InputEstimate, ...] = ()  # Sent instead of any segment
    keys: tuple[ScanKeys, ...] = ()
    nonce: bytes = field(default_factory=_create_nonce)


def get_framed_size(message: Struct) -> int:
    """Return the bytes that `message` takes in a stream."""
    return _SIZE.size + len(msgspec.msgpack.encode(message))


class Failure(Struct, tag=4):
    error: ErrorInfo
    nonce: bytes = field(default_factory=_create_nonce)


class Confirmation(Struct, tag=5):
    nonce: bytes


class Heartbeat(Struct, tag=6):
    """Says only that the owner's node, its sender and the path are working."""


WireMessage = StreamRequest | SegmentHeader | Trailer | Failure | Confirmation | Heartbeat

_decoder = msgspec.msgpack.Decoder(WireMessage)


class StreamDigest:
    """What a `Trailer` states about the segments before it."""

    def __init__(self) -> None:
        self.row_count = 0
        self.hasher = blake3()


# Takes a byte count and whether a segment has begun. Returns how many bytes may be written now.
ByteAcquirer = Callable[[int, bool], Awaitable[int]]


class SegmentSink(Protocol):
    def start_segment(self, input_index: int, segment: Segment) -> None: ...

    def write(self, data: memoryview) -> None: ...


def configure_tls(settings: StreamSettings) -> None:
    global _settings, _identity
    _settings = settings
    _identity = TlsIdentity(
        settings.member, Path(settings.certificate_file), Path(settings.key_file), settings.members
    )


def get_settings() -> StreamSettings:
    return _settings


def get_identity() -> TlsIdentity:
    return _identity


class DataConnection(asyncio.BufferedProtocol):
    def __init__(self) -> None:
        self.sink: SegmentSink | None = None  # Segments are refused while this is None
        self.closed: asyncio.Future[ConsentryError] = asyncio.get_running_loop().create_future()
        self.is_streaming = False
        # The loop time of the request, until the last message of its answer
        self.requested_at: float | None = None
        self._written_at = 0.0
        self.digest = StreamDigest()  # Of the current stream
        self.received_bytes = 0
        self._is_inside_segment = False  # Of the output
        self._input = bytearray()
        self._output = bytearray()
        self._remaining_segment_bytes = 0
        self._messages: deque[WireMessage] = deque()
        self._is_writable = True
        self._changed = asyncio.Event()

    def authenticate(self, expected: NodeId | None = None) -> NodeId:
        try:
            return get_identity().authenticate(
                self.transport.get_extra_info("ssl_object"), expected
            )
        except ConsentryError as error:
            raise self.abort(str(error)) from None

    def abort(
        self, cause: str, error_type: type[ConsentryError] = UnavailableError
    ) -> ConsentryError:
        """Close the connection. Return the error that its pending and later operations raise."""
        if not self.closed.done():
            self.closed.set_result(error_type(f"the data connection failed: {cause}"))
            self.transport.abort()
            self._changed.set()
        return self.closed.result()

    async def read_message(self) -> WireMessage:
        await self._wait_until(lambda: bool(self._messages))
        return self._messages.popleft()

    def end_stream(self) -> None:
        self.is_streaming = False
        self._changed.set()

    async def wait_until_idle(self) -> None:
        await self._wait_until(lambda: not self.is_streaming)

    def write_message(self, message: WireMessage) -> None:
        """Send `message` after everything that is queued."""
        self.queue_message(message)
        self._flush()

    def write_heartbeat(self, now: float) -> None:
        """Does nothing while earlier bytes are waiting: they will be the sign of life."""
        if self.requested_at is not None and self._is_writable and not self._is_inside_segment:
            interval_seconds = get_heartbeat_seconds(now - self.requested_at)
            # The next call would be too late.
            if now + HEARTBEAT_INTERVAL_SECONDS >= self._written_at + interval_seconds:
                self._written_at = now
                self.write_message(Heartbeat())

    def queue_message(self, message: WireMessage) -> None:
        body = msgspec.msgpack.encode(message)
        self._output += _SIZE.pack(len(body)) + body

    async def queue_segment(
        self, input_index: int, segment: Segment, data: memoryview, acquire_bytes: ByteAcquirer
    ) -> None:
        """Small segments are joined, so that a small stream takes one system call."""
        self.digest.row_count += segment.row_count
        self.digest.hasher.update(data)
        byte_count = await self._wait_for_write(len(data), acquire_bytes)
        self.queue_message(SegmentHeader(input_index, segment))
        if byte_count == len(data) and len(self._output) + byte_count <= _QUEUE_BYTES:
            self._output += data
            return
        self._is_inside_segment = True
        self._flush(data[:byte_count])
        while data := data[byte_count:]:
            byte_count = await self._wait_for_write(len(data), acquire_bytes)
            self._flush(data[:byte_count])
        self._is_inside_segment = False

    async def _wait_for_write(self, byte_count: int, acquire_bytes: ByteAcquirer) -> int:
        await self._wait_until(lambda: self._is_writable and not self.transport.is_closing())
        return await acquire_bytes(min(byte_count, _WRITE_BYTES), self._is_inside_segment)

    def _flush(self, *buffers: memoryview) -> None:
        output, self._output = self._output, bytearray()
        if not self.transport.is_closing():
            self.transport.writelines([output, *buffers] if output else buffers)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast("asyncio.Transport", transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.abort("it was closed")

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        self._changed.set()

    def get_buffer(self, size_hint: int) -> memoryview:
        return _read_buffer

    def buffer_updated(self, byte_count: int) -> None:
        self.received_bytes += byte_count
        data = _read_buffer[:byte_count]
        try:
            while data and not self.closed.done():
                data = data[self._consume(data) :]
        except (ValueError, RecursionError) as error:
            self.abort(str(error)[:200])
        except OSError as error:
            self.abort(f"the escrow's node cannot stage it: {error.strerror}", DiskWriteError)

    def _consume(self, data: memoryview) -> int:
        """Process a prefix of `data` and return its size."""
        if self._remaining_segment_bytes and self.sink is not None:
            data = data[: self._remaining_segment_bytes]
            self.digest.hasher.update(data)
            self.sink.write(data)
            self._remaining_segment_bytes -= len(data)
            return len(data)
        data = data[: self._get_frame_size() - len(self._input)]
        self._input += data
        if len(self._input) == self._get_frame_size():
            self._handle_message(_decoder.decode(self._input[_SIZE.size :]))
            self._input.clear()
        return len(data)

    def _get_frame_size(self) -> int:
        if len(self._input) < _SIZE.size:
            return _SIZE.size
        size: int = _SIZE.unpack_from(self._input)[0]
        if size > MESSAGE_BYTES_MAX:
            raise ValueError(f"message size={size} exceeds {MESSAGE_BYTES_MAX}")
        return _SIZE.size + size

    def _handle_message(self, message: WireMessage) -> None:
        if isinstance(message, Heartbeat) and self.sink is not None:
            return
        if isinstance(message, SegmentHeader) and self.sink is not None:
            self.sink.start_segment(message.input_index, message.segment)
            self.digest.row_count += message.segment.row_count
            self._remaining_segment_bytes = message.segment.byte_count
        elif (
            isinstance(message, SegmentHeader) or len(self._messages) >= _PENDING_MESSAGE_COUNT_MAX
        ):
            raise ValueError(f"unexpected {type(message).__name__}")
        else:
            self.sink = None
            self._messages.append(message)
            self._changed.set()

    async def _wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            if self.closed.done():
                raise self.closed.result()
            self._changed.clear()
            await self._changed.wait()


class ConnectionTable:
    """The open connections of a worker, by the ids that the node gave them."""

    def __init__(self) -> None:
        self._connections: dict[int, DataConnection] = {}

    def add(self, connection_id: int, connection: DataConnection) -> None:
        def remove(_: object) -> None:
            if self._connections.get(connection_id) is connection:
                del self._connections[connection_id]

        self._connections[connection_id] = connection
        connection.closed.add_done_callback(remove)

    def list_connections(self) -> list[DataConnection]:
        return list(self._connections.values())

    def get(self, connection_id: int) -> DataConnection:
        if connection_id not in self._connections:
            raise UnavailableError("the data connection is closed")
        return self._connections[connection_id]
