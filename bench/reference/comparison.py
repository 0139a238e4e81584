"""Compares a pass with faults against the same contracts without, analysis by analysis."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from bench.reference.records import SAMPLE_INTERVAL_SECONDS, Outcome, Pass, UsageSample
from bench.reference.workload import CLASS_COUNTS, TEMPLATES, get_visible_name
from bench.report import Report, get_percentile

_ADDED_SECONDS_MAX = 2
_LISTED_COUNT = 5


class _Pair(NamedTuple):
    outcome_index: int
    outcome: Outcome
    baseline: Outcome

    @property
    def added_seconds(self) -> float:
        """An analysis without a result in either pass counts as infinitely delayed."""
        difference = self.outcome.seconds - self.baseline.seconds
        return difference if math.isfinite(difference) else math.inf


def compare_passes(
    record: Pass,
    baseline: Pass,
    usage: Sequence[Sequence[UsageSample]],
    shows_held_out: bool = False,
) -> Report:
    """Raises `ValueError` unless both passes proposed the same contracts.

    The small analyses are also grouped by the faults at their members. The group `none` shows how
    much two passes differ without a direct cause.
    """
    own, other = (
        [(index, outcome) for index, outcome in enumerate(item.outcomes) if not outcome.is_revoked]
        for item in (record, baseline)
    )
    if [o.contract_yaml for _, o in own] != [o.contract_yaml for _, o in other]:
        raise ValueError("the contracts differ; use the same --seed, --analyses and --passes")
    classes: dict[str, list[_Pair]] = {name: [] for name in CLASS_COUNTS}
    for (index, outcome), (_, baseline_outcome) in zip(own, other, strict=True):
        classes[TEMPLATES[outcome.name].size_class].append(_Pair(index, outcome, baseline_outcome))
    report: Report = {name: _summarize_pairs(pairs) for name, pairs in classes.items() if pairs}
    samples = [sample for host_samples in usage for sample in host_samples if sample.faults]
    by_kind, slowest = defaultdict(list), {}
    for rank, pair in enumerate(sorted(classes["small"], key=lambda item: -item.added_seconds)):
        faults = _find_faults(record, pair.outcome, samples)
        kind = "several" if len(faults) > 1 else next((kind for _, kind in faults), "none")
        by_kind[kind].append(pair)
        if rank < _LISTED_COUNT:
            name = get_visible_name(pair.outcome.name, shows_held_out)
            slowest[f"{name} (outcome {pair.outcome_index})"] = {
                "seconds": pair.outcome.seconds,
                "baseline_seconds": pair.baseline.seconds,
                "faults": [":".join(fault) for fault in faults],
            }
    if samples:
        report["small_by_fault"] = {k: _summarize_pairs(by_kind[k]) for k in sorted(by_kind)}
    return report | ({"most_delayed_small": slowest} if slowest else {})


def _summarize_pairs(pairs: Sequence[_Pair]) -> Report:
    added = [pair.added_seconds for pair in pairs]
    p99 = get_percentile((pair.outcome.seconds for pair in pairs), 99)
    return {
        "count": len(pairs),
        "p99_ratio": p99 / get_percentile((pair.baseline.seconds for pair in pairs), 99),
        "added_min": min(added),
        "added_p50": get_percentile(added, 50),
        "added_max": max(added),
        f"added_over_{_ADDED_SECONDS_MAX}s": sum(item > _ADDED_SECONDS_MAX for item in added),
    }


def _find_faults(
    record: Pass, outcome: Outcome, samples: Sequence[UsageSample]
) -> list[tuple[str, str]]:
    """Return the node and kind of each fault at an owner or the escrow while `outcome` ran."""
    started_at = record.started_at + outcome.offset_seconds
    ended_at = min(started_at + outcome.seconds, record.ended_at)
    members = {*outcome.contract["owners"], outcome.escrow}
    return sorted(
        {
            (node, kind)
            for sample in samples
            if started_at - SAMPLE_INTERVAL_SECONDS
            < sample.time
            < ended_at + SAMPLE_INTERVAL_SECONDS
            for node, kind in sample.faults
            if node.partition("/")[0] in members
        }
    )
