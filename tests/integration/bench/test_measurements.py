"""The benchmark counts every analysis, and fails on a wrong result."""

import asyncio
import math

import pytest

from bench import driver
from bench.phases import measure_arrivals
from bench.testbed import Settings, open_testbed
from bench.workload import Analysis


@pytest.fixture(scope="module")
def settings(create_module_alliance):
    alliance = create_module_alliance(bank_count=3, nodes_per_bank=1, synthetic_row_count=0)
    return Settings(alliance.directory, 3, 1, 0.002, ("small",), seed=1, warm_up_count=0)


def run_with_workload(settings, measure):
    async def run_measurement():
        async with open_testbed(settings) as testbed:
            return await measure(testbed, await testbed.create_workload(is_reuse_allowed=False))

    return asyncio.run(run_measurement())


def test_refused_analysis_counts_as_infinitely_slow(settings):
    async def measure(testbed, workload):
        *approved, last = workload.draw_analyses(8)
        refused = {**last.contract, "conditions": {"post": ["SELECT false"]}}
        analyses = [*approved, Analysis(last.requester, refused, last.table_set)]
        return await measure_arrivals(testbed, [(0.0, analysis) for analysis in analyses])

    outcomes, report = run_with_workload(settings, measure)

    assert outcomes[-1].error.reason == "postcondition_failed"
    assert (report["small"]["count"], report["small"]["delivered"]) == (8, 7)
    assert report["small"]["p99_seconds"] == math.inf
    assert {"node", "sender", "compute", "client"} <= report["cpu_ms_per_analysis"].keys()


def test_wrong_result_fails_the_run(settings):
    async def measure(testbed, workload):
        outcome = await driver.run_analysis(testbed, workload.draw_analysis())
        outcome.result = outcome.result.remove_column(0)
        driver.check_results(testbed, [outcome])

    with pytest.raises(driver.CheckFailedError, match="wrong result"):
        run_with_workload(settings, measure)
