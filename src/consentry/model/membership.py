"""Member files, and the roster as the HTTP API presents it."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from consentry.model.encoding import compute_digest
from consentry.model.errors import InvalidRequestError
from consentry.model.files import read_versioned_file, write_versioned_file
from consentry.model.identity import MemberInfo

MEMBER_FILE_BYTES_MAX = 16 * 1024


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


def compute_member_fingerprint(member: MemberInfo) -> str:
    """Return a SHA-256 that covers the name, authority, signing key and addresses of `member`."""
    return compute_digest(member)


def read_member_file(path: Path) -> MemberInfo:
    if path.stat().st_size > MEMBER_FILE_BYTES_MAX:
        raise InvalidRequestError(f"{path} is no member file: over {MEMBER_FILE_BYTES_MAX} bytes")
    return read_versioned_file(path, MemberInfo)


def write_member_file(path: Path, member: MemberInfo) -> None:
    write_versioned_file(path, member, mode=0o644)
