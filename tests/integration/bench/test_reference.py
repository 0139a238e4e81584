"""The reference workload is repeatable, counts every analysis, and detects a wrong result."""

import asyncio
import math
from collections import Counter

import pytest
from msgspec.structs import replace

from bench.reference import host
from bench.reference.check import check_pass
from bench.reference.dataset import TABLE_NAMES, Dataset, write_tables
from bench.reference.driver import Load, run_pass
from bench.reference.records import read_pass
from bench.reference.report import summarize_pass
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
        host.start_from_store(directory / "store", alliance.directory, LOCAL_HOST, {})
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
    assert each_pass.outcomes[-1].released_bytes > 0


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


def test_wave_has_the_class_shares_and_depends_only_on_the_seed():
    def draw_wave(seed):
        return Workload(Dataset(), MIXED_TEMPLATES, seed, 1).draw_analyses(60)

    wave = draw_wave("a")

    classes = Counter(analysis.template.size_class for analysis in wave)
    assert classes == {"small": 42, "medium": 15, "large": 3}
    assert wave == draw_wave("a") != draw_wave("b")


def test_a_third_of_each_class_is_held_out():
    for size_class in ("small", "medium", "large"):
        held_out = select_templates([size_class, "held_out"])
        assert len(select_templates([size_class, "tuning"])) == 2 * len(held_out) > 0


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
