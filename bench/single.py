"""Measurements of one analysis at a time: fixed cost, reuse and released bytes."""

import asyncio
import time
from collections import defaultdict
from pathlib import Path

from bench import cpu, driver
from bench.baselines import open_baselines
from bench.clients import Outcome
from bench.report import Report, count_released_bytes, get_percentile, summarize_runs
from bench.testbed import Settings, Testbed, open_testbed
from bench.workload import (
    Analysis,
    create_analysis,
    get_largest_banks,
    load_examples,
)
from consentry.devtools.pooled import PooledDatabase
from consentry.devtools.synthetic.dataset import PERIOD_END, Dataset

_LISTED_WARM_UP_COUNT = 3
_LARGE_PAYMENT = f"amount >= 2000 AND booked_at < TIMESTAMP '{PERIOD_END}'"
SELECTIVE_JOIN = {
    "title": "Large payments to high-risk accounts",
    "sql": f"""
        SELECT t.transaction_id, t.amount, a.customer_name
        FROM alliance.transactions t
        JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
        WHERE {_LARGE_PAYMENT} AND a.risk_score >= 90 ORDER BY t.transaction_id""",
}
# What `SELECTIVE_JOIN` needs from its owners, stated independently of the planner.
SELECTIVE_JOIN_INPUTS = (
    "SELECT transaction_id, counterparty_account_id, amount FROM alliance.transactions "
    f"WHERE {_LARGE_PAYMENT}",
    "SELECT account_id, customer_name FROM alliance.accounts WHERE risk_score >= 90",
)


async def measure_fixed_cost(
    settings: Settings, repeat_count: int, trino_home: Path | None
) -> Report:
    """T2: one analysis over 25 banks of 100,000 rows, beside pooled DuckDB and Trino."""
    async with open_testbed(settings) as testbed:
        dataset = Dataset(len(testbed.banks), 100_000, testbed.alliance.dataset.seed, 0)
        table_set = await testbed.load_dataset("equal_banks", dataset)
        template = load_examples()["mule_fan_in"]
        analysis = create_analysis(template, table_set, get_largest_banks(table_set))
        return await compare_alternately(testbed, analysis, 30, repeat_count, trino_home)


async def measure_reuse(settings: Settings, repeat_count: int) -> Report:
    """T7: an analysis that reuses the saved join of another, and the same one without reuse."""
    async with open_testbed(settings) as testbed:
        table_set = await testbed.load_size_class("medium")
        owners = get_largest_banks(table_set)

        def create_example(name: str, purpose: str, is_reuse_allowed: bool) -> Analysis:
            template = load_examples()[name]
            parameters = {**template["parameters"], "min_amount": 1}
            template = {**template, "purpose": purpose, "parameters": parameters}
            return create_analysis(template, table_set, owners, is_reuse_allowed=is_reuse_allowed)

        phases: dict[str, list[Outcome]] = {"without_reuse": [], "saving": [], "with_reuse": []}
        since = time.time()
        for _ in range(1 + repeat_count):
            purpose = f"fraud_reuse_{time.time_ns()}"  # No join saved earlier admits it.
            later = create_example("high_risk_corridors", purpose, is_reuse_allowed=False)
            saving = create_example("mule_fan_in", purpose, is_reuse_allowed=True)
            for outcomes, analysis in zip(phases.values(), (later, saving, later), strict=True):
                outcomes.append(await driver.run_analysis(testbed, analysis))
        report = {"input_mb": later.input_bytes / 1e6}
        for name, (first, *outcomes) in phases.items():
            driver.check_results(testbed, [first])
            report[name] = {
                "first_seconds": first.seconds,
                **await _summarize_runs(testbed, outcomes, since),
            }
        speedup = report["without_reuse"]["p50_seconds"] / report["with_reuse"]["p50_seconds"]
        return {**report, "speedup": speedup}


async def measure_released_bytes(settings: Settings, repeat_count: int) -> Report:
    """T9: bytes that a selective analysis releases, over the Arrow size of what it needs."""
    async with open_testbed(settings) as testbed:
        table_set = await testbed.load_size_class("medium")
        owners = get_largest_banks(table_set)
        since = time.time()
        analysis = create_analysis(SELECTIVE_JOIN, table_set, owners)
        outcomes = [await driver.run_analysis(testbed, analysis) for _ in range(repeat_count)]
        runs = await _summarize_runs(testbed, outcomes, since)
        inputs = [create_analysis({"sql": sql}, table_set, owners) for sql in SELECTIVE_JOIN_INPUTS]
        with PooledDatabase(testbed.data_directory) as database:
            needed_bytes = sum(database.run_contract(item.contract).nbytes for item in inputs)
        return {
            "runs": runs,
            "table_bytes": table_set.get_input_bytes(owners),
            "needed_bytes": needed_bytes,
            "released_over_needed": [count / needed_bytes for count in runs["released_bytes"]],
        }


async def _summarize_runs(testbed: Testbed, outcomes: list[Outcome], since: float) -> Report:
    driver.check_results(testbed, outcomes)
    releases = await testbed.list_releases(driver.get_contract_ids(outcomes), since)
    return {
        **summarize_runs([outcome.seconds for outcome in outcomes]),
        "released_bytes": [
            count_released_bytes(item for item in releases if item.run_id == outcome.run_id)
            for outcome in outcomes
        ],
    }


async def compare_alternately(
    testbed: Testbed,
    analysis: Analysis,
    warm_up_count: int,
    repeat_count: int,
    trino_home: Path | None,
) -> Report:
    """Time `analysis` on each system in turn, `repeat_count` times after `warm_up_count`."""
    outcomes: list[Outcome] = []
    seconds: dict[str, list[float]] = defaultdict(list)

    async def run_systems(count: int) -> None:
        for _ in range(count):
            outcomes.append(await driver.run_analysis(testbed, analysis))
            seconds["consentry"].append(outcomes[-1].seconds)
            for baseline in baselines:
                batch = await asyncio.to_thread(baseline.run_batch, [analysis], 1)
                batch.check_results(outcomes[-1:])
                seconds[baseline.name] += batch.seconds

    with open_baselines(testbed, [analysis.table_set], trino_home) as baselines:
        await run_systems(warm_up_count)
        before = await cpu.sample_settled_cpu(testbed.alliance)
        await run_systems(repeat_count)
        after = await cpu.sample_settled_cpu(testbed.alliance)
    driver.check_results(testbed, outcomes)
    timed = {name: values[warm_up_count:] for name, values in seconds.items()}
    medians = {name: get_percentile(values, 50) for name, values in timed.items()}
    return {
        **{name: summarize_runs(values) for name, values in timed.items()},
        "first_seconds": {name: values[:_LISTED_WARM_UP_COUNT] for name, values in seconds.items()},
        "cpu_ms_per_analysis": cpu.compute_ms_per_analysis(before, after, repeat_count),
        **{f"time_over_{b.name}": medians["consentry"] / medians[b.name] for b in baselines},
    }
