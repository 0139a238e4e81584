"""The serving side: the listening socket and the connections that peers opened."""

import asyncio
import itertools
import logging
import socket
import ssl
from collections.abc import Callable
from functools import partial

from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.liveness import Health
from consentry.transport import framing
from consentry.transport.connection import BACKLOG_BYTES_MAX, Connection, configure_socket
from consentry.transport.dispatch import Dispatcher, encode_message
from consentry.transport.framing import Frame, ProtocolError
from consentry.transport.heartbeats import Heartbeats
from consentry.transport.interface import Lane, Peer
from consentry.transport.resolution import create_listeners
from consentry.transport.tls import TlsIdentity

HANDSHAKE_COUNT_MAX = 1024

_ACCEPT_RETRY_SECONDS = 0.1
_LOG_INTERVAL_SECONDS = 10.0
_LANES = {bytes([lane]): lane for lane in Lane if lane is not Lane.URGENT}

_logger = logging.getLogger(__name__)


class Server:
    """Accepts connections, and keeps at most one per peer and lane."""

    def __init__(
        self,
        identity: TlsIdentity,
        dispatcher: Dispatcher,
        get_health: Callable[[], Health],
        get_load: Callable[[Peer], int],
    ) -> None:
        self.identity = identity
        self.dispatcher = dispatcher
        self.get_health = get_health
        self.get_load = get_load
        self.heartbeats = Heartbeats()
        self._loop = asyncio.get_running_loop()
        self._listeners: list[socket.socket] = []
        self._connection_ids = itertools.count(1)
        self._handshakes: dict[InboundConnection, None] = {}  # Oldest first
        self._connections: dict[tuple[NodeId, Lane], InboundConnection] = {}
        self._next_log_time = 0.0

    def listen(self, host: str, port: int) -> int:
        self._listeners = create_listeners(host, port, HANDSHAKE_COUNT_MAX)
        for listener in self._listeners:
            configure_socket(listener)
        self._resume_accepting()
        return int(listener.getsockname()[1])

    def close(self) -> None:
        while self._listeners:
            with self._listeners.pop() as listener:
                self._loop.remove_reader(listener.fileno())
        for connection in [*self._handshakes, *self._connections.values()]:
            connection.abort("the node is stopping")

    def abort_connection(self, node: NodeId, lane: Lane, reason: str) -> None:
        if (connection := self._connections.get((node, lane))) is not None:
            connection.abort(reason)

    def abort_members(self, members: set[str], reason: str) -> None:
        for connection in [*self._handshakes, *self._connections.values()]:
            if connection.peer is not None and connection.peer.member in members:
                connection.abort(reason)

    def add_connection(self, connection: "InboundConnection", node: NodeId, lane: Lane) -> None:
        # A peer reconnects only after it has lost the earlier connection, which is now half-open.
        self.abort_connection(node, lane, "replaced by a new connection")
        del self._handshakes[connection]
        self._connections[node, lane] = connection

    def remove_connection(self, connection: "InboundConnection", reason: str) -> None:
        if connection.peer is not None and connection.lane is not None:
            del self._connections[connection.peer.node, connection.lane]
        else:
            del self._handshakes[connection]
            self._log_failure(f"connection from {connection.remote_host} failed: {reason}")

    def _log_failure(self, message: str) -> None:
        """Log at a bounded rate, because unauthenticated clients can cause these failures."""
        if self._loop.time() >= self._next_log_time:
            self._next_log_time = self._loop.time() + _LOG_INTERVAL_SECONDS
            _logger.warning(message)

    def _resume_accepting(self) -> None:
        for listener in self._listeners:
            self._loop.add_reader(listener.fileno(), self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        for _ in range(HANDSHAKE_COUNT_MAX):
            try:
                context = self.identity.get_server_context()
                tcp_socket, address = listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # Such as EMFILE, which leaves the listener readable
                self._log_failure(f"cannot accept a peer connection: {error}")
                self._loop.remove_reader(listener.fileno())
                self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._resume_accepting)
                return
            configure_socket(tcp_socket)
            if len(self._handshakes) >= HANDSHAKE_COUNT_MAX:
                next(iter(self._handshakes)).abort(f"over {HANDSHAKE_COUNT_MAX} pending handshakes")
            connection_id = next(self._connection_ids)
            connection = InboundConnection(self, connection_id, address[0], tcp_socket, context)
            self._handshakes[connection] = None


class InboundConnection(Connection):
    def __init__(
        self,
        server: Server,
        connection_id: int,
        remote_host: str,
        tcp_socket: socket.socket,
        context: ssl.SSLContext,
    ) -> None:
        super().__init__(b"")
        self.remote_host = remote_host
        self.peer: Peer | None = None  # Known after the TLS handshake
        self.lane: Lane | None = None  # Known after the hello frame
        self._server = server
        self._connection_id = connection_id
        self._reported_health = Health.HEALTHY
        self._start_handshake(tcp_socket, context, None)

    def send_report(self, kind: int) -> None:
        """Send a pong or a heartbeat, whose payload is this node's `Health` and load."""
        assert self.peer is not None
        self._reported_health = health = self._server.get_health()
        payload = bytes([health]) + self._server.get_load(self.peer).to_bytes(4)
        self.send(framing.encode_frame(kind, payload=payload), is_urgent=True)

    def _authenticate_peer(self, tls: ssl.SSLObject) -> None:
        self.peer = Peer(self._server.identity.authenticate(tls), self._connection_id)

    def _handle_hello(self, payload: bytes) -> None:
        assert self.peer is not None
        if payload not in _LANES:
            raise ProtocolError(f"unknown lane {payload[:8]!r} in the hello frame")
        self.lane = _LANES[payload]
        self._server.add_connection(self, self.peer.node, self.lane)

    def _handle_frames(self, frames: list[Frame]) -> None:
        dispatcher = self._server.dispatcher
        peer = self.peer
        for kind, call_id, method, payload in frames:
            if self.is_closed:  # A handler aborted this connection
                return
            assert peer is not None
            if kind == framing.REQUEST:
                try:
                    request = dispatcher.decode_request(method.decode("latin-1"), payload)
                except ConsentryError as error:
                    self._respond(call_id, False, error)
                else:
                    respond = partial(self._respond, call_id, request.lane is Lane.URGENT)
                    is_pending = dispatcher.dispatch(peer, request, respond)
                    if is_pending and request.lane is Lane.NORMAL:
                        self._server.heartbeats.add_request(self, call_id)
            elif kind == framing.PING:
                self.send_report(framing.PONG)
            else:
                raise ProtocolError(f"unexpected frame kind {kind} from a client")
        if self.backlog_bytes > 2 * BACKLOG_BYTES_MAX:
            raise ProtocolError("the peer does not read its responses")

    def _respond(self, call_id: int, is_urgent: bool, outcome: object) -> None:
        self._server.heartbeats.record_response(self, call_id)
        # A caller that receives responses sends no ping.
        if self.lane is Lane.NORMAL and self._server.get_health() is not self._reported_health:
            self.send_report(framing.HEARTBEAT)
        try:
            if isinstance(outcome, ConsentryError):
                frame = _encode_error(call_id, outcome)
            elif self.backlog_bytes > BACKLOG_BYTES_MAX and not is_urgent:
                frame = _encode_error(call_id, UnavailableError("too many responses are queued"))
            else:
                frame = _encode_response(call_id, outcome)
        except (TypeError, ValueError, OverflowError):
            _logger.exception("cannot encode a response of type %s", type(outcome).__name__)
            frame = _encode_error(call_id, UnavailableError("internal error in the response"))
        self.send(frame, is_urgent)

    def _handle_close(self, reason: str) -> None:
        self._server.remove_connection(self, reason)


def _encode_response(call_id: int, response: object) -> bytes:
    payload = encode_message(response)
    if len(payload) > framing.PAYLOAD_BYTES_MAX:
        raise ValueError(f"{len(payload)} bytes exceed the limit of {framing.PAYLOAD_BYTES_MAX}")
    return framing.encode_frame(framing.RESPONSE, call_id, b"", payload)


def _encode_error(call_id: int, error: ConsentryError) -> bytes:
    return framing.encode_frame(framing.ERROR, call_id, b"", encode_message(error.to_info()))
