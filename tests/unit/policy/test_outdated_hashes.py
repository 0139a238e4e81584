"""A schema change lifts no restriction of a rule that names a template hash."""

import pytest

from consentry.contracts.hashes import compute_text_hash, get_template_hash
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract, evaluate_review
from tests.unit.policy.test_template_columns import JOIN, KEY_SQL, create_variant

REVIEWED, CHANGED = create_variant(KEY_SQL), create_variant(KEY_SQL, type_name="DOUBLE")
OLD_HASH, NEW_HASH = (repr(get_template_hash(contract)) for contract in (REVIEWED, CHANGED))
ROW_LIMIT = {"max_result_rows": 5}


def create_hash_policy(comparison, action, conditions):
    rule = {"name": "by_hash", "when": f"contract.template_hash {comparison}", "action": action}
    rules = [
        rule | {"conditions": conditions},
        {"name": "others", "when": "true", "action": "approve"},
    ]
    return parse_policy({"trusted_escrows": ["*"], "rules": rules})


@pytest.mark.parametrize(
    ("comparison", "action", "conditions", "expected_actions"),
    [
        (f"== {OLD_HASH}", "reject", {}, ["reject", "reject", "approve"]),
        (f"== {OLD_HASH}", "review", {}, ["review", "review", "approve"]),
        (f"== {OLD_HASH}", "approve", ROW_LIMIT, ["approve", "review", "approve"]),
        (f"== {OLD_HASH}", "approve", {}, ["approve", "approve", "approve"]),
        (f"!= {OLD_HASH}", "reject", {}, ["approve", "reject", "reject"]),
        (f"!= {OLD_HASH}", "review", {}, ["approve", "review", "review"]),
        (f"!= {OLD_HASH}", "approve", {}, ["approve", "review", "approve"]),
        (f"in [{OLD_HASH}, {NEW_HASH}]", "approve", ROW_LIMIT, ["approve", "approve", "approve"]),
    ],
)
def test_rule_restricts_its_sql_under_other_columns(
    comparison, action, conditions, expected_actions
):
    policy = create_hash_policy(comparison, action, conditions)
    contracts = REVIEWED, CHANGED, create_variant(JOIN)
    actions = [evaluate_contract(contract, "bank_02", policy).action for contract in contracts]
    assert actions == expected_actions


def test_conditions_of_a_rule_with_an_outdated_hash_bind_an_officer():
    policy = create_hash_policy(f"== {OLD_HASH}", "approve", ROW_LIMIT)
    assert evaluate_review(CHANGED, "bank_02", policy).conditions.max_result_rows == 5


@pytest.mark.parametrize("action", ["reject", "review"])
def test_text_hash_still_restricts(action):
    policy = create_hash_policy(f"== {compute_text_hash(REVIEWED)!r}", action, {})
    contracts = REVIEWED, CHANGED, create_variant(JOIN)
    actions = [evaluate_contract(contract, "bank_02", policy).action for contract in contracts]
    assert actions == [action, action, "approve"]
