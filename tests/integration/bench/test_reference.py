"""The reference workload is repeatable, counts every analysis, and detects a wrong result."""

import asyncio
import math
import signal
import subprocess
import sys
from collections import Counter
from datetime import date, datetime
from pathlib import Path

import duckdb
import pytest
from msgspec.structs import replace

from bench.literals import inline_parameters
from bench.reference import host
from bench.reference.check import check_pass
from bench.reference.comparison import compare_passes
from bench.reference.dataset import TABLE_NAMES, Dataset, write_tables
from bench.reference.driver import Load, run_pass
from bench.reference.records import (
    Outcome,
    Pass,
    UsageSample,
    decode_table,
    list_pass_paths,
    read_pass,
)
from bench.reference.report import summarize_pass, summarize_revocations
from bench.reference.time_table import format_time_table
from bench.reference.workload import MIXED_TEMPLATES, Workload, select_templates
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.layout import LOCAL_HOST

DATASET = Dataset(scale=0.0002, id_form="iban", bank_count=3)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Holds the cache, and an alliance that was started from its saved store."""
    directory = tmp_path_factory.mktemp("reference")
    host.prepare(directory / "alliance", DATASET, 1, ())
    with LocalAlliance(directory / "alliance") as alliance:
        host.load_tables(alliance.directory, LOCAL_HOST, directory, 2)
        alliance.stop()
        host.save_store(alliance.directory, directory / "store")
        host.restore_store(directory / "store", alliance.directory, LOCAL_HOST, {})
        host.start_nodes(alliance.directory, LOCAL_HOST)
        yield directory


def record_pass(directory, kind, load):
    path = asyncio.run(run_pass(directory / "alliance", DATASET, directory / "output", kind, load))
    return read_pass(path)


@pytest.fixture(scope="module")
def each_pass(directory):
    return record_pass(directory, "each", Load(templates=MIXED_TEMPLATES))


def test_every_analysis_is_delivered_and_equals_pooled_duckdb(directory, each_pass):
    verdict = check_pass(each_pass, directory, 2)

    assert [outcome.error for outcome in each_pass.outcomes if outcome.error] == []
    assert (len(verdict.cpu_seconds), verdict.differences) == (len(MIXED_TEMPLATES), [])
    assert all(outcome.release_count > 0 for outcome in each_pass.outcomes)
    assert each_pass.outcomes[-1].released_bytes > each_pass.outcomes[-1].largest_bank_bytes > 0


def test_half_of_the_analyses_are_proposed_with_literals(each_pass):
    proposed = [outcome.proposed_contract for outcome in each_pass.outcomes if outcome.has_literals]

    assert len(proposed) == len(MIXED_TEMPLATES) / 2
    assert not any(contract["parameters"] for contract in proposed)


def test_report_counts_jobs_and_calls_from_the_nodes_metrics(each_pass):
    report = summarize_pass(each_pass, None, [], is_detailed=False)

    assert 1 <= report["per_analysis"]["final_jobs"] < 1.2
    assert report["per_analysis"]["calls_between_members"] >= 4
    assert report["per_analysis"]["calls_within_members"] == 0  # Each bank has one node


def test_report_names_held_out_analyses_only_on_request(each_pass):
    names = [template.name for template in select_templates(["held_out"])]
    failed = [
        replace(item, error="invalid: SELECT") for item in each_pass.outcomes if item.name in names
    ]
    record = replace(each_pass, outcomes=failed)

    hidden = str([summarize_pass(record, None, [], True), compare_passes(record, record, [])])
    shown = str(summarize_pass(record, None, [], True, shows_held_out=True))

    assert [text for text in [*names, "SELECT"] if text in hidden or text not in shown] == []


def test_lookup_pass_is_delivered_and_equals_pooled_duckdb(directory):
    record = record_pass(directory, "lookup", Load(templates=[], rate=6, duration_seconds=1))

    verdict = check_pass(record, directory, 2)

    assert (len(verdict.cpu_seconds), verdict.differences) == (6, [])
    assert len({outcome.run_id for outcome in record.outcomes}) == 6
    assert all(decode_table(outcome.result).num_rows for outcome in record.outcomes)


def test_result_without_an_acknowledged_append_is_wrong(directory, each_pass):
    [outcome] = [item for item in each_pass.outcomes if item.name == "payee_risk"]
    later_yaml = outcome.contract_yaml.replace("until: 2026-12-30", "until: 2026-12-31")
    stale_pass = replace(
        each_pass,
        appended_hours=each_pass.appended_hours + 12,
        outcomes=[replace(outcome, contract_yaml=later_yaml)],
    )

    [difference] = check_pass(stale_pass, directory, 2).differences

    assert difference.startswith("payee_risk")


def test_refused_analysis_counts_as_infinitely_slow(directory):
    fields = {"conditions": {"post": ["SELECT false"]}}
    load = Load(templates=select_templates(["card_testing"]), wave_size=2, contract_fields=fields)

    report = summarize_pass(record_pass(directory, "wave", load), None, [], is_detailed=False)

    assert report["classes"]["small"]["undelivered"] == 2
    assert report["classes"]["small"]["p99"] == math.inf


def test_revocation_pass_revokes_new_analyses_in_each_round(directory):
    load = Load(templates=select_templates(["card_testing"]), wave_size=6, revocation_count=3)

    record = record_pass(directory, "revocation", load)

    purposes = Counter(item.contract["purpose"] for item in record.outcomes if item.is_revoked)
    assert list(purposes.values()) == [4, 4, 4]
    assert all(item.run_id for item in record.outcomes)
    summary = summarize_revocations([record, record])
    assert (summary["count"], record.violations) == (6, [])
    assert summary["p99_seconds"] == max(record.background_seconds["purpose_revocation"]) < math.inf


def test_sustained_pass_replaces_each_analysis_beside_appends_and_revocations(directory):
    load = Load(templates=select_templates(["card_testing"]), wave_size=3, duration_seconds=2)

    record = record_pass(directory, "sustained", load)

    verdict = check_pass(record, directory, 2, job_count=2, memory_mib=500)
    assert (len(verdict.cpu_seconds), verdict.differences) == (len(record.outcomes), [])
    periods = [(o.offset_seconds, o.offset_seconds + o.seconds) for o in record.outcomes]
    assert max(sum(start <= at < end for start, end in periods) for at, _ in periods) <= 3
    assert all(end > 1 or any(start >= end for start, _ in periods) for _, end in periods)
    assert len(record.background_seconds["revocation"]) == 3
    assert max(record.background_seconds["one_row_append"]) < math.inf
    releases = decode_table(record.releases).to_pylist()
    assert len({(row["stream"], row["fragment"]) for row in releases}) == len(releases)
    assert all(outcome.release_count for outcome in record.outcomes)
    assert "Runs whose rows left twice" in format_time_table(record, [], 1000)


def start_drive(directory, *arguments):
    """Start `drive` as a script's background job, which ignores SIGINT."""
    command = [sys.executable, "-m", "bench.reference", "drive", "--analyses=card_testing"]
    command += [directory / "alliance", directory / "output", *arguments]
    return subprocess.Popen(
        ["sh", "-c", 'trap "" INT; exec "$@"', "sh", *command],
        cwd=Path(host.__file__).parents[2],
        stderr=subprocess.PIPE,
        text=True,
    )


def test_drive_stops_if_the_warm_up_delivers_nothing(directory):
    fields = "--contract-fields={conditions: {post: [SELECT false]}}"

    process = start_drive(directory, "--passes=warm_up,wave", "--wave=10", fields)

    _, errors = process.communicate(timeout=120)
    assert process.returncode == 1
    assert "the warm-up delivered none of its 2 analyses" in errors
    assert list_pass_paths(directory / "output")[-1].name.endswith("warm_up.pass")


def test_drive_ends_on_sigterm(directory):
    with start_drive(
        directory, "--passes=steady", "--rate=0.01", "--duration-seconds=1000"
    ) as process:
        try:
            assert "Running a pass" in process.stderr.readline()
            process.send_signal(signal.SIGTERM)
            assert process.wait(timeout=60) == 1
        finally:
            process.kill()


SMALL_NAME, LARGE_NAME = "card_testing", "join_sum"


def create_pass(outcomes):
    return Pass(
        kind="wave", source="", dataset=DATASET, appended_hours=1, ended_at=40, outcomes=outcomes
    )


def create_outcome(name, seconds, megabytes=0, offset_seconds=0, owner="bank_01"):
    return Outcome(
        name=name,
        contract_yaml=f"owners: [{owner}]",
        offset_seconds=offset_seconds,
        seconds=seconds,
        largest_bank_bytes=megabytes * 10**6,
    )


def test_floor_counts_smaller_classes_and_omits_analyses_above_the_p99():
    outcomes = [create_outcome(SMALL_NAME, 8, 1) for _ in range(99)]
    outcomes += [create_outcome(SMALL_NAME, 30, 201), create_outcome(LARGE_NAME, 40, 700)]
    own_host = [UsageSample(0, 0, 0, 8, 0, 10), UsageSample(40, 90, 100, 8, 0, 90)]
    other_host = [UsageSample(0, 0, 0, 8, 0), UsageSample(40, 300, 300, 8, 0)]

    report = summarize_pass(create_pass(outcomes), None, [own_host, other_host], False, 400)

    floors = report["floors"]
    names = ("small_p99", "large_p99", "whole_pass")
    assert [floors[name]["link_seconds"] for name in names] == pytest.approx([1.98, 15.98, 20])
    assert [floors[name]["cpu_seconds"] for name in names] == pytest.approx([0.99, 7.99, 10])
    assert floors["whole_pass"]["over_floor"] == pytest.approx(2)


def test_floor_of_spaced_arrivals_is_their_largest_backlog():
    outcomes = [create_outcome(SMALL_NAME, 5, 3, offset) for offset in (0, 1, 30)]

    floors = summarize_pass(create_pass(outcomes), None, [], False, 8)["floors"]

    assert floors["small_p99"]["link_seconds"] == pytest.approx(5)
    assert floors["whole_pass"]["link_seconds"] == pytest.approx(33)


def test_comparison_attributes_added_seconds_to_the_faults_at_an_analysis_members():
    def create_outcomes(*seconds):
        cases = zip(seconds, (0, 0, 20), ("bank_01", "bank_02", "bank_01"), strict=True)
        return [create_outcome(SMALL_NAME, value, 0, *case) for value, *case in cases]

    usage = [[UsageSample(2, 0, 0, 8, 0, None, [("bank_01/3", "paused")])]]
    record, baseline = create_pass(create_outcomes(4, 1, 2)), create_pass(create_outcomes(1, 1, 1))

    report = compare_passes(record, baseline, usage)

    assert (report["small"]["added_over_2s"], report["small"]["p99_ratio"]) == (1, 4)
    added = {kind: item["added_max"] for kind, item in report["small_by_fault"].items()}
    assert added == {"paused": 3, "none": 1}
    with pytest.raises(ValueError, match="contracts differ"):
        compare_passes(record, create_pass(baseline.outcomes[::-1][:2]), usage)


def test_wave_has_the_class_shares_and_depends_only_on_the_seed():
    def draw_wave(seed):
        return Workload(Dataset(), MIXED_TEMPLATES, seed, 1).draw_analyses(60)

    wave = draw_wave("a")

    classes = Counter(analysis.template.size_class for analysis in wave)
    assert classes == {"small": 42, "medium": 15, "large": 3}
    assert wave == draw_wave("a") != draw_wave("b")


def test_a_quarter_of_each_class_is_held_out():
    for size_class in ("small", "medium", "large"):
        held_out = select_templates([size_class, "held_out"])
        assert len(select_templates([size_class, "tuning"])) == 3 * len(held_out) > 0


def test_lookups_repeat_a_few_accounts_and_have_a_long_tail():
    workload = Workload(Dataset(bank_count=3), [], "a", 1)

    lookups = [workload.draw_lookup(["bank_01"]) for _ in range(200)]

    counts = Counter(item.contract["parameters"]["account"] for item in lookups)
    assert max(counts.values()) >= 5
    assert len(counts) >= 120


def test_query_with_literals_equals_query_with_parameters():
    sql = "SELECT $a, $ab, $day, $time, 'x' NOT IN $items, len($items), $missing, 2 * $number"
    parameters = {"a": "it's $ab", "ab": True, "day": date(2026, 1, 2), "items": ["x", "y'"]}
    parameters |= {"time": datetime(2026, 1, 2, 3, 4), "missing": None, "number": -3}

    literal_sql = inline_parameters(sql, parameters)

    assert duckdb.sql(literal_sql).fetchall() == duckdb.sql(sql, params=parameters).fetchall()


@pytest.mark.parametrize("id_form", ["integer", "iban", "uuid"])
def test_bank_has_the_same_rows_alone_and_beside_other_banks(tmp_path, id_form):
    dataset = replace(DATASET, id_form=id_form)
    alone = write_tables(dataset, tmp_path / "alone", ["bank_02"], 1)
    together = write_tables(dataset, tmp_path / "together", dataset.banks, 2)

    connection = dataset.connect()
    for table in TABLE_NAMES:
        first, second = (
            connection.read_parquet(f"{root}/bank_02/{table}.parquet").to_arrow_table()
            for root in (alone, together)
        )
        assert first.num_rows == dataset.get_row_count("bank_02", table)
        assert first.equals(second)


def test_bank_has_one_node_on_each_host_of_its_site():
    hosts = host.assign_hosts([f"host{number:02}" for number in range(40)], 40, 5)

    for bank_index in range(40):
        site_hosts = [f"host{bank_index % 8 * 5 + offset:02}" for offset in range(5)]
        assert sorted(hosts[5 * bank_index : 5 * bank_index + 5]) == site_hosts
    assert len(set(hosts[::5])) == 40
