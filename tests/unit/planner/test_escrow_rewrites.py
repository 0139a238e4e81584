import pytest

from tests.support.planner.join_queries import create_alliance

TRACE = """
WITH RECURSIVE reached(id, hop) AS (
  SELECT 1::BIGINT, 0 UNION ALL
  SELECT p.id + 1, hop + 1 FROM reached r JOIN alliance.payments p USING (id) WHERE hop < 5)
FROM reached
"""


@pytest.fixture(scope="module")
def banks():
    return create_alliance("integer")


@pytest.mark.parametrize(
    ("items", "clauses", "is_filtered"),
    [
        ("account, sum(amount)", "GROUP BY 1 HAVING count(DISTINCT _owner) >= 2", True),
        ("account, avg(id)", "GROUP BY 1 HAVING count(DISTINCT name) > 2", True),
        ("account, id % 2", "GROUP BY 1, 2 HAVING count(DISTINCT amount) >= 2 OR true", False),
        ("account, id % 2", "GROUP BY 1, 2 HAVING count(DISTINCT amount) >= 2", True),
        ("account", "GROUP BY 1 HAVING count(DISTINCT name) FILTER (id > 9) >= 2", True),
        ("account", "GROUP BY 1 HAVING count(DISTINCT name) < 2", False),
        ("account", "GROUP BY 1 HAVING sum(DISTINCT id) >= 20", False),
        ("account", "GROUP BY 1 HAVING count(DISTINCT name) >= count(*)", False),
        ("account", "GROUP BY ROLLUP (account) HAVING count(DISTINCT name) >= 3", False),
        ("account, list(id ORDER BY id)", "GROUP BY 1 HAVING count(DISTINCT name) >= 2", False),
    ],
)
def test_groups_are_counted_before_their_distinct_values(banks, items, clauses, is_filtered):
    sql = f"SELECT {items} FROM alliance.payments {clauses}"
    plan = banks.plan(sql)
    assert ("SEMI JOIN" in plan.queries[0].sql) == is_filtered
    banks.assert_matches_pooled(plan, sql)
    banks.assert_matches_pooled(plan.apply_reductions(), sql)


def test_recursive_term_reads_a_materialized_fragment(banks):
    plan = banks.plan(TRACE)
    assert "_shared_0 AS MATERIALIZED" in plan.queries[0].sql
    banks.assert_matches_pooled(plan, TRACE)


@pytest.mark.parametrize(
    ("join", "expected_tables"),
    [
        ("JOIN", ["accounts", "payments"]),
        ("LEFT JOIN", ["accounts"]),
        ("RIGHT JOIN", ["payments"]),
        ("FULL JOIN", []),
    ],
)
def test_segments_are_filtered_only_where_unmatched_rows_are_dropped(banks, join, expected_tables):
    plan = banks.plan(
        f"SELECT p.amount, a.name FROM alliance.payments p {join} alliance.accounts a "
        "ON a.id = p.account"
    )
    tables = (plan.get_fragment(item.target_fragment).table for item in plan.segment_filters)
    assert sorted(tables) == expected_tables


@pytest.mark.parametrize(("cast", "has_filter"), [("CAST", False), ("TRY_CAST", True)])
def test_key_that_can_fail_skips_no_segment(alliance, cast, has_filter):
    sql = f"SELECT memo FROM bank_01.payments JOIN bank_02.accounts ON {cast}(name AS INT) = dst"
    assert bool(alliance.plan(sql).segment_filters) == has_filter
