"""Proposes analyses, times them, and checks their results afterwards."""

import asyncio
import json
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

from bench.clients import ANALYSIS_TIMEOUT_SECONDS as ANALYSIS_TIMEOUT_SECONDS
from bench.clients import Outcome
from bench.testbed import CORE_COUNT, Testbed, log_progress
from bench.workload import Analysis, Arrivals
from consentry.devtools.pooled import PooledDatabase, find_difference

# The client processes receive all arrivals before the first one is due.
_LEAD_SECONDS_PER_ARRIVAL = 0.0005


class CheckFailedError(Exception):
    """A result was wrong or a guarantee was violated, so no figure of the run counts."""


async def run_analysis(testbed: Testbed, analysis: Analysis) -> Outcome:
    """Propose `analysis` now, and fetch its result."""
    return await testbed.client_pool.run_analysis(analysis, time.monotonic(), None)


async def run_open_loop(
    testbed: Testbed, arrivals: Arrivals, submit_timeout_seconds: float | None = None
) -> list[Outcome]:
    """Start each analysis at its offset in seconds, however many others are still running."""
    started_at = time.monotonic() + _LEAD_SECONDS_PER_ARRIVAL * len(arrivals)
    return await asyncio.gather(
        *(
            testbed.client_pool.run_analysis(analysis, started_at + offset, submit_timeout_seconds)
            for offset, analysis in arrivals
        )
    )


async def run_closed_loop(
    testbed: Testbed, analyses: Iterable[Analysis], concurrency: int
) -> list[Outcome]:
    pending = iter(analyses)
    outcomes = []

    async def run_pending() -> None:
        for analysis in pending:
            outcomes.append(await run_analysis(testbed, analysis))

    await asyncio.gather(*(run_pending() for _ in range(concurrency)))
    return outcomes


def check_results(testbed: Testbed, outcomes: Sequence[Outcome]) -> None:
    """Compare every delivered result with pooled DuckDB's, and log the other outcomes."""
    errors = Counter(repr(outcome.error) for outcome in outcomes if outcome.error)
    for error, count in errors.most_common(5):
        log_progress(f"Not delivered, {count} times: {error}")
    groups: dict[str, list[Outcome]] = {}
    for outcome in outcomes:
        if outcome.result is not None:
            groups.setdefault(json.dumps(outcome.analysis.contract), []).append(outcome)

    def check_group(group: list[Outcome]) -> None:
        expected = database.run_contract(group[0].analysis.contract)
        for outcome in group:
            if difference := find_difference(outcome.result, expected):
                raise CheckFailedError(f"wrong result: {difference}; {outcome.analysis.contract}")

    with (
        PooledDatabase(testbed.data_directory, CORE_COUNT) as database,
        ThreadPoolExecutor(CORE_COUNT) as executor,
    ):
        list(executor.map(check_group, groups.values()))


def get_contract_ids(outcomes: Iterable[Outcome]) -> set[str]:
    return {outcome.contract_id for outcome in outcomes if outcome.contract_id}
