"""A comment in a rule changes no decision."""

import pytest

from consentry.contracts.hashes import get_template_hash
from consentry.policy.evaluation import evaluate_contract
from consentry.policy.expressions import remove_comments
from tests.support.policies import create_contract
from tests.unit.policy.test_unreviewed_values import (
    APPROVAL,
    EXPRESSIONS,
    MEMBER,
    SQL,
    VALUES,
    create_policy,
    create_rule,
)

COMMENTS = ["it's", 'a "quote', "staff && board", "a || b)", "size(", "5", "contract.parameters.x"]


def evaluate_rule(when, action, contract):
    evaluation = evaluate_contract(
        contract, MEMBER, create_policy(create_rule(when, action), APPROVAL)
    )
    return evaluation.action, evaluation.rule


@pytest.mark.parametrize("action", ["reject", "approve"])
@pytest.mark.parametrize("when", [*EXPRESSIONS, "contract.parameters.x in [4, 5, 6]"])
def test_comments_between_tokens_change_no_decision(when, action):
    for value in [*VALUES, "05"]:
        contract = create_contract(sql=SQL, values={"x": value})
        expected = evaluate_rule(when, action, contract)
        for comment in COMMENTS:
            commented = f" {when} ".replace(" ", f" // {comment}\n")
            assert evaluate_rule(commented, action, contract) == expected, (value, comment)


def test_current_hash_in_a_comment_lifts_no_restriction_of_an_outdated_one():
    contract = create_contract(sql=SQL, values={"x": 5})
    current_hash = get_template_hash(contract)
    when = f'contract.template_hash == "{current_hash[:32]}{"0" * 32}" // now {current_hash}'
    assert evaluate_rule(when, "reject", contract)[0] != "approve"


@pytest.mark.parametrize(
    ("when", "is_hash_entry"),
    [
        ("true // template_hash", False),
        ('contract.template_hash != "{other}"', False),
        ('contract.template_hash != "{other}" // not {current}', False),
        ('"{other}" != contract.template_hash', False),
        ('!(contract.template_hash in ["{other}", "{other}"])', False),
        ('contract.template_hash == "{current}"', True),
        ('"{current}" == contract.template_hash', True),
        ('contract.template_hash == "{current:.32}" + contract.title', True),
        ('["{current}"].exists(item, item == contract.template_hash)', True),
        ('contract.template_hash in {{"{current}": 1}}', True),
        ('!(contract.template_hash != "{current}")', True),
        ('contract.template_hash in ["{other}", "{current}"]', True),
        ('contract.template_hash.startsWith("{current:.32}") // was {other}', True),
        (
            'contract.template_hash == "{other}" || contract.template_hash.endsWith("{current}")',
            True,
        ),
    ],
)
def test_rule_selects_by_hash_unless_it_only_names_other_hashes(when, is_hash_entry):
    contract = create_contract(sql=SQL, values={"x": 5})
    when = when.format(current=get_template_hash(contract), other="a" * 64)
    policy = create_policy(create_rule(when, "approve"))
    assert policy.is_hash_entry("first", contract) == is_hash_entry


@pytest.mark.parametrize(
    "literal",
    ['"http://a"', "'a\\'//b'", r'r"\"', '"""a"//\nb"""', "'''a'//b'''", r"bR'\'", '""', "r''"],
)
def test_literals_are_kept(literal):
    assert remove_comments(f"f({literal}, '//') // it's\n// \"\ng") == f"f({literal}, '//') \n\ng"
