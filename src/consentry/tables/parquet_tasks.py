"""Reads and merges table parts. This module runs in engine workers, never in the node process."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import duckdb
import pyarrow
from blake3 import blake3

from consentry.columnar.expressions import parse_column_type
from consentry.columnar.parquet_checks import (
    check_page_checksums,
    find_inexact_columns,
    find_misdescribed_columns,
    read_range_indexes,
)
from consentry.columnar.part_options import choose_part_options
from consentry.contracts.table_rules import ROW_GROUP_SIZE, UNDETERMINED_TYPE, check_column_names
from consentry.ir.plan import Column
from consentry.model.errors import InvalidRequestError, UnavailableError
from consentry.model.part_files import PartFile, PartTooWideError
from consentry.model.sql import quote_identifier
from consentry.wire.part_statistics import ColumnStatistics, has_bounds
from consentry.wire.storage import PartDescription
from consentry.workers.database import Cursor, open_cursor
from consentry.workers.linux import create_memory_file
from consentry.workers.part_file_system import format_relation, mount_parts

_READ_PART = "read_parquet($paths, hive_partitioning = false)"
_LENGTH_FUNCTIONS = {"VARCHAR": "strlen", "BLOB": "octet_length"}


def describe_part(path: str) -> PartDescription:
    """Decode every page of the Parquet file at `path`, and describe its columns."""
    parameters = {"paths": [path]}
    with open_cursor() as cursor:
        try:
            # DuckDB renames repeated and empty names, so they are checked in the file's own schema.
            fields = cursor.execute(
                "SELECT name, coalesce(num_children, 0) FROM parquet_schema($paths)", parameters
            ).fetchall()
            check_column_names(_get_top_level_names(fields))
            _check_values(path)
            rows = cursor.execute(f"DESCRIBE FROM {_READ_PART}", parameters).fetchall()
            description = _scan_columns(cursor, path, tuple(Column(*row[:2]) for row in rows))
            for name, type_name, *_ in rows:
                if "MAP(" in type_name:
                    _check_map_keys(cursor, path, name)
        except (duckdb.OutOfMemoryException, MemoryError) as error:
            raise UnavailableError("not enough memory to validate the part") from error
        except (duckdb.Error, pyarrow.ArrowException) as error:
            cause = str(error).splitlines()[0].replace(path, "part")
            raise InvalidRequestError(f"the part is not a valid Parquet file: {cause}") from None
        for column in description.columns:
            parse_column_type(cursor, column)
    return description


def _scan_columns(cursor: Cursor, path: str, columns: tuple[Column, ...]) -> PartDescription:
    items = []
    for column in columns:
        name = quote_identifier(column.name)
        bounds, size = "[NULL, NULL]", "NULL"
        if has_bounds(column):
            bounds = f"TRY_CAST([min({name}), max({name})] AS VARCHAR[])"
        elif function := _LENGTH_FUNCTIONS.get(column.type):
            size = f"coalesce(sum({function}({name})), 0)"
        # The hash makes DuckDB decode every value.
        items.append(f"row(max(hash({name})), count(*) - count({name}), {bounds}, {size})")
    # DuckDB answers no aggregate from the file's own statistics, since `open_cursor` disables that.
    [(row_count, *values)] = cursor.execute(
        f"SELECT count(*), {', '.join(items)} FROM {_READ_PART}", {"paths": [path]}
    ).fetchall()
    statistics = (
        ColumnStatistics(count, low, high, size) for _, count, (low, high), size in values
    )
    return PartDescription(columns, row_count, tuple(statistics))


def merge_parts(parts: tuple[PartFile, ...], columns: tuple[Column, ...], output_path: str) -> str:
    """Write the rows of `parts`, in order, to one Parquet file. Columns are matched by name."""
    with mount_parts(parts), open_cursor() as cursor:
        return write_part(cursor, f"FROM {format_relation(parts, columns)}", output_path)


def copy_rows(
    part: PartFile, columns: tuple[Column, ...], row_offset: int, row_count: int, output_path: str
) -> str:
    """Write a range of the rows of `part` with `columns`, to which a merge may have given types."""
    items = ", ".join(
        f"{'NULL AS ' * (column.type == UNDETERMINED_TYPE)}{quote_identifier(column.name)}"
        for column in columns
    )
    with mount_parts([part]), open_cursor() as cursor:
        relation = format_relation([part], [c for c in columns if c.type != UNDETERMINED_TYPE])
        sql = f"SELECT {items} FROM {relation} LIMIT {row_count} OFFSET {row_offset}"
        return write_part(cursor, sql, output_path)


def write_part(cursor: Cursor, sql: str, output_path: str) -> str:
    """Write the rows of `sql`, and return the file's checksum from before it reached the disk."""
    data = _encode_part(cursor, sql)
    try:
        Path(output_path).write_bytes(data)
    except OSError as error:
        raise UnavailableError(f"cannot write a table part: {error.strerror}") from None
    return blake3(data).hexdigest()


def _encode_part(cursor: Cursor, sql: str) -> bytes:
    """DuckDB buffers a whole row group, so wide rows need smaller ones."""
    for row_group_size in (ROW_GROUP_SIZE, ROW_GROUP_SIZE // 8, ROW_GROUP_SIZE // 64):
        with suppress(duckdb.OutOfMemoryException), create_memory_file("part") as file:
            options = choose_part_options(cursor, sql, row_group_size)
            cursor.execute(
                f"COPY ({sql}) TO $path ({options}, USE_TMP_FILE false)",
                {"path": f"/proc/self/fd/{file.fileno()}"},
            ).fetchall()
            return file.readall()
    raise PartTooWideError(
        "the rows of a table part are too wide to be written again; replace the table instead"
    )


def contains_rows(
    parts: tuple[PartFile, ...], columns: tuple[Column, ...], slices: tuple[tuple[int, int], ...]
) -> bool:
    """Return whether the first `parts` contain all rows of the others, each at least as often.

    Each of the first parts has one of `slices`, which are (offset, row count) pairs.
    """

    def format_digests(files: Sequence[PartFile], limit: str = "") -> str:
        rows = f"(FROM {format_relation(files, columns)} {limit})"
        return f"SELECT md5_number(row(*COLUMNS(*))::VARCHAR) AS digest FROM {rows}"

    stored = " UNION ALL ".join(
        format_digests([part], f"LIMIT {row_count} OFFSET {offset}")
        for part, (offset, row_count) in zip(parts, slices, strict=False)
    )
    with mount_parts(parts), open_cursor() as cursor:
        return not cursor.execute(
            f"WITH uploaded AS ({format_digests(parts[len(slices) :])}) FROM uploaded "
            f"EXCEPT ALL FROM ({stored}) SEMI JOIN uploaded USING (digest) LIMIT 1"
        ).fetchall()


def _check_values(path: str) -> None:
    check_page_checksums(path)
    descriptions = find_misdescribed_columns(path) | find_inexact_columns(path)
    descriptions |= dict.fromkeys(read_range_indexes(path), "a pandas index without stored values")
    for name, description in descriptions.items():
        raise InvalidRequestError(
            f"column {name!r} of the part holds {description}, which would not be read exactly. "
            "Load the file with `consentry table load`, which converts it"
        )


def _check_map_keys(cursor: Cursor, path: str, name: str) -> None:
    """DuckDB's Parquet reader accepts a repeated key, on which later operators fail."""
    column, parameters = quote_identifier(name), {"paths": [path]}
    result = cursor.execute(f"SELECT {column} FROM {_READ_PART} LIMIT 0", parameters)
    condition = _format_repeated_key_test(column, result.description[0][1])
    sql = f"SELECT 1 FROM {_READ_PART} WHERE {condition} LIMIT 1"
    if cursor.execute(sql, parameters).fetchall():
        raise InvalidRequestError(f"column {name!r} has a map with a repeated key")


def _format_repeated_key_test(value: str, sql_type: Any) -> str:
    def format_item_test(items: str, item_type: Any) -> str:
        test = _format_repeated_key_test("item", item_type)
        return f"list_contains(list_transform({items}, lambda item: {test}), true)"

    tests = []
    if sql_type.id == "list":
        tests = [format_item_test(value, sql_type.children[0][1])]
    elif sql_type.id == "map":
        tests = [
            format_item_test(f"map_{name}s({value})", item) for name, item in sql_type.children
        ]
        tests.append(f"list_unique(map_keys({value})) < cardinality({value})")
    elif sql_type.id == "struct":
        tests = [
            _format_repeated_key_test(f"struct_extract_at({value}, {index})", item)
            for index, (_, item) in enumerate(sql_type.children, 1)
        ]
    return f"({' OR '.join(tests) or 'false'})"


def _get_top_level_names(fields: list[tuple[str, int]]) -> list[str]:
    """Return the root's children from a depth-first list of (name, child count)."""
    names = []
    descendant_count = 0
    for name, child_count in fields[1:]:
        if descendant_count:
            descendant_count -= 1
        else:
            names.append(name)
        descendant_count += child_count
    return names
