import asyncio

import pytest

from consentry.owner.scan.transfer import Link, LinkWriter
from consentry.runtime.priority import Priority
from consentry.workers.messages import Segment, SegmentFile

KIB = 1 << 10


@pytest.mark.parametrize(
    ("segment_bytes", "expected_call_count"), [(64, 3), (64 * KIB, 10), (2048 * KIB, 300)]
)
def test_segments_of_several_files_share_a_call_to_the_sender(segment_bytes, expected_call_count):
    files = [(i % 4, SegmentFile(i, [Segment(1, segment_bytes)] * 3)) for i in range(100)]
    link, batches = Link(), []

    def write_batch(items):
        batches.append(items)
        return asyncio.ensure_future(asyncio.sleep(0))

    asyncio.run(LinkWriter(link, Priority(), write_batch).write_files(files))
    written = [(item.input_index, item.file, item.offset) for batch in batches for item in batch]
    assert written == [(i % 4, i, n * segment_bytes) for i in range(100) for n in range(3)]
    assert (len(batches), link.slots.used_weight) == (expected_call_count, 0)


@pytest.mark.parametrize(("small_count", "expected_bulk_count"), [(0, 12), (1, 3)])
def test_bulk_streams_fill_the_link_unless_a_small_one_is_sending(small_count, expected_bulk_count):
    async def run_streams():
        link, sizes = Link(), []

        def write_batch(items):
            sizes.append(items[0].input_index)
            return asyncio.get_running_loop().create_future()

        data = SegmentFile(None, [Segment(1, 1024 * KIB)])
        streams = [
            asyncio.create_task(LinkWriter(link, Priority("a", n), write_batch).write_file(n, data))
            for n in [1] * small_count + [1 << 30] * 20
        ]
        await asyncio.sleep(0)
        assert sizes == [1] * small_count + [1 << 30] * expected_bulk_count
        for stream in streams:
            stream.cancel()
        await asyncio.wait(streams)
        assert (link.small_stream_count, link.slots.used_weight) == (0, 0)

    asyncio.run(run_streams())
