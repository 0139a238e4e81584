"""The size of a task's inputs is linear in the number of earlier tasks."""

from itertools import pairwise

from consentry.escrow.stages.layout import ExecutionLayout
from consentry.escrow.stages.messages import Location, TaskOutput
from consentry.escrow.stages.scheduler import Scheduler, format_task_key
from consentry.ir.graph import (
    CheckResult,
    Compute,
    Exchange,
    TaskGraph,
    TaskInput,
    create_inputs,
)
from consentry.ir.stages import FragmentLayout
from consentry.model.identity import NodeId
from tests.support.task_graphs import create_stage

BUCKET_COUNT = 16


def create_graph(home):
    names = ["fragment_buckets", "first", "second", "third"]
    stages = tuple(
        create_stage(name, (TaskInput(source, source, "hash", source),), "", (), name, False)
        for source, name in pairwise(names)
    )
    tasks = (Exchange(FragmentLayout("fragment", (0,))), *stages)
    result = Compute("result", create_inputs("third"), ())
    graph = TaskGraph((), tasks, result, CheckResult(), BUCKET_COUNT)
    layout = ExecutionLayout("", "", {}, graph, None, 1, 1, ())
    return Scheduler(layout, home, [home])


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
                ids = dict(items) | ({} if task.name == "fragment_buckets" else {key: key})
                graph.end_task(task, TaskOutput("", task.name, (bucket,), ids, key, home, (), {}))
    assert (counts["second"], counts["third"]) == (BUCKET_COUNT, 2 * BUCKET_COUNT)
