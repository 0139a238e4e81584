import datetime
from decimal import Decimal

import pytest
from msgspec.structs import replace

from consentry.contracts.hashes import get_function_hash, get_template_hash
from consentry.ir.plan import GroupGuard
from consentry.model.encoding import decode, encode
from consentry.model.errors import RefusalReason
from consentry.policy.document import Policy, Rule, parse_policy
from consentry.policy.evaluation import evaluate_contract, evaluate_limits
from consentry.policy.variables import RULE_DIALECT, VARIABLES
from consentry.wire.contract import Conditions, Function, ReuseTerms
from tests.support.policies import create_contract

OWNER = "bank_02"
FUNCTION = Function("train", "def train(context): ...")
FUNCTION_HASH = get_function_hash(create_contract(function=FUNCTION))
COLUMNS = {"account_id": ["join", "group"], "amount": ["filter", "aggregate"], "name": []}
NESTED_COMPREHENSION = "".join(f"[1, 2, 3, 4, 5].all(v{n}, " for n in range(7)) + "true" + ")" * 7


def create_rule(when="true", action="approve", **fields):
    return {"name": action, "when": when, "action": action, **fields}


def evaluate_document(contract, member=OWNER, **fields):
    policy = parse_policy({"trusted_escrows": ["*"], "rules": [create_rule()], **fields})
    return evaluate_contract(contract, member, decode(encode(policy), Policy))


def test_empty_policy_trusts_no_escrow_and_reviews_everything():
    contract = create_contract()
    assert evaluate_contract(contract, OWNER, Policy()).reason is RefusalReason.NO_TRUSTED_ESCROW
    evaluation = evaluate_contract(contract, "bank_01", Policy())
    assert (evaluation.action, evaluation.escrows) == ("review", contract.escrows)


def test_owner_accepts_only_trusted_escrows():
    evaluation = evaluate_document(create_contract(), trusted_escrows=["bank_05", "bank_06"])
    assert (evaluation.action, evaluation.escrows) == ("approve", ("bank_05",))


@pytest.mark.parametrize(
    ("rules", "expected_action", "expected_rule"),
    [
        pytest.param([], "review", None, id="no_rule"),
        pytest.param([create_rule("false")], "review", None, id="false"),
        pytest.param([create_rule(action="reject"), create_rule()], "reject", "reject", id="first"),
        pytest.param([create_rule("false", "reject"), create_rule()], "approve", "approve", id="2"),
        pytest.param([create_rule(action="review"), create_rule()], "review", "review", id="hold"),
        pytest.param([create_rule("contract.parameters.other > 1")], "review", None, id="error"),
        pytest.param([create_rule("contract.parameters.min_amount")], "review", None, id="number"),
        pytest.param([create_rule('dyn("true")')], "review", None, id="string"),
        pytest.param([create_rule(NESTED_COMPREHENSION)], "review", None, id="iteration_limit"),
        pytest.param(
            [create_rule("1 / 0 > 1", "reject"), create_rule()], "review", None, id="error_first"
        ),
    ],
)
def test_only_a_true_rule_decides(rules, expected_action, expected_rule):
    evaluation = evaluate_document(create_contract(), rules=rules)
    assert (evaluation.action, evaluation.rule) == (expected_action, expected_rule)
    assert evaluation.reason == (RefusalReason.REJECTED if expected_action == "reject" else None)


def test_stored_rule_with_unknown_operator_leads_to_review():
    policy = Policy(trusted_escrows=("*",), rules=(Rule("old", "1 <=> 1", "approve"),))
    evaluation = evaluate_contract(create_contract(), OWNER, policy)
    assert evaluation.action == "review"
    assert "rule 'old' of bank_02 failed" in evaluation.message


def test_evaluation_compiles_nothing_after_the_policy_was_parsed():
    policy = parse_policy({"rules": [create_rule("contract.max_runs == 1")]})
    compile_count = RULE_DIALECT._get_program.cache_info().misses
    stored_policy = decode(encode(policy), Policy)
    assert evaluate_contract(create_contract(), "bank_01", stored_policy).action == "approve"
    assert RULE_DIALECT._get_program.cache_info().misses == compile_count


def test_every_variable_has_its_documented_value():
    contract = create_contract(
        values={"a": Decimal("1.5"), "b": datetime.datetime(2027, 1, 31), "c": [1, None]},
        recipients=("bank_01/analyst",),
        reuse=ReuseTerms(60.0, ("audit",), ("bank_09/analyst",)),
        function=FUNCTION,
    )
    expected_values = {
        "title": "'Large transfers'",
        "purpose": "'fraud_investigation'",
        "case_reference": "''",
        "legal_basis": "''",
        "requester": "'bank_01'",
        "requester_user": "'analyst'",
        "owners": "['bank_02', 'bank_03']",
        "approvers": "['bank_01', 'bank_02', 'bank_03']",
        "recipients": "['bank_01']",
        "escrows": "['bank_04', 'bank_05']",
        "tables": "['transactions']",
        "columns": "['transactions.account_id', 'transactions.amount']",
        "column_uses": "{'transactions.account_id': ['join', 'group'], "
        "'transactions.amount': ['filter', 'aggregate']}",
        "parameters": "{'a': 1.5, 'b': '2027-01-31T00:00:00Z', 'c': [1, null]}",
        "max_runs": "1",
        "valid_for_seconds": "86400",
        "standing": "false",
        "schedule_every_seconds": "0",
        "schedule_window_seconds": "0",
        "schedule_backfill_seconds": "0",
        "run_parameters": "[]",
        "max_staleness_seconds": "0",
        "reuse": "true",
        "retention_seconds": "60",
        "reuse_purposes": "['audit']",
        "reuse_recipients": "['bank_09']",
        "join_keys": "[]",
        "join_key_receivers": "[]",
        "partition_by": "''",
        "attached_frames": "{}",
        "attached_runs": "[]",
        "template_hash": repr(get_template_hash(contract)),
        "function_hash": repr(FUNCTION_HASH),
    }
    assert [f"contract.{name}" for name in expected_values] == list(VARIABLES)
    for name, value in expected_values.items():
        rule = create_rule(f"contract.{name} == {value}", "reject")
        assert evaluate_document(contract, rules=[rule]).action == "reject", name


@pytest.mark.parametrize(
    ("function", "rule", "expected_action"),
    [
        (FUNCTION, create_rule(), "review"),
        (FUNCTION, create_rule(f"contract.function_hash == '{FUNCTION_HASH}' || true"), "review"),
        (FUNCTION, create_rule(function_hashes=[FUNCTION_HASH]), "approve"),
        (FUNCTION, create_rule("false", function_hashes=[FUNCTION_HASH]), "review"),
        (replace(FUNCTION, name="dump"), create_rule(function_hashes=[FUNCTION_HASH]), "review"),
        (replace(FUNCTION, source="#"), create_rule(function_hashes=[FUNCTION_HASH]), "review"),
        (None, create_rule(function_hashes=[FUNCTION_HASH]), "review"),
        (FUNCTION, create_rule(action="reject"), "reject"),
    ],
)
def test_rule_approves_only_the_function_that_it_lists(function, rule, expected_action):
    contract = create_contract(function=function)
    assert evaluate_document(contract, rules=[rule]).action == expected_action


@pytest.mark.parametrize(
    ("tables", "uses", "expected_violation"),
    [
        ({"transactions": COLUMNS}, {"account_id": ("group",), "Amount": ("filter",)}, None),
        ({"transactions": COLUMNS}, {"amount": ("filter", "output")}, "output of column {}.amount"),
        ({"transactions": COLUMNS}, {"Name": ("join",)}, "join of column {}.name"),
        ({"transactions": COLUMNS}, {"name": ()}, "release of column {}.name"),
        ({"transactions": COLUMNS}, {"amount": ()}, None),
        ({"transactions": COLUMNS}, {"memo": ("filter",)}, "filter of column {}.memo"),
        ({"transactions": COLUMNS | {"*": ["output"]}}, {"memo": ("join", "output")}, None),
        ({"transactions": {}}, {"memo": ("filter",)}, "filter of column {}.memo"),
        ({"accounts": COLUMNS}, {"name": ("output",)}, None),
        ({"*": {"*": []}, "transactions": COLUMNS}, {"amount": ("filter",)}, None),
        (
            {"*": {"ssn": []}, "transactions": {"*": ["output"]}},
            {"ssn": ("output",)},
            "output of column {}.ssn",
        ),
    ],
)
def test_column_limits_bind_rules_and_officers(tables, uses, expected_violation):
    contract = create_contract(uses=uses)
    document = {name: {"columns": columns} for name, columns in tables.items()}
    policy = parse_policy({"trusted_escrows": "*", "tables": document, "rules": [create_rule()]})
    for evaluate in (evaluate_contract, evaluate_limits):
        evaluation = evaluate(contract, OWNER, policy)
        if expected_violation is None:
            assert evaluation.action == "approve"
        else:
            assert evaluation.reason is RefusalReason.POLICY_VIOLATION
            violation = expected_violation.format("transactions")
            assert f"{OWNER} does not allow the use {violation}" in evaluation.message


def test_limits_ignore_tables_of_other_owners():
    contract = create_contract(table_owner="bank_03")
    tables = {"*": {"columns": {}, "min_group_size": 5}}
    evaluation = evaluate_document(contract, tables=tables)
    assert (evaluation.action, evaluation.conditions) == ("approve", Conditions())
    assert evaluate_document(contract, "bank_03", tables=tables).action == "reject"


@pytest.mark.parametrize(
    ("policy_subject", "contract_subject", "expected_action"),
    [
        ("name", "Name", "approve"),
        ("name", None, "reject"),
        ("name", "account_id", "reject"),
        pytest.param(None, "account_id", "approve", id="subject_of_other_owner"),
        pytest.param(None, "name", "reject", id="forbidden_column_as_subject"),
    ],
)
def test_contract_must_use_the_policy_subject(policy_subject, contract_subject, expected_action):
    tables = {"transactions": {"columns": COLUMNS, "subject": policy_subject}}
    contract = create_contract(subject=contract_subject, uses={"account_id": ("join",)})
    assert evaluate_document(contract, tables=tables).action == expected_action


@pytest.mark.parametrize(("rule_group_size", "expected_group_size"), [(3, 5), (8, 8)])
def test_strictest_of_limit_and_rule_conditions_applies(rule_group_size, expected_group_size):
    rule = create_rule(conditions={"min_group_size": rule_group_size, "max_result_rows": 10})
    contract = create_contract(group_guard=GroupGuard(((None, "transactions"),)))
    evaluation = evaluate_document(contract, rules=[rule], tables={"*": {"min_group_size": 5}})
    assert evaluation.conditions == Conditions(10, expected_group_size)


@pytest.mark.parametrize(
    ("limits", "value", "is_allowed"),
    [
        ({"min": 900}, 900, True),
        ({"min": 900}, 899.99, False),
        ({"min": 900}, "1000", False),
        ({"min": 900}, None, False),
        ({"min": 0}, True, False),
        ({"max": 0.1}, Decimal("0.10"), True),
        ({"min": 1, "max": 5}, [1, 5, 6], False),
        ({"min": datetime.date(2027, 1, 1)}, datetime.datetime(2027, 1, 1), True),
        ({"min": datetime.date(2027, 1, 1)}, "2027-01-02", True),
        ({"min": datetime.date(2027, 1, 1)}, datetime.date(2026, 12, 31), False),
        pytest.param({"min": "2027-01-01"}, "epoch", False, id="text_that_duckdb_reads_as_1970"),
        ({"values": ["NO", "SE"]}, ["SE"], True),
        ({"values": ["NO", "SE"]}, "DK", False),
        ({"values": ["NO", "SE"]}, None, False),
        ({"values": [1]}, 1.0, True),
        ({"values": [1]}, True, False),
        ({"max_items": 2}, ["a", "b", "c"], False),
    ],
)
def test_template_approves_values_within_limits(limits, value, is_allowed):
    contract = create_contract(values={"Value": value})
    template = {"name": "t", "hash": get_template_hash(contract), "parameters": {"value": limits}}
    evaluation = evaluate_document(contract, rules=[], templates=[template])
    assert (evaluation.action, evaluation.rule) == (
        ("approve", "t") if is_allowed else ("review", None)
    )


@pytest.mark.parametrize(
    ("contract_fields", "rules", "expected_action"),
    [
        pytest.param({}, [], "approve", id="match"),
        pytest.param({"sql": "SELECT 2"}, [], "review", id="other_query"),
        pytest.param({"function": None}, [], "review", id="other_function"),
        pytest.param({"values": {}}, [], "review", id="missing_parameter"),
        pytest.param({"purpose": "marketing"}, [], "review", id="when_is_false"),
        pytest.param({}, [create_rule(action="reject")], "reject", id="rules_come_first"),
    ],
)
def test_template_matches_only_its_computation(contract_fields, rules, expected_action):
    template = {
        "name": "model",
        "hash": get_template_hash(create_contract(function=FUNCTION)),
        "when": "contract.purpose != 'marketing'",
        "parameters": {"min_amount": {"min": 1}},
    }
    contract = create_contract(**{"function": FUNCTION} | contract_fields)
    assert evaluate_document(contract, rules=rules, templates=[template]).action == expected_action
