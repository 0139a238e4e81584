"""The same load on a larger alliance, and the cost of an idle node."""

import asyncio
import statistics
import time
from contextlib import suppress
from dataclasses import replace

import psutil

from bench.disturbances import Disturbances
from bench.outcomes import compute_p99_ratios, summarize_passes
from bench.phases import measure_arrivals, measure_capacity, warm_up
from bench.report import Report, transpose_reports
from bench.testbed import Settings, Testbed, open_testbed
from bench.workload import TableSet, Workload, create_dataset
from consentry.devtools.processes import find_processes

# An idle worker or data connection lasts this long. So after this many seconds' worth of arrivals,
# an alliance is as warm as the load will ever keep it.
_IDLE_TIMEOUT_SECONDS = 120
_IDLE_WINDOW_SECONDS = 10.0
_SAMPLE_COUNT = 2000


async def measure_alliance_size(
    settings: Settings,
    rate: float | None,
    duration_seconds: float,
    repeat_count: int,
    large_bank_count: int,
    idle_seconds: float,
) -> Report:
    """The p99 of a larger alliance under the same load, and the cost of an idle node."""
    reports = {}
    for name, bank_count in (("reference", settings.bank_count), ("larger", large_bank_count)):
        # With more banks, an analysis's owners are smaller on average. Keep its input the same.
        factor = _estimate_mean_input(settings.bank_count) / _estimate_mean_input(bank_count)
        own_settings = replace(
            settings, alliance_directory=None, bank_count=bank_count, scale=settings.scale * factor
        )
        async with open_testbed(own_settings) as testbed:
            workload = await testbed.create_workload(is_reuse_allowed=False)
            if rate is None:
                await warm_up(testbed, workload)
                rate = await measure_capacity(testbed, workload) / 2
            await warm_up(testbed, workload, round(rate * _IDLE_TIMEOUT_SECONDS))
            reports[name] = await _measure_passes(
                testbed, workload, rate, duration_seconds, repeat_count
            )
            if name == "larger" and idle_seconds:
                await asyncio.sleep(idle_seconds)
                windows = [await _measure_idle_cost(testbed) for _ in range(repeat_count)]
                reports["idle_node"] = transpose_reports(windows)
    ratios = compute_p99_ratios(reports["larger"], reports["reference"])
    return {"analyses_per_second": rate, **reports, **ratios}


async def _measure_passes(
    testbed: Testbed, workload: Workload, rate: float, duration_seconds: float, repeat_count: int
) -> Report:
    """Return the latencies of all passes together, and each pass's p99 and CPU time."""
    passes, cpu_ms = [], []
    for _ in range(repeat_count):
        arrivals = workload.draw_arrivals(rate, duration_seconds)
        disturbances = Disturbances(testbed, workload, 0)
        outcomes, report = await measure_arrivals(testbed, arrivals, disturbances)
        passes.append(outcomes)
        cpu_ms.append(report["cpu_ms_per_analysis"])
    return {**summarize_passes(passes), "cpu_ms_per_analysis": transpose_reports(cpu_ms)}


def _estimate_mean_input(bank_count: int) -> float:
    """Return the mean input bytes of an analysis, if the class limit is 1 GB."""
    table_set = TableSet("small", create_dataset(bank_count, 1e9, seed=0), suffix="")
    workload = Workload({table_set.name: table_set}, seed=0, is_reuse_allowed=False)
    return statistics.mean(item.input_bytes for item in workload.draw_analyses(_SAMPLE_COUNT))


async def _measure_idle_cost(testbed: Testbed) -> Report:
    """Return the cost per node in one window, workers and fork servers included."""
    cpu_seconds, started_at = testbed.get_cpu_seconds(), time.monotonic()
    await asyncio.sleep(_IDLE_WINDOW_SECONDS)
    core_share = (testbed.get_cpu_seconds() - cpu_seconds) / (time.monotonic() - started_at)
    pss_bytes = 0
    for process in find_processes(testbed.alliance.directory):
        with suppress(psutil.NoSuchProcess):
            pss_bytes += process.memory_full_info().pss
    node_count = len(testbed.alliance.nodes)
    return {"pss_mb": pss_bytes / node_count / 1e6, "core_percent": 100 * core_share / node_count}
