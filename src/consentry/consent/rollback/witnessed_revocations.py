"""Keeps an encrypted list of a member's revocations at its peers, and restores the lost ones.

Contracts are not listed, because a hold voids all earlier ones. See docs/recovery.md.
"""

import logging
from contextlib import suppress

from msgspec import DecodeError, Struct
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.resources.peers import PeerResources
from consentry.consent.scopes import REVOCATION_GROUP, get_generation
from consentry.ledger.interface import Record
from consentry.ledger.requests import UNRECORDED
from consentry.model.encoding import Tagged, compute_digest, decode, encode
from consentry.model.errors import PermissionDeniedError
from consentry.transport.interface import Request
from consentry.wire.records import (
    AUDIT_TOPIC,
    EventRecord,
    ScopeGeneration,
    ScopeRecord,
    get_scope_prefix,
)
from consentry.wire.signing import Signed, decode_document

LIST_BYTES_MAX = 128 * 1024
# The latest list would not do: a concurrent one may have been read before a revocation.
LIST_COUNT = 4
_PADDING_BYTES = 512  # So that the size rarely shows a change
_ENTRY_GROUP = "witnessed_revocation"

_logger = logging.getLogger(__name__)


class RevocationList(Tagged, frozen=True):
    tag = "RevocationList"
    ciphertext: bytes


class GetRevocationLists(Request[tuple[Signed, ...]], frozen=True):
    """Returns the latest lists of the caller's member."""

    tag = "GetRevocationLists"


class _Entry(Struct, frozen=True, array_like=True):
    target: ScopeGeneration
    user: str
    time: float


def create_entry_records(revocation: Record) -> list[Record]:
    """Return the records that list `revocation`. Store them in the same step."""
    value = decode(revocation.value, ScopeRecord)
    if value.target.scope.kind == "contract":
        return []
    entry = encode(_Entry(value.target, value.user, revocation.time))
    return [Record(f"{_ENTRY_GROUP}/{revocation.key}", entry, revocation.time, _ENTRY_GROUP)]


async def create_entry_closures(
    resources: LedgerResources, current: ScopeGeneration
) -> list[Record]:
    """Return the records that unlist the revocations which precede the generation `current`."""
    records = await resources.ledger.list_open(_ENTRY_GROUP)
    targets = {record.key: decode(record.value, _Entry).target for record in records}
    return [
        resources.create_closure(key)
        for key, target in targets.items()
        if target.scope == current.scope and target.generation < current.generation
    ]


async def create_revocation_list(resources: PeerResources) -> Signed:
    """List the latest revocation of each revoked scope, as far as they fit."""
    records = sorted(await resources.ledger.list_open(_ENTRY_GROUP), key=lambda item: item.key)
    latest = {decode(record.value, _Entry).target.scope: record for record in records}
    values, byte_count = [], 2 * _PADDING_BYTES
    for record in sorted(latest.values(), key=lambda item: item.time, reverse=True):
        if (byte_count := byte_count + len(record.value) + 3) <= LIST_BYTES_MAX:
            values.append(record.value)
    text = encode(values) + b"\x01"
    text += bytes(-len(text) % _PADDING_BYTES)
    nonce = bytes.fromhex(compute_digest(resources.environment.create_id()))[: SecretBox.NONCE_SIZE]
    return resources.signer.sign(RevocationList(bytes(_create_box(resources).encrypt(text, nonce))))


async def restore_revocations(resources: PeerResources, signed: Signed, keeper: str) -> None:
    """Revoke each listed scope whose revocation the ledger lacks.

    The storage key authenticates a list, so no peer can forge one. Its signature is ignored, since
    the signing key may have been revoked or lost, and a list can only make the member refuse more.
    """
    entries = []
    with suppress(PermissionDeniedError, CryptoError, DecodeError):
        text = _create_box(resources).decrypt(decode_document(signed, RevocationList).ciphertext)
        values = decode(text.rstrip(b"\x00")[:-1], list[bytes])
        entries = [decode(value, _Entry) for value in values]
    for entry in entries:
        record = await resources.find_record(entry.target.revocation_key)
        if record is None or record.time != entry.time:  # A later history may reuse the key.
            await _restore_revocation(resources, entry, keeper)


async def list_restored_scopes(resources: LedgerResources, epoch: int) -> tuple[str, ...]:
    records = await resources.ledger.list_open(_get_restored_group(epoch))
    details = (decode(record.value, EventRecord).details for record in records)
    return tuple(sorted({item["scope"] for item in details}))


async def _restore_revocation(resources: LedgerResources, entry: _Entry, keeper: str) -> None:
    """Revoke the current generation, which the guards of later approvals name."""
    ledger, scope = resources.ledger, entry.target.scope
    event_key = f"event/revocation_restored.{compute_digest(entry)[:32]}"
    prefix = get_scope_prefix(scope)

    async def create_revocation() -> Record:
        last = (await ledger.read_last([prefix])).get(prefix)
        target, is_revoked = get_generation(scope, last)
        # An officer may have reinstated the scope since it was restored.
        if last is not None and (is_revoked or await resources.find_record(event_key)):
            return last
        value = ScopeRecord(target, entry.user, "restored from a witness")
        return resources.create_record(
            target.revocation_key, value, group=REVOCATION_GROUP, topic=AUDIT_TOPIC
        )

    if await resources.find_record(event_key) is None:
        record = await UNRECORDED.commit_record(ledger, create_revocation)
        details = {"scope": str(scope), "revoked_at": entry.time, "witness": keeper}
        event = EventRecord("revocation_restored", entry.user, details)
        await resources.hold.refresh()
        group = _get_restored_group(resources.hold.epoch)
        event_record = resources.create_record(event_key, event, group=group, topic=AUDIT_TOPIC)
        entries = create_entry_records(record) if record.group == REVOCATION_GROUP else []
        await ledger.append([record, *entries, event_record])
        _logger.warning("restored the revocation of %s, which %s had witnessed", scope, keeper)


def _get_restored_group(epoch: int) -> str:
    return f"restored_revocation.{epoch}"


def _create_box(resources: PeerResources) -> SecretBox:
    return SecretBox(resources.signer.derive_lasting_key(b"revocation list"))
