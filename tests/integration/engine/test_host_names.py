"""Host names with several addresses, and names whose DNS server is silent."""

import asyncio
import socket
import threading

import pytest
from msgspec.structs import replace

from consentry.model.encoding import encode
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeAddress
from consentry.transport.addresses import split_address
from tests.support.engine import create_scan, open_workspace, wait_until
from tests.support.transport import Echo, Network, run_async

SCAN = encode(create_scan("SELECT 1 AS n"))


@pytest.fixture
def silent_lookups(monkeypatch):
    """Resolve "dual.test" to both loopback addresses. Return the lookups that get no answer."""
    get_addresses, lookups, finished = socket.getaddrinfo, [], threading.Event()

    def resolve_name(host, port, family=0, type=0, proto=0, flags=0):
        if flags & socket.AI_NUMERICHOST or not host.endswith(".test"):
            # The flag keeps every other name from the machine's resolver.
            return get_addresses(host, port, family, type, proto, flags | socket.AI_NUMERICHOST)
        if host == "dual.test":
            return [get_addresses(name, port, type=type)[0] for name in ("::1", "127.0.0.1")]
        lookups.append(host)
        finished.wait()
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    yield lookups
    finished.set()


def rename_host(info, host):
    addresses = (f"{host}:{split_address(node.data_address)[1]}" for node in info.nodes)
    return replace(info, nodes=tuple(NodeAddress(address, address) for address in addresses))


def test_stream_reaches_a_node_at_the_second_address_of_its_name(run_scenario, silent_lookups):
    @run_scenario()
    async def _(escrow, owner):
        roster = escrow.environment.roster
        roster.replace_members([rename_host(info, "dual.test") for info in roster])
        async with open_workspace(escrow) as workspace:
            assert (await workspace.pull(owner.node, SCAN)).parts[0].byte_count > 0


@run_async
async def test_calls_do_not_wait_for_the_lookups_of_other_names(tmp_path, silent_lookups):
    with Network(tmp_path) as network:
        client, _, server_node = network.start_pair()
        silent_nodes = [network.add_member(f"silent_{index}")[0] for index in range(40)]
        hosts = {node.member: f"{node.member}.test" for node in silent_nodes}
        [client_roster] = [item for node, item in network.rosters.items() if node != server_node]
        client_roster.replace_members(
            [
                rename_host(item, hosts.get(name, "dual.test"))
                for name, item in network.members.items()
            ]
        )
        calls = [client.call(node, Echo()) for node in silent_nodes]
        await wait_until(lambda: len(silent_lookups) == len(silent_nodes), 10)
        assert await client.call(server_node, Echo(b"data")) == b"data"
        assert not any(call.done() for call in calls)
        client.close()
        errors = await asyncio.gather(*calls, return_exceptions=True)
        assert all(isinstance(error, UnavailableError) for error in errors)
