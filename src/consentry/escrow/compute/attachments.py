"""Presents an attached frame or result to a job's SQL, with the columns that its contract lists."""

import io
import mmap
from collections.abc import Iterator

import pyarrow
from blake3 import blake3

from consentry.columnar.validation import validate_batch
from consentry.escrow.compute.relations import BatchSource, check_readable
from consentry.escrow.compute.session import Session
from consentry.model.errors import RefusalReason, RefusedError
from consentry.model.sql import quote_identifier
from consentry.streams.codec.segments import open_untrusted_stream
from consentry.streams.codec.value_checks import check_values
from consentry.wire.attachments import FRAME_SALT_BYTES, AttachedFrame
from consentry.wire.storage import ResultPartition
from consentry.workers.encryption import ObjectReader
from consentry.workers.interface import Relation
from consentry.workers.messages import ComputeRequest, ObjectFile, SegmentFile


def add_attachment(session: Session, request: ComputeRequest, relation: Relation) -> None:
    assert request.attached is not None
    if (frame := request.attached.frame) is not None:
        reader = _open_frame(frame, request.inputs[0].data)
    else:
        assert request.attached_file is not None
        file = _ResultFile(request.attached_file, request.attached.partition)
        reader = pyarrow.ipc.open_stream(io.BufferedReader(file))
    numbered = pyarrow.schema(f.with_name(f"c{index}") for index, f in enumerate(reader.schema))
    session.add_source("attached_rows", _StreamSource(numbered, reader))
    items = (
        f"CAST(c{index} AS {column.type}) AS {quote_identifier(column.name)}"
        for index, column in enumerate(relation.columns)
    )
    session.add_view(relation.name, f"SELECT {', '.join(items)} FROM attached_rows")


def _open_frame(frame: AttachedFrame, data: SegmentFile) -> pyarrow.RecordBatchReader:
    """The requester is not trusted to send the rows that the approvers were shown."""
    try:
        content = pyarrow.py_buffer(mmap.mmap(data.file.fileno(), 0, access=mmap.ACCESS_READ))
        content = content.slice(0, sum(segment.byte_count for segment in data.segments))
        if blake3(memoryview(content).cast("B")).hexdigest() == frame.checksum:
            table = open_untrusted_stream(content.slice(FRAME_SALT_BYTES)).read_all()
            for batch in table.to_batches():
                validate_batch(batch)
                for column in batch.columns:
                    check_values(column)
            if table.num_rows == frame.row_count:
                return table.to_reader()
    except (ValueError, IndexError, OSError, pyarrow.ArrowException):
        pass
    message = f"the rows of {frame.table_name} are not those that the contract describes"
    raise RefusedError(RefusalReason.EXECUTION_FAILED, None, message)


class _StreamSource(BatchSource):
    """Can be scanned once, as a fragment's SQL does."""

    def __init__(self, schema: pyarrow.Schema, reader: pyarrow.RecordBatchReader) -> None:
        super().__init__(schema, 1, [], None)
        self._reader = reader

    def _iter_batches(
        self, indexes: list[int], schema: pyarrow.Schema
    ) -> Iterator[pyarrow.RecordBatch]:
        with self._record_error():
            for batch in self._reader:
                selected = batch.select(indexes)
                check_readable(selected.columns)
                yield selected.rename_columns(schema.names)


class _ResultFile(io.RawIOBase):
    def __init__(self, source: ObjectFile, partition: ResultPartition | None) -> None:
        self._reader, self._partition = ObjectReader(source), partition
        self._chunk, self._chunk_index, self._is_last = io.BytesIO(), 0, False

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        while not (byte_count := self._chunk.readinto(buffer)) and not self._is_last:
            data, self._is_last = self._reader.read_chunk(self._chunk_index, self._partition)
            self._chunk, self._chunk_index = io.BytesIO(data), self._chunk_index + 1
        return byte_count
