"""Finds the rows that an upsert replaces. This module runs in engine workers."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import duckdb
import pyarrow
import pyarrow.compute

from consentry.ir.plan import Column
from consentry.model.errors import InvalidRequestError
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier
from consentry.tables.mutation_tasks import remove_masked_rows
from consentry.workers.database import Cursor, is_memory_error, open_cursor
from consentry.workers.part_file_system import format_relation, mount_parts


def check_keys(
    parts: tuple[PartFile, ...], columns: tuple[Column, ...], key: tuple[str, ...]
) -> None:
    """Refuse a NULL or repeated key. The error is stored in the ledger, so it quotes no value."""
    names = list(map(quote_identifier, key))
    has_null = " OR ".join(f"{name} IS NULL" for name in names)
    with _open_parts(parts) as cursor:
        rows = cursor.execute(
            f"SELECT {has_null}, min(__consentry_row), max(__consentry_row) "
            f"FROM {_format_keys(parts, columns, key)} GROUP BY {', '.join(names)} "
            f"HAVING count(*) > 1 OR {has_null} ORDER BY 2 LIMIT 1"
        ).fetchall()
    for is_null, first, last in rows:
        problem = (
            f"row {first} has a NULL" if is_null else f"rows {first} and {last} are duplicates"
        )
        raise InvalidRequestError(f"{problem} in key={list(key)} of the upsert. Nothing was loaded")


def count_matches(
    parts: tuple[PartFile, ...],
    columns: tuple[Column, ...],
    key: tuple[str, ...],
    new_parts: tuple[PartFile, ...],
) -> list[int]:
    """Return each part's number of rows whose key is in `new_parts`."""
    with _open_parts((*parts, *new_parts)) as cursor:
        queries = (_format_matches(part, columns, key, new_parts) for part in parts)
        return [cursor.execute(f"SELECT count(*) {sql}").fetchall()[0][0] for sql in queries]


def remove_matches(
    part: PartFile,
    columns: tuple[Column, ...],
    key: tuple[str, ...],
    new_parts: tuple[PartFile, ...],
    segment_lengths: tuple[int, ...],
    output_path: str,
) -> tuple[str, list[int]]:
    """Write the other rows. Return their checksum, and the removed rows' count by segment."""
    with _open_parts((part, *new_parts)) as cursor:
        sql = f"SELECT __consentry_row {_format_matches(part, columns, key, new_parts)}"
        matches = pyarrow.array([row for (row,) in cursor.execute(sql).fetchall()], pyarrow.int64())
    is_removed = pyarrow.compute.is_in(pyarrow.arange(1, sum(segment_lengths) + 1), matches)
    return remove_masked_rows(part, columns, is_removed, segment_lengths, output_path)


def _format_keys(parts: Sequence[PartFile], columns: Sequence[Column], key: Sequence[str]) -> str:
    names, relation = ", ".join(map(quote_identifier, key)), format_relation(parts, columns)
    return f"(SELECT {names}, row_number() OVER () AS __consentry_row FROM {relation})"


def _format_matches(
    part: PartFile, columns: Sequence[Column], key: Sequence[str], new_parts: Sequence[PartFile]
) -> str:
    return (
        f"FROM {_format_keys([part], columns, key)} AS stored "
        f"SEMI JOIN {format_relation(new_parts, columns)} AS uploaded "
        f"USING ({', '.join(map(quote_identifier, key))})"
    )


@contextmanager
def _open_parts(parts: Sequence[PartFile]) -> Iterator[Cursor]:
    try:
        with mount_parts(parts), open_cursor() as cursor:
            yield cursor
    except duckdb.Error as error:
        if not is_memory_error(error):
            raise
        raise InvalidRequestError(
            "the keys of the upsert exceed a worker's memory; split it, or replace the table"
        ) from None
