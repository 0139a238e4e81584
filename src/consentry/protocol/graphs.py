"""Decides whether an escrow may execute a task graph. It trusts no pass that built the graph.

The SQL of each task comes from the escrow's own planner, and is not read here.
"""

from collections import Counter
from collections.abc import Iterator, Mapping

from consentry.ir.columns import OWNER_COLUMN_NAME
from consentry.ir.graph import (
    Attach,
    CheckGroups,
    CheckKeys,
    Compute,
    EscrowTask,
    Exchange,
    Fetch,
    InputTask,
    Iterate,
    Load,
    Save,
    SendKeys,
    Task,
    TaskGraph,
    TaskInput,
)
from consentry.ir.passes import CLEAR_VALUE_PASSES, Pass, find_excluded_passes
from consentry.ir.plan import ATTACHED_SCHEMA
from consentry.ir.scans import Distinct, KeyRange, KeySet, Limit, ScanSpec
from consentry.model.errors import PermissionDeniedError
from consentry.protocol.constraints import Constraints
from consentry.protocol.containment import find_key_flow, is_check_declared, is_fragment_declared
from consentry.wire.flows import Flows, QueryOutput

_TASK_PASSES: Mapping[type, Pass] = {
    SendKeys: "shared_keys",
    CheckKeys: "key_checks",
    CheckGroups: "group_checks",
    Save: "saving",
    Load: "reuse",
    Exchange: "stages",
}


def verify_graph(graph: TaskGraph, flows: Flows, constraints: Constraints) -> None:
    """Raise `PermissionDeniedError` for the first rule that `graph` breaks."""
    for violations in (
        # 1. P4: each task is of a known type, and reads earlier tasks as they are partitioned.
        _iter_malformations(graph),
        # 2. P1: each edge between members is declared in the flows.
        _iter_undeclared_edges(graph, flows),
        # 3. P1: no task comes from a pass that the constraints or another pass exclude.
        _iter_excluded_passes(graph, constraints),
        # 4. P1: the group checks precede all SQL that can fail, and all checks precede the output.
        _iter_missing_checks(graph, constraints),
        # 5. P1: each value of a tokenized column leaves its owner as a token of its class.
        _iter_clear_values(graph, flows),
    ):
        if (violation := next(violations, None)) is not None:
            raise PermissionDeniedError(f"the task graph may not run: {violation}")


def list_passes(graph: TaskGraph) -> set[Pass]:
    """Return the passes that have changed `graph`."""
    passes = {_TASK_PASSES[kind] for kind in map(type, graph.iter_tasks()) if kind in _TASK_PASSES}
    reductions = (task.fragment.spec.reduction for task in graph.list_tasks(Fetch))
    if any(isinstance(item, Distinct | Limit) for item in reductions):
        passes.add("row_reductions")
    if graph.stages or graph.engine_version:
        passes.add("stages")
    return passes


def _iter_malformations(graph: TaskGraph) -> Iterator[str]:
    preludes = [item for task in graph.list_tasks(Compute) for item in task.prelude]
    for tasks, expected_type in (
        (graph.input_tasks, InputTask),
        (graph.escrow_tasks, EscrowTask),
        ([graph.result], Compute),
        (preludes, CheckGroups | Save),
    ):
        for item in tasks:
            if not isinstance(item, expected_type):
                yield f"a task of the type {type(item).__name__} is unknown at its position"
    for name, count in Counter(task.name for task in graph.iter_tasks()).items():
        if count > 1:
            yield f"{count} tasks have the name {name}"
    earlier: dict[str, Task] = {}
    for task in (*graph.input_tasks, *graph.escrow_tasks, graph.result):
        if isinstance(task, Iterate):
            earlier |= {task.keys.name: task.keys, task.fetch.name: task.fetch}
        if not _has_valid_inputs(task, earlier):
            yield f"an input of {task.name} is missing, or has another type or partitioning"
        earlier[task.name] = task
    if not graph.result.is_single or any(len(task.queries) != 1 for task in graph.stages):
        yield "the result must be computed once, and each stage must have one query"


def _has_valid_inputs(task: Task, earlier: Mapping[str, Task]) -> bool:
    match task:
        case Attach():
            return task.fragment.owner == ATTACHED_SCHEMA and task.narrowed_by is None
        case Fetch(fragment) if fragment.owner == ATTACHED_SCHEMA:
            return False
        case Fetch(narrowed_by=None):
            return True
        case Fetch(narrowed_by=str(name)):
            source = earlier.get(name)
            return isinstance(source, SendKeys | CheckKeys) and source.target_name == task.name
        case SendKeys(flows):  # Without its later hops, a trace would lose rows.
            return not flows[0].is_traced and _has_valid_inputs(task.compute, earlier)
        case CheckKeys(join):
            return join.check is not None and _has_valid_inputs(task.compute, earlier)
        case Iterate(keys, fetch, count_max):
            is_loop = count_max > 0 and keys.flows[0].is_traced and fetch.narrowed_by == keys.name
            return is_loop and all(_has_valid_inputs(t, earlier) for t in (keys.compute, fetch))
        case Load():
            return True
        case Exchange():
            return isinstance(earlier.get(task.source_name), Fetch)
        case Compute():
            # Keys from a part of a filter's source would skip segments that the result needs.
            whole_names = {item.name for item in task.inputs if item.distribution == "broadcast"}
            return all(f.source_fragment in whole_names for f in task.segment_filters) and all(
                _can_read(item, earlier.get(item.source_name)) for item in task.inputs
            )
    return False


def _can_read(item: TaskInput, source: Task | None) -> bool:
    match source:
        case Fetch():
            return item.distribution == "broadcast"
        case Load():
            return item.distribution != "hash"
        case Exchange(layout):
            return item.distribution != "hash" or bool(layout.key_indexes)
        case Compute():
            return item.distribution != "hash" or source.hash_sql is not None
    return False


def _iter_undeclared_edges(graph: TaskGraph, flows: Flows) -> Iterator[str]:
    fetched_names = set()
    for fetch in graph.list_tasks(Fetch):
        fetched_names.add(fetch.name)
        spec = fetch.fragment.spec
        if names := _find_output_sources(spec) - {*spec.source_columns, OWNER_COLUMN_NAME}:
            yield f"{fetch.name} outputs {', '.join(sorted(names))}, which source_columns omits"
        if spec.key_match is not None or not is_fragment_declared(flows, fetch.fragment):
            yield f"no flow covers the rows of {fetch.name}"
    for keys in graph.list_tasks(SendKeys):
        for flow in keys.flows:
            is_connected = {flow.source_fragment, keys.target_name} <= fetched_names
            is_connected &= flow.target_fragment == keys.target_name
            if not is_connected or find_key_flow(flows, graph, flow) is None:
                yield f"no flow covers the join keys for {keys.target_name}"
    for check in graph.list_tasks(CheckKeys):
        is_connected = check.target_name in fetched_names
        if not is_connected or not is_check_declared(flows, graph, check.join):
            yield f"no flow covers the key check for {check.target_name}"
    if tuple(QueryOutput(q.name, q.columns) for q in graph.result.queries) != flows.queries:
        yield "the result has other columns than the flows list"


def _find_output_sources(spec: ScanSpec) -> set[str]:
    """Return the table columns from which the output of `spec` is computed."""
    outputs = spec.outputs
    if isinstance(spec.reduction, KeySet | KeyRange):
        outputs = tuple(item for item in outputs if item.column.name in spec.reduction.key.columns)
    return {
        name
        for item in outputs
        for name in (item.expression.columns if item.expression else [item.column.name])
    }


def _iter_excluded_passes(graph: TaskGraph, constraints: Constraints) -> Iterator[str]:
    passes = list_passes(graph)
    for name in sorted(passes):
        if name in find_excluded_passes(passes) or not constraints.allows_pass(name):
            yield f"the pass {name} is excluded"


def _iter_clear_values(graph: TaskGraph, flows: Flows) -> Iterator[str]:
    if (layout := flows.tokens) is None:
        return
    for name in sorted(list_passes(graph).intersection(CLEAR_VALUE_PASSES)):
        yield f"the pass {name} needs clear values"
    for fetch in graph.list_tasks(Fetch):
        spec = fetch.fragment.spec
        for output in spec.outputs:
            names = output.source_columns
            classes = {layout.find_class(spec.table, name) for name in names} or {None}
            if classes != {output.token} or (output.token and output.is_aggregate):
                yield f"{fetch.name} does not tokenize {output.column.name} as the flows list"


def _iter_missing_checks(graph: TaskGraph, constraints: Constraints) -> Iterator[str]:
    conditions, result = constraints.conditions, graph.result
    if graph.result_check != constraints.result_check:
        yield "the result is not checked against every condition"
    if not constraints.checks_groups:
        return
    size_min = conditions.min_group_size or 1
    checks = tuple(CheckGroups(q.name, q.group_check_sql, size_min) for q in result.queries)
    if result.prelude[: len(checks)] != checks:
        yield f"min_group_size={size_min} is not checked before each query and step"
    for stage in graph.stages:
        if not stage.is_total:
            yield f"{stage.name} can fail on a row before the groups are checked"
