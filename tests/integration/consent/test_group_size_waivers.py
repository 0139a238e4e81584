"""Queries outside the safe forms, under a `min_group_size`, on running nodes."""

import asyncio

import pyarrow
import pytest
from click.testing import CliRunner

import consentry
from consentry.cli.main import main
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    assert_refused,
    create_contract,
    create_policy,
    list_releases,
    wait_for_review,
)

LIMITS = {"accounts": {"min_group_size": 10, "subject": "id"}}
WEIGHTED_SQL = "SELECT sum(balance * (id = 7)::INT) AS total FROM bank_02.accounts"
WEIGHTED_ROWS = [{"total": 107}]
REASON = "the argument of sum is an expression"


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(
        bank_count=3, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    ids = range(40)
    accounts = {"id": ids, "balance": [100 + i for i in ids], "fee": [9 * (i == 7) for i in ids]}
    for bank in ("bank_02", "bank_03"):
        alliance.connect(bank, "admin").load_table("accounts", pyarrow.table(accounts))
    return alliance


@pytest.fixture
def officer(alliance, apply_policy):
    apply_policy("bank_02", tables=LIMITS)
    return alliance.connect("bank_02", "officer")


def create_query(sql=WEIGHTED_SQL, owners=("bank_02",), **fields):
    return create_contract(sql=sql, owners=owners, escrows=["bank_03"], parameters={}, **fields)


def submit_for_review(analyst, officer, *arguments, **fields):
    run = analyst.submit(create_query(*arguments, **fields))
    wait_for_review(officer, run)
    return run


def fetch_rows(run):
    return run.fetch_result(TIMEOUT_SECONDS).to_pylist()


def list_waiver_records(alliance, run):
    records = alliance.connect("bank_02", "auditor").iter_audit_records(contract_id=run.contract_id)
    return sorted((r.kind, r.user or "") for r in records if r.details.get("waive_group_size"))


@pytest.mark.parametrize(
    "sql",
    [
        WEIGHTED_SQL,
        "SELECT arg_max(id, balance), max(balance) FROM bank_02.accounts",
        "SELECT unnest(arg_min(t::VARCHAR, [''], 1000)) FROM bank_02.accounts t",
        "SELECT DISTINCT list([id, balance]) OVER (PARTITION BY id % 2) FROM bank_02.accounts",
        "SELECT value, (SELECT count(*) FROM bank_02.accounts) "
        "FROM (SELECT unnest(range(65536)) AS value) JOIN bank_02.accounts ON balance = value",
        "SELECT id, avg(balance) FROM (SELECT a.* FROM bank_02.accounts a, bank_02.accounts b "
        "UNION ALL SELECT a.* FROM bank_02.accounts b, bank_02.accounts a) GROUP BY id",
    ],
    ids=["weighted_sum", "maximum", "collected_rows", "window_list", "constant_rows", "union"],
)
@pytest.mark.parametrize("is_table_limit", [True, False], ids=["table_limit", "officer_condition"])
def test_plain_approval_releases_nothing(
    alliance, analyst, officer, apply_policy, sql, is_table_limit
):
    apply_policy("bank_02", rules=[], tables=LIMITS if is_table_limit else {})
    run = submit_for_review(analyst, officer, sql)
    conditions = None if is_table_limit else {"min_group_size": 10}
    expected_text = "--waive-group-size" if is_table_limit else "postcondition"
    with pytest.raises(consentry.InvalidContractError, match=expected_text):
        officer.approve(run.contract_id, conditions)
    info = officer.get_contract(run.contract_id)
    assert (info.state, info.decided_by) == ("pending", ())
    assert list_releases(alliance, run) == []
    run.cancel()


def test_waiver_is_explained_summarized_and_audited(alliance, analyst, officer):
    decision = analyst.explain(create_query()).expected_decisions[-1]
    assert (decision.action, decision.needs_group_size_waiver) == ("review", True)
    assert REASON in decision.message
    assert "waiver" in decision.message
    run = submit_for_review(analyst, officer)
    assert (
        "must waive its min_group_size of 10" in officer.get_contract(run.contract_id).summary[-1]
    )

    info = officer.approve(run.contract_id, waive_group_size=True)

    assert "bank_02 has waived" in info.summary[-1]
    assert REASON in info.summary[-1]
    assert info.group_size_waiver.tables == ("accounts",)
    assert fetch_rows(run) == WEIGHTED_ROWS
    assert list_waiver_records(alliance, run) == [
        ("approval", "officer"),
        ("endorsement", "officer"),
    ]


def test_command_line_gives_a_waiver(alliance, analyst, officer):
    run = submit_for_review(analyst, officer)
    profile = str(alliance.get_profile_path("bank_02", "officer"))

    def invoke_command(name, *options):
        return CliRunner().invoke(main, [name, run.contract_id, *options, "--profile", profile])

    assert "Needs waiver" in invoke_command("show").output
    refusal = invoke_command("approve")
    assert refusal.exit_code != 0
    assert "--waive-group-size" in refusal.output
    assert "Waived" in invoke_command("approve", "--waive-group-size").output
    assert fetch_rows(run) == WEIGHTED_ROWS


def test_asyncio_client_gives_a_waiver_with_a_postcondition(alliance, analyst, officer):
    run = submit_for_review(analyst, officer)

    async def approve_contract():
        profile = alliance.get_profile_path("bank_02", "officer")
        async with consentry.connect_async(profile) as client:
            conditions = {"post": ["SELECT total > 1000 FROM result"]}
            await client.approve(run.contract_id, conditions, waive_group_size=True)

    asyncio.run(approve_contract())
    assert_refused(run, "postcondition_failed")


@pytest.mark.parametrize("waive_group_size", [False, True])
def test_safe_form_is_checked_strictly_under_any_approval(
    alliance, analyst, officer, apply_policy, waive_group_size
):
    sql = "SELECT sum(fee) FROM bank_02.accounts"
    apply_policy("bank_02", rules=[], tables=LIMITS)
    run = submit_for_review(analyst, officer, sql)
    info = officer.approve(run.contract_id, waive_group_size=waive_group_size)
    assert (info.group_size_waiver, info.conditions.min_group_size) == (None, 10)
    assert_refused(run, "postcondition_failed")
    assert list_waiver_records(alliance, run) == []


def test_template_approves_only_while_it_waives(alliance, analyst, officer, apply_policy):
    template = {"name": "weighted", "hash": analyst.explain(create_query()).template_hash}
    apply_policy("bank_02", tables=LIMITS, templates=[template])
    run = submit_for_review(analyst, officer)
    assert "does not set waive_group_size" in officer.get_contract(run.contract_id).message

    apply_policy("bank_02", tables=LIMITS, templates=[template | {"waive_group_size": True}])
    decision = analyst.explain(create_query()).expected_decisions[-1]
    assert (decision.action, decision.needs_group_size_waiver) == ("approve", True)
    assert fetch_rows(run) == WEIGHTED_ROWS
    assert list_waiver_records(alliance, run) == [("approval", "")]

    apply_policy("bank_02", tables=LIMITS, templates=[template])
    assert_refused(run, "policy_violation", "bank_02")


def test_policy_can_forbid_every_waiver(analyst, officer, apply_policy):
    pending_run = submit_for_review(analyst, officer)
    template_hash = analyst.explain(create_query()).template_hash
    templates = [{"name": "weighted", "hash": template_hash, "waive_group_size": True}]
    apply_policy("bank_02", tables=LIMITS, templates=templates, allow_group_size_waiver=False)
    with pytest.raises(consentry.ConsentryError, match="allow_group_size_waiver"):
        officer.approve(pending_run.contract_id, waive_group_size=True)
    for run in (pending_run, analyst.submit(create_query())):
        assert REASON in str(assert_refused(run, "policy_violation", "bank_02"))


@pytest.mark.parametrize(
    "stricter_fields",
    [
        {"tables": LIMITS, "allow_group_size_waiver": False},
        {"tables": {"accounts": {"min_group_size": 11, "subject": "id"}}},
    ],
    ids=["forbidden", "raised"],
)
def test_waiver_outlasts_only_a_policy_that_it_covers(
    analyst, officer, apply_policy, stricter_fields
):
    run = submit_for_review(analyst, officer, max_runs=2)
    officer.approve(run.contract_id, waive_group_size=True)
    for tables in (LIMITS, {}, LIMITS):
        apply_policy("bank_02", tables=tables)
        assert fetch_rows(run) == WEIGHTED_ROWS
    preview = officer.preview_policy(create_policy(**stricter_fields))
    assert run.contract_id in [item.contract_id for item in preview.ended.contracts]
    apply_policy("bank_02", **stricter_fields)
    assert officer.get_contract(run.contract_id).state == "suspended"
    assert_refused(run, "policy_violation", "bank_02")
    assert_refused(analyst.start_run(run.contract_id), "policy_violation", "bank_02")


def test_each_of_two_officers_waives_the_current_limit(alliance, analyst, officer, apply_policy):
    apply_policy("bank_02", tables=LIMITS, required_officers=2)
    run, second = submit_for_review(analyst, officer), alliance.connect("bank_02", "officer_2")
    assert officer.approve(run.contract_id, waive_group_size=True).state == "pending"
    with pytest.raises(consentry.InvalidContractError, match="waive_group_size"):
        second.approve(run.contract_id)
    raised = {"accounts": {"min_group_size": 20, "subject": "id"}}
    apply_policy("bank_02", tables=raised, required_officers=2)
    info = second.approve(run.contract_id, waive_group_size=True)
    assert (info.state, info.decided_by) == ("pending", ("officer_2",))
    assert officer.approve(run.contract_id, waive_group_size=True).state == "approved"
    assert fetch_rows(run) == WEIGHTED_ROWS


def test_size_of_a_first_officer_binds_a_later_rule(analyst, officer, apply_policy):
    unmatched = {"name": "sized", "when": "false", "action": "review"}
    unmatched["conditions"] = {"min_group_size": 2}  # So the contract is planned with a guard
    apply_policy("bank_02", rules=[unmatched], required_officers=2)
    run = submit_for_review(analyst, officer, "SELECT DISTINCT id, balance FROM bank_02.accounts")
    assert officer.approve(run.contract_id, {"min_group_size": 5}).state == "pending"
    apply_policy("bank_02", required_officers=2)
    assert_refused(run, "postcondition_failed")


def test_waiver_of_one_owner_does_not_lift_the_limit_of_another(
    alliance, analyst, officer, apply_policy
):
    apply_policy("bank_03", tables=LIMITS)
    other_officer, owners = alliance.connect("bank_03", "officer"), ["bank_02", "bank_03"]
    run = submit_for_review(analyst, officer, WEIGHTED_SQL.replace("bank_02", "alliance"), owners)
    officer.approve(run.contract_id, waive_group_size=True)
    with pytest.raises(consentry.InvalidContractError, match="bank_03 must waive"):
        other_officer.approve(run.contract_id)
    assert list_releases(alliance, run) == []
    other_officer.approve(run.contract_id, waive_group_size=True)
    assert fetch_rows(run) == [{"total": 214}]


def test_form_that_is_safe_for_one_owner_is_checked_after_a_waiver_of_another(
    analyst, officer, apply_policy
):
    columns = {"balance": ["aggregate"], "*": ["output"]}
    apply_policy("bank_02", tables={"accounts": LIMITS["accounts"] | {"columns": columns}})
    apply_policy("bank_03", tables=LIMITS)
    sql = "SELECT count(DISTINCT balance) FROM alliance.accounts WHERE id < 3"
    owners, recipients = ["bank_02", "bank_03"], ["bank_01", "bank_03"]
    run = submit_for_review(analyst, officer, sql, owners, recipients=recipients)
    assert officer.approve(run.contract_id, waive_group_size=True).group_size_waiver
    assert_refused(run, "postcondition_failed")


def test_saved_step_carries_no_waiver_to_a_later_contract(analyst, officer):
    sql = "WITH step AS (SELECT id, balance FROM bank_02.accounts) SELECT {} FROM step WHERE id = 7"
    run = submit_for_review(analyst, officer, sql.format("balance"), reuse={"save": ["step"]})
    officer.approve(run.contract_id, waive_group_size=True)
    assert fetch_rows(run) == [{"balance": 107}]
    assert_refused(analyst.submit(create_query(sql.format("sum(balance)"))), "postcondition_failed")
    later_run = submit_for_review(analyst, officer, sql.format("balance"))
    assert officer.get_contract(later_run.contract_id).group_size_waiver
    later_run.cancel()


@pytest.mark.parametrize(("size", "is_delivered"), [(20, True), (21, False)])
def test_own_size_on_another_form_is_refused_with_its_postcondition(analyst, size, is_delivered):
    sql = "SELECT max(balance), count(*) AS group_size FROM bank_02.accounts GROUP BY id % 2"
    with pytest.raises(consentry.InvalidContractError, match="it uses max") as exception_info:
        analyst.submit(create_query(sql, conditions={"min_group_size": size}))
    message = str(exception_info.value)
    run = analyst.submit(
        create_query(sql, conditions={"post": [message[message.index("SELECT") :]]})
    )
    if is_delivered:
        assert len(fetch_rows(run)) == 2
    else:
        assert_refused(run, "postcondition_failed")
