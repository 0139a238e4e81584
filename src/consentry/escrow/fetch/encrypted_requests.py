"""Encrypts the requests that depend on other owners' rows. See `owner/request_keys.py`."""

import asyncio
from collections.abc import Iterable

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from consentry.consent.messages import (
    REQUEST_NONCE,
    CreateRequestKey,
    EncryptedRequest,
    ReleaseRequest,
)
from consentry.consent.permits.attempts import HeldAttempt
from consentry.model.encoding import encode
from consentry.model.identity import NodeId
from consentry.transport.interface import Transport
from consentry.wire.retention import OFFER_BYTES_MAX

_STALL_SECONDS = 2.0
_KEY_TIMEOUT_SECONDS = 30.0
_PREFETCHED_KEY_SECONDS = 15.0  # Half of the time for which the owner keeps it
_PADDED_BUCKETS_BYTES = 1024  # So that the length reveals neither the bucket count nor the layout


def prefetch_request_keys(transport: Transport, held: HeldAttempt, owners: Iterable[str]) -> None:
    """Ask each of `owners` for a key now, so that its first encrypted request need not wait."""
    request, now = CreateRequestKey(encode(held.permit_set)), asyncio.get_running_loop().time()
    for node in (held.approvers[owner] for owner in owners):
        call = asyncio.ensure_future(transport.call(node, request, _KEY_TIMEOUT_SECONDS))
        held.request_keys[node] = now + _PREFETCHED_KEY_SECONDS, call


async def encrypt_request(
    transport: Transport,
    held: HeldAttempt,
    node: NodeId,
    request: ReleaseRequest,
    stalled: asyncio.Event,
) -> bytes:
    """Return the payload of one pull from `node`. `stalled` is as for `Workspace.pull`."""

    async def report_stall() -> None:
        await asyncio.sleep(_STALL_SECONDS)
        await transport.wait_until_silent(node)  # A node that answers pings is only busy.
        stalled.set()

    expires_at, prefetch = held.request_keys.pop(node, (0.0, None))
    call = (
        prefetch
        if prefetch is not None and asyncio.get_running_loop().time() < expires_at
        else transport.call(node, CreateRequestKey(request.permit_set), _KEY_TIMEOUT_SECONDS)
    )
    watch = asyncio.create_task(report_stall())
    try:
        key = await call
    finally:
        watch.cancel()
    stalled.clear()
    padded_bytes = _PADDED_BUCKETS_BYTES + (0 if request.offers is None else OFFER_BYTES_MAX)
    padding = bytes(padded_bytes - len(encode((request.buckets, request.offers))))
    ciphertext = AESGCM(key.secret).encrypt(REQUEST_NONCE, encode((request, padding)), None)
    return encode(EncryptedRequest(key.key_id, ciphertext))
