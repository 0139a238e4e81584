"""Proposes analyses, times them, and checks their results afterwards."""

import asyncio
import json
import math
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pyarrow as pa

from bench.testbed import CORE_COUNT, Testbed, log_progress
from bench.workload import Analysis
from consentry.devtools.pooled import PooledDatabase, find_difference
from consentry.model.errors import ConsentryError

ANALYSIS_TIMEOUT_SECONDS = 600.0


class CheckFailedError(Exception):
    """A result was wrong or a guarantee was violated, so no figure of the run counts."""


@dataclass
class Outcome:
    analysis: Analysis
    seconds: float = math.inf  # From the scheduled start to the delivered result
    result: pa.Table | None = None
    run_id: str | None = None
    contract_id: str | None = None
    error: Exception | None = None


async def run_analysis(
    testbed: Testbed, analysis: Analysis, scheduled_at: float | None = None
) -> Outcome:
    """Propose `analysis` at the monotonic time `scheduled_at`, and fetch its result."""
    client = testbed.get_client(analysis.requester)
    scheduled_at = scheduled_at or time.monotonic()
    await asyncio.sleep(scheduled_at - time.monotonic())
    outcome = Outcome(analysis)
    try:
        run = await client.submit(analysis.contract)
        outcome.run_id, outcome.contract_id = run.run_id, run.contract_id
        outcome.result = await run.fetch_result(timeout_seconds=ANALYSIS_TIMEOUT_SECONDS)
        outcome.seconds = time.monotonic() - scheduled_at
    except (ConsentryError, TimeoutError) as error:
        outcome.error = error
    return outcome


async def run_open_loop(
    testbed: Testbed, arrivals: Sequence[tuple[float, Analysis]]
) -> list[Outcome]:
    """Start each analysis at its offset in seconds, however many others are still running."""
    started_at = time.monotonic()
    return await asyncio.gather(
        *(run_analysis(testbed, analysis, started_at + offset) for offset, analysis in arrivals)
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
        ThreadPoolExecutor(min(CORE_COUNT, 8)) as executor,
    ):
        list(executor.map(check_group, groups.values()))


def get_contract_ids(outcomes: Iterable[Outcome]) -> set[str]:
    return {outcome.contract_id for outcome in outcomes if outcome.contract_id}
