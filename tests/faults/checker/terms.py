"""The contract terms of docs/contracts.md: conditions, expiry, run limit, recipients, inputs."""

import math

from tests.faults.checker.history import has_received_bytes
from tests.faults.checker.verdict import Verdict


def check_terms(history):
    verdict = Verdict()
    for analysis in history.analyses.values():
        _check_required_refusal(history, verdict, analysis)
        expired_at = analysis.recorded_at + analysis.terms["valid_seconds"]
        for fetch in analysis.fetches:
            if fetch["start"] > expired_at + history.clock_skew_seconds:
                verdict.evidence["fetches after expiry"] += 1
                if has_received_bytes(fetch):
                    verdict.violations.append(f"{analysis.key}: delivered after its expiry")
        run_count = min(1 + bool(analysis.reruns), analysis.terms["max_runs"])
        if len({record["run_id"] for record in analysis.releases}) > run_count:
            verdict.violations.append(f"{analysis.key}: released for over {run_count} runs")
    for entry in history.list_entries("start_run"):
        _check_second_run(history, verdict, entry)
    for entry in history.list_entries("foreign_fetch"):
        verdict.evidence["fetches by non-recipients"] += 1
        if has_received_bytes(entry):
            verdict.violations.append(f"{entry['key']}: delivered to {entry['bank']}")
    verdict.require_audit_trails(history)
    return verdict


def _check_second_run(history, verdict, entry):
    """Unlike `rerun`, the load calls `start_run` only past the run limit, or after a revocation."""
    is_limited = history.analyses[entry["key"]].terms["max_runs"] == 1
    cause = "past the limit" if is_limited else "after a revocation"
    verdict.evidence[f"runs {cause}"] += entry["outcome"] != "unknown"
    if entry.get("state") == "ready":
        verdict.violations.append(f"{entry['key']}: a second run is ready {cause}")


def _check_required_refusal(history, verdict, analysis):
    if analysis.must_fail or any(
        entry["outcome"] == "ok" and entry["condition"]  # Officers add only false conditions
        for bank in analysis.approvers
        for entry in history.list_decisions("approve", bank, analysis)
    ):
        verdict.evidence["runs that must be refused"] += 1
        if analysis.ready_at < math.inf:
            verdict.violations.append(f"{analysis.key}: ready, although its terms forbid it")
    has_released = any(record.get("byte_count") for record in analysis.releases)
    if has_released and analysis.terms["condition"] == "false_precondition":
        verdict.violations.append(f"{analysis.key}: released, although a precondition is false")
