"""`max(x, n)` and `min(x, n)` are aggregated before the exchange."""

import pytest

from tests.unit.planner.test_stages import assert_stages_match_pooled, executor


@pytest.mark.parametrize("keys", ["", "kind,"])
@pytest.mark.parametrize("condition", ["true", "id < 0"])
def test_top_values_are_merged_from_partial_lists(alliance, keys, condition):
    sql = (
        f"SELECT {keys} max(amount, 3), min(memo, $count), max(paid_at, 2) FILTER (id < 0), "
        f"min(amount::DOUBLE / nullif(src, 1), 1000), count(DISTINCT dst) "
        f"FROM alliance.payments WHERE {condition} GROUP BY ALL"
    )
    assert assert_stages_match_pooled(alliance, sql, {"count": 2})


def test_no_task_holds_a_group_of_top_values(alliance):
    sql = "SELECT kind, max(amount, 3) FROM alliance.payments GROUP BY 1"
    first, last = assert_stages_match_pooled(alliance, sql, seed=None).stages
    row_counts = executor.task_row_counts
    assert sum(row_counts[last.name]) < sum(row_counts[first.name]) / 4
