"""Carries the snapshots behind an attached run into the new run's pin, so a purge ends both."""

from consentry.consent.approval.decisions import get_origin_key
from consentry.consent.approval.dependencies import (
    list_attached_origins,
    list_guard_keys,
    read_decisions,
)
from consentry.consent.approval.pins import find_pin
from consentry.consent.contracts import Contracts
from consentry.consent.resources.ledger import LedgerResources
from consentry.model.errors import NotFoundError
from consentry.protocol.approving import check_unrevoked
from consentry.protocol.attaching import create_attachment_error, create_origin_error
from consentry.wire.contract import Contract
from consentry.wire.origins import get_origin_id
from consentry.wire.storage import TableInfo


async def list_attached_tables(
    resources: LedgerResources, contracts: Contracts, contract: Contract
) -> dict[str, TableInfo]:
    """Return this member's snapshots behind the attached runs, as `attached.<name>.<table>`.

    Also record each of those runs that it has approved as an origin.
    """
    tables: dict[str, TableInfo] = {}  # By snapshot id, since several paths can lead to one
    for run in contract.attached_runs:
        try:
            origin = (await contracts.get_contract(run.contract_id)).contract
        except NotFoundError:
            continue
        if resources.member not in origin.approvers:
            continue
        # A result derives from the last pin, since none is replaced after a release.
        pin = await find_pin(resources, run.contract_id, run.slot, lambda _: False)
        if pin is None or pin.run_id != run.run_id:
            raise create_attachment_error(resources.member, "it has approved no such run")
        # Permits name the origin by an opaque id, which this member resolves by that record.
        key = get_origin_key(get_origin_id(run.contract_id))
        if resources.ledger.get_local(key) is None:
            await resources.ledger.append([resources.create_record(key, run.contract_id)])
        for table, snapshot_id in pin.snapshots.items():
            name = f"{run.table_name}.{table.removeprefix('attached.')}"
            info = TableInfo(name, (), snapshot_id, 0, 0, 0.0, "", pin.complete_through.get(table))
            tables.setdefault(snapshot_id, info)
    if contract.attached_runs:
        await _check_origins(resources, contract)
    return {info.name: info for info in tables.values()}


async def _check_origins(resources: LedgerResources, contract: Contract) -> None:
    """Refuse now what each permit would refuse, so that no run waits for a useless review."""
    contract_ids = await list_attached_origins(resources, contract.attachments)
    decisions = (await read_decisions(resources.ledger, contract_ids)).values()
    stored_keys = list(await resources.ledger.read(list_guard_keys(decisions)))
    for decision in decisions:
        if not decision.is_approved:
            raise create_origin_error(resources.member)
        check_unrevoked(resources.member, decision, stored_keys)
