"""Arrivals far above capacity: throughput must hold, and the excess be told to retry."""

from bench.disturbances import Disturbances
from bench.phases import compute_throughput, measure_arrivals, measure_capacity, warm_up
from bench.report import Report, summarize_seconds, transpose_reports
from bench.testbed import Settings, Testbed, open_testbed
from bench.workload import Workload
from consentry.model.errors import OverloadedError

# Until then the client retries an overloaded node, which adds to the load.
_SUBMIT_TIMEOUT_SECONDS = 5.0
_RECOVERY_SECONDS = 5.0


async def measure_overload(
    settings: Settings, factor: float, duration_seconds: float, repeat_count: int
) -> Report:
    """Throughput at several times capacity, the answers to the excess, and latency afterwards."""
    async with open_testbed(settings) as testbed:
        workload = await testbed.create_workload(is_reuse_allowed=False)
        await warm_up(testbed, workload)
        capacity = await measure_capacity(testbed, workload)
        passes = [
            await _measure_pass(testbed, workload, capacity, factor, duration_seconds)
            for _ in range(repeat_count)
        ]
    return {"capacity": capacity, **transpose_reports(passes)}


async def _measure_pass(
    testbed: Testbed, workload: Workload, capacity: float, factor: float, duration_seconds: float
) -> Report:
    outcomes, overloaded = await measure_arrivals(
        testbed,
        workload.draw_arrivals(factor * capacity, duration_seconds),
        Disturbances(testbed, workload, 0),
        _SUBMIT_TIMEOUT_SECONDS,
    )
    _, afterwards = await measure_arrivals(
        testbed, workload.draw_arrivals(capacity / 2, _RECOVERY_SECONDS)
    )
    delivered = summarize_seconds([item.seconds for item in outcomes if item.result is not None])
    retryable_count = sum(isinstance(outcome.error, OverloadedError) for outcome in outcomes)
    return {
        "throughput_over_capacity": compute_throughput(outcomes, duration_seconds) / capacity,
        "delivered": delivered["count"],
        "retryable": retryable_count,
        "timed_out_or_failed": len(outcomes) - delivered["count"] - retryable_count,
        "delivered_p50_seconds": delivered["p50_seconds"],
        "delivered_p99_seconds": delivered["p99_seconds"],
        "revocation_max_seconds": overloaded["revocations"]["max_seconds"],
        "afterwards_p50_seconds": afterwards[testbed.settings.class_names[0]]["p50_seconds"],
    }
