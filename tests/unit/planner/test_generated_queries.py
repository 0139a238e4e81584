import os

import pytest

from tests.unit.planner.query_generator import EXTRA_TABLES, TABLES, QueryGenerator

SEED_COUNT = int(os.environ.get("PLANNER_SEED_COUNT", "80"))
UNREAD_COLUMNS = {"memo", "paid_at", "name", "ssn", "score", "Home Address"}


def assert_releases_stay_within_flows(alliance, plan, values):
    """Compare each release with what the fragment's readable description allows."""
    used_columns = {(usage.table, usage.column) for usage in plan.column_usage}
    assert UNREAD_COLUMNS.isdisjoint(column for _, column in used_columns)
    for fragment in plan.fragments:
        assert {(fragment.table, name) for name in fragment.source_columns} <= used_columns
        owner = fragment.owner or alliance.owners[0]
        outputs = (*fragment.group_by, *fragment.aggregates) or fragment.source_columns
        sql = f"SELECT {', '.join(outputs) or 'true'} FROM {owner}.{fragment.table}"
        sql += f" WHERE {fragment.row_filter or 'true'}"
        sql += " GROUP BY ALL HAVING count(*) > 0" if fragment.aggregates else ""
        allowed = alliance.pooled.sql(sql, params=values if "$" in sql else None).to_arrow_table()
        released = alliance.release(fragment, owner, values)
        assert released.shape == allowed.shape
        if fragment.source_columns and not fragment.aggregates:
            assert released.to_pylist() == allowed.to_pylist()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_query_returns_the_pooled_result_within_its_flows(alliance, seed):
    generator = QueryGenerator(seed, TABLES + EXTRA_TABLES * (seed % 2))
    sql, cte_names = generator.generate_query()
    values = {"minimum": 400} if "$minimum" in sql else {}
    plan = alliance.plan(sql, values)
    alliance.assert_matches_pooled(plan, sql, values)
    assert_releases_stay_within_flows(alliance, plan, values)
    if not cte_names:
        return
    origin = alliance.plan(
        sql, values, save=generator.random.sample(cte_names, min(2, len(cte_names)))
    )
    alliance.assert_matches_pooled(origin, sql, values)
    intermediates = [alliance.read_relation(step.name) for step in origin.steps]
    later_values = dict.fromkeys(values, generator.random.choice([5, 400, 400, 600]))
    if reuse_plan := alliance.plan_reuse(sql, later_values, [(s, values) for s in origin.steps]):
        assert set(reuse_plan.fragments) <= set(plan.fragments)
        alliance.assert_matches_pooled(reuse_plan, sql, later_values, intermediates)
