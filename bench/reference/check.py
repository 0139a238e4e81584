"""Compares a pass's results with those of one DuckDB process over all banks' files."""

import hashlib
import multiprocessing
import time
import uuid
from collections import Counter
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Any

import duckdb
import msgspec
import pyarrow as pa
from msgspec import Struct

from bench.reference.dataset import TABLE_NAMES, Dataset, write_tables
from bench.reference.records import OMITTED_RESULT, Outcome, Pass, decode_table, encode_table
from bench.reference.workload import TEMPLATES
from consentry.devtools.pooled import find_difference


class Expected(Struct):
    result: bytes
    cpu_seconds: float


class PooledTables:
    """All banks' tables after `appended_hours`. Results are cached beside the tables."""

    def __init__(
        self,
        dataset: Dataset,
        cache_directory: Path,
        appended_hours: int,
        thread_count: int,
        memory_mib: int | None = None,
    ) -> None:
        self._dataset = dataset
        self._appended_hours = appended_hours
        self._directory = write_tables(dataset, cache_directory, dataset.banks, thread_count)
        (self._directory / "expected").mkdir(exist_ok=True)
        # With one thread, DuckDB 2.0.1 deadlocks on a recursive query over Parquet.
        settings = {"threads": max(thread_count, 2), "async_threads": 0}
        self._connection = duckdb.connect(config=settings)
        if memory_mib:
            self._connection.execute(f"SET memory_limit = '{memory_mib}MiB'")
        spill_directory = self._directory / f"spill-{uuid.uuid4().hex}"
        self._connection.execute(
            "SET parquet_metadata_cache = true; SET enable_progress_bar = false; "
            "SET TimeZone = 'UTC'; "
            f"SET temp_directory = '{spill_directory}'; CREATE SCHEMA alliance"
        )

    def list_files(self, bank: str, table: str) -> list[Path]:
        paths = [self._directory / bank / f"{table}.parquet"]
        if table == "transactions":
            paths.append(self._directory / "appended" / f"{bank}-{self._appended_hours}.parquet")
            if not paths[-1].exists():
                sql = self._dataset.get_later_sql(bank, 0, self._appended_hours)
                paths[-1].parent.mkdir(exist_ok=True)
                partial_path = paths[-1].with_suffix(f".{time.time_ns()}")
                self._dataset.connect().sql(sql).to_parquet(str(partial_path))
                partial_path.rename(paths[-1])
        return paths

    def get_expected(self, outcome: Outcome) -> Expected:
        contract = outcome.proposed_contract
        question = [
            self._appended_hours,
            contract["owners"],
            contract["sql"],
            contract["parameters"],
        ]
        digest = hashlib.sha256(msgspec.json.encode(question)).hexdigest()
        path = self._directory / "expected" / digest
        if not path.exists():
            self._create_views(contract["owners"])
            started_at = time.process_time()
            result = self._run_query(contract)
            expected = Expected(encode_table(result), time.process_time() - started_at)
            partial_path = path.with_suffix(f".{time.time_ns()}")
            partial_path.write_bytes(msgspec.msgpack.encode(expected))
            partial_path.rename(path)
        return msgspec.msgpack.decode(path.read_bytes(), type=Expected)

    def _create_views(self, owners: list[str]) -> None:
        for table in TABLE_NAMES:
            files = {str(path): bank for bank in owners for path in self.list_files(bank, table)}
            self._connection.execute(
                f"CREATE OR REPLACE VIEW alliance.{table} AS SELECT *, "
                f"{list(files.values())}[file_index::BIGINT + 1] AS _owner "
                f"FROM read_parquet({list(files)})"
            )

    def _run_query(self, contract: dict[str, Any]) -> pa.Table:
        return self._connection.sql(contract["sql"], params=contract["parameters"]).to_arrow_table()


class Verdict(Struct):
    cpu_seconds: dict[int, float] = {}  # Pooled DuckDB's, by the index of each checked outcome
    differences: list[str] = []


class MissingResultsError(Exception):
    """The pass was read without the file of its results."""


def select_outcomes(record: Pass, stride: int, class_strides: Mapping[str, int]) -> list[int]:
    """Return the indexes of the delivered outcomes to check. A stride of 0 selects none.

    The choice does not depend on the pass's length, so releases share their expected results.
    """
    indexes = []
    class_counts: Counter[str] = Counter()
    for index, outcome in enumerate(record.outcomes):
        size_class = TEMPLATES[outcome.name].size_class
        position = class_counts[size_class] if size_class in class_strides else index
        class_counts[size_class] += 1
        step = class_strides.get(size_class, stride)
        if step and position % step == 0 and outcome.result is not None:
            indexes.append(index)
    return indexes


def check_pass(
    record: Pass,
    cache_directory: Path,
    thread_count: int,
    stride: int = 1,
    class_strides: Mapping[str, int] | None = None,
    job_count: int = 1,
    memory_mib: int | None = None,
) -> Verdict:
    """Check the outcomes of `select_outcomes`, in `job_count` processes of `memory_mib` each."""
    verdict = Verdict()
    if not (indexes := select_outcomes(record, stride, class_strides or {})):
        return verdict
    outcomes = [record.outcomes[index] for index in indexes]
    if any(outcome.result == OMITTED_RESULT for outcome in outcomes):
        raise MissingResultsError
    arguments = (record.dataset, cache_directory, record.appended_hours)
    tables = PooledTables(*arguments, thread_count, memory_mib)
    if job_count > 1:  # Processes, because the CPU time of each query is measured
        context = multiprocessing.get_context("spawn")
        job_arguments = (*arguments, thread_count // job_count, memory_mib)
        with ProcessPoolExecutor(job_count, context) as executor:
            longest_first = sorted(outcomes, key=lambda item: -item.released_bytes)
            list(executor.map(partial(_cache_expected, job_arguments), longest_first))
    for index, outcome in zip(indexes, outcomes, strict=True):
        expected = tables.get_expected(outcome)
        verdict.cpu_seconds[index] = expected.cpu_seconds
        actual = decode_table(outcome.result or b"")
        if difference := find_difference(actual, decode_table(expected.result)):
            verdict.differences.append(f"{outcome.name} (outcome {index}): {difference}")
    return verdict


_open_shared_tables = cache(PooledTables)


def _cache_expected(arguments: tuple[Any, ...], outcome: Outcome) -> None:
    _open_shared_tables(*arguments).get_expected(outcome)
