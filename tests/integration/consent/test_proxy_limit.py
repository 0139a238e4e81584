"""A TCP proxy keeps result bytes that no reset reaches. See journal/limits/tcp-proxy.md."""

import http.client
import socket
import ssl
import threading
from contextlib import closing, suppress
from urllib.parse import urlsplit

import pytest

from consentry.client.profile import load_profile
from tests.support.alliances import TIMEOUT_SECONDS, create_contract

SQL = """SELECT sha256(t.transaction_id || '-' || r.range) AS digest
FROM bank_02.transactions t, range(50) r"""
FORWARDED_BYTES = 64 << 10  # Covers the handshake and the headers
BUFFERED_BYTES = 512 << 10


def forward_requests(client, node):
    with suppress(OSError):
        while data := client.recv(1 << 16):
            node.sendall(data)


def run_proxy(listener, address, is_buffered, is_acknowledged):
    """Forward the start of the response at once, and its next bytes after the acknowledgment."""
    with listener.accept()[0] as client, socket.create_connection(address) as node:
        threading.Thread(target=forward_requests, args=(client, node), daemon=True).start()
        byte_count = 0
        while byte_count < FORWARDED_BYTES and (data := node.recv(FORWARDED_BYTES - byte_count)):
            client.sendall(data)
            byte_count += len(data)
        buffer = node.recv(BUFFERED_BYTES, socket.MSG_WAITALL)
        is_buffered.set()
        is_acknowledged.wait(TIMEOUT_SECONDS)
        client.sendall(buffer)
        client.shutdown(socket.SHUT_RDWR)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node cannot detect a TCP proxy")
def test_no_result_byte_passes_a_tcp_proxy_after_a_revocation(alliance, analyst):
    run = analyst.submit(create_contract(sql=SQL, owners=["bank_02"], parameters={}))
    run.wait(TIMEOUT_SECONDS)
    profile = load_profile(alliance.get_profile_path("bank_01", "analyst"))
    url, is_buffered, is_acknowledged = (
        urlsplit(profile.urls[0]),
        threading.Event(),
        threading.Event(),
    )
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    with socket.create_server((url.hostname, 0)) as listener:
        arguments = listener, (url.hostname, url.port), is_buffered, is_acknowledged
        threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
        host, port = listener.getsockname()
        connection = http.client.HTTPSConnection(
            host, port, context=context, timeout=TIMEOUT_SECONDS
        )
        with closing(connection):
            headers = {"Authorization": f"Bearer {profile.token}"}
            connection.request("GET", f"/v1/runs/{run.run_id}/result", headers=headers)
            response = connection.getresponse()
            is_buffered.wait(TIMEOUT_SECONDS)
            alliance.connect("bank_02", "officer").revoke(contract_id=run.contract_id)
            is_acknowledged.set()
            byte_count = 0
            with suppress(OSError, http.client.HTTPException):
                while data := response.read(1 << 14):
                    byte_count += len(data)
    assert byte_count <= FORWARDED_BYTES
