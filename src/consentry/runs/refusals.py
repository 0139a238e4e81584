"""Adds to the status of a ready run why an approver or its escrow would refuse a delivery."""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from consentry.consent.approval.validity import DeliveryPreview, PreviewApprovals, PreviewDeliveries
from consentry.consent.contracts import SignedContract
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.messages import FindEvictions
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, ErrorInfo, RefusalReason, RefusedError
from consentry.protocol.releasing import check_result_conditions, create_evicted_error
from consentry.runs.coordination import RunReport
from consentry.wire.api import PAGE_SIZE_MAX
from consentry.wire.runs import ResultReference
from consentry.wire.views import RunStatus

# An approver that is slower leaves the status as it is. A fetch still needs its permit.
_TIMEOUT_SECONDS = 2.0


async def add_later_refusals(
    resources: PeerResources, reports: Sequence[RunReport], *, is_final: bool = False
) -> list[RunStatus]:
    """Return the status of each report, after one request to each approver and each escrow.

    With `is_final`, approvers record their refusals, and removed approvers are asked too.
    """
    results: dict[str, dict[int, tuple[str, tuple[str, ...], str]]] = {}  # By approver and index
    refusals: dict[int, ErrorInfo] = {}
    stored: dict[str, dict[str, int]] = {}  # Indexes, by escrow and result id
    for index, report in enumerate(reports):
        if report.result is None:
            continue
        if (record := resources.ledger.get_local(_get_refusal_key(report.status))) is not None:
            refusals[index] = decode(record.value, ErrorInfo)
        else:
            stored.setdefault(report.result.escrow, {})[report.result.result_id] = index
            for node in report.result.approvers:
                result = (
                    report.status.executed_contract_id,
                    report.result.origin_ids,
                    report.result.escrow,
                )
                results.setdefault(node.member, {})[index] = result
    requests = {
        member: PreviewDeliveries(tuple(items.values()), is_final)
        for member, items in results.items()
    }
    escrow_requests = {escrow: FindEvictions(tuple(items)) for escrow, items in stored.items()}
    replies, evictions = await asyncio.gather(
        resources.poll_members(requests, _TIMEOUT_SECONDS, includes_removed=is_final),
        resources.poll_members(escrow_requests, _TIMEOUT_SECONDS),
    )
    for member, reply in replies.items():
        for position, index in enumerate(results[member]):
            refusal = _find_refusal(member, reply.get(position), reports[index].result)
            if refusal is None or refusal.reason is None:
                continue
            refusal = replace(refusal, member=member)
            # Every approver reports an expiry, which must not hide one approver's revocation.
            if index not in refusals or refusal.reason is not RefusalReason.EXPIRED:
                refusals[index] = refusal
            # A revocation is final, also while that approver is down.
            if refusal.reason is RefusalReason.REVOKED and not reply[position].is_provisional:
                record_refusal(resources, reports[index].status, refusal)
    for escrow, result_ids in evictions.items():
        for result_id in stored[escrow].keys() & result_ids:
            # As in a fetch, an approver's refusal takes precedence.
            refusals.setdefault(stored[escrow][result_id], create_evicted_error(escrow).to_info())
    return [
        replace(item.status, fetch_refusal=refusals.get(index))
        for index, item in enumerate(reports)
    ]


async def check_final_refusal(resources: PeerResources, report: RunReport) -> None:
    """Raise the `RefusedError` that a fetch would get, without obtaining a permit."""
    (status,) = await add_later_refusals(resources, [report], is_final=True)
    if status.fetch_refusal is not None:
        raise ConsentryError.from_info(status.fetch_refusal)


async def find_contract_refusals(
    resources: PeerResources, entries: Sequence[SignedContract]
) -> dict[str, DeliveryPreview]:
    """Return why an approver would refuse each further run, by contract id. A final one wins."""
    refusals: dict[str, DeliveryPreview] = {}
    for start in range(0, len(entries), PAGE_SIZE_MAX):
        contract_ids: dict[str, list[str]] = {}  # By approver
        for entry in entries[start : start + PAGE_SIZE_MAX]:
            for member in entry.contract.approvers:
                contract_ids.setdefault(member, []).append(entry.contract_id)
        requests = {member: PreviewApprovals(tuple(ids)) for member, ids in contract_ids.items()}
        for member, reply in (await resources.poll_members(requests, _TIMEOUT_SECONDS)).items():
            for contract_id in filter(reply.__contains__, contract_ids[member]):
                if contract_id not in refusals or refusals[contract_id].is_provisional:
                    refusals[contract_id] = reply[contract_id]
    return refusals


async def lacks_approval_previews(resources: PeerResources, member: str) -> bool:
    """Return whether `member` is reachable but serves no `PreviewApprovals`, like release 0.6.0."""
    approvals, deliveries = await asyncio.gather(
        resources.poll_members({member: PreviewApprovals(())}, _TIMEOUT_SECONDS),
        resources.poll_members({member: PreviewDeliveries(())}, _TIMEOUT_SECONDS),
    )
    return member in deliveries and member not in approvals


def record_refusal(resources: LedgerResources, status: RunStatus, refusal: ErrorInfo) -> None:
    """Keep a final refusal for later statuses. No delivery depends on its absence."""
    resources.ledger.publish([resources.create_record(_get_refusal_key(status), refusal)])


def _find_refusal(
    member: str, preview: DeliveryPreview | None, result: ResultReference | None
) -> ErrorInfo | None:
    if preview is None:
        return None
    if result is not None and result.conditions is not None:
        try:
            # The row count leaves the escrow only with the result, so a fetch has to check it.
            check_result_conditions(member, preview.conditions, result.conditions, row_count=0)
        except RefusedError as error:
            return error.to_info()
    return preview.refusal


def _get_refusal_key(status: RunStatus) -> str:
    return f"later_refusal/{status.run_id}"
