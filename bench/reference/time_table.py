"""Shows where the time of a `wave` or `sustained` pass goes, as Markdown."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import numpy

from bench.reference.records import Outcome, Pass, UsageSample, find_spans
from bench.reference.sustained import (
    connect_releases,
    count_largest_bank_bytes,
    summarize_repetitions,
    summarize_throughput,
)
from bench.reference.workload import CLASS_COUNTS, TEMPLATES, get_visible_name
from bench.report import get_percentile

_HostSamples = Sequence[UsageSample]
_GetCounter = Callable[[UsageSample], float]
_Row = Sequence[object]

_DONE_SHARE = 0.95  # Of a host's own work
_LAST_COUNT = 8
_SLOWEST_SMALL_COUNT = 5
_LISTED_WAIT_COUNT = 4
_PHASES: dict[str, _GetCounter] = {
    "planning": lambda sample: sample.role_cpu_seconds.get("planner", 0),
    "scanning": lambda sample: sample.role_cpu_seconds.get("scanner", 0),
    "sending": lambda sample: sample.sent_bytes,
    "computing": lambda sample: sample.role_cpu_seconds.get("compute", 0),
}
_CPU_STATES: dict[str, _GetCounter] = {
    "Computing": lambda sample: sample.host_cpu_seconds,
    "Stolen": lambda sample: sample.steal_seconds,
    "Waiting for disk": lambda sample: sample.iowait_seconds,
    "Idle": lambda sample: sample.idle_seconds,
}
_RELEASE_TIMES_SQL = """
    SELECT outcome, bool_or(buckets IS NOT NULL), min(start_ms) FILTER (owner = $bank) / 1000,
        max(end_ms) FILTER (owner = $bank) / 1000, max(end_ms) / 1000
    FROM releases GROUP BY outcome"""


def format_time_table(
    record: Pass, usage: Sequence[_HostSamples], bank_mbit_s: float, shows_held_out: bool = False
) -> str:
    hosts = [samples for samples in usage if find_spans(record, [samples])]
    own = [samples for samples in hosts if _has_largest_bank(record, samples)]
    others = [samples for samples in hosts if not _has_largest_bank(record, samples)]
    rows = [
        *_list_limit_rows(record, own, hosts, bank_mbit_s),
        *_list_latency_rows(record),
        *_list_progress_rows(record, hosts),
        *_list_interference_rows(record, usage),
    ]
    by_end = sorted(enumerate(record.outcomes), key=lambda item: -_get_end_seconds(item[1]))
    small = [item for item in by_end if TEMPLATES[item[1].name].size_class == "small"]
    small.sort(key=lambda item: -item[1].seconds)
    return "\n\n".join(
        [
            _format_table(("Question", "Answer"), rows),
            _format_utilization(record, own, others, bank_mbit_s),
            "The last analyses to finish. Times are seconds from the start of the pass:",
            _format_analyses(record, by_end[:_LAST_COUNT], shows_held_out),
            "The slowest small analyses:",
            _format_analyses(record, small[:_SLOWEST_SMALL_COUNT], shows_held_out),
        ]
    )


def _has_largest_bank(record: Pass, samples: _HostSamples) -> bool:
    return find_spans(record, [samples])[0].end.largest_bank_cpu_seconds is not None


def _get_end_seconds(outcome: Outcome) -> float:
    return outcome.offset_seconds + outcome.seconds


def _sum_increase(
    hosts: Iterable[_HostSamples], get_counter: _GetCounter, started_at: float, ended_at: float
) -> float:
    """Interpolates between each host's samples."""
    total = 0.0
    for samples in hosts:
        times, values = [item.time for item in samples], list(map(get_counter, samples))
        first, last = numpy.interp([started_at, ended_at], times, values)
        total += last - first
    return total


def find_done_seconds(
    record: Pass, samples: _HostSamples, get_counter: _GetCounter
) -> float | None:
    """Return when the host had done `_DONE_SHARE` of its work in the pass; None if it had none."""
    inner_times = [s.time for s in samples if record.started_at < s.time < record.ended_at]
    times = [record.started_at, *inner_times, record.ended_at]
    values = numpy.interp(times, [s.time for s in samples], list(map(get_counter, samples)))
    if (total := values[-1] - values[0]) <= 0:
        return None
    return float(numpy.interp(values[0] + _DONE_SHARE * total, values, times)) - record.started_at


def _list_limit_rows(
    record: Pass, own: Sequence[_HostSamples], hosts: Sequence[_HostSamples], bank_mbit_s: float
) -> Iterator[_Row]:
    byte_count = sum(outcome.largest_bank_bytes for outcome in record.outcomes)
    limit_seconds = byte_count * 8 / 1e6 / bank_mbit_s
    ratio = record.wall_seconds / limit_seconds if limit_seconds else math.inf
    yield "Duration", f"**{record.wall_seconds:.1f} s,** or {ratio:.2f} times the limit"
    yield (
        "The limit",
        f"**{limit_seconds:.1f} s:** the largest bank released {byte_count / 1e9:.3g} GB, over "
        f"{bank_mbit_s:g} Mbit/s. All banks released "
        f"{sum(outcome.released_bytes for outcome in record.outcomes) / 1e9:.3g} GB",
    )
    for label, group in (("the largest bank's hosts", own), ("all hosts", hosts)):
        if group:
            period = (record.started_at, record.ended_at)
            seconds = _sum_increase(group, _CPU_STATES["Computing"], *period)
            core_count = sum(samples[0].core_count for samples in group)
            text = f"{seconds / core_count:.1f} s: {seconds:.0f} s on {core_count} cores"
            yield f"The limit by the CPU time of {label}", text
    if rates := summarize_throughput(record):
        yield (
            f"In the first {record.duration_seconds:g} s",
            f"**{rates['analyses_per_second']:.1f} analyses a second,** and "
            f"{rates['largest_bank_mb_per_second']:.1f} MB a second from the largest bank. "
            f"The rest ended after {rates['drain_seconds']:.0f} s more",
        )


def _list_latency_rows(record: Pass) -> Iterator[_Row]:
    for name in CLASS_COUNTS:
        if group := [item for item in record.outcomes if TEMPLATES[item.name].size_class == name]:
            megabytes = sum(item.largest_bank_bytes for item in group) / 1e6
            yield (
                f"{name.capitalize()} analyses: p50; p99",
                f"{_format_percentiles([item.seconds for item in group], 50, 99)}. "
                f"{sum(item.result is None for item in group)} of {len(group)} undelivered. "
                f"{megabytes:.0f} MB from the largest bank",
            )


def _list_progress_rows(record: Pass, hosts: Sequence[_HostSamples]) -> Iterator[_Row]:
    for phase, get_counter in _PHASES.items():
        times = [find_done_seconds(record, samples, get_counter) for samples in hosts]
        if seconds := [item for item in times if item is not None]:
            label = f"Hosts done with {_DONE_SHARE:.0%} of their {phase}: half; 90%; last"
            yield label, _format_percentiles(seconds, 50, 90, 100)
    executing = [item.event_offsets.get("executing", math.inf) for item in record.outcomes]
    delivered = list(map(_get_end_seconds, record.outcomes))
    for state, seconds in (("executing", executing), ("delivered", delivered)):
        yield f"Analyses {state}: half; 90%; all", _format_percentiles(seconds, 50, 90, 100)


def _list_interference_rows(record: Pass, usage: Sequence[_HostSamples]) -> Iterator[_Row]:
    labels = {"one_row_append": "One-row appends at the largest bank", "revocation": "Revocations"}
    for name, label in labels.items():
        if seconds := record.background_seconds.get(name):
            text = f"{_format_percentiles(seconds, 50, 99, 100)}, of {len(seconds)}"
            yield f"{label}: p50; p99; slowest", text
    counts = summarize_repetitions(record, usage)["counts"]
    yield "Nodes whose tasks were moved", counts.get("task_moves", "Not measured")
    yield "Runs whose rows left twice", counts["runs_whose_rows_left_twice"]


def _format_utilization(
    record: Pass, own: Sequence[_HostSamples], others: Sequence[_HostSamples], bank_mbit_s: float
) -> str:
    tail_started_at = record.tail_started_at or record.ended_at
    tail_offset = tail_started_at - record.started_at
    periods = {
        f"to {tail_offset:.0f} s": (record.started_at, tail_started_at),
        "in the tail": (tail_started_at, record.ended_at),
    }
    early_bytes = count_largest_bank_bytes(record, tail_offset)
    released_bytes = early_bytes, count_largest_bank_bytes(record, math.inf) - early_bytes
    largest_bank, *other_banks = record.dataset.banks
    groups = {"Largest bank": (own, [largest_bank]), "Others": (others, other_banks)}
    columns: dict[str, dict[str, str]] = {}
    for group, (hosts, banks) in groups.items():
        for is_tail, (label, (start, end)) in enumerate(periods.items()):
            cells = columns[f"{group}, {label}"] = {}
            if end <= start:
                continue
            if hosts:
                cells |= _describe_hosts(hosts, start, end, bank_mbit_s / max(len(own), 1))
            if banks == [largest_bank]:
                share = released_bytes[is_tail] * 8 / 1e6 / (end - start) / bank_mbit_s
                cells["Links, by released bytes"] = f"{share:.0%}"
            waits = _sum_waits(record, "before_tail", banks)
            waits = _sum_waits(record, "whole", banks) - waits if is_tail else waits
            cells["Queue waits that ended, in s"] = _format_largest(waits)
    labels = dict.fromkeys(label for cells in columns.values() for label in cells)
    rows = ([label, *(cells.get(label, "") for cells in columns.values())] for label in labels)
    return _format_table(("", *columns), rows)


def _describe_hosts(
    hosts: Sequence[_HostSamples], started_at: float, ended_at: float, host_mbit_s: float
) -> dict[str, str]:
    def sum_increase(get_counter: _GetCounter) -> float:
        return _sum_increase(hosts, get_counter, started_at, ended_at)

    seconds = {state: sum_increase(get_counter) for state, get_counter in _CPU_STATES.items()}
    total_seconds = sum(seconds.values()) or math.inf
    capacity_bytes = len(hosts) * host_mbit_s * 1e6 / 8 * (ended_at - started_at)
    retransmitted = sum_increase(lambda sample: sample.retransmitted_segment_count)
    sent = max(sum_increase(lambda sample: sample.sent_segment_count), 1)
    return {
        "Hosts": str(len(hosts)),
        **{state: f"{value / total_seconds:.0%}" for state, value in seconds.items()},
        "Links, sending": f"{sum_increase(lambda s: s.sent_bytes) / capacity_bytes:.0%}",
        "Links, receiving": f"{sum_increase(lambda s: s.received_bytes) / capacity_bytes:.0%}",
        "TCP retransmissions": f"{retransmitted:.0f} ({retransmitted / sent:.2%})",
    }


def _sum_waits(record: Pass, period: str, banks: Sequence[str]) -> Counter[str]:
    by_bank = record.queue_wait_seconds.get(period, {})
    return sum((Counter(by_bank.get(bank, {})) for bank in banks), Counter())


def _format_analyses(
    record: Pass, outcomes: Sequence[tuple[int, Outcome]], shows_held_out: bool
) -> str:
    cursor = connect_releases(record).execute(_RELEASE_TIMES_SQL, {"bank": record.dataset.banks[0]})
    releases = {index: values for index, *values in cursor.fetchall()}
    header = ["Analysis", "Requester", "Escrow", "In stages", "Start", "Executing"]
    header += ["Largest bank's releases", "Last release", "Delivered", "MB: largest bank; all"]
    rows = []
    for index, item in outcomes:
        is_staged, first, last, last_of_all = releases.get(index, (False, None, None, None))
        rows.append(
            (
                f"{get_visible_name(item.name, shows_held_out)} ({index})",
                item.requester,
                item.escrow,
                "Yes" if is_staged else "No",
                item.offset_seconds,
                item.event_offsets.get("executing"),
                f"{first:.1f} to {last:.1f}" if last is not None else None,
                last_of_all,
                _get_end_seconds(item),
                f"{item.largest_bank_bytes / 1e6:.0f}; {item.released_bytes / 1e6:.0f}",
                _format_largest(item.timings),
            )
        )
    return _format_table((*header, "Longest phases, in s"), rows)


def _format_largest(seconds: Mapping[str, float]) -> str:
    largest = Counter(seconds).most_common(_LISTED_WAIT_COUNT)
    return ", ".join(f"`{name}` {value:.1f}" for name, value in largest if value >= 0.05)


def _format_percentiles(seconds: Sequence[float], *percents: float) -> str:
    values = (get_percentile(seconds, percent) for percent in percents)
    return "; ".join(f"{value:.{2 if value < 10 else 1}f}" for value in values) + " s"


def _format_table(header: Sequence[str], rows: Iterable[_Row]) -> str:
    def format_cell(value: object) -> str:
        return f"{value:.1f}" if isinstance(value, float) else "" if value is None else str(value)

    lines = [f"| {' | '.join(map(format_cell, row))} |" for row in (header, *rows)]
    return "\n".join([lines[0], "|---" * len(header) + "|", *lines[1:]])
