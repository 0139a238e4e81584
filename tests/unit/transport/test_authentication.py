import asyncio
import ssl
from datetime import timedelta

import pytest

from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.transport import framing, inbound
from consentry.transport.interface import Lane
from consentry.wire.versions import SUPPORTED_VERSIONS
from tests.support.transport import (
    Block,
    Echo,
    Identify,
    Network,
    run_async,
    wait_until,
)

HELLO = framing.encode_hello(SUPPORTED_VERSIONS, bytes([Lane.NORMAL]))
ECHO = framing.encode_frame(framing.REQUEST, 7, b"Echo", b"\x80")


async def exchange_bytes(network, node, data, context, server_name):
    """Send `data`, and return the frame kinds that arrive before the connection is reset."""
    received = b""
    try:
        reader, writer = await asyncio.open_connection(
            "127.0.0.1", network.get_port(node), ssl=context, server_hostname=server_name
        )
        writer.write(data)
        while chunk := await reader.read(4096):
            received += chunk
    except OSError:
        pass
    return [frame[0] for frame in framing.FrameDecoder().feed(received)]


@run_async
async def test_authorities_with_equal_subjects_identify_their_own_members(tmp_path):
    with Network(tmp_path) as network:
        nodes = [network.add_member(name, 3, subject="same")[2] for name in ("a", "b", "c")]
        transports = {node: network.start_node(node) for node in nodes}
        for caller, transport in transports.items():
            for callee in nodes:
                assert await transport.call(callee, Identify()) == caller


@run_async
async def test_copied_subject_does_not_shadow_a_root_in_the_shared_context(tmp_path):
    with Network(tmp_path) as network:
        subjects = {"copy": "b", "a": "a", "b": "b", "c": "c"}
        nodes = [network.add_member(name, subject=subjects[name])[0] for name in subjects]
        transports = {node: network.start_node(node) for node in nodes}
        for caller, transport in transports.items():
            for callee in nodes:
                assert await transport.call(callee, Identify()) == caller
        get_context = network.create_identity(nodes[1]).get_client_context
        assert get_context("c") is get_context("b") is not get_context("copy")


@run_async
async def test_node_sends_another_member_no_root_certificate(tmp_path):
    with Network(tmp_path) as network:
        (node, sibling), (other,) = network.add_member("bank", 2), network.add_member("other")
        network.start_node(node)
        await network.start_node(sibling).call(node, Echo())
        identity = network.create_identity(other)
        _, writer = await asyncio.open_connection(
            "127.0.0.1",
            network.get_port(node),
            ssl=identity.get_client_context("bank"),
            server_hostname=identity.server_name,
        )
        assert len(writer.get_extra_info("ssl_object")._sslobj.get_unverified_chain()) == 1
        writer.transport.abort()


@pytest.mark.parametrize("is_impostor_the_server", [False, True])
@run_async
async def test_root_in_the_shared_context_vouches_only_for_its_member(
    tmp_path, is_impostor_the_server
):
    with Network(tmp_path) as network:
        (node,), (other,), (claimed,) = map(network.add_member, ("bank", "other", "claimed"))
        transport, other_transport = network.start_node(node), network.start_node(other)
        await asyncio.gather(transport.call(other, Echo()), other_transport.call(node, Echo()))
        impostor = network.start_node(claimed, issuer="other")
        if is_impostor_the_server:
            with pytest.raises(
                UnavailableError, match="expected node claimed/0, but reached other"
            ):
                await transport.call(claimed, Block())
            assert network.blocked_count == 0
        else:
            assert await impostor.call(node, Identify()) == other


@pytest.mark.parametrize(
    "certificate_options",
    [
        pytest.param({"issuer": "other"}, id="issued_by_another_member"),
        pytest.param({"index": 3}, id="index_out_of_range"),
        pytest.param({"validity": timedelta(hours=-1)}, id="expired"),
    ],
)
@run_async
async def test_server_refuses_a_client_certificate(tmp_path, certificate_options):
    with Network(tmp_path) as network:
        network.add_member("other", subject="client")
        client_node = network.add_member("client", 3)[0]
        (node,) = network.add_member("server")
        network.start_node(node)
        with pytest.raises(UnavailableError, match="connection to server/0 failed"):
            await network.start_node(client_node, **certificate_options).call(node, Block())
        assert network.blocked_count == 0


@pytest.mark.parametrize(
    ("certificate_options", "expected_message"),
    [
        pytest.param({"issuer": "other"}, "certificate verify failed", id="another_member"),
        pytest.param({"index": 1}, "expected node server/0, but reached server/1", id="other_node"),
    ],
)
@run_async
async def test_client_sends_nothing_to_the_wrong_server(
    tmp_path, certificate_options, expected_message
):
    with Network(tmp_path) as network:
        network.add_member("other", subject="server")
        (client_node,) = network.add_member("client")
        node = network.add_member("server", 3)[0]
        network.start_node(node, **certificate_options)
        with pytest.raises(UnavailableError, match=expected_message):
            await network.start_node(client_node).call(node, Block())
        assert network.blocked_count == 0


@pytest.mark.parametrize("defect", ["no_certificate", "tls_1_2", "no_server_name"])
@run_async
async def test_server_refuses_a_misconfigured_client(tmp_path, defect):
    with Network(tmp_path) as network:
        _, _, node = network.start_pair()
        identity = network.create_identity(NodeId("client", 0))
        context = identity.get_client_context("server")
        if defect == "no_certificate":
            context = ssl.create_default_context(cadata=network.members["server"].ca_certificate)
            context.check_hostname = False
        if defect == "tls_1_2":
            context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
        server_name = "" if defect == "no_server_name" else identity.server_name
        assert await exchange_bytes(network, node, HELLO + ECHO, context, server_name) == []


@pytest.mark.parametrize(
    "data",
    [
        pytest.param(ECHO, id="no_hello"),
        pytest.param(framing.encode_frame(framing.HELLO, 1, b"", b"\x01") + ECHO, id="version_1"),
        pytest.param(HELLO[:-1] + b"\x09" + ECHO, id="bad_lane"),
        pytest.param(HELLO + HELLO + ECHO, id="second_hello"),
        pytest.param(HELLO + b"\xff" * 14, id="oversized_frame"),
    ],
)
@run_async
async def test_protocol_violation_resets_only_that_connection(tmp_path, data):
    with Network(tmp_path) as network:
        client, _, node = network.start_pair()
        identity = network.create_identity(NodeId("client", 0))
        context = identity.get_client_context("server")
        kinds = await exchange_bytes(network, node, data, context, identity.server_name)
        assert framing.RESPONSE not in kinds
        assert await client.call(node, Echo(b"x")) == b"x"


@run_async
async def test_idle_handshakes_do_not_lock_out_members(tmp_path, monkeypatch):
    monkeypatch.setattr(inbound, "HANDSHAKE_COUNT_MAX", 4)
    with Network(tmp_path) as network:
        client, _, node = network.start_pair()
        port = network.get_port(node)
        streams = [await asyncio.open_connection("127.0.0.1", port) for _ in range(4)]
        assert await client.call(node, Echo(b"x")) == b"x"
        with pytest.raises(ConnectionResetError):
            await streams[0][0].read()


@run_async
async def test_roster_change_applies_to_open_connections(tmp_path):
    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        calls = [client.call(node, Block(), 60), server.call(NodeId("client", 0), Block(), 60)]
        await wait_until(lambda: network.blocked_count == 2)
        network.rosters[node].replace_members([network.members["server"]])
        for call in calls:
            with pytest.raises(UnavailableError, match="failed"):
                await call
        with pytest.raises(UnavailableError, match="unknown ca"):
            await client.call(node, Echo())
        with pytest.raises(UnavailableError, match="client/0 is not in the roster"):
            await server.call(NodeId("client", 0), Echo())
        network.rosters[node].replace_members(network.members.values())
        assert await client.call(node, Echo(b"x")) == b"x"
