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
    frames = {"cases": pyarrow.table({"id": list(range(20)) * 5})} if "attached." in sql else None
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
