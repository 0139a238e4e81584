"""The settings of a job follow from its plan, and not from words in its SQL."""

import pytest

from consentry.ir.graph import (
    SendKeys,
)
from consentry.ir.plan import Column, PlanRequest, SqlTraits, TableSchema
from consentry.planner.api import create_plan
from tests.support.planner.stage_execution import plan_stages
from tests.support.task_graphs import create_key_plan

TABLES = (TableSchema(None, "t", (Column("a", "BIGINT"), Column("b", "BIGINT"))),)
PAIRS_SQL = "SELECT x.a, y.b FROM alliance.t x POSITIONAL JOIN alliance.t y"
TRACE_SQL = """WITH RECURSIVE hops(a) AS (
    SELECT 1::BIGINT UNION SELECT t.b FROM hops JOIN alliance.t USING (a)) FROM hops"""


@pytest.mark.parametrize(
    ("sql", "saved_steps", "expected"),
    [
        (PAIRS_SQL, (), True),
        (f"WITH pairs AS ({PAIRS_SQL}) SELECT sum(a * b) FROM pairs", ("pairs",), True),
        (f"SELECT list_transform([a], lambda v: v + b) FROM ({PAIRS_SQL})", (), True),
        ("SELECT a AS _recursion_1, 'POSITIONAL JOIN' AS kind FROM alliance.t", (), False),
    ],
)
def test_positional_join_is_found_in_the_plan(sql, saved_steps, expected):
    (query,) = create_plan(PlanRequest((("sql", sql),), TABLES, (), saved_steps)).queries
    assert query.traits == SqlTraits(has_positional_join=expected)


def test_recursion_of_a_final_job_and_of_a_key_job_is_generated():
    request = PlanRequest((("sql", TRACE_SQL),), TABLES, shared_join_keys=("t.b",))
    plan = create_plan(request)
    final = plan_stages(request, plan, lambda _: 1 << 30).final
    for item in (final, create_key_plan(plan, SendKeys((plan.key_flows[0],)))):
        assert item.queries[0].traits == SqlTraits(has_generated_recursion=True)
