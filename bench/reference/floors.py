"""Lower bounds on a pass's times, from the work that only the largest bank can do.

The bounds hold for the bytes and the CPU time that the pass used, under any schedule that serves
smaller classes first. A design that needs less of either has lower bounds.
"""

import math
from collections.abc import Sequence

from bench.reference.records import Outcome, Pass, UsageSpan
from bench.reference.workload import CLASS_COUNTS, TEMPLATES
from bench.report import Report, get_percentile


def compute_floors(record: Pass, spans: Sequence[UsageSpan], bank_mbit_s: float) -> Report:
    """Return the floor of each class's p99 and of the whole pass.

    CPU time is sampled per pass, so each analysis is charged in proportion to its bytes.
    """
    total_bytes = sum(outcome.largest_bank_bytes for outcome in record.outcomes)
    if not total_bytes:
        return {}
    own_spans = [span for span in spans if span.end.largest_bank_cpu_seconds is not None]
    core_count = sum(span.end.core_count for span in own_spans)
    cpu_seconds = sum(
        (end.largest_bank_cpu_seconds or 0) - (start.largest_bank_cpu_seconds or 0)
        for start, end in own_spans
    )
    seconds_per_byte = {"link_seconds": 8 / (bank_mbit_s * 1e6)}
    if cpu_seconds > 0:
        seconds_per_byte["cpu_seconds"] = cpu_seconds / core_count / total_bytes

    def summarize_floor(outcomes: Sequence[Outcome], measured: float, is_whole: bool) -> Report:
        floors = {
            name: max(
                backlog + (offset if is_whole else 0)
                for offset, backlog in _list_backlogs(outcomes, cost)
            )
            for name, cost in seconds_per_byte.items()
        }
        return {
            "bank_mb": sum(outcome.largest_bank_bytes for outcome in outcomes) / 1e6,
            **floors,
            "measured_seconds": measured,
            "over_floor": measured / floor if (floor := max(floors.values())) else math.inf,
        }

    report: Report = {}
    smaller: list[Outcome] = []
    for name in CLASS_COUNTS:
        group = [o for o in record.outcomes if TEMPLATES[o.name].size_class == name]
        group = sorted((o for o in group if not o.is_revoked), key=lambda o: o.largest_bank_bytes)
        if group:
            # The analyses above the 99th percentile may take any time.
            required = group[: math.ceil(len(group) * 99 / 100)]
            p99 = get_percentile((outcome.seconds for outcome in group), 99)
            report[f"{name}_p99"] = summarize_floor([*smaller, *required], p99, False)
            smaller += required
    report["whole_pass"] = summarize_floor(record.outcomes, record.wall_seconds, True)
    if cpu_seconds > 0:
        host_seconds = sum(
            end.host_cpu_seconds - start.host_cpu_seconds for start, end in own_spans
        )
        report["largest_bank"] = {
            "hosts": len(own_spans),
            "cores": core_count,
            "node_cpu_seconds": cpu_seconds,
            "host_cpu_seconds": host_seconds,
        }
    return report


def _list_backlogs(
    outcomes: Sequence[Outcome], seconds_per_byte: float
) -> list[tuple[float, float]]:
    """Return each arrival's offset, and the seconds of unfinished work just after it."""
    backlogs, previous_offset, backlog = [], 0.0, 0.0
    for outcome in sorted(outcomes, key=lambda item: item.offset_seconds):
        backlog = max(0, backlog - (outcome.offset_seconds - previous_offset))
        backlog += outcome.largest_bank_bytes * seconds_per_byte
        previous_offset = outcome.offset_seconds
        backlogs.append((previous_offset, backlog))
    return backlogs
