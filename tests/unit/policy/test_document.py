import json

import msgspec
import pytest

from consentry.model.encoding import decode, encode
from consentry.model.errors import InvalidContractError, InvalidPolicyError
from consentry.policy.document import Policy, parse_policy
from consentry.policy.preconditions import check_preconditions, find_failed_precondition
from tests.support.policies import FULL_POLICY

HASH = "a" * 64


def create_rule(**fields):
    return {"rules": [{"name": "fraud", "when": "true", "action": "approve", **fields}]}


def create_template(**limits):
    return {"templates": [{"name": "mules", "hash": HASH, "parameters": {"amount": limits}}]}


def test_policy_survives_ledger_and_json_encoding():
    policy = parse_policy(FULL_POLICY)
    assert decode(encode(policy), Policy) == policy
    assert parse_policy(json.dumps(msgspec.to_builtins(policy))) == policy
    assert policy.get_subject("transactions") == "customer_id"
    assert policy.list_postconditions() == ("SELECT count(*) < 9 FROM result",)
    assert parse_policy({}) == Policy()


@pytest.mark.parametrize(
    ("document", "expected_message"),
    [
        ({"trusted_escrow": []}, "did you mean 'trusted_escrows'?"),
        ("host_for: [*]", 'write the wildcard in quotes: "*"'),
        ({"host_for": ["bank_*"]}, "host_for: invalid name 'bank_*'"),
        ({"format_version": 2}, "unsupported policy format_version 2"),
        ({"required_officers": 3}, "required_officers: expected an integer from 1 to 2"),
        ({"tables": {"t": {"colums": {}}}}, "tables.t: unknown field 'colums'; did you mean"),
        ({"tables": {"t": {"columns": {"a": ["joins"]}}}}, "did you mean 'join'?"),
        ("tables: {t: {columns: {a: }}}", "tables.t.columns.a: expected a list, got nothing"),
        ({"tables": {"t": {"columns": {"customer_*": []}}}}, '"*" must be the whole name'),
        ({"tables": {"t": {"columns": {"ssn": [], "SSN": "output"}}}}, "more than once"),
        ({"tables": {"alliance.t": {}}}, "without an owner prefix"),
        ({"tables": {"*": {"subject": "id"}}}, "one column of one table"),
        ({"tables": {"t": {"min_group_size": 0}}}, "tables.t.min_group_size"),
        (create_rule(action="aprove"), "rules[0].action: unknown value 'aprove'; did you mean"),
        (create_rule(when=None), "missing required field 'when'"),
        (create_rule(when='contract.purpos == "a"'), "did you mean 'contract.purpose'?"),
        (create_rule(when='contract.purpose ~= "a"'), "rules[0].when: invalid CEL at line 1"),
        (create_rule(when="contract.purpose > 1"), "no matching overload"),
        (create_rule(when="contract.purpose"), "expected a Boolean CEL expression, got string"),
        (create_rule(when="(" * 99 + "true" + ")" * 99), "recursion limit"),
        (create_rule(when="true || " * 999 + "true"), "exceed the limit of 4096"),
        (create_rule(function_hashes=["abc"]), "64 hexadecimal digits"),
        (create_rule(conditions={"pre": "input.rows > 1"}), "rules[0]: conditions.pre[0]"),
        (create_rule(name="mules") | create_template(), "'mules' appears more than once"),
        (create_template(min="high"), "parameters.amount.min: expected a number, date"),
        (create_template(min=2, max=1), "no value lies between 2 and 1"),
        (create_template(minimum=2), "did you mean 'min'?"),
    ],
)
def test_parse_policy_names_invalid_field(document, expected_message):
    with pytest.raises(InvalidPolicyError) as exception_info:
        parse_policy(document)
    assert expected_message in str(exception_info.value)


@pytest.mark.parametrize(
    ("expression", "is_satisfied"),
    [
        ("input.row_count >= 100", True),
        ("input.row_count > 100", False),
        ("input.tables.accounts.row_count == 10", True),
        pytest.param("input.tables.devices.row_count >= 0", False, id="table_of_other_owner"),
        ("!has(input.tables.devices) || input.tables.devices.row_count > 5", True),
        pytest.param("1 / (input.row_count - 100) > 0", False, id="evaluation_error"),
        pytest.param("dyn(1)", False, id="not_boolean"),
        pytest.param("input.row_count >", False, id="syntax_error"),
    ],
)
def test_find_failed_precondition(expression, is_satisfied):
    failed = find_failed_precondition(["true", expression], {"transactions": 90, "accounts": 10})
    assert failed == (None if is_satisfied else expression)


@pytest.mark.parametrize(
    ("expression", "expected_message"),
    [
        ("input.rowcount > 1", "did you mean 'input.row_count'?"),
        ("input.tables.acounts.row_count > 1", "did you mean 'accounts'?"),
        ("input.tables.accounts.rows > 1", "expected row_count"),
        ("input.row_count", "expected a Boolean"),
        ("[1, 2].all(a, a > 0)", "unknown variable or function"),
        ('"a".matches("a+")', "unknown variable or function 'matches'"),
    ],
)
def test_check_preconditions_names_error(expression, expected_message):
    with pytest.raises(InvalidContractError) as exception_info:
        check_preconditions([expression], ["accounts"])
    assert expected_message in str(exception_info.value)


def test_boolean_in_a_dict_is_the_same_expression_as_in_yaml():
    document = {"rules": [{"name": "all", "when": True, "action": "review"}]}
    assert parse_policy(document) == parse_policy(
        "rules: [{name: all, when: true, action: review}]"
    )
