"""The reference workload, with and without faults, and in waves."""

from pathlib import Path

from bench.baselines import open_baselines
from bench.clients import Outcome
from bench.disturbances import Disturbances
from bench.phases import measure_arrivals, measure_capacity, warm_up
from bench.report import (
    Report,
    compute_p99_ratios,
    count_delivered,
    summarize_cost,
    summarize_passes,
    transpose_reports,
)
from bench.testbed import CORE_COUNT, Settings, open_testbed
from bench.workload import create_variant


async def measure_reference(
    settings: Settings,
    rate: float | None,
    duration_seconds: float,
    pause_fraction: float,
    wave_size: int,
    repeat_count: int,
) -> Report:
    """Run the reference workload: passes of open-loop arrivals, and then as many waves."""
    async with open_testbed(settings) as testbed:
        workload = await testbed.create_workload()
        await warm_up(testbed, workload)
        rate = rate or await measure_capacity(testbed, workload) / 2
        numbers = range(1, repeat_count + 1)
        phases = {f"steady_{n}": workload.draw_arrivals(rate, duration_seconds) for n in numbers}
        for number in numbers:
            phases[f"wave_{number}"] = [(0.0, item) for item in workload.draw_analyses(wave_size)]
        report = {"analyses_per_second": rate, "pause_fraction": pause_fraction}
        for name, arrivals in phases.items():
            if arrivals:
                disturbances = Disturbances(testbed, workload, pause_fraction)
                _, report[name] = await measure_arrivals(testbed, arrivals, disturbances)
        return report


async def measure_faults(
    settings: Settings,
    rate: float | None,
    duration_seconds: float,
    pause_fraction: float,
    repeat_count: int,
) -> Report:
    """T1: p99 per size class with paused nodes, over p99 without, on the same arrivals.

    Each repeat draws arrivals and runs them under both conditions, in alternating order.
    """
    async with open_testbed(settings) as testbed:
        # Without reuse terms, so that a second pass gains nothing from the first.
        workload = await testbed.create_workload(is_reuse_allowed=False)
        await warm_up(testbed, workload)
        rate = rate or await measure_capacity(testbed, workload) / 2
        healthy: list[list[Outcome]] = []
        faulty: list[list[Outcome]] = []
        passes = [
            (faulty, Disturbances(testbed, workload, pause_fraction)),
            (healthy, Disturbances(testbed, workload, 0)),
        ]
        for _ in range(repeat_count):
            arrivals = workload.draw_arrivals(rate, duration_seconds)
            for outcomes, disturbances in passes:
                outcomes.append((await measure_arrivals(testbed, arrivals, disturbances))[0])
                arrivals = [(offset, create_variant(analysis)) for offset, analysis in arrivals]
            passes.reverse()
        without_faults, with_faults = summarize_passes(healthy), summarize_passes(faulty)
        return {
            "analyses_per_second": rate,
            "without_faults": without_faults,
            "with_faults": with_faults,
            "delivered_percent": 100 * sum(map(count_delivered, faulty)) / sum(map(len, faulty)),
            **compute_p99_ratios(with_faults, without_faults),
        }


async def measure_waves(
    settings: Settings, wave_size: int, repeat_count: int, trino_home: Path | None
) -> Report:
    """T3: analyses per core-hour in waves, without reuse, beside pooled DuckDB and Trino."""
    async with open_testbed(settings) as testbed:
        workload = await testbed.create_workload(is_reuse_allowed=False)
        with open_baselines(testbed, list(workload.table_sets.values()), trino_home) as baselines:
            for baseline in baselines:
                baseline.run_batch(workload.draw_analyses(settings.warm_up_count), CORE_COUNT)
            await warm_up(testbed, workload)
            costs: dict[str, list[Report]] = {"consentry": [], **{b.name: [] for b in baselines}}
            waves = []
            for _ in range(repeat_count):
                analyses = workload.draw_analyses(wave_size)
                outcomes, wave = await measure_arrivals(testbed, [(0.0, a) for a in analyses])
                waves.append({**wave["cpu_ms_per_analysis"], "count": count_delivered(outcomes)})
                costs["consentry"].append(wave["cost"])
                for baseline in baselines:
                    batch = baseline.run_batch(analyses, CORE_COUNT)
                    batch.check_results(outcomes)
                    cost = summarize_cost(wave_size, batch.cpu_seconds, batch.wall_seconds)
                    costs[baseline.name].append(cost)
    report = {name: transpose_reports(values) for name, values in costs.items()}
    report["cpu_ms_per_analysis"] = transpose_reports(waves)
    for baseline in baselines:
        report[f"efficiency_over_{baseline.name}"] = [
            own["analyses_per_core_hour"] / other["analyses_per_core_hour"]
            for own, other in zip(costs["consentry"], costs[baseline.name], strict=True)
        ]
    return report
