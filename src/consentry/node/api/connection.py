"""A client's connection, which a revocation can reset."""

import asyncio
import socket
import struct
import weakref
from collections.abc import Awaitable
from typing import NoReturn, cast

from aiohttp import EMPTY_PAYLOAD, StreamReader, web

from consentry.runs.fetch import Fetch
from consentry.runtime.tasks import ResultT, wait_for_first
from consentry.streams.sockets import disconnect_socket

# Of one request's unfinished headers or trailers. aiohttp limits only their number and each size.
HEADER_TOTAL_BYTES_MAX = 1 << 20
_POLL_SECONDS_MIN = 0.02
_POLL_SECONDS_MAX = 0.5
# `tcpi_unacked`, `tcpi_bytes_acked` and `tcpi_notsent_bytes` of Linux's `struct tcp_info`
_TCP_INFO = struct.Struct("=24xI92xQ16xI")


def _get_acknowledged_count(tcp_socket: socket.socket) -> int | None:
    """Return the bytes that the peer has acknowledged, or None while the kernel holds others."""
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    unacknowledged_count, acknowledged_count, unsent_count = _TCP_INFO.unpack(info)
    return None if unacknowledged_count or unsent_count else int(acknowledged_count)


class ClientConnection(web.RequestHandler):
    """Tells each of its fetches when this machine holds no more of the written bytes."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # aiohttp forgets the transport when it starts a graceful close, which still sends data.
        self._open_transport: asyncio.Transport | None = cast("asyncio.Transport", transport)
        self._socket = transport.get_extra_info("socket")
        # The delivery service references a fetch until it is closed, usually by a receipt.
        self._fetches: weakref.WeakSet[Fetch] = weakref.WeakSet()
        self._is_lost = asyncio.Event()
        self._latest_body: StreamReader = EMPTY_PAYLOAD
        self._header_byte_count = 0
        super().connection_made(transport)

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        """aiohttp parses the requests behind a declined `Upgrade` here, not in `data_received`."""
        result = await super().finish_response(request, resp, start_time)
        if self._messages:
            self._latest_body = self._messages[-1][1]
        return result

    def data_received(self, data: bytes) -> None:
        request_count, body_byte_count = self._request_count, self._latest_body.total_bytes
        super().data_received(data)
        if self._request_count > request_count:
            self._latest_body, self._header_byte_count = self._messages[-1][1], 0
        elif self._latest_body.total_bytes > body_byte_count:
            self._header_byte_count = 0
        else:
            self._header_byte_count += len(data)
            if self._header_byte_count > HEADER_TOTAL_BYTES_MAX:
                self.reset()

    def connection_lost(self, exception: BaseException | None) -> None:
        self.reset()
        super().connection_lost(exception)
        self._is_lost.set()
        for fetch in list(self._fetches):
            fetch.end_response()

    @property
    def is_open(self) -> bool:
        return self._open_transport is not None

    async def run_until_lost(self, operation: Awaitable[ResultT]) -> ResultT:
        """Cancel `operation` if the client leaves, which repeats its request at another node."""

        async def raise_when_lost() -> NoReturn:
            await self._is_lost.wait()
            raise ConnectionResetError

        return await wait_for_first([operation, raise_when_lost()])

    def add_fetch(self, fetch: Fetch) -> None:
        self._fetches.add(fetch)
        if not self.is_open:
            fetch.close()

    def close_when_received(
        self, fetch: Fetch, previous_count: int | None = None, delay_seconds: float = 0.0
    ) -> None:
        """End the response of `fetch`, whose last byte is written, once the peer has every byte.

        The event loop may hold bytes while the kernel's queue is empty, but writes them when it
        next polls. So two samples in different iterations must agree that nothing was sent.
        """
        # The socket closes one loop iteration before `connection_lost` closes the fetch.
        if fetch.is_closed or not self.is_open or self._socket.fileno() < 0:
            return
        count = _get_acknowledged_count(self._socket)
        if count is not None and count == previous_count:
            fetch.end_response()
            return
        delay_seconds = 0.0 if count is not None else min(2 * delay_seconds, _POLL_SECONDS_MAX)
        delay_seconds = max(delay_seconds, _POLL_SECONDS_MIN)
        asyncio.get_running_loop().call_later(
            delay_seconds, self.close_when_received, fetch, count, delay_seconds
        )

    def reset(self) -> None:
        """Discard every unsent byte, in this process and in the kernel, before returning."""
        if self._open_transport is not None:
            disconnect_socket(self._socket)  # `abort` closes it only in a later loop iteration
            self._open_transport.abort()
            self._open_transport = None
