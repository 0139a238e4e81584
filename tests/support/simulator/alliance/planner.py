"""A planner for `SELECT * FROM alliance.<table>, ... LIMIT <rows>`, without DuckDB."""

import re
from functools import cache

from msgspec.structs import replace

from consentry.ir.graph import (
    Load,
    StagePlan,
    TaskInput,
)
from consentry.ir.plan import (
    Column,
    ColumnUsage,
    Fragment,
    KeyCheck,
    KeyFlow,
    LocalJoin,
    Plan,
    Query,
    ReusedStep,
    Step,
)
from consentry.ir.scans import KeyMatch, KeyRange, KeySet, Output, ScanExpression, ScanSpec
from consentry.ir.stages import FragmentKeys, FragmentLayout
from consentry.model.encoding import compute_digest
from tests.support.task_graphs import create_stage

COLUMNS = (Column("account_id", "BIGINT"),)
_RESULT_COLUMNS = (Column("account_id", "VARCHAR"),)  # A result can be partitioned by it
_KEY = ScanExpression("key", "BIGINT", ("account_id",), is_column=True)
_SPEC = ScanSpec("accounts", (Output(COLUMNS[0]),), ("account_id",))
_KEY_FLOW = KeyFlow(
    "_fragment_1", COLUMNS[0], "_fragment_0", "account_id", "FROM keys", KeyMatch(_KEY, "BIGINT")
)
_PROOF = Fragment("_fragment_1_keys", None, replace(_SPEC, reduction=KeyRange(_KEY)))
LOCAL_MATCH = KeyMatch(replace(_KEY, sql="own_key"), "BIGINT")
_LOCAL_JOIN = LocalJoin(
    "_fragment_0",
    "account_id",
    "_fragment_1",
    "account_id",
    KeySet(_KEY),
    LOCAL_MATCH,
    KeyCheck(_PROOF, ""),
)
LOCAL_JOIN_ROW_COUNT = 11  # A query of both tables with this limit has a local join
_LOCAL_JOINS = {str(LOCAL_JOIN_ROW_COUNT): (_LOCAL_JOIN,)}
UNSTAGED_REUSE_ROW_COUNT = 2  # With this limit, one job reads all pieces of a step


def create_sql(tables, row_count):
    return f"SELECT * FROM {', '.join(f'alliance.{table}' for table in tables)} LIMIT {row_count}"


def get_row_count(plan):
    return int(plan.queries[0].sql.rpartition(" ")[2])


def find_tables(queries):
    names = (
        name for _, sql in queries for name in re.findall(r"(?:alliance|(attached))\.(\w+)", sql)
    )
    return [(owner or None, table) for owner, table in names]


@cache
def create_plan(request):
    """A saved step covers all of the request's tables. Keys flow from the second to the first."""
    tables = tuple(find_tables(request.queries))
    return Plan(
        tuple(
            Fragment(f"_fragment_{index}", owner, replace(_SPEC, table=table))
            for index, (owner, table) in enumerate(tables)
        ),
        tuple(Query(name, sql, _RESULT_COLUMNS) for name, sql in request.queries),
        tuple(ColumnUsage(*key, "account_id", ("output",)) for key in tables),
        tuple(Step("_step_0", label, "", COLUMNS, tables, b"") for label in request.saved_steps),
        key_flows=(_KEY_FLOW,) if request.shared_join_keys else (),
        local_joins=_LOCAL_JOINS.get(request.queries[0][1].rpartition(" ")[2], ()),
    )


def find_hash_keys(request):
    return tuple(FragmentKeys(item.name, (_KEY,), ()) for item in create_plan(request).fragments)


@cache
def create_stage_plan(request, engine_version):
    """Join in one stage, by hash or with a broadcast. A join by hash has two more exchanges."""
    if request.reuse is not None:
        return _create_reuse_stages(request, engine_version)
    plan, sizes = create_plan(request.request), [size for _, size in request.fragment_bytes]
    is_broadcast = 8 * sizes[-1] < sizes[0]
    distributions = ["split", "broadcast"] if is_broadcast else ["hash", "hash"]
    inputs = tuple(
        TaskInput(item.name, item.name, kind)
        for item, kind in zip(plan.fragments, distributions, strict=False)
    )
    stages = [
        create_stage(
            "_join", inputs, "", COLUMNS, None if is_broadcast else "hash", steps=plan.steps
        )
    ]
    if not is_broadcast:
        joined, sampled = (TaskInput(name, name, "hash") for name in ("_join", "_sample"))
        stages.append(
            create_stage("_sample", (joined,), "", COLUMNS, "hash", is_deterministic=False)
        )
        stages.append(create_stage("_group", (sampled,), "", COLUMNS))
    layouts = tuple(
        _create_layout(request, item.name, () if is_broadcast else (0,)) for item in inputs
    )
    final = replace(plan, fragments=(), steps=())
    stages = [replace(stage, is_total=request.measures_groups) for stage in stages]
    return StagePlan(layouts, tuple(stages), final, (stages[-1].name,), (), engine_version)


def _create_layout(request, name, key_indexes=()):
    keys = next(item for item in find_hash_keys(request.request) if item.fragment_name == name)
    return FragmentLayout(name, key_indexes, keys_digest=compute_digest(keys))


def _create_reuse_stages(request, engine_version):
    """Each task reads its own pieces of the step, and all rows of any other table."""
    plan = create_reuse_plan(request.reuse)
    (step,) = plan.reused_steps
    if get_row_count(plan) == UNSTAGED_REUSE_ROW_COUNT:
        return None
    inputs = (
        TaskInput(step.name, step.name, "split"),
        *(TaskInput(item.name, item.name, "broadcast") for item in plan.fragments),
    )
    return StagePlan(
        tuple(_create_layout(request, item.name) for item in plan.fragments),
        (create_stage("_scan", inputs, "", COLUMNS, steps=plan.steps),),
        replace(plan, fragments=(), steps=(), reused_steps=()),
        ("_scan",),
        (),
        engine_version,
        (Load(step.name, step.sql, COLUMNS),),
    )


def list_releasable_specs(plan):
    """Return the plan's scans, and the narrowed form of each target of keys."""
    narrowed = (
        replace(plan.get_fragment(item.target_fragment).spec, key_match=item.key_match)
        for item in (*plan.key_flows, *plan.local_joins)
    )
    return [*(fragment.spec for fragment in (*plan.fragments, *plan.proofs)), *narrowed]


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
        reused_steps=(ReusedStep("_reused_0", index, "FROM saved_step"),),
        key_flows=(),
        local_joins=(),
    )
