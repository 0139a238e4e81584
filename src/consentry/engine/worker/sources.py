"""Runs statements with DuckDB over an owner's Parquet parts, as the relation `source`."""

import contextlib
from collections.abc import Iterator, Sequence

import duckdb

from consentry.engine import database
from consentry.engine.interface import JOIN_KEY_BYTES_MAX, KeyFilter, Scan
from consentry.engine.part_file_system import format_relation, mount_parts
from consentry.model.errors import InvalidRequestError
from consentry.model.part_files import PartFile
from consentry.model.plan import JOIN_KEY_COUNT_MAX, JOIN_KEYS_RELATION, Column
from consentry.model.retention import ROW_INDEX_COLUMN
from consentry.model.sql import quote_identifier

_IDLE_CURSOR_COUNT_MAX = 32

_idle_cursors: list[tuple[str, database.Cursor]] = []  # With the SQL of `source`; newest first


def open_source(
    scan: Scan, row_count_max: int | None = None
) -> contextlib.AbstractContextManager[database.Cursor]:
    sql = format_source(scan.parts, scan.table_columns, has_row_index=scan.cells is not None)
    return open_view(scan, sql if row_count_max is None else f"{sql} LIMIT {row_count_max}")


@contextlib.contextmanager
def open_view(scan: Scan, sql: str) -> Iterator[database.Cursor]:
    """Yield a connection in which `source` is `sql`. It is reused unless the body fails."""
    index = next((i for i, item in enumerate(_idle_cursors) if item[0] == sql), None)
    cursor = None if index is None else _idle_cursors.pop(index)[1]
    with mount_parts(scan.parts), contextlib.ExitStack() as on_failure:
        if cursor is None:
            cursor = on_failure.enter_context(database.open_cursor())
            cursor.execute(f"CREATE TEMP VIEW source AS {sql}")
        else:
            on_failure.enter_context(cursor)
        with _bind_join_keys(cursor, scan.key_filter):
            yield cursor
        on_failure.pop_all()
    _idle_cursors.insert(0, (sql, cursor))
    del _idle_cursors[_IDLE_CURSOR_COUNT_MAX:]


def format_source(
    parts: Sequence[PartFile], columns: Sequence[Column], has_row_index: bool = False
) -> str:
    """Return a query for `columns` of the mounted `parts`, with their declared types."""
    if parts:
        relation = format_relation(parts, columns)
    else:
        names = (quote_identifier(column.name) for column in columns)
        relation = f"(SELECT {', '.join(f'NULL AS {name}' for name in names)} LIMIT 0)"
    row_index = f", {ROW_INDEX_COLUMN}" if has_row_index else ""
    return f"SELECT {database.format_casts(columns)}{row_index} FROM {relation}"


@contextlib.contextmanager
def _bind_join_keys(cursor: database.Cursor, key_filter: KeyFilter | None) -> Iterator[None]:
    """If the body fails, the table ends with `cursor`."""
    if key_filter is None:
        yield
        return
    keys = key_filter.keys
    if keys.count > JOIN_KEY_COUNT_MAX or len(keys.data) > JOIN_KEY_BYTES_MAX:
        raise InvalidRequestError(
            f"the join keys exceed {JOIN_KEY_COUNT_MAX} values or {JOIN_KEY_BYTES_MAX} bytes"
        )
    texts = """unnest(from_json_strict($keys, '["VARCHAR"]'))"""
    try:
        [(row_count,)] = cursor.execute(
            f"CREATE TEMP TABLE {JOIN_KEYS_RELATION} AS "
            f"SELECT CAST({texts} AS {key_filter.key_type}) AS key",
            {"keys": keys.data.decode()},
        ).fetchall()
    except (UnicodeDecodeError, duckdb.InvalidInputException, duckdb.DataError):
        row_count = None
    if row_count != keys.count:
        raise InvalidRequestError(
            f"the join keys are not a JSON array of {keys.count} {key_filter.key_type} values"
        )
    yield
    cursor.execute(f"DROP TABLE {JOIN_KEYS_RELATION}")
