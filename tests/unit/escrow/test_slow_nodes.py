"""The scheduler moves and repeats the tasks of a slow node. Time is that of a model."""

from collections import Counter
from random import Random

import pytest

from consentry.escrow.stages.balancing import Balancer
from consentry.escrow.stages.execution_ids import format_task_key
from consentry.escrow.stages.messages import Location, ShuffleBlock, TaskOutput
from consentry.escrow.stages.scheduler import Scheduler
from consentry.model.identity import NodeId
from consentry.protocol.merging import verify_inputs
from tests.unit.escrow.test_task_inputs import create_layout

LOCATIONS = [Location(NodeId("bank_01", index), "session") for index in range(5)]
SLOT_COUNT = 8
STEP_SECONDS = 0.1
TASK_SECONDS = 2.0
STAGE_COUNT = 3


class Model:
    """Each node's first `SLOT_COUNT` tasks share its cores. Every stage is nondeterministic."""

    def __init__(self, bucket_count, core_counts, sizes=None, seed=0):
        self.seconds = self.cpu_seconds = 0.0
        self.started_counts = Counter()
        self._layout, self._random = create_layout(bucket_count), Random(seed)
        self._core_counts = dict(zip(LOCATIONS, core_counts, strict=True))
        self._sizes = [(sizes or {}).get(bucket, 1) for bucket in range(bucket_count)]
        self._queues = {location: [] for location in LOCATIONS}  # Of [task, remaining seconds]
        balancer = Balancer(SLOT_COUNT, lambda: self.seconds)
        self._scheduler = Scheduler(self._layout, LOCATIONS[0], LOCATIONS, balancer)

    def run_tasks(self):
        while (inputs := self._scheduler.get_final_inputs()) is None:
            for location, task in self._scheduler.start_tasks():
                self._start_task(location, task)
            self.seconds += STEP_SECONDS
            for location, queue in self._queues.items():
                running = queue[:SLOT_COUNT]
                for item in running:
                    seconds = STEP_SECONDS * min(self._core_counts[location] / len(running), 1)
                    item[1] -= seconds
                    self.cpu_seconds += seconds
                    if item[1] <= 0:
                        queue.remove(item)
                        self._end_task(location, item[0])
        verify_inputs("", [(inputs[0], range(self._layout.bucket_count))])
        return self

    def _start_task(self, location, task):
        self.started_counts[task.name, task.buckets] += 1
        seconds = TASK_SECONDS * self._sizes[task.buckets[0]] * self._random.uniform(0.8, 1.2)
        self._queues[location].append([task, seconds if task.inputs else 0])

    def _end_task(self, location, task):
        inputs = [output for outputs in task.inputs for output in outputs]
        verify_inputs("", [(inputs, [bucket for item in inputs for bucket in item.buckets])])
        output_id = str(self._random.random())
        ids = {key: value for item in inputs for key, value in item.execution_ids.items()}
        ids |= {format_task_key(task.name, bucket): output_id for bucket in task.buckets}
        blocks = tuple(ShuffleBlock(bucket, "", size) for bucket, size in enumerate(self._sizes))
        output = TaskOutput("", task.name, task.buckets, ids, output_id, location, blocks)
        for other, copy in self._scheduler.end_task(location, task, output):
            self._queues[other][:] = [item for item in self._queues[other] if item[0] is not copy]


@pytest.mark.parametrize(("bucket_count", "factor_max"), [(40, 3), (160, 1.6)])
@pytest.mark.parametrize("core_count", [0.1, 2])
def test_slow_node_delays_a_run_by_a_bounded_factor(bucket_count, factor_max, core_count):
    """With its own share of the tasks, it would take at least four times as long."""
    model = Model(bucket_count, [8, 8, core_count, 8, 8]).run_tasks()
    even_seconds = STAGE_COUNT * TASK_SECONDS * bucket_count / (len(LOCATIONS) * SLOT_COUNT)
    assert model.seconds < factor_max * even_seconds
    assert max(model.started_counts.values()) == 2


@pytest.mark.parametrize("bucket_count", [40, 160])
def test_equal_nodes_repeat_no_task(bucket_count):
    assert set(Model(bucket_count, [8] * 5).run_tasks().started_counts.values()) == {1}


def test_task_of_a_hot_key_starts_first_and_is_not_repeated():
    model = Model(80, [8] * 5, sizes={79: 6}).run_tasks()
    assert set(model.started_counts.values()) == {1}
    assert model.seconds < STAGE_COUNT * (1.2 * 6 * TASK_SECONDS + 1)
