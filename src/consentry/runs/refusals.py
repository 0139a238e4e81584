"""Adds to the status of a ready run why an approver or its escrow would refuse a delivery."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from consentry.consent.approval.validity import DeliveryPreview, PreviewApprovals, PreviewDeliveries
from consentry.consent.contracts import SignedContract
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.messages import CheckRowLimits, FindEvictions
from consentry.escrow.waits import get_wait_reason
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConsentryError,
    ErrorInfo,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.protocol.releasing import check_result_conditions, create_evicted_error
from consentry.runs.coordination import RunReport
from consentry.wire.api import PAGE_SIZE_MAX
from consentry.wire.contract import is_recipient
from consentry.wire.runs import ResultReference
from consentry.wire.views import RunStatus, WaitReason

# The status names a member that is slower. A fetch still needs its permit.
_TIMEOUT_SECONDS = 2.0


async def add_later_refusals(
    resources: PeerResources,
    reports: Sequence[RunReport],
    user: str | None = None,
    *,
    is_final: bool = False,
) -> list[RunStatus]:
    """Return the status of each report, after one request to each approver and each escrow.

    A ready run without a known refusal has the members that have not confirmed it in
    `waiting_for`. Only for a recipient `user` does the escrow check a lowered `max_result_rows`.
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
        member: PreviewDeliveries(
            tuple(items.values()), is_final, tuple(reports[index].status.run_id for index in items)
        )
        for member, items in results.items()
    }
    escrow_requests = {escrow: FindEvictions(tuple(items)) for escrow, items in stored.items()}
    (replies, errors), (evictions, escrow_errors) = await asyncio.gather(
        resources.call_members(requests, _TIMEOUT_SECONDS, includes_removed=is_final),
        resources.call_members(escrow_requests, _TIMEOUT_SECONDS),
    )
    waits: defaultdict[int, dict[str, WaitReason]] = defaultdict(dict)
    for member, error in errors.items():
        for index in results[member]:
            waits[index][member] = get_wait_reason(error)
    for escrow, error in escrow_errors.items():
        for index in stored[escrow].values():
            waits[index][escrow] = get_wait_reason(error)
    # The refusals that apply if the result has too many rows, by index and approver
    row_refusals: defaultdict[int, dict[str, ErrorInfo]] = defaultdict(dict)
    for member, reply in replies.items():
        for position, index in enumerate(results[member]):
            preview, reference = reply.get(position), reports[index].result
            # The row count leaves the escrow only with the result.
            refusal = _find_refusal(member, preview, reference, row_count=0)
            if refusal is None and reference and reference.conditions:
                row_count_max = reference.conditions.max_result_rows
                if row_refusal := _find_refusal(member, preview, reference, row_count_max):
                    row_refusals[index][member] = row_refusal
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
    unchecked = {i: reports[i] for i in row_refusals if i not in refusals and i not in waits}
    exceeded_members = await _check_row_limits(resources, unchecked, user) if user else {}
    for index, candidates in row_refusals.items():
        if index not in exceeded_members:
            waits[index].update(dict.fromkeys(candidates, "approval"))
        elif members := [name for name in exceeded_members[index] if name in candidates]:
            refusals[index] = candidates[members[0]]
    statuses = [report.status for report in reports]
    for index, reasons in waits.items():
        if index not in refusals:
            status = statuses[index]
            statuses[index] = replace(status, waiting_for=tuple(reasons), wait_reasons=reasons)
    return [replace(item, fetch_refusal=refusals.get(index)) for index, item in enumerate(statuses)]


async def _check_row_limits(
    resources: PeerResources, reports: Mapping[int, RunReport], user: str
) -> dict[int, list[str]]:
    """Return the approvers whose `max_result_rows` each result exceeds. Omit one if unknown."""
    indexes: dict[str, dict[str, int]] = {}  # By escrow and result id
    for index, report in reports.items():
        if report.result and is_recipient(f"{resources.member}/{user}", report.recipients):
            indexes.setdefault(report.result.escrow, {})[report.result.result_id] = index
    requests = {escrow: CheckRowLimits(tuple(items), user) for escrow, items in indexes.items()}
    return {
        index: reply[result_id]
        for escrow, reply in (await resources.poll_members(requests, _TIMEOUT_SECONDS)).items()
        for result_id, index in indexes[escrow].items()
        if result_id in reply
    }


async def check_final_refusal(resources: PeerResources, report: RunReport) -> None:
    """Raise the `RefusedError` that a fetch would get, without obtaining a permit."""
    (status,) = await add_later_refusals(resources, [report], is_final=True)
    if status.fetch_refusal is not None:
        raise ConsentryError.from_info(status.fetch_refusal)


async def confirm_approvals(resources: PeerResources, reports: Sequence[RunReport]) -> None:
    """Raise unless each approver confirms now that it would deliver the results of `reports`."""
    statuses = await add_later_refusals(resources, reports)
    for status in statuses:
        if status.fetch_refusal is not None:
            raise ConsentryError.from_info(status.fetch_refusal)
    for report, status in zip(reports, statuses, strict=True):
        for node in report.result.approvers if report.result else ():
            # With the reason "approval", it has answered, and only its row limit is unchecked.
            if status.wait_reasons.get(node.member, "approval") != "approval":
                raise UnavailableError(f"{node.member} has not confirmed run {status.run_id}")


async def find_contract_refusals(
    resources: PeerResources, entries: Sequence[SignedContract]
) -> tuple[dict[str, DeliveryPreview], dict[str, list[str]]]:
    """Return why an approver would refuse each further run, and the approvers without an answer.

    Both are by contract id. A final refusal takes precedence.
    """
    refusals: dict[str, DeliveryPreview] = {}
    silent_members: dict[str, list[str]] = {}
    for start in range(0, len(entries), PAGE_SIZE_MAX):
        contract_ids: dict[str, list[str]] = {}  # By approver
        for entry in entries[start : start + PAGE_SIZE_MAX]:
            for member in entry.contract.approvers:
                contract_ids.setdefault(member, []).append(entry.contract_id)
        requests = {member: PreviewApprovals(tuple(ids)) for member, ids in contract_ids.items()}
        replies, errors = await resources.call_members(requests, _TIMEOUT_SECONDS)
        for member in errors:
            for contract_id in contract_ids[member]:
                silent_members.setdefault(contract_id, []).append(member)
        for member, reply in replies.items():
            for contract_id in filter(reply.__contains__, contract_ids[member]):
                if contract_id not in refusals or refusals[contract_id].is_provisional:
                    refusals[contract_id] = reply[contract_id]
    return refusals, silent_members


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
    member: str,
    preview: DeliveryPreview | None,
    result: ResultReference | None,
    row_count: int | None,
) -> ErrorInfo | None:
    if preview is None:
        return None
    if result is not None and result.conditions is not None:
        try:
            check_result_conditions(member, preview.conditions, result.conditions, row_count)
        except RefusedError as error:
            return error.to_info()
    return preview.refusal


def _get_refusal_key(status: RunStatus) -> str:
    return f"later_refusal/{status.run_id}"
