"""Times a member's first analysis beside its second: `python -m bench.cold_members`.

Each requester has no open connection, catalog or plan. The owners and escrows are warm.
"""

import statistics
from dataclasses import replace

import click
import uvloop

from bench import driver
from bench.testbed import Settings, open_testbed
from bench.workload import create_analysis, get_largest_banks, load_examples


async def measure_first_analyses(owner_count: int, seed: int) -> None:
    templates = list(load_examples().values())
    bank_count = owner_count + len(templates)
    async with open_testbed(Settings(None, bank_count, 3, 0.02, ("small",), seed, 0)) as testbed:
        table_set = await testbed.load_size_class("small")
        owners = get_largest_banks(table_set, owner_count)
        requesters = [bank for bank in testbed.banks if bank not in owners]
        analyses = [create_analysis(template, table_set, owners) for template in templates]
        # The escrow is fixed, since the default one depends on the requester.
        analyses = [replace(a, contract={**a.contract, "escrows": owners[:1]}) for a in analyses]
        await driver.run_closed_loop(testbed, analyses * 2, 1)
        analyses = [replace(a, requester=r) for a, r in zip(analyses, requesters, strict=True)]
        for label in ("first", "second"):
            outcomes = await driver.run_closed_loop(testbed, analyses, 1)
            driver.check_results(testbed, outcomes)
            submit_ms = 1000 * statistics.median(outcome.submit_seconds for outcome in outcomes)
            total_ms = 1000 * statistics.median(outcome.seconds for outcome in outcomes)
            print(
                f"{label} analysis: recorded at {submit_ms:.0f} ms, delivered at {total_ms:.0f} ms"
            )


@click.command(help=__doc__)
@click.option("--owners", "owner_count", type=click.IntRange(3, 25), default=24)
@click.option("--seed", default=1)
def main(owner_count: int, seed: int) -> None:
    uvloop.run(measure_first_analyses(owner_count, seed))


if __name__ == "__main__":
    main()
