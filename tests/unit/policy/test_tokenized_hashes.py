"""A change of the tokenized columns lifts no restriction of an entry that names a template hash."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from consentry.contracts.hashes import get_template_hash
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract, evaluate_review
from tests.support.policies import create_contract
from tests.unit.policy.test_outdated_hashes import ROW_LIMIT, create_hash_policy

USES = {f"c{index:02}": ("output",) for index in range(30)}
TOKEN_SETS = [(), (0,), (29,), (0, 29)]


def create_tokenized(indexes, sql="SELECT 1"):
    contract = create_contract(uses=USES, sql=sql)
    names = tuple(f"transactions.c{index:02}" for index in indexes)
    return replace(contract, computation=replace(contract.computation, tokenized_columns=names))


@pytest.mark.parametrize(
    ("earlier", "later"),
    [*permutations(TOKEN_SETS, 2), ((), tuple(range(30))), ((3,), (1, 2, 3, 4, 5, 6, 7))],
)
def test_hash_keeps_restricting_and_approves_nothing(earlier, later):
    template_hash, contract = get_template_hash(create_tokenized(earlier)), create_tokenized(later)
    comparison = f"== {template_hash!r}"
    for action in ("reject", "review"):
        policy = create_hash_policy(comparison, action, {})
        assert evaluate_contract(contract, "bank_02", policy).action == action
        other = create_tokenized(later, "SELECT 2")
        assert evaluate_contract(other, "bank_02", policy).action == "approve"
    template = {"name": "reviewed", "hash": template_hash, "conditions": ROW_LIMIT}
    for policy in (
        create_hash_policy(comparison, "approve", ROW_LIMIT),
        parse_policy({"trusted_escrows": ["*"], "templates": [template]}),
    ):
        assert evaluate_contract(contract, "bank_02", policy).action == "review"
        assert evaluate_review(contract, "bank_02", policy).conditions.max_result_rows == 5


def test_template_with_the_current_hash_replaces_an_outdated_one():
    contract = create_tokenized((0,))
    templates = [
        {"name": "old", "hash": get_template_hash(create_tokenized(())), "conditions": ROW_LIMIT},
        {"name": "new", "hash": get_template_hash(contract)},
    ]
    policy = parse_policy({"trusted_escrows": ["*"], "templates": templates})
    evaluation = evaluate_contract(contract, "bank_02", policy)
    assert (evaluation.rule, evaluation.conditions.max_result_rows) == ("new", None)


def test_hashes_equal_those_of_release_0_6_0():
    assert [get_template_hash(create_tokenized(item)) for item in ((), (0, 29))] == [
        "2c84e1f77728a2341e67d8a186b4851ae0117e7cb53b9c868f9457781b1ec4b2",
        "150adeffd240b517976eb96cc2d616eeac22d8751be15efc31fae1f67b10fc8c",
    ]
