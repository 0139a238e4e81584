import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.transport.handshakes import HandshakeThreads
from consentry.transport.interface import Lane
from tests.support.transport import (
    Block,
    Download,
    Echo,
    Identify,
    Network,
    run_async,
    wait_until,
)

SERVER_COUNT = 12


class BlockedExecutor(ThreadPoolExecutor):
    """Runs no handshake step until `unblocked` is set."""

    def __init__(self):
        self.unblocked = threading.Event()
        self.step_count = 0
        super().__init__(1, initializer=self.unblocked.wait)

    def submit(self, function):
        self.step_count += 1
        return super().submit(function)


@pytest.fixture
def executor(monkeypatch):
    with BlockedExecutor() as executor:
        monkeypatch.setattr(HandshakeThreads, "get_executor", lambda self: executor)
        yield executor
        executor.unblocked.set()


def count_handshake_threads():
    return sum(thread.name.startswith("handshake") for thread in threading.enumerate())


@run_async
async def test_burst_of_connections_leaves_no_thread(tmp_path, monkeypatch):
    thread_names = set()
    start_thread = threading.Thread.start

    def record_start(thread):
        thread_names.add(thread.name)
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", record_start)
    with Network(tmp_path) as network:
        node, *servers = (network.add_member(f"bank_{i}")[0] for i in range(SERVER_COUNT + 1))
        client, *_ = map(network.start_node, [node, *servers])
        callers = await asyncio.gather(*(client.call(server, Identify()) for server in servers))
        assert callers == [node] * SERVER_COUNT
        assert "handshake_0" in thread_names
        await wait_until(lambda: count_handshake_threads() == 0)


@pytest.mark.parametrize(
    ("certificate_options", "expected_message"),
    [
        pytest.param({"issuer": "client"}, "certificate verify failed", id="foreign_issuer"),
        pytest.param({"validity": timedelta(hours=-1)}, "has expired", id="expired"),
        pytest.param({"index": 1}, "but reached server/1", id="another_node"),
    ],
)
@run_async
async def test_handshake_on_a_thread_verifies_the_server(
    tmp_path, executor, certificate_options, expected_message
):
    executor.unblocked.set()
    with Network(tmp_path) as network:
        (node,), (server, _) = network.add_member("client"), network.add_member("server", 2)
        network.start_node(server, **certificate_options)
        with pytest.raises(UnavailableError, match=expected_message):
            await network.start_node(node).call(server, Block())
        assert (executor.step_count, network.blocked_count) == (1, 0)


@run_async
async def test_request_queued_during_a_thread_step_is_sent_after_it(tmp_path, executor):
    with Network(tmp_path) as network:
        client, _, server = network.start_pair()
        client.preconnect(server, Lane.NORMAL)
        await wait_until(lambda: executor.step_count)
        call = client.call(server, Echo(b"late"))
        await asyncio.sleep(0.01)
        executor.unblocked.set()
        assert await call == b"late"
        assert executor.step_count == 1


@run_async
async def test_reset_during_a_thread_step_fails_the_call(tmp_path, executor):
    with Network(tmp_path) as network:
        client, _, server = network.start_pair()
        call = client.call(server, Download(1))
        await wait_until(lambda: executor.step_count)
        client.reset_deliveries(server)
        executor.unblocked.set()
        with pytest.raises(UnavailableError, match="deliveries were reset"):
            await call
        assert await client.call(server, Download(1)) == bytes(1)


@run_async
async def test_server_that_stops_during_a_thread_step_fails_the_call(tmp_path, executor):
    with Network(tmp_path) as network:
        client, server_transport, server = network.start_pair()
        call = client.call(server, Echo(), timeout_seconds=120)
        await wait_until(lambda: executor.step_count)
        server_transport.close()
        executor.unblocked.set()
        with pytest.raises(UnavailableError, match="connection to server/0 failed"):
            await call


@run_async
async def test_preconnect_ignores_a_node_outside_the_roster(tmp_path):
    with Network(tmp_path) as network:
        client, _, _ = network.start_pair()
        unknown = NodeId("unknown", 0)
        client.preconnect(unknown, Lane.NORMAL)
        with pytest.raises(UnavailableError, match="not in the roster"):
            await client.call(unknown, Echo())
