"""Sums audit records by requester, purpose, table, destination or period."""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

from consentry.wire.operations import Usage, UsageField
from consentry.wire.views import AuditRecord


def sum_usage(records: Iterable[AuditRecord], group_by: Sequence[UsageField]) -> list[Usage]:
    totals: dict[tuple[str, ...], Usage] = {}
    for record in records:
        is_decision = record.kind in ("approval", "rejection")
        if record.kind not in ("release", "delivery") and (
            not is_decision or record.details.get("is_reevaluation")
        ):
            continue
        values = tuple(_get_value(record, name) for name in group_by)
        if (usage := totals.get(values)) is None:
            usage = totals[values] = Usage(dict(zip(group_by, values, strict=True)))
        usage.approval_count += record.kind == "approval"
        usage.rejection_count += record.kind == "rejection"
        if record.kind == "release":
            usage.release_count += 1
            usage.released_bytes += record.byte_count or 0
        elif record.kind == "delivery":
            usage.delivered_bytes += record.byte_count or 0
    return [totals[values] for values in sorted(totals)]


def _get_value(record: AuditRecord, name: UsageField) -> str:
    match name:
        case "table":
            return record.table or ""
        case "destination":
            return record.destination or ""
        case "day" | "month":
            day = datetime.fromtimestamp(record.time, UTC).date().isoformat()
            return day if name == "day" else day[:7]
    if record.contract is None:
        return ""
    if name == "purpose":
        return record.contract.purpose
    requester = record.contract.requester
    return requester if name == "user" else requester.partition("/")[0]
