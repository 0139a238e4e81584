"""Expected failures: an owner's size estimates, and the queue of its link."""

import asyncio

import pytest

from consentry.owner.scan.transfer import Link, LinkWriter
from consentry.runtime.priority import Priority
from consentry.workers.messages import Segment, SegmentFile
from tests.support.simulator.loop import SimulatedLoop

MIB = 1 << 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow batch gives up its turn")
def test_link_limits_its_writers_at_100_megabits_per_second():
    link, writer_counts = Link(), []
    unsent_bytes = {}  # By the future of each batch that is being written

    def write_batch(items):
        future = asyncio.get_running_loop().create_future()
        unsent_bytes[future] = sum(item.segment.byte_count for item in items)
        return future

    async def run_streams():
        data = SegmentFile(None, [Segment(1, MIB)] * 8)
        writers = [LinkWriter(link, Priority("a", 8 * MIB), write_batch) for _ in range(60)]
        streams = asyncio.gather(*(writer.write_file(0, data) for writer in writers))
        while not streams.done():  # The writers have equal shares of the link.
            await asyncio.sleep(0.01)
            writer_counts.append(len(unsent_bytes))
            for future in list(unsent_bytes):
                unsent_bytes[future] -= 0.01 * 100e6 / 8 / writer_counts[-1]
                if unsent_bytes[future] <= 0:
                    del unsent_bytes[future]
                    future.set_result(None)
        await streams

    SimulatedLoop().run(run_streams())
    assert max(writer_counts) <= 2 * link.slots.capacity
