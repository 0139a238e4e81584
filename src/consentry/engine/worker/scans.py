"""Evaluates a fragment over an owner's Parquet parts."""

import contextlib
import threading
from collections.abc import Generator, Iterator
from typing import Any

import duckdb
import pyarrow
from blake3 import blake3

from consentry.engine import database
from consentry.engine.interface import JOIN_KEY_BYTES_MAX, KeyFilter, Scan
from consentry.engine.worker.segments import (
    EncodedSegment,
    clear_null_slots,
    encode_segment,
    split_batch,
)
from consentry.model.errors import (
    InvalidRequestError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.plan import JOIN_KEY_COUNT_MAX, JOIN_KEYS_RELATION
from consentry.model.sql import quote_identifier, quote_literal
from consentry.model.tables import OWNER_COLUMN_NAME

_READ_BYTES = 2 << 20
_IDLE_CURSOR_COUNT_MAX = 32

_idle_cursors: list[tuple[object, database.Cursor]] = []  # With the key of `source`; newest first
_idle_cursors_lock = threading.Lock()


class ScanReader:
    """Produces the segments of a scan. Its methods may be called from different threads."""

    def __init__(self, scan: Scan, member: str, is_compressed: bool) -> None:
        self.row_count = 0
        self.hasher = blake3()
        self.is_finished = False
        self._cursor: database.Cursor | None = None
        self._lock = threading.Lock()
        self._interrupt_lock = threading.Lock()
        self._segments = self._iter_segments(scan, member, is_compressed)

    def read_segments(self) -> list[EncodedSegment]:
        """Return the next segments. A small scan finishes in one call."""
        segments: list[EncodedSegment] = []
        with self._lock:
            for item in self._segments:
                segments.append(item)
                if sum(segment.byte_count for segment, _ in segments) >= _READ_BYTES:
                    break
        return segments

    def interrupt(self) -> None:
        """Make a running `read_segments` fail."""
        with self._interrupt_lock, contextlib.suppress(duckdb.ConnectionException):
            if self._cursor is not None:
                self._cursor.interrupt()

    def close(self) -> None:
        with self._lock:
            self._segments.close()

    def _iter_segments(
        self, scan: Scan, member: str, is_compressed: bool
    ) -> Generator[EncodedSegment, None, None]:
        with (
            _hide_error_text(member),
            _open_source(scan) as self._cursor,
            _bind_join_keys(self._cursor, scan.key_filter),
            database.open_reader(
                self._cursor, _format_query(scan), _get_parameter_values(scan, member)
            ) as reader,
        ):
            for batch in reader:
                for piece in split_batch(clear_null_slots(batch)):
                    segment, buffers = encode_segment(piece, is_compressed)
                    self.row_count += segment.row_count
                    for buffer in buffers:
                        self.hasher.update(buffer)
                    yield segment, buffers
            with self._interrupt_lock:
                self._cursor = None  # Another scan may take it
        self.is_finished = True


def count_scan_rows(scan: Scan, member: str) -> int:
    with _hide_error_text(member), _open_source(scan) as cursor:
        values = _get_parameter_values(scan, member)
        table = database.open_reader(cursor, scan.fragment.count_sql, values).read_all()
        return int(table[0][0].as_py())


def _format_query(scan: Scan) -> str:
    if (partition := scan.partition) is None:
        return scan.fragment.sql
    return (
        f"SELECT * FROM (\n{scan.fragment.sql}\n) "
        f"WHERE ({partition.hash_sql}) % {partition.count}::UBIGINT = {partition.index}"
    )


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


def _get_parameter_values(scan: Scan, member: str) -> dict[str, Any]:
    return database.get_parameter_values(scan.parameters) | {OWNER_COLUMN_NAME: member}


@contextlib.contextmanager
def _open_source(scan: Scan) -> Iterator[database.Cursor]:
    """Yield a connection with the view `source`. It is kept for reuse unless the body fails."""
    key = (scan.part_paths, scan.table_columns)
    with _idle_cursors_lock:
        index = next((i for i, item in enumerate(_idle_cursors) if item[0] == key), None)
        cursor = None if index is None else _idle_cursors.pop(index)[1]
    with contextlib.ExitStack() as on_failure:
        if cursor is None:
            cursor = on_failure.enter_context(database.open_cursor())
            cursor.execute(f"CREATE TEMP VIEW source AS {_format_source(scan)}")
        else:
            on_failure.enter_context(cursor)
        yield cursor
        on_failure.pop_all()
    with _idle_cursors_lock:
        _idle_cursors.insert(0, (key, cursor))
        del _idle_cursors[_IDLE_CURSOR_COUNT_MAX:]


def _format_source(scan: Scan) -> str:
    if scan.part_paths:
        paths = ", ".join(map(quote_literal, scan.part_paths))
        relation = f"read_parquet([{paths}], hive_partitioning = false)"
    else:
        names = (quote_identifier(column.name) for column in scan.table_columns)
        relation = f"(SELECT {', '.join(f'NULL AS {name}' for name in names)} LIMIT 0)"
    return f"SELECT {database.format_casts(scan.table_columns)} FROM {relation}"


@contextlib.contextmanager
def _hide_error_text(member: str) -> Iterator[None]:
    try:
        yield
    except (duckdb.Error, pyarrow.ArrowException, OSError, MemoryError) as error:
        if database.is_storage_error(error) or database.is_memory_error(error):
            raise UnavailableError(
                "the owner's node ran out of memory or cannot read a part"
            ) from None
        raise RefusedError(
            RefusalReason.EXECUTION_FAILED,
            member,
            f"a fragment failed on the data of {member}; check its casts and arithmetic",
        ) from None
