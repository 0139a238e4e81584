"""Runs statements with DuckDB over an owner's Parquet parts."""

import contextlib
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import duckdb

from consentry.ir.plan import JOIN_KEY_COUNT_MAX, Column
from consentry.ir.scans import JOIN_KEYS_RELATION, SOURCE_RELATION
from consentry.model.errors import InvalidRequestError
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier
from consentry.model.thresholds import get_thresholds
from consentry.workers import database
from consentry.workers.interface import JOIN_KEY_BYTES_MAX, Scan
from consentry.workers.part_file_system import format_relation, mount_parts

JOIN_KEY_TEXTS_SQL = """from_json_strict({keys}, '["VARCHAR"]')"""

_SMALL_TABLE_COUNT_MAX = 32
_DECODED_BYTES_MAX = 48 << 20  # Of all tables together. One may have half of it
_COLUMN_BYTES_MIN = 256 << 10  # DuckDB's block size
_FIXED_WIDTH_TYPE = re.compile(
    r"BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\([\d, ]+\)|UUID|DATE"
    r"|TIME[A-Z_ ]*"
)


@dataclass(slots=True)
class _SmallTable:
    cursor: database.Cursor
    is_reused: bool = False
    decoded_bytes: int | None = None  # 0 if it turned out not to fit


# By parts and columns. The least recently used is first.
_small_tables: dict[tuple[tuple[PartFile, ...], tuple[Column, ...]], _SmallTable] = {}


@contextlib.contextmanager
def open_source(scan: Scan, sql: str | None = None) -> Iterator[tuple[database.Cursor, str]]:
    """Yield a connection that has the join keys of `scan`, and the SQL relation of its rows.

    `sql` is a query over the parts of `scan` that replaces those rows.
    """
    stored_bytes = sum(part.byte_count for part in scan.parts)
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_parts(scan.parts))
        if sql is None and 0 < stored_bytes <= get_thresholds().decoded_table_stored_bytes_max:
            table = stack.enter_context(_open_small_table(scan))
            cursor, is_decoded = table.cursor, bool(table.decoded_bytes)
        else:
            cursor, is_decoded = stack.enter_context(database.open_cursor()), False
        stack.enter_context(_bind_join_keys(cursor, scan))
        if is_decoded:
            yield cursor, SOURCE_RELATION
        else:
            sql = sql or format_source(scan.parts, list_read_columns(scan))
            yield cursor, f"({sql})"


def list_read_columns(scan: Scan) -> Sequence[Column]:
    """Return at least one column. DuckDB takes 0.1 ms to bind each, even if it is not read."""
    columns = [column for column in scan.table_columns if column.name in scan.spec.read_columns]
    return columns or scan.table_columns[:1]


@contextlib.contextmanager
def _open_small_table(scan: Scan) -> Iterator[_SmallTable]:
    """The second use decodes the parts, which are immutable. A failure discards the table."""
    key = scan.parts, scan.table_columns
    table = _small_tables.pop(key, None) or _SmallTable(database.open_cursor())
    with contextlib.ExitStack() as on_failure:
        on_failure.enter_context(table.cursor)
        if table.is_reused and table.decoded_bytes is None:
            table.decoded_bytes = _decode_source(
                table.cursor, format_source(*key), scan.table_columns
            )
        yield table
        if scan.join_keys is not None:
            table.cursor.execute(f"DROP TABLE {JOIN_KEYS_RELATION}")
        on_failure.pop_all()
    table.is_reused, _small_tables[key] = True, table
    while len(_small_tables) > _SMALL_TABLE_COUNT_MAX or (
        sum(item.decoded_bytes or 0 for item in _small_tables.values()) > _DECODED_BYTES_MAX
    ):
        _small_tables.pop(next(iter(_small_tables))).cursor.close()


def _decode_source(cursor: database.Cursor, sql: str, columns: Sequence[Column]) -> int:
    """Copy `sql` into a table. Return an upper bound of its size, or 0 if there is no table."""
    texts = [column for column in columns if not _FIXED_WIDTH_TYPE.fullmatch(column.type)]
    if any(column.type != "VARCHAR" for column in texts):
        return 0
    # A small file can hold any number of repeated bytes.
    sizes = [f"{len(columns)}::BIGINT * ({_COLUMN_BYTES_MIN} + 16 * count(*))"]
    sizes += (f"coalesce(sum(strlen({quote_identifier(item.name)})), 0)" for item in texts)
    try:
        (row,) = cursor.execute(f"SELECT {', '.join(sizes)} FROM ({sql})").fetchall()
        if (byte_count := int(sum(row))) > _DECODED_BYTES_MAX // 2:
            return 0
        cursor.execute(f"CREATE TEMP TABLE {SOURCE_RELATION} AS {sql}")
    except duckdb.Error:  # The scan may not read the column that fails
        return 0
    return byte_count


def format_source(parts: Sequence[PartFile], columns: Sequence[Column]) -> str:
    """Return a query for `columns` of the mounted `parts`, with their declared types."""
    if parts:
        relation = format_relation(parts, columns)
    else:
        names = (quote_identifier(column.name) for column in columns)
        relation = f"(SELECT {', '.join(f'NULL AS {name}' for name in names)} LIMIT 0)"
    return f"SELECT {database.format_casts(columns)} FROM {relation}"


@contextlib.contextmanager
def _bind_join_keys(cursor: database.Cursor, scan: Scan) -> Iterator[None]:
    keys, key_match = scan.join_keys, scan.spec.key_match
    if keys is None or key_match is None:
        yield
        return
    if keys.count > JOIN_KEY_COUNT_MAX or len(keys.data) > JOIN_KEY_BYTES_MAX:
        raise InvalidRequestError(
            f"the join keys exceed {JOIN_KEY_COUNT_MAX} values or {JOIN_KEY_BYTES_MAX} bytes"
        )
    texts = f"unnest({JOIN_KEY_TEXTS_SQL.format(keys='$keys')})"
    try:
        [(row_count,)] = cursor.execute(
            f"CREATE TEMP TABLE {JOIN_KEYS_RELATION} AS "
            f"SELECT CAST({texts} AS {key_match.key_type}) AS key",
            {"keys": keys.data.decode()},
        ).fetchall()
    except (UnicodeDecodeError, duckdb.InvalidInputException, duckdb.DataError):
        row_count = None
    if row_count != keys.count:
        raise InvalidRequestError(
            f"the join keys are not a JSON array of {keys.count} {key_match.key_type} values"
        )
    # DuckDB has no row count for parts with a declared schema, and would build on their side.
    with database.disable_optimizers("build_side_probe_side"):
        yield
