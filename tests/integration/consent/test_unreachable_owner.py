"""A gateway that has never seen an owner's catalog still records a run that needs that owner."""

from contextlib import suppress

import pyarrow as pa
import pytest

from consentry import RefusedError
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    list_releases,
    wait_until,
)


def test_run_waits_for_the_owner_which_then_checks_its_own_table(create_alliance):
    alliance = create_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    for bank, column in zip(alliance.banks, ("amount", "amount", "other"), strict=True):
        admin = alliance.connect(bank, "admin")
        admin.load_table("shared", pa.table({"amount": [1]}))
        admin.load_table("different", pa.table({column: [1]}))
    alliance.kill_node("bank_03", 0)
    analyst = alliance.connect("bank_01")

    run, mismatched_run = (
        analyst.submit(create_contract(escrows=None, sql=f"SELECT amount FROM alliance.{table}"))
        for table in ("shared", "different")
    )

    wait_until(lambda: run.get_status().wait_reasons == {"bank_03": "outage"})
    assert list_releases(alliance, run, ["bank_01", "bank_02"]) == []
    alliance.restart_node("bank_03", 0)
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 3
    assert_refused(mismatched_run, "input_unavailable", "bank_03")


def test_run_keeps_the_group_size_of_an_invalidated_catalog(create_alliance):
    alliance = create_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    for bank in alliance.banks:
        alliance.connect(bank, "admin").load_table("shared", pa.table({"Customer": range(9)}))
    limits = {"shared": {"min_group_size": 5, "subject": "Customer"}}
    alliance.connect("bank_03", "officer").apply_policy(create_policy(tables=limits))
    analyst = alliance.connect("bank_01")
    large, small = (
        create_contract(escrows=None, sql=f"SELECT count(*) AS n FROM alliance.shared {clause}")
        for clause in ("", "WHERE customer < 4")
    )
    analyst.submit(large).fetch_result(TIMEOUT_SECONDS)
    alliance.connect("bank_03", "admin").load_table("unrelated", pa.table({"amount": [1]}))
    alliance.kill_node("bank_03", 0)

    large_run, small_run = analyst.submit(large), analyst.submit(small)

    alliance.restart_node("bank_03", 0)
    assert large_run.fetch_result(TIMEOUT_SECONDS).to_pylist() == [{"n": 27}]
    assert_refused(small_run, "postcondition_failed")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the removed subject is measured")
def test_run_ignores_a_subject_that_an_unreachable_owner_has_removed(create_alliance):
    alliance = create_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    for bank in alliance.banks:
        alliance.connect(bank, "admin").load_table("shared", pa.table({"customer": range(3)}))
    limits = {"shared": {"min_group_size": 2, "subject": "customer"}}
    officer, analyst = alliance.connect("bank_03", "officer"), alliance.connect("bank_01")
    officer.apply_policy(create_policy(tables=limits))
    contract = create_contract(escrows=None, sql="SELECT count(*) AS n FROM alliance.shared")
    analyst.submit(contract).fetch_result(TIMEOUT_SECONDS)
    officer.apply_policy(create_policy())
    alliance.kill_node("bank_03", 0)

    run = analyst.submit(contract | {"conditions": {"min_group_size": 5}})

    alliance.restart_node("bank_03", 0)
    rows = None
    with suppress(RefusedError):
        rows = run.fetch_result(TIMEOUT_SECONDS).to_pylist()
    assert rows == [{"n": 9}]


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_submission_without_a_catalog_names_the_owner(create_alliance, fault):
    alliance = create_alliance(bank_count=3, nodes_per_bank=1, synthetic_row_count=0)
    getattr(alliance, fault)("bank_02", 0)
    contract = create_contract(owners=["bank_02"], escrows=["bank_03"], parameters={})
    with pytest.raises(TimeoutError, match="catalog of bank_02"):
        alliance.connect("bank_01").submit(
            contract | {"sql": "SELECT amount FROM bank_02.fees"}, timeout_seconds=8
        )


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="no contract can be planned")
def test_submission_without_any_catalog_returns_a_waiting_run(create_alliance):
    alliance = create_alliance(bank_count=2, nodes_per_bank=1, synthetic_row_count=0)
    alliance.kill_node("bank_02", 0)
    contract = create_contract(owners=["bank_02"], escrows=["bank_01"], parameters={})
    run = alliance.connect("bank_01").submit(
        contract | {"sql": "SELECT amount FROM bank_02.fees"}, timeout_seconds=2
    )
    assert run.state == "pending_approval"
