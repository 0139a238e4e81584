"""The approvals that a contract depends on. It is in force only if all of them are."""

from collections.abc import Iterable

from msgspec import Struct

from consentry.consent.approval.decisions import get_decision_prefix, get_origin_key
from consentry.consent.contracts import get_contract_key
from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.interface import Ledger
from consentry.model.encoding import decode
from consentry.protocol.approving import get_guard_keys
from consentry.wire.attachments import AttachedRun, Attachment
from consentry.wire.contract import Contract, Parent
from consentry.wire.origins import get_origin_id
from consentry.wire.records import ATTACHED_ORIGIN_TOPIC, DecisionRecord
from consentry.wire.signing import Signed


class ContractLinks(Struct, frozen=True):
    """The fields of a `Contract` that name other contracts. Scans decode nothing else."""

    parent: Parent | None = None
    attachments: tuple[Attachment, ...] = ()


async def list_approval_dependencies(
    resources: LedgerResources, contract_id: str, contract: Contract | None = None
) -> list[str]:
    """Return `contract_id`, then the ids of its parent, its attached origins and their parents.

    Saved steps are no dependencies, since an escrow can compute them again.
    Pass `contract` if it may not be stored yet.
    """
    links = contract or await read_links(resources, contract_id)
    parent_ids = [links.parent.contract_id] if links.parent else []
    return [contract_id, *parent_ids, *await list_attached_origins(resources, links.attachments)]


async def list_attached_origins(
    resources: LedgerResources, attachments: Iterable[Attachment]
) -> list[str]:
    """Return the ids of the origins that this member has approved, and of their parents."""
    # `origin_ids` is transitive, so the origins' own attachments add nothing.
    runs = (item for item in attachments if isinstance(item, AttachedRun))
    origins = await resolve_origins(resources, (key for run in runs for key in run.origin_ids))
    contract_ids = []
    for origin in origins.values():
        parent = (await read_links(resources, origin)).parent
        contract_ids += [origin, parent.contract_id] if parent else [origin]
    return list(dict.fromkeys(contract_ids))


async def list_attaching_ids(resources: LedgerResources, contract_ids: Iterable[str]) -> list[str]:
    """Return the contracts, other than children, that have an origin in `contract_ids`."""
    if not (origin_ids := set(map(get_origin_id, contract_ids))):
        return []
    pages = resources.iter_pages(
        ATTACHED_ORIGIN_TOPIC,
        subject=min(origin_ids) if len(origin_ids) == 1 else None,
        cursor=(resources.environment.get_time(), ""),
    )
    records = [item async for page in pages for item in page if item.subject in origin_ids]
    return list(dict.fromkeys(decode(record.value, str) for record in records))


async def resolve_origins(resources: LedgerResources, origin_ids: Iterable[str]) -> dict[str, str]:
    """Return the contract id of each origin that this member has approved, by origin id."""
    keys = {origin_id: get_origin_key(origin_id) for origin_id in origin_ids}
    records = {key: item for key in keys.values() if (item := resources.ledger.get_local(key))}
    if missing_keys := [key for key in keys.values() if key not in records]:
        records |= await resources.ledger.read(missing_keys)
    return {name: decode(records[key].value, str) for name, key in keys.items() if key in records}


async def read_links(resources: LedgerResources, contract_id: str) -> ContractLinks:
    record = await resources.find_record(get_contract_key(contract_id))
    return (
        ContractLinks()
        if record is None
        else decode(decode(record.value, Signed).payload, ContractLinks)
    )


def find_local_decision(ledger: Ledger, contract_id: str) -> DecisionRecord | None:
    record = ledger.get_last_local(get_decision_prefix(contract_id))
    return None if record is None else decode(record.value, DecisionRecord)


def find_local_decisions(ledger: Ledger, contract_ids: Iterable[str]) -> dict[str, DecisionRecord]:
    return {name: item for name in contract_ids if (item := find_local_decision(ledger, name))}


async def read_decisions(ledger: Ledger, contract_ids: Iterable[str]) -> dict[str, DecisionRecord]:
    """Return a majority's latest decisions. The local replica may lag, or fail to store them."""
    prefixes = {name: get_decision_prefix(name) for name in contract_ids}
    records = await ledger.read_last(list(prefixes.values())) if prefixes else {}
    return {
        name: decode(records[prefix].value, DecisionRecord)
        for name, prefix in prefixes.items()
        if prefix in records
    }


def list_guard_keys(decisions: Iterable[DecisionRecord]) -> list[str]:
    """Return the keys of the records that would withdraw one of the approvals in `decisions`."""
    return sorted({key for item in decisions if item.is_approved for key in get_guard_keys(item)})


def are_in_force(
    ledger: Ledger, decisions: Iterable[DecisionRecord], ignored_key: str = ""
) -> bool:
    """Return whether all are approvals that no local record but `ignored_key` withdraws."""
    return all(
        item.is_approved
        and not any(ledger.get_local(key) for key in get_guard_keys(item) if key != ignored_key)
        for item in decisions
    )
