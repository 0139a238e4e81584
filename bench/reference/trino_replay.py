"""Replays a pass on Trino: the same analyses at the same offsets, on the same Parquet files."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa

from bench.reference.check import PooledTables
from bench.reference.dataset import TABLE_NAMES
from bench.reference.driver import SEQUENTIAL_KINDS
from bench.reference.records import Outcome, Pass, decode_table
from bench.reference.workload import CLASS_COUNTS, TEMPLATES, Workload
from bench.report import Report, log_progress, summarize_cost, summarize_seconds
from bench.trino import TrinoServer, start_trino
from consentry.devtools.pooled import find_difference


def replay_pass(
    record: Pass, cache_directory: Path, trino_home: Path, warm_up_count: int, thread_count: int
) -> Report:
    """Trino runs `thread_count` analyses at a time, and queues the others in order of arrival."""
    tables = PooledTables(record.dataset, cache_directory, record.appended_hours, thread_count)
    outcomes = record.outcomes
    templates = [TEMPLATES[name] for name in dict.fromkeys(item.name for item in outcomes)]
    workload = Workload(record.dataset, templates, "warm-up", record.appended_hours)
    is_sequential = record.kind in SEQUENTIAL_KINDS

    def time_analysis(outcome: Outcome) -> tuple[float, pa.Table]:
        scheduled_at = time.monotonic() if is_sequential else started_at + outcome.offset_seconds
        time.sleep(max(0, scheduled_at - time.monotonic()))
        result = _run_contract(server, outcome.name, outcome.contract)
        return time.monotonic() - scheduled_at, result

    with (
        start_trino(trino_home) as server,
        ThreadPoolExecutor(1 if is_sequential else thread_count) as executor,
    ):
        log_progress("Collecting Trino's statistics, and warming it up")
        for table in TABLE_NAMES:
            paths = {bank: tables.list_files(bank, table) for bank in record.dataset.banks}
            server.create_table(table, paths)
        warm_up = workload.draw_analyses(warm_up_count)
        list(executor.map(lambda a: _run_contract(server, a.template.name, a.contract), warm_up))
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
