"""P4: one run per key, with one outcome: the pooled answer, or a refusal with a reason."""

import math
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.faults.checker.dataset import ATTACHED_AMOUNTS, PooledTables, format_partitioned_query
from tests.faults.checker.table_changes import (
    check_case_result,
    check_table_changes,
    has_one_pin,
    reads_cases,
)
from tests.faults.checker.verdict import Verdict

_THREAD_COUNT = 8


def check_results(history):
    verdict = Verdict()
    loads = history.list_effective("load")
    pooled = PooledTables(loads)
    loads_by_table = history.group_entries(loads, "bank", "table")
    _check_failed_submissions(history, verdict)
    check_table_changes(history, verdict)
    runs = []  # The analysis, the result, and the interval in which the snapshots were pinned
    for analysis in history.analyses.values():
        key, statuses = analysis.key, analysis.statuses
        if len({(status["run_id"], status["contract_id"]) for status in statuses}) > 1:
            verdict.violations.append(f"{key}: one idempotency key named several runs")
        finished = [status for status in statuses if status["state"] in ("ready", "refused")]
        outcomes = {(status["state"], status["reason"]) for status in finished}
        fetches = analysis.list_complete_fetches()
        if fetches:
            outcomes.add(("ready", None))
        if len(outcomes) > 1:
            verdict.violations.append(f"{key}: several outcomes: {sorted(map(str, outcomes))}")
        finished_at = min((status["end"] for status in finished), default=math.inf)
        if any(status["start"] > finished_at and status not in finished for status in statuses):
            verdict.violations.append(f"{key}: reported as unfinished after its outcome")
        if ("refused", None) in outcomes:
            verdict.violations.append(f"{key}: refused without a reason")
        if statuses and not outcomes:
            verdict.gaps.append(f"{key}: unfinished after the faults had ended")
        for (bank, table, _), records in history.group_entries(
            analysis.releases, "bank", "table", "run_id"
        ).items():
            if not has_one_pin(history, records):
                verdict.violations.append(f"{key}: {bank} released several snapshots of {table}")
        groups = history.group_entries(fetches, *(["bank"] if analysis.partition_banks else []))
        source = history.find_attached_run(analysis) or analysis
        for first, *others in groups.values():
            if any(fetch["result"] != first["result"] for fetch in others):
                verdict.violations.append(f"{key}: fetches returned different results")
            verdict.evidence["results compared with pooled DuckDB"] += 1
            verdict.evidence["repeated fetches"] += len(others)
            runs.append((analysis, first, source.submitted_at, source.ready_at))
        for fetch in analysis.list_complete_fetches(is_rerun=True):
            verdict.evidence["results of second runs"] += 1
            runs.append((analysis, fetch, analysis.reruns[0]["start"], fetch["end"]))
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        check_result = partial(_check_result, history, pooled, loads_by_table)
        for violations in executor.map(lambda run: check_result(*run), runs):
            verdict.violations += violations
    verdict.require_evidence("results compared with pooled DuckDB")
    if history.list_entries("change_table"):
        verdict.require_evidence("results of second runs")
    return verdict


def _check_failed_submissions(history, verdict):
    """No copy of a `submit` that reported a failure may record a run, however late it arrives."""
    effective_keys = {entry["key"] for entry in history.list_effective("submit")}
    for key, analysis in history.analyses.items():
        if key not in effective_keys:
            verdict.evidence["failed submissions"] += 1
            if analysis.statuses:
                verdict.violations.append(f"{key}: every submission failed, but a run exists")


def _check_result(history, pooled, loads_by_table, analysis, fetch, start, end):
    result, source = fetch["result"], history.find_attached_run(analysis) or analysis
    if "error" in result:
        return [f"{analysis.key}: a complete response was unreadable: {result['error']}"]
    if reads_cases(analysis):
        return check_case_result(history, analysis, result, start, end)
    last_batches = {}
    for owner in source.terms["owners"]:
        loads = loads_by_table[owner, "payments"]
        confirmed = [e for e in loads if e["outcome"] == "ok" and e["end"] < start]
        lowest = max((entry["batch"] for entry in confirmed), default=0)
        highest = max(entry["batch"] for entry in loads if entry["start"] < end)
        last_batches[owner] = max(result["batches"].get(owner, [-1]))
        if not lowest <= last_batches[owner] <= highest:
            return [
                f"{analysis.key}: the snapshot of {owner} ends at batch {last_batches[owner]}; "
                f"expected {lowest} to {highest}"
            ]
    terms, sql = source.terms, "{}"
    if source.partition_banks:
        sql = format_partitioned_query(sql, source.partition_banks)
        sql = f"FROM ({sql}) WHERE payee = '{fetch['bank']}'"
    if source is not analysis:
        sql = f"FROM ({sql}) WHERE amount % {ATTACHED_AMOUNTS.step} = 0"
    expected = pooled.compute_summary(
        terms["template"], terms["min_amount"], last_batches, sql, terms.get("window", ())
    )
    if any(result[name] != expected[name] for name in ("row_count", "digest")):
        return [f"{analysis.key}: got {result}, but pooled DuckDB gives {expected}"]
    return []
