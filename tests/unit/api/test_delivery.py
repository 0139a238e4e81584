import asyncio
import http.client
import socket
import struct
import time
from contextlib import closing

import pyarrow as pa
import pytest

from consentry.model.errors import UnavailableError
from tests.support.api.http_client import get_headers, open_connection, send_request
from tests.support.api.stubs import wait_until

PATH = "/v1/runs/r/result"
TCP_CLOSE = 7


@pytest.fixture
def connection(member):
    with closing(open_connection(member.get_profile())) as connection:
        yield connection


def start_fetch(member, connection, **headers):
    connection.request("GET", PATH, headers=get_headers(member.get_profile()) | headers)
    return connection.getresponse()


def wait_until_stalled(fetch):
    previous_index = None
    while fetch.chunk_index != previous_index:
        previous_index = fetch.chunk_index
        time.sleep(0.2)


def test_complete_fetch_closes_while_its_connection_stays_usable(member, connection):
    response = start_fetch(member, connection)
    assert pa.ipc.open_stream(response.read()).read_all() == member.table
    (fetch,) = member.fetches
    assert response.headers["Consentry-Fetch-Id"] == fetch.fetch_id
    wait_until(lambda: fetch.is_closed)
    client_socket = connection.sock
    assert start_fetch(member, connection).read()
    assert connection.sock is client_socket


@pytest.mark.parametrize("ending", ["read", "close"])
def test_fetch_stays_open_while_the_client_lacks_written_bytes(member, connection, ending):
    member.chunks = [bytes(1 << 18)] * 2
    response = start_fetch(member, connection)
    (fetch,) = member.fetches
    wait_until(lambda: fetch.chunk_index > len(member.chunks))
    fetch.node.run(asyncio.sleep(0.3))
    assert not fetch.is_closed
    if ending == "read":
        assert len(response.read()) == 2 << 18
    else:
        connection.close()
    wait_until(lambda: fetch.is_closed)


def test_relay_stops_reading_while_the_client_does(member, connection):
    member.chunks = [bytes(1 << 18)] * 1000
    response = start_fetch(member, connection)
    wait_until_stalled(member.fetches[0])
    assert member.fetches[0].chunk_index < 200
    assert len(response.read()) == 1000 << 18


@pytest.mark.parametrize("connection_header", ["keep-alive", "close"])
@pytest.mark.parametrize("chunk_count", [2, 1000], ids=["all_written", "backed_up"])
def test_reset_takes_effect_before_it_returns(member, connection, chunk_count, connection_header):
    member.chunks = [bytes(1 << 18)] * chunk_count
    connection.connect()
    with socket.fromfd(connection.sock.fileno(), socket.AF_INET, socket.SOCK_STREAM) as tcp_socket:
        response = start_fetch(member, connection, Connection=connection_header)
        (fetch,) = member.fetches
        wait_until_stalled(fetch)
        assert not fetch.is_closed

        # The node's loop never runs again after the reset, as if the process had been paused.
        fetch.node.loop.call_soon_threadsafe(lambda: (fetch.reset_client(), fetch.node.block()))
        wait_until(
            lambda: tcp_socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE
        )
    with pytest.raises((OSError, http.client.IncompleteRead)):
        response.read()
    fetch.node.resume()
    wait_until(lambda: fetch.is_closed)


def test_client_socket_closes_abortively_from_creation(member, connection):
    start_fetch(member, connection)
    server_socket = member.fetches[0].reset_client.__self__._socket
    linger = server_socket.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8)
    assert struct.unpack("ii", linger) == (1, 0)


def test_late_reader_with_connection_close_gets_the_whole_result(member, connection):
    member.chunks = [bytes(1 << 18)] * 2
    response = start_fetch(member, connection, Connection="close")
    wait_until_stalled(member.fetches[0])
    assert len(response.read()) == 2 << 18


@pytest.mark.parametrize("error", [UnavailableError("lost"), ValueError("bug")])
def test_failure_at_a_batch_boundary_is_not_a_complete_response(member, error):
    async def fail(fetch):
        if fetch.chunk_index == 3:
            raise error

    member.before_chunk = fail
    with pytest.raises((OSError, http.client.IncompleteRead)):
        send_request(member.get_profile(), "GET", PATH)
    wait_until(lambda: member.fetches[0].is_closed)


def test_http_1_0_is_refused(member, connection):
    connection._http_vsn, connection._http_vsn_str = 10, "HTTP/1.0"
    assert start_fetch(member, connection).status == 400
    assert not member.fetches


def test_client_that_left_during_the_wait_gets_no_fetch(member, connection):
    member.state = "running"
    connection.request("GET", f"{PATH}?wait_seconds=5", headers=get_headers(member.get_profile()))
    connection.close()
    member.nodes[0].run(asyncio.sleep(0.2))
    member.state = "ready"
    member.nodes[0].run(asyncio.sleep(0.1))
    assert not member.fetches
