"""The figures that the reference benchmark derives from releases, logs and hosts' counters."""

import asyncio
import json

import pyarrow as pa
import pytest

from bench.reference.arrivals import ArrivalSequence
from bench.reference.check import MissingResultsError, check_pass, select_outcomes
from bench.reference.dataset import Dataset
from bench.reference.records import (
    LogEvent,
    Outcome,
    Pass,
    UsageSample,
    encode_table,
    read_pass,
    write_pass,
)
from bench.reference.releases import RELEASE_SCHEMA
from bench.reference.sustained import summarize_repetitions, summarize_throughput
from bench.reference.time_table import format_time_table
from bench.reference.usage import LogReader
from bench.reference.workload import select_templates

RELEASE = {"outcome": 0, "owner": "bank_01", "receiver": "bank_02/0", "attempt": 0, "fragment": 0}
RELEASE |= {"start_ms": 0, "end_ms": 20_000, "bytes": 10**8, "is_complete": True}


def create_outcome(name="card_testing", seconds=5.0):
    fields = {"contract_yaml": "", "offset_seconds": 0.0, "run_id": "run", "result": b"rows"}
    return Outcome(name=name, seconds=seconds, largest_bank_bytes=10**8, **fields)


def create_pass(outcomes, releases=({},), **fields):
    table = pa.Table.from_pylist([RELEASE | item for item in releases], RELEASE_SCHEMA)
    fields |= {"dataset": Dataset(bank_count=3), "releases": encode_table(table)}
    return Pass(kind="wave", source="", appended_hours=1, ended_at=20, outcomes=outcomes, **fields)


@pytest.mark.parametrize(
    ("releases", "expected_count"),
    [
        pytest.param([{}, {}], 0, id="part_ranges"),
        pytest.param([{}, {"attempt": 1}], 1, id="second_attempt"),
        pytest.param([{}, {"attempt": 1, "owner": "bank_02"}], 0, id="other_owner"),
        pytest.param([{}, {"is_complete": False}], 1, id="aborted"),
        pytest.param([{}, {"is_complete": False, "bytes": 0}], 0, id="aborted_without_rows"),
        pytest.param([{"outcome": -1, "is_complete": False}], 0, id="revoked"),
        pytest.param([{"buckets": "1, 2 of 4"}, {"buckets": "2 of 4", "receiver": "x"}], 1),
        pytest.param([{"buckets": "1, 2 of 4"}, {"buckets": "3 of 4", "receiver": "x"}], 0),
        pytest.param([{"buckets": "1 of 4"}, {"buckets": "2 of 4", "attempt": 1}], 0),
        pytest.param([{"buckets": "1 of 4"}, {"buckets": "1 of 4", "attempt": 1}], 1),
        pytest.param([{"buckets": "1 of 4"}, {"attempt": 1}], 1),
    ],
)
def test_repeated_rows_are_found_in_the_releases(releases, expected_count):
    report = summarize_repetitions(create_pass([create_outcome()], releases), [])

    assert report["counts"]["runs_whose_rows_left_twice"] == expected_count


def test_task_moves_are_read_from_new_and_complete_log_lines(tmp_path):
    fields = {"time": "1970-01-01T00:00:05Z", "level": "warning", "node": "a/0", "run_id": "run"}
    move = fields | {"message": "moving the tasks of a/1: timed out"}
    line, path = json.dumps(move) + "\n", tmp_path / "node.log"
    path.write_text(line)
    reader = LogReader(path)
    other_lines = f"plain text\n{json.dumps(fields | {'level': 'info', 'message': 'run ready'})}\n"

    path.write_text(line + other_lines + line[:9])
    assert reader.read_events() == []
    path.write_text(line + other_lines + line)
    events = [*reader.read_events(), LogEvent(6, "a/0", "revoked", move["message"])]

    usage = [[UsageSample(7, 0, 0, 8, 0, log_events=events)]]
    counts = summarize_repetitions(create_pass([create_outcome()]), usage)["counts"]
    assert (counts["task_moves"], counts["task_moves_of_revoked_runs"]) == (1, 1)


def test_throughput_counts_only_what_ended_within_the_duration():
    record = create_pass([create_outcome(), create_outcome(seconds=20)], duration_seconds=10)

    rates = summarize_throughput(record)

    assert (rates["analyses_per_second"], rates["drain_seconds"]) == (0.1, 10)
    assert rates["largest_bank_mb_per_second"] == 5


def test_table_separates_the_largest_bank_and_the_tail():
    def create_samples(bank_seconds, busy_seconds):
        """The host computes for `busy_seconds`, and sends only in the first 10 s."""
        return [
            UsageSample(
                *(time, 0, min(time, busy_seconds), 1, min(time, 10) * 5 * 10**6, bank_seconds),
                idle_seconds=max(0, time - busy_seconds),
            )
            for time in range(21)
        ]

    waits = {"before_tail": {"bank_01": {"link": 3}}, "whole": {"bank_01": {"link": 7}}}
    record = create_pass([create_outcome()], tail_started_at=10, queue_wait_seconds=waits)

    table = format_time_table(record, [create_samples(0, 15), create_samples(None, 2)], 80)

    assert "**20.0 s,** or 2.00 times the limit" in table
    assert "their sending: half; 90%; last | 9.50; 9.50; 9.50 s |" in table
    assert "| Computing | 100% | 50% | 20% | 0% |" in table
    assert "| Links, sending | 50% | 0% | 50% | 0% |" in table
    assert "| `link` 3.0 | `link` 4.0 |" in table


def test_pass_without_its_results_is_reported_but_not_checked(tmp_path):
    path, record = tmp_path / "01-wave.pass", create_pass([create_outcome()])
    write_pass(path, record)
    assert read_pass(path) == record

    path.with_suffix(".results").unlink()

    assert "0 of 1 undelivered" in format_time_table(read_pass(path), [], 80)
    with pytest.raises(MissingResultsError):
        check_pass(read_pass(path), tmp_path, 1)


def test_class_stride_counts_within_its_class():
    record = create_pass([create_outcome(name) for name in ["card_testing", "join_sum"] * 4])

    assert select_outcomes(record, 1, {"large": 3}) == [0, 1, 2, 4, 6, 7]
    assert select_outcomes(record, 0, {"large": 3}) == [1, 7]


def test_sequence_depends_only_on_the_seed():
    async def pop_contracts(is_concurrent):
        templates = select_templates(["card_testing"])
        with ArrivalSequence(create_pass([]), templates, "a", 0.5, {}) as sequence:
            pops = [sequence.pop_arrival() for _ in range(301)]  # More than one batch
            arrivals = await asyncio.gather(*pops) if is_concurrent else [await p for p in pops]
        return [arrival.contract for arrival in arrivals]

    contracts = asyncio.run(pop_contracts(True))

    assert contracts == asyncio.run(pop_contracts(False))
    assert contracts[0] != contracts[300]
