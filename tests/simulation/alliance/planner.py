"""A planner for `SELECT * FROM alliance.<table>, ... LIMIT <rows>`, without DuckDB."""

import re
from functools import cache

from msgspec.structs import replace

from consentry.model.plan import Column, ColumnUsage, Fragment, Plan, Query, ReusedStep, Step

COLUMNS = (Column("account_id", "BIGINT"),)


def create_sql(tables, row_count):
    return f"SELECT * FROM {', '.join(f'alliance.{table}' for table in tables)} LIMIT {row_count}"


def get_row_count(plan):
    return int(plan.queries[0].sql.rpartition(" ")[2])


def find_tables(queries):
    return [(None, table) for _, sql in queries for table in re.findall(r"alliance\.(\w+)", sql)]


@cache
def create_plan(request):
    """A saved step covers all of the request's tables."""
    tables = tuple(find_tables(request.queries))
    return Plan(
        tuple(
            Fragment(f"_fragment_{index}", None, table, "FROM source", COLUMNS, ("account_id",))
            for index, (_, table) in enumerate(tables)
        ),
        tuple(Query(name, sql, COLUMNS) for name, sql in request.queries),
        tuple(ColumnUsage(None, table, "account_id", ("output",)) for _, table in tables),
        tuple(Step("_step_0", label, "", COLUMNS, tables, b"") for label in request.saved_steps),
    )


def create_reuse_plan(request):
    """Use the widest candidate whose tables the request reads, and release only the others."""
    plan = create_plan(request.request)
    tables = set(find_tables(request.request.queries))
    usable = [
        (index, candidate.step.tables)
        for index, candidate in enumerate(request.candidates)
        if tables.issuperset(candidate.step.tables)
    ]
    if not usable:
        return None
    index, covered = max(usable, key=lambda item: len(item[1]))
    return replace(
        plan,
        fragments=tuple(item for item in plan.fragments if (None, item.table) not in covered),
        reused_steps=(ReusedStep("_reused_0", index, "FROM intermediate"),),
    )
