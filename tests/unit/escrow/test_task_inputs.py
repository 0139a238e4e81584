"""The size of a task's inputs is linear in the number of earlier tasks."""

from itertools import pairwise
from types import SimpleNamespace

from consentry.escrow.stages.graph import TaskGraph, format_task_key
from consentry.escrow.stages.layout import ExecutionLayout
from consentry.escrow.stages.messages import Location, TaskOutput
from consentry.ir.plan import Plan
from consentry.ir.stages import Stage, StageInput, StagePlan
from consentry.model.identity import NodeId

BUCKET_COUNT = 16


def create_graph(home):
    names = ["fragment", "first", "second", "third"]
    stages = tuple(
        Stage(name, (StageInput(source, source, "hash", source),), "", (), name, False)
        for source, name in pairwise(names)
    )
    plan = StagePlan((), stages, Plan((), (), ()), ("third",), (), "")
    fragments = (SimpleNamespace(name="fragment"),)
    layout = ExecutionLayout("", "", {}, fragments, plan, None, BUCKET_COUNT, 1, 1, ())
    return TaskGraph(layout, home, [home])


def test_task_lists_each_execution_behind_it_once():
    home = Location(NodeId("bank_01", 0), "session")
    graph, counts = create_graph(home), {}
    while assignments := graph.start_tasks():
        for _, task in assignments:
            outputs = (output for item in task.inputs for output in item)
            items = [item for output in outputs for item in output.execution_ids.items()]
            assert len(items) == len(set(items))
            counts[task.name] = len(items)
            for bucket in task.buckets:  # As if no buckets were grouped
                key = format_task_key(task.name, bucket)
                ids = dict(items) | ({} if task.name == "fragment" else {key: key})
                graph.end_task(task, TaskOutput("", task.name, (bucket,), ids, key, home, (), {}))
    assert (counts["second"], counts["third"]) == (BUCKET_COUNT, 2 * BUCKET_COUNT)
