"""An owner's group and column limits, and the checks on a new policy, on running nodes."""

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
    wait_for_review,
)

LIMITS = {
    "min_group_size": 50,
    "subject": "id",
    "columns": {"balance": ["aggregate"], "*": ["output"]},
}
BY_REGION_SQL = (
    "SELECT region, count(*) AS n, sum(balance) AS total FROM alliance.customers GROUP BY 1"
)
FUNCTION_SOURCE = """
import consentry

@consentry.contract_function
def subtract(context):
    return {"value": context.read("a")["s"][0].as_py() - context.read("b")["s"][0].as_py()}
"""


@pytest.fixture(scope="module", autouse=True)
def load_customers(alliance):
    for bank, start in (("bank_01", 1000), ("bank_02", 0)):
        ids = range(start, start + 200)
        regions = ["isle" if i == 7 else "north" if i % 2 else "south" for i in ids]
        table = pyarrow.table({"id": ids, "balance": [100 + i for i in ids], "region": regions})
        alliance.connect(bank, "admin").load_table("customers", table)


@pytest.fixture
def officer(alliance):
    return alliance.connect("bank_02", "officer")


@pytest.fixture
def guarded(apply_policy):
    apply_policy("bank_02", tables={"customers": LIMITS})


def create_query(sql, **fields):
    return create_contract(
        **{"owners": ["bank_01", "bank_02"], "parameters": {}, **fields}, sql=sql
    )


def get_expected_decision(analyst, contract):
    decisions = analyst.explain(contract).expected_decisions
    return next(item for item in decisions if item.member == "bank_02")


@pytest.mark.parametrize("limits", [LIMITS, {"columns": LIMITS["columns"]}], ids=["size", "use"])
@pytest.mark.parametrize(
    ("sql", "expected_text"),
    [
        ("SELECT sum(balance) FILTER (id = 7) FROM bank_02.customers", "FILTER"),
        (
            "SELECT sum(balance * w) FROM bank_02.customers "
            "LEFT JOIN (VALUES (7, 1), (8, 0)) v(id, w) USING (id)",
            "constant rows",
        ),
    ],
    ids=["filter", "weights"],
)
def test_unproved_form_goes_to_an_officer_with_the_reason(
    analyst, officer, apply_policy, limits, sql, expected_text
):
    apply_policy("bank_02", tables={"customers": limits})
    decision = get_expected_decision(analyst, create_query(sql))
    assert decision.action == "review"
    assert expected_text in decision.message
    run = analyst.submit(create_query(sql))
    wait_for_review(officer, run)
    assert expected_text in officer.get_contract(run.contract_id).message


@pytest.mark.parametrize("recipients", [["bank_01"], ["bank_01", "bank_02"]], ids=str)
def test_own_rows_of_the_requester_do_not_fill_a_group(analyst, guarded, recipients):
    sql = "SELECT sum(balance) FROM alliance.customers WHERE id = 7 OR id BETWEEN 1000 AND 1048"
    assert_refused(analyst.submit(create_query(sql, recipients=recipients)), "postcondition_failed")


def test_refusal_does_not_depend_on_the_value_of_a_small_group(analyst, guarded):
    sql = "SELECT region FROM bank_02.customers WHERE id = 7 GROUP BY 1 HAVING sum(balance) >= $x"
    runs = [analyst.submit(create_query(sql, parameters={"x": bound})) for bound in (107, 108)]
    assert len({str(assert_refused(run, "postcondition_failed")) for run in runs}) == 1


def test_distinct_count_with_the_guesses_of_the_requester_needs_an_officer(analyst, guarded):
    sql = "SELECT count(DISTINCT {}) FROM alliance.customers"
    assert get_expected_decision(analyst, create_query(sql.format("region"))).action == "approve"
    decision = get_expected_decision(analyst, create_query(sql.format("balance")))
    assert decision.action == "review"
    assert "distinct values of customers.balance" in decision.message


def test_analyst_can_leave_out_small_groups(analyst, guarded):
    assert_refused(analyst.submit(create_query(BY_REGION_SQL)), "postcondition_failed")
    for contract in (
        create_query(f"{BY_REGION_SQL} ORDER BY 1", omit_small_groups=True),
        create_query(f"{BY_REGION_SQL} HAVING count(DISTINCT id) >= 50 ORDER BY 1"),
    ):
        assert analyst.submit(contract).fetch_result(TIMEOUT_SECONDS).to_pylist() == [
            {"region": "north", "n": 199, "total": 139_893},
            {"region": "south", "n": 200, "total": 139_800},
        ]


def test_join_that_repeats_a_summed_row_is_refused_under_a_template_too(
    analyst, guarded, apply_policy
):
    contract = create_query(
        "SELECT sum(b.balance) AS total FROM bank_02.customers b "
        "JOIN bank_01.customers USING (region)"
    )
    assert "repeats" in str(assert_refused(analyst.submit(contract), "postcondition_failed"))
    template = {"name": "weighted", "hash": analyst.explain(contract).template_hash}
    apply_policy("bank_02", tables={"customers": LIMITS}, rules=[], templates=[template])
    assert "repeats" in str(assert_refused(analyst.submit(contract), "postcondition_failed"))


def test_function_inputs_and_preconditions_need_an_officer(analyst, apply_policy):
    sql = "SELECT sum(balance) AS s FROM bank_02.customers"
    contract = create_query(
        None,
        function={"name": "subtract", "source": FUNCTION_SOURCE},
        inputs={"a": sql, "b": f"{sql} WHERE id <> 7"},
    )
    hashes = [analyst.explain(contract).function_hash]
    rules = [{"name": "listed", "when": "true", "action": "approve", "function_hashes": hashes}]
    rules += create_policy()["rules"]
    apply_policy("bank_01", rules=rules)
    apply_policy("bank_02", rules=rules, tables={"customers": LIMITS})
    assert "several statements" in get_expected_decision(analyst, contract).message
    contract = create_query(sql, conditions={"pre": ["input.row_count > 1"]})
    assert "preconditions" in get_expected_decision(analyst, contract).message


def test_group_size_of_a_rule_is_guarded_like_that_of_a_table(analyst, apply_policy):
    rule = {
        "name": "all",
        "when": "true",
        "action": "approve",
        "conditions": {"min_group_size": 50},
    }
    apply_policy("bank_02", rules=[rule])
    sql = "SELECT {}(balance) FROM alliance.customers WHERE id = 7 OR id >= 1000"
    assert get_expected_decision(analyst, create_query(sql.format("min"))).action == "review"
    assert_refused(analyst.submit(create_query(sql.format("sum"))), "postcondition_failed")


@pytest.mark.parametrize(
    ("fields", "name"),
    [
        ({"tables": {"custmers": {"min_group_size": 5}}}, "custmers"),
        (
            {"tables": {"customers": {"columns": {"balnce": [], "*": ["output"]}}}},
            "customers.balnce",
        ),
        ({"trusted_escrows": ["bank_44"]}, "bank_44"),
    ],
    ids=["table", "column", "member"],
)
def test_policy_with_an_unknown_name_is_refused_unless_intended(
    officer, apply_policy, fields, name
):
    version = officer.get_policy().version
    with pytest.raises(consentry.InvalidPolicyError, match=name):
        officer.apply_policy(create_policy(**fields))
    apply_policy("bank_02", **fields, intended_names=[name])
    assert officer.get_policy().version == version + 1


@pytest.mark.parametrize(("rule_name", "name"), [("days", "Days"), ("Days", "days"), ("D", "D")])
def test_rule_finds_a_parameter_in_any_case(analyst, apply_policy, rule_name, name):
    when = f"has(contract.parameters.{rule_name}) && contract.parameters['{rule_name}'] > 30"
    rules = [{"name": "long", "when": when, "action": "reject"}, *create_policy()["rules"]]
    apply_policy("bank_02", rules=rules)
    sql = f"SELECT count(*) FROM bank_02.customers WHERE id < ${name}"
    for value, expected_action in ((30, "approve"), (31, "reject")):
        contract = create_query(sql, parameters={name: value})
        assert get_expected_decision(analyst, contract).action == expected_action


def test_loosening_takes_two_officers_and_tightening_one(alliance, officer, apply_policy):
    apply_policy("bank_02", required_officers=2, rules=[])
    strict = create_policy(required_officers=2, rules=[], host_for=[])
    version = officer.apply_policy(strict)
    loose = create_policy(required_officers=2)
    for _ in range(2):
        with pytest.raises(consentry.ConsentryError, match="rule 'fraud' is new"):
            officer.apply_policy(loose)
    assert officer.get_policy().version == version
    second = alliance.connect("bank_02", "officer_2")
    (lapsed,) = second.list_policy_proposals()
    assert second.apply_policy(strict) == version + 1
    with pytest.raises(consentry.NotFoundError):
        second.approve_policy(lapsed.proposal_id)
    with pytest.raises(consentry.PolicyPendingError):
        second.apply_policy(loose)

    def invoke(role, *arguments):
        profile = str(alliance.get_profile_path("bank_02", role))
        return CliRunner().invoke(main, ["policy", *arguments, "--profile", profile])

    (proposal,) = officer.list_policy_proposals()
    assert f"Proposal {proposal.proposal_id} by officer_2" in invoke("officer", "proposals").output
    assert invoke("officer_2", "approve", proposal.proposal_id).exit_code == 4
    assert invoke("officer", "approve", proposal.proposal_id).exit_code == 0
    info = officer.get_policy()
    assert (info.version, info.proposed_by, info.user) == (version + 2, "officer_2", "officer")
    records = alliance.connect("bank_02", "auditor").iter_audit_records(kind="policy_proposal")
    assert sorted(record.user for record in records)[-2:] == ["officer", "officer_2"]
