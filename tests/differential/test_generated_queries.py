"""A slice of `python -m tests.differential`, and cases that need more than a query."""

import re
from collections import Counter
from contextlib import closing

import pyarrow
import pytest
from msgspec.structs import replace

from consentry.client.profile import load_profile
from tests.differential.checker import SEEDS_PER_DATASET, Case, Checker
from tests.differential.datasets import (
    FIRST_ADDED_COLUMN_DATASET,
    INITIAL_COLUMN_NAMES,
    OWNERS,
    Table,
    write_parts,
)
from tests.differential.functions import list_calls
from tests.differential.queries import Statement
from tests.differential.reference import Reference, find_difference
from tests.differential.running import AllianceTarget, run_alliance
from tests.differential.workers import Worker
from tests.support.alliances import TIMEOUT_SECONDS, create_contract, wait_for_review
from tests.support.api.http_client import send_request

LARGE_DATASET_SEED = 9 * SEEDS_PER_DATASET
MODES = {"plain", "partitioned", "shared keys", "saving", "reuse", "changed cells", "optimizer off"}
MODES |= {"saving in stages", "reuse in stages"}
FUNCTION_SOURCE = """
import consentry

@consentry.contract_function
def return_input(context):
    return context.read()
"""


@pytest.fixture(scope="module")
def alliance(tmp_path_factory):
    with run_alliance(tmp_path_factory.mktemp("alliance")) as alliance:
        yield alliance


def assert_no_difference(check_seed, seeds, query_count_min):
    """Check `seeds` until there are enough, and every mode has been compared."""
    verdicts, modes = Counter(), set()
    for seed in seeds:
        outcome = check_seed(seed)
        assert outcome.verdict not in ("differing", "unfinished"), outcome
        verdicts[outcome.verdict] += 1
        modes.update(outcome.modes)
        if verdicts["compared"] >= query_count_min and modes >= MODES:
            break
    assert modes >= MODES
    assert verdicts["compared"] > 0.9 * verdicts.total()


def test_planner_and_workers_match_the_pooled_database(tmp_path):
    seeds = [*range(LARGE_DATASET_SEED, LARGE_DATASET_SEED + 15), *range(200)]
    with closing(Worker(list_calls(), tmp_path, None, is_reducing=False)) as worker:
        assert_no_difference(worker.check, seeds, 85)


def test_running_alliance_matches_the_pooled_database(alliance, tmp_path):
    target = AllianceTarget(alliance, tmp_path, partition_period=1)
    with closing(Checker(target, list_calls(), tmp_path)) as checker:
        seeds = range(SEEDS_PER_DATASET, 3 * SEEDS_PER_DATASET)
        assert_no_difference(lambda seed: checker.check_case(checker.create_case(seed)), seeds, 25)


def test_failure_of_a_saved_step_has_the_kind_of_the_pooled_database(alliance, tmp_path):
    sql = "WITH step AS (SELECT id, name::INTEGER FROM alliance.facts_0) SELECT id FROM step"
    statement = Statement(sql, sql, {})
    with closing(Checker(AllianceTarget(alliance, tmp_path), {}, tmp_path)) as checker:
        outcome = checker.check_case(Case(3, statement, label="step", later=statement))
    assert outcome.verdict == "compared", outcome
    assert not {"saving", "invalid with reuse"} & set(outcome.modes)


def test_tables_with_added_columns_match_the_pooled_database(alliance, tmp_path):
    first_seed = FIRST_ADDED_COLUMN_DATASET * SEEDS_PER_DATASET
    with closing(Checker(AllianceTarget(alliance, tmp_path), list_calls(), tmp_path)) as checker:
        for seed in range(first_seed, first_seed + 12):
            outcome = checker.check_case(checker.create_case(seed))
            assert outcome.verdict == "compared", outcome


def count_scan_cache_hits(alliance, node):
    profile = load_profile(alliance.get_profile_path(node.member, "admin"))
    response = send_request(replace(profile, urls=(node.api_url,)), "GET", "/v1/metrics")
    return float(re.search(rb"\nconsentry_scan_cache_hits_total (.+)", response.data)[1])


def test_paths_of_large_tables_match_the_pooled_database(tmp_path):
    with run_alliance(tmp_path / "alliance", is_scaled=True) as alliance:
        target = AllianceTarget(alliance, tmp_path, is_scaled=True)
        with closing(Checker(target, list_calls(), tmp_path)) as checker:
            outcomes = [checker.check_case(checker.create_case(seed)) for seed in range(301, 313)]
        assert [item for item in outcomes if item.verdict == "differing"] == []
        assert any("id ranges" in item.modes for item in outcomes)
        records = alliance.connect(OWNERS[0], "auditor").iter_audit_records(kind="estimate")
        assert next(records, None) is not None
        assert sum(count_scan_cache_hits(alliance, node) for node in alliance.nodes) > 0


def test_every_stored_type_is_delivered_after_each_change_of_its_table(alliance, tmp_path):
    target, sql = AllianceTarget(alliance, tmp_path), "FROM alliance.everything WHERE id > 8800"
    row_counts = dict(zip(OWNERS, [[9000], [20, 30], [0]], strict=True))
    statement = Statement(sql, sql, {})
    for variant in range(3):
        paths = write_parts(
            Table("everything", INITIAL_COLUMN_NAMES, row_counts, 30), tmp_path, variant
        )
        if variant == 2:
            target.drop_table("everything")
        target.load_table("everything", paths)
        with closing(Reference({"everything": paths})) as reference:
            expected = reference.run(statement)
        (run,) = target.run_plain(statement)
        assert find_difference(run.table, expected, is_ordered=False) is None


def test_every_stored_type_passes_through_a_function(alliance, tmp_path):
    paths = write_parts(
        Table("inputs", INITIAL_COLUMN_NAMES, {o: [60] for o in OWNERS}, 30), tmp_path
    )
    AllianceTarget(alliance, tmp_path).load_table("inputs", paths)
    sql = "FROM bank_01.inputs ORDER BY id"
    function = {"name": "return_input", "source": FUNCTION_SOURCE}
    contract = create_contract(owners=["bank_01"], sql=sql, parameters={}, function=function)

    run = alliance.connect("bank_01").submit(contract)
    officer = alliance.connect("bank_01", "officer")
    wait_for_review(officer, run)
    officer.approve(run.contract_id)

    with closing(Reference({"inputs": paths})) as reference:
        expected = reference.run(Statement(sql, sql, {}))
    assert find_difference(run.fetch_result(TIMEOUT_SECONDS), expected, is_ordered=True) is None


def test_large_fragment_of_the_null_type_is_delivered(alliance):
    table = pyarrow.table({"nothing": pyarrow.nulls(20_000)})
    alliance.connect("bank_01", "admin").load_table("blanks", table)
    contract = create_contract(owners=["bank_01"], sql="FROM bank_01.blanks")

    assert alliance.connect("bank_01").submit(contract).fetch_result(TIMEOUT_SECONDS) == table
