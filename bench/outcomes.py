"""Latencies per size class, for the measurements of fixed costs."""

import statistics
from collections.abc import Iterable, Sequence
from itertools import chain

from bench.clients import Outcome
from bench.report import Report, summarize_seconds
from bench.workload import SIZE_CLASSES


def summarize_outcomes(outcomes: Sequence[Outcome]) -> Report:
    """Return latencies per size class. An analysis without a result counts as infinitely slow."""
    classes: dict[str, list[Outcome]] = {}
    for outcome in outcomes:
        classes.setdefault(outcome.analysis.table_set.name, []).append(outcome)
    return {
        name: {
            **summarize_seconds([outcome.seconds for outcome in group]),
            "delivered": count_delivered(group),
            "mean_input_mb": statistics.mean(o.analysis.input_bytes for o in group) / 1e6,
        }
        for name, group in sorted(classes.items(), reverse=True)
    }


def count_delivered(outcomes: Iterable[Outcome]) -> int:
    return sum(outcome.result is not None for outcome in outcomes)


def summarize_passes(passes: Sequence[Sequence[Outcome]]) -> Report:
    """Return the latencies of all `passes` together, and the p99 of each."""
    summaries = [summarize_outcomes(outcomes) for outcomes in passes]
    return {
        name: {
            **pooled,
            "pass_p99_seconds": [item[name]["p99_seconds"] for item in summaries if name in item],
        }
        for name, pooled in summarize_outcomes(list(chain.from_iterable(passes))).items()
    }


def compute_p99_ratios(numerator: Report, denominator: Report) -> Report:
    """Divide the p99 of each size class that both results of `summarize_outcomes` contain."""
    return {
        f"{name}_p99_ratio": numerator[name]["p99_seconds"] / denominator[name]["p99_seconds"]
        for name in (size_class.name for size_class in SIZE_CLASSES)
        if name in numerator and name in denominator
    }
