"""A TCP proxy that delays the traffic between the members of an alliance on this machine.

The nodes listen on another loopback address, and the proxy on the addresses in the roster. It does
not delay the TCP handshake, so a new connection takes one round trip less than on a real link.
"""

import asyncio
import os
import threading
import time
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Self

import psutil

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.layout import LOCAL_HOST, update_cluster_file

_NODE_HOST = "127.0.0.2"
_READ_BYTES = 1 << 20


class DelayProxy:
    """Enter it before the nodes of the alliance in `directory` start."""

    def __init__(self, directory: Path) -> None:
        self.round_trip_seconds = 0.0
        self._alliance = LocalAlliance(directory)
        self._runner = asyncio.Runner()
        self._scan_lock = asyncio.Lock()
        self._scanned_at = 0.0
        self._members: dict[tuple[int, int], str | None] = {}  # By local and remote port
        self._servers = AsyncExitStack()
        self._thread = threading.Thread(target=self._runner.get_loop().run_forever)

    def __enter__(self) -> Self:
        self._runner.run(self._start_servers())
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        loop = self._runner.get_loop()
        loop.call_soon_threadsafe(loop.stop)
        self._thread.join()
        with self._runner:
            self._runner.run(self._servers.aclose())

    async def _start_servers(self) -> None:
        for node in self._alliance.nodes:
            path = Path(node.data_directory, "node.toml")
            for address in (node.peer_address, node.data_address):
                port = int(address.rpartition(":")[2])
                path.write_text(path.read_text().replace(f'"{address}"', f'"{_NODE_HOST}:{port}"'))
                handler = partial(self._handle_connection, node.member, port)
                server = await asyncio.start_server(handler, LOCAL_HOST, port)
                self._servers.callback(server.close)

    async def _handle_connection(
        self, member: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        ports = writer.get_extra_info("peername")[1], port
        with suppress(OSError, asyncio.CancelledError):
            is_delayed = await self._find_member(ports) != member
            node_reader, node_writer = await asyncio.open_connection(_NODE_HOST, port)
            await asyncio.gather(
                self._forward_bytes(reader, node_writer, is_delayed),
                self._forward_bytes(node_reader, writer, is_delayed),
            )
        writer.close()

    async def _find_member(self, ports: tuple[int, int]) -> str | None:
        """Return the member that has opened a connection. Concurrent callers share one scan."""
        accepted_at = time.monotonic()
        async with self._scan_lock:
            if self._scanned_at < accepted_at:
                self._scanned_at = time.monotonic()
                await asyncio.to_thread(self._scan_connections)
            return self._members.get(ports)

    def _scan_connections(self) -> None:
        # The lock waits for a launch in progress, which has yet to record the pids.
        with update_cluster_file(self._alliance.directory) as cluster:
            members = {node.pid: node.member for node in cluster.nodes}  # By process group
        for connection in psutil.net_connections("tcp4"):
            with suppress(ProcessLookupError):
                if connection.pid and connection.raddr:
                    ports = connection.laddr.port, connection.raddr.port
                    self._members[ports] = members.get(os.getpgid(connection.pid))

    async def _forward_bytes(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_delayed: bool
    ) -> None:
        loop = asyncio.get_running_loop()
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()  # With their due times

        async def read_chunks() -> None:
            with suppress(OSError):
                while chunk := await reader.read(_READ_BYTES):
                    delay_seconds = self.round_trip_seconds / 2 if is_delayed else 0
                    chunks.put_nowait((loop.time() + delay_seconds, chunk))
            chunks.put_nowait((0, b""))

        async def write_chunks() -> None:
            while (item := await chunks.get())[1] and not writer.is_closing():
                await asyncio.sleep(item[0] - loop.time())
                writer.write(item[1])
            writer.close()

        await asyncio.gather(read_chunks(), write_chunks())
