"""Member files, and the roster as the HTTP API presents it."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from consentry.model.encoding import compute_digest, encode
from consentry.model.errors import ConflictError, InvalidRequestError, PermissionDeniedError
from consentry.model.files import read_versioned_file, write_versioned_file
from consentry.model.identity import MemberInfo, NodeKey, Roster

MEMBER_FILE_BYTES_MAX = 64 * 1024
KEY_COUNT_MAX = 200  # In one member's document


class RosterEntry(Struct, frozen=True):
    """A member and its fingerprint. In a request, the fingerprint that the operator verified."""

    member: MemberInfo
    fingerprint: str


class UnconfirmedPermit(Struct, frozen=True):
    """A permit of an attempt that involves a removed member, and may still be running."""

    kind: str  # "execution" or "delivery"
    contract_id: str
    run_id: str
    holder: str
    attempt_id: str
    recipient: str | None = None  # Delivery only: "<member>/<user>"


class AbandonRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """An officer's decision that no revocation waits for these deliveries to removed members."""

    # Each is an attempt's id, or at least its first 8 digits.
    attempt_ids: Annotated[
        tuple[Annotated[str, Meta(pattern="^[0-9a-f]{8,64}$")], ...],
        Meta(min_length=1, max_length=1000),
    ]
    reason: Annotated[str, Meta(min_length=1, max_length=1000)]


class RosterView(Struct, frozen=True):
    version: int
    entries: tuple[RosterEntry, ...]
    unconfirmed_permits: tuple[UnconfirmedPermit, ...] = ()  # Only in the reply to a removal


class RosterChange(Struct, frozen=True, forbid_unknown_fields=True):
    """A change to the roster version `expected_version`. Repeating it has no further effect."""

    expected_version: int
    add: tuple[RosterEntry, ...] = ()
    remove: tuple[str, ...] = ()


class RecoveryOverride(Struct, frozen=True, forbid_unknown_fields=True):
    """An operator's decision to end a recovery wait, which voids the member's approvals."""

    reason: Annotated[str, Meta(min_length=1, max_length=1000)]


class LostNodes(Struct, frozen=True, forbid_unknown_fields=True):
    """An operator's declaration that the disks of the nodes `indexes` are lost."""

    indexes: Annotated[tuple[int, ...], Meta(min_length=1, max_length=2)]
    reason: Annotated[str, Meta(min_length=1, max_length=1000)]


class KeyStatus(Struct, frozen=True):
    document: MemberInfo
    unconfirmed_members: tuple[str, ...]  # They may still accept keys that `document` has ended
    # Of this member and by its root, but with keys or ends of keys that `document` lacks
    diverged_documents: tuple[MemberInfo, ...] = ()
    may_be_outdated: bool = False  # A restore may have lost later versions, which peers have


class SealedCredentials(Struct, frozen=True, forbid_unknown_fields=True):
    """A node's new keys, encrypted for several keys that it may have now."""

    ciphertexts: Annotated[tuple[bytes, ...], Meta(max_length=KEY_COUNT_MAX)]


def encode_for_signature(document: MemberInfo) -> bytes:
    return b"consentry/1/MemberInfo/" + encode(replace(document, signature=b""))


def verify_member_document(document: MemberInfo, trusted: MemberInfo) -> None:
    """Raise `PermissionDeniedError` unless `document` is of the member `trusted`, by its root."""
    from cryptography import x509  # Several megabytes, which most clients do not need
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives import hashes
    from cryptography.hazmat.primitives.asymmetric import ec

    identities = {(item.name, item.ca_certificate, item.verify_key) for item in (document, trusted)}
    root = x509.load_pem_x509_certificate(trusted.ca_certificate.encode()).public_key()
    with suppress(InvalidSignature):
        if len(identities) == 1 and isinstance(root, ec.EllipticCurvePublicKey):
            message = encode_for_signature(document)
            return root.verify(document.signature, message, ec.ECDSA(hashes.SHA256()))
    raise PermissionDeniedError(f"the root of {trusted.name} has not signed this document")


def verify_successor(document: MemberInfo, current: MemberInfo) -> None:
    """Check that a running node may adopt `document` for its own member."""
    verify_member_document(document, current)
    if len(document.nodes) != len(current.nodes):
        raise ConflictError(
            f"the document has {len(document.nodes)} node(s), but this node is one of "
            f"{len(current.nodes)}; only `consentry member resize` changes that"
        )
    if document.version > current.version:
        check_not_diverged(document, current)


def is_successor(document: MemberInfo, previous: MemberInfo) -> bool:
    """Return whether `document` is `previous`, or is later and keeps its keys and their ends.

    A root that signs from a restored `identity.json` produces later versions that do not.
    """
    if document.version <= previous.version:
        return document == previous or document.version == previous.version == 0
    keys = {(key.key_id, key.index, key.verify_key): key for key in document.list_keys()}
    is_truncated = len(document.keys) >= KEY_COUNT_MAX
    for old_key in previous.list_keys():
        if (key := keys.get((old_key.key_id, old_key.index, old_key.verify_key))) is None:
            if not (is_truncated and old_key.first_version <= document.keys[0].first_version):
                return False
        elif _rank_key_state(key) < _rank_key_state(old_key):
            return False
    return True


def are_diverged(first: MemberInfo, second: MemberInfo) -> bool:
    return not (is_successor(first, second) or is_successor(second, first))


def check_not_diverged(document: MemberInfo, known: MemberInfo) -> None:
    if are_diverged(document, known):
        raise ConflictError(
            f"version {document.version} of the document of {document.name} contradicts its "
            f"recorded version {known.version}. It was signed from an outdated identity.json, "
            f"which `consentry member rotate-keys` at {document.name} repairs"
        )


def merge_keys(documents: Iterable[MemberInfo]) -> tuple[NodeKey, ...]:
    """Return every key of `documents`, oldest first. A key that one of them ends stays ended.

    Of two keys with one id, the one that was created first comes last, so that it verifies.
    """
    keys = sorted((key for item in documents for key in item.list_keys()), key=_rank_key_state)
    merged = {(key.key_id, key.index, key.verify_key): key for key in keys}.values()
    return tuple(sorted(merged, key=lambda k: (k.first_version, k.index, -(k.created_at or 0))))


def retain_expiring_keys(roster: Roster, document: MemberInfo) -> None:
    """Keep `document` if no earlier one has its older keys, which later versions will drop."""

    def retain_document(candidate: MemberInfo, keys: Iterable[NodeKey]) -> None:
        if old_keys := {key.verify_key for key in keys}:
            retained = roster.earlier_documents.setdefault(document.verify_key, [])
            if old_keys.difference(key.verify_key for item in retained for key in item.keys):
                retained.append(candidate)

    previous = roster.last_seen_documents.get(document.verify_key, document)
    roster.last_seen_documents[document.verify_key] = document
    if previous.version < document.version:  # This member may have missed the versions between.
        current_keys = {key.verify_key for key in document.keys}
        retain_document(previous, (k for k in previous.keys if k.verify_key not in current_keys))
    retain_document(document, document.keys[: -KEY_COUNT_MAX // 2])


def _rank_key_state(key: NodeKey) -> tuple[bool, bool]:
    return key.is_revoked, key.end_version is not None


def compute_member_fingerprint(member: MemberInfo) -> str:
    """Return a SHA-256 that covers the whole document `member`."""
    return compute_digest(member)


def read_member_file(path: Path) -> MemberInfo:
    if path.stat().st_size > MEMBER_FILE_BYTES_MAX:
        raise InvalidRequestError(f"{path} is no member file: over {MEMBER_FILE_BYTES_MAX} bytes")
    return read_versioned_file(path, MemberInfo)


def write_member_file(path: Path, member: MemberInfo) -> None:
    write_versioned_file(path, member, mode=0o644)
