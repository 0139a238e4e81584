"""Conditions, column limits, templates and functions on running nodes."""

import pytest

from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    list_releases,
    wait_for_review,
)

FUNCTION_SOURCE = """
import consentry

@consentry.contract_function
def count_channels(context):
    return {{"channel_count": [context.read({name!r}).num_rows]}}
"""


def test_conditions_that_hold_leave_the_answer_unchanged(analyst):
    conditions = {
        "max_result_rows": 100,
        "min_group_size": 3,
        "pre": ["input.row_count >= 1"],
        "post": ["SELECT max(total) < 1e15 FROM result"],
    }
    expected = analyst.submit(create_contract()).fetch_result(TIMEOUT_SECONDS)
    run = analyst.submit(create_contract(conditions=conditions))
    assert run.fetch_result(TIMEOUT_SECONDS) == expected


def test_failed_precondition_releases_nothing(alliance, analyst):
    run = analyst.submit(create_contract(conditions={"pre": ["input.row_count >= 100000000"]}))
    assert_refused(run, "precondition_failed")
    assert list_releases(alliance, run) == []


@pytest.mark.parametrize(
    "conditions",
    [{"max_result_rows": 1}, {"min_group_size": 10**8}, {"post": ["SELECT false FROM result"]}],
    ids=["row_limit", "group_size", "post"],
)
def test_failed_output_condition_refuses_and_uses_the_run(analyst, conditions):
    run = analyst.submit(create_contract(conditions=conditions))
    assert_refused(run, "postcondition_failed")
    assert_refused(analyst.start_run(run.contract_id), "run_limit_reached")


def test_officer_condition_applies(alliance, analyst, apply_policy):
    apply_policy("bank_02", rules=[])
    officer = alliance.connect("bank_02", "officer")
    run = analyst.submit(create_contract())
    wait_for_review(officer, run)
    officer.approve(run.contract_id, conditions={"max_result_rows": 1})
    assert_refused(run, "postcondition_failed")


def test_group_size_counts_distinct_subjects(analyst, apply_policy):
    contract = create_contract(
        parameters={},
        owners=["bank_02"],
        sql="""SELECT account_id, count(*) AS n FROM alliance.transactions
               GROUP BY account_id HAVING count(*) >= 2""",
    )
    apply_policy("bank_02", tables={"transactions": {"min_group_size": 2}})
    assert analyst.submit(contract).fetch_result(TIMEOUT_SECONDS).num_rows > 0
    apply_policy("bank_02", tables={"transactions": {"min_group_size": 2, "subject": "account_id"}})
    assert_refused(analyst.submit(contract), "postcondition_failed")


def test_column_limit_names_column_use_and_owner(alliance, analyst, apply_policy):
    columns = {"amount": ["filter", "aggregate"], "*": ["output"]}
    apply_policy("bank_03", tables={"transactions": {"columns": columns}})
    assert analyst.submit(create_contract()).wait(TIMEOUT_SECONDS).state == "ready"
    sql = "SELECT max(amount) FROM alliance.transactions"
    run = analyst.submit(create_contract(sql=sql, parameters={}))
    message = str(assert_refused(run, "policy_violation", "bank_03"))
    assert all(word in message for word in ("amount", "output", "bank_03"))
    assert list_releases(alliance, run) == []


def test_template_approves_only_parameters_within_its_limits(alliance, analyst, apply_policy):
    template = {
        "name": "totals",
        "hash": analyst.explain(create_contract()).template_hash,
        "parameters": {"min_amount": {"min": 10}},
    }
    apply_policy("bank_02", rules=[], templates=[template])
    assert analyst.submit(create_contract()).wait(TIMEOUT_SECONDS).state == "ready"
    run = analyst.submit(create_contract(parameters={"min_amount": 9}))
    wait_for_review(alliance.connect("bank_02", "officer"), run)


def test_engine_error_quotes_no_cell(analyst):
    sql = "SELECT error('secret ' || customer_name) FROM alliance.accounts"
    run = analyst.submit(create_contract(sql=sql, parameters={}))
    assert "secret" not in str(assert_refused(run, "execution_failed"))


@pytest.mark.parametrize(("name", "is_declared"), [("sql", True), ("accounts", False)])
def test_function_needs_an_officer_and_reads_only_its_inputs(alliance, analyst, name, is_declared):
    function = {"name": "count_channels", "source": FUNCTION_SOURCE.format(name=name)}
    run = analyst.submit(create_contract(owners=["bank_01"], function=function))
    officer = alliance.connect("bank_01", "officer")
    wait_for_review(officer, run)
    officer.approve(run.contract_id)
    if is_declared:
        channels = analyst.submit(create_contract(owners=["bank_01"])).fetch_result(TIMEOUT_SECONDS)
        result = run.fetch_result(TIMEOUT_SECONDS)
        assert result.to_pylist() == [{"channel_count": channels.num_rows}]
    else:
        assert_refused(run, "execution_failed")


def test_officer_approval_keeps_the_conditions_of_the_review_rule(alliance, analyst, apply_policy):
    rule = {"name": "all", "when": "true", "action": "review", "conditions": {"max_result_rows": 1}}
    apply_policy("bank_02", rules=[rule])
    run = analyst.submit(create_contract())
    officer = alliance.connect("bank_02", "officer")
    wait_for_review(officer, run)
    officer.approve(run.contract_id)
    assert_refused(run, "postcondition_failed")


def test_splitting_a_table_into_flows_does_not_escape_a_row_limit(analyst):
    owners = ["bank_01"]
    statement = "SELECT {} AS value FROM bank_01.transactions WHERE amount {} 100"
    statements = [statement.format("channel", "<"), statement.format("amount::VARCHAR", ">=")]
    row_counts = [
        analyst.submit(create_contract(owners=owners, sql=sql))
        .fetch_result(TIMEOUT_SECONDS)
        .num_rows
        for sql in statements
    ]
    assert min(row_counts) > 0
    conditions = {"pre": [f"input.row_count <= {max(row_counts)}"]}
    sql = " UNION ALL ".join(statements)
    run = analyst.submit(create_contract(owners=owners, sql=sql, conditions=conditions))
    assert_refused(run, "precondition_failed")
