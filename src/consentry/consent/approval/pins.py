"""Replaces the pin of a run whose snapshots were purged before this member released anything.

`slot/<contract>/<slot>` has the first pin, and `repin/<contract>/<slot>/<n>` each later one.
"""

import itertools
from collections.abc import Awaitable, Callable

from consentry.consent.contracts import SignedContract
from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.protocol.issuing import get_purge_key
from consentry.wire.records import (
    AUDIT_TOPIC,
    PermitRecord,
    ReleaseRecord,
    SlotRecord,
    get_sequence_key,
    get_slot_key,
)

# A `created_at` that is further ahead would extend the limit on `valid_for`.
CLOCK_SKEW_SECONDS_MAX = 3600.0
_REPIN_VERSION = 7


def _get_repin_key(contract_id: str, slot: int, number: int) -> str:
    return get_sequence_key(f"{get_sequence_key(f'repin/{contract_id}/', slot)}/", number)


def _list_local_purge_keys(resources: LedgerResources, pin: SlotRecord) -> list[str]:
    return list(filter(resources.ledger.get_local, map(get_purge_key, pin.snapshots.values())))


async def find_pin(
    resources: LedgerResources, contract_id: str, slot: int, is_match: Callable[[SlotRecord], bool]
) -> SlotRecord | None:
    """Return the first pin of `slot` that satisfies `is_match`, or else the last."""
    pin, key = None, get_slot_key(contract_id, slot)
    for number in itertools.count():
        if (record := await resources.find_decided_record(key)) is None:
            break
        if is_match(pin := decode(record.value, SlotRecord)):
            break
        key = _get_repin_key(contract_id, slot, number)
    return pin


async def is_replaceable(
    resources: LedgerResources, entry: SignedContract, pin: SlotRecord
) -> bool:
    """Return whether the run of the purged `pin` can continue on other snapshots."""
    if entry.contract.attached_runs:  # Their rows cannot be computed again.
        return False
    is_used, _ = await _read_usage(resources, entry, pin.run_id)
    return not is_used and await _is_upgrade_finalized(resources)


async def replace_purged_pin(
    resources: LedgerResources,
    entry: SignedContract,
    slot: int,
    pin: SlotRecord,
    create_pin: Callable[[], Awaitable[SlotRecord]],
) -> SlotRecord:
    """Return the run's latest pin, which is purged only if it cannot be replaced."""
    ledger = resources.ledger
    for number in itertools.count():
        if not (purge_keys := _list_local_purge_keys(resources, pin)):
            break
        key = _get_repin_key(entry.contract_id, slot, number)
        if (record := await resources.find_decided_record(key)) is None:
            await ledger.read(purge_keys)  # Now on a majority, so `pin` gets no further permit.
            _, has_open_permit = await _read_usage(resources, entry, pin.run_id)
            # P4: this reads the releases after the closures, so none can still serve a result.
            if not await is_replaceable(resources, entry, pin):
                break
            successor = await create_pin()
            if has_open_permit or _list_local_purge_keys(resources, successor):
                raise UnavailableError(f"a purge of {resources.member} is in progress")
            proposal = resources.create_record(key, successor)
            resources.charge_records([entry.contract.requester], [proposal])
            (record,) = await ledger.decide([proposal])
            await ledger.append([record])
        pin = decode(record.value, SlotRecord)
    return pin


async def _read_usage(
    resources: LedgerResources, entry: SignedContract, run_id: str
) -> tuple[bool, bool]:
    """Return whether the run has a release or may have read a step, and has an open permit."""
    permits: list[Record] = []
    cursor = entry.contract.created_at - CLOCK_SKEW_SECONDS_MAX, ""
    async for page in resources.iter_pages(AUDIT_TOPIC, subject=entry.public_id, cursor=cursor):
        for record in page:
            if record.key.startswith("release/"):
                if decode(record.value, ReleaseRecord).run_id == run_id:
                    return True, False
            elif record.group == PERMIT_GROUP:
                attempt = decode(record.value, PermitRecord).attempt
                if attempt.run_id == run_id:
                    if attempt.origin_ids:
                        return True, False
                    permits.append(record)
    closures = await resources.ledger.read([CLOSED_PREFIX + record.key for record in permits])
    return False, len(closures) < len(permits)


async def _is_upgrade_finalized(resources: LedgerResources) -> bool:
    """A purge at a node of version 6, also after a rollback, stops no execution of a later pin."""
    versions = resources.versions
    return (
        versions.get_active_version() >= _REPIN_VERSION
        or await versions.read_active_version() >= _REPIN_VERSION
    )
