import pytest
from msgspec.structs import replace

from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.plan_digest import compute_plan_digest
from consentry.planner.api import create_plan

COLUMNS = (Column("id", "BIGINT"), Column("amount", "BIGINT"))
TABLES = (TableSchema(None, "alerts", COLUMNS), TableSchema(None, "payments", COLUMNS))
SQL = (
    "SELECT p.amount AS total FROM alliance.alerts a JOIN alliance.payments p USING (id) "
    "WHERE a.amount > 5"
)


def plan_sql(sql=SQL, shared_join_keys=("alerts.id",)):
    return create_plan(PlanRequest((("sql", sql),), TABLES, shared_join_keys=shared_join_keys))


def test_digest_ignores_what_only_the_escrow_runs():
    plan = plan_sql()
    (query,), (key_flow,) = plan.queries, plan.key_flows
    other_plan = replace(
        plan,
        queries=(replace(query, sql=f"FROM ({query.sql})", has_join_cycle=True),),
        key_flows=(replace(key_flow, keys_sql=f"FROM ({key_flow.keys_sql})"),),
        segment_filters=(),
    )
    assert compute_plan_digest(other_plan) == compute_plan_digest(plan)


@pytest.mark.parametrize(
    "arguments",
    [
        pytest.param({"sql": SQL.replace("> 5", "> 6")}, id="filter"),
        pytest.param({"sql": SQL.replace("p.amount", "p.id")}, id="released_columns"),
        pytest.param({"sql": SQL.replace("total", "other")}, id="result_columns"),
        pytest.param({"shared_join_keys": ()}, id="key_flows"),
    ],
)
def test_digest_covers_what_crosses_members(arguments):
    assert compute_plan_digest(plan_sql(**arguments)) != compute_plan_digest(plan_sql())
