"""The schedules of docs/monitors.md: each window has one run, which is delivered unless revoked."""

import math
from collections import defaultdict
from itertools import pairwise

from tests.faults.checker.verdict import Verdict


def check_schedules(history):
    verdict, windows = Verdict(), defaultdict(list)
    for analysis in history.analyses.values():
        if "schedule" in analysis.terms:
            windows[analysis.terms["schedule"]].append(analysis)
    stops = {entry["key"]: entry for entry in history.list_confirmed("stop_schedule")}
    for entry in history.list_confirmed("submit_schedule"):
        verdict.evidence["schedules"] += 1
        key, runs = entry["key"], sorted(windows[entry["key"]], key=lambda run: run.recorded_at)
        if key not in stops or not runs:
            verdict.gaps.append(f"{key}: the schedule was not followed to its end")
            continue
        _check_windows(history, verdict, entry, stops[key], runs)
        for run in runs:
            _check_outcome(history, verdict, run, stops[key])
    return verdict


def _check_windows(history, verdict, submission, stop, runs):
    key, every_seconds = submission["key"], submission["every_seconds"]
    ends, skew = [run.terms["window"][1] for run in runs], history.clock_skew_seconds
    if ends[0] % every_seconds or any(b - a != every_seconds for a, b in pairwise(ends)):
        verdict.violations.append(f"{key}: the runs have the windows {ends}")
    has_clock_fault = any(e["kind"].startswith("clock") for e in history.list_entries("fault"))
    is_first = runs[0].proposed_at - skew < ends[0] <= submission["end"] + every_seconds + skew
    if not (is_first or has_clock_fault):
        verdict.violations.append(f"{key}: the first window ends at {ends[0]}")
    if stop["run_count"] != len(runs):
        verdict.violations.append(f"{key}: stopped after {stop['run_count']} of {len(runs)} runs")
    if stop["state"] != "stopped" and not history.list_revocations(runs[0]):
        verdict.violations.append(f"{key}: {stop['state']} without a revocation")


def _check_outcome(history, verdict, run, stop):
    """P4 compares each delivered result with pooled DuckDB, and P2 checks revoked ones."""
    if run.list_complete_fetches():
        verdict.evidence["delivered windows"] += 1
        return
    refusals = [entry for entry in run.statuses + run.fetches if entry.get("reason")]
    refused_at = min((entry["end"] for entry in refusals), default=math.inf)
    if refusals and any(item.requested_at < refused_at for item in history.list_revocations(run)):
        verdict.evidence["revoked windows"] += 1
    elif not (refusals and refusals[0]["reason"] == "cancelled" and stop["run_count"] == 1):
        cause = refusals[0]["message"] if refusals else "no result"
        verdict.violations.append(f"{run.key}: its window was not delivered: {cause}")
