"""Formats the verdicts on a history."""

from collections import Counter

from tests.faults.checker.availability import TARGET_SHARE, measure_availability
from tests.faults.checker.coverage import count_features, measure_peak_concurrency
from tests.faults.checker.promises import check_promises

_EXAMPLE_COUNT = 10


def create_report(history):
    """Return the text, and whether every promise is valid and the availability target is met."""
    lines = [
        f"analyses: {len(history.analyses)}, at most {measure_peak_concurrency(history)} at once",
        f"features: {_format_counts(count_features(history))}",
        f"faults: {_format_counts(Counter(e['kind'] for e in history.list_entries('fault')))}",
        "revocations: "
        + _format_counts(Counter(entry["kind"] for entry in history.list_confirmed("revoke"))),
    ]
    verdicts = check_promises(history)
    for promise, verdict in verdicts.items():
        lines.append(f"{promise} {verdict.state}: {_format_counts(verdict.evidence)}")
        lines += _format_examples(verdict.violations + verdict.gaps)
    if not history.list_entries("read_transfers"):
        lines.append("traffic was not observed: P1 and P2 rest on audit trails and client calls")
    availability = measure_availability(history)
    latencies = sorted(availability.latencies) or [0.0]
    lines.append(
        f"delivered: {len(availability.latencies)} of {availability.analysis_count} approvable "
        f"analyses ({availability.share:.3%}; target {TARGET_SHARE:.1%}); "
        f"median {latencies[len(latencies) // 2]:.2f} s, "
        f"p99 {latencies[len(latencies) * 99 // 100]:.2f} s, maximum {latencies[-1]:.2f} s"
    )
    lines += _format_examples(availability.failures)
    errors = [entry["message"] for entry in history.list_entries("error")]
    lines += [f"unexpected errors: {len(errors)}", *_format_examples(errors)]
    is_valid = all(verdict.state == "valid" for verdict in verdicts.values())
    return "\n".join(lines), is_valid and not errors and availability.share >= TARGET_SHARE


def _format_counts(counts):
    return ", ".join(f"{count} {name}" for name, count in sorted(counts.items())) or "none"


def _format_examples(messages):
    lines = [f"    {message}" for message in messages[:_EXAMPLE_COUNT]]
    if len(messages) > _EXAMPLE_COUNT:
        lines.append(f"    and {len(messages) - _EXAMPLE_COUNT} more")
    return lines
