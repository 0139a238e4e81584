"""The calls of a loader: a sandboxed worker that turns a selection of cells into a staged part.

It runs no SQL. A job reads only its output, so no job sees a key or a cell outside the selection.
"""

import io
import os
from collections.abc import Iterator

import msgspec
import pyarrow
import pyarrow.compute
from cryptography.exceptions import InvalidTag

from consentry.engine import database
from consentry.engine.cell_messages import LoadOutput, LoadRequest, encode_index
from consentry.engine.encryption import write_fully
from consentry.engine.messages import SegmentFile
from consentry.engine.worker import sandbox
from consentry.engine.worker.buckets import encode_buckets
from consentry.engine.worker.cells import (
    ColumnSource,
    PartCells,
    create_mask,
    decode_rows,
    decrypt_values,
)
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.model.retention import StoredCellSet

_MALFORMED_DATA_ERRORS = (
    InvalidTag,
    LookupError,
    OSError,
    ValueError,
    msgspec.DecodeError,
    pyarrow.ArrowException,
)


class _DamagedSetError(Exception):
    pass


def prepare(private_paths: list[str]) -> None:
    sandbox.enter_sandbox(None, private_paths)


def load_cells(request: LoadRequest) -> LoadOutput:
    load, segments, offset = _Load(request), [], 0
    try:
        for message in _iter_messages(request.data):
            for _, (segment, data) in encode_buckets(load.select_rows(message), None, False):
                request.output.seek(offset)
                write_fully(request.output, data)
                segments.append(segment)
                offset += segment.padded_byte_count
            load.store_sets(message)
    except _DamagedSetError as error:
        return LoadOutput(None, [error.args[0]], [])
    except _MALFORMED_DATA_ERRORS as error:  # Its text may quote a cell value.
        raise UnavailableError(f"cannot load the cells: {type(error).__name__}") from None
    stored = load.finish_object()
    return LoadOutput(segments, sorted(load.used_indexes), stored, request.target.tell())


def _iter_messages(data: SegmentFile) -> Iterator[PartCells]:
    pieces = []
    for segment, offset in data.iter_segments():
        pieces.append(os.pread(data.file.fileno(), segment.byte_count, offset))
        if segment.row_count == 1:
            yield decode(b"".join(pieces), PartCells)
            pieces.clear()
    if pieces:
        raise ValueError("the last message is incomplete")


class _Load:
    def __init__(self, request: LoadRequest) -> None:
        self.used_indexes: set[int] = set()
        self._request = request
        self._schema = database.get_arrow_schema(request.columns)
        self._target: io.FileIO | None = request.target  # None once a write has failed
        self._stored: list[StoredCellSet] = []

    def select_rows(self, message: PartCells) -> list[pyarrow.RecordBatch]:
        selection = decode_rows(message.selection)
        arrays = [
            self._select_values(message, selection, field, sources)
            for field, sources in zip(self._schema, message.sources, strict=True)
        ]
        table = pyarrow.Table.from_arrays(arrays, schema=self._schema).combine_chunks()
        return list(table.to_batches(database.BATCH_ROW_COUNT))

    def _select_values(
        self, message: PartCells, selection: int, field: pyarrow.Field, sources: list[ColumnSource]
    ) -> pyarrow.ChunkedArray:
        chunks, taken_rows, remaining = [], [], selection
        for source in sources:
            rows, values = self._read_source(message, field, source)
            taken, row_count = rows & remaining, rows.bit_length()
            if taken != rows:
                mask = create_mask(taken, row_count).filter(create_mask(rows, row_count))
                values = values.filter(mask)
            chunks += values.chunks
            taken_rows.append(taken)
            remaining &= ~rows
        if remaining:
            raise ValueError("the sources lack selected rows")
        values = pyarrow.chunked_array(chunks, field.type)
        if len(sources) == 1:
            return values
        masks = (create_mask(rows, rows.bit_length()) for rows in taken_rows)
        indexes = pyarrow.concat_arrays([pyarrow.compute.indices_nonzero(mask) for mask in masks])
        return values.take(pyarrow.compute.array_sort_indices(indexes))

    def _read_source(
        self, message: PartCells, field: pyarrow.Field, source: ColumnSource
    ) -> tuple[int, pyarrow.ChunkedArray]:
        if source.ciphertext:
            rows = decode_rows(message.new_sets[source.set_index].rows)
            values = decrypt_values(source.key, source.ciphertext, field.type)
        else:
            item = self._request.retained[source.set_index]
            stored, descriptor = item.stored, self._request.files[item.file_index].fileno()
            try:
                offset, byte_count = stored.extents[field.name]
                file_bytes = os.fstat(descriptor).st_size
                ciphertext = os.pread(descriptor, min(byte_count, file_bytes), offset)
                values = decrypt_values(source.key, ciphertext, field.type)
                rows = decode_rows(stored.cells.rows)
            except _MALFORMED_DATA_ERRORS:
                raise _DamagedSetError(source.set_index) from None
            self.used_indexes.add(source.set_index)
        if len(values) != rows.bit_count():
            raise ValueError("the number of cells differs from the number of rows")
        return rows, values

    def store_sets(self, message: PartCells) -> None:
        """Append the ciphertext of the new sets that have a term. No key is stored with it."""
        for set_index, cells in enumerate(message.new_sets):
            extents = {
                column.name: self._write(source.ciphertext)
                for column, sources in zip(self._request.columns, message.sources, strict=True)
                for source in sources
                if cells.term_id and source.ciphertext and source.set_index == set_index
            }
            if extents and set(extents) == set(cells.columns):
                self._stored.append(StoredCellSet(cells, extents))

    def finish_object(self) -> list[StoredCellSet]:
        if self._stored:
            self._write(encode_index(self._stored))
        return self._stored if self._target is not None else []

    def _write(self, data: bytes) -> tuple[int, int]:
        """A full disk or quota only means that nothing is retained."""
        target, self._target = self._target, None
        if target is None or (offset := target.tell()) + len(data) > self._request.target_bytes_max:
            return 0, 0
        try:
            write_fully(target, data)
        except OSError:
            return 0, 0
        self._target = target
        return offset, len(data)
