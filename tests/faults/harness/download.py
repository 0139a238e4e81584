"""Downloads a result from one node, with no failover, as curl or the console does."""

import http.client
import json
import math
import secrets
import socket
import ssl
import struct
import threading
import time
from contextlib import closing, contextmanager, suppress
from urllib.parse import quote, urlsplit

from consentry.model.errors import ConsentryError, ErrorInfo

_READ_BYTES = 1 << 15
_RECEIVE_BUFFER_BYTES = 1 << 16
_TIMEOUT_SECONDS = 30
_RENEWAL_DELAY_SECONDS = 0.1
_BYTES_RECEIVED = struct.Struct("=128xQ")  # `tcpi_bytes_received` in struct tcp_info


class Downloader(http.client.HTTPConnection):
    """Keeps its connection between requests, and connects again after it was closed."""

    def __init__(self, profile, node_index, wait_between_reads):
        super().__init__(urlsplit(profile.urls[node_index]).netloc)
        self._context = ssl.create_default_context(cadata=profile.ca_certificate)
        self._headers = {"Authorization": f"Bearer {profile.token}"}
        self._wait_between_reads = wait_between_reads
        self._open_connection = lambda: closing(Downloader(profile, node_index, None))

    def connect(self):
        with socket.socket() as tcp_socket:
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
            tcp_socket.settimeout(_TIMEOUT_SECONDS)
            tcp_socket.connect((self.host, self.port))
            self.sock = self._context.wrap_socket(tcp_socket, server_hostname=self.host)

    def read_result(self, run_id, entry, query="", byte_count_max=math.inf):
        """Return the body, and keep `byte_count` and `last_arrival_after` of `entry` current.

        `last_arrival_after` is a time after which the kernel still received bytes. The time of a
        read would prove nothing, since its bytes may have been in the socket's buffer for long.
        """
        self.request("GET", f"/v1/runs/{quote(run_id)}/result{query}", headers=self._headers)
        with self.sock.makefile("rb"):  # Keeps the socket open after the last byte
            arrivals = _ArrivalClock(self.sock, entry)
            response = self.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise ConsentryError.from_info(ErrorInfo(**json.load(response)["error"]))
            with self._keep_lease(response.headers["Consentry-Lease-Id"]):
                return self._read_body(response, entry, arrivals, byte_count_max)

    def _read_body(self, response, entry, arrivals, byte_count_max):
        body = bytearray()
        while data := response.read1(_READ_BYTES):
            body += data
            entry["byte_count"] = len(body)
            arrivals.take_sample()
            if len(body) > byte_count_max:
                raise ConnectionAbortedError(f"the preview ends after {len(body)} bytes")
            self._wait_between_reads()
            arrivals.take_sample()
        return body

    @contextmanager
    def _keep_lease(self, lease_id):
        def renew_lease():
            with (
                self._open_connection() as connection,
                suppress(OSError, http.client.HTTPException),
            ):
                while not ended.wait(_RENEWAL_DELAY_SECONDS):
                    connection.request("POST", f"/v1/leases/{lease_id}/renewal")
                    connection.getresponse().read()

        ended = threading.Event()
        if lease_id is not None:
            threading.Thread(target=renew_lease, daemon=True).start()
        try:
            yield
        finally:
            ended.set()

    def read_result_with_receipt(self, run_id, entry, byte_count_max):
        """Send the requests of `fetchOnce` in the console's `results/delivery.js`.

        It does not enforce the lease, so it records every byte that arrives.
        """
        fetch_id = secrets.token_hex(16)
        query = f"?fetch_id={fetch_id}&wait_seconds=10&lease=true"
        try:
            return self.read_result(run_id, entry, query, byte_count_max)
        except (OSError, http.client.HTTPException):
            self.close()  # A browser closes the connection of an aborted HTTP/1.1 response.
            raise
        finally:
            self._send_receipt(fetch_id)

    def _send_receipt(self, fetch_id):
        with suppress(OSError, http.client.HTTPException):
            self.request("POST", f"/v1/fetches/{fetch_id}/receipt", headers=self._headers)
            self.getresponse().read()
            return
        self.close()


class _ArrivalClock:
    def __init__(self, tls_socket, entry):
        self._socket = tls_socket
        self._entry = entry
        self._sampled_at = entry["start"]
        self._byte_count = 0

    def take_sample(self):
        now = time.time()
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_RECEIVED.size)
        (byte_count,) = _BYTES_RECEIVED.unpack(info)
        if byte_count > self._byte_count:
            self._entry["last_arrival_after"] = self._sampled_at
        self._sampled_at, self._byte_count = now, byte_count
