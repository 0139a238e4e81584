"""The throughput of a closed loop, and the work that a pass repeated."""

import re
from collections import Counter
from collections.abc import Sequence

import duckdb

from bench.reference.records import Pass, UsageSample, decode_table
from bench.reference.releases import RELEASE_SCHEMA
from bench.reference.workload import CLASS_COUNTS, TEMPLATES
from bench.report import Report

_MOVE_PREFIX = "moving the tasks of "
_CAUSE_COUNT_MAX = 5

# A record does not name its part range, so a complete copy from another replica is not detected.
_REPEATED_OUTCOMES_SQL = {
    # In a run in stages, each node of the escrow pulls its buckets in an attempt of its own.
    "in_several_attempts": """
        SELECT outcome FROM sent GROUP BY outcome, owner, fragment
        HAVING count(DISTINCT attempt) > 1 AND bool_or(buckets IS NULL)""",
    "with_aborted_streams": "SELECT outcome FROM sent WHERE NOT is_complete",
    "with_moved_buckets": """
        SELECT outcome FROM (
            SELECT *, unnest(string_split(split_part(buckets, ' of ', 1), ', ')) AS bucket FROM sent
        ) GROUP BY outcome, owner, fragment, bucket
        HAVING bucket IS NOT NULL AND count(DISTINCT (attempt, receiver)) > 1""",
}


def connect_releases(record: Pass) -> duckdb.DuckDBPyConnection:
    """Return a database with the table `releases`. See `releases.RELEASE_SCHEMA`."""
    connection = duckdb.connect()
    releases = decode_table(record.releases) if record.releases else RELEASE_SCHEMA.empty_table()
    connection.register("releases", releases)
    return connection


def count_largest_bank_bytes(record: Pass, end_seconds: float) -> float:
    """Count up to the offset `end_seconds`, with each stream spread evenly over its time."""
    sql = """
        SELECT sum(bytes * least(1, ($end - start_ms) / greatest(end_ms - start_ms, 1)))
        FROM releases WHERE owner = $bank AND start_ms < $end AND outcome >= 0"""
    parameters = {"end": 1000 * end_seconds, "bank": record.dataset.banks[0]}
    [(byte_count,)] = connect_releases(record).execute(sql, parameters).fetchall()
    return byte_count or 0.0


def summarize_throughput(record: Pass) -> Report:
    """Rates are within the duration."""
    if not (duration := record.duration_seconds):
        return {}
    delivered = Counter(
        TEMPLATES[item.name].size_class
        for item in record.outcomes
        if item.offset_seconds + item.seconds <= duration
    )
    return {
        "analyses_per_second": delivered.total() / duration,
        **{f"{name}_per_second": delivered[name] / duration for name in CLASS_COUNTS},
        "largest_bank_mb_per_second": count_largest_bank_bytes(record, duration) / 1e6 / duration,
        "started": len(record.outcomes),
        "undelivered": sum(item.result is None for item in record.outcomes),
        "drain_seconds": record.wall_seconds - duration,
    }


def summarize_repetitions(record: Pass, usage: Sequence[Sequence[UsageSample]]) -> Report:
    """Count moved tasks and repeated rows. Runs that were revoked or timed out repeat nothing."""
    delivered = {i for i, item in enumerate(record.outcomes) if item.result and not item.is_revoked}
    connection = connect_releases(record)
    connection.execute("CREATE VIEW sent AS FROM releases WHERE bytes > 0")
    repeated = {
        name: delivered.intersection(index for (index,) in connection.sql(sql).fetchall())
        for name, sql in _REPEATED_OUTCOMES_SQL.items()
    }
    report: Report = {
        "runs_whose_rows_left_twice": len(set().union(*repeated.values())),
        **{name: len(indexes) for name, indexes in repeated.items()},
    }
    if not usage:
        return {"counts": report}
    run_ids = {item.run_id for item in record.outcomes if item.run_id and not item.is_revoked}
    events = [
        event
        for samples in usage
        for sample in samples
        for event in sample.log_events
        if record.started_at <= event.time <= record.ended_at
    ]
    moves = [event for event in events if event.message.startswith(_MOVE_PREFIX)]
    report["task_moves"] = sum(event.run_id in run_ids for event in moves)
    report["task_moves_of_revoked_runs"] = len(moves) - report["task_moves"]
    messages = Counter(
        re.sub(r"\w*\d\w*", "N", event.message)
        for event in events
        if event.run_id is None or event.run_id in run_ids
    )
    frequent = {text: {"count": count} for text, count in messages.most_common(_CAUSE_COUNT_MAX)}
    return {"counts": report, **({"log_messages": frequent} if frequent else {})}
