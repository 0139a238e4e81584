"""P4 for `cases`: a result has the contents that each owner's table had during its run.

Each `change_table` entry spans all tries of one change, and lists the `batches` that the table must
have afterwards. One bank's changes do not overlap.
"""

import math
from itertools import pairwise

from tests.faults.checker.dataset import CASE_BATCH_ROW_COUNT, PooledTables, list_tables


def reads_cases(analysis):
    return "cases" in list_tables(analysis.terms["template"])


def check_table_changes(history, verdict):
    changes = history.list_entries("change_table")
    for change in changes:
        verdict.evidence[f"{change['kind']} changes"] += 1
        expected = len(change["batches"]) * CASE_BATCH_ROW_COUNT
        if change.get("row_count", expected) != expected:
            verdict.violations.append(f"expected {expected} rows after {change}")
    batches = {(e["bank"], e.get("snapshot_id")): set(e["batches"]) for e in changes}
    purges = [change for change in changes if change["kind"] == "purge"]
    for record in history.list_audit_records("release"):
        sent_batches = batches.get((record["bank"], record["details"]["snapshot_id"]))
        for purge in purges if sent_batches and record["details"].get("is_complete") else ():
            if (
                purge["bank"] == record["bank"]
                and purge["end"] < record["start"] - history.clock_skew_seconds
                and sent_batches.intersection(purge["purged_batches"])
            ):
                verdict.violations.append(f"{record['bank']} sent {record['key']} after a purge")


def list_preventing_purges(history, record):
    """Return the purges that may have stopped the stream of `record` before its first byte."""
    details = record["details"]
    if (record.get("byte_count"), details.get("is_complete")) != (0, False):
        return []
    purges = [e for e in history.list_entries("change_table") if e["kind"] == "purge"]
    return [
        purge
        for purge in purges
        if purge["bank"] == record["bank"]
        and not details.get("overhead_byte_count")
        and _get_snapshot_time(history, record) < purge["start"]
        and purge["start"] < details["closed_at"] + history.clock_skew_seconds
    ]


def has_one_pin(history, records):
    """Of one run's release `records` for a table, only an empty one may precede a purge's pin."""

    def is_replaced(record):
        others = [
            other
            for other in records
            if other["details"]["snapshot_id"] != record["details"]["snapshot_id"]
            and not list_preventing_purges(history, other)
        ]
        return any(
            all(
                purge["start"] <= _get_snapshot_time(history, other) < math.inf
                and purge["start"] < other["start"] + history.clock_skew_seconds
                for other in others
            )
            for purge in list_preventing_purges(history, record)
        )

    return len({item["details"]["snapshot_id"] for item in records if not is_replaced(item)}) <= 1


def _get_snapshot_time(history, record):
    snapshot = record["bank"], record["details"].get("snapshot_id", "")
    changes = history.list_entries("change_table")
    times = (e["start"] for e in changes if (e["bank"], e.get("snapshot_id")) == snapshot)
    return min(times, default=math.inf)


def check_case_result(history, analysis, result, start, end):
    """Return the violations of a run that pinned its snapshots between `start` and `end`."""
    terms, loads = analysis.terms, []
    for owner in terms["owners"]:
        changes = [e for e in history.list_entries("change_table") if e["bank"] == owner]
        expected = [
            change["batches"]
            for change, successor in pairwise([*changes, {"end": math.inf}])
            if change["start"] < end and successor["end"] > start and change["kind"] != "drop"
        ]
        if (batches := result["batches"].get(owner, [])) not in expected:
            return [
                f"{analysis.key}: read batches {batches} of {owner}; expected one of {expected}"
            ]
        fields = {"table": "cases", "bank": owner, "row_count": CASE_BATCH_ROW_COUNT}
        loads += [{**fields, "batch": batch, "seed": changes[0]["seed"]} for batch in batches]
    owners = dict.fromkeys(terms["owners"], 0)
    summary = PooledTables(loads).compute_summary(terms["template"], terms["min_amount"], owners)
    if any(result[name] != summary[name] for name in ("row_count", "digest")):
        return [f"{analysis.key}: got {result}, but pooled DuckDB gives {summary}"]
    return []


def may_lack_input(history, analysis, end):
    """Return whether a purge or a drop may have refused a run of `analysis` before `end`."""
    changes = history.group_entries(history.list_entries("change_table"), "bank")
    return reads_cases(analysis) and any(
        change["start"] < end
        and (successor if change["kind"] == "drop" else change)["end"] > analysis.submitted_at
        for owner in analysis.terms["owners"]
        for change, successor in pairwise([*changes[owner,], {"end": math.inf}])
        if change["kind"] in ("purge", "drop")
    )
