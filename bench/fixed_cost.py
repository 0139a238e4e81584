"""Measures the fixed cost of an analysis."""

from bench import cpu, driver
from bench.report import Report, summarize_runs
from bench.testbed import Settings, open_testbed
from bench.workload import create_analysis, get_largest_banks, load_examples
from consentry.devtools.synthetic.dataset import Dataset

_WARM_UP_COUNT = 30


async def measure_fixed_cost(settings: Settings, repeat_count: int) -> Report:
    """One analysis at a time, over 25 banks of 100,000 rows."""
    async with open_testbed(settings) as testbed:
        dataset = Dataset(len(testbed.banks), 100_000, testbed.alliance.dataset.seed, 0)
        table_set = await testbed.load_dataset("equal_banks", dataset)
        template = load_examples()["mule_fan_in"]
        analysis = create_analysis(template, table_set, get_largest_banks(table_set))
        await driver.run_closed_loop(testbed, [analysis] * _WARM_UP_COUNT, 1)
        before = await cpu.sample_settled_cpu(testbed.alliance)
        outcomes = await driver.run_closed_loop(testbed, [analysis] * repeat_count, 1)
        after = await cpu.sample_settled_cpu(testbed.alliance)
        driver.check_results(testbed, outcomes)
    return {
        "consentry": summarize_runs([outcome.seconds for outcome in outcomes]),
        "cpu_ms_per_analysis": cpu.compute_ms_per_analysis(before, after, repeat_count),
    }
