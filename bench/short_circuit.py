"""Measures the work that each kind of early refusal saves: `python -m bench.short_circuit`."""

import asyncio
import statistics
import time
from collections.abc import Awaitable, Callable

import click
import uvloop

from bench.large_join import LARGE_JOIN
from bench.report import Report, count_released_bytes, format_report
from bench.testbed import APPROVAL_RULE, Settings, Testbed, open_testbed
from bench.workload import Contract, create_analysis, create_dataset
from consentry.client.runs import AsyncRun

Interruption = Callable[[AsyncRun], Awaitable[object]]

_REJECTION_RULE = {"name": "no", "when": 'contract.purpose == "fraud_refused"', "action": "reject"}
_INTERRUPTION_DELAY_SECONDS = 0.3


async def _measure_run(
    testbed: Testbed, contract: Contract, expected: str, interrupt: Interruption | None
) -> tuple[float, float, int]:
    """Return the run's seconds, CPU seconds over all nodes, and released bytes."""
    since, cpu_seconds = time.time(), testbed.get_cpu_seconds()
    run = await testbed.get_client(testbed.banks[0]).submit(contract)
    if interrupt is not None:
        await asyncio.sleep(_INTERRUPTION_DELAY_SECONDS)
        await interrupt(run)
    status = await run.wait()
    seconds = time.time() - since
    assert (status.reason or status.state) == expected, status
    # This also waits, so work that outlives the refusal is counted.
    released_bytes = count_released_bytes(await testbed.list_releases({run.contract_id}, since))
    return seconds, testbed.get_cpu_seconds() - cpu_seconds, released_bytes


async def measure_savings(gigabytes: float, repeat_count: int) -> Report:
    async with open_testbed(Settings(None, 5, 3, 1.0, (), 1, 0)) as testbed:
        owners = testbed.banks[:4]
        table_set = await testbed.load_dataset("join", create_dataset(5, gigabytes * 1e9, 1))
        contract = create_analysis(LARGE_JOIN, table_set, owners).contract
        await testbed.apply_rules(owners[-1], [_REJECTION_RULE, APPROVAL_RULE])
        officer = testbed.get_client(owners[-1], "officer")
        cases: dict[str, tuple[Contract, str, Interruption | None]] = {
            "complete": ({}, "ready", None),
            "rejection": ({"purpose": "fraud_refused"}, "rejected", None),
            "precondition": (
                {"conditions": {"pre": ["input.row_count > 1000000000"]}},
                "precondition_failed",
                None,
            ),
            "postcondition": (
                {"conditions": {"post": ["SELECT false FROM result"]}},
                "postcondition_failed",
                None,
            ),
            "cancellation": ({}, "cancelled", AsyncRun.cancel),
            "revocation": ({}, "revoked", lambda run: officer.revoke(contract_id=run.contract_id)),
        }
        await _measure_run(testbed, contract, "ready", None)
        samples: dict[str, list[tuple[float, float, int]]] = {name: [] for name in cases}
        for _ in range(repeat_count):
            for name, (fields, expected, interrupt) in cases.items():
                samples[name].append(
                    await _measure_run(testbed, contract | fields, expected, interrupt)
                )
    return {
        name: {
            "seconds": statistics.median(row[0] for row in rows),
            "cpu_seconds": statistics.median(row[1] for row in rows),
            "max_cpu_seconds": max(row[1] for row in rows),
            "released_mb": statistics.median(row[2] for row in rows) / 1e6,
        }
        for name, rows in samples.items()
    }


@click.command(context_settings={"show_default": True})
@click.option("--gigabytes", default=2.0, help="Arrow size of all banks' tables.")
@click.option("--repeats", "repeat_count", default=3)
def main(gigabytes: float, repeat_count: int) -> None:
    """Run one large join to completion, and refuse or stop it at each possible point."""
    click.echo(format_report(uvloop.run(measure_savings(gigabytes, repeat_count))))


if __name__ == "__main__":
    main()
