import asyncio

import pytest

from consentry.owner.scan.transfer import LinkWriter
from consentry.runtime.priority import Priority, PrioritySemaphore
from consentry.workers.messages import Segment, SegmentFile

KIB = 1 << 10


@pytest.mark.parametrize(
    ("segment_bytes", "expected_call_count"), [(64, 3), (64 * KIB, 19), (2048 * KIB, 300)]
)
def test_segments_of_several_files_share_a_call_to_the_sender(segment_bytes, expected_call_count):
    files = [(i % 4, SegmentFile(i, [Segment(1, segment_bytes)] * 3)) for i in range(100)]
    link, batches = PrioritySemaphore(12), []

    def write_batch(items):
        batches.append(items)
        return asyncio.ensure_future(asyncio.sleep(0))

    asyncio.run(LinkWriter(link, Priority(), write_batch).write_files(files))
    written = [(item.input_index, item.file, item.offset) for batch in batches for item in batch]
    assert written == [(i % 4, i, n * segment_bytes) for i in range(100) for n in range(3)]
    assert (len(batches), link.used_weight) == (expected_call_count, 0)
