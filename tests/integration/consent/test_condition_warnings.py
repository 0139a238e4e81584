"""An officer is told of conditions that test others' rows, or count rows that the SQL drops."""

import pyarrow
import pytest

from consentry import InvalidContractError, RefusedError
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    wait_for_review,
)

RULE = {"name": "all", "when": "true", "action": "approve"}
MINIMUM = {"pre": ["input.row_count >= 10"]}
ROWS_SQL = "SELECT id, bank FROM bank_02.accounts"
TOTAL_SQL = "SELECT sum(id) FROM bank_02.accounts"
FILTERED_SQL = f"{TOTAL_SQL} WHERE id IN (SELECT 7)"
PARTITIONS = {"recipients": ["bank_01", "bank_03"], "deliver": {"partition_by": "bank"}}


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    accounts = pyarrow.table({"id": range(20), "bank": ["bank_01", "bank_03"] * 10})
    alliance.connect("bank_02", "admin").load_table("accounts", accounts)
    return alliance


@pytest.fixture
def officer(alliance):
    return alliance.connect("bank_02", "officer")


def create_query(sql, **fields):
    return create_contract(
        sql=sql, owners=["bank_02"], escrows=["bank_03"], parameters={}, **fields
    )


def create_entries(analyst, kind, contract, conditions):
    if kind == "template":
        template = {"name": "reviewed", "hash": analyst.explain(contract).template_hash}
        return {"rules": [], "templates": [template | {"conditions": conditions}]}
    return {"rules": [RULE | {"action": kind, "conditions": conditions}]}


def get_decision(analyst, contract):
    decisions = analyst.explain(contract).expected_decisions
    return next(item for item in decisions if item.member == "bank_02")


@pytest.mark.parametrize("kind", ["approve", "review", "template"])
@pytest.mark.parametrize("fields", [PARTITIONS, {"recipients": ["bank_03"]}])
def test_own_conditions_on_rows_of_others_need_an_officer(analyst, apply_policy, kind, fields):
    contract = create_query(ROWS_SQL, **fields)
    apply_policy("bank_02", **create_entries(analyst, kind, contract, {"max_result_rows": 50}))
    for conditions in ({"max_result_rows": 49}, {"post": ["SELECT true"]}, MINIMUM):
        decision = get_decision(analyst, contract | {"conditions": conditions})
        assert decision.action == "review"
        assert "own conditions let bank_01 test" in decision.message
    for conditions in ({}, {"max_result_rows": 50}):
        decision = get_decision(analyst, contract | {"conditions": conditions})
        assert decision.action == ("review" if kind == "review" else "approve")
        assert "own conditions" not in decision.message


@pytest.mark.parametrize("kind", ["approve", "review", "template"])
def test_precondition_on_dropped_rows_needs_an_officer(analyst, officer, apply_policy, kind):
    contract = create_query(FILTERED_SQL)
    apply_policy("bank_02", **create_entries(analyst, kind, contract, MINIMUM))
    wait_for_review(officer, run := analyst.submit(contract))
    assert "counts all rows of accounts" in officer.get_contract(run.contract_id).message
    officer.approve(run.contract_id)
    assert run.fetch_result(TIMEOUT_SECONDS).column(0).to_pylist() == [7]


def test_precondition_on_the_rows_of_the_result_needs_no_officer(analyst, apply_policy):
    apply_policy("bank_02", rules=[RULE | {"conditions": MINIMUM}])
    run = analyst.submit(create_query(f"{TOTAL_SQL} WHERE id < 10"))
    assert run.fetch_result(TIMEOUT_SECONDS).column(0).to_pylist() == [45]


def test_officer_neither_adds_nor_overlooks_such_a_precondition(analyst, officer, apply_policy):
    apply_policy("bank_02", rules=[])
    wait_for_review(officer, run := analyst.submit(create_query(FILTERED_SQL, conditions=MINIMUM)))
    assert "counts all rows of accounts" in officer.get_contract(run.contract_id).message
    with pytest.raises(InvalidContractError, match="counts all rows of accounts"):
        officer.approve(run.contract_id, MINIMUM)
    assert officer.approve(run.contract_id, {"pre": ["input.row_count < 99"]}).state == "approved"


def create_post(bound):
    """The largest id of bank_03 is 19."""
    return {"post": [f"SELECT count(*) = 0 FROM result WHERE bank = 'bank_03' AND id > {bound}"]}


OBSERVERS = [
    pytest.param("bank_01", PARTITIONS, id="requester"),
    pytest.param("bank_01", {"recipients": ["bank_03"]}, id="requester_without_result"),
    pytest.param("bank_03", PARTITIONS | {"approvers": ["bank_03"]}, id="recipient"),
]
# Of each pair, only the second holds.
PROBES = [create_post(18), create_post(19), {"max_result_rows": 19}, {"max_result_rows": 20}]


@pytest.mark.parametrize(("observer", "fields"), OBSERVERS)
def test_owners_officer_reviews_the_conditions_of_an_observers_policy(
    analyst, officer, apply_policy, observer, fields
):
    apply_policy("bank_02", rules=[RULE])
    contract = create_query(ROWS_SQL, **fields)
    for index, conditions in enumerate(PROBES):
        apply_policy(observer, rules=[RULE | {"conditions": conditions}])
        assert get_decision(analyst, contract).action == "review"
        wait_for_review(officer, run := analyst.submit(contract))
        assert "own conditions let bank_01 test" in officer.get_contract(run.contract_id).message
        assert not list(officer.iter_audit_records(kind="release", contract_id=run.contract_id))
        officer.approve(run.contract_id)
        assert run.wait(TIMEOUT_SECONDS).state == ("ready" if index % 2 else "refused")


@pytest.mark.parametrize(("observer", "fields"), OBSERVERS)
def test_conditions_that_an_observer_adds_later_test_no_rows(
    analyst, officer, apply_policy, observer, fields
):
    apply_policy("bank_02", rules=[])
    for conditions in PROBES:
        apply_policy(observer, rules=[RULE])
        wait_for_review(officer, run := analyst.submit(create_query(ROWS_SQL, **fields)))
        apply_policy(observer, rules=[RULE | {"conditions": conditions}])
        officer.approve(run.contract_id)
        status = run.wait(TIMEOUT_SECONDS)
        assert (status.reason, status.member) == ("policy_violation", observer)


@pytest.mark.parametrize("conditions", PROBES)
def test_owner_reviews_the_equal_conditions_of_two_observers(
    analyst, officer, apply_policy, conditions
):
    contract = create_query(ROWS_SQL, approvers=["bank_03"], **PARTITIONS)
    apply_policy("bank_02", rules=[])
    wait_for_review(officer, earlier := analyst.submit(contract))
    for member in PARTITIONS["recipients"]:
        apply_policy(member, rules=[RULE | {"conditions": conditions}])
    officer.approve(earlier.contract_id)
    assert_refused(earlier, "policy_violation")
    apply_policy("bank_02", rules=[RULE])
    assert get_decision(analyst, contract).action == "review"
    wait_for_review(officer, run := analyst.submit(contract))
    officer.approve(run.contract_id)
    assert run.wait(TIMEOUT_SECONDS).state == ("ready" if conditions in PROBES[1::2] else "refused")


def test_recipient_with_the_owners_conditions_needs_no_review(analyst, apply_policy):
    for member in ("bank_02", "bank_03"):
        apply_policy(member, rules=[RULE | {"conditions": create_post(19) | PROBES[3]}])
    run = analyst.submit(create_query(ROWS_SQL, approvers=["bank_03"], **PARTITIONS))
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 10


def test_requesters_policy_may_repeat_known_conditions(analyst, officer, apply_policy):
    apply_policy("bank_01", rules=[RULE | {"conditions": {"max_result_rows": 30}}])
    apply_policy("bank_02", rules=[RULE | {"conditions": {"max_result_rows": 25}}])
    contract = create_query(ROWS_SQL, **PARTITIONS)
    assert analyst.submit(contract).fetch_result(TIMEOUT_SECONDS).num_rows == 10
    apply_policy("bank_02", rules=[RULE])
    run = analyst.submit(contract | {"conditions": {"max_result_rows": 30}})
    wait_for_review(officer, run)
    officer.approve(run.contract_id)
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 10


@pytest.mark.parametrize("observer", ["bank_01", "bank_03"])
def test_observers_later_row_limit_does_not_count_partitions(analyst, apply_policy, observer):
    run = analyst.submit(create_query(ROWS_SQL, approvers=["bank_03"], **PARTITIONS))
    assert run.fetch_result(TIMEOUT_SECONDS).num_rows == 10
    apply_policy(observer, rules=[RULE | {"conditions": {"max_result_rows": 20}}])
    with pytest.raises(RefusedError, match="has tightened its conditions"):
        run.fetch_result(TIMEOUT_SECONDS)


@pytest.mark.parametrize(
    "recipients",
    [
        PARTITIONS["recipients"],
        pytest.param(
            ["bank_01"],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only recipients are observers"
            ),
        ),
    ],
)
def test_approvers_policy_cannot_test_rows_of_others(analyst, officer, apply_policy, recipients):
    states = []
    fields = PARTITIONS if "bank_03" in recipients else {"recipients": recipients}
    for bound in (17, 18):  # The largest id of bank_01 is 18
        post = f"SELECT count(*) = 0 FROM result WHERE bank = 'bank_01' AND id > {bound}"
        apply_policy("bank_03", rules=[RULE | {"conditions": {"post": [post]}}])
        contract = create_query(ROWS_SQL, approvers=["bank_03"], **fields)
        run = analyst.submit(contract)
        if get_decision(analyst, contract).action == "review":
            wait_for_review(officer, run)
            states.append("review")
        else:
            states.append(run.wait(TIMEOUT_SECONDS).state)
    assert states[0] == states[1]


@pytest.mark.parametrize("conditions", [create_post(18), create_post(19), {"max_result_rows": 19}])
def test_attached_runs_conditions_need_a_review(analyst, officer, conditions):
    origin = analyst.submit(
        create_query(
            f"{ROWS_SQL} WHERE id = 0", recipients=PARTITIONS["recipients"], conditions=conditions
        )
    )
    origin.fetch_result(TIMEOUT_SECONDS)
    contract = create_query(f"{ROWS_SQL} WHERE id >= (SELECT id FROM attached.start)", **PARTITIONS)
    assert_refused(analyst.submit(contract, attachments={"start": origin}), "policy_violation")
    run = analyst.submit(contract | {"conditions": conditions}, attachments={"start": origin})
    wait_for_review(officer, run)
    officer.approve(run.contract_id)
    expected_state = "ready" if conditions == create_post(19) else "refused"
    assert run.wait(TIMEOUT_SECONDS).state == expected_state


def test_template_does_not_show_whether_an_omitted_recipient_has_rows(analyst, apply_policy):
    contract = create_query(f"{ROWS_SQL} WHERE id > $bound", **PARTITIONS)
    contract |= {"recipients": ["bank_01"], "parameters": {"bound": 0}}
    apply_policy("bank_02", **create_entries(analyst, "template", contract, {}))
    for bound, expected_ids in {17: [18], 18: [], 19: []}.items():
        run = analyst.submit(contract | {"parameters": {"bound": bound}})
        assert run.fetch_result(TIMEOUT_SECONDS)["id"].to_pylist() == expected_ids


@pytest.mark.parametrize("bank", ["bank_01", "bank_02"])
def test_omitted_recipient_refuses_the_run_unless_an_owners_hash_fixes_the_sql(
    analyst, apply_policy, bank
):
    contract = create_query(ROWS_SQL, **PARTITIONS | {"recipients": ["bank_01"]})
    entries = {
        "bank_01": create_entries(analyst, "template", contract, {}),
        "bank_02": {"rules": [RULE | {"when": f'contract.template_hash != "{"0" * 64}"'}]},
    }
    apply_policy(bank, **entries[bank])
    assert_refused(analyst.submit(contract), "postcondition_failed")


@pytest.mark.parametrize("value", ["upper(bank)", "nullif(bank, 'bank_03')"])
def test_template_still_refuses_a_row_that_names_no_member(analyst, apply_policy, value):
    contract = create_query(f"SELECT id, {value} AS bank FROM bank_02.accounts", **PARTITIONS)
    contract |= {"recipients": ["bank_01"]}
    apply_policy("bank_02", **create_entries(analyst, "template", contract, {}))
    assert_refused(analyst.submit(contract), "postcondition_failed")
