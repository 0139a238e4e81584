"""The node's control over data connections whose TLS state lives in a worker."""

import ctypes
import errno
import ipaddress
import os
import socket
import struct
from collections.abc import Iterable
from typing import NamedTuple

from consentry.transport.addresses import split_address
from consentry.transport.tls import set_abortive_close, set_linear_timeouts

STALL_TIMEOUT_SECONDS = 60
HANDSHAKE_TIMEOUT_SECONDS = 15.0

# Unsent bytes in the kernel would compete with the streams that the node has ranked higher.
_UNSENT_BYTES_MAX = 1 << 20
_UNSPECIFIED_ADDRESS = bytes(16)  # A `sockaddr` with the family AF_UNSPEC
_libc = ctypes.CDLL(None, use_errno=True)
# Of `struct tcp_info`: tcpi_unacked, tcpi_rtt, tcpi_bytes_acked, tcpi_notsent_bytes, tcpi_min_rtt
_TCP_INFO = struct.Struct("=24xI40xI48xQ16xII")


class TcpStatistics(NamedTuple):
    acknowledged_bytes: int
    has_pending_bytes: bool  # Unsent or unacknowledged
    round_trip_seconds: float
    round_trip_seconds_min: float


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    set_abortive_close(tcp_socket)
    set_linear_timeouts(tcp_socket)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    limit_unsent_bytes(tcp_socket, _UNSENT_BYTES_MAX)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, STALL_TIMEOUT_SECONDS // 2)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STALL_TIMEOUT_SECONDS * 1000)


def limit_unsent_bytes(tcp_socket: socket.socket, byte_count: int) -> None:
    """Does nothing if `tcp_socket` is closed."""
    if tcp_socket.fileno() >= 0:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, byte_count)


def read_tcp_statistics(tcp_socket: socket.socket) -> TcpStatistics | None:
    """Return None if `tcp_socket` is closed."""
    if tcp_socket.fileno() < 0:
        return None
    data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    packet_count, round_trip, acknowledged_bytes, unsent_bytes, minimum = _TCP_INFO.unpack(data)
    has_pending_bytes = bool(packet_count or unsent_bytes)
    return TcpStatistics(acknowledged_bytes, has_pending_bytes, round_trip / 1e6, minimum / 1e6)


def reset_connection(tcp_socket: socket.socket) -> None:
    """Disconnect and close `tcp_socket`. Idempotent."""
    disconnect_socket(tcp_socket)
    tcp_socket.close()


def disconnect_socket(tcp_socket: socket.socket) -> None:
    """Send RST and discard both kernel queues. The descriptor stays open.

    Unlike `close`, this also takes effect for the worker that shares the socket, even if it is
    paused: connect(2) with AF_UNSPEC dissolves a TCP association.
    """
    if tcp_socket.fileno() < 0:
        return
    if _libc.connect(tcp_socket.fileno(), _UNSPECIFIED_ADDRESS, len(_UNSPECIFIED_ADDRESS)) != 0:
        code = ctypes.get_errno()
        if code != errno.ENOTCONN:
            raise OSError(code, f"cannot reset a data connection: {os.strerror(code)}")


def is_remote(tcp_socket: socket.socket) -> bool:
    peer_host, local_host = tcp_socket.getpeername()[0], tcp_socket.getsockname()[0]
    return peer_host != local_host and not ipaddress.ip_address(peer_host).is_loopback


def are_remote(addresses: Iterable[str]) -> bool:
    """Return whether `addresses` name several machines."""
    hosts = {split_address(address)[0] for address in addresses}
    return len({host for host in hosts if not host.startswith("127.")}) > 1


def is_idle_and_open(tcp_socket: socket.socket) -> bool:
    try:
        tcp_socket.recv(1, socket.MSG_PEEK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
