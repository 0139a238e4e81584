"""A filter that an empty list parameter disables is evaluated by the owner."""

import pytest

from tests.support.planner.execution import Alliance

STAYS_IN_ESCROW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="conservative plan")


@pytest.mark.parametrize(
    "condition", ["$ids = []", pytest.param("len($ids) = 0", marks=STAYS_IN_ESCROW)]
)
def test_optional_list_filter_releases_only_the_matching_rows(condition):
    alliance = Alliance(["bank"], "CREATE TABLE bank.accounts AS FROM range(40) t(id)")
    values = {"ids": [1, 2]}
    plan = alliance.plan(f"SELECT id FROM bank.accounts WHERE {condition} OR id IN $ids", values)
    (fragment,) = plan.fragments
    assert alliance.release(fragment, "bank", values).num_rows == 2
