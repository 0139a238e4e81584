"""A `min_group_size` has one measure, whoever sets it."""

import pyarrow
import pytest

from consentry import InvalidContractError
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    wait_for_review,
)

SIZE = {"min_group_size": 5}
RULE = {"name": "sized", "when": "true", "action": "approve", "conditions": SIZE}
LARGE_GROUPS_SQL = "SELECT region, sum(balance) FROM bank_02.accounts GROUP BY 1"
# Each counts five rows in a group that has the value of one account.
DISCLOSING_QUERIES = {
    "frame": "SELECT id, balance, count(*) FROM bank_02.accounts "
    "JOIN attached.cases USING (id) GROUP BY ALL",
    "own_join": "SELECT id, balance, count(*) FROM bank_02.accounts "
    "JOIN bank_02.payments USING (id) GROUP BY ALL",
    "nulls": "SELECT sum(bonus) FROM bank_02.accounts",
    "zeros": "SELECT sum(fee) FROM bank_02.accounts",
    "requester_rows": "SELECT id, sum(balance) FROM alliance.accounts WHERE id = 7 GROUP BY 1",
}
SETTERS = ["table", "rule", "contract", "officer"]


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    for bank, ids in (("bank_01", [7] * 9), ("bank_02", list(range(20)))):
        columns = {"id": ids, "region": [i % 2 for i in ids], "balance": [100 + i for i in ids]}
        columns["bonus"] = [9 if i == 7 else None for i in ids]
        columns["fee"] = [9 if i == 7 else 0 for i in ids]
        alliance.connect(bank, "admin").load_table("accounts", pyarrow.table(columns))
    payments = pyarrow.table({"id": list(range(20)) * 5})
    alliance.connect("bank_02", "admin").load_table("payments", payments)
    return alliance


def submit_query(alliance, sql, **fields):
    owners = ["bank_01", "bank_02"] if "alliance." in sql else ["bank_02"]
    contract = create_contract(sql=sql, owners=owners, escrows=["bank_03"], parameters={}, **fields)
    cases = pyarrow.table({"id": list(range(20)) * 5, "weight": range(100)})
    frames = {"cases": cases} if "attached." in sql else None
    return alliance.connect("bank_01").submit(contract, attachments=frames)


def submit_with_size(alliance, apply_policy, sql, setter):
    policies = {
        "table": {"tables": {"*": SIZE}},
        "rule": {"rules": [RULE]},
        "officer": {"rules": []},
    }
    apply_policy("bank_02", **policies.get(setter, {}))
    # The officer raises a size of 2, which the queries meet or fail like that of 5.
    conditions = {"contract": SIZE, "officer": {"min_group_size": 2}}.get(setter, {})
    run = submit_query(alliance, sql, conditions=conditions)
    if setter == "officer":
        officer = alliance.connect("bank_02", "officer")
        wait_for_review(officer, run)
        officer.approve(run.contract_id, SIZE)
    return run


@pytest.mark.parametrize("setter", SETTERS)
def test_size_refuses_single_values_and_passes_large_groups(alliance, apply_policy, setter):
    for sql in DISCLOSING_QUERIES.values():
        run = submit_with_size(alliance, apply_policy, sql, setter)
        assert_refused(run, "postcondition_failed")
    run = submit_with_size(alliance, apply_policy, LARGE_GROUPS_SQL, setter)
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 2


@pytest.mark.parametrize("name", DISCLOSING_QUERIES)
def test_officer_cannot_add_a_size_that_the_plan_does_not_measure(alliance, apply_policy, name):
    # A limit on another table of the query does not suffice.
    apply_policy("bank_02", rules=[], tables={"payments": SIZE})
    officer = alliance.connect("bank_02", "officer")
    wait_for_review(officer, run := submit_query(alliance, DISCLOSING_QUERIES[name]))
    with pytest.raises(InvalidContractError, match=r"bank_02\.accounts.*\{min_group_size: 5\}"):
        officer.approve(run.contract_id, SIZE)
    assert officer.get_contract(run.contract_id).state == "pending"


def test_size_of_an_attached_run_is_measured_on_its_rows(alliance):
    sql = "SELECT id, count(*) AS n FROM bank_02.payments GROUP BY 1"
    origin = submit_query(alliance, sql, conditions=SIZE)
    assert origin.fetch_result(TIMEOUT_SECONDS).num_rows == 20

    def submit_attaching(sql):
        contract = create_contract(sql=sql, owners=["bank_02"], escrows=["bank_03"], parameters={})
        return alliance.connect("bank_01").submit(contract, attachments={"origin": origin})

    run = submit_attaching("SELECT sum(n) FROM attached.origin")
    assert run.fetch_result(TIMEOUT_SECONDS).column(0).to_pylist() == [100]
    run = submit_attaching("SELECT sum(n) FROM attached.origin WHERE id = 7")
    assert_refused(run, "postcondition_failed")


def get_owner_decision(alliance, contract):
    decisions = alliance.connect("bank_01").explain(contract).expected_decisions
    return next(item for item in decisions if item.member == "bank_02")


@pytest.mark.parametrize("entry_kind", ["template", "rule"])
@pytest.mark.parametrize("setter", ["contract", "omit_small_groups", "other_owner"])
def test_hash_does_not_cover_the_rows_that_anothers_size_releases(
    alliance, apply_policy, setter, entry_kind
):
    sql = LARGE_GROUPS_SQL.replace("bank_02.", "alliance.")
    contract = create_contract(
        sql=sql, owners=["bank_01", "bank_02"], escrows=["bank_03"], parameters={}
    )
    template_hash = alliance.connect("bank_01").explain(contract).template_hash
    entries = {"rules": [], "templates": [{"name": "totals", "hash": template_hash}]}
    if entry_kind == "rule":
        when = f'contract.template_hash == "{template_hash}"'
        entries = {"rules": [{"name": "totals", "when": when, "action": "approve"}]}
    apply_policy("bank_02", **entries)
    assert get_owner_decision(alliance, contract).action == "approve"
    if setter == "other_owner":
        apply_policy("bank_01", tables={"accounts": SIZE})
    else:
        contract |= {"conditions": SIZE} if setter == "contract" else {setter: True}
    decision = get_owner_decision(alliance, contract)
    assert decision.action == "review"
    assert "release more of accounts" in decision.message
    apply_policy("bank_02", **entries, tables={"accounts": {"min_group_size": 2}})
    assert get_owner_decision(alliance, contract).action == "approve"


@pytest.mark.parametrize(("subject", "expected_action"), [("id", "review"), ("region", "approve")])
def test_hash_does_not_cover_the_column_that_anothers_subject_releases(
    alliance, apply_policy, subject, expected_action
):
    sql = LARGE_GROUPS_SQL.replace("bank_02.", "alliance.")
    contract = create_contract(
        sql=sql, owners=["bank_01", "bank_02"], escrows=["bank_03"], parameters={}
    )
    template = {
        "name": "totals",
        "hash": alliance.connect("bank_01").explain(contract).template_hash,
    }
    apply_policy("bank_02", rules=[], templates=[template], tables={"accounts": SIZE})
    assert get_owner_decision(alliance, contract).action == "approve"
    limits = {"accounts": {"subject": subject}}
    apply_policy("bank_01", tables=limits)
    assert get_owner_decision(alliance, contract).action == expected_action


def test_hash_covers_a_size_that_releases_the_same_rows(alliance, apply_policy):
    sql = "SELECT count(*) FROM bank_02.accounts JOIN bank_02.payments USING (id)"
    contract = create_contract(sql=sql, owners=["bank_02"], escrows=["bank_03"], parameters={})
    template = {
        "name": "counts",
        "hash": alliance.connect("bank_01").explain(contract).template_hash,
    }
    apply_policy("bank_02", rules=[], templates=[template])
    assert get_owner_decision(alliance, contract | {"conditions": SIZE}).action == "approve"


@pytest.mark.parametrize("bank", ["bank_02", "bank_03"])
def test_officers_size_needs_a_safe_form_for_each_table(alliance, apply_policy, bank):
    """bank_02 limits only `payments`, and bank_03 is no owner."""
    tables = {"payments": SIZE | {"subject": "id"}} if bank == "bank_02" else {}
    apply_policy(bank, rules=[], tables=tables)
    sql = (
        "SELECT sum(c.weight) FROM bank_02.accounts a JOIN attached.cases c ON c.id = a.balance "
        "JOIN bank_02.payments p ON p.id = a.id"
    )
    run = submit_query(alliance, sql, approvers=[bank], conditions={"min_group_size": 2})
    wait_for_review(officer := alliance.connect(bank, "officer"), run)
    with pytest.raises(InvalidContractError, match=r"joins on accounts\.balance"):
        officer.approve(run.contract_id, SIZE)


def test_non_owner_waives_its_size_only_for_an_unsafe_form(alliance, apply_policy):
    apply_policy("bank_01", rules=[RULE])
    assert_refused(submit_query(alliance, LARGE_GROUPS_SQL), "policy_violation")
    run = submit_query(alliance, "SELECT max(balance) FROM bank_02.accounts")
    wait_for_review(officer := alliance.connect("bank_01", "officer"), run)
    officer.approve(run.contract_id, waive_group_size=True)
    assert run.fetch_result(TIMEOUT_SECONDS).column(0).to_pylist() == [119]
