import datetime
import re
from pathlib import Path

import pytest

VALUES = {
    "minimum": 200,
    "factor": 0.5,
    "since": "2027-01-03",
    "kind": "card",
    "unit": "day",
    "accounts": [1, 2, 3],
    "empty": [],
    "count": 4,
    "day": datetime.date(2027, 1, 2),
    "nothing": None,
}
TEXT = Path(__file__).with_name("equivalence_queries.sql").read_text()
QUERIES = [sql.strip() for sql in re.sub(r"(?m)^--.*", "", TEXT).split(";")[:-1]]
# DuckDB evaluates the parameters of these calls while binding, which rules out saved steps.
SAVABLE_QUERIES = [sql for sql in QUERIES if not re.search(r"quantile_disc|memo, \$unit", sql)]


@pytest.mark.parametrize("sql", QUERIES, ids=lambda sql: sql[:70])
def test_plan_returns_the_pooled_result(alliance, sql):
    values = {name: VALUES[name] for name in re.findall(r"\$(\w+)", sql)}
    plan = alliance.plan(sql, values)
    alliance.assert_matches_pooled(plan, sql, values, is_ordered="\nORDER BY" in sql)


@pytest.mark.parametrize("sql", SAVABLE_QUERIES, ids=lambda sql: sql[:70])
def test_saved_and_reused_step_returns_the_pooled_result(alliance, sql):
    values = {name: VALUES[name] for name in re.findall(r"\$(\w+)", sql)}
    sql = f"WITH step AS ({sql}) SELECT * FROM step"
    plan = alliance.plan(sql, values, save=["step"])
    alliance.assert_matches_pooled(plan, sql, values)
    saved_step = alliance.read_relation(plan.steps[0].name)
    if reuse_plan := alliance.plan_reuse(sql, values, [(plan.steps[0], values)]):
        alliance.assert_matches_pooled(reuse_plan, sql, values, [saved_step])
        assert reuse_plan.fragments == ()
