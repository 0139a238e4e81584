"""Encrypts the requests that depend on other owners' rows. See `owner/request_keys.py`."""

import asyncio

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from consentry.consent.messages import (
    REQUEST_NONCE,
    CreateRequestKey,
    EncryptedRequest,
    ReleaseRequest,
)
from consentry.model.encoding import encode
from consentry.model.identity import NodeId
from consentry.transport.interface import Transport
from consentry.wire.retention import OFFER_BYTES_MAX

_STALL_SECONDS = 2.0
_KEY_TIMEOUT_SECONDS = 30.0
_PADDED_BUCKETS_BYTES = 1024  # So that the length reveals neither the bucket count nor the layout


async def encrypt_request(
    transport: Transport, node: NodeId, request: ReleaseRequest, stalled: asyncio.Event
) -> bytes:
    """Return the payload of one pull from `node`. `stalled` is as for `Workspace.pull`."""

    async def report_stall() -> None:
        await asyncio.sleep(_STALL_SECONDS)
        await transport.wait_until_silent(node)  # A node that answers pings is only busy.
        stalled.set()

    watch = asyncio.create_task(report_stall())
    try:
        key = await transport.call(node, CreateRequestKey(request.permit_set), _KEY_TIMEOUT_SECONDS)
    finally:
        watch.cancel()
    stalled.clear()
    padded_bytes = _PADDED_BUCKETS_BYTES + (0 if request.offers is None else OFFER_BYTES_MAX)
    padding = bytes(padded_bytes - len(encode((request.buckets, request.offers))))
    ciphertext = AESGCM(key.secret).encrypt(REQUEST_NONCE, encode((request, padding)), None)
    return encode(EncryptedRequest(key.key_id, ciphertext))
