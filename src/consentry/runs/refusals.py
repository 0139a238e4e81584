"""Adds to the status of a ready run why an approver would no longer permit its delivery."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from consentry.consent.resources import Resources
from consentry.consent.validity import ListRefusals
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, ErrorInfo, RefusalReason
from consentry.model.tasks import gather_or_cancel
from consentry.model.views import RunStatus
from consentry.runs.coordination import RunReport
from consentry.transport.hedging import call_member

# An approver that is slower leaves the status as it is. A fetch still needs its permit.
_TIMEOUT_SECONDS = 2.0


async def add_later_refusals(resources: Resources, reports: Sequence[RunReport]) -> list[RunStatus]:
    """Return the status of each report, after one request to each approver of their results."""
    results: dict[str, dict[int, tuple[str, tuple[str, ...]]]] = {}  # By approver and index
    refusals: dict[int, ErrorInfo] = {}
    for index, report in enumerate(reports):
        if report.result is None:
            continue
        if (record := resources.ledger.get_local(_get_refusal_key(report.status))) is not None:
            refusals[index] = decode(record.value, ErrorInfo)
        else:
            for node in report.result.approvers:
                result = report.status.contract_id, report.result.origin_ids
                results.setdefault(node.member, {})[index] = result

    async def ask_approver(member: str) -> dict[int, ErrorInfo]:
        with suppress(ConsentryError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                request = ListRefusals(tuple(results[member].values()))
                return await call_member(resources.transport, member, request)
        return {}

    members = [member for member in results if member in resources.environment.roster]
    replies = await gather_or_cancel(map(ask_approver, members))
    for member, reply in zip(members, replies, strict=True):
        for position, index in enumerate(results[member]):
            refusal = reply.get(position)
            if refusal is None or refusal.reason is None:
                continue
            refusal = replace(refusal, member=member)
            # Every approver reports an expiry, which must not hide one approver's revocation.
            if index not in refusals or refusal.reason is not RefusalReason.EXPIRED:
                refusals[index] = refusal
            if refusal.reason is RefusalReason.REVOKED:  # Final, also while that approver is down
                key = _get_refusal_key(reports[index].status)
                resources.ledger.publish([resources.create_record(key, refusal)])
    return [
        replace(item.status, fetch_refusal=refusals.get(index))
        for index, item in enumerate(reports)
    ]


def _get_refusal_key(status: RunStatus) -> str:
    return f"later_refusal/{status.run_id}"
