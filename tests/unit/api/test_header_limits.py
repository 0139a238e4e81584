"""A node holds a limited amount of a request's unfinished headers, which need no token."""

import ssl
from contextlib import closing

import pytest

from tests.support.api.http_client import get_headers, open_connection

LONG_HEADERS = {f"X-Long-{index}": "a" * 60_000 for index in range(100)}
REQUEST_LINES = b"GET /v1/user HTTP/1.1\r\nHost: node\r\n"


@pytest.mark.parametrize(
    "start",
    [
        REQUEST_LINES,
        REQUEST_LINES + b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n",
        REQUEST_LINES + b"Content-Length: 1\r\n\r\na" + REQUEST_LINES,
    ],
    ids=["headers", "trailers", "second request"],
)
def test_unfinished_headers_beyond_the_total_reset_the_connection(member, start):
    lines = "".join(f"{name}: {value}\r\n" for name, value in LONG_HEADERS.items())
    with closing(open_connection(member.get_profile())) as connection:
        connection.connect()
        connection.sock.settimeout(8)  # Below aiohttp's 10 s for an unread body
        with pytest.raises((ConnectionError, ssl.SSLEOFError)):  # noqa: PT012
            connection.sock.sendall(start + lines.encode())
            while connection.sock.recv(1 << 16):
                pass
            raise ConnectionResetError


def test_total_applies_to_each_request_and_to_no_body(member):
    profile = member.get_profile()
    headers = get_headers(profile) | dict(list(LONG_HEADERS.items())[:12])
    with closing(open_connection(profile)) as connection:
        for body in (None, b"a" * (4 << 20), None, None):
            connection.request("GET", "/v1/user", body, headers)
            with connection.getresponse() as response:
                assert (response.status, bool(response.read())) == (200, True)


def test_total_applies_to_no_body_behind_a_declined_upgrade(member):
    profile, body = member.get_profile(), b"a" * (4 << 20)
    headers = "".join(f"{name}: {value}\r\n" for name, value in get_headers(profile).items())
    start = REQUEST_LINES + headers.encode()
    with closing(open_connection(profile)) as connection:
        connection.connect()
        connection.sock.sendall(
            start
            + b"Connection: Upgrade\r\nUpgrade: websocket\r\n\r\n"
            + start
            + b"Content-Length: %d\r\n\r\n%s" % (len(body), body)
            + start
            + b"Connection: close\r\n\r\n"
        )
        with connection.sock.makefile("rb") as responses:
            assert responses.read().count(b"HTTP/1.1 200") == 3
