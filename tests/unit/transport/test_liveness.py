import asyncio
import socket
import time
from collections import Counter

import pytest

from consentry.model.identity import NodeId
from consentry.runtime import liveness
from consentry.runtime.liveness import FailureDetector, Health, LoadEstimate
from consentry.transport.hedging import call_member, hedge
from tests.support.transport import Block, Echo, Network, run_async, wait_until


class Pinger:
    """A detector whose pings are answered through a socket, as a peer's would be."""

    def __init__(self):
        self.load = LoadEstimate()
        self.ping_count = 0
        self.is_paused = False
        self.detector = FailureDetector(self._send_ping, self.load)
        self.detector.record_connect(0.0)
        self._reader, self._writer = socket.socketpair()
        asyncio.get_running_loop().add_reader(self._reader.fileno(), self._read_pong)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        asyncio.get_running_loop().remove_reader(self._reader.fileno())
        self._reader.close()
        self._writer.close()

    def send_pong(self):
        self._writer.send(b"x")

    def _send_ping(self):
        self.ping_count += 1
        if not self.is_paused:
            self.send_pong()

    def _read_pong(self):
        self._reader.recv(1)
        self.detector.record_receive()
        self.detector.record_pong()


@run_async
async def test_pings_are_sent_only_while_someone_watches():
    with Pinger() as peer:
        await asyncio.sleep(0.1)
        assert peer.ping_count == 0
        watch = asyncio.create_task(peer.detector.wait_until_silent())
        await wait_until(lambda: peer.ping_count >= 3)
        assert watch.cancel()
        await asyncio.wait([watch])
        ping_count = peer.ping_count
        await asyncio.sleep(0.2)
        assert peer.ping_count == ping_count


@run_async
async def test_paused_peer_gets_one_ping_and_is_cleared_by_its_answer():
    with Pinger() as peer:
        peer.is_paused = True
        await asyncio.gather(*(peer.detector.wait_until_silent() for _ in range(100)))
        peer.detector.probe_for_recovery()
        assert (peer.detector.is_suspected, peer.ping_count) == (True, 1)
        peer.send_pong()
        await wait_until(lambda: not peer.detector.is_suspected)


@run_async
async def test_silent_peer_is_not_suspected_within_30_milliseconds():
    with Pinger() as peer:
        peer.is_paused = True
        start_time = time.monotonic()
        await peer.detector.wait_until_silent()
        assert time.monotonic() - start_time >= 0.03  # CPU contention only lengthens the wait.


@run_async
async def test_first_ping_is_delayed_under_load_but_not_by_later_watches():
    with Pinger() as peer:
        peer.is_paused = True
        peer.load.delay.add_sample(0.4, time.monotonic())
        watch = asyncio.create_task(peer.detector.wait_until_silent())
        await asyncio.sleep(0)
        assert peer.ping_count == 0
        later_watches = []
        while not watch.done():
            peer.load.delay.add_sample(0.1, time.monotonic())
            later_watches.append(asyncio.create_task(peer.detector.wait_until_silent()))
            await asyncio.sleep(0.01)
        await asyncio.gather(*later_watches)
        assert (peer.detector.is_suspected, peer.ping_count) == (True, 1)


@run_async
async def test_local_stall_is_not_blamed_on_the_peer():
    with Pinger() as peer:
        watch = asyncio.create_task(peer.detector.wait_until_silent())
        await asyncio.sleep(0)
        assert peer.ping_count == 1
        time.sleep(liveness.SLACK_SECONDS_MAX + 0.1)
        await asyncio.sleep(0.05)
        assert not watch.done()


@run_async
async def test_call_member_avoids_a_paused_node_and_a_stopped_one_until_they_return(tmp_path):
    with Network(tmp_path) as network:
        (client_node,) = network.add_member("client")
        network.add_member("bank", 3)
        client = network.start_node(client_node)
        paused, stopped, live = order = client.rank_nodes("bank")
        network.start_node(live)
        # The kernel completes TCP handshakes for a listener whose process does not run.
        with socket.create_server(("127.0.0.1", network.get_port(paused))):
            assert await call_member(client, "bank", Echo(b"x"), timeout_seconds=600) == b"x"
            assert client.rank_nodes("bank") == [live, paused, stopped]
        network.start_node(paused)
        network.start_node(stopped)
        await wait_until(lambda: client.rank_nodes("bank") == order)


@run_async
async def test_long_request_is_not_repeated_while_pings_are_lost(tmp_path, monkeypatch):
    """A bulk transfer saturates the link into the serving node."""
    with Network(tmp_path) as network:
        (client_node,) = network.add_member("client")
        (node,) = network.add_member("bank")
        network.start_node(node)
        client = network.start_node(client_node)
        await client.call(node, Echo())
        operation = hedge(client, [node, node], lambda _: client.call(node, Block(), 60))
        call = asyncio.create_task(operation)
        await asyncio.sleep(2)
        monkeypatch.setattr(client._links[node].detector, "_send_ping", lambda: None)
        client._links[node].detector.record_failure()  # A false alarm, which a heartbeat ends
        await asyncio.sleep(3)
        assert network.blocked_count == 1
        network.unblocked.set_result(None)
        await call


@run_async
async def test_heartbeats_stop_with_the_last_request(tmp_path):
    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        calls = [client.call(node, Block(), 60) for _ in range(2)]
        await wait_until(lambda: network.blocked_count == 2)
        assert server._server.heartbeats._timer is not None
        network.unblocked.set_result(None)
        await asyncio.gather(*calls)
        assert server._server.heartbeats._timer is None


@run_async
async def test_rank_order(tmp_path):
    with Network(tmp_path) as network:
        nodes = network.add_member("local", 5)
        network.add_member("remote", 5)
        transports = [network.start_node(node) for node in nodes]
        assert [transport.rank_nodes("local")[0] for transport in transports] == nodes
        assert len({transport.rank_nodes("remote")[0] for transport in transports}) == 5
        first_nodes = Counter()
        for key in map(str, range(500)):
            orders = {tuple(transport.rank_nodes("remote", key)) for transport in transports}
            (order,) = orders
            assert sorted(order) == [NodeId("remote", index) for index in range(5)]
            first_nodes[order[0]] += 1
        assert min(first_nodes.values()) > 70


@run_async
async def test_impaired_peer_is_suspected_but_not_silent():
    with Pinger() as peer:
        silence = asyncio.create_task(peer.detector.wait_until_silent())
        suspicion = asyncio.create_task(peer.detector.wait_until_silent(includes_impairment=True))
        await wait_until(lambda: peer.ping_count)
        peer.detector.record_report(Health.IMPAIRED)
        await suspicion
        assert silence.cancel()
        peer.detector.record_report(Health.HEALTHY)
        assert not peer.detector.is_impaired


@run_async
async def test_impairment_of_many_peers_is_taken_for_load():
    load = LoadEstimate()
    detectors = [FailureDetector(lambda: None, load) for _ in range(5)]
    for detector in detectors * 2:
        detector.record_report(Health.IMPAIRED)
    assert not any(detector.is_impaired for detector in detectors)


@pytest.mark.parametrize(("health", "expected_count"), [(Health.BUSY, 1), (Health.IMPAIRED, 2)])
@run_async
async def test_busy_node_is_avoided_but_only_an_impaired_one_is_hedged(
    tmp_path, health, expected_count
):
    with Network(tmp_path) as network:
        (client_node,) = network.add_member("client")
        network.add_member("bank", 3)
        client = network.start_node(client_node)
        nodes = client.rank_nodes("bank")
        first, *_ = map(network.start_node, nodes)
        first._scheduling.get_health = lambda: health
        await client.call(nodes[0], Echo())
        assert client.rank_nodes("bank") == [*nodes[1:], nodes[0]]
        operation = hedge(client, nodes, lambda node: client.call(node, Block(), 60))
        call = asyncio.create_task(operation)
        await wait_until(lambda: network.blocked_count == expected_count)
        await asyncio.sleep(0.6)
        assert network.blocked_count == expected_count
        network.unblocked.set_result(None)
        await call


@run_async
async def test_pongs_carry_the_load_only_within_a_member(tmp_path):
    with Network(tmp_path) as network:
        nodes = [*network.add_member("bank", 3), *network.add_member("other")]
        loaded, sibling, _, outsider = map(network.start_node, nodes)
        loaded.get_local_load = lambda: 300
        await wait_until(lambda: sibling.get_load(nodes[0]) == 300)
        outsider.get_load(nodes[0])
        await wait_until(lambda: outsider._links[nodes[0]].detector._report_time)
        assert outsider.get_load(nodes[0]) == 0
