"""The calling side: one link per peer, with up to three lazily opened connections."""

import asyncio
import os
import socket
import ssl
from concurrent.futures import Executor
from functools import cache
from time import monotonic
from typing import Any

from consentry.model.encoding import decode
from consentry.model.errors import (
    ConnectionLostError,
    ConsentryError,
    ErrorInfo,
    InvalidRequestError,
    OverloadedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.runtime.liveness import FailureDetector, Health, LoadEstimate
from consentry.transport import framing
from consentry.transport.addresses import split_address
from consentry.transport.connection import BACKLOG_BYTES_MAX, Connection, configure_socket
from consentry.transport.dispatch import DECODE_ERRORS, decode_response, encode_message
from consentry.transport.framing import Frame, ProtocolError
from consentry.transport.handshakes import HandshakeThreads
from consentry.transport.interface import Lane, Request
from consentry.transport.pending import PendingCalls
from consentry.transport.resolution import connect_socket
from consentry.transport.tls import TlsIdentity

_RECONNECT_DELAY_SECONDS = 0.05
_PING_FRAME = framing.encode_frame(framing.PING)


@cache
def _get_method(request_type: type[Request[Any]]) -> bytes:
    return request_type.tag.encode("ascii")


class Link:
    """The state that this node keeps about one peer."""

    def __init__(
        self,
        node: NodeId,
        address: str,
        identity: TlsIdentity,
        load: LoadEstimate,
        handshakes: HandshakeThreads,
    ) -> None:
        self.node = node
        self.address = address
        self.identity = identity
        self.handshakes = handshakes
        self.detector = FailureDetector(self._send_ping, load)
        self._connections: dict[Lane, OutboundConnection] = {}

    def send_request(
        self, request: Request[Any], future: asyncio.Future[Any], timeout_seconds: float
    ) -> None:
        request_type = type(request)
        is_urgent = request.lane is Lane.URGENT
        payload = encode_message(request)
        if len(payload) > framing.PAYLOAD_BYTES_MAX:
            raise InvalidRequestError(
                f"the {request_type.tag} request has {len(payload)} bytes; "
                f"the limit is {framing.PAYLOAD_BYTES_MAX}"
            )
        connection = self.get_connection(request.lane)
        if connection.backlog_bytes > BACKLOG_BYTES_MAX and not is_urgent:
            raise OverloadedError(f"over {BACKLOG_BYTES_MAX} bytes are queued for {self.node}")
        call_id = connection.calls.add(future, request_type, timeout_seconds)
        frame = framing.encode_frame(framing.REQUEST, call_id, _get_method(request_type), payload)
        connection.send(frame, is_urgent)

    def abort(self, reason: str, lane: Lane | None = None) -> None:
        """Abort the connection of `lane`, or all connections."""
        for connection_lane, connection in self._connections.items():
            if lane in (None, connection_lane):
                connection.abort(reason)

    def get_connection(self, lane: Lane) -> "OutboundConnection":
        """Return the connection that carries `lane`, and start opening it if necessary."""
        if lane is Lane.URGENT:
            lane = Lane.NORMAL
        connection = self._connections.get(lane)
        if connection is None or connection.is_closed:
            connect_time = 0.0 if connection is None else connection.reconnect_time
            connection = self._connections[lane] = OutboundConnection(self, lane, connect_time)
        return connection

    def _send_ping(self) -> None:
        connection = self.get_connection(Lane.NORMAL)
        connection.send(_PING_FRAME, is_urgent=True)
        connection.flush()


class OutboundConnection(Connection):
    def __init__(self, link: Link, lane: Lane, connect_time: float) -> None:
        super().__init__(bytes([lane]))
        self.calls = PendingCalls(link.node)
        self.reconnect_time = 0.0  # The earliest time at which a successor may connect
        self._link = link
        self._detector = link.detector
        self._carries_pings = lane is Lane.NORMAL
        self._connect_task = self._loop.create_task(self._connect(connect_time))

    async def _connect(self, connect_time: float) -> None:
        if (delay_seconds := connect_time - monotonic()) > 0:
            await asyncio.sleep(delay_seconds)
        self.reconnect_time = monotonic() + _RECONNECT_DELAY_SECONDS
        identity = self._link.identity
        try:
            context = identity.get_client_context(self._link.node.member)
            tcp_socket = await self._open_socket()
        except ConnectionError as error:
            self.abort(f"{self._link.address}: {os.strerror(error.errno or 0)}")
        except (OSError, UnicodeError, ConsentryError) as error:
            self.abort(str(error))
        else:
            self._link.handshakes.add_connection(self)
            self._start_handshake(tcp_socket, context, identity.server_name)

    async def _open_socket(self) -> socket.socket:
        start_times: dict[socket.socket, float] = {}

        def prepare_socket(tcp_socket: socket.socket) -> None:
            configure_socket(tcp_socket)
            start_times[tcp_socket] = monotonic()

        tcp_socket = await connect_socket(*split_address(self._link.address), prepare_socket)
        if self._carries_pings:
            self._detector.record_connect(monotonic() - start_times[tcp_socket])
        return tcp_socket

    def _get_handshake_executor(self) -> Executor | None:
        self._detector.record_receive()  # The wait for a thread is not the peer's silence
        return self._link.handshakes.get_executor()

    def _authenticate_peer(self, tls: ssl.SSLObject) -> None:
        self._link.handshakes.remove_connection(self)
        self._link.identity.authenticate(tls, expected=self._link.node)
        if self._carries_pings:
            self._detector.record_handshake()

    def _handle_hello(self, payload: bytes) -> None:
        self.reconnect_time = 0.0

    def _handle_frames(self, frames: list[Frame]) -> None:
        self._detector.record_receive()
        calls = self.calls
        for kind, call_id, _, payload in frames:
            if kind == framing.RESPONSE:
                request_type = calls.get_request_type(call_id)
                if request_type is not None:
                    try:
                        calls.finish(call_id, decode_response(request_type, payload))
                    except UnavailableError as error:
                        calls.finish(call_id, error)
            elif kind == framing.ERROR:
                calls.finish(call_id, _decode_error(payload))
            elif kind in (framing.PONG, framing.HEARTBEAT):
                if kind == framing.PONG:
                    self._detector.record_pong()
                health = Health(min(int.from_bytes(payload[:1]), Health.IMPAIRED))
                self._detector.record_report(health, int.from_bytes(payload[1:5]))
            else:
                raise ProtocolError(f"unexpected frame kind {kind} from a server")

    def _handle_close(self, reason: str) -> None:
        self._connect_task.cancel()
        self._link.handshakes.remove_connection(self)
        # A refused connection or handshake shows that the peer is down. A timeout does not.
        is_lost = self._has_hello or "timed out" in reason
        self.calls.fail_all(reason, ConnectionLostError if is_lost else UnavailableError)
        if self._carries_pings:
            self._detector.record_failure()


def _decode_error(payload: bytes) -> ConsentryError:
    try:
        return ConsentryError.from_info(decode(payload, ErrorInfo))
    except DECODE_ERRORS as error:
        return UnavailableError(f"malformed error response: {error}")
