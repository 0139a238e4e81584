"""Runs statements with DuckDB over an owner's Parquet parts, as the relation `source`."""

import contextlib
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import duckdb

from consentry.ir.plan import JOIN_KEY_COUNT_MAX, Column
from consentry.ir.scans import JOIN_KEYS_RELATION
from consentry.model.errors import InvalidRequestError
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier
from consentry.model.thresholds import get_thresholds
from consentry.wire.retention import ROW_INDEX_COLUMN
from consentry.workers import database
from consentry.workers.interface import JOIN_KEY_BYTES_MAX, Scan
from consentry.workers.part_file_system import format_relation, mount_parts

_IDLE_VIEW_COUNT_MAX = 32
_DECODED_BYTES_MAX = 48 << 20  # Of all tables together. One may have half of it
_COLUMN_BYTES_MIN = 256 << 10  # DuckDB's block size
_FIXED_WIDTH_TYPE = re.compile(
    r"BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\([\d, ]+\)|UUID|DATE"
    r"|TIME[A-Z_ ]*"
)


@dataclass(slots=True)
class _View:
    sql: str
    cursor: database.Cursor
    decoded_bytes: int | None = None  # 0 if it turned out not to fit


_idle_views: list[_View] = []  # Newest first


def open_source(
    scan: Scan, row_count_max: int | None = None
) -> contextlib.AbstractContextManager[database.Cursor]:
    sql = format_source(scan.parts, scan.table_columns, has_row_index=scan.cells is not None)
    if row_count_max is not None:
        return open_view(scan, f"{sql} LIMIT {row_count_max}")
    is_small = (
        0
        < sum(part.byte_count for part in scan.parts)
        <= get_thresholds().decoded_table_stored_bytes_max
    )
    return open_view(scan, sql, may_decode=is_small)


@contextlib.contextmanager
def open_view(scan: Scan, sql: str, *, may_decode: bool = False) -> Iterator[database.Cursor]:
    """Yield a connection in which `source` is `sql`. It is reused unless the body fails.

    With `may_decode`, the second use replaces the view with a table. Parts are immutable.
    """
    index = next((i for i, item in enumerate(_idle_views) if item.sql == sql), None)
    view = _View(sql, database.open_cursor()) if index is None else _idle_views.pop(index)
    with contextlib.ExitStack() as on_failure, mount_parts(scan.parts):
        cursor = on_failure.enter_context(view.cursor)
        if index is None:
            cursor.execute(f"CREATE TEMP VIEW source AS {sql}")
        elif may_decode and view.decoded_bytes is None:
            view.decoded_bytes = _decode_source(cursor, scan.table_columns)
        with _bind_join_keys(cursor, scan):
            yield cursor
        on_failure.pop_all()
    _idle_views.insert(0, view)
    while len(_idle_views) > _IDLE_VIEW_COUNT_MAX or (
        sum(item.decoded_bytes or 0 for item in _idle_views) > _DECODED_BYTES_MAX
    ):
        _idle_views.pop().cursor.close()


def _decode_source(cursor: database.Cursor, columns: Sequence[Column]) -> int:
    """Return an upper bound of the table's size, or 0 if `source` remains a view."""
    texts = [column for column in columns if not _FIXED_WIDTH_TYPE.fullmatch(column.type)]
    if any(column.type != "VARCHAR" for column in texts):
        return 0
    # A small file can hold any number of repeated bytes.
    sizes = [f"{len(columns)}::BIGINT * ({_COLUMN_BYTES_MIN} + 16 * count(*))"]
    sizes += (f"coalesce(sum(strlen({quote_identifier(item.name)})), 0)" for item in texts)
    try:
        (row,) = cursor.execute(f"SELECT {', '.join(sizes)} FROM source").fetchall()
        if (byte_count := int(sum(row))) > _DECODED_BYTES_MAX // 2:
            return 0
        cursor.execute("CREATE TEMP TABLE decoded AS FROM source")
    except duckdb.Error:  # The scan may not read the column that fails
        return 0
    cursor.execute("DROP VIEW source; ALTER TABLE decoded RENAME TO source")
    return byte_count


def format_source(
    parts: Sequence[PartFile], columns: Sequence[Column], has_row_index: bool = False
) -> str:
    """Return a query for `columns` of the mounted `parts`, with their declared types."""
    if parts:
        relation = format_relation(parts, columns, [ROW_INDEX_COLUMN] if has_row_index else [])
    else:
        names = (quote_identifier(column.name) for column in columns)
        relation = f"(SELECT {', '.join(f'NULL AS {name}' for name in names)} LIMIT 0)"
    row_index = f", {ROW_INDEX_COLUMN}" if has_row_index else ""
    return f"SELECT {database.format_casts(columns)}{row_index} FROM {relation}"


@contextlib.contextmanager
def _bind_join_keys(cursor: database.Cursor, scan: Scan) -> Iterator[None]:
    """If the body fails, the table ends with `cursor`."""
    keys, key_match = scan.join_keys, scan.spec.key_match
    if keys is None or key_match is None:
        yield
        return
    if keys.count > JOIN_KEY_COUNT_MAX or len(keys.data) > JOIN_KEY_BYTES_MAX:
        raise InvalidRequestError(
            f"the join keys exceed {JOIN_KEY_COUNT_MAX} values or {JOIN_KEY_BYTES_MAX} bytes"
        )
    texts = """unnest(from_json_strict($keys, '["VARCHAR"]'))"""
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
    cursor.execute(f"DROP TABLE {JOIN_KEYS_RELATION}")
