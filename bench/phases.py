"""The phases that measurements of the reference workload are made of."""

import time
from collections.abc import Iterator, Sequence
from contextlib import nullcontext

import psutil

from bench import cpu, driver
from bench.clients import Outcome
from bench.disturbances import Disturbances, Pause
from bench.outcomes import count_delivered, summarize_outcomes
from bench.report import Report, format_report, summarize_cost
from bench.testbed import Testbed, log_progress
from bench.workload import Analysis, Arrivals, Workload
from consentry.model.errors import InvalidRequestError

_WARM_UP_CONCURRENCY = 32
_CAPACITY_CONCURRENCY = 64
_CAPACITY_SECONDS = 20.0
_RAMP_SHARE = 0.25  # The start of a window, which throughput figures leave out
_LISTED_COUNT = 3


async def warm_up(testbed: Testbed, workload: Workload, count: int | None = None) -> None:
    """Open connections and start workers, as they are in an alliance that has been running."""
    analyses = workload.draw_analyses(count or testbed.settings.warm_up_count)
    log_progress(f"Warming up with {len(analyses)} analyses")
    outcomes = await driver.run_closed_loop(testbed, analyses, _WARM_UP_CONCURRENCY)
    driver.check_results(testbed, outcomes)


async def measure_capacity(testbed: Testbed, workload: Workload) -> float:
    """Return the analyses per second that the alliance delivers in a closed loop."""
    deadline = time.monotonic() + _CAPACITY_SECONDS

    def iter_analyses() -> Iterator[Analysis]:
        while time.monotonic() < deadline:
            yield workload.draw_analysis()

    outcomes = await driver.run_closed_loop(testbed, iter_analyses(), _CAPACITY_CONCURRENCY)
    driver.check_results(testbed, outcomes)
    capacity = compute_throughput(outcomes, _CAPACITY_SECONDS)
    log_progress(f"Capacity: {capacity:.1f} analyses per second")
    return capacity


def compute_throughput(outcomes: Sequence[Outcome], duration_seconds: float) -> float:
    """Return deliveries per second while load was offered, without the ramp at the start."""
    end = min(outcome.scheduled_at for outcome in outcomes) + duration_seconds
    window_seconds = (1 - _RAMP_SHARE) * duration_seconds
    delivery_times = (outcome.scheduled_at + outcome.seconds for outcome in outcomes)
    return sum(end - window_seconds <= at < end for at in delivery_times) / window_seconds


async def measure_arrivals(
    testbed: Testbed,
    arrivals: Arrivals,
    disturbances: Disturbances | None = None,
    submit_timeout_seconds: float | None = None,
) -> tuple[list[Outcome], Report]:
    """Run `arrivals`, and return their outcomes and figures. Checks follow the timed window."""
    if not arrivals:
        raise InvalidRequestError("no analysis arrives in the window; raise --rate or --seconds")
    log_progress(f"Running {len(arrivals)} analyses")
    before, client_seconds = cpu.sample_cpu(testbed.alliance), testbed.client_pool.get_cpu_seconds()
    disk_before = psutil.disk_io_counters()
    async with disturbances.run() if disturbances else nullcontext():
        outcomes = await driver.run_open_loop(testbed, arrivals, submit_timeout_seconds)
        wall_seconds = time.monotonic() - outcomes[0].scheduled_at
    after = await cpu.sample_settled_cpu(testbed.alliance)
    disk_after = psutil.disk_io_counters()
    delivered_count = count_delivered(outcomes)
    client_seconds = testbed.client_pool.get_cpu_seconds() - client_seconds
    cpu_seconds = after.total_seconds - before.total_seconds if testbed.is_local else float("nan")
    report = {
        **summarize_outcomes(outcomes),
        **(disturbances.summarize() if disturbances else {}),
        "cost": summarize_cost(delivered_count, cpu_seconds, wall_seconds),
        "cpu_ms_per_analysis": {
            **cpu.compute_ms_per_analysis(before, after, max(delivered_count, 1)),
            "client": 1000 * client_seconds / max(delivered_count, 1),
        },
        "disk_per_analysis": {
            "writes": (disk_after.write_count - disk_before.write_count) / len(outcomes),
            "written_mb": (disk_after.write_bytes - disk_before.write_bytes) / len(outcomes) / 1e6,
        },
        "busiest_cpu_seconds": cpu.find_busiest_processes(before, after, _LISTED_COUNT),
        "slowest": await _describe_slowest(
            testbed, outcomes, disturbances.pauses if disturbances else []
        ),
    }
    driver.check_results(testbed, outcomes)
    log_progress("\n" + format_report(report, "  "))  # A later phase may fail or be interrupted.
    return outcomes, report


async def _describe_slowest(
    testbed: Testbed, outcomes: Sequence[Outcome], pauses: Sequence[Pause]
) -> Report:
    """Return the steps of the slowest analyses of the first size class, and the nodes paused."""
    class_name = testbed.settings.class_names[0]
    delivered = [
        o for o in outcomes if o.result is not None and o.analysis.table_set.name == class_name
    ]
    report = {}
    for outcome in sorted(delivered, key=lambda o: -o.seconds)[:_LISTED_COUNT]:
        analysis = outcome.analysis
        status = (await testbed.get_client(analysis.requester).get_run(outcome.run_id)).status
        started_at = outcome.scheduled_at + time.time() - time.monotonic()
        members = {status.escrow, *analysis.contract["owners"]}
        report[outcome.run_id[-8:]] = {
            "requester": analysis.requester,
            "escrow": status.escrow,
            "owners": len(analysis.contract["owners"]),
            "recorded": outcome.submit_seconds,
            **{event.name: event.time - started_at for event in status.events},
            "delivered": outcome.seconds,
            "paused": [
                f"{pause.node}@{pause.started_at - outcome.scheduled_at:+.2f}"
                for pause in pauses
                if pause.node.member in members
                and -pause.seconds < pause.started_at - outcome.scheduled_at < outcome.seconds
            ],
        }
    return report
