"""Evaluates a fragment as a selection of cells, and sends only those that the escrow lacks."""

import contextlib
import os
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import msgspec
import pyarrow
import pyarrow.compute
from blake3 import blake3
from msgspec.structs import replace

from consentry.engine import database
from consentry.engine.interface import CellScan, Scan
from consentry.engine.worker.cells import (
    ColumnSource,
    EncodedValues,
    PartCells,
    create_mask,
    decode_rows,
    encode_rows,
    encode_values,
    encrypt_values,
    split_message,
)
from consentry.engine.worker.scans import get_parameter_values, hide_engine_errors
from consentry.engine.worker.segments import EncodedSegment, clear_null_slots
from consentry.engine.worker.sources import open_source
from consentry.model.errors import UnavailableError
from consentry.model.plan import Column
from consentry.model.retention import ROW_INDEX_COLUMN, CellSet
from consentry.model.sql import quote_identifier

# Sparser rows, such as those of a lookup, cost more to list in each request than to send again.
_PART_ROWS_PER_RETAINED_ROW_MAX = 1024


def iter_cell_segments(scan: Scan, member: str) -> Iterator[tuple[int, EncodedSegment]]:
    """Yield one `PartCells` for each part that has a selected row, in bucket 0."""
    assert scan.cells is not None
    values = get_parameter_values(scan, member)
    for part in scan.parts:
        part_scan = replace(scan, parts=(part,))
        with hide_engine_errors(scan.fragment, member), open_source(part_scan) as cursor:
            message = _PartScan(part_scan, scan.cells, cursor, values).create_message()
        if message is not None:
            yield from ((0, segment) for segment in split_message(message))


class _PartScan:
    def __init__(
        self, scan: Scan, cells: CellScan, cursor: database.Cursor, values: Mapping[str, Any]
    ) -> None:
        self._scan = scan
        self._cells = cells
        self._cursor = cursor
        self._values = values
        self._part_id = scan.parts[0].blob_id

    def create_message(self) -> PartCells | None:
        indexes = self._open_reader([], is_sorted=False).read_all()[0].combine_chunks()
        if not len(indexes):
            return None
        row_count = pyarrow.compute.max(indexes).as_py() + 1
        inverse = pyarrow.compute.inverse_permutation(indexes, max_index=row_count - 1)
        selection = int.from_bytes(inverse.is_valid().buffers()[1], "little") % (1 << row_count)
        columns = self._scan.fragment.columns
        missing = dict.fromkeys(columns, selection)
        sources: dict[Column, list[ColumnSource]] = {column: [] for column in columns}
        for set_index, item, rows in self._iter_retained_sets():
            for column in columns:
                if column.name in item.columns and missing[column] & rows:
                    missing[column] &= ~rows
                    sources[column].append(ColumnSource(set_index, self._derive_key(item, column)))
        missing = {column: rows for column, rows in missing.items() if rows}
        new_sets: list[CellSet] = []
        values: dict[Column, EncodedValues] | None = {}
        for is_sorted in (False, True) if missing else ():  # A filter that joins may reorder rows.
            if values := self._read_values(missing, indexes.sort(), row_count, is_sorted):
                break
        if values is None:
            raise UnavailableError("two evaluations of a fragment selected different rows")
        for item, set_columns in self._create_sets(missing):
            for column in set_columns:
                key = self._derive_key(item, column)
                ciphertext = encrypt_values(key, values.pop(column))
                sources[column].append(ColumnSource(len(new_sets), key, ciphertext))
            new_sets.append(item)
        return PartCells(encode_rows(selection), new_sets, list(sources.values()))

    def _iter_retained_sets(self) -> Iterator[tuple[int, CellSet, int]]:
        for set_index, item in self._cells.retained.items():
            if item.part_id == self._part_id:
                with contextlib.suppress(ValueError, OSError):  # Its cells are sent again
                    yield set_index, item, decode_rows(item.rows)

    def _create_sets(self, missing: Mapping[Column, int]) -> Iterator[tuple[CellSet, list[Column]]]:
        """Columns with the same missing rows and the same term share a set."""
        groups: dict[tuple[int, str, float], list[Column]] = {}
        for column, rows in missing.items():
            term = self._cells.fills.get(column.name)
            if (
                term is None
                or rows.bit_count() * _PART_ROWS_PER_RETAINED_ROW_MAX < rows.bit_length()
            ):
                term = "", 0.0
            groups.setdefault((rows, *term), []).append(column)
        for (rows, term_id, expires_at), columns in groups.items():
            item = CellSet(
                term_id,
                self._cells.contract_id if term_id else "",
                self._part_id if term_id else "",
                encode_rows(rows),
                expires_at,
                os.urandom(12),
                tuple(column.name for column in columns),
            )
            yield item, columns

    def _derive_key(self, item: CellSet, column: Column) -> bytes:
        context = msgspec.msgpack.encode((replace(item, columns=()), column))
        return blake3(context, key=self._cells.secret).digest()

    def _read_values(
        self, missing: Mapping[Column, int], indexes: pyarrow.Array, row_count: int, is_sorted: bool
    ) -> dict[Column, EncodedValues] | None:
        """Return None unless the rows arrive in the order of `indexes`."""
        masks = {rows: create_mask(rows, row_count) for rows in set(missing.values())}
        values: dict[Column, EncodedValues] = {column: [] for column in missing}
        offset = 0
        with self._open_reader(list(missing), is_sorted) as reader:
            for batch in reader:
                if not batch.column(0).equals(indexes.slice(offset, batch.num_rows)):
                    return None
                offset += batch.num_rows
                batch_indexes, *arrays = clear_null_slots(batch).columns
                for (column, rows), array in zip(missing.items(), arrays, strict=True):
                    values[column] += encode_values(array.filter(masks[rows].take(batch_indexes)))
        return values if offset == len(indexes) else None

    def _open_reader(self, columns: Sequence[Column], is_sorted: bool) -> pyarrow.RecordBatchReader:
        """Return the index and `columns` of each row of the fragment."""
        names = [ROW_INDEX_COLUMN, *(quote_identifier(column.name) for column in columns)]
        sql = self._scan.fragment.sql.replace(
            f"{self._cells.projection}FROM source", f"SELECT {', '.join(names)} FROM source"
        )
        if is_sorted:
            sql = f"SELECT * FROM ({sql}) ORDER BY {ROW_INDEX_COLUMN}"
        return database.open_reader(self._cursor, sql, self._values)
