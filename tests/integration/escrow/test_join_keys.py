"""Contracts that let the escrow send join keys to the owners."""

import pytest

from tests.integration.audit.test_audit_commands import invoke_audit
from tests.support.alliances import (
    OWNERS,
    assert_pooled_result,
    assert_refused,
    create_contract,
    create_policy,
    list_releases,
    wait_until,
)

ESCROW = "bank_04"
RULE = {"name": "keys", "when": "true", "action": "approve", "allow_join_keys": True}
WATCHLIST_SQL = """
    SELECT t.transaction_id, t.amount, w.category
    FROM alliance.transactions t
    JOIN alliance.watchlist w ON w.account_id = t.counterparty_account_id
    WHERE t.amount >= $min_amount {} ORDER BY ALL
"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = create_policy(rules=[RULE])
    return create_module_alliance(bank_count=4, policy=policy, synthetic_row_count=20_000)


def create_key_contract(predicate="", **fields):
    sql = WATCHLIST_SQL.format(predicate)
    return create_contract(sql=sql, **{"share_join_keys": ["watchlist.account_id"], **fields})


def count_released_bytes(alliance, run):
    def list_byte_counts():
        byte_counts = [item.byte_count for item in list_releases(alliance, run)]
        return None not in byte_counts and byte_counts

    return sum(wait_until(list_byte_counts))


def list_key_releases(alliance, run):
    auditor = alliance.connect(ESCROW, "auditor")
    return list(auditor.iter_audit_records(contract_id=run.contract_id, kind="join_keys"))


def test_explanation_lists_each_task_after_its_inputs(analyst):
    conditions = {"max_result_rows": 9, "post": ["SELECT true"]}
    tasks = analyst.explain(create_key_contract(conditions=conditions)).tasks
    kinds = ["fetch", "send_keys", "fetch", "compute", "check_result", "check_result"]
    assert [task.kind for task in tasks] == kinds
    assert [task.inputs for task in tasks[1:3]] == [(task.name,) for task in tasks[:2]]
    assert set(tasks[3].inputs) == {tasks[0].name, tasks[2].name}
    assert "$min_amount" in tasks[2].sql


def test_owners_release_only_matching_rows(alliance, analyst, pooled):
    reduced = assert_pooled_result(analyst, pooled, create_key_contract())
    whole = assert_pooled_result(analyst, pooled, create_key_contract(share_join_keys=[]))

    assert 10 * count_released_bytes(alliance, reduced) < count_released_bytes(alliance, whole)
    assert list_key_releases(alliance, whole) == []
    assert {
        (item.table, tuple(item.columns), item.destination)
        for item in list_key_releases(alliance, reduced)
    } == {("watchlist", ("account_id",), owner) for owner in OWNERS}


def test_owner_finds_its_join_keys_by_their_receiver(alliance, analyst, pooled):
    run = assert_pooled_result(analyst, pooled, create_key_contract())
    records = alliance.connect("bank_02", "auditor").iter_audit_records(destination="bank_03")
    found = {(item.kind, item.table) for item in records if item.contract_id == run.contract_id}
    assert found == {("release", "watchlist")}


@pytest.mark.parametrize(
    ("owner", "key_names"), [("alliance", ["watchlist.category"]), ("bank_01", [])]
)
def test_key_that_fails_to_evaluate_refuses_the_run(analyst, owner, key_names):
    sql = f"""
        SELECT count(*) FROM {owner}.transactions t JOIN bank_01.watchlist w
        ON w.category::BIGINT = t.account_id WHERE w.category <> 'none of them'
    """
    owners = OWNERS if key_names else [owner]
    contract = create_contract(sql=sql, owners=owners, share_join_keys=key_names)
    assert_refused(analyst.submit(contract), "execution_failed")


def test_empty_key_set_gives_an_empty_result(analyst, pooled):
    assert_pooled_result(analyst, pooled, create_key_contract("AND w.category = 'none of them'"))


def test_added_min_group_size_keeps_the_keys_in_the_escrow(alliance, analyst):
    officer = alliance.connect(OWNERS[1], "officer")
    officer.apply_policy(create_policy(rules=[{**RULE, "conditions": {"min_group_size": 2}}]))
    try:
        run = analyst.submit(create_key_contract("GROUP BY 1, 2, 3", owners=OWNERS[1:]))
        assert_refused(run, "postcondition_failed")
    finally:
        officer.apply_policy(create_policy(rules=[RULE]))

    assert list_key_releases(alliance, run) == []


def test_export_proves_the_keys_of_a_run_without_a_result(alliance, analyst, tmp_path):
    run = analyst.submit(create_key_contract(conditions={"max_result_rows": 1}))
    assert_refused(run, "postcondition_failed")
    path = tmp_path / "audit.jsonl"
    member_files = sorted((alliance.directory / "members").iterdir())

    assert invoke_audit(alliance, ESCROW, "export", path).exit_code == 0
    result = invoke_audit(alliance, ESCROW, "verify", path, *member_files, "--releases")

    assert result.exit_code == 0, result.output
    assert run.contract_id[:8] in result.output
