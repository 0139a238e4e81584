"""A run that no officer sees is refused if a rule rejects its values or fails on them."""

import datetime
from decimal import Decimal
from itertools import product

import pytest

from consentry.contracts.hashes import get_template_hash
from consentry.policy.children import is_within_limits
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract, evaluate_review
from consentry.policy.parameter_readings import reads_parameters
from consentry.wire.parameter_limits import ParameterLimits
from tests.support.policies import create_contract

MEMBER = "bank_02"
SQL = "FROM t WHERE amount = $x::BIGINT"
APPROVAL = {"name": "last", "when": "true", "action": "approve"}
FAILING_RULE = {"name": "failing", "when": "contract.parameters.missing > 1", "action": "review"}
EXPRESSIONS = [
    "contract.parameters.x < 900",
    "contract.parameters.X == 5",
    'contract.parameters["x"] < 900',
    'contract.parameters.x < "2027-01-01"',
    'contract.parameters.x.startsWith("5")',
    "contract.parameters.x.exists(item, item < 900)",
    "size(contract.parameters.x) > 1",
    "contract.parameters.exists(name, contract.parameters[name] < 900)",
    "contract.parameters.x",
]
VALUES = [
    *(5, 1000, 5.25, Decimal("5.25"), "5", " 5", "5e0", "0x5", "1000", "text", "", None),
    *(True, False, [], [5], ["5"], [1000], datetime.date(2026, 1, 1)),
]


def create_policy(*rules, **fields):
    return parse_policy({"trusted_escrows": ["*"], "rules": list(rules), **fields})


def create_rule(when, action):
    return {"name": "first", "when": when, "action": action}


def evaluate_run(policy, value, names=("x",)):
    contract = create_contract(sql=SQL, values={"x": value})
    return evaluate_review(contract, MEMBER, policy, unreviewed_names=names)


@pytest.mark.parametrize("action", ["reject", "review", "approve"])
def test_run_is_approved_only_if_the_rule_is_decided(action):
    outcomes = set()
    for when, value in product(EXPRESSIONS, VALUES):
        policy = create_policy(create_rule(when, action), APPROVAL)
        evaluation = evaluate_contract(
            create_contract(sql=SQL, values={"x": value}), MEMBER, policy
        )
        is_decided = evaluation.rule is not None and evaluation.action != "reject"
        assert evaluate_run(policy, value).action == ("approve" if is_decided else "reject")
        outcomes.add(is_decided)
    assert outcomes == {False, True}


@pytest.mark.parametrize(
    ("when", "value"),
    [
        ("contract.parameters.x < 900", "text"),
        ("contract.parameters.x < 900", None),
        ("contract.parameters.x == 5", 5.25),
    ],
)
def test_officer_decides_the_values_that_are_shown(when, value):
    policy = create_policy(create_rule(when, "reject"))
    assert "no officer has seen this run" in evaluate_run(policy, value).message
    assert evaluate_run(policy, value, names=()).action == "approve"
    assert evaluate_run(policy, value, names=("other",)).action == "approve"


@pytest.mark.parametrize("value", ["5", " 5", "5.5", "5e0", "0x5", "-1e999999", True])
def test_reject_rule_reads_a_number_in_another_type(value):
    policy = create_policy(create_rule("contract.parameters.x < 900", "reject"), APPROVAL)
    assert (
        evaluate_contract(create_contract(values={"x": value}), MEMBER, policy).action == "reject"
    )


def test_failing_rule_hides_no_rejection_and_no_conditions():
    policy = create_policy(FAILING_RULE, create_rule("contract.parameters.x < 900", "reject"))
    assert [evaluate_run(policy, value).action for value in (5, 1000)] == ["reject", "approve"]
    policy = create_policy(
        FAILING_RULE | {"conditions": {"max_result_rows": 7}},
        APPROVAL | {"conditions": {"post": ["SELECT true"]}},
    )
    conditions = evaluate_run(policy, 5).conditions
    assert (conditions.max_result_rows, conditions.post) == (7, ("SELECT true",))
    assert evaluate_contract(create_contract(), MEMBER, policy).action == "review"


@pytest.mark.parametrize("limits", [{"max_items": 3}, {"min": 0}, {"max": 9}, {"values": [1, 2]}])
@pytest.mark.parametrize(
    ("condition", "value"),
    [
        ("$x IS NULL OR id IN $x", None),
        ("len($x) = 0 OR id IN $x", []),
        ("id NOT IN $x", []),
        ("id = coalesce($x[1], id)", [None]),
        ("strpos($x::VARCHAR, id::VARCHAR) > 0", [1]),
    ],
)
def test_every_kind_of_limit_refuses_a_value_that_can_evade_it(limits, condition, value):
    contract = create_contract(sql=f"FROM t WHERE {condition}", values={"x": value})
    assert not is_within_limits(contract.computation, "x", value, ParameterLimits(**limits))
    assert is_within_limits(contract.computation, "x", value, ParameterLimits())
    template = {"name": "t", "hash": get_template_hash(contract), "parameters": {"x": limits}}
    policy = create_policy(templates=[template])
    assert evaluate_contract(contract, MEMBER, policy).action == "review"


@pytest.mark.parametrize("value", [[], [1], [1, 2, 3]])
def test_max_items_allows_a_list_that_is_only_searched(value):
    computation = create_contract(sql="FROM t WHERE id IN $x").computation
    assert is_within_limits(computation, "x", value, ParameterLimits(max_items=3))


@pytest.mark.parametrize(
    ("expression", "is_read"),
    [
        ('contract.parameters["days"] > 30', False),
        ('"days" in contract.parameters && (contract.parameters).days > 30', False),
        ('contract.parameters.days > 30 && contract.title != "parameters" // parameters', False),
        ("contract.parameters['Window_End'] > 30", True),
        ("contract.parameters // comment\n.window_end > 30", True),
        ('contract.parameters["window" + "_end"] > 30', True),
        ("contract.parameters.exists(name, name == 'days')", True),
        ("[contract.parameters].exists(values, values.days > 30)", True),
    ],
)
def test_rule_reads_only_the_parameters_that_it_selects(expression, is_read):
    assert reads_parameters(expression, ["window_end"]) == is_read
