"""The conditions of several parties on one run, on running nodes."""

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

# Each group has one customer of bank_02, and 20 of bank_01.
MATCHES_SQL = """
    SELECT a.id, count(*) FROM bank_02.customers a JOIN bank_01.customers USING (region) GROUP BY 1
"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    ids = range(40)
    customers = {"id": ids, "region": [i % 2 for i in ids], "flag": [int(i == 7) for i in ids]}
    for bank in ("bank_01", "bank_02"):
        admin = alliance.connect(bank, "admin")
        admin.load_table("customers", pyarrow.table(customers))
        admin.load_table("regions", pyarrow.table({"region": [0, 1], "name": ["north", "south"]}))
    return alliance


def create_query(sql, **fields):
    owners = ["bank_01", "bank_02"]
    return create_contract(sql=sql, owners=owners, escrows=["bank_03"], parameters={}, **fields)


def submit_and_approve(alliance, contract, conditions=None):
    run, officer = (
        alliance.connect("bank_01").submit(contract),
        alliance.connect("bank_02", "officer"),
    )
    wait_for_review(officer, run)
    officer.approve(run.contract_id, conditions)
    return run


def test_limit_of_another_owner_disables_no_group_size(alliance, apply_policy):
    apply_policy("bank_01", tables={"customers": {"min_group_size": 5}})
    apply_policy("bank_02", rules=[], tables={"customers": {"subject": "id"}})
    run = submit_and_approve(alliance, create_query(MATCHES_SQL))
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 40
    size = {"min_group_size": 2}
    run = submit_and_approve(alliance, create_query(MATCHES_SQL, conditions=size))
    assert_refused(run, "postcondition_failed")
    with pytest.raises(InvalidContractError, match=r"group check of bank_02\.customers"):
        submit_and_approve(alliance, create_query(MATCHES_SQL), size)


LOOKUP_SQL = "SELECT name, count(*) FROM bank_02.customers JOIN {} USING (region) GROUP BY 1"


def test_size_of_the_contract_counts_a_lookup_table_and_no_frame(analyst):
    size = {"min_group_size": 10}
    run = analyst.submit(create_query(LOOKUP_SQL.format("bank_02.regions"), conditions=size))
    assert_refused(run, "postcondition_failed")
    contract = create_query(LOOKUP_SQL.format("attached.regions"), conditions=size)
    regions = pyarrow.table({"region": [0, 1], "name": ["north", "south"]})
    run = analyst.submit(contract, attachments={"regions": regions})
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 2


@pytest.mark.parametrize("conditions", [{"min_group_size": 10}, {}])
def test_omit_small_groups_never_empties_a_join_to_a_lookup_table(analyst, conditions):
    sql = LOOKUP_SQL.replace("count(*)", "count(DISTINCT id)")
    fields = {"conditions": conditions, "omit_small_groups": True}
    with pytest.raises(InvalidContractError, match=r"bank_02\.regions, which is every group"):
        analyst.submit(create_query(sql.format("bank_02.regions"), **fields))
    regions = pyarrow.table({"region": [0, 1], "name": ["north", "south"]})
    for text in (sql, LOOKUP_SQL):
        contract = create_query(text.format("attached.regions"), **fields)
        run = analyst.submit(contract, attachments={"regions": regions})
        assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 2


def test_table_limit_does_not_count_a_lookup_table(analyst, apply_policy):
    apply_policy("bank_02", tables={"customers": {"min_group_size": 10}})
    contract = create_query(LOOKUP_SQL.format("bank_02.regions"), omit_small_groups=True)
    assert analyst.submit(contract).fetch_result(TIMEOUT_SECONDS).num_rows == 2


def test_omit_small_groups_is_strict_whoever_approves(alliance, analyst, apply_policy):
    tables = {"customers": {"min_group_size": 10}}
    sql = "SELECT region, sum(flag) FROM bank_02.customers GROUP BY 1"
    contract = create_query(sql, omit_small_groups=True)
    apply_policy("bank_02", tables=tables)
    assert analyst.submit(contract).fetch_result(TIMEOUT_SECONDS).num_rows == 0
    apply_policy("bank_02", tables=tables, rules=[])
    assert submit_and_approve(alliance, contract).fetch_result(TIMEOUT_SECONDS).num_rows == 0


def test_postcondition_of_the_requester_reads_no_result_that_an_owner_refuses(
    alliance, apply_policy
):
    apply_policy("bank_02", rules=[])
    endless = "SELECT max(hash(range)) > 0 FROM range(10000000000000)"
    contract = create_query(MATCHES_SQL, conditions={"post": [endless, "SELECT false"]})
    run = submit_and_approve(alliance, contract, {"post": ["SELECT false"]})
    assert_refused(run, "postcondition_failed")
