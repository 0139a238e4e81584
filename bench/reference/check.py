"""Compares a pass's results with those of one DuckDB process over all banks' files."""

import hashlib
import time
from pathlib import Path
from typing import Any

import duckdb
import msgspec
import pyarrow as pa
from msgspec import Struct

from bench.reference.dataset import TABLE_NAMES, Dataset, write_tables
from bench.reference.records import OMITTED_RESULT, Outcome, Pass, decode_table, encode_table
from consentry.devtools.pooled import find_difference


class Expected(Struct):
    result: bytes
    cpu_seconds: float


class PooledTables:
    """All banks' tables after `appended_hours`. Results are cached beside the tables."""

    def __init__(
        self, dataset: Dataset, cache_directory: Path, appended_hours: int, thread_count: int
    ) -> None:
        self._dataset = dataset
        self._appended_hours = appended_hours
        self._directory = write_tables(dataset, cache_directory, dataset.banks, thread_count)
        (self._directory / "expected").mkdir(exist_ok=True)
        # With one thread, DuckDB 2.0.1 deadlocks on a recursive query over Parquet.
        settings = {"threads": max(thread_count, 2), "async_threads": 0}
        self._connection = duckdb.connect(config=settings)
        self._connection.execute(
            "SET parquet_metadata_cache = true; SET enable_progress_bar = false; "
            "SET TimeZone = 'UTC'; "
            f"SET temp_directory = '{self._directory / 'spill'}'; CREATE SCHEMA alliance"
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


def check_pass(record: Pass, cache_directory: Path, thread_count: int, stride: int = 1) -> Verdict:
    """Check every `stride`-th outcome of `record`, if it was delivered."""
    if any(outcome.result == OMITTED_RESULT for outcome in record.outcomes):
        raise FileNotFoundError("a pass lacks its *.results file; add it, or use --check-every 0")
    tables = PooledTables(record.dataset, cache_directory, record.appended_hours, thread_count)
    verdict = Verdict()
    for index, outcome in list(enumerate(record.outcomes))[::stride]:
        if outcome.result is not None:
            expected = tables.get_expected(outcome)
            verdict.cpu_seconds[index] = expected.cpu_seconds
            actual = decode_table(outcome.result)
            if difference := find_difference(actual, decode_table(expected.result)):
                verdict.differences.append(f"{outcome.name} (outcome {index}): {difference}")
    return verdict
