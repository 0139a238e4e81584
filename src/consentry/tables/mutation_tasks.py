"""Finds and removes the rows of table parts. This module runs in engine workers."""

import contextlib
import tempfile
from collections.abc import Iterator

import duckdb
import pyarrow

from consentry.columnar.expressions import (
    describe_error,
    format_expression,
    list_function_paths,
    parse_expression,
    parse_type,
)
from consentry.ir.plan import Column
from consentry.model.errors import InvalidContractError, InvalidRequestError, UnavailableError
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier
from consentry.planner.api import SESSION_SQL
from consentry.planner.frontend.constants import check_table_query
from consentry.planner.frontend.implicit_casts import find_implicit_text_cast
from consentry.tables.parquet_tasks import write_part
from consentry.workers.database import is_memory_error, is_storage_error, open_cursor
from consentry.workers.part_file_system import (
    URL_PREFIX,
    PartFileSystem,
    format_relation,
    mount_parts,
)

_CONDITION_MEMORY_LIMIT = "1GB"
_CLOCK_FUNCTION_TYPES = {
    "current_date": "DATE",
    "current_localtime": "TIME",
    "current_localtimestamp": "TIMESTAMP",
    "get_current_time": "TIMETZ",
    "get_current_timestamp": "TIMESTAMPTZ",
    "now": "TIMESTAMPTZ",
    "today": "DATE",
    "transaction_timestamp": "TIMESTAMPTZ",
}


def resolve_type(type_name: str) -> str:
    """Return the canonical name of a type, provided that parts store it unchanged."""
    with open_cursor() as cursor, tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        try:
            sql_type = str(parse_type(cursor, type_name))
            cursor.execute(f"COPY (SELECT NULL::{sql_type}) TO $path", {"path": file.name})
            stored_type = str(cursor.read_parquet(file.name).types[0])
        except duckdb.Error:
            raise InvalidRequestError(
                f"type={type_name!r} is not a column type, such as VARCHAR, BIGINT, DECIMAL(18,2), "
                "DATE or TIMESTAMPTZ"
            ) from None
    if stored_type != sql_type:
        raise InvalidRequestError(
            f"Parquet stores {sql_type} as {stored_type}; choose another type"
        )
    return sql_type


def check_condition(columns: tuple[Column, ...], condition: str) -> None:
    """Report, in full, each error in `condition` that does not depend on the rows."""
    nulls = ", ".join(f"NULL::{item.type} AS {quote_identifier(item.name)}" for item in columns)
    expression = format_expression(condition)
    with _connect_confined() as connection:
        try:
            parse_expression(connection, "where", condition)
            _check_clock_functions(connection, condition)
            connection.execute(f"CREATE TABLE nulls AS SELECT {nulls}")
            connection.sql(f"FROM nulls WHERE {expression}")  # Refuses an aggregate
            result = connection.sql(f"SELECT {expression} FROM nulls")
            result.fetchall()
        except duckdb.Error as error:
            raise InvalidRequestError(f"where: {describe_error(error)}") from None
        if result.types[0].id != "boolean":
            raise InvalidRequestError(f"where has the type {result.types[0]}; expected a condition")
    query = ("where", f"FROM nulls WHERE {expression}", "nulls", columns)
    try:  # A misread date would match other rows than those to delete.
        check_table_query(*query)
        converted_type = find_implicit_text_cast(*query)
    except InvalidContractError as error:
        raise InvalidRequestError(str(error)) from None
    if converted_type is not None:
        raise InvalidRequestError(
            f"where would convert text to {converted_type}, which makes different texts equal, "
            "such as '0047' and '47'. Nothing was deleted: a value of a VARCHAR column needs "
            f"quotes. To convert the text, write TRY_CAST(... AS {converted_type})"
        )


def count_matches(
    parts: tuple[PartFile, ...], columns: tuple[Column, ...], condition: str, member_time: float
) -> list[int]:
    """Return each part's number of matching rows."""
    with _report_row_errors(), mount_parts(parts), _connect_confined() as connection:
        _override_clock_functions(connection, member_time)
        return [
            connection.execute(
                f"SELECT count(*) FROM {format_relation([part], columns)} "
                f"WHERE {format_expression(condition)}"
            ).fetchall()[0][0]
            for part in parts
        ]


def list_valueless_columns(
    parts: tuple[PartFile, ...], columns: tuple[Column, ...], names: tuple[str, ...]
) -> tuple[str, ...]:
    """Return those of `names` that are NULL in every row."""
    sql = f"SELECT 1 FROM {format_relation(parts, columns)} WHERE"
    with mount_parts(parts), open_cursor() as cursor:
        return tuple(
            name
            for name in names
            if not cursor.execute(f"{sql} {quote_identifier(name)} IS NOT NULL LIMIT 1").fetchall()
        )


def remove_matches(
    part: PartFile,
    columns: tuple[Column, ...],
    condition: str,
    member_time: float,
    segment_lengths: tuple[int, ...],
    output_path: str,
) -> tuple[str, list[int]]:
    """Write the other rows. Return their checksum, and the removed rows' count by segment."""
    with _report_row_errors(), mount_parts([part]), _connect_confined() as connection:
        _override_clock_functions(connection, member_time)
        sql = (
            f"SELECT {format_expression(condition)} IS TRUE FROM {format_relation([part], columns)}"
        )
        is_removed = connection.sql(sql).to_arrow_table().column(0).combine_chunks()
    return remove_masked_rows(part, columns, is_removed, segment_lengths, output_path)


def remove_masked_rows(
    part: PartFile,
    columns: tuple[Column, ...],
    is_removed: pyarrow.Array,
    segment_lengths: tuple[int, ...],
    output_path: str,
) -> tuple[str, list[int]]:
    checksum = _write_remaining_rows(part, columns, is_removed, output_path)
    counts = []
    for length in segment_lengths:
        counts.append(is_removed[:length].true_count)
        is_removed = is_removed[length:]
    return checksum, counts


def remove_range(
    part: PartFile, columns: tuple[Column, ...], lengths: tuple[int, int, int], output_path: str
) -> tuple[str, list[int]]:
    """`lengths` are the numbers of rows before, in and after the removed range."""
    runs = map(pyarrow.repeat, (False, True, False), lengths)
    is_removed = pyarrow.concat_arrays(list(runs))
    return _write_remaining_rows(part, columns, is_removed, output_path), [0, lengths[1], 0]


def _write_remaining_rows(
    part: PartFile, columns: tuple[Column, ...], is_removed: pyarrow.Array, output_path: str
) -> str:
    with mount_parts([part]), open_cursor() as cursor:
        cursor.register("mask", pyarrow.table({"is_removed": is_removed}))
        sql = (
            f"SELECT part.* FROM {format_relation([part], columns)} AS part "
            "POSITIONAL JOIN mask WHERE NOT mask.is_removed"
        )
        return write_part(cursor, sql, output_path)


def _connect_confined() -> duckdb.DuckDBPyConnection:
    """Return a database for a user's SQL, which can open no file but the mounted parts."""
    connection = duckdb.connect(
        config={
            "threads": 1,
            "async_threads": 0,
            "memory_limit": _CONDITION_MEMORY_LIMIT,
            "temp_directory": "",
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
            "python_enable_replacements": False,
            # In DuckDB 2.0.1, these misjudge ILIKE and date functions, or fail on a struct's field.
            "disabled_optimizers": "expression_rewriter,filter_pushdown,statistics_propagation",
        }
    )
    connection.register_filesystem(PartFileSystem())
    connection.execute(
        f"{SESSION_SQL}; SET allowed_directories = ['{URL_PREFIX}']; "
        "SET enable_external_access = false; SET lock_configuration = true"
    )
    return connection


def _check_clock_functions(connection: duckdb.DuckDBPyConnection, condition: str) -> None:
    """Refuse the calls that read the system clock despite `_override_clock_functions`."""
    for *qualifiers, name in list_function_paths(connection, condition):
        is_overridden = name in _CLOCK_FUNCTION_TYPES or name == "age"
        if name == "uuidv7" or (is_overridden and qualifiers[:1] == ["system"]):
            raise InvalidRequestError(
                f"where calls {'.'.join([*qualifiers, name])}(), which reads one node's clock. "
                "Call now() or current_date without a prefix to read the member's time"
            )


def _override_clock_functions(connection: duckdb.DuckDBPyConnection, member_time: float) -> None:
    """Make SQL use `member_time`, since this node's own clock may be wrong.

    Keywords such as `localtimestamp`, and the macro `ago`, resolve to these functions.
    """
    timestamp = f"make_timestamp({round(member_time * 1e6)}::BIGINT)"  # The session is in UTC.
    connection.execute(
        "".join(
            f'CREATE TEMP MACRO "{name}"() AS {timestamp}::{sql_type};'
            for name, sql_type in _CLOCK_FUNCTION_TYPES.items()
        )
        + "CREATE TEMP MACRO age(x) AS system.main.age(today(), x), (x, y) AS system.main.age(x, y)"
    )


@contextlib.contextmanager
def _report_row_errors() -> Iterator[None]:
    try:
        yield
    except duckdb.Error as error:
        if is_memory_error(error) or is_storage_error(error):
            raise UnavailableError("not enough memory or storage to evaluate where") from None
        # The message itself may quote a cell.
        raise InvalidRequestError(
            f"where failed on a row ({type(error).__name__}), and nothing was deleted. Check the "
            "types that it compares: a value of a VARCHAR column needs quotes"
        ) from None
