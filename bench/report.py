"""Summarizes and prints figures."""

import math
import sys
import time
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:  # Its module differs between the releases that `bench.reference` measures.
    from consentry.wire.views import AuditRecord

Report = dict[str, Any]

_LISTED_RUN_COUNT_MAX = 10
_BATCH_COUNT = 3


def log_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr, flush=True)


def get_percentile(values: Iterable[float], percent: float) -> float:
    """Return the nearest-rank percentile, which is the maximum for p99 of under 100 values."""
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1] if ordered else math.nan


def summarize_seconds(seconds: Sequence[float]) -> Report:
    return {
        "count": len(seconds),
        "p50_seconds": get_percentile(seconds, 50),
        "p99_seconds": get_percentile(seconds, 99),
        "max_seconds": get_percentile(seconds, 100),
    }


def summarize_runs(seconds: Sequence[float]) -> Report:
    """Return the percentiles and each run. Many runs are listed as the medians of three batches."""
    if len(seconds) <= _LISTED_RUN_COUNT_MAX:
        return {**summarize_seconds(seconds), "runs": list(seconds)}
    bounds = [len(seconds) * index // _BATCH_COUNT for index in range(_BATCH_COUNT + 1)]
    medians = [get_percentile(seconds[start:end], 50) for start, end in pairwise(bounds)]
    return {**summarize_seconds(seconds), "batch_medians": medians}


def summarize_cost(analysis_count: int, cpu_seconds: float, wall_seconds: float) -> Report:
    return {
        "wall_seconds": wall_seconds,
        "cpu_seconds": cpu_seconds,
        "busy_cores": cpu_seconds / wall_seconds,
        "analyses_per_core_hour": analysis_count * 3600 / cpu_seconds,
    }


def count_released_bytes(releases: Iterable["AuditRecord"]) -> int:
    return sum(release.byte_count or 0 for release in releases)


def transpose_reports(reports: Sequence[Report]) -> Report:
    """Return each figure of the first report as a list over all of `reports`."""
    return {name: [report.get(name, 0) for report in reports] for name in reports[0]}


def format_report(report: Report, indent: str = "") -> str:
    """Return one line per entry; a mapping of plain values fits on one line."""
    lines = []
    for name, value in report.items():
        if isinstance(value, dict) and any(isinstance(item, dict) for item in value.values()):
            lines += [f"{indent}{name}:", format_report(value, indent + "  ")]
        else:
            lines.append(f"{indent}{name}: {_format_value(value)}")
    return "\n".join(lines)


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return " ".join(f"{name}={_format_value(item)}" for name, item in value.items())
    if isinstance(value, list):
        return ",".join(map(_format_value, value))
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 1000 else f"{value:.3g}"
    return str(value)
