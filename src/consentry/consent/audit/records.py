"""Turns the ledger records of the audit trail into the records that auditors see."""

from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec

from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.wire.consent import DeletionReceipt
from consentry.wire.contract import GroupSizeWaiver
from consentry.wire.records import (
    POLICY_PREFIX,
    TARGET_SIZE_PREFIX,
    VOID_PREFIX,
    DecisionRecord,
    EndorsementRecord,
    EventRecord,
    PermitRecord,
    ReleaseClosure,
    ReleaseRecord,
    ScopeRecord,
    get_sequence_number,
    get_void_endorsement_key,
)
from consentry.wire.signing import Signed
from consentry.wire.views import AuditRecord

ENDORSEMENT_PREFIX = "endorsement/"
PERMIT_PREFIX = "permit/"
RELEASE_PREFIX = "release/"

_Fields = dict[str, Any]


def get_closure_key(record: Record) -> str | None:
    """Return the key of the record that says how a release or an endorsement has ended."""
    if record.key.startswith(ENDORSEMENT_PREFIX):
        return get_void_endorsement_key(record.key)
    return CLOSED_PREFIX + record.key if record.key.startswith(RELEASE_PREFIX) else None


def create_audit_record(record: Record, closure: Record | None) -> AuditRecord:
    """`closure` is the record under `get_closure_key`, if it exists."""
    read_fields = next(reader for prefix, _, reader in _READERS if record.key.startswith(prefix))
    fields = {"contract_id": record.subject or None, **read_fields(record)}
    if closure is not None and record.key.startswith(ENDORSEMENT_PREFIX):
        fields["kind"] = "void_endorsement"
        fields["details"] |= {"message": decode(closure.value, str), "closed_at": closure.time}
    elif closure is not None:
        outcome = decode(closure.value, ReleaseClosure)
        fields["byte_count"] = outcome.byte_count
        fields["details"] |= {"is_complete": outcome.is_complete, "closed_at": closure.time}
        if outcome.overhead_byte_count:
            fields["details"]["overhead_byte_count"] = outcome.overhead_byte_count
    return AuditRecord(time=record.time, key=record.key, **fields)


def get_key_prefix(kind: str) -> str:
    """Return the prefix of the ledger keys that can hold a record of `kind`."""
    return next((prefix for prefix, kinds, _ in _READERS if kind in kinds), "event/")


def _describe_waiver(waiver: GroupSizeWaiver | None) -> _Fields:
    if waiver is None:
        return {}
    return {"waive_group_size": True, "group_size_waiver": msgspec.to_builtins(waiver)}


def _read_endorsement(record: Record) -> _Fields:
    endorsement = decode(record.value, EndorsementRecord)
    details = {"conditions": msgspec.to_builtins(endorsement.conditions)}
    details |= _describe_waiver(endorsement.group_size_waiver)
    return {"kind": "endorsement", "user": endorsement.user, "details": details}


def _read_decision(record: Record) -> _Fields:
    decision = decode(record.value, DecisionRecord)
    details = msgspec.to_builtins(decision) | _describe_waiver(decision.group_size_waiver)
    for internal_name in ("is_approved", "scopes", "void_number"):
        details.pop(internal_name, None)
    is_reevaluation = get_sequence_number(record.key) > 0  # Automatic, so it has no user
    if is_reevaluation:
        details["is_reevaluation"] = True
    return {
        "kind": "approval" if decision.is_approved else "rejection",
        "contract_id": record.key.split("/")[1],
        "user": None if is_reevaluation else ", ".join(decision.officers) or None,
        "details": details,
    }


def _read_permit(record: Record) -> _Fields:
    attempt = decode(record.value, PermitRecord).attempt
    details = {"attempt_kind": attempt.kind, "holder": str(attempt.holder)}
    if attempt.partition is not None:
        details["partition"] = str(attempt.partition)
    if attempt.recipient is not None:
        details["recipient"] = attempt.recipient
    if attempt.proxy is not None:
        details["proxy"] = attempt.proxy
    return {
        "kind": "permit",
        "contract_id": attempt.contract_id,
        "run_id": attempt.run_id,
        "attempt_id": attempt.attempt_id,
        "destination": attempt.recipient and attempt.recipient.partition("/")[0],
        "details": details,
    }


def _read_release(record: Record) -> _Fields:
    release = decode(record.value, ReleaseRecord)
    details = {
        "sender": str(release.sender),
        "receiver": str(release.destination),
        "row_filter": release.row_filter,
        "snapshot_id": release.snapshot_id,
        "stream_id": release.stream_id,
        "buckets": release.buckets,
        "partition": release.partition,
        "recipient": release.recipient,
        "proxy": release.proxy,
        "retention": msgspec.to_builtins(release.retention),
        "key_receivers": list(release.key_receivers) or None,
    }
    return {
        "kind": release.kind,
        "contract_id": release.contract_id,
        "run_id": release.run_id,
        "attempt_id": release.attempt_id,
        "table": release.table,
        "columns": release.columns,
        "destination": release.destination.member,
        "details": {name: value for name, value in details.items() if value is not None},
    }


def _read_scope(record: Record) -> _Fields:
    change = decode(record.value, ScopeRecord)
    target = change.target
    kinds = {target.reinstatement_key: "reinstatement", target.revocation_key: "revocation"}
    return {
        "kind": kinds.get(record.key, "revocation_acknowledgment"),
        "user": change.user,
        "details": {
            "scope": str(target.scope),
            "generation": target.generation,
            "reason": change.reason,
        },
    }


def _read_user_action(kind: str, record: Record) -> _Fields:
    details = msgspec.msgpack.decode(record.value)
    return {"kind": kind, "user": details.pop("user", None), "details": details}


def _read_deletion(record: Record) -> _Fields:
    signed = decode(record.value, Signed)
    receipt = decode(signed.payload, DeletionReceipt)
    details = {"escrow": signed.member, "object_ids": receipt.object_ids}
    return {"kind": "deletion", "contract_id": receipt.contract_id, "details": details}


def _read_event(record: Record) -> _Fields:
    event = decode(record.value, EventRecord)
    return {
        "kind": event.kind,
        "user": event.user,
        "table": event.details.get("table"),
        "details": event.details,
    }


# (key prefix, kinds, reader). The last entry takes `event/` records, which state their own kind.
_READERS: list[tuple[str, tuple[str, ...], Callable[[Record], _Fields]]] = [
    (PERMIT_PREFIX, ("permit",), _read_permit),
    (
        RELEASE_PREFIX,
        ("release", "estimate", "precondition", "comparison", "join_keys", "key_check", "delivery"),
        _read_release,
    ),
    (TARGET_SIZE_PREFIX, ("target_size",), _read_release),
    ("decision/", ("approval", "rejection"), _read_decision),
    (ENDORSEMENT_PREFIX, ("endorsement", "void_endorsement"), _read_endorsement),
    ("scope/", ("revocation", "reinstatement"), _read_scope),
    (f"{CLOSED_PREFIX}scope/", ("revocation_acknowledgment",), _read_scope),
    (POLICY_PREFIX, ("policy",), partial(_read_user_action, "policy")),
    ("deletion/", ("deletion",), _read_deletion),
    (VOID_PREFIX, ("forced_recovery",), partial(_read_user_action, "forced_recovery")),
    ("", (), _read_event),
]
