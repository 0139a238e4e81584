"""Replays passes on Trino: the same analyses at the same offsets, on the same Parquet files."""

import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa

from bench.reference.analyses.held_out.tables import HELD_OUT_QUERIES
from bench.reference.check import PooledTables
from bench.reference.dataset import TABLE_NAMES
from bench.reference.driver import SEQUENTIAL_KINDS
from bench.reference.records import Outcome, Pass, decode_table
from bench.reference.workload import CLASS_COUNTS, TEMPLATES, Workload
from bench.report import Report, log_progress, summarize_cost, summarize_seconds
from bench.trino import TrinoServer, start_trino
from consentry.devtools.pooled import find_difference


def replay_passes(
    records: Sequence[Pass],
    cache_directory: Path,
    trino_home: Path,
    warm_up_count: int,
    thread_count: int,
) -> Iterator[Report]:
    """Trino runs `thread_count` analyses at a time, and queues the others in order of arrival.

    One server has the tables of the latest pass. No analysis reads a later pass's appends.
    """
    dataset, appended_hours = records[0].dataset, max(item.appended_hours for item in records)
    tables = PooledTables(dataset, cache_directory, appended_hours, thread_count)
    names = dict.fromkeys(outcome.name for record in records for outcome in record.outcomes)
    workload = Workload(dataset, [TEMPLATES[name] for name in names], "warm-up", appended_hours)
    with start_trino(trino_home) as server:
        log_progress("Collecting Trino's statistics")
        for table in sorted(TABLE_NAMES - HELD_OUT_QUERIES.keys()):  # Hive lacks their types.
            paths = {bank: tables.list_files(bank, table) for bank in dataset.banks}
            server.create_table(table, paths)
        log_progress("Warming Trino up")
        with ThreadPoolExecutor(thread_count) as executor:
            drawn = workload.draw_analyses(warm_up_count)
            list(executor.map(lambda a: _run_contract(server, a.template.name, a.contract), drawn))
        for record in records:
            log_progress(f"Replaying a pass: {record.kind}")
            yield _replay_pass(server, record, cache_directory, thread_count)


def _replay_pass(
    server: TrinoServer, record: Pass, cache_directory: Path, thread_count: int
) -> Report:
    tables = PooledTables(record.dataset, cache_directory, record.appended_hours, thread_count)
    outcomes, is_sequential = record.outcomes, record.kind in SEQUENTIAL_KINDS

    def time_analysis(outcome: Outcome) -> tuple[float, pa.Table]:
        scheduled_at = time.monotonic() if is_sequential else started_at + outcome.offset_seconds
        time.sleep(max(0, scheduled_at - time.monotonic()))
        result = _run_contract(server, outcome.name, outcome.contract)
        return time.monotonic() - scheduled_at, result

    with ThreadPoolExecutor(1 if is_sequential else thread_count) as executor:
        cpu_seconds, started_at = server.get_cpu_seconds(), time.monotonic()
        timed = list(zip(outcomes, executor.map(time_analysis, outcomes), strict=True))
        wall_seconds = time.monotonic() - started_at
        cpu_seconds = server.get_cpu_seconds() - cpu_seconds
    seconds: dict[str, list[float]] = {name: [] for name in CLASS_COUNTS}
    differences = []
    for outcome, (duration, result) in timed:
        seconds[TEMPLATES[outcome.name].size_class].append(duration)
        expected = decode_table(tables.get_expected(outcome).result)
        if difference := find_difference(result.cast(expected.schema), expected):
            differences.append(f"{outcome.name}: {difference}")
    return {
        "classes": {name: summarize_seconds(values) for name, values in seconds.items() if values},
        "cost": summarize_cost(len(outcomes), cpu_seconds, wall_seconds),
        "differences": differences,
    }


def _run_contract(server: TrinoServer, template_name: str, contract: dict) -> pa.Table:
    sql = TEMPLATES[template_name].trino_sql or contract["sql"]
    return server.run_contract({**contract, "sql": sql})
