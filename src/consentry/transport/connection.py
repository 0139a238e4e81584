"""A framed TLS connection on a non-blocking socket.

The connection owns its socket instead of using an asyncio transport, because a revocation relies on
`abort` being synchronous, and asyncio transports close their socket in a later loop iteration.
"""

import asyncio
import os
import socket
import ssl
from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import suppress

from consentry.model.errors import AuthenticationError, UnavailableError
from consentry.transport import framing
from consentry.transport.framing import Frame, FrameDecoder, ProtocolError
from consentry.transport.tls import set_abortive_close, set_linear_timeouts
from consentry.wire.versions import SUPPORTED_VERSIONS, negotiate_version

HANDSHAKE_TIMEOUT_SECONDS = 20.0
BACKLOG_BYTES_MAX = 64 * 1024 * 1024

# Without this limit, exponential retransmission backoff keeps a connection stalled long after a
# partition has healed. A paused peer's kernel still acknowledges, until its buffer is full.
_UNACKNOWLEDGED_TIMEOUT_MILLISECONDS = 3000
_CHUNK_BYTES = 64 * 1024  # Bounds the OpenSSL buffers, which never shrink
_CHUNKS_PER_READ_MAX = 16
_TLS_RECORD_BYTES = 16 * 1024
_EMPTY = memoryview(b"")

# One buffer serves all connections, since each read is consumed before the next.
_read_buffer = memoryview(bytearray(_CHUNK_BYTES))


def configure_socket(tcp_socket: socket.socket) -> None:
    set_abortive_close(tcp_socket)
    set_linear_timeouts(tcp_socket)
    tcp_socket.setblocking(False)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp_socket.setsockopt(
        socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_MILLISECONDS
    )


class Connection(ABC):
    """Queues frames from its creation, and sends those of one loop iteration in one write.

    An urgent frame does not wait for others.
    """

    _socket: socket.socket
    _tls: ssl.SSLObject

    def __init__(self, hello_payload: bytes) -> None:
        self.is_closed = False
        self.backlog_bytes = 0  # Queued and not yet encrypted
        self._loop = asyncio.get_running_loop()
        self._descriptor = -1
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._decoder = FrameDecoder()
        self._urgent_frames: list[bytes] = []
        self._frames: list[bytes] = []
        self._plaintext = _EMPTY
        self._ciphertext = _EMPTY
        self._is_authenticated = False
        self._is_on_thread = False  # Whether a thread is using `_tls` and its buffers
        self._has_hello = False
        self._is_flush_pending = True  # The handshake ends with a flush
        self._is_write_blocked = False
        self._handshake_timer = self._loop.call_later(
            HANDSHAKE_TIMEOUT_SECONDS, self.abort, "the handshake timed out"
        )
        self.send(framing.encode_hello(SUPPORTED_VERSIONS, hello_payload), is_urgent=True)

    def send(self, frame: bytes, is_urgent: bool = False) -> None:
        if self.is_closed:
            return
        (self._urgent_frames if is_urgent else self._frames).append(frame)
        self.backlog_bytes += len(frame)
        if self._is_flush_pending:
            return
        if is_urgent:  # An iteration of a busy event loop takes far longer than a write.
            self.flush()
        else:
            self._is_flush_pending = True
            self._loop.call_soon(self.flush)

    def flush(self) -> None:
        """Write as much of the queue as the socket accepts."""
        if self.is_closed or self._descriptor < 0 or self._is_on_thread:
            return
        self._is_flush_pending = False
        try:
            while self._ciphertext or self._encrypt_chunk():
                self._ciphertext = self._ciphertext[self._socket.send(self._ciphertext) :] or _EMPTY
        except BlockingIOError:
            self._is_flush_pending = True
        except OSError as error:
            self.abort(str(error))
            return
        if self._is_flush_pending != self._is_write_blocked:
            self._is_write_blocked = self._is_flush_pending
            if self._is_write_blocked:
                self._loop.add_writer(self._descriptor, self.flush)
            else:
                self._loop.remove_writer(self._descriptor)

    def abort(self, reason: str) -> None:
        """Reset the connection. No byte is sent or handled after this returns."""
        if self.is_closed:
            return
        self.is_closed = True
        self._handshake_timer.cancel()
        self._urgent_frames.clear()
        self._frames.clear()
        self._plaintext = self._ciphertext = _EMPTY
        if self._descriptor >= 0:
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._socket.close()
        self._handle_close(reason)

    @abstractmethod
    def _authenticate_peer(self, tls: ssl.SSLObject) -> None:
        """Raise `AuthenticationError` unless queued frames may be sent to this peer."""

    @abstractmethod
    def _handle_hello(self, payload: bytes) -> None: ...

    @abstractmethod
    def _handle_frames(self, frames: list[Frame]) -> None:
        """Handle one read. `frames` is empty if the bytes did not complete a frame."""

    @abstractmethod
    def _handle_close(self, reason: str) -> None: ...

    def _get_handshake_executor(self) -> Executor | None:
        """Return where to process the handshake bytes just received. None is the event loop."""
        return None

    def _start_handshake(
        self, tcp_socket: socket.socket, context: ssl.SSLContext, server_name: str | None
    ) -> None:
        """Take ownership of the connected `tcp_socket`. `server_name` is None at the server."""
        self._socket = tcp_socket
        self._descriptor = tcp_socket.fileno()
        self._tls = context.wrap_bio(
            self._incoming, self._outgoing, server_name is None, server_name
        )
        self._loop.add_reader(self._descriptor, self._read)
        if server_name is not None:
            self._continue_handshake(self._tls.do_handshake)

    def _start_thread_step(self, executor: Executor) -> None:
        self._is_on_thread = True
        self._loop.remove_reader(self._descriptor)
        step = self._loop.run_in_executor(executor, self._tls.do_handshake)
        step.add_done_callback(self._finish_thread_step)

    def _finish_thread_step(self, step: asyncio.Future[None]) -> None:
        self._is_on_thread = False
        step.exception()  # An aborted connection ignores it without a warning in the log
        if self.is_closed:
            return
        self._loop.add_reader(self._descriptor, self._read)
        self._continue_handshake(step.result)
        try:
            self._process_input()
        except (OSError, ProtocolError) as error:
            self.abort(str(error))

    def _continue_handshake(self, run_step: Callable[[], None]) -> None:
        try:
            run_step()
            self._authenticate_peer(self._tls)
        except ssl.SSLWantReadError:
            self.flush()
        except (ssl.SSLError, AuthenticationError) as error:
            with suppress(OSError):
                self._socket.send(self._outgoing.read())  # The alert tells the peer the cause
            self.abort(f"TLS handshake failed: {error}")
        else:
            self._is_authenticated = True
            self.flush()

    def _encrypt_chunk(self) -> bool:
        if self._is_authenticated:
            if not self._plaintext and self.backlog_bytes:
                self._plaintext = memoryview(b"".join(self._urgent_frames + self._frames))
                self._urgent_frames.clear()
                self._frames.clear()
            if self._plaintext:
                written_bytes = self._tls.write(self._plaintext[:_CHUNK_BYTES])
                self._plaintext = self._plaintext[written_bytes:] or _EMPTY
                self.backlog_bytes -= written_bytes
        if not self._outgoing.pending:
            return False
        self._ciphertext = memoryview(self._outgoing.read())
        return True

    def _read(self) -> None:
        if self.is_closed or self._is_on_thread:
            return
        try:
            for _ in range(_CHUNKS_PER_READ_MAX):
                byte_count = self._socket.recv_into(_read_buffer)
                if not byte_count:
                    raise ProtocolError("closed by the peer")
                self._receive(_read_buffer[:byte_count])
                if self.is_closed or self._is_on_thread:
                    return
                if byte_count < _CHUNK_BYTES:
                    # uvloop calls a reader only once after a reset. This sees the error behind the
                    # last bytes, and costs less than the exception of a read that would block.
                    if code := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                        raise OSError(code, os.strerror(code))
                    return
            self._loop.call_soon(self._read)
        except BlockingIOError:
            pass
        except (OSError, ProtocolError) as error:
            self.abort(str(error))

    def _receive(self, data: memoryview) -> None:
        self._incoming.write(data)
        if not self._is_authenticated:
            if (executor := self._get_handshake_executor()) is not None:
                self._start_thread_step(executor)
                return
            self._continue_handshake(self._tls.do_handshake)
        self._process_input()

    def _process_input(self) -> None:
        if self.is_closed:
            return
        frames = self._decoder.feed(self._decrypt()) if self._is_authenticated else []
        if frames and not self._has_hello:
            self._check_hello(frames.pop(0))
        # Responses of synchronous handlers are written now, without waiting for another iteration.
        self._is_flush_pending = True
        self._handle_frames(frames)
        if self.backlog_bytes:
            self.flush()
        else:
            self._is_flush_pending = self._is_write_blocked

    def _decrypt(self) -> bytes:
        records = []
        try:
            while self._incoming.pending:
                record = self._tls.read(_TLS_RECORD_BYTES)
                if not record:
                    raise ProtocolError("closed by the peer")
                records.append(record)
        except ssl.SSLWantReadError:
            pass  # The last record is incomplete
        return b"".join(records)

    def _check_hello(self, frame: Frame) -> None:
        kind, call_id, _, payload = frame
        if kind != framing.HELLO:
            raise ProtocolError(f"expected a hello frame, but received frame kind {kind}")
        try:
            negotiate_version(framing.decode_versions(call_id))
        except UnavailableError as error:
            raise ProtocolError(str(error)) from None
        self._has_hello = True
        self._handshake_timer.cancel()
        self._handle_hello(payload)
