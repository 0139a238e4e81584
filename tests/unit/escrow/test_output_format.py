"""A part's number depends on the stream's part range, so a stored number must not be used."""

import io

from consentry.escrow.store.output_format import merge_outputs, write_outputs
from consentry.streams.spool import Spool
from consentry.wire.saved_steps import Extent
from consentry.workers.interface import RetainedOutput
from consentry.workers.messages import Segment


def test_held_segments_get_the_part_number_of_the_stream(tmp_path):
    spool, key = Spool(str(tmp_path)), bytes(32)
    spool.start_segment(Segment(1, 4, part_number=1))
    spool.write(memoryview(b"rows"))
    data = spool.get_contents()
    with data.file, io.FileIO(tmp_path / "piece", "x+") as file:
        (size,) = write_outputs([data], [RetainedOutput(0, 1, key)], file, 1000)
        held = RetainedOutput(0, 2, key, Extent("piece", 0, size))
        merged = merge_outputs([data], [held], {"piece": file}, str(tmp_path)).inputs[0]
    with merged.file:
        assert [segment.part_number for segment in merged.segments] == [1, 2]
