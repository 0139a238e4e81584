"""Statements of release 0.4.0's manual. See journal/limits/conflicting-promises.md."""

import pytest

from consentry.policy.document import parse_policy
from consentry.policy.loosening import list_loosenings
from tests.unit.policy import test_conditions

RULE = {"name": "all", "when": "true", "action": "approve", "conditions": {"max_result_rows": 9}}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it could count a small group")
def test_matching_template_approves_a_contract_with_a_precondition():
    test_conditions.test_template_under_a_group_size_admits_no_precondition_of_the_requester(
        5, "approve"
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its failure would hide conditions")
def test_one_officer_can_add_any_reject_rule():
    added = {"name": "large", "when": "contract.parameters.amount > 9", "action": "reject"}
    old, new = (parse_policy({"rules": rules}) for rules in ([RULE], [added, RULE]))
    assert list_loosenings(old, new) == []
