"""Groups the bytes of fixed-width values by significance, like Parquet's BYTE_STREAM_SPLIT.

The high bytes of a column then form long runs, which zstd compresses better and faster. A split
column keeps its type, length and NULLs, so it is valid Arrow with meaningless values.
"""

from collections.abc import Callable

import pyarrow
from pyarrow.compute import TakeOptions, call_function

from consentry.engine.worker.packing import is_stored_as_integer

_TAKE_OPTIONS = TakeOptions(boundscheck=False)


def split_planes(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    return _rearrange_columns(batch, _split_bytes)


def join_planes(batch: pyarrow.RecordBatch) -> pyarrow.RecordBatch:
    """Reverse `split_planes`. Raises `ValueError` if a buffer is too short for its column."""
    batch.validate()
    return _rearrange_columns(batch, _join_bytes)


def _rearrange_columns(
    batch: pyarrow.RecordBatch, rearrange: Callable[[pyarrow.Buffer, int, int], pyarrow.Buffer]
) -> pyarrow.RecordBatch:
    columns = batch.columns
    for index, column in enumerate(columns):
        if is_stored_as_integer(column.type) and (width := column.type.byte_width) > 1:
            if column.offset:
                column = pyarrow.concat_arrays([column])
            validity, data = column.buffers()
            buffers = [validity, rearrange(data, len(column), width)]
            columns[index] = pyarrow.Array.from_buffers(column.type, len(column), buffers)
    return pyarrow.RecordBatch.from_arrays(columns, schema=batch.schema)


def _split_bytes(data: pyarrow.Buffer, row_count: int, width: int) -> pyarrow.Buffer:
    shifted = _view_bytes(data, (row_count - 1) * width + 1, range(width))
    first_bytes = pyarrow.arange(0, row_count * width, width)
    planes = call_function("take", [shifted, first_bytes], _TAKE_OPTIONS)
    return pyarrow.concat_arrays(planes.columns).buffers()[1]


def _join_bytes(data: pyarrow.Buffer, row_count: int, width: int) -> pyarrow.Buffer:
    planes = _view_bytes(data, row_count, range(0, row_count * width, row_count))
    return pyarrow.py_buffer(planes.to_tensor(row_major=True))


def _view_bytes(data: pyarrow.Buffer, length: int, offsets: range) -> pyarrow.RecordBatch:
    """Return one column of `length` bytes of `data` for each offset."""
    columns = [
        pyarrow.Array.from_buffers(pyarrow.uint8(), length, [None, data], offset=offset)
        for offset in offsets
    ]
    return pyarrow.RecordBatch.from_arrays(columns, [""] * len(columns))
