"""A defect in a planner pass gets the run refused by `verify_graph`, and breaks no promise."""

import pytest

from consentry.wire.contract import Conditions
from tests.support.simulator.alliance.planner import LOCAL_JOIN_ROW_COUNT
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import OWNERS, TABLES
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

_PASSES = "planner.task_graph"
GROUP_SIZE = {"conditions": Conditions(min_group_size=2)}
SHARED_KEYS = {"share_join_keys": (f"{TABLES[1]}.account_id",)}
# (edit, draft fields, part of the refusal's message)
DEFECTS = {
    "undeclared_table": (
        Edit(
            f"{_PASSES}:_check_keys",
            "Fetch(item)",
            "Fetch(replace(item, spec=replace(item.spec, table='loans')))",
        ),
        {},
        "no flow covers the rows",
    ),
    "undeclared_keys": (
        Edit(
            f"{_PASSES}:_share_keys",
            "tuple(flows)",
            "tuple(replace(flow, target_column='name') for flow in flows)",
        ),
        SHARED_KEYS,
        "no flow covers the join keys",
    ),
    "undeclared_key_check": (
        Edit(
            f"{_PASSES}:create_graph",
            "map(CheckKeys, joins)",
            "CheckKeys(replace(join, source_key='name')) for join in joins",
        ),
        {"row_count": LOCAL_JOIN_ROW_COUNT},
        "no flow covers the key check",
    ),
    "row_limit_dropped": (
        Edit(
            f"{_PASSES}:create_graph",
            "constraints.result_check",
            "replace(constraints.result_check, row_count_max=None)",
        ),
        {"conditions": Conditions(max_result_rows=100)},
        "not checked against every condition",
    ),
    "group_check_dropped": (
        Edit(f"{_PASSES}:create_result_task", "constraints.checks_groups", "False"),
        GROUP_SIZE,
        "min_group_size=2 is not checked",
    ),
    "stage_before_group_check": (
        Edit(
            f"{_PASSES}:add_stages",
            "replace(task, inputs=",
            "replace(task, is_total=False, inputs=",
        ),
        GROUP_SIZE,
        "before the groups are checked",
    ),
}


async def run_draft(fields, has_stages):
    async with start_workload(0, OWNERS, has_stages=has_stages) as workload:
        workload.may_reject = False
        analyst = await workload.run_analysis(workload.create_draft(TABLES, **fields))
        return analyst.status


@pytest.mark.parametrize("name", DEFECTS)
def test_defective_graph_is_refused(name):
    edit, fields, expected_message = DEFECTS[name]
    has_stages = name.startswith("stage")
    assert run_simulation(run_draft(fields, has_stages)).state == "ready"
    # The checker knows no cause for this refusal, and would report a broken promise before it.
    with apply_mutation([edit]), pytest.raises(Violation, match=expected_message) as caught:
        run_simulation(run_draft(fields, has_stages))
    assert caught.value.name == "refusal"
