"""Runs the same scan tasks on the threads of one process, and in as many processes."""

import hashlib
import multiprocessing
import resource
import tempfile
import time
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import click
import duckdb

from bench.reference.dataset import Dataset, write_tables
from consentry.contracts.table_rules import PART_FORMAT_SQL
from consentry.engine.warm_up import warm_up
from consentry.owner.scan import sources
from consentry.owner.scan.evaluation import iter_segments
from consentry.workers import database
from consentry.workers.interface import Scan
from tests.support.engine import plan_scan

_BANK = "bank_01"
_QUERIES = (
    "SELECT account_id, counterparty_account_id, amount FROM alliance.t",
    "SELECT account_id, booked_at, country FROM alliance.t WHERE amount >= 100",
    "SELECT counterparty_account_id, sum(amount) FROM alliance.t WHERE amount >= 50 GROUP BY 1",
    "SELECT transaction_id, amount FROM alliance.t WHERE lower(description) LIKE '%urgent%'",
)
# The rows of a part, and how often each query scans it
_SIZES = ((20_000, 100), (800_000, 10))

_scans: list[Scan] = []  # Forked processes inherit it


def _run_scan(index: int) -> str:
    hasher = hashlib.sha256()
    for _, data in iter_segments(_scans[index], _BANK, is_compressed=True):
        hasher.update(data)
    return hasher.hexdigest()


def _measure_design(has_threads: bool, worker_count: int) -> tuple[float, float, list[str]]:
    """Return wall seconds, CPU seconds and the outputs' digests. Run it in a new process."""
    started_at, context = time.perf_counter(), multiprocessing.get_context("fork")
    executor: Executor = (
        ThreadPoolExecutor(worker_count)
        if has_threads
        else ProcessPoolExecutor(worker_count, context)
    )
    with executor:
        digests = list(executor.map(_run_scan, range(len(_scans))))
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return time.perf_counter() - started_at, sum(u.ru_utime + u.ru_stime for u in usages), digests


def _write_parts(cache_directory: Path, directory: Path) -> None:
    tables = write_tables(Dataset(0.01, "iban"), cache_directory, [_BANK], 1) / _BANK
    for row_count, _ in _SIZES:
        sql = f"FROM '{tables}/transactions.parquet' LIMIT {row_count}"
        duckdb.execute(f"COPY ({sql}) TO '{directory}/{row_count}' ({PART_FORMAT_SQL})")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--cache", "cache_directory", type=click.Path(path_type=Path), required=True)
@click.option("--workers", "worker_count", default=4)
@click.option("--repeats", "repeat_count", default=3)
def main(cache_directory: Path, worker_count: int, repeat_count: int) -> None:
    context = multiprocessing.get_context("fork")
    with tempfile.TemporaryDirectory() as name:
        with ProcessPoolExecutor(1, context) as executor:  # This process must have one thread.
            executor.submit(_write_parts, cache_directory, Path(name)).result()
        warm_up()
        database.set_lossless_export(True)
        database.apply_settings(parquet_metadata_cache=True, enable_external_file_cache=False)
        sources.column_cache.bytes_max = 0  # It is not thread-safe.
        for row_count, scan_count in _SIZES:
            path = f"{name}/{row_count}"
            _scans[:] = [plan_scan(sql, path) for sql in _QUERIES] * scan_count
            expected_digests = None
            for has_threads in (False, True) * repeat_count:
                with ProcessPoolExecutor(1, context) as executor:
                    future = executor.submit(_measure_design, has_threads, worker_count)
                    seconds, cpu_seconds, digests = future.result()
                expected_digests = expected_digests or digests
                if digests != expected_digests:
                    raise click.ClickException("the designs' outputs differ")
                design = "threads" if has_threads else "processes"
                click.echo(f"{row_count=} {design}: {seconds=:.2f} {cpu_seconds=:.2f}")


if __name__ == "__main__":
    main()
