"""P5: every flow has new permits, and none starts and succeeds while an approver cannot answer."""

from tests.faults.checker.history import has_received_bytes
from tests.faults.checker.verdict import Verdict


def check_permits(history):
    verdict = Verdict()
    _check_outages(history, verdict)
    for analysis in history.analyses.values():
        _check_attempts(history, verdict, analysis)
        _check_fetches(history, verdict, analysis)
    verdict.require_evidence("calls during an outage", "fetches with permits")
    verdict.require_audit_trails(history)
    return verdict


def _check_outages(history, verdict):
    skew = history.clock_skew_seconds
    for outage in history.list_entries("outage"):
        verdict.evidence["outages"] += 1
        start, end, bank = outage["start"], outage["end"], outage["bank"]
        for analysis in history.analyses.values():
            if bank not in analysis.approvers:
                continue
            suffix = f"while {bank} was unreachable from {start:.3f} to {end:.3f}"
            if start < analysis.submitted_at < end:
                verdict.evidence["calls during an outage"] += 1
                release_times = [r["start"] + skew for r in analysis.releases + analysis.estimates]
                if min([analysis.ready_at, *release_times]) < end:
                    verdict.violations.append(f"{analysis.key}: proceeded {suffix}")
            for fetch in analysis.fetches:
                if start < fetch["start"] < end:
                    verdict.evidence["calls during an outage"] += 1
                    if has_received_bytes(fetch) and fetch["end"] < end:
                        verdict.violations.append(f"{analysis.key}: delivered {suffix}")


def _check_attempts(history, verdict, analysis):
    """Every approver logs a permit for an attempt before that attempt sends anything."""
    permitted_at = {}
    for permit in analysis.permits:
        permitted_at.setdefault((permit["bank"], permit["attempt_id"]), permit["start"])
    owner_records = analysis.releases + analysis.estimates
    for record in owner_records + analysis.key_releases + analysis.deliveries:
        verdict.evidence["streams with permits"] += 1
        for bank in sorted(analysis.approvers):
            time = permitted_at.get((bank, record["attempt_id"]))
            if time is None or time > record["start"] + history.clock_skew_seconds:
                verdict.violations.append(f"{record['key']} has no earlier permit of {bank}")
    if any(status["state"] == "ready" for status in analysis.statuses):
        banks = {permit["bank"] for permit in analysis.list_permits("execution")}
        for bank in sorted(analysis.approvers - banks):
            verdict.violations.append(f"{analysis.key}: computed without a permit of {bank}")


def _check_fetches(history, verdict, analysis):
    """Each fetch needs permits and a delivery record of its own, written during the call."""
    skew = history.clock_skew_seconds
    fetches = sorted(filter(has_received_bytes, analysis.fetches), key=lambda fetch: fetch["end"])
    verdict.evidence["fetches with permits"] += len(fetches)
    permits = history.group_entries(analysis.list_permits("delivery"), "bank")
    required = {f"permit of {bank}": permits[bank,] for bank in sorted(analysis.approvers)}
    for name, records in {**required, "delivery record": analysis.deliveries}.items():
        unused = list(records)  # Ordered by time, so this greedy matching is a maximum one
        for fetch in fetches:
            matches = (
                r for r in unused if fetch["start"] - skew <= r["start"] <= fetch["end"] + skew
            )
            if (match := next(matches, None)) is not None:
                unused.remove(match)
            else:
                description = f"{analysis.key}: the fetch at {fetch['start']:.3f}"
                verdict.violations.append(f"{description} has no new {name}")
