"""The contents of encrypted objects.

A result is an Arrow IPC stream in fixed-size records. An intermediate has a record for each column
of each batch, so that a reader decrypts only the columns that it uses. Then come an index and
the size of the index.
"""

import io
import struct
from collections.abc import Sequence
from concurrent.futures import Executor
from functools import partial

import msgspec
import pyarrow

from consentry.engine.encryption import RESULT_CHUNK_BYTES, TAG_BYTES, ObjectReader, ObjectWriter
from consentry.engine.messages import ObjectFile, ObjectSummary, Segment
from consentry.engine.worker.relations import BatchLoader, BatchSource
from consentry.engine.worker.segments import encode_segment, split_batch
from consentry.model.encoding import encode

_BATCH_BYTES_TARGET = 48 << 20
_INDEX_SIZE = struct.Struct("<Q")

_BatchIndex = list[tuple[int, Segment]]  # The offset and segment of each column
_Index = tuple[bytes, list[_BatchIndex]]  # The serialized schema, and the batches


class ResultSink(io.RawIOBase):
    def __init__(self, target: ObjectFile) -> None:
        self._writer = ObjectWriter(target)
        self._chunk = bytearray()

    def writable(self) -> bool:
        return True

    def write(self, data: pyarrow.Buffer) -> int:
        view = memoryview(data).cast("B")
        while view:
            if len(self._chunk) == RESULT_CHUNK_BYTES:
                self._writer.write_record(self._chunk)
                self._chunk.clear()
            free_bytes = RESULT_CHUNK_BYTES - len(self._chunk)
            self._chunk += view[:free_bytes]
            view = view[free_bytes:]
        return len(data)

    def finish(self, row_count: int) -> ObjectSummary:
        self._writer.write_record(self._chunk, is_last=True)
        return self._writer.get_summary(row_count)


def write_intermediate(reader: pyarrow.RecordBatchReader, target: ObjectFile) -> ObjectSummary:
    writer = ObjectWriter(target)
    batches: list[_BatchIndex] = []
    for batch in reader:
        for piece in split_batch(batch, _BATCH_BYTES_TARGET):
            batches.append([])
            for column_index in range(piece.num_columns):
                segment, buffers = encode_segment(piece.select([column_index]), is_compressed=False)
                batches[-1].append((writer.offset, segment))
                writer.write_record(b"".join(buffers))
    index = encode((reader.schema.serialize().to_pybytes(), batches))
    writer.write_record(index)
    writer.write_record(_INDEX_SIZE.pack(len(index)), is_last=True)
    return writer.get_summary(_count_rows(batches))


def open_intermediate(files: Sequence[ObjectFile], executor: Executor) -> BatchSource:
    """Return the concatenation of `files`, which must have the same schema."""
    loaders: list[BatchLoader] = []
    row_count = 0
    for file in files:
        reader = ObjectReader(file)
        offset = reader.byte_count - _INDEX_SIZE.size - TAG_BYTES
        (index_size,) = _INDEX_SIZE.unpack(reader.read_record(offset, _INDEX_SIZE.size))
        index = reader.read_record(offset - index_size - TAG_BYTES, index_size)
        schema, batches = msgspec.msgpack.decode(index, type=_Index)
        loaders += [partial(_load_columns, reader, batch) for batch in batches]
        row_count += _count_rows(batches)
    return BatchSource(
        pyarrow.ipc.read_schema(pyarrow.py_buffer(schema)), row_count, loaders, executor
    )


def _count_rows(batches: list[_BatchIndex]) -> int:
    return sum(batch[0][1].row_count for batch in batches)


def _load_columns(
    reader: ObjectReader, batch: _BatchIndex, indexes: Sequence[int]
) -> list[pyarrow.Array]:
    columns = []
    for offset, segment in (batch[index] for index in indexes):
        # Unlike `bytes`, this buffer is not cleared while the GIL is held.
        data = pyarrow.allocate_buffer(segment.byte_count)
        reader.read_record_into(offset, memoryview(data).cast("B"))
        columns.append(pyarrow.ipc.open_stream(data).read_next_batch().column(0))
    return columns
