"""Arrivals far above capacity: throughput must hold, and the excess be told to retry."""

from bench.disturbances import Disturbances
from bench.phases import compute_throughput, measure_arrivals, measure_capacity, warm_up
from bench.report import Report, count_delivered, summarize_seconds
from bench.testbed import Settings, open_testbed
from consentry.model.errors import OverloadedError

# Until then the client retries an overloaded node, which adds to the load.
_SUBMIT_TIMEOUT_SECONDS = 5.0
_RECOVERY_SECONDS = 5.0


async def measure_overload(settings: Settings, factor: float, duration_seconds: float) -> Report:
    """Throughput at several times capacity, the answers to the excess, and latency afterwards."""
    async with open_testbed(settings) as testbed:
        workload = await testbed.create_workload(is_reuse_allowed=False)
        await warm_up(testbed, workload)
        capacity = await measure_capacity(testbed, workload)
        outcomes, overloaded = await measure_arrivals(
            testbed,
            workload.draw_arrivals(factor * capacity, duration_seconds),
            Disturbances(testbed, workload, 0),
            _SUBMIT_TIMEOUT_SECONDS,
        )
        _, afterwards = await measure_arrivals(
            testbed, workload.draw_arrivals(capacity / 2, _RECOVERY_SECONDS)
        )
    delivered_count = count_delivered(outcomes)
    retryable_count = sum(isinstance(outcome.error, OverloadedError) for outcome in outcomes)
    delivered_seconds = [outcome.seconds for outcome in outcomes if outcome.result is not None]
    return {
        "capacity": capacity,
        "throughput_over_capacity": compute_throughput(outcomes, duration_seconds) / capacity,
        "answers": {
            "delivered": delivered_count,
            "retryable": retryable_count,
            "timed_out_or_failed": len(outcomes) - delivered_count - retryable_count,
        },
        "delivered": summarize_seconds(delivered_seconds),
        "revocations": overloaded["revocations"],
        "afterwards": afterwards[settings.class_names[0]],
    }
