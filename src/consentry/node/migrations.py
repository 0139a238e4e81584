"""Adds the ledger records that earlier releases did not write, before a node serves.

Ledger records are immutable, so a migration can only add to them.
"""

from functools import partial
from typing import get_args

from msgspec.structs import replace

from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.rollback.witnessed_revocations import create_entry_records
from consentry.consent.rollback.witnesses import Witnesses
from consentry.consent.scopes import REVOCATION_GROUP, get_generation
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.runtime.tasks import retry_while_unavailable
from consentry.wire.consent import ScopeKind
from consentry.wire.records import (
    AUDIT_TOPIC,
    ScopeGeneration,
    ScopeRecord,
    get_scope_kind_prefix,
    get_scope_prefix,
)

_BATCH_SIZE = 500


def migrate_purpose_revocations(resources: LedgerResources) -> None:
    """Copy each revocation that a release up to 0.4.0 stored as written to the lower-case scope.

    Every node does this before it serves, so no majority is needed.
    """
    ledger = resources.ledger
    for record in ledger.list_records_local(AUDIT_TOPIC, get_scope_kind_prefix("purpose")):
        value = decode(record.value, ScopeRecord)
        scope, marker_key = value.target.scope.fold_case(), f"migrated/{record.key}"
        if scope == value.target.scope or ledger.get_local(marker_key) is not None:
            continue
        stored_state, (target, is_revoked) = (
            get_generation(item, ledger.get_last_local(get_scope_prefix(item)))
            for item in (value.target.scope, scope)
        )
        if stored_state == (value.target, True):
            # Up to its own generation, which a delayed reinstatement must still have to name
            numbers = range(
                target.generation + is_revoked, max(target.generation, value.target.generation) + 1
            )
            # The copy also covers other spellings, which the officer had not revoked until now.
            reason = f"the upgrade extended the revocation of {value.target.scope} to any case"
            reason += f": {value.reason}" if value.reason else ""
            copies = [
                resources.create_record(
                    item.revocation_key,
                    replace(value, target=item, reason=reason),
                    group=REVOCATION_GROUP,
                    topic=AUDIT_TOPIC,
                )
                for item in (ScopeGeneration(scope, number) for number in numbers)
            ]
            ledger.publish([*copies, resources.create_record(marker_key, None)])


def migrate_unlisted_revocations(resources: LedgerResources, witnesses: Witnesses) -> None:
    """Add the scopes that a release up to 0.5.0 revoked to the list that witnesses carry.

    This runs at every start, since release 0.6.0 did not, and a restore can undo it.
    """
    ledger, last_records = resources.ledger, {}
    for kind in sorted(set(get_args(ScopeKind)) - {"contract"}):
        records = ledger.list_records_local(AUDIT_TOPIC, get_scope_kind_prefix(kind))
        for record in sorted(records, key=lambda item: item.key):
            last_records[decode(record.value, ScopeRecord).target.scope] = record
    entries = [
        entry
        for scope, record in last_records.items()
        if scope == scope.fold_case() and get_generation(scope, record)[1]
        for entry in create_entry_records(record)
        if ledger.get_local(entry.key) is None
    ]
    if entries:
        resources.tasks.start(_append_and_witness(resources, witnesses, entries))


async def _append_and_witness(
    resources: LedgerResources, witnesses: Witnesses, records: list[Record]
) -> None:
    for start in range(0, len(records), _BATCH_SIZE):
        append = partial(resources.ledger.append, records[start : start + _BATCH_SIZE])
        await retry_while_unavailable(resources.environment.random, append)
    await witnesses.publish()
