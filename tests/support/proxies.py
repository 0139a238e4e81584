"""HAProxy in front of a bank's nodes, and a link to it that can hold or throttle responses."""

import math
import queue
import shutil
import socket
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from consentry.node.config import CERTIFICATE_FILE_NAME

TRUSTED_ADDRESS = "127.0.0.2"
_BLOCK_BYTES = 1 << 14


@contextmanager
def run_haproxy(
    alliance, bank, directory, terminates_tls, source_address=TRUSTED_ADDRESS, extra_lines=()
):
    """Yield the port of an HAProxy that uses the nodes of `bank` in turn."""
    if (executable := shutil.which("haproxy", path="/usr/sbin:/usr/local/sbin")) is None:
        pytest.skip("HAProxy is not installed")
    nodes = [node for node in alliance.nodes if node.member == bank]
    mode, bind_options, server_options = "mode tcp", "", ""
    if terminates_tls:
        (directory / "ca.pem").write_text(alliance.connect(bank).profile.ca_certificate)
        mode = "mode http\n  option forwardfor"
        bind_options = f"ssl crt {Path(nodes[0].data_directory, CERTIFICATE_FILE_NAME)}"
        server_options = f"ssl ca-file {directory / 'ca.pem'}"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        lines = [
            "global\n  maxconn 200\n  nbthread 1\nlisten api",
            f"  {mode}\n  balance roundrobin\n  bind fd@{listener.fileno()} {bind_options}",
            *(f"  timeout {name} 70s" for name in ("connect", "client", "server")),
            *extra_lines,
            f"  default-server source {source_address} {server_options}",
            *(f"  server node{node.index} {urlsplit(node.api_url).netloc}" for node in nodes),
        ]
        (directory / "haproxy.cfg").write_text("\n".join(lines) + "\n")
        command = [executable, "-db", "-f", directory / "haproxy.cfg"]
        with subprocess.Popen(command, pass_fds=[listener.fileno()]) as process:
            try:
                yield listener.getsockname()[1]
            finally:
                process.kill()


class BufferingLink:
    """Relays TCP to `port`. All responses share one large queue, as they do in an SSH tunnel."""

    def __init__(self, port):
        self.bytes_per_second = math.inf  # Of the responses
        self.held_byte_count = 0
        self._port = port
        self._hold_threshold = math.inf
        self._released = threading.Event()
        self._released.set()
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.url = f"https://127.0.0.1:{self._sockets[0].getsockname()[1]}"
        self._blocks = queue.Queue()
        _start_thread(self._accept_connections)
        _start_thread(self._write_responses)

    def hold_responses(self, after_byte_count=0):
        """Forward nothing more once one connection has received `after_byte_count` in total."""
        self._hold_threshold = after_byte_count

    def release_responses(self):
        self._hold_threshold = math.inf
        self._released.set()

    def close(self):
        self.release_responses()
        self._blocks.put(None)
        for item in self._sockets:
            with suppress(OSError), item:
                item.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self):
        while True:
            client = self._sockets[0].accept()[0]
            server = socket.create_connection(("127.0.0.1", self._port))
            self._sockets += client, server
            _start_thread(self._forward_requests, client, server)
            _start_thread(self._read_responses, server, client)

    def _forward_requests(self, client, server):
        while data := client.recv(_BLOCK_BYTES):
            server.sendall(data)
        server.shutdown(socket.SHUT_RDWR)

    def _read_responses(self, server, client):
        byte_count = 0
        with suppress(OSError):
            while data := server.recv(_BLOCK_BYTES):
                byte_count += len(data)
                if byte_count > self._hold_threshold:
                    self._hold_threshold = math.inf
                    self._released.clear()
                if not self._released.is_set():
                    self.held_byte_count += len(data)
                self._blocks.put((client, data))
        self._blocks.put((client, b""))

    def _write_responses(self):
        for client, data in iter(self._blocks.get, None):
            self._released.wait()
            time.sleep(len(data) / self.bytes_per_second)
            with suppress(OSError):
                if data:
                    client.sendall(data)
                else:
                    client.shutdown(socket.SHUT_WR)


def _start_thread(function, *arguments):
    def run_until_disconnected():
        with suppress(OSError):
            function(*arguments)

    threading.Thread(target=run_until_disconnected, daemon=True).start()
