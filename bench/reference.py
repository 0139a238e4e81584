"""The reference workload, and the measurements that vary it: faults, waves and alliance size."""

import asyncio
import os
import time
from contextlib import nullcontext, suppress
from dataclasses import replace
from pathlib import Path

import psutil

from bench import driver
from bench.baselines import open_baselines
from bench.disturbances import Disturbances
from bench.report import Report, count_delivered, format_report, summarize_cost, summarize_outcomes
from bench.testbed import CORE_COUNT, Settings, Testbed, log_progress, open_testbed
from bench.workload import Analysis, Workload
from consentry.devtools.processes import find_processes

CAPACITY_SAMPLE_COUNT = 200
CAPACITY_CONCURRENCY = 2 * CORE_COUNT


async def warm_up(testbed: Testbed, workload: Workload) -> None:
    """Open connections and start workers, as they are in an alliance that has been running."""
    log_progress("Warming up")
    analyses = workload.draw_analyses(
        testbed.settings.warm_up_count, next(iter(workload.table_sets))
    )
    driver.check_results(testbed, await driver.run_closed_loop(testbed, analyses, CORE_COUNT))


async def choose_rate(testbed: Testbed, workload: Workload) -> float:
    """Return half of the analyses per second that the alliance completes in a closed loop."""
    started_at = time.monotonic()
    analyses = workload.draw_analyses(CAPACITY_SAMPLE_COUNT)
    outcomes = await driver.run_closed_loop(testbed, analyses, CAPACITY_CONCURRENCY)
    capacity = count_delivered(outcomes) / (time.monotonic() - started_at)
    driver.check_results(testbed, outcomes)
    log_progress(f"Capacity: {capacity:.1f} analyses per second")
    return capacity / 2


async def measure_arrivals(
    testbed: Testbed,
    arrivals: list[tuple[float, Analysis]],
    disturbances: Disturbances | None = None,
) -> tuple[list[driver.Outcome], Report]:
    """Run `arrivals`, and return their outcomes and figures. Checks follow the timed window."""
    log_progress(f"Running {len(arrivals)} analyses")
    since, cpu_seconds, started_at = time.time(), testbed.get_cpu_seconds(), time.monotonic()
    async with disturbances.run() if disturbances else nullcontext():
        outcomes = await driver.run_open_loop(testbed, arrivals)
    wall_seconds = time.monotonic() - started_at
    cpu_seconds = testbed.get_cpu_seconds() - cpu_seconds
    load_average = os.getloadavg()[0]
    released_bytes = await testbed.count_released_bytes(driver.get_contract_ids(outcomes), since)
    driver.check_results(testbed, outcomes)
    report = {
        **summarize_outcomes(outcomes),
        **(disturbances.summarize() if disturbances else {}),
        "cost": summarize_cost(count_delivered(outcomes), cpu_seconds, wall_seconds),
        "released_bytes": released_bytes,
        "results_checked": count_delivered(outcomes),
        "load_average_after": load_average,
    }
    log_progress(format_report(report, "  "))  # A later phase may fail or be interrupted.
    return outcomes, report


async def measure_steady_load(
    testbed: Testbed,
    workload: Workload,
    rate: float,
    duration_seconds: float,
    pause_fraction: float,
) -> Report:
    arrivals = workload.draw_arrivals(rate, duration_seconds)
    disturbances = Disturbances(testbed, workload, pause_fraction)
    _, report = await measure_arrivals(testbed, arrivals, disturbances)
    return {"analyses_per_second": rate, "pause_fraction": pause_fraction, **report}


async def measure_reference(
    settings: Settings,
    rate: float | None,
    duration_seconds: float,
    pause_fraction: float,
    wave_size: int,
) -> Report:
    """Run the reference workload: open-loop arrivals, and then one wave."""
    async with open_testbed(settings) as testbed:
        workload = await testbed.create_workload()
        await warm_up(testbed, workload)
        rate = rate or await choose_rate(testbed, workload)
        report = {
            "steady": await measure_steady_load(
                testbed, workload, rate, duration_seconds, pause_fraction
            )
        }
        if wave_size:
            wave = [(0.0, analysis) for analysis in workload.draw_analyses(wave_size)]
            disturbances = Disturbances(testbed, workload, pause_fraction)
            _, report["wave"] = await measure_arrivals(testbed, wave, disturbances)
        return report


async def measure_faults(
    settings: Settings, rate: float | None, duration_seconds: float, pause_fraction: float
) -> Report:
    """T1: p99 per size class with paused nodes, over p99 without, on the same arrivals."""
    async with open_testbed(settings) as testbed:
        # Without reuse terms, so that the second pass gains nothing from the first.
        workload = await testbed.create_workload(is_reuse_allowed=False)
        await warm_up(testbed, workload)
        rate = rate or await choose_rate(testbed, workload)
        arrivals = workload.draw_arrivals(rate, duration_seconds)
        _, healthy = await measure_arrivals(testbed, arrivals, Disturbances(testbed, workload, 0))
        outcomes, faulty = await measure_arrivals(
            testbed, arrivals, Disturbances(testbed, workload, pause_fraction)
        )
        return {
            "analyses_per_second": rate,
            "without_faults": healthy,
            "with_faults": faulty,
            "delivered_percent": 100 * count_delivered(outcomes) / len(outcomes),
            "p99_ratio": _get_p99_ratios(settings, faulty, healthy),
        }


async def measure_wave(settings: Settings, wave_size: int, trino_home: Path | None) -> Report:
    """T3: analyses per core-hour in one wave, without reuse, beside pooled DuckDB and Trino."""
    async with open_testbed(settings) as testbed:
        workload = await testbed.create_workload(is_reuse_allowed=False)
        await warm_up(testbed, workload)
        analyses = workload.draw_analyses(wave_size)
        outcomes, own = await measure_arrivals(testbed, [(0.0, analysis) for analysis in analyses])
        report = {"consentry": own}
        with open_baselines(testbed, list(workload.table_sets.values()), trino_home) as baselines:
            for baseline in baselines:
                baseline.run_batch(workload.draw_analyses(settings.warm_up_count), CORE_COUNT)
                batch = baseline.run_batch(analyses, CORE_COUNT)
                batch.check_results(outcomes)
                cost = summarize_cost(wave_size, batch.cpu_seconds, batch.wall_seconds)
                report[baseline.name] = cost
                report[f"efficiency_over_{baseline.name}"] = (
                    own["cost"]["analyses_per_core_hour"] / cost["analyses_per_core_hour"]
                )
        return report


async def measure_scale(
    settings: Settings,
    rate: float | None,
    duration_seconds: float,
    large_bank_count: int,
    idle_seconds: float,
) -> Report:
    """T8: p99 of a larger alliance under the same load, and the cost of an idle node."""
    reports = {}
    for name, bank_count in (("reference", settings.bank_count), ("larger", large_bank_count)):
        async with open_testbed(
            replace(settings, alliance_directory=None, bank_count=bank_count)
        ) as testbed:
            workload = await testbed.create_workload()
            await warm_up(testbed, workload)
            rate = rate or await choose_rate(testbed, workload)
            reports[name] = await measure_steady_load(testbed, workload, rate, duration_seconds, 0)
            if name == "larger":
                reports["idle_node"] = await _measure_idle_cost(testbed, idle_seconds)
    return {
        **reports,
        "p99_ratio": _get_p99_ratios(settings, reports["larger"], reports["reference"]),
    }


async def _measure_idle_cost(testbed: Testbed, idle_seconds: float) -> Report:
    """Return the cost per node, workers and templates included, after `idle_seconds` of rest."""
    await asyncio.sleep(idle_seconds)
    cpu_seconds, started_at = testbed.get_cpu_seconds(), time.monotonic()
    await asyncio.sleep(idle_seconds / 4)
    core_share = (testbed.get_cpu_seconds() - cpu_seconds) / (time.monotonic() - started_at)
    pss_bytes = 0
    for process in find_processes(testbed.alliance.directory):
        with suppress(psutil.NoSuchProcess):
            pss_bytes += process.memory_full_info().pss
    node_count = len(testbed.alliance.nodes)
    return {
        "node_count": node_count,
        "pss_mb": pss_bytes / node_count / 1e6,
        "core_percent": 100 * core_share / node_count,
    }


def _get_p99_ratios(settings: Settings, numerator: Report, denominator: Report) -> Report:
    return {
        name: numerator[name]["p99_seconds"] / denominator[name]["p99_seconds"]
        for name in settings.class_names
        if name in numerator and name in denominator
    }
