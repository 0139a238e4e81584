"""Summarizes a pass. An analysis without a result counts as infinitely slow."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from statistics import mean
from typing import Any

from bench.reference.check import Verdict
from bench.reference.clients import select_series
from bench.reference.floors import compute_floors
from bench.reference.records import Outcome, Pass, UsageSample, UsageSpan, find_spans
from bench.reference.sustained import summarize_repetitions, summarize_throughput
from bench.reference.workload import CLASS_COUNTS, TEMPLATES, get_visible_name
from bench.report import Report, get_percentile, summarize_seconds

BANK_MBIT_S = 5000.0  # Five links of 1 Gbit/s

_LISTED_COUNT = 5
_ERROR_LENGTH_MAX = 160


def summarize_pass(
    record: Pass,
    verdict: Verdict | None,
    usage: Sequence[Sequence[UsageSample]],
    is_detailed: bool,
    bank_mbit_s: float = BANK_MBIT_S,
    shows_held_out: bool = False,
) -> Report:
    spans = find_spans(record, usage)
    outcomes = [outcome for outcome in record.outcomes if not outcome.is_revoked]
    pooled = {id(record.outcomes[i]): cpu for i, cpu in (verdict or Verdict()).cpu_seconds.items()}

    def summarize_groups(get_label: Callable[[Outcome], str], labels: Iterable[str]) -> Report:
        groups = _group_outcomes(outcomes, get_label, labels)
        return {label: _summarize_group(group, pooled) for label, group in groups.items()}

    def get_subset(outcome: Outcome) -> str:
        subset = "held_out" if TEMPLATES[outcome.name].is_held_out else "tuning"
        return f"{_get_class(outcome)}_{subset}"

    def get_name(outcome: Outcome) -> str:
        return get_visible_name(outcome.name, shows_held_out)

    def get_form(outcome: Outcome) -> str:
        return f"{_get_class(outcome)}_{'literals' if outcome.has_literals else 'parameters'}"

    def describe_error(outcome: Outcome, error: str) -> str:
        # The message after the reason may quote the SQL.
        text = error if get_name(outcome) == outcome.name else error.partition(":")[0]
        return f"{get_name(outcome)}: {text[:_ERROR_LENGTH_MAX]}"

    classes = _group_outcomes(outcomes, _get_class, CLASS_COUNTS)
    report: Report = {
        "source": record.source,
        "dataset": record.dataset.name,
        "classes": summarize_groups(_get_class, CLASS_COUNTS),
    }
    if len({TEMPLATES[outcome.name].is_held_out for outcome in outcomes}) > 1:
        labels = [f"{name}_{subset}" for subset in ("tuning", "held_out") for name in CLASS_COUNTS]
        report["subsets"] = summarize_groups(get_subset, labels)
    if len({outcome.has_literals for outcome in outcomes}) > 1:
        labels = [f"{name}_{form}" for name in CLASS_COUNTS for form in ("parameters", "literals")]
        report["forms"] = summarize_groups(get_form, labels)
    if is_detailed or record.kind in ("each", "join"):
        labels = [get_visible_name(name, shows_held_out) for name in TEMPLATES]
        report["analyses"] = summarize_groups(get_name, labels)
    slowest = sorted(classes.get("small", ()), key=lambda item: -item.seconds)[:_LISTED_COUNT]
    for field in ("phase_seconds", "timings"):
        groups = {**classes, "slowest_small": slowest}.items()
        means = {name: _average([getattr(item, field) for item in group]) for name, group in groups}
        report[f"mean_{field}"] = {name: values for name, values in means.items() if values}
    errors = Counter(describe_error(item, item.error) for item in outcomes if item.error)
    report |= {
        "slowest_small": [f"{get_name(item)}@{item.escrow}" for item in slowest],
        "queue_wait_seconds": _select_metrics(record, "queue_wait_seconds"),
        "background": {k: summarize_seconds(v) for k, v in record.background_seconds.items()},
        "throughput": summarize_throughput(record),
        "repetitions": summarize_repetitions(record, usage),
        "driver": record.driver,
        "revoked_open_counts": record.revoked_open_counts,
        "cost": _summarize_cost(record, list(pooled.values()), spans),
        "cpu_seconds_by_role": _sum_role_seconds(spans),
        **_summarize_counts(record, spans),
        "floors": compute_floors(record, spans, bank_mbit_s),
        "errors": {text: {"count": count} for text, count in errors.most_common(_LISTED_COUNT)},
        "violations": record.violations,
        "checked": {"count": len(pooled), "wrong": len(verdict.differences) if verdict else 0},
        "differences": verdict.differences if verdict else [],
    }
    return {name: value for name, value in report.items() if value}


def summarize_revocations(records: Sequence[Pass]) -> Report:
    """Pool the revocations of a purpose over all of `records`."""
    seconds = [s for item in records for s in item.background_seconds.get("purpose_revocation", ())]
    open_counts = [count for item in records for count in item.revoked_open_counts]
    details = {"seconds": seconds, "open_counts": open_counts}
    return {**summarize_seconds(seconds), **details} if seconds else {}


def _get_class(outcome: Outcome) -> str:
    return TEMPLATES[outcome.name].size_class


def _group_outcomes(
    outcomes: Sequence[Outcome], get_label: Callable[[Outcome], str], labels: Iterable[str]
) -> dict[str, list[Outcome]]:
    groups = {label: [item for item in outcomes if get_label(item) == label] for label in labels}
    return {label: group for label, group in groups.items() if group}


def _summarize_group(outcomes: Sequence[Outcome], pooled: Mapping[int, float]) -> Report:
    seconds = [outcome.seconds for outcome in outcomes]
    pooled_seconds = [pooled[id(outcome)] for outcome in outcomes if id(outcome) in pooled]
    return {
        "count": len(outcomes),
        "undelivered": sum(outcome.result is None for outcome in outcomes),
        "p50": get_percentile(seconds, 50),
        "p99": get_percentile(seconds, 99),
        "worst_delivered": max(filter(math.isfinite, seconds), default=math.nan),
        "released_mb": sum(outcome.released_bytes for outcome in outcomes) / 1e6,
        "releases": sum(outcome.release_count for outcome in outcomes),
        **({"mean_pooled_cpu": mean(pooled_seconds)} if pooled_seconds else {}),
    }


def _average(mappings: Sequence[Mapping[str, float]]) -> dict[str, float]:
    """Return the mean of each key over the mappings that are not empty."""
    totals: dict[str, float] = defaultdict(float)
    for mapping in mappings:
        for name, value in mapping.items():
            totals[name] += value
    return {name: total / sum(map(bool, mappings)) for name, total in totals.items()}


def _select_metrics(record: Pass, prefix: str, divisor: int = 1) -> dict[str, float]:
    return {name: value / divisor for name, value in select_series(record.metrics, prefix).items()}


def _sum_cpu_seconds(spans: Sequence[UsageSpan]) -> float:
    return sum(end.node_cpu_seconds - start.node_cpu_seconds for start, end in spans)


def _sum_role_seconds(spans: Sequence[UsageSpan]) -> dict[str, float]:
    """`unsampled` is what exited workers used after their last sample."""
    seconds: Counter[str] = Counter()
    for start, end in spans:
        seconds.update(end.role_cpu_seconds)
        seconds.subtract(start.role_cpu_seconds)
    seconds["unsampled"] = round(_sum_cpu_seconds(spans) - seconds.total(), 2)
    return dict((+seconds).most_common())


def _summarize_counts(record: Pass, spans: Sequence[UsageSpan]) -> Report:
    """Only `streams` excludes the work of the background appends and revocations."""
    count = max(1, len(record.outcomes))
    external_calls = _select_metrics(record, "peer_calls/external", count)
    internal_calls = _select_metrics(record, "peer_calls/internal", count)
    return {
        "per_analysis": {
            "final_jobs": record.metrics.get("final_jobs", 0) / count,
            "streams": sum(outcome.release_count for outcome in record.outcomes) / count,
            "ledger_batches": internal_calls.get("LedgerBatch", 0),
            "calls_between_members": sum(external_calls.values()),
            "calls_within_members": sum(internal_calls.values()),
            **({"cpu_seconds": _sum_cpu_seconds(spans) / count} if spans else {}),
        },
        "calls_between_members": external_calls,
        "calls_within_members": internal_calls,
    }


def _summarize_cost(
    record: Pass, pooled_seconds: Sequence[float], spans: Sequence[UsageSpan]
) -> Report:
    wall_seconds = record.wall_seconds
    delivered_count = sum(outcome.result is not None for outcome in record.outcomes)
    cost: dict[str, Any] = {
        "wall_seconds": wall_seconds,
        "released_gb": sum(outcome.released_bytes for outcome in record.outcomes) / 1e9,
    }
    if spans:
        cpu_seconds = _sum_cpu_seconds(spans)
        host_seconds = sum(end.host_cpu_seconds - start.host_cpu_seconds for start, end in spans)
        sent_bytes = max(end.sent_bytes - start.sent_bytes for start, end in spans)
        cost |= {
            "hosts": len(spans),
            "node_cpu_seconds": cpu_seconds,
            "analyses_per_core_hour": delivered_count * 3600 / cpu_seconds,
            "host_cpu_seconds": host_seconds,
            "host_busy_share": host_seconds / wall_seconds / sum(s.core_count for s, _ in spans),
            "busiest_link_mbit_s": sent_bytes * 8 / 1e6 / wall_seconds,
        }
    if pooled_seconds:  # Extrapolated, if only a sample was checked
        cost["pooled_cpu_seconds"] = mean(pooled_seconds) * delivered_count
        if spans:
            cost["cpu_over_pooled"] = cpu_seconds / cost["pooled_cpu_seconds"]
    return cost
