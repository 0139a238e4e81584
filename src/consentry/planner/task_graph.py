"""Turns a plan into the task graph of one attempt. It needs no DuckDB, so the node runs it."""

from collections.abc import Iterator, Sequence
from itertools import groupby

from msgspec.structs import replace

from consentry.ir.graph import (
    Attach,
    CheckGroups,
    CheckKeys,
    Compute,
    Exchange,
    Fetch,
    InputTask,
    Iterate,
    Load,
    Save,
    SendKeys,
    StagePlan,
    TaskGraph,
    create_inputs,
)
from consentry.ir.passes import Pass, find_excluded_passes
from consentry.ir.plan import ATTACHED_SCHEMA, Plan
from consentry.model.thresholds import get_thresholds
from consentry.protocol.constraints import Constraints
from consentry.protocol.key_checks import list_checked_joins
from consentry.wire.flows import Flows

RESULT_TASK_NAME = "_result"


def create_graph(plan: Plan, flows: Flows, constraints: Constraints) -> TaskGraph:
    """Return a graph with one partition, and with every pass that `constraints` allow."""
    is_applied: dict[Pass, object] = {
        "saving": plan.steps,
        "reuse": plan.reused_steps,
        "shared_keys": plan.key_flows,
    }
    excluded = find_excluded_passes(name for name in is_applied if is_applied[name])
    constraints = constraints.deny_passes(*excluded)
    if constraints.allows_pass("row_reductions"):
        plan = plan.apply_reductions()
    if plan.key_flows and constraints.allows_pass("shared_keys"):
        input_tasks = _share_keys(plan)
    else:
        joins = list_checked_joins(flows, plan, constraints)
        input_tasks = _check_keys(plan, list(map(CheckKeys, joins)))
    attached = [Attach(item) for item in plan.fragments if item.owner == ATTACHED_SCHEMA]
    names = {task.name for task in attached}
    return TaskGraph(
        (*attached, *(task for task in input_tasks if task.name not in names)),
        tuple(Load(step.name, step.sql) for step in plan.reused_steps),
        create_result_task(plan, constraints),
        constraints.result_check,
    )


def add_stages(
    graph: TaskGraph, plan: StagePlan, partition_count: int, constraints: Constraints
) -> TaskGraph:
    """Return `graph` with the stages of `plan`. Its edges between members stay the same."""
    inputs = [item for stage in plan.stages for item in stage.inputs]
    divided_names = {item.source_name for item in inputs if item.distribution != "broadcast"}

    def mark_fetch(task: Fetch) -> Fetch:
        """Another scan may group the table's parts differently, and number its rows so too."""
        may_differ = task.fragment.spec.is_grouped or task.name in plan.numbered_fragments
        return replace(task, is_deterministic=not may_differ)

    def mark_input(task: InputTask) -> InputTask:
        if isinstance(task, Iterate):
            return replace(task, fetch=mark_fetch(task.fetch))
        return mark_fetch(task) if isinstance(task, Fetch) else task

    layouts = {layout.fragment_name: layout for layout in plan.layouts}
    exchanges = {
        task.name: Exchange(layouts[task.name], mark_fetch(task).is_deterministic)
        for task in graph.list_tasks(Fetch)
        if task.name in divided_names
    }
    names = {name: exchange.name for name, exchange in exchanges.items()}

    def read_exchanges(task: Compute) -> Compute:
        """A broadcast reads the buckets too, so that each row has one id."""
        items = (
            replace(i, source_name=names.get(i.source_name, i.source_name)) for i in task.inputs
        )
        return replace(task, inputs=tuple(items))

    return replace(
        graph,
        input_tasks=tuple(map(mark_input, graph.input_tasks)),
        escrow_tasks=(*plan.loads, *exchanges.values(), *map(read_exchanges, plan.stages)),
        result=read_exchanges(create_result_task(plan.final, constraints, plan.final_inputs)),
        partition_count=partition_count,
        engine_version=plan.engine_version,
    )


def create_result_task(
    plan: Plan, constraints: Constraints, stage_names: Sequence[str] = ()
) -> Compute:
    """Return the task that evaluates `plan` over its fragments, reused steps and `stage_names`."""
    names = [item.name for item in plan.fragments] + [item.name for item in plan.reused_steps]
    size_min = constraints.conditions.min_group_size or 1
    checked_queries = plan.queries if constraints.checks_groups else ()
    checks = (CheckGroups(item.name, item.group_check_sql, size_min) for item in checked_queries)
    return Compute(
        RESULT_TASK_NAME,
        create_inputs(*names, *stage_names),
        plan.queries,
        prelude=(*checks, *map(Save, plan.steps)),
        segment_filters=plan.segment_filters,
    )


def _share_keys(plan: Plan) -> Iterator[InputTask]:
    """Fetch each target of a key flow after the fragments behind its keys."""
    groups = groupby(plan.key_flows, lambda flow: flow.target_fragment)
    tasks = {name: SendKeys(tuple(flows)) for name, flows in groups}
    yield from (Fetch(fragment) for fragment in plan.fragments if fragment.name not in tasks)
    for name, keys in tasks.items():
        fetch = Fetch(plan.get_fragment(name), keys.name)
        if keys.flows[0].is_traced:
            yield Iterate(keys, fetch, get_thresholds().hop_count_max)
        else:
            yield from (keys, fetch)


def _check_keys(plan: Plan, checks: Sequence[CheckKeys]) -> Iterator[InputTask]:
    """Fetch the targets of `checks` last, and all other fragments and the proofs first."""
    target_names = [check.target_name for check in checks]
    yield from (Fetch(item) for item in plan.fragments if item.name not in target_names)
    yield from (Fetch(check.join.check.proof) for check in checks if check.join.check)
    yield from checks
    yield from (Fetch(plan.get_fragment(check.target_name), check.name) for check in checks)
