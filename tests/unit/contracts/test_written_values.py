"""A flag, a parameter or a policy has the value that its author wrote."""

import json
from decimal import Decimal
from enum import Enum
from unittest import mock

import pytest

from consentry.client.consent import _create_scope
from consentry.client.documents import encode_contract, encode_policy, replace_parameters
from consentry.consent.approval.policies import Policies, PolicyVersion
from consentry.contracts.drafts import parse_draft
from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.model.errors import InvalidContractError, InvalidPolicyError
from consentry.node.api.policy import _describe_version
from consentry.policy.document import Policy, Rule, parse_policy
from consentry.wire.contract import Conditions

CONTRACT = {"purpose": "fraud", "owners": ["bank_01"], "sql": "SELECT 1"}
CONTRACT_TEXT = "purpose: fraud\nowners: [bank_01]\nsql: SELECT 1\n"
RULE_TEXT = "rules:\n- name: all\n  when: 'true'\n  action: approve\n  allow_join_keys: "
Channel = Enum("Channel", {"WIRE": "wire"}, type=str)


@pytest.mark.parametrize(
    ("text", "expected"),
    [("no", False), ("Off", False), ('"false"', False), ("0", False), ("yes", True), ("1", True)],
)
def test_flag_is_a_boolean_in_each_spelling(text, expected):
    assert parse_draft(f"{CONTRACT_TEXT}omit_small_groups: {text}").omit_small_groups is expected
    assert parse_policy(RULE_TEXT + text).rules[0].allow_join_keys is expected


@pytest.mark.parametrize("text", ["never", "2", "[true]", "{a: b}", "2026-01-01"])
def test_other_value_of_a_flag_is_refused(text):
    with pytest.raises(InvalidPolicyError, match="allow_join_keys: expected true or false"):
        parse_policy(RULE_TEXT + text)


@pytest.mark.parametrize(
    ("stored", "expected"), [("no", (False, False)), (1, (True, True)), ("never", (False, True))]
)
def test_stored_policy_with_a_non_boolean_flag_is_readable(stored, expected):
    rule = Rule(
        "all",
        "true",
        "approve",
        (),
        Conditions(min_group_size=5, strict_groups=stored),
        None,
        stored,
    )
    version = PolicyVersion(1, Policy(rules=(rule,)), "officer")
    current = Policies(mock.Mock()).get_known_policy(Record("policy/00000001", encode(version), 0))
    [actual] = current.policy.rules
    assert (actual.allow_join_keys, actual.conditions.strict_groups) == expected


def test_member_of_a_string_enum_is_its_text():
    contract = {
        **CONTRACT,
        "purpose": Channel.WIRE,
        "parameters": {"a": Channel.WIRE, "b": [Channel.WIRE]},
    }
    draft = parse_draft(encode_contract(contract))
    assert (draft.purpose, draft.parameters) == ("wire", {"a": "wire", "b": ["wire"]})
    assert _create_scope({"purpose": Channel.WIRE}).name == "wire"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1.123456789012345678", Decimal("1.123456789012345678")),
        ('{"decimal": 1.123456789012345678}', Decimal("1.123456789012345678")),
        ('{"decimal": 1.50}', Decimal("1.50")),
        ("[9007199254740993.0, 0.5]", [Decimal("9007199254740993.0"), Decimal("0.5")]),
        ("[0.1, 1e300, -0.0]", [0.1, 1e300, -0.0]),
    ],
)
def test_json_number_keeps_its_digits(text, expected):
    document = f'{json.dumps(CONTRACT)[:-1]}, "parameters": {{"rate": {text}}}}}'
    assert repr(parse_draft(encode_contract(document)).parameters["rate"]) == repr(expected)


@pytest.mark.parametrize("values", [["12E3"], ["tRue", "1e5"], ["a", 1], [Decimal("1.5")], ["b"]])
def test_text_of_a_policy_parses_to_that_policy(values):
    template = {"name": "t", "hash": "a" * 64, "parameters": {"branch": {"values": values}}}
    policy = parse_policy(encode_policy({"templates": [template]}))
    assert policy.templates[0].parameters["branch"].values == values
    text = _describe_version(PolicyVersion(1, policy, "officer")).text
    assert parse_policy(text) == parse_policy(f"# Version 1\n{text}".encode()) == policy


def test_replaced_parameter_is_named_in_any_case():
    contract = {**CONTRACT, "parameters": {"minAmount": 1}}
    assert replace_parameters(contract, {"MINAMOUNT": 2}).parameters == {"minAmount": 2}
    with pytest.raises(InvalidContractError, match="given twice"):
        replace_parameters(contract, {"MINAMOUNT": 2, "minamount": 3})
