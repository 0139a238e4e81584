"""Rules for table names, columns and loads that both the client and the node enforce."""

import re
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

from consentry.ir.columns import OWNER_COLUMN_NAME, Column
from consentry.model.errors import ConflictError, InvalidRequestError
from consentry.model.part_files import PART_MARK, PART_MARK_VALUE
from consentry.wire.api import Name
from consentry.wire.storage import TableInfo
from consentry.wire.views import Holding

LoadMode = Literal["append", "replace", "upsert"]

PARQUET_MEDIA_TYPE = "application/vnd.apache.parquet"
# Writers aim for parts within both targets. A part is the unit of slicing, repair and retry.
PART_ROWS_TARGET = 1 << 20
PART_BYTES_TARGET = 64 << 20
# Options of DuckDB's COPY; journal/tables.md compares the codecs.
PART_FORMAT_SQL = (
    "FORMAT parquet, PARQUET_VERSION v2, COMPRESSION lz4_raw, DATA_PAGE_SIZE_LIMIT 32768, "
    f"KV_METADATA {{{PART_MARK}: '{PART_MARK_VALUE}'}}"
)
ROW_GROUP_SIZE = PART_ROWS_TARGET // 8
PART_BYTES_MAX = 256 << 20
LOAD_PARTS_MAX = 5000
COLUMN_COUNT_MAX = 1000
COLUMN_NAME_LENGTH_MAX = 128
TYPE_LENGTH_MAX = 1000
CONDITION_LENGTH_MAX = 100_000
RESERVED_NAME_TEXT = "__consentry"  # Is in every name that the planner generates for itself
# The type of a column that has had neither a value nor a declared type. An append determines it.
UNDETERMINED_TYPE = '"NULL"'

_TABLE_NAME_PATTERN = re.compile(r"[A-Za-z_][A-Za-z0-9_]{0,62}")


class UploadedPart(Struct, frozen=True):
    part_id: str
    row_count: int


class LoadRequest(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Makes uploaded parts visible, in the order of `part_ids`."""

    part_ids: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=LOAD_PARTS_MAX)]
    mode: LoadMode = "append"
    idempotency_key: Name | None = None  # Default: derived from `part_ids`
    # A replacement fails unless this is the table's snapshot. Empty: unless there is no such table.
    # An upsert also accepts later appends, if it replaces none of their rows.
    expected_snapshot_id: Annotated[str, Meta(max_length=256)] | None = None
    key: Annotated[tuple[Name, ...], Meta(max_length=COLUMN_COUNT_MAX)] = ()  # Of an upsert
    complete_through: datetime | None = None  # Default: unchanged. Without an offset, it is in UTC.


class PartDeletionRequest(Struct, frozen=True, forbid_unknown_fields=True):
    part_ids: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=LOAD_PARTS_MAX)]


class LoadInfo(Struct, frozen=True):
    load_id: str  # The `snapshot_id` that the load returned
    mode: LoadMode  # A load that created the table counts as an append.
    row_count: int  # Those of its rows that remain
    loaded_at: float
    loaded_by: str


class ColumnRequest(Struct, frozen=True, forbid_unknown_fields=True):
    name: Name
    type: Annotated[str, Meta(max_length=TYPE_LENGTH_MAX)]  # A DuckDB type
    request_id: Name | None = None  # A retry with the same id returns the first outcome.
    expected_snapshot_id: Name | None = None  # Fails if rows were removed or replaced since


class DeletionRequest(Struct, frozen=True, forbid_unknown_fields=True):
    where: Annotated[str, Meta(max_length=CONDITION_LENGTH_MAX)]  # A SQL condition on one row
    purge: bool = False  # Also delete the table's old parts and saved steps at once
    request_id: Name | None = None  # A retry with the same id returns the first outcome.
    # Fails if rows were removed or replaced since this snapshot, or if a later row would be deleted
    expected_snapshot_id: Annotated[str, Meta(max_length=256)] | None = None


class TableChange(Struct, frozen=True):
    """The outcome of a deletion or an undone load. The fields with defaults describe a purge."""

    table: TableInfo
    removed_row_count: int
    purged_part_count: int = 0
    deleted_step_count: int = 0
    stored_results: tuple[Holding, ...] = ()  # They may hold the rows, and can still be fetched.
    pending_escrows: tuple[str, ...] = ()  # They did not answer, so their results are not listed.
    waiting_for: tuple[str, ...] = ()  # Until one of them answers, a running stream may continue.


def normalize_table_name(name: str) -> str:
    """Return the stored, lower-case form of `name`."""
    if not _TABLE_NAME_PATTERN.fullmatch(name):
        raise InvalidRequestError(
            f"invalid table name {name[:80]!r}: use 1 to 63 ASCII letters, digits or underscores, "
            "and do not start with a digit"
        )
    return name.lower()


def check_load_key(mode: str, key: Sequence[str]) -> None:
    if mode not in get_args(LoadMode):
        raise InvalidRequestError(f"{mode=} is neither 'append' nor 'replace' nor 'upsert'")
    if not isinstance(key, list | tuple) or not all(isinstance(name, str) for name in key):
        raise InvalidRequestError(f"{key=} is not a list of column names")
    if mode == "upsert" and not key:
        raise InvalidRequestError("mode='upsert' needs a key: the columns that identify a row")
    if mode != "upsert" and key:
        raise InvalidRequestError(f"key applies only to mode='upsert', not to {mode=}")


def normalize_complete_through(value: datetime | str | None) -> datetime | None:
    """Return `value` in UTC, which is also the zone of a time without an offset."""
    if value is None:
        return None
    try:
        # The text also converts a subclass, such as a pandas timestamp.
        time = datetime.fromisoformat(value.isoformat() if isinstance(value, datetime) else value)
        return time.replace(tzinfo=time.tzinfo or UTC).astimezone(UTC)
    except (OverflowError, TypeError, ValueError):
        raise InvalidRequestError(
            f"complete_through={value!r} is not a datetime, such as 2026-10-01T06:00:00Z"
        ) from None


def check_column_names(names: Sequence[str]) -> None:
    if not 0 < len(names) <= COLUMN_COUNT_MAX:
        raise InvalidRequestError(f"a table has 1 to {COLUMN_COUNT_MAX} columns, not {len(names)}")
    seen_names = set()
    for name in names:
        if not (0 < len(name) <= COLUMN_NAME_LENGTH_MAX and name.isprintable()):
            raise InvalidRequestError(
                f"invalid column name {name[:COLUMN_NAME_LENGTH_MAX]!r}: use 1 to "
                f"{COLUMN_NAME_LENGTH_MAX} printable characters"
            )
        if name.lower() == OWNER_COLUMN_NAME or RESERVED_NAME_TEXT in name.lower():
            raise InvalidRequestError(f"the column name {name!r} is reserved; rename the column")
        if name.lower() in seen_names:
            raise InvalidRequestError(f"the column name {name!r} is repeated (case is ignored)")
        seen_names.add(name.lower())


def unite_columns(
    table: str, expected: Sequence[Column], actual: Sequence[Column]
) -> tuple[Column, ...]:
    """Return `expected`, with the type of `actual` wherever it has `UNDETERMINED_TYPE`.

    Raises `ConflictError` if the columns differ otherwise, ignoring their order and case.
    """
    columns = []
    actual_by_name = {column.name.lower(): column for column in actual}
    differences = []
    for column in expected:
        match = actual_by_name.pop(column.name.lower(), None)
        if match is None:
            differences.append(f"column {column.name!r} is missing from the new data")
        elif column.type == UNDETERMINED_TYPE:
            columns.append(Column(column.name, match.type))
        elif match.type in (column.type, UNDETERMINED_TYPE):
            columns.append(column)
        else:
            differences.append(
                f"column {column.name!r} is {column.type} in the table but {match.type} in the "
                "new data"
            )
    differences += [f"column {c.name!r} is not in the table" for c in actual_by_name.values()]
    if differences:
        raise ConflictError(
            f"the new data does not match table {table!r}: {'; '.join(differences)}. Rename or "
            "convert the columns with a schema, or change the table with mode 'replace'"
        )
    return tuple(columns)
