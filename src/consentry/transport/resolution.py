"""Connects to and listens on every address of a host name."""

import asyncio
import errno
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from typing import Any

from aiohappyeyeballs import start_connection

_NEXT_ADDRESS_DELAY_SECONDS = 0.1  # RFC 8305 calls this the connection attempt delay

_lookups: dict[tuple[str, int], Future[list[Any]]] = {}  # The latest of each address


async def connect_socket(
    host: str, port: int, configure_socket: Callable[[socket.socket], None]
) -> socket.socket:
    """Return a socket that is connected to whichever address of `host` accepts first."""

    def create_socket(candidate: Any) -> socket.socket:
        tcp_socket = socket.socket(candidate[0])
        configure_socket(tcp_socket)
        return tcp_socket

    return await start_connection(
        await _resolve_address(host, port),
        happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_SECONDS,
        socket_factory=create_socket,
    )


def create_listeners(host: str, port: int, backlog: int) -> list[socket.socket]:
    """Listen on each address of `host` that this machine has. With `port` 0 they share one port."""
    candidates = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    listeners: list[socket.socket] = []
    with ExitStack() as on_failure:
        for family, address in dict.fromkeys((item[0], item[4]) for item in candidates):
            try:
                listener = socket.create_server(
                    (address[0], port, *address[2:]), family=family, backlog=backlog
                )
            except OSError as error:
                if error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                    raise
            else:
                listeners.append(on_failure.enter_context(listener))
                port = listener.getsockname()[1]
        if not listeners:
            raise OSError(errno.EADDRNOTAVAIL, f"this machine has no address of host={host!r}")
        on_failure.pop_all()
    return listeners


async def _resolve_address(host: str, port: int) -> list[Any]:
    """Each name gets a thread, since the lookups of one silent DNS server would fill a pool."""
    with suppress(socket.gaierror):
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    lookup = _lookups.get((host, port))
    if lookup is None or lookup.done():
        lookup = _lookups[host, port] = Future()
        lookup.set_running_or_notify_cancel()  # One caller's cancellation leaves it to the others
        threading.Thread(target=_look_up_name, args=(host, port, lookup), daemon=True).start()
    return await asyncio.wrap_future(lookup)


def _look_up_name(host: str, port: int, lookup: Future[list[Any]]) -> None:
    try:
        lookup.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    except Exception as error:
        lookup.set_exception(error)
