"""The planner's entry points. They share one DuckDB instance, so calls must not overlap."""

from consentry.model.plan import Column, PlanRequest, TableSchema
from consentry.planner.binding import report_sql_errors
from consentry.planner.database import SESSION_SQL
from consentry.planner.planning import create_partition_plans, create_plan, create_reuse_plan
from consentry.planner.postconditions import check_postconditions
from consentry.planner.statements import find_table_reads
from consentry.planner.validation import parse_select

__all__ = [
    "SESSION_SQL",
    "check_postconditions",
    "create_partition_plans",
    "create_plan",
    "create_reuse_plan",
    "find_tables",
    "warm_up",
]


def find_tables(queries: tuple[tuple[str, str], ...]) -> list[tuple[str | None, str]]:
    """Return the distinct (owner, table) pairs that `queries` name, sorted and in lower case."""
    keys = set()
    for name, sql in queries:
        with report_sql_errors(name, sql):
            keys |= {key for _, key in find_table_reads(parse_select(sql))}
    return sorted(keys, key=lambda key: (key[0] or "", key[1]))


def warm_up() -> None:
    """Create the DuckDB instance and pay first-use costs. No thread is started."""
    table = TableSchema(None, "t", (Column("a", "INTEGER"),))
    create_plan(PlanRequest((("sql", "SELECT sum(a) FROM alliance.t WHERE a > 0"),), (table,)))
