"""The reasons are read from error texts, so these tests obtain the errors from real connections."""

import pytest

from consentry.escrow.waits import get_wait_reason
from consentry.model.errors import UnavailableError
from consentry.transport import framing
from tests.support.transport import Echo, Network, run_async


async def find_wait_reason(transport, node):
    with pytest.raises(UnavailableError) as exception_info:
        await transport.call(node, Echo())
    return get_wait_reason(exception_info.value)


@run_async
async def test_other_protocol_version_is_named(tmp_path, monkeypatch):
    encode_frame = framing.encode_frame

    def encode_old_hello(kind, number, *fields):
        return encode_frame(kind, 1 if kind == framing.HELLO else number, *fields)

    monkeypatch.setattr(framing, "encode_frame", encode_old_hello)
    with Network(tmp_path) as network:
        (caller,), (callee,) = map(network.add_member, "ab")
        network.start_node(callee)
        assert await find_wait_reason(network.start_node(caller), callee) == "version"


@run_async
async def test_stopped_node_is_an_outage(tmp_path):
    with Network(tmp_path) as network:
        (caller,), (callee,) = map(network.add_member, "ab")
        network.start_node(callee).close()
        assert await find_wait_reason(network.start_node(caller), callee) == "outage"
