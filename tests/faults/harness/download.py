"""Downloads a result as a browser or curl does: from one node, with no receipt and no failover."""

import http.client
import json
import socket
import ssl
import struct
import time
from contextlib import closing
from urllib.parse import quote, urlsplit

from consentry.model.errors import ConsentryError, ErrorInfo

_READ_BYTES = 1 << 15
_RECEIVE_BUFFER_BYTES = 1 << 16
_TIMEOUT_SECONDS = 30
_BYTES_RECEIVED = struct.Struct("=128xQ")  # `tcpi_bytes_received` in struct tcp_info


def download_result(profile, url, run_id, entry, wait_between_reads):
    """Return the body, and keep `byte_count` and `last_arrival_after` of `entry` current.

    `last_arrival_after` is a time after which the kernel still received bytes. The time of a read
    would prove nothing, since its bytes may have been in the socket's buffer for long.
    """
    address = urlsplit(url)
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    with closing(http.client.HTTPConnection(address.netloc)) as connection:
        with socket.socket() as tcp_socket:
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
            tcp_socket.settimeout(_TIMEOUT_SECONDS)
            tcp_socket.connect((address.hostname, address.port))
            connection.sock = context.wrap_socket(tcp_socket, server_hostname=address.hostname)
        headers = {"Authorization": f"Bearer {profile.token}"}
        connection.request("GET", f"/v1/runs/{quote(run_id)}/result", headers=headers)
        with connection.sock.makefile("rb"):  # Keeps the socket open after the last byte
            arrivals = _ArrivalClock(connection.sock, entry)
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise ConsentryError.from_info(ErrorInfo(**json.load(response)["error"]))
            body = bytearray()
            while data := response.read1(_READ_BYTES):
                body += data
                entry["byte_count"] = len(body)
                arrivals.take_sample()
                wait_between_reads()
                arrivals.take_sample()
            return body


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
