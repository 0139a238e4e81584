"""A client's connection, which a revocation can reset."""

import asyncio
import weakref
from typing import cast

from aiohttp import web

from consentry.engine.sockets import disconnect_socket
from consentry.runs.delivery import Fetch


class ClientConnection(web.RequestHandler):
    """Closes its fetches once the socket is gone, when no buffered byte can reach the client."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # aiohttp forgets the transport when it starts a graceful close, which still sends data.
        self._open_transport: asyncio.Transport | None = cast("asyncio.Transport", transport)
        self._socket = transport.get_extra_info("socket")
        # The delivery service references a fetch until it is closed, usually by a receipt.
        self._fetches: weakref.WeakSet[Fetch] = weakref.WeakSet()
        super().connection_made(transport)

    def connection_lost(self, exception: BaseException | None) -> None:
        self.reset()
        super().connection_lost(exception)
        for fetch in list(self._fetches):
            fetch.close()

    @property
    def is_open(self) -> bool:
        return self._open_transport is not None

    def add_fetch(self, fetch: Fetch) -> None:
        self._fetches.add(fetch)
        if not self.is_open:
            fetch.close()

    def reset(self) -> None:
        """Discard every unsent byte, in this process and in the kernel, before returning."""
        if self._open_transport is not None:
            disconnect_socket(self._socket)  # `abort` closes it only in a later loop iteration
            self._open_transport.abort()
            self._open_transport = None
