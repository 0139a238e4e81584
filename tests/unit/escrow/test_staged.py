import contextlib
import io
import uuid
from concurrent.futures import ThreadPoolExecutor

import pyarrow
import pytest

from consentry.escrow.compute.staged import ColumnKeys, create_fragment_source
from consentry.ir.plan import STAGED_ROW_ID
from consentry.model.errors import RefusedError
from consentry.streams.codec.segments import encode_segment
from consentry.workers.messages import InputPart, SegmentFile
from tests.support.thresholds import override_thresholds


def create_batch(row_count, scale):
    """`scale` decides the encoding of both columns."""
    numbers = [index % 100 * scale for index in range(row_count)]
    texts = [str(index % (3 * scale)) if index else None for index in range(row_count)]
    return pyarrow.record_batch({"number": numbers, "text": texts})


@pytest.fixture
def stage_part(tmp_path):
    with contextlib.ExitStack() as files:

        def stage_part(owner, batches, is_compressed=False):
            file, segments = files.enter_context(io.FileIO(tmp_path / owner, "x+")), []
            for batch in batches:
                segment, data = encode_segment(batch, is_compressed)
                file.write(bytes(data).ljust(segment.padded_byte_count, b"\0"))
                segments.append(segment)
            return InputPart("fragment", owner, SegmentFile(file, segments))

        yield stage_part


@pytest.mark.parametrize("memory_bytes", [0, 1 << 30])
@pytest.mark.parametrize("group_bytes", [1, 300_000, 1 << 30])
def test_groups_of_unlike_segments_keep_their_rows_in_order(stage_part, memory_bytes, group_bytes):
    override_thresholds(decoded_group_bytes_min=group_bytes)
    batches = [create_batch(*shape) for shape in ((9000, 1), (9000, 1), (7, 1), (9000, 2**32))]
    parts = [stage_part("a", batches), stage_part("b", []), stage_part("c", batches, True)]
    expected = pyarrow.Table.from_batches(batches * 2)
    with ThreadPoolExecutor(2) as executor:
        source = create_fragment_source(expected.schema, parts, True, memory_bytes, executor)
        actual = pyarrow.table(source).to_pydict()
    assert actual == {
        **expected.to_pydict(),
        STAGED_ROW_ID: list(range(len(expected))),
        "_owner": ["a"] * (len(expected) // 2) + ["c"] * (len(expected) // 2),
    }


def test_invalid_values_are_attributed_to_their_owner_within_a_group(stage_part):
    valid = pyarrow.record_batch({"text": ["a"]})
    invalid = pyarrow.record_batch({"text": pyarrow.array([b"\xff"]).view(pyarrow.string())})
    parts = [stage_part("a", [valid]), stage_part("b", [invalid]), stage_part("c", [valid])]
    source = create_fragment_source(valid.schema, parts, False, 1 << 30, None)
    with pytest.raises(pyarrow.ArrowException):
        pyarrow.table(source)
    assert isinstance(source.error, RefusedError)
    assert str(source.error).startswith("b sent data that is not valid")


@pytest.mark.parametrize("create_id", [int, str, lambda number: uuid.UUID(int=number)])
@pytest.mark.parametrize(("numbers", "expected_indexes"), [([], []), ([9001, 5, 10**6], [0, 3])])
def test_segments_without_a_key_are_omitted(stage_part, create_id, numbers, expected_indexes):
    ids = pyarrow.array([create_id(number) if number % 7 else None for number in range(12_000)])
    batches = [pyarrow.record_batch({"id": ids.slice(3000 * i, 3000)}) for i in range(4)]
    keys = pyarrow.chunked_array([pyarrow.array(map(create_id, numbers), ids.type)])
    parts = [stage_part("a", batches, is_compressed=True)]
    source = create_fragment_source(
        batches[0].schema, parts, False, 0, None, keys=ColumnKeys("id", keys)
    )
    expected_row_ids = [3000 * index + row for index in expected_indexes for row in range(3000)]
    assert pyarrow.table(source)[STAGED_ROW_ID].to_pylist() == expected_row_ids
