"""The share of approvable analyses that deliver while each of their banks keeps a majority."""

import math
from dataclasses import dataclass, field

from tests.faults.checker.table_changes import may_lack_input, reads_cases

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
    """Windows, second runs, and runs on `cases` or with a new member, count only if they fail."""
    new_members = {entry["member"] for entry in history.list_entries("admit_member")}
    availability, removals = Availability(), history.list_removals()
    statuses = history.list_entries("status")
    cancelled_at = {e["key"]: e["start"] for e in statuses if e.get("is_cancellation")}
    cancelled_at |= _list_cancelled_windows(history)
    for analysis, start, is_rerun in _iter_runs(history):
        deadline = start + DELIVERY_TIMEOUT_SECONDS
        deliveries = [e for e in analysis.list_complete_fetches(is_rerun) if e["end"] <= deadline]
        refusals = [e for e in analysis.statuses + analysis.fetches if e.get("reason")]
        end = min([deadline, *(entry["end"] for entry in deliveries + refusals)])
        if not _is_approvable(history, removals, cancelled_at, analysis, end):
            continue
        if not deliveries and refusals and _ends_outdated_approval(history, analysis, refusals[0]):
            continue
        if not deliveries:
            cause = refusals[0]["message"] if refusals else "no result in time"
            availability.failures.append(f"{analysis.key} at {start:.3f}: {cause}")
        elif not (
            is_rerun
            or "schedule" in analysis.terms
            or reads_cases(analysis)
            or new_members & analysis.parties
        ):
            availability.latencies.append(min(entry["end"] for entry in deliveries) - start)
    return availability


def _ends_outdated_approval(history, analysis, refusal):
    """Return whether an upgraded node refused what its bank had approved by a rule of 0.6.0."""
    return refusal["reason"] == "policy_violation" and any(
        refusal["message"].startswith(f"{bank} refused")
        and "an officer must review it" in refusal["message"]
        and any(entry["start"] < refusal["end"] for entry in history.list_release_changes(bank))
        for source in history.list_lineage(analysis)
        for bank in source.outdated_approval_at
    )


def _list_cancelled_windows(history):
    """Return when a schedule was stopped, by the key of its first window if that was cancelled."""
    stops = {entry["key"]: entry for entry in history.list_confirmed("stop_schedule")}
    return {
        analysis.key: stop["start"]
        for analysis in history.analyses.values()
        if (stop := stops.get(analysis.terms.get("schedule")))
        and stop["run_count"] == 1
        and any(status["reason"] == "cancelled" for status in analysis.statuses)
    }


def _iter_runs(history):
    for analysis in history.analyses.values():
        is_window = "schedule" in analysis.terms
        yield analysis, analysis.terms["window"][1] if is_window else analysis.submitted_at, False
        for entry in analysis.reruns[:1]:
            yield analysis, entry["start"], True


def _is_approvable(history, removals, cancelled_at, analysis, end):
    """Return whether neither its terms, nor users or outages before `end`, can have stopped it."""
    start, parties = analysis.submitted_at, analysis.parties
    return not (
        analysis.must_fail
        or may_lack_input(history, analysis, end)
        or start + analysis.terms["valid_seconds"] < end
        or cancelled_at.get(analysis.key, math.inf) < end
        or any(
            history.list_decisions("reject", bank, analysis)
            or any(e["condition"] for e in history.list_decisions("approve", bank, analysis))
            for bank in analysis.approvers
        )
        or any(
            "reject"
            in history.list_possible_actions(
                bank, source.terms["purpose"], source.submitted_at, end
            )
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
