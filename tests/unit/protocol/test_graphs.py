"""`verify_graph` accepts what the planner builds, and rejects each edit that breaks a rule."""

from itertools import product

import pytest
from msgspec import Struct
from msgspec.structs import replace

from consentry.ir.graph import CheckResult, Compute, Fetch, Load, TaskGraph, create_inputs
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.scans import Output
from consentry.ir.stages import StageRequest
from consentry.model.encoding import decode, encode
from consentry.model.errors import PermissionDeniedError
from consentry.planner.api import create_plan, create_stage_plan
from consentry.planner.task_graph import add_stages, create_graph
from consentry.protocol.constraints import Constraints
from consentry.protocol.graphs import list_passes, verify_graph
from consentry.wire.contract import Conditions
from consentry.wire.flows import create_flows

SECRET = Column("secret", "VARCHAR")
ID, AMOUNT, KIND = Column("id", "BIGINT"), Column("amount", "BIGINT"), Column("kind", "VARCHAR")
TABLES = {
    "accounts": (ID, KIND, SECRET),
    "payments": (Column("payer", "BIGINT"), Column("payee", "BIGINT"), AMOUNT),
}
JOIN_SQL = """SELECT a.kind, p.amount FROM alliance.payments p
    JOIN alliance.accounts a ON a.id = p.payer WHERE p.payee = 7"""
GROUP_SQL = "SELECT payee, sum(amount) FROM alliance.payments GROUP BY 1"
SAVING_SQL = f"WITH totals AS ({GROUP_SQL}) FROM totals"
TRACE_SQL = """WITH RECURSIVE hops(payer) AS (
    SELECT 1::BIGINT UNION SELECT payee FROM hops JOIN alliance.payments USING (payer)) FROM hops"""
NO_LIMITS = Constraints()
GROUP_SIZE = Constraints(Conditions(min_group_size=5))
ALL_LIMITS = Constraints(Conditions(100, 5, post=("SELECT true",)))


def create_request(sql, **fields):
    tables = tuple(
        TableSchema(None, name, columns, "id" if ID in columns else None)
        for name, columns in TABLES.items()
        if name in sql
    )
    return PlanRequest((("sql", sql),), tables, **fields)


def plan_query(sql, **fields):
    return create_plan(create_request(sql, **fields))


PLANS = {
    "group": lambda: plan_query(GROUP_SQL),
    "limit": lambda: plan_query("SELECT payer FROM alliance.payments LIMIT 5"),
    "checked": lambda: plan_query(JOIN_SQL),
    "keys": lambda: plan_query(JOIN_SQL, shared_join_keys=("payments.payer",)),
    "trace": lambda: plan_query(TRACE_SQL, shared_join_keys=("payments.payee",)),
    "saving": lambda: plan_query(SAVING_SQL, saved_steps=("totals",)),
}


def build_graph(plan_name, constraints=NO_LIMITS):
    plan = PLANS[plan_name]()
    flows = create_flows(plan)
    return create_graph(plan, flows, constraints), flows


@pytest.mark.parametrize(
    ("plan_name", "constraints"), list(product(PLANS, [NO_LIMITS, ALL_LIMITS]))
)
def test_planned_graph_is_accepted_and_survives_encoding(plan_name, constraints):
    graph, flows = build_graph(plan_name, constraints)
    verify_graph(graph, flows, constraints)
    assert decode(encode(graph), TaskGraph) == graph


@pytest.mark.parametrize(
    ("plan_name", "pass_name"),
    [
        ("limit", "row_reductions"),
        ("checked", "key_checks"),
        ("keys", "shared_keys"),
        ("trace", "shared_keys"),
    ],
)
def test_excluded_pass_is_omitted_and_rejected(plan_name, pass_name):
    graph, flows = build_graph(plan_name)
    assert pass_name in list_passes(graph)
    for constraints in (GROUP_SIZE, NO_LIMITS.deny_passes(pass_name)):
        assert pass_name not in list_passes(build_graph(plan_name, constraints)[0])
        with pytest.raises(PermissionDeniedError, match="is excluded"):
            verify_graph(graph, flows, constraints)


@pytest.mark.parametrize(
    ("plan_name", "field", "expected_message"),
    [
        ("group", "fragments", "no flow covers the rows"),
        ("keys", "key_flows", "no flow covers the join keys"),
        ("trace", "key_flows", "no flow covers the join keys"),
        ("checked", "key_checks", "no flow covers the key check"),
        ("group", "queries", "other columns"),
    ],
)
def test_undeclared_edge_is_rejected(plan_name, field, expected_message):
    graph, flows = build_graph(plan_name)
    with pytest.raises(PermissionDeniedError, match=expected_message):
        verify_graph(graph, replace(flows, **{field: ()}), NO_LIMITS)


class Upload(Struct, frozen=True):
    name: str = "upload"


def edit_spec(graph, **fields):
    (fetch,) = (task for task in graph.list_tasks(Fetch) if task.fragment.table == "payments")
    fragment = replace(fetch.fragment, spec=replace(fetch.fragment.spec, **fields))
    edited = replace(fetch, fragment=fragment)
    return replace(graph, input_tasks=tuple(edited if t is fetch else t for t in graph.input_tasks))


def edit_result(graph, **fields):
    return replace(graph, result=replace(graph.result, **fields))


def add_stage(graph):
    stage = Compute("stage", graph.result.inputs, graph.result.queries)
    return replace(graph, escrow_tasks=(stage,))


def send_keys_to_source(graph):
    source, keys, target = graph.input_tasks
    copy = Fetch(replace(source.fragment, name="copy"), keys.name)
    return replace(graph, input_tasks=(source, keys, target, copy))


def read_fetch_by_hash(graph):
    return edit_result(graph, inputs=(replace(graph.result.inputs[0], distribution="hash"),))


def drop_filter_source(graph):
    name = graph.result.segment_filters[0].source_fragment
    return edit_result(graph, inputs=tuple(i for i in graph.result.inputs if i.name != name))


def remove_hop_limit(graph):
    return replace(graph, input_tasks=(replace(graph.input_tasks[0], count_max=0),))


EDITS = {
    "filter_dropped": ("keys", lambda g: edit_spec(g, terms=()), "no flow covers the rows"),
    "other_table": ("group", lambda g: edit_spec(g, table="loans"), "no flow covers the rows"),
    "column_added": (
        "keys",
        lambda g: edit_spec(g, outputs=(Output(SECRET),), source_columns=("secret",)),
        "no flow covers the rows",
    ),
    "column_hidden": ("keys", lambda g: edit_spec(g, outputs=(Output(SECRET),)), "outputs secret"),
    "aggregation_dropped": ("group", lambda g: edit_spec(g, outputs=(Output(AMOUNT),)), "no flow"),
    "keys_redirected": ("keys", send_keys_to_source, "an input of copy"),
    "keys_before_source": ("keys", lambda g: replace(g, input_tasks=g.input_tasks[::-1]), "input"),
    "hop_limit_removed": ("trace", remove_hop_limit, "an input of _hops"),
    "fetch_repeated": ("group", lambda g: replace(g, input_tasks=2 * g.input_tasks), "2 tasks"),
    "unknown_task": ("group", lambda g: replace(g, escrow_tasks=(Upload(),)), "Upload is unknown"),
    "unknown_input": ("group", lambda g: edit_result(g, inputs=create_inputs("x")), "an input"),
    "filter_without_source": ("checked", drop_filter_source, "an input of _result"),
    "unhashed_input": ("group", read_fetch_by_hash, "partitioning"),
    "reuse_with_keys": ("keys", lambda g: replace(g, escrow_tasks=(Load("x", ""),)), "excluded"),
}
CHECK_EDITS = {
    "group_check_dropped": lambda g: edit_result(g, prelude=g.result.prelude[1:]),
    "step_before_group_check": lambda g: edit_result(g, prelude=g.result.prelude[::-1]),
    "group_size_lowered": lambda g: edit_result(
        g, prelude=(replace(g.result.prelude[0], size_min=2),)
    ),
    "stage_before_group_check": add_stage,
    "row_limit_dropped": lambda g: replace(g, result_check=CheckResult(None, ("SELECT true",))),
    "postcondition_dropped": lambda g: replace(g, result_check=CheckResult(100)),
}


@pytest.mark.parametrize(("plan_name", "edit_graph", "message"), EDITS.values(), ids=EDITS)
def test_edited_graph_is_rejected(plan_name, edit_graph, message):
    graph, flows = build_graph(plan_name)
    with pytest.raises(PermissionDeniedError, match=message):
        verify_graph(edit_graph(graph), flows, NO_LIMITS)


@pytest.mark.parametrize("edit_graph", CHECK_EDITS.values(), ids=CHECK_EDITS)
def test_missing_or_late_check_is_rejected(edit_graph):
    graph, flows = build_graph("saving", ALL_LIMITS)
    with pytest.raises(PermissionDeniedError, match="checked"):
        verify_graph(edit_graph(graph), flows, ALL_LIMITS)


def test_last_stage_has_no_filter_whose_source_an_earlier_stage_reads():
    sql = """SELECT kind, amount FROM alliance.accounts JOIN (
        SELECT payer, amount FROM alliance.payments ORDER BY 2, 1 LIMIT 10) ON id = payer"""
    request = create_request(sql)
    plan = create_plan(request)
    sizes = tuple((f.name, 256 if f.table == "accounts" else 1 << 30) for f in plan.fragments)
    flows, stages = create_flows(plan), create_stage_plan(StageRequest(request, sizes, 10, False))
    graph = create_graph(plan, flows, NO_LIMITS)
    assert graph.result.segment_filters
    assert [item.table for item in stages.final.fragments] == ["accounts"]
    verify_graph(add_stages(graph, stages, 10, NO_LIMITS), flows, NO_LIMITS)


def test_step_is_rejected_without_reuse_terms():
    graph, flows = build_graph("saving")
    with pytest.raises(PermissionDeniedError, match="saving is excluded"):
        verify_graph(graph, flows, NO_LIMITS.deny_passes("saving"))
