import asyncio

import pytest

from consentry.owner.scan.transfer import Link, LinkWriter
from consentry.runtime.priority import Priority
from consentry.workers.messages import Segment, SegmentFile
from tests.support.simulator.loop import SimulatedLoop

KIB = 1 << 10
MIB = 1 << 20


@pytest.mark.parametrize(
    ("segment_bytes", "expected_call_count"), [(64, 3), (64 * KIB, 10), (2048 * KIB, 300)]
)
def test_segments_of_several_files_share_a_call_to_the_sender(segment_bytes, expected_call_count):
    files = [(i % 4, SegmentFile(i, [Segment(1, segment_bytes)] * 3)) for i in range(100)]
    link, batches = Link(), []

    def write_batch(items, rank):
        batches.append(items)
        return asyncio.ensure_future(asyncio.sleep(0))

    asyncio.run(LinkWriter(link, Priority(), write_batch).write_files(files))
    written = [(item.input_index, item.file, item.offset) for batch in batches for item in batch]
    assert written == [(i % 4, i, n * segment_bytes) for i in range(100) for n in range(3)]
    assert (len(batches), link.slots.used_weight) == (expected_call_count, 0)


def test_link_limits_its_writers_at_100_megabits_per_second():
    link, writer_counts = Link(), []
    unsent_bytes = {}  # By the future of each batch that is being written

    def write_batch(items, rank):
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
    assert max(writer_counts) == link.slots.capacity


def test_no_admitted_stream_is_refused_by_the_link():
    link, ranks = Link(), []

    def write_batch(items, rank):
        ranks.append(rank)
        return asyncio.ensure_future(asyncio.sleep(0))

    async def run_streams():
        data = SegmentFile(None, [Segment(1, 2 * MIB)] * 2)
        writers = [LinkWriter(link, Priority("a", 4 * MIB), write_batch) for _ in range(1100)]
        await asyncio.gather(*(writer.write_file(0, data) for writer in writers))

    asyncio.run(run_streams())
    assert (len(ranks), link.slots.used_weight) == (2200, 0)


def test_small_batches_overtake_a_large_one_but_do_not_starve_it():
    link = Link()
    large_rank = link.assign_rank(Priority("a", 200 * MIB))
    small_ranks = [link.assign_rank(Priority("a", 2 * MIB)) for _ in range(100)]
    assert small_ranks[link.slots.capacity] < large_rank < small_ranks[-1]
