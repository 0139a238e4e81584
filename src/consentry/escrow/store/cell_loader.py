"""The calls of a loader: a sandboxed worker that turns a selection of cells into a staged part.

It runs no SQL. A job reads only its output, so no job sees a key or a cell outside the selection.
"""

import contextlib
import io
from collections.abc import Iterable, Iterator, Mapping

import msgspec
import pyarrow
from cryptography.exceptions import InvalidTag

from consentry.escrow.store.cell_chunks import (
    Cells,
    encode_chunk,
    list_cells,
    merge_cells,
    read_chunk,
)
from consentry.escrow.store.cell_messages import CopyRequest, LoadOutput, LoadRequest, encode_index
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.streams.codec.cells import (
    ChunkValues,
    ColumnCells,
    PartCells,
    decode_rows,
    encrypt_values,
    split_message,
    split_rows,
)
from consentry.streams.codec.segments import EncodedSegment
from consentry.wire.retention import StoredCellSet
from consentry.workers import database, sandbox
from consentry.workers.checksums import add_checksum, read_segment
from consentry.workers.encryption import write_fully
from consentry.workers.interface import SetRead
from consentry.workers.messages import Segment, SegmentFile

_MALFORMED_DATA_ERRORS = (
    InvalidTag,
    LookupError,
    OSError,
    ValueError,
    msgspec.DecodeError,
    pyarrow.ArrowException,
)

_Message = list[tuple[Segment, int]]  # With their offsets: one segment of rows, or several pieces


class _DamagedObjectError(Exception):
    pass


def prepare(private_paths: list[str]) -> None:
    sandbox.enter_sandbox(None, private_paths)


def load_cells(request: LoadRequest) -> LoadOutput:
    try:
        with _hide_values():
            if not request.copies and (reads := _list_remote_reads(request)):
                return LoadOutput(reads=reads)
            load = _Load(request)
            segments = _write_segments(request.output, load.iter_segments())
    except _DamagedObjectError as error:
        return LoadOutput(object_ids=[error.args[0]])
    stored = load.target.finish_object()
    return LoadOutput(segments, sorted(load.object_ids), [], stored, request.target.tell())


def copy_cells(request: CopyRequest) -> LoadOutput:
    """Output one message for each read, with the cells that are both selected and in the set."""
    schema = database.get_arrow_schema(request.columns)

    def iter_segments() -> Iterator[EncodedSegment]:
        for read in request.reads:
            rows, message = decode_rows(read.selection), {}
            for name, key in read.keys.items():
                source = read.object_id, read.stored
                cells = _read_cells(request.files, source, schema.field(name), key, rows)
                message[name] = {i: item.encode(is_compressed=True) for i, item in cells.items()}
            yield from split_message(message)

    try:
        with _hide_values():
            return LoadOutput(_write_segments(request.output, iter_segments()))
    except _DamagedObjectError as error:
        return LoadOutput(object_ids=[error.args[0]])


@contextlib.contextmanager
def _hide_values() -> Iterator[None]:
    try:
        yield
    except _MALFORMED_DATA_ERRORS as error:  # Its text may quote a cell value.
        raise UnavailableError(f"cannot load the cells: {type(error).__name__}") from None


def _write_segments(file: io.FileIO, segments: Iterable[EncodedSegment]) -> list[Segment]:
    written, offset = [], 0
    for segment, data in segments:
        file.seek(offset)
        write_fully(file, data)
        written.append(add_checksum(segment, data))
        offset += segment.padded_byte_count
    return written


def _list_messages(data: SegmentFile) -> list[_Message]:
    messages: list[_Message] = [[]]
    for segment, offset in data.iter_segments():
        messages[-1].append((segment, offset))
        if (segment.piece_count or 1) == 1:
            messages.append([])
    if messages.pop():
        raise ValueError("the last message is incomplete")
    return messages


def _read_message(data: SegmentFile, message: _Message) -> bytes:
    return b"".join(read_segment(data.file, item, start) for item, start in message)


def _list_remote_reads(request: LoadRequest) -> list[SetRead]:
    if all(object_id in request.files for object_id, _ in request.retained):
        return []
    reads: dict[int, SetRead] = {}
    for message in _list_messages(request.data):
        if message[0][0].piece_count:
            cells = decode(_read_message(request.data, message), PartCells)
            for column, item in zip(request.columns, cells.columns, strict=True):
                for source in item.sources:
                    object_id, stored = request.retained[source.set_index]
                    if object_id not in request.files:
                        read = SetRead(source.set_index, object_id, stored, cells.selection, {})
                        reads.setdefault(source.set_index, read).keys[column.name] = source.key
    return list(reads.values())


def _read_cells(
    files: Mapping[str, io.FileIO],
    source: tuple[str, StoredCellSet],
    field: pyarrow.Field,
    key: bytes,
    rows: int,
) -> dict[int, Cells]:
    """Return by chunk the cells of `rows` that `source` has."""
    object_id, stored = source
    try:
        stored_rows, extents = decode_rows(stored.cells.rows), stored.extents[field.name]
        stored_chunks = split_rows(stored_rows)
        return {
            index: Cells(stored_chunks[index], values).select_rows(chunk_rows, field.type)
            for index, chunk_rows in split_rows(rows & stored_rows).items()
            for values in [read_chunk(files[object_id], extents, key, index)]
        }
    except _MALFORMED_DATA_ERRORS:
        raise _DamagedObjectError(object_id) from None


class _Load:
    def __init__(self, request: LoadRequest) -> None:
        self.object_ids: set[str] = set()  # Those that were read
        self.target = _ObjectWriter(request.target, request.target_bytes_max)
        self._request = request
        self._schema = database.get_arrow_schema(request.columns)
        self._copy_messages = {
            set_index: (data, message)
            for set_indexes, data in request.copies
            for set_index, message in zip(set_indexes, _list_messages(data), strict=True)
        }
        self._copies: dict[int, dict[str, ChunkValues]] = {}  # Of the current part, by set index

    def iter_segments(self) -> Iterator[EncodedSegment]:
        for message in _list_messages(self._request.data):
            data, (segment, _) = _read_message(self._request.data, message), message[0]
            if segment.piece_count:
                yield from self._load_part(decode(data, PartCells))
            else:
                yield segment, memoryview(data)

    def _load_part(self, message: PartCells) -> Iterator[EncodedSegment]:
        selection, columns = decode_rows(message.selection), []
        extents: list[dict[str, tuple[int, tuple[int, ...]]]] = [{} for _ in message.new_sets]
        self._copies.clear()
        for field, item in zip(self._schema, message.columns, strict=True):
            selected, fresh = self._load_column(selection, field, item)
            if (target := item.target) is not None:
                kept_rows = split_rows(decode_rows(message.new_sets[target.set_index].rows))
                kept = fresh if _get_rows(fresh) == kept_rows else selected
                if _get_rows(kept) != kept_rows:
                    raise ValueError("a new set has other rows than the selected or the sent ones")
                extents[target.set_index][field.name] = self.target.write_cells(target.key, kept)
            columns.append(selected)
        for cells, set_extents in zip(message.new_sets, extents, strict=True):
            if set_extents and set(set_extents) == set(cells.columns):
                self.target.stored.append(StoredCellSet(cells, set_extents))
        for index in split_rows(selection):
            yield from encode_chunk([column[index] for column in columns], self._schema)

    def _load_column(
        self, selection: int, field: pyarrow.Field, column: ColumnCells
    ) -> tuple[dict[int, Cells], dict[int, Cells]]:
        """Return by chunk the selected cells, and those of them that the owner has sent."""
        sources, remaining = [], selection
        for item in column.sources:
            source = object_id, stored = self._request.retained[item.set_index]
            if object_id in self._request.files:
                cells = _read_cells(self._request.files, source, field, item.key, remaining)
            else:
                rows, values = decode_rows(stored.cells.rows), self._get_copy(item.set_index, field)
                copied = list_cells(split_rows(rows & selection), values)
                taken = split_rows(rows & remaining)
                cells = {i: copied[i].select_rows(taken[i], field.type) for i in taken}
            sources.append(cells)
            remaining &= ~decode_rows(stored.cells.rows)
            self.object_ids.add(object_id)
        fresh = list_cells(split_rows(remaining), column.values)
        selected = {
            index: merge_cells(
                [item[index] for item in (*sources, fresh) if index in item], field.type
            )
            for index in split_rows(selection)
        }
        return selected, fresh

    def _get_copy(self, set_index: int, field: pyarrow.Field) -> ChunkValues:
        if set_index not in self._copies:
            data = _read_message(*self._copy_messages[set_index])
            self._copies[set_index] = decode(data, dict[str, ChunkValues])
        return self._copies[set_index][field.name]


def _get_rows(cells: Mapping[int, Cells]) -> dict[int, int]:
    return {index: item.rows for index, item in cells.items()}


class _ObjectWriter:
    """Appends encrypted cells to a new object. A full disk or quota means that none is retained."""

    def __init__(self, file: io.FileIO, byte_count_max: int) -> None:
        self.stored: list[StoredCellSet] = []
        self._file = file
        self._free_bytes = byte_count_max  # Negative once a write has failed

    def write_cells(self, key: bytes, cells: Mapping[int, Cells]) -> tuple[int, tuple[int, ...]]:
        """Return the column's entry of `StoredCellSet.extents`. The key is not stored."""
        offset, sizes = self._file.tell(), [0] * (max(cells) + 1)
        for index, item in cells.items() if self._free_bytes > 0 else ():
            sizes[index] = self._write(encrypt_values(key, index, item.encode(is_compressed=True)))
        return offset, tuple(sizes)

    def finish_object(self) -> list[StoredCellSet]:
        if self.stored:
            self._write(encode_index(self.stored))
        return self.stored if self._free_bytes >= 0 else []

    def _write(self, data: bytes) -> int:
        self._free_bytes -= len(data)
        try:
            if self._free_bytes >= 0:
                write_fully(self._file, data)
        except OSError:
            self._free_bytes = -1
        return len(data)
