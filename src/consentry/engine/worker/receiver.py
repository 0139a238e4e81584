"""Stages incoming streams in unlinked files. It does not parse Arrow: the sandbox does."""

import asyncio
import errno
import os
import shutil
import socket
import tempfile

from blake3 import blake3
from msgspec.structs import astuple

from consentry.engine.config import DISK_RESERVE_BYTES
from consentry.engine.encryption import write_fully
from consentry.engine.linux import create_memory_file
from consentry.engine.messages import Segment, SegmentFile
from consentry.engine.sockets import HANDSHAKE_TIMEOUT_SECONDS
from consentry.engine.worker import wire
from consentry.model.errors import ConsentryError, ErrorInfo, UnavailableError
from consentry.model.identity import NodeId

# Above this, the page cache of a file costs less CPU time than shared memory (journal/streams.md).
_MEMORY_BYTES_MAX = 256 << 10
_SEGMENT_COUNT_MAX = 250_000

_connections = wire.ConnectionTable()


class _Staging:
    """Keeps a short stream in memory, and moves a longer one to `directory`."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self.byte_count = 0
        self.file = create_memory_file("staged-part")
        self._is_in_memory = True
        self.segments: list[Segment] = []
        self.hasher = blake3()

    def start_segment(self, segment: Segment) -> None:
        sizes = [size for size in astuple(segment) if size is not None]
        if not all(0 < size <= wire.SEGMENT_BYTES_MAX for size in sizes):
            raise ValueError(f"a size of {segment} is not between 1 and {wire.SEGMENT_BYTES_MAX}")
        if len(self.segments) >= _SEGMENT_COUNT_MAX:
            raise ValueError(f"the stream has more than {_SEGMENT_COUNT_MAX} segments")
        if self.byte_count + segment.byte_count > _MEMORY_BYTES_MAX:
            if shutil.disk_usage(self._directory).free < DISK_RESERVE_BYTES + segment.byte_count:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            if self._is_in_memory:
                self._move_to_disk()
        self.file.seek(self.byte_count)
        self.byte_count += segment.padded_byte_count
        self.segments.append(segment)

    def write(self, data: memoryview) -> None:
        self.hasher.update(data)
        write_fully(self.file, data)

    def _move_to_disk(self) -> None:
        with self.file as memory_file:
            self.file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
            size, offset = memory_file.seek(0, os.SEEK_END), 0
            while offset < size:
                offset += os.sendfile(self.file.fileno(), memory_file.fileno(), offset, size)
        self._is_in_memory = False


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


def get_staged_bytes(connection_id: int) -> int:
    """Return the size of the stream in progress."""
    staging = _connections.get(connection_id).sink
    return staging.byte_count if isinstance(staging, _Staging) else 0


async def pull(
    connection_id: int, request: bytes, directory: str
) -> tuple[SegmentFile | None, ErrorInfo | None]:
    """Return the staged stream or the owner's error. After either the connection is reusable."""
    connection = _connections.get(connection_id)
    staging = connection.sink = _Staging(directory)
    connection.write_message(wire.StreamRequest(wire.PROTOCOL_VERSION, request))
    try:
        message = await connection.read_message()
        row_count = sum(segment.row_count for segment in staging.segments)
        if not isinstance(message, wire.Trailer | wire.Failure):
            raise connection.abort(f"unexpected {type(message).__name__}")
        expected = wire.Trailer(row_count, staging.hasher.digest(), message.nonce)
        if isinstance(message, wire.Trailer) and message != expected:
            raise connection.abort("the trailer does not match the row count and checksum")
    except ConsentryError:
        staging.file.close()
        raise
    connection.write_message(wire.Confirmation(message.nonce))
    if isinstance(message, wire.Failure):
        staging.file.close()
        return None, message.error
    return SegmentFile(staging.file, staging.segments), None
