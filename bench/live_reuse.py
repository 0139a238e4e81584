"""Measures the share of runs that reuse a saved step while every owner appends each second.

Run `python -m bench.live_reuse`. Every run asks to save the step, so a miss replaces it. Each
result is compared with that of a run without reuse over the same rows.
"""

import itertools
import statistics
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

import click
import pyarrow as pa

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import DEFAULT_POLICY

_REQUESTER = "bank_01"
_TIMEOUT_SECONDS = 300
_ROWS_PER_APPEND = 100
_INITIAL_BATCH_COUNT = 3
_WINDOW_FILTERS = {"closed": f"batch < {_INITIAL_BATCH_COUNT}", "open": "batch >= 0"}
_STEP_SQL = "SELECT _owner AS bank, batch, amount FROM alliance.payments WHERE {row_filter}"
_TOTALS_SQL = "SELECT bank, count(*) AS row_count, sum(amount)::BIGINT AS total FROM selected"


@dataclass(frozen=True)
class Sample:
    window: str
    outcome: str  # "reused", or the reasons of the misses
    seconds: float
    rows: list[dict[str, Any]]
    last_batches: dict[str, int]  # By owner, in the pinned snapshot


def append_batch(alliance: LocalAlliance, bank: str, batch: int) -> None:
    """The snapshot's `complete_through` encodes `batch` as a Unix time."""
    amounts = [(batch + 1) * index for index in range(_ROWS_PER_APPEND)]
    alliance.connect(bank, "admin").load_table(
        "payments",
        pa.table({"batch": [batch] * _ROWS_PER_APPEND, "amount": amounts}),
        complete_through=datetime.fromtimestamp(batch, UTC),
    )


def append_until_stopped(alliance: LocalAlliance, bank: str, stop: threading.Event) -> int:
    """Return the number of appends."""
    start = time.monotonic() + alliance.banks.index(bank) / len(alliance.banks)
    for count in itertools.count():
        if stop.wait(max(0.0, start + count - time.monotonic())):
            break
        append_batch(alliance, bank, _INITIAL_BATCH_COUNT + count)
    return count


def create_draft(alliance: LocalAlliance, window: str, purpose: str, where: str) -> dict[str, Any]:
    step_sql = _STEP_SQL.format(row_filter=_WINDOW_FILTERS[window])
    sql = f"WITH selected AS ({step_sql}) {_TOTALS_SQL} {where} GROUP BY bank ORDER BY bank"
    return {"purpose": purpose, "owners": alliance.banks, "escrows": [_REQUESTER], "sql": sql}


def measure_run(alliance: LocalAlliance, window: str, max_staleness: str) -> Sample:
    draft = create_draft(alliance, window, f"bench_{window}", "")
    draft["reuse"] = {"save": ["selected"]}
    if window == "open":
        draft["max_staleness"] = max_staleness
    start = time.monotonic()
    run = alliance.connect(_REQUESTER).submit(draft)
    rows = run.fetch_result(_TIMEOUT_SECONDS).to_pylist()
    seconds, status = time.monotonic() - start, run.get_status()
    reasons = ", ".join(sorted({miss.reason for miss in status.reuse_misses})) or "no step"
    last_batches = {
        item.owner: int(item.complete_through.timestamp())
        for item in status.inputs
        if item.complete_through is not None
    }
    outcome = "reused" if status.reused_intermediates else reasons
    return Sample(window, outcome, seconds, rows, last_batches)


def compute_fresh_rows(alliance: LocalAlliance, sample: Sample) -> list[dict[str, Any]]:
    """Return the result over the rows of the snapshots that `sample` pinned, without reuse."""
    cases = " ".join(f"WHEN '{bank}' THEN {batch}" for bank, batch in sample.last_batches.items())
    where = f"WHERE batch <= CASE bank {cases} END"
    draft = create_draft(alliance, sample.window, "bench_fresh", where)
    run = alliance.connect(_REQUESTER).submit(draft)
    rows: list[dict[str, Any]] = run.fetch_result(_TIMEOUT_SECONDS).to_pylist()
    if run.get_status().reused_intermediates:
        raise RuntimeError(f"the reference run {run.run_id} reused a step")
    return rows


def print_window(alliance: LocalAlliance, window: str, samples: list[Sample]) -> None:
    outcomes = dict(Counter(item.outcome for item in samples))
    equal_count = sum(item.rows == compute_fresh_rows(alliance, item) for item in samples)
    median_seconds = statistics.median(item.seconds for item in samples)
    print(
        f"{window}: {len(samples)} runs, {outcomes}, {equal_count} equal to a fresh run, "
        f"median latency {median_seconds:.2f} s",
        flush=True,
    )


@click.command()
@click.option("--banks", "bank_count", default=25)
@click.option("--duration", "duration_seconds", default=150)
@click.option("--max-staleness", default="1m", help="Of the runs over the open window.")
def main(bank_count: int, duration_seconds: int, max_staleness: str) -> None:
    rules = [{"name": "all", "when": "true", "action": "approve"}]
    with (
        tempfile.TemporaryDirectory(prefix="consentry-bench-") as directory,
        LocalAlliance.create(
            directory,
            bank_count=bank_count,
            nodes_per_bank=1,
            synthetic_row_count=0,
            policy=DEFAULT_POLICY | {"rules": rules},
        ) as alliance,
        ThreadPoolExecutor(bank_count) as pool,
    ):
        for batch in range(_INITIAL_BATCH_COUNT):
            loads = [pool.submit(append_batch, alliance, bank, batch) for bank in alliance.banks]
            for load in loads:
                load.result()
        stop, start, samples = threading.Event(), time.monotonic(), []
        appenders = [pool.submit(append_until_stopped, alliance, b, stop) for b in alliance.banks]
        try:
            while (elapsed_seconds := time.monotonic() - start) < duration_seconds:
                samples += [measure_run(alliance, name, max_staleness) for name in _WINDOW_FILTERS]
                time.sleep(1)
        finally:
            stop.set()
        rate = sum(item.result() for item in appenders) / bank_count / elapsed_seconds
        print(f"{rate:.2f} appends per second and bank", flush=True)
        for window in _WINDOW_FILTERS:
            print_window(alliance, window, [item for item in samples if item.window == window])


if __name__ == "__main__":
    main()
