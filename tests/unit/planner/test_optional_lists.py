"""A filter that an empty list parameter disables is evaluated by the owner."""

import pytest

from tests.support.planner.execution import Alliance


@pytest.mark.parametrize(
    "condition", ["$ids = []", "len($ids) = 0", "NOT length($ids) > 0", "NOT LEN($ids) <> 0"]
)
@pytest.mark.parametrize(("ids", "expected_row_count"), [([1, 2], 2), ([], 40), ([None], 0)])
def test_optional_list_filter_releases_only_the_matching_rows(condition, ids, expected_row_count):
    alliance = Alliance(["bank"], "CREATE TABLE bank.accounts AS FROM range(40) t(id)")
    sql, values = f"SELECT id FROM bank.accounts WHERE {condition} OR id IN $ids", {"ids": ids}
    plan = alliance.plan(sql, values)
    (fragment,) = plan.fragments
    assert alliance.release(fragment, "bank", values).num_rows == expected_row_count
    assert alliance.assert_matches_pooled(plan, sql, values) == expected_row_count
