import asyncio
import random

import pytest

from consentry.model.errors import (
    InvalidRequestError,
    OverloadedError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.transport import dispatch, framing
from consentry.transport.interface import Lane, Request
from tests.support.transport import (
    Block,
    Download,
    Echo,
    Identify,
    Network,
    run_async,
    wait_until,
)

CLIENT = NodeId("client", 0)


class Custom(Request[int], frozen=True):
    tag = "Custom"
    number: int = 0


class Internal(Request[str], frozen=True):
    tag = "Internal"
    is_internal = True


class Urgent(Request[str], frozen=True):
    tag = "Urgent"
    lane = Lane.URGENT


@run_async
async def test_concurrent_calls_of_mixed_sizes_get_their_own_responses(tmp_path):
    generator = random.Random(1)
    payloads = [generator.randbytes(int(2 ** generator.uniform(0, 21))) for _ in range(300)]
    with Network(tmp_path) as network:
        client, _, node = network.start_pair()
        assert await asyncio.gather(*(client.call(node, Echo(p)) for p in payloads)) == payloads


@run_async
async def test_payload_limit(tmp_path):
    with Network(tmp_path) as network:
        client, _, node = network.start_pair()
        largest = bytes(framing.PAYLOAD_BYTES_MAX - 32)
        assert await client.call(node, Echo(largest)) == largest
        with pytest.raises(InvalidRequestError, match="the limit is 33554432"):
            await client.call(node, Echo(bytes(framing.PAYLOAD_BYTES_MAX)))
        with pytest.raises(UnavailableError, match="internal error in the response"):
            await client.call(node, Download(framing.PAYLOAD_BYTES_MAX))


@pytest.mark.parametrize("is_local", [False, True])
@run_async
async def test_handler_errors_reach_the_caller_without_unexpected_text(tmp_path, is_local):
    async def handle(peer, request):
        if request.number:
            raise RefusedError(RefusalReason.REVOKED, "server", "the contract is revoked")
        raise KeyError("account 12345")

    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        server.register(Custom, handle)
        caller = server if is_local else client
        with pytest.raises(RefusedError) as refusal:
            await caller.call(node, Custom(1))
        assert (refusal.value.reason, refusal.value.member) == (RefusalReason.REVOKED, "server")
        with pytest.raises(UnavailableError, match=r"^internal error in the Custom handler$"):
            await caller.call(node, Custom(0))


@pytest.mark.parametrize("is_local", [False, True])
@run_async
async def test_timeout_fails_only_its_call_and_does_not_cancel_the_handler(tmp_path, is_local):
    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        caller = server if is_local else client
        long_call = caller.call(node, Block(), 60)
        with pytest.raises(UnavailableError, match="Block call to server/0 timed out"):
            await caller.call(node, Block(), 0.02)
        caller.call(node, Block()).cancel()
        await wait_until(lambda: network.blocked_count == 3)
        network.unblocked.set_result(None)
        assert await long_call is None


@run_async
async def test_malformed_and_unknown_messages_keep_the_connection_usable(tmp_path):
    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        with pytest.raises(UnavailableError, match="'Custom' is not served"):
            await client.call(node, Custom())
        server.register(Custom, lambda peer, request: "not an integer")
        with pytest.raises(InvalidRequestError, match="malformed Custom request"):
            await client.call(node, Custom("not an integer"))
        with pytest.raises(UnavailableError, match="malformed response to Custom"):
            await client.call(node, Custom())
        assert await client.call(node, Echo(b"x")) == b"x"


@run_async
async def test_internal_request_is_refused_to_other_members(tmp_path):
    with Network(tmp_path) as network:
        first, second = network.add_member("bank", 3)[:2]
        (outsider,) = network.add_member("other")
        network.start_node(first).register(Internal, lambda peer, request: "secret")
        assert await network.start_node(second).call(first, Internal()) == "secret"
        with pytest.raises(PermissionDeniedError, match="internal to bank"):
            await network.start_node(outsider).call(first, Internal())


@run_async
async def test_in_flight_limit_is_per_member_and_spares_urgent_requests(tmp_path):
    with Network(tmp_path) as network:
        (other,) = network.add_member("other")
        client, server, node = network.start_pair()
        server.register(Urgent, lambda peer, request: "served")
        calls = [client.call(node, Block()) for _ in range(dispatch.REQUESTS_PER_MEMBER_MAX)]
        with pytest.raises(OverloadedError, match="client has 4096 requests"):
            await client.call(node, Echo())
        assert await client.call(node, Urgent()) == "served"
        assert await network.start_node(other).call(node, Echo(b"x")) == b"x"
        network.unblocked.set_result(None)
        await asyncio.gather(*calls)
        assert await client.call(node, Echo(b"x")) == b"x"


@run_async
async def test_urgent_request_overtakes_queued_requests(tmp_path):
    order = []
    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        server.register(Custom, lambda peer, request: order.append("normal") or 0)
        server.register(Urgent, lambda peer, request: order.append("urgent") or "")
        await asyncio.gather(client.call(node, Custom()), client.call(node, Urgent()))
    assert order == ["urgent", "normal"]


@run_async
async def test_send_queue_to_an_unresponsive_node_is_bounded(tmp_path):
    with Network(tmp_path) as network:
        client, _, node = network.start_pair()
        calls = [client.call(node, Echo(bytes(30_000_000))) for _ in range(4)]
        with pytest.raises(OverloadedError, match="queued for server/0"):
            await calls[-1]


@run_async
async def test_calls_fail_when_the_server_stops_and_succeed_after_its_restart(tmp_path):
    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        call = client.call(node, Block(), 60)
        await wait_until(lambda: network.blocked_count)
        server.close()
        with pytest.raises(UnavailableError, match="connection to server/0 failed"):
            await call
        with pytest.raises(UnavailableError, match="Connection refused"):
            await client.call(node, Echo())
        network.start_node(node)
        assert await client.call(node, Identify()) == CLIENT


@run_async
async def test_reset_at_the_sender_discards_a_queued_response(tmp_path):
    class Chunk(Request[bytes], frozen=True):
        tag = "Chunk"
        lane = Lane.DELIVERY

    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        response = asyncio.get_running_loop().create_future()

        def handle_chunk(peer, request):
            response.set_result(b"rows")
            # Runs after the response is queued, and before the connection's next write.
            asyncio.get_running_loop().call_soon(
                response.add_done_callback, lambda _: server.reset_deliveries(CLIENT)
            )
            return response

        server.register(Chunk, handle_chunk)
        other_lane_call = client.call(node, Block())
        with pytest.raises(UnavailableError, match="reset by peer"):
            await client.call(node, Chunk())
        network.unblocked.set_result(None)
        assert await other_lane_call is None
        assert await client.call(node, Download(3)) == bytes(3)


@run_async
async def test_reset_at_the_caller_discards_a_queued_request(tmp_path):
    class Chunk(Request[None], frozen=True):
        tag = "Chunk"
        lane = Lane.DELIVERY
        index: int

    served = []
    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        server.register(Chunk, lambda peer, request: served.append(request.index))
        await client.call(node, Chunk(0))
        call = client.call(node, Chunk(1))
        client.reset_deliveries(node)
        with pytest.raises(UnavailableError, match="deliveries were reset"):
            await call
        await client.call(node, Chunk(2))
    assert served == [0, 2]


@run_async
async def test_reset_that_arrives_together_with_bytes_fails_the_call(tmp_path):
    with Network(tmp_path) as network:
        client, server, node = network.start_pair()
        call = client.call(node, Block(), timeout_seconds=120)
        await wait_until(lambda: network.blocked_count == 1)
        (connection,) = server._server._connections.values()
        connection.send(framing.encode_frame(framing.HEARTBEAT))
        connection.flush()
        connection.abort("the test resets it")
        with pytest.raises(UnavailableError, match="Connection reset"):
            await call
