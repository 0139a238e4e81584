"""Expected failures of the scheduler of stages."""

import pytest

from consentry.escrow.stages import scheduler
from consentry.escrow.stages.messages import Location, ShuffleBlock, TaskOutput
from consentry.escrow.stages.scheduler import format_task_key
from consentry.model.identity import NodeId
from tests.unit.escrow.test_task_inputs import BUCKET_COUNT, create_graph


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each task reads every output's ids")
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
            graph.end_task(task, TaskOutput("", task.name, task.buckets, ids, key, home, blocks))
    assert sum(read_counts) <= 8 * BUCKET_COUNT**2
