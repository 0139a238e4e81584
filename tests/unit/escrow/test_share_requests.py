"""A share request follows from a key check's outcome, so a fence must make it unreadable."""

import asyncio
from unittest.mock import AsyncMock, Mock

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from consentry.consent.messages import REQUEST_NONCE, EncryptedRequest, InputRequest, ReleaseRequest
from consentry.escrow.stages import shares
from consentry.model.encoding import decode
from consentry.model.identity import NodeId


def test_share_request_is_encrypted_with_a_key_of_the_owner(monkeypatch):
    secret, expected = bytes(range(32)), InputRequest("accounts", is_repeatable=True)
    resources, execution = Mock(), Mock()
    resources.transport.rank_nodes.return_value = [NodeId("bank_01", 0)]
    resources.transport.call = AsyncMock(return_value=Mock(key_id="key", secret=secret))
    execution.held.permit_set = "permits"
    execution.workspace.pull = AsyncMock(return_value=Mock(estimates=(), parts=["part"]))

    async def pull_stream(inputs, unannounced_bytes_max, pull_inputs):
        return await pull_inputs(inputs, unannounced_bytes_max)

    async def pull_from_owner(resources, nodes, pull_from_node):
        return await pull_from_node(nodes[0], asyncio.Event())

    monkeypatch.setattr(shares, "CellPuller", lambda *_: Mock(pull_stream=pull_stream))
    monkeypatch.setattr(shares, "pull_from_owner", pull_from_owner)
    source = Mock(
        owner="bank_01", node_index=0, fragment_name="accounts", part_range=expected.part_range
    )
    asyncio.run(shares.ShareLoader(resources, Mock(), execution, Mock())._pull_source(source))

    payload = execution.workspace.pull.call_args.args[1]
    assert b"accounts" not in payload
    ciphertext = decode(payload, EncryptedRequest).ciphertext
    plaintext = AESGCM(secret).decrypt(REQUEST_NONCE, ciphertext, None)
    assert decode(plaintext, tuple[ReleaseRequest, bytes])[0].inputs == (expected,)
