"""The same analyses on the same Parquet files and cores, without consent."""

import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pyarrow as pa

from bench.clients import Outcome
from bench.driver import CheckFailedError
from bench.testbed import CORE_COUNT, Testbed, log_progress
from bench.trino import TrinoServer, start_trino
from bench.workload import Analysis, Contract, TableSet
from consentry.devtools.pooled import PooledDatabase, find_difference, run_query


@dataclass
class Batch:
    baseline_name: str
    results: list[pa.Table]
    seconds: list[float]  # Per analysis
    wall_seconds: float
    cpu_seconds: float

    def check_results(self, outcomes: Sequence[Outcome]) -> None:
        """Confirm that the baseline answered the same questions as the checked `outcomes`."""
        for result, outcome in zip(self.results, outcomes, strict=True):
            if outcome.result is None:
                continue
            if difference := find_difference(result.cast(outcome.result.schema), outcome.result):
                raise CheckFailedError(
                    f"{self.baseline_name} differs: {difference}; {outcome.analysis.contract}"
                )


class Baseline(ABC):
    name: str

    @abstractmethod
    def prepare_query(self, contract: Contract) -> Callable[[], pa.Table]:
        """Do the untimed setup for `contract`, and return the function that runs it."""

    @abstractmethod
    def get_cpu_seconds(self) -> float: ...

    def run_batch(self, analyses: Sequence[Analysis], concurrency: int) -> Batch:
        def time_query(query: Callable[[], pa.Table]) -> tuple[pa.Table, float]:
            started_at = time.monotonic()
            return query(), time.monotonic() - started_at

        queries = [self.prepare_query(analysis.contract) for analysis in analyses]
        cpu_seconds, started_at = self.get_cpu_seconds(), time.monotonic()
        with ThreadPoolExecutor(concurrency) as executor:
            timed_results = list(executor.map(time_query, queries))
        return Batch(
            self.name,
            results=[result for result, _ in timed_results],
            seconds=[seconds for _, seconds in timed_results],
            wall_seconds=time.monotonic() - started_at,
            cpu_seconds=self.get_cpu_seconds() - cpu_seconds,
        )


class PooledBaseline(Baseline):
    name = "pooled_duckdb"

    def __init__(self, database: PooledDatabase) -> None:
        self._database = database

    def prepare_query(self, contract: Contract) -> Callable[[], pa.Table]:
        return partial(run_query, self._database.open_cursor(contract), contract)

    def get_cpu_seconds(self) -> float:
        return time.process_time()


class TrinoBaseline(Baseline):
    name = "trino"

    def __init__(self, server: TrinoServer) -> None:
        self._server = server

    def prepare_query(self, contract: Contract) -> Callable[[], pa.Table]:
        return partial(self._server.run_contract, contract)

    def get_cpu_seconds(self) -> float:
        return self._server.get_cpu_seconds()


@contextmanager
def open_baselines(
    testbed: Testbed, table_sets: Sequence[TableSet], trino_home: Path | None
) -> Iterator[list[Baseline]]:
    """Yield pooled DuckDB, and Trino if `trino_home` is given."""
    with ExitStack() as stack:
        database = stack.enter_context(PooledDatabase(testbed.data_directory, CORE_COUNT))
        baselines: list[Baseline] = [PooledBaseline(database)]
        if trino_home is None:
            log_progress("Trino is not measured: pass --trino-home")
        else:
            log_progress("Starting Trino and collecting its statistics")
            server = stack.enter_context(start_trino(trino_home))
            server.create_tables(testbed.data_directory, [item.suffix for item in table_sets])
            baselines.append(TrinoBaseline(server))
        yield baselines
