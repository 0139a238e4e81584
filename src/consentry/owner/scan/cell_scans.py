"""Evaluates a fragment as a selection of cells, and sends only those that the escrow lacks.

A part is not read at all if its bounds prove that every row passes, and the escrow has the cells.
"""

import contextlib
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import duckdb
import msgspec
import numpy
import pyarrow
from blake3 import blake3
from msgspec.structs import replace

from consentry.ir.plan import Column
from consentry.ir.scan_sql import format_scan
from consentry.ir.scans import Output
from consentry.model.encoding import compute_digest
from consentry.model.errors import UnavailableError
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier
from consentry.owner.scan.evaluation import (
    get_parameter_values,
    hide_engine_errors,
    iter_bucket_segments,
)
from consentry.owner.scan.pruning import PartMatch, match_parts
from consentry.owner.scan.sources import open_source
from consentry.streams.codec.cells import (
    CHUNK_ROW_COUNT,
    ChunkValues,
    ColumnCells,
    PartCells,
    SetKey,
    create_mask,
    decode_rows,
    encode_rows,
    encode_values,
    split_message,
    split_rows,
)
from consentry.streams.codec.integers import view_array
from consentry.streams.codec.segments import EncodedSegment
from consentry.wire.retention import ROW_INDEX_COLUMN, ROWS_PER_SELECTED_ROW_MAX, CellSet
from consentry.workers import database
from consentry.workers.interface import CellScan, Scan

# Sparser rows cost more to list in each request than to send again.
_PART_ROWS_PER_RETAINED_ROW_MAX = 1024
_ROW_INDEX_OUTPUT = Output(Column(ROW_INDEX_COLUMN, "BIGINT"))

# Receives columns and a range of chunks. Yields those columns for every row of the chunks.
_RowReader = Callable[[Sequence[Column], range], Iterable[pyarrow.RecordBatch]]


def iter_cell_segments(scan: Scan, member: str) -> Iterator[tuple[int, EncodedSegment]]:
    """Yield in bucket 0, for each part in order, either one `PartCells` or its rows."""
    assert scan.cells is not None
    values, fresh_parts = get_parameter_values(scan, member), list[PartFile]()

    def iter_fresh_segments() -> Iterator[tuple[int, EncodedSegment]]:
        if fresh_parts or not scan.parts:
            fresh_scan = replace(scan, parts=tuple(fresh_parts), cells=None)
            yield from iter_bucket_segments(fresh_scan, member, is_compressed=True)
            fresh_parts.clear()

    with hide_engine_errors(scan.spec, member):
        matches = match_parts(scan, values)
    for part, match in zip(scan.parts, matches, strict=True):
        with hide_engine_errors(scan.spec, member):
            part_scan = _PartScan(replace(scan, parts=(part,)), scan.cells, match, values)
            messages = part_scan.create_messages()
        if messages is None:
            fresh_parts.append(part)
        for message in messages or ():
            yield from iter_fresh_segments()
            yield from ((0, segment) for segment in split_message(message))
    yield from iter_fresh_segments()


class _PartScan:
    def __init__(
        self, scan: Scan, cells: CellScan, match: PartMatch, values: Mapping[str, Any]
    ) -> None:
        self._scan = replace(scan, spec=scan.spec.omit_terms(match.proved_terms))
        self._cells = cells
        self._row_count = match.row_count
        self._values = values
        self._part_id = scan.parts[0].blob_id
        self._derivation = cells.derivation
        if cells.derivation:  # Equal for two filters only if they select the same rows of the part
            context = self._scan.spec.stated_terms, scan.table_columns, duckdb.__version__
            self._derivation += compute_digest(context)[:32]

    def create_messages(self) -> list[PartCells] | None:
        """Return one message, none if no row is selected, or None to send the rows afresh."""
        return self._select_aggregates() if self._derivation else self._select_rows()

    def _select_rows(self) -> list[PartCells] | None:
        spec, row_count = self._scan.spec, self._row_count
        is_proved = not spec.terms and spec.key_match is None
        selection = (1 << row_count) - 1 if is_proved else self._evaluate_filter()
        if not selection:
            return []
        starts = (index * CHUNK_ROW_COUNT for index in split_rows(selection))
        chunk_row_count = sum(min(CHUNK_ROW_COUNT, row_count - start) for start in starts)
        if selection.bit_count() * ROWS_PER_SELECTED_ROW_MAX < chunk_row_count:
            return None
        return [self._create_message(selection, row_count, self._read_rows)]

    def _select_aggregates(self) -> list[PartCells] | None:
        """Aggregates that depend on a parameter would seldom be needed again."""
        if (spec := self._scan.spec).has_run_inputs:
            return None
        columns = self._scan.spec.columns
        for set_index, item, rows in self._iter_retained_sets():
            # Two evaluations order their groups differently, so the columns of one set serve alone.
            if len(columns) == len(item.columns) and all(map(item.has_column, columns)):
                keys = (SetKey(set_index, self._derive_key(item, column)) for column in columns)
                return [
                    PartCells(encode_rows(rows), [], [ColumnCells([k], {}, None) for k in keys])
                ]
        if not self._cells.fills:
            return None
        with open_source(replace(self._scan, cells=None)) as (cursor, source):
            sql = format_scan(spec, source)
            table = database.open_scan_reader(cursor, sql, self._values, spec.parameters).read_all()
        if not (row_count := table.num_rows):
            return []
        selection = (1 << row_count) - 1
        return [self._create_message(selection, row_count, lambda *_: table.to_batches())]

    def _evaluate_filter(self) -> int:
        spec = replace(self._scan.spec, outputs=(_ROW_INDEX_OUTPUT,), reduction=None)
        is_selected = numpy.zeros(self._row_count, numpy.bool)
        with open_source(self._scan) as (cursor, source):
            sql = format_scan(spec, source)
            for batch in database.open_scan_reader(cursor, sql, self._values, spec.parameters):
                is_selected[view_array(batch.column(0), "<i8")] = True
        return int.from_bytes(numpy.packbits(is_selected, bitorder="little").tobytes(), "little")

    def _read_rows(self, columns: Sequence[Column], chunks: range) -> Iterator[pyarrow.RecordBatch]:
        names = ", ".join(quote_identifier(column.name) for column in columns)
        with open_source(replace(self._scan, join_keys=None)) as (cursor, source):
            sql = (
                f"SELECT {names} FROM {source} "
                f"WHERE {ROW_INDEX_COLUMN} >= {chunks.start * CHUNK_ROW_COUNT} "
                f"AND {ROW_INDEX_COLUMN} < {chunks.stop * CHUNK_ROW_COUNT}"
            )
            yield from database.open_scan_reader(cursor, sql, {}, ())

    def _create_message(self, selection: int, row_count: int, read_rows: _RowReader) -> PartCells:
        columns = self._scan.spec.columns
        missing = dict.fromkeys(columns, selection)
        sources: dict[Column, list[SetKey]] = {column: [] for column in columns}
        complete_columns = set()
        for set_index, item, rows in () if self._derivation else self._iter_retained_sets():
            for column in columns:
                if item.has_column(column) and missing[column] & rows:
                    missing[column] &= ~rows
                    sources[column].append(SetKey(set_index, self._derive_key(item, column)))
                    complete_columns |= {column} if item.is_complete else set()
        # One complete set replaces a column's partial ones, which the loader merges into it.
        is_complete = selection.bit_count() == row_count
        kept = {
            column: selection if is_complete else missing[column]
            for column in columns
            if column not in complete_columns
        }
        new_sets, targets = self._create_sets(kept, row_count)
        values = _encode_cells({key: rows for key, rows in missing.items() if rows}, read_rows)
        cells = [ColumnCells(sources[c], values.get(c, {}), targets.get(c)) for c in columns]
        return PartCells(encode_rows(selection), new_sets, cells)

    def _iter_retained_sets(self) -> Iterator[tuple[int, CellSet, int]]:
        for set_index, item in self._cells.retained.items():
            if (item.part_id, item.derivation) == (self._part_id, self._derivation):
                with contextlib.suppress(ValueError, OSError):  # Its cells are sent again
                    yield set_index, item, decode_rows(item.rows)

    def _create_sets(
        self, kept: Mapping[Column, int], row_count: int
    ) -> tuple[list[CellSet], dict[Column, SetKey]]:
        """Columns with the same rows and the same term share a set."""
        groups: dict[tuple[int, str, float], list[Column]] = {}
        for column, rows in kept.items():
            is_dense = rows.bit_count() * _PART_ROWS_PER_RETAINED_ROW_MAX >= row_count
            if is_dense and (term := self._cells.fills.get(column.name)) is not None:
                groups.setdefault((rows, *term), []).append(column)
        new_sets: list[CellSet] = []
        targets: dict[Column, SetKey] = {}
        for (rows, term_id, expires_at), columns in groups.items():
            item = CellSet(
                term_id,
                self._cells.contract_id,
                self._part_id,
                encode_rows(rows),
                expires_at,
                os.urandom(12),
                tuple(column.name for column in columns),
                rows.bit_count() == row_count,
                self._derivation,
                tuple(columns),
            )
            targets |= {c: SetKey(len(new_sets), self._derive_key(item, c)) for c in columns}
            new_sets.append(item)
        return new_sets, targets

    def _derive_key(self, item: CellSet, column: Column) -> bytes:
        context = msgspec.msgpack.encode((replace(item, columns=()), column))
        return blake3(context, key=self._cells.secret).digest()


def _encode_cells(
    missing: Mapping[Column, int], read_rows: _RowReader
) -> dict[Column, ChunkValues]:
    """Return the values of each column's `missing` rows."""
    chunk_rows = {column: split_rows(rows) for column, rows in missing.items()}
    values: dict[Column, ChunkValues] = {column: {} for column in missing}
    if not (indexes := {index for rows in chunk_rows.values() for index in rows}):
        return values
    chunks = range(min(indexes), max(indexes) + 1)
    for index, batch in enumerate(_iter_chunks(read_rows(list(missing), chunks)), chunks.start):
        for (column, rows_by_chunk), array in zip(chunk_rows.items(), batch.columns, strict=True):
            if rows := rows_by_chunk.pop(index, 0):
                is_whole = rows.bit_count() == len(array)
                selected = array if is_whole else array.filter(create_mask(rows, len(array)))
                values[column][index] = encode_values(selected)
    if any(chunk_rows.values()):
        raise UnavailableError("a part has fewer rows than its footer states")
    return values


def _iter_chunks(batches: Iterable[pyarrow.RecordBatch]) -> Iterator[pyarrow.RecordBatch]:
    """Yield the rows of `batches` in batches of `CHUNK_ROW_COUNT` rows. The last may be shorter."""
    pending: list[pyarrow.RecordBatch] = []
    for batch in batches:
        offset = 0
        while offset < batch.num_rows:
            free_count = CHUNK_ROW_COUNT - sum(map(len, pending))
            pending.append(batch.slice(offset, free_count))
            offset += free_count
            if len(pending[-1]) == free_count:
                yield pending[0] if len(pending) == 1 else pyarrow.concat_batches(pending)
                pending = []
    if pending:
        yield pending[0] if len(pending) == 1 else pyarrow.concat_batches(pending)
