"""Each source of a staged run is pulled at its own pace."""

import asyncio
from types import SimpleNamespace

import pytest

from consentry.consent.messages import PartRange
from consentry.escrow.stages.layout import Source
from consentry.escrow.stages.loading import BucketLoader
from consentry.escrow.stages.messages import Task
from consentry.escrow.stream_slots import StreamSlots
from consentry.model.thresholds import get_thresholds
from consentry.runtime.priority import Priority
from consentry.runtime.tasks import TaskSet
from tests.support.simulator.loop import SimulatedLoop

BUCKET_COUNT = 160


class FakeLoader(BucketLoader):
    """A request has four buckets. The owner `slow` takes 1,000 s for each."""

    def __init__(self, tasks):
        size = get_thresholds().bucket_request_bytes * BUCKET_COUNT // 4
        graph = SimpleNamespace(
            list_tasks=lambda kind: [], get_fragment=lambda name: SimpleNamespace(name=name)
        )
        sources = [Source("t", owner, PartRange(), size, 0) for owner in ("fast", "slow")]
        layout = SimpleNamespace(graph=graph, sources=sources, bucket_count=BUCKET_COUNT)
        random = SimpleNamespace(randrange=lambda count: 0)
        resources = SimpleNamespace(environment=SimpleNamespace(random=random))
        execution = SimpleNamespace(held=SimpleNamespace(permit_set=None))
        super().__init__(resources, execution, layout, tasks, StreamSlots(), Priority())
        self.requests = {"fast": [], "slow": []}

    async def _pull_buckets(self, source, buckets):
        self.requests[source.owner].append(buckets)
        await asyncio.sleep(1000 if source.owner == "slow" else 1)
        return {bucket: bucket for bucket in buckets}


@pytest.mark.parametrize("node_count", [1, 5])
def test_slow_source_does_not_delay_the_next_buckets_of_another(node_count):
    buckets = tuple(range(0, BUCKET_COUNT, node_count))

    async def run():
        loader = FakeLoader(TaskSet())

        async def load_buckets():
            for index, bucket in enumerate(buckets):
                task = Task("t", (bucket,), later_buckets=buckets[index + 1 :])
                assert await loader.load_bucket(task) == [("fast", bucket), ("slow", bucket)]

        loading = asyncio.create_task(load_buckets())
        await asyncio.sleep(500)
        assert sum(loader.requests["fast"], ()) == buckets[:32]
        await loading
        expected = [buckets[index : index + 4] for index in range(0, len(buckets), 4)]
        assert loader.requests == {"fast": expected, "slow": expected}

    SimulatedLoop().run(run())
