"""The size of a task's inputs is linear in the number of earlier tasks."""

from itertools import pairwise

from consentry.escrow.stages import scheduler
from consentry.escrow.stages.balancing import Balancer
from consentry.escrow.stages.execution_ids import format_task_key
from consentry.escrow.stages.layout import ExecutionLayout
from consentry.escrow.stages.messages import Location, ShuffleBlock, TaskOutput
from consentry.escrow.stages.scheduler import Scheduler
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


def create_layout(bucket_count):
    names = ["fragment_buckets", "first", "second", "third"]
    stages = tuple(
        create_stage(name, (TaskInput(source, source, "hash", source),), "", (), name, False)
        for source, name in pairwise(names)
    )
    tasks = (Exchange(FragmentLayout("fragment", (0,))), *stages)
    result = Compute("result", create_inputs("third"), ())
    graph = TaskGraph((), tasks, result, CheckResult(), bucket_count)
    return ExecutionLayout("", "", {}, graph, None, 1, 1, ())


def create_graph(home, bucket_count=BUCKET_COUNT):
    return Scheduler(create_layout(bucket_count), home, [home], Balancer(8, lambda: 0))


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
                graph.end_task(
                    home, task, TaskOutput("", task.name, (bucket,), ids, key, home, (), {})
                )
    assert (counts["second"], counts["third"]) == (BUCKET_COUNT, 2 * BUCKET_COUNT)


def test_scheduler_reads_the_execution_ids_of_an_output_a_bounded_number_of_times(monkeypatch):
    """Otherwise a stage costs `BUCKET_COUNT ** 3` operations in one step of the event loop."""
    read_counts = []

    class CountingIds(dict):
        def items(self):
            read_counts.append(len(self))
            return super().items()

    monkeypatch.setattr(scheduler, "group_buckets", lambda buckets, *_: [[b] for b in buckets])
    home = Location(NodeId("bank_01", 0), "session")
    graph = create_graph(home)
    while assignments := graph.start_tasks():
        for _, task in assignments:
            ids = CountingIds()
            for output in (output for item in task.inputs for output in item):
                ids.update(output.execution_ids)
            key = format_task_key(task.name, *task.buckets)
            if task.name != "fragment_buckets":
                ids[key] = key
            blocks = tuple(ShuffleBlock(bucket, "", 1) for bucket in range(BUCKET_COUNT))
            graph.end_task(
                home, task, TaskOutput("", task.name, task.buckets, ids, key, home, blocks)
            )
    assert sum(read_counts) <= 8 * BUCKET_COUNT**2


def test_node_has_a_bounded_number_of_started_tasks():
    home = Location(NodeId("bank_01", 0), "session")
    graph, started, started_counts, ended_count = create_graph(home, 128), [], [], 0
    blocks = tuple(ShuffleBlock(bucket, "", 1) for bucket in range(128))
    while started := started + [task for _, task in graph.start_tasks()]:
        started_counts.append(len(started))
        task, ended_count = started.pop(), ended_count + 1
        output_id = format_task_key(task.name, task.buckets[0])
        graph.end_task(
            home, task, TaskOutput("", task.name, task.buckets, {}, output_id, home, blocks)
        )
    assert graph.get_final_inputs() is not None
    assert ended_count > 2 * 128
    assert max(started_counts) == 12
