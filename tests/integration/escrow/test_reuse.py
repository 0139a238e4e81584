"""Saved steps. Each test saves under its own purpose, so none reuses another's."""

import time

import pyarrow as pa
import pytest

from consentry.devtools.pooled import find_difference
from tests.support.alliances import (
    OWNERS,
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    create_purpose,
    list_releases,
    wait_for_review,
    wait_until,
)

JOIN_SQL = """
    SELECT t._owner AS payer_bank, a.account_id, t.amount
    FROM alliance.transactions t
    JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE t.amount >= $min_amount
"""
ORIGIN_SQL = f"""
    WITH transfers AS ({JOIN_SQL})
    SELECT account_id, sum(amount) AS total FROM transfers GROUP BY account_id
"""
LATER_SQL = """
    with payments as (
      select x._owner as bank, x.amount as value
      from alliance.transactions as x
      inner join alliance.accounts as y on y.account_id = x.counterparty_account_id
      where x.amount >= $min_amount)
    select bank, sum(value) as total from payments group by bank order by bank
"""


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=5, nodes_per_bank=3, policy=create_policy())


@pytest.fixture
def purpose():
    return create_purpose()


@pytest.fixture
def run_origin(analyst, purpose):
    def run(**fields):
        fields = {"purpose": purpose, "sql": ORIGIN_SQL, "reuse": {"save": ["transfers"]}, **fields}
        origin = analyst.submit(create_contract(**fields))
        assert origin.wait(TIMEOUT_SECONDS).state == "ready"
        return origin

    return run


@pytest.fixture
def run_later(alliance, analyst, pooled, purpose):
    def run(*, is_reuse_expected, **fields):
        contract = create_contract(**{"purpose": purpose, "sql": LATER_SQL, **fields})
        later = analyst.submit(contract)
        result = later.fetch_result(TIMEOUT_SECONDS)
        assert find_difference(result, pooled.run_contract(contract)) is None
        assert bool(later.get_status().reused_intermediates) == is_reuse_expected
        assert bool(list_releases(alliance, later)) != is_reuse_expected
        return later

    return run


@pytest.mark.parametrize("min_amount", [10, 500], ids=["same_filter", "narrower_filter"])
def test_reuse_ignores_aliases_and_releases_nothing(run_origin, run_later, min_amount):
    run_origin()
    run_later(is_reuse_expected=True, parameters={"min_amount": min_amount}, owners=OWNERS[::-1])


def test_contracts_with_default_escrows_find_a_saved_step(analyst, run_origin, run_later):
    origin = run_origin(escrows=None)
    escrows = analyst.get_contract(origin.contract_id).contract.escrows
    assert sorted(escrows) == ["bank_02", "bank_03", "bank_04", "bank_05"]
    run_later(is_reuse_expected=True, escrows=None, owners=OWNERS[::-1])


def test_explain_and_holdings_show_the_saved_step(alliance, analyst, run_origin, purpose):
    origin = run_origin()
    explanation = analyst.explain(create_contract(purpose=purpose, sql=LATER_SQL))
    assert explanation.reused_intermediates == ("transfers",)
    holdings = alliance.connect("bank_03", "officer").list_holdings()
    kinds = {holding.kind for holding in holdings if holding.contract_id == origin.contract_id}
    assert kinds == {"result", "intermediate"}


@pytest.mark.parametrize(
    "fields",
    [
        pytest.param({"purpose": "fraud_other"}, id="purpose"),
        pytest.param({"recipients": ["bank_01", "bank_05"]}, id="recipient"),
        pytest.param({"owners": OWNERS[:2]}, id="fewer_owners"),
        pytest.param({"owners": [*OWNERS, "bank_05"]}, id="more_owners"),
        pytest.param({"sql": LATER_SQL.replace("x._owner", "x.channel")}, id="columns"),
        pytest.param({"sql": LATER_SQL.replace(">=", "<")}, id="filter"),
        pytest.param({"parameters": {"min_amount": 9}}, id="parameters"),
    ],
)
def test_each_difference_recomputes(run_origin, run_later, fields):
    run_origin()
    run_later(is_reuse_expected=False, **fields)


def test_reuse_terms_can_admit_other_purposes_and_recipients(run_origin, run_later):
    other_purpose = create_purpose()
    terms = {"purposes": [other_purpose], "recipients": ["bank_01", "bank_05"]}
    run_origin(reuse={"save": ["transfers"], **terms})
    run_later(is_reuse_expected=True, purpose=other_purpose, recipients=["bank_01", "bank_05"])


def test_later_contract_needs_every_origin_approver(run_origin, run_later):
    run_origin(approvers=["bank_05"])
    run_later(is_reuse_expected=False)
    run_later(is_reuse_expected=True, approvers=["bank_05"])


def test_later_contract_must_meet_the_origin_conditions(run_origin, run_later):
    run_origin(conditions={"max_result_rows": 100000})
    run_later(is_reuse_expected=False)
    run_later(is_reuse_expected=True, conditions={"max_result_rows": 10})


def test_new_snapshot_recomputes(alliance, analyst, purpose):
    admin = alliance.connect("bank_02", "admin")
    admin.load_table("notes", pa.table({"n": [1, 2]}), mode="replace")
    contract = create_contract(
        purpose=purpose,
        parameters={},
        owners=["bank_02"],
        sql="WITH kept AS (SELECT n FROM bank_02.notes) SELECT count(n) AS n FROM kept",
        reuse={"save": ["kept"]},
    )

    def run_contract():
        run = analyst.submit(contract)
        return run.fetch_result(TIMEOUT_SECONDS)["n"][0].as_py(), run.wait().reused_intermediates

    assert [run_contract(), run_contract()] == [(2, ()), (2, ("kept",))]
    admin.load_table("notes", pa.table({"n": [3]}))
    assert run_contract() == (3, ())


def test_passed_retention_recomputes(run_origin, run_later):
    run_origin(reuse={"save": ["transfers"], "retention": "1s"})
    time.sleep(1.1)
    run_later(is_reuse_expected=False)


def test_tightened_policy_recomputes(run_origin, run_later, apply_policy):
    run_origin(title="Origin")
    rule = {"name": "fraud", "when": 'contract.title != "Origin"', "action": "approve"}
    apply_policy("bank_02", rules=[rule])
    run_later(is_reuse_expected=False)


def test_origin_revoked_before_the_later_run(alliance, run_origin, run_later):
    origin = run_origin()
    alliance.connect("bank_03", "officer").revoke(contract_id=origin.contract_id)
    run_later(is_reuse_expected=False)


def test_origin_revoked_during_the_later_run(alliance, analyst, run_origin, purpose):
    origin = run_origin()
    sql = f"""WITH transfers AS ({JOIN_SQL})
              SELECT count(*) FROM transfers a, transfers b, transfers c, transfers d
              WHERE hash(a.amount, b.amount, c.amount, d.amount) = 1"""
    later = analyst.submit(create_contract(purpose=purpose, sql=sql))
    officer = alliance.connect("bank_03", "officer")
    wait_until(lambda: officer.preview_revocation(contract_id=later.contract_id).open_permit_count)
    assert list_releases(alliance, later) == []
    officer.revoke(contract_id=origin.contract_id)
    wait_until(lambda: list_releases(alliance, later))
    later.cancel()


def test_origin_revoked_after_the_later_run(alliance, run_origin, run_later):
    origin = run_origin()
    later = run_later(is_reuse_expected=True)
    alliance.connect("bank_03", "officer").revoke(contract_id=origin.contract_id)
    assert_refused(later, "revoked", "bank_03")


def test_revoked_origin_deletes_the_later_result(alliance, run_origin, run_later):
    origin, later = run_origin(), run_later(is_reuse_expected=True)
    officer = alliance.connect("bank_02", "officer")

    def list_contract_ids():
        return {holding.contract_id for holding in officer.list_holdings()}

    assert {origin.contract_id, later.contract_id} <= list_contract_ids()
    officer.revoke(contract_id=origin.contract_id)
    wait_until(lambda: list_contract_ids().isdisjoint({origin.contract_id, later.contract_id}))


def test_origin_of_an_origin_revoked(alliance, run_origin, run_later):
    first = run_origin()
    second_sql = f"""
        WITH transfers AS ({JOIN_SQL}),
             totals AS (SELECT account_id, sum(amount) AS total FROM transfers GROUP BY account_id)
        SELECT * FROM totals WHERE total > 0 ORDER BY account_id"""
    second = run_origin(sql=second_sql, reuse={"save": ["totals"]})
    assert second.status.reused_intermediates == ("transfers",)
    third = run_later(is_reuse_expected=True, sql=second_sql.replace("> 0", "> 100"))
    assert third.status.reused_intermediates == ("totals",)
    alliance.connect("bank_02", "officer").revoke(contract_id=first.contract_id)
    assert_refused(third, "revoked", "bank_02")
    run_later(is_reuse_expected=False, sql=second_sql)


def test_concurrent_runs_compute_a_shared_step_once(alliance, analyst, purpose, apply_policy):
    apply_policy("bank_03", rules=[])
    officer = alliance.connect("bank_03", "officer")
    contract = create_contract(
        purpose=purpose, sql=ORIGIN_SQL, reuse={"save": ["transfers"]}, max_runs=4
    )
    first = analyst.submit(contract)
    runs = [first, *(analyst.start_run(first.contract_id) for _ in range(3))]
    wait_for_review(officer, first)
    officer.approve(first.contract_id)
    statuses = [run.wait(TIMEOUT_SECONDS) for run in runs]
    assert sorted(bool(status.reused_intermediates) for status in statuses) == [False] + [True] * 3
