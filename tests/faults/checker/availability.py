"""The share of approvable analyses that deliver while each of their banks keeps a majority."""

from dataclasses import dataclass, field

DELIVERY_TIMEOUT_SECONDS = 60.0
TARGET_SHARE = 0.999


@dataclass
class Availability:
    latencies: list = field(default_factory=list)  # Seconds from submit to delivery
    failures: list = field(default_factory=list)

    @property
    def analysis_count(self):
        return len(self.latencies) + len(self.failures)

    @property
    def share(self):
        return len(self.latencies) / max(self.analysis_count, 1)


def measure_availability(history):
    availability, removals = Availability(), history.list_removals()
    for analysis in history.analyses.values():
        deadline = analysis.submitted_at + DELIVERY_TIMEOUT_SECONDS
        deliveries = [e for e in analysis.fetches if e["outcome"] == "ok" and e["end"] <= deadline]
        refusals = [e for e in analysis.statuses + analysis.fetches if e.get("reason")]
        end = min([deadline, *(entry["end"] for entry in deliveries + refusals)])
        if not _is_approvable(history, removals, analysis, end):
            continue
        if deliveries:
            latency = min(entry["end"] for entry in deliveries) - analysis.submitted_at
            availability.latencies.append(latency)
        else:
            cause = refusals[0]["message"] if refusals else "no result in time"
            availability.failures.append(f"{analysis.key} at {analysis.submitted_at:.3f}: {cause}")
    return availability


def _is_approvable(history, removals, analysis, end):
    """Return whether nothing that officers or outages did before `end` can have stopped it."""
    start, purpose, parties = analysis.submitted_at, analysis.terms["purpose"], analysis.parties
    return not (
        history.is_possibly_rejected(analysis)
        or any(
            "reject" in history.list_possible_actions(bank, purpose, source.submitted_at, end)
            or any(item.requested_at < end for item in history.list_revocations(source))
            for source in history.list_lineage(analysis)
            for bank in source.approvers
        )
        or any(
            {bank, member} <= parties and removed_at < end and added_at > start
            for bank, member, removed_at, added_at in removals
        )
        or any(
            outage["bank"] in parties
            and outage["requested_at"] < end
            and outage["recovered_at"] > start
            for outage in history.list_entries("outage")
        )
    )
