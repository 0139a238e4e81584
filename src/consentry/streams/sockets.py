"""The node's control over data connections whose TLS state lives in a worker."""

import ctypes
import errno
import ipaddress
import os
import socket
from collections.abc import Iterable

from consentry.transport.addresses import split_address
from consentry.transport.tls import set_abortive_close

STALL_TIMEOUT_SECONDS = 60
HANDSHAKE_TIMEOUT_SECONDS = 15.0

# Unsent bytes in the kernel would compete with the streams that the node has ranked higher.
_UNSENT_BYTES_MAX = 1 << 20
_UNSPECIFIED_ADDRESS = bytes(16)  # A `sockaddr` with the family AF_UNSPEC
_libc = ctypes.CDLL(None, use_errno=True)


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    set_abortive_close(tcp_socket)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _UNSENT_BYTES_MAX)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, STALL_TIMEOUT_SECONDS // 2)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STALL_TIMEOUT_SECONDS * 1000)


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
