"""The client neither hangs nor fails where a connection, a thread or a process ends."""

import asyncio
import ctypes
import datetime
import socket
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from unittest import mock

import msgspec
import pytest

import consentry
from consentry.client import session
from consentry.client.profile import write_profile
from consentry.contracts.drafts import parse_draft
from consentry.model.errors import NotFoundError, UnavailableError
from consentry.node.api.connection import ClientConnection
from tests.support.api.stubs import CONTRACT, StubNode

SO_ATTACH_FILTER = 26


def drop_packets(tcp_socket):
    program = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0
    tcp_socket.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program))
    )


def run_program(member, tmp_path, source, *arguments):
    write_profile(path := tmp_path / "profile.toml", member.get_profile())
    header = f"import consentry, os, sys, threading\nos.environ['CONSENTRY_PROFILE'] = '{path}'\n"
    command = [sys.executable, "-c", header + source, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=50)


@pytest.mark.parametrize("is_request_sent", [False, True])
def test_request_is_repeated_when_only_its_connection_is_dropped(
    member, monkeypatch, is_request_sent
):
    monkeypatch.setattr(session, "ACKNOWLEDGMENT_TIMEOUT_SECONDS", 3, raising=False)
    node = member.nodes[0]

    async def drop_connections(_=None):
        if node.submit_count == is_request_sent:
            for connection in node._server._runner.server.connections:
                drop_packets(connection._socket)
            if is_request_sent:
                await asyncio.Event().wait()

    member.before_submit = drop_connections
    with consentry.connect(member.get_profile(nodes=[node])) as client:
        client.get_user()
        node.run(drop_connections())
        assert client.submit(CONTRACT).state == "ready"


def test_download_resumes_at_its_offset_after_a_failover(member, client):
    async def fail_late_then_send_slowly(fetch):
        if fetch is not member.fetches[0]:
            await asyncio.sleep(0.5)
        elif fetch.chunk_index == 10:
            await asyncio.sleep(0.5)
            raise UnavailableError("the node has failed")

    member.before_chunk = fail_late_then_send_slowly
    assert sum(map(len, client.submit(CONTRACT).iter_batches(3))) == 1000
    assert [item.offset for item in member.fetches] == [0, sum(map(len, member.chunks[:10]))]


def test_waiting_stream_occupies_no_thread_of_the_default_executor(member):
    is_released = False

    async def hold_second_batch(fetch):
        while fetch.chunk_index == 2 and not is_released:
            await asyncio.sleep(0.01)

    async def read_during_lookup():
        nonlocal is_released
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        async with consentry.connect_async(member.get_profile()) as client:
            batches = (await client.submit(CONTRACT)).iter_batches()
            await anext(batches)
            second_batch = asyncio.ensure_future(anext(batches))
            await asyncio.sleep(0.1)
            try:
                await asyncio.wait_for(asyncio.get_running_loop().getaddrinfo("127.0.0.1", 1), 10)
            finally:
                is_released = True
            return [await second_batch] + [batch async for batch in batches]

    member.before_chunk = hold_second_batch
    assert len(asyncio.run(read_during_lookup())) == 9


def test_thread_fetches_after_the_main_thread_has_ended(member, tmp_path):
    source = f"""
client = consentry.connect()
def print_row_count():
    threading.main_thread().join()
    print(client.submit({CONTRACT}).fetch_result().num_rows)
threading.Thread(target=print_row_count).start()"""
    assert run_program(member, tmp_path, source).stdout == "1000\n"


def test_forked_child_exits_normally_and_leaves_the_client_usable(member, tmp_path):
    source = """
client = consentry.connect()
client.get_user()
if not (process_id := os.fork()):
    sys.exit(0)
print(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]), client.get_user().name)"""
    assert run_program(member, tmp_path, source).stdout == "0 analyst\n"


def test_fetch_command_is_pending_if_its_delivery_does_not_start(member, tmp_path, monkeypatch):
    monkeypatch.setattr(
        StubNode, "open_fetch", mock.AsyncMock(side_effect=UnavailableError("down"))
    )
    source = "from consentry.cli.main import main\nmain()"
    process = run_program(member, tmp_path, source, "fetch", "run", "--timeout", "0")
    assert process.returncode == 4
    assert "delivery has not started" in process.stderr


@pytest.mark.parametrize(
    "keys",
    [
        [datetime.datetime(2026, 10, 1) + datetime.timedelta(minutes=n) for n in range(9000)],
        [f"{n:010}" for n in range(21_000)],
        [Decimal(f"{n}.123456789012345678") for n in range(9000)],
    ],
    ids=["timestamps", "texts", "decimals"],
)
def test_contract_within_the_limits_is_submitted(member, client, keys):
    text = "purpose: a\nowners: [bank_01]\nsql: SELECT 1\n"
    text += f"parameters: {{keys: [{', '.join(map(str, keys))}]}}"
    assert member.drafts[client.submit(text).run_id] == parse_draft(text)


def test_rerun_explains_that_a_recipient_lacks_the_contract(member, monkeypatch):
    monkeypatch.setattr(
        consentry.AsyncClient, "get_draft", mock.AsyncMock(side_effect=NotFoundError)
    )
    profile = msgspec.structs.replace(member.get_profile(), member="bank_02")
    with (
        consentry.connect(profile) as client,
        pytest.raises(consentry.PermissionDeniedError, match="ask bank_01/analyst"),
    ):
        client.rerun("run")


def test_acknowledgments_of_a_closed_socket_are_not_polled():
    connection = mock.Mock(is_open=True, _socket=socket.socket())
    connection._socket.close()
    fetch = mock.Mock(is_closed=False)
    ClientConnection.close_when_received(connection, fetch)
    fetch.close.assert_not_called()
