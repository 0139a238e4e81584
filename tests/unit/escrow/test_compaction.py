import uuid

import pandas
import pyarrow
import pytest

from consentry.escrow.compute.compaction import compact_batch

SECRET = b"SECRET!!"
TEXTS = ["a visible long text", f"{SECRET.decode()} in a long text", "another visible long text"]
NUMBERS = [1, int.from_bytes(SECRET, "little"), 3]

ARRAYS = {
    "integer": pyarrow.array(NUMBERS),
    "string": pyarrow.array(TEXTS),
    "string_view": pyarrow.array(TEXTS, pyarrow.string_view()),
    "uuid": pyarrow.array(
        [uuid.UUID(int=number).bytes[::-1] for number in NUMBERS], pyarrow.uuid()
    ),
    "dictionary": pyarrow.array(TEXTS).dictionary_encode(),
    "struct": pyarrow.array([{"n": n, "t": t} for n, t in zip(NUMBERS, TEXTS, strict=True)]),
    "list": pyarrow.array([[number] for number in NUMBERS]),
    "fixed_list": pyarrow.array([[n] for n in NUMBERS], pyarrow.list_(pyarrow.int64(), 1)),
    "map": pyarrow.array(
        [[(text, 1)] for text in TEXTS], pyarrow.map_(pyarrow.string(), pyarrow.int8())
    ),
    "list_of_dictionary": pyarrow.ListArray.from_arrays(
        [0, 1, 2, 3], pyarrow.array(TEXTS).dictionary_encode()
    ),
}


def mask_second_value(array):
    """Return `array` with a NULL at index 1, and otherwise the same buffers."""
    if isinstance(array, pyarrow.ExtensionArray):
        return array.type.wrap_array(mask_second_value(array.storage))
    if isinstance(array, pyarrow.DictionaryArray):
        return type(array).from_arrays(mask_second_value(array.indices), array.dictionary)
    buffers = [pyarrow.py_buffer(b"\x05"), *array.buffers()[1:]]
    if not array.type.num_fields:
        return pyarrow.Array.from_buffers(array.type, 3, buffers)
    children = array.flatten() if isinstance(array, pyarrow.StructArray) else [array.values]
    buffers = buffers[: array.type.num_buffers]
    return pyarrow.Array.from_buffers(array.type, 3, buffers, children=children)


def serialize_batch(batch):
    sink = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch)
    return sink.getvalue().to_pybytes()


def assert_compacted(batch):
    compacted = compact_batch(batch)
    compacted.validate(full=True)
    assert (compacted.schema, compacted.to_pylist()) == (batch.schema, batch.to_pylist())
    assert SECRET not in serialize_batch(compacted)


@pytest.mark.parametrize("array", ARRAYS.values(), ids=ARRAYS)
def test_value_under_a_null_is_removed(array):
    batch = pyarrow.record_batch([mask_second_value(array)], ["value"])
    assert SECRET in serialize_batch(batch)
    assert_compacted(batch)


@pytest.mark.parametrize("array", ARRAYS.values(), ids=ARRAYS)
@pytest.mark.parametrize(("offset", "length"), [(0, 0), (0, 1), (2, 1)])
def test_value_outside_a_slice_is_removed(array, offset, length):
    assert_compacted(pyarrow.record_batch([array.slice(offset, length)], ["value"]))


def test_rows_that_pandas_filtered_or_masked_are_removed():
    frame = pandas.DataFrame({"name": pandas.Categorical(TEXTS), "n": pandas.array(NUMBERS)})
    for hidden in (frame[["name"]][frame.n < 10], frame[["n"]].mask(frame.n > 10)):
        batch = pyarrow.RecordBatch.from_pandas(hidden, preserve_index=False)
        assert SECRET in serialize_batch(batch)
        assert_compacted(batch)
