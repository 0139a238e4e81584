"""A planner for `SELECT * FROM alliance.<table>, ... LIMIT <rows>`, without DuckDB."""

import re
from functools import cache

from msgspec.structs import replace

from consentry.model.plan import (
    Column,
    ColumnUsage,
    Fragment,
    KeyFlow,
    PartitionInput,
    PartitionPlan,
    Plan,
    Query,
    ReusedStep,
    Step,
)

COLUMNS = (Column("account_id", "BIGINT"),)
_KEY_FLOW = KeyFlow(
    "_fragment_1", COLUMNS[0], "_fragment_0", "account_id", "FROM keys", "FROM reduced"
)


def create_sql(tables, row_count):
    return f"SELECT * FROM {', '.join(f'alliance.{table}' for table in tables)} LIMIT {row_count}"


def get_row_count(plan):
    return int(plan.queries[0].sql.rpartition(" ")[2])


def find_tables(queries):
    return [(None, table) for _, sql in queries for table in re.findall(r"alliance\.(\w+)", sql)]


@cache
def create_plan(request):
    """A saved step covers all of the request's tables. Keys flow from the second to the first."""
    tables = tuple(find_tables(request.queries))
    return Plan(
        tuple(
            Fragment(f"_fragment_{index}", None, table, "FROM source", COLUMNS, ("account_id",))
            for index, (_, table) in enumerate(tables)
        ),
        tuple(Query(name, sql, COLUMNS) for name, sql in request.queries),
        tuple(ColumnUsage(None, table, "account_id", ("output",)) for _, table in tables),
        tuple(Step("_step_0", label, "", COLUMNS, tables, b"") for label in request.saved_steps),
        key_flows=(_KEY_FLOW,) if request.shared_join_keys else (),
    )


@cache
def create_partition_plans(request, engine_version):
    """Hash every table, or split the first and broadcast the others."""
    plan = create_plan(request)
    if plan.steps or plan.key_flows:
        return ()
    merge = replace(plan, fragments=(replace(plan.fragments[0], name="_partials"),))

    def create_candidate(distributions):
        inputs = tuple(
            PartitionInput(f"_{kind}{item.name}", item.name, kind, hash_sql)
            for item, kind in zip(plan.fragments, distributions, strict=False)
            for hash_sql in [f"hash_{engine_version}" if kind == "hash" else None]
        )
        fragments = (replace(plan.get_fragment(i.fragment_name), name=i.name) for i in inputs)
        return PartitionPlan(
            inputs, replace(plan, fragments=tuple(fragments)), merge, engine_version
        )

    return create_candidate(["hash", "hash"]), replace(
        create_candidate(["split", "broadcast"]), cost_factor=0.7
    )


def list_broadcast_tables(plan):
    return [item.table for item in plan.fragments if item.name.startswith("_broadcast")]


def list_releasable_fragments(plan):
    """Return the plan's fragments, and the narrowed form of each target of join keys."""
    reduced = [
        replace(plan.get_fragment(f.target_fragment), sql=f.reduced_sql) for f in plan.key_flows
    ]
    return [*plan.fragments, *reduced]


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
        key_flows=(),
    )
