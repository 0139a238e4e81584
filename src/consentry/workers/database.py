"""The DuckDB instance of a worker. It is created in the fork server, so a fork starts warm."""

import json
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import cache, lru_cache
from typing import Any, TypeVar

import duckdb
import pyarrow

from consentry.contracts.parameters import get_python_value
from consentry.ir.plan import NO_TRAITS, Column, Parameter, SqlTraits
from consentry.model.sql import quote_identifier
from consentry.planner.api import SESSION_SQL
from consentry.workers import spill_file_system

Cursor = duckdb.DuckDBPyConnection
ResultT = TypeVar("ResultT")

BATCH_ROW_COUNT = 122_880  # DuckDB's row group size

# Without these, DuckDB still pushes filters down, orders joins and decorrelates subqueries.
_OPTIONAL_REWRITES = (
    "projection_pullup,projection_placement,common_subplan,grouping_sets,cte_inlining,"
    "cte_filter_pusher,deliminator,join_elimination,window_self_join,"
    "partial_aggregate_pushdown,aggregate_reuse,self_join_aggregate,"
    "unnest_rewriter,late_materialization,compressed_materialization"
)
# It joins one aggregation per DISTINCT argument, in 1.3 to 1.5 times the CPU time of one operator.
_SLOW_REWRITE = "distinct_aggregate_rewrite"
# In DuckDB 2.0.1, the first removes a limit above an outer join, and misjudges ILIKE for a column
# of ASCII text. The second drops the sign of -0.0 and NaN.
_DEFECTIVE_REWRITES = "statistics_propagation,top_n_window_elimination"
_DISABLED_REWRITES = f"{_DEFECTIVE_REWRITES},{_SLOW_REWRITE}"
# These hide two functions from rules of DuckDB 2.0.1. Given a constant `part`, it skips row groups
# as if `date_sub` were monotonic, which it is not at the end of a month. And it turns a comparison
# of `date_trunc('hour', <date>)` into a range of dates with a wrong bound.
_MACROS = {
    ("date_sub", "datesub"): (
        "(part, startdate, enddate) AS system.main.date_sub("
        "CASE WHEN startdate IS NOT NULL AND enddate IS NOT NULL THEN part END, startdate, enddate)"
    ),
    ("date_trunc", "datetrunc"): (
        '(part, "timestamp") AS coalesce(system.main.date_trunc(part, "timestamp"), NULL)'
    ),
}
_TRY_CAST_PATTERN = re.compile("TRY_CAST", re.IGNORECASE)
_DISTINCT_FROM_PATTERN = re.compile(r"DISTINCT\s*(FROM|/\*|--)", re.IGNORECASE)  # Or a comment
_IEJOIN_CONDITION_COUNTS_MAX = {"SEMI": 2, "ANTI": 3}  # With more, the rows can be wrong
_NESTED_LOOP_THRESHOLD_DEFAULT = 5  # DuckDB's default
_NESTED_LOOP_THRESHOLD_MAX = 1 << 62

_applied_settings: dict[str, object] = {}


@cache
def _get_database() -> Cursor:
    database = duckdb.connect(
        config={
            "threads": 1,  # No background thread, so that the fork server can fork
            "async_threads": 0,
            "pin_threads": "off",
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
            "python_enable_replacements": False,
            "temp_directory": "",
            "disabled_optimizers": _DISABLED_REWRITES,
            # An internal error in one scan must not fail the other streams of a sender.
            "disable_database_invalidation": True,
        }
    )
    database.execute(SESSION_SQL.replace("SET ", "SET GLOBAL "))
    for names, definition in _MACROS.items():
        database.execute("; ".join(f"CREATE MACRO {name}{definition}" for name in names))
    database.register_filesystem(spill_file_system.SpillFileSystem())
    return database


def open_cursor() -> Cursor:
    """Return a new connection. Its temporary tables and views are private and end with it."""
    return _get_database().cursor()


def apply_settings(**settings: object) -> None:
    """Set instance-wide options in order, skipping those that already have the value."""
    for name, value in settings.items():
        if _applied_settings.get(name) != value:
            _get_database().execute(f"SET GLOBAL {name} = ?", [value])
            _applied_settings[name] = value


def restrict_database(spill_directory: str, readable_directories: list[str]) -> None:
    """Deny SQL all other files, and every setting that `apply_settings` does not need."""
    apply_settings(
        temp_directory=spill_file_system.URL_PREFIX + spill_directory,
        allowed_directories=readable_directories,
        allowed_configs=[
            "threads",
            "memory_limit",
            "allocator_bulk_deallocation_flush_threshold",
            "arrow_lossless_conversion",
            "arrow_output_version",
            "disabled_optimizers",
            "nested_loop_join_threshold",
        ],
        enable_external_access=False,
        lock_configuration=True,
    )


def set_lossless_export(is_lossless: bool) -> None:
    """Lossless Arrow is for other workers. Users get DuckDB's default export."""
    # Version 1.5 has 32-bit and 64-bit decimals.
    apply_settings(
        arrow_lossless_conversion=is_lossless, arrow_output_version="1.5" if is_lossless else "1.0"
    )


def format_casts(columns: Sequence[Column]) -> str:
    """Return a select list that casts each column to its declared type."""
    return ", ".join(
        f"CAST({quote_identifier(column.name)} AS {column.type}) AS {quote_identifier(column.name)}"
        for column in columns
    )


def get_parameter_values(parameters: Sequence[Parameter]) -> dict[str, Any]:
    return {parameter.name.lower(): get_python_value(parameter) for parameter in parameters}


@lru_cache(maxsize=256)
def _get_parameter_names(sql: str) -> tuple[str, ...]:
    with open_cursor() as cursor:
        statements = cursor.extract_statements(sql)
    if len(statements) != 1 or statements[0].type != duckdb.StatementType.SELECT:
        raise duckdb.InvalidInputException("expected a single SELECT statement")
    return tuple(statements[0].named_parameters)


def select_parameters(sql: str, values: Mapping[str, Any]) -> dict[str, Any]:
    """Return the `values` that `sql` uses, after checking that it is a single SELECT."""
    return {name: values[name.lower()] for name in _get_parameter_names(sql)}


def open_reader(
    cursor: Cursor,
    sql: str,
    values: Mapping[str, Any],
    traits: SqlTraits = NO_TRAITS,
    row_count: int = BATCH_ROW_COUNT,
) -> pyarrow.RecordBatchReader:
    """`row_count` is that of a batch."""
    parameters = select_parameters(sql, values) or None
    return submit_query(
        cursor, sql, traits, parameters, lambda: _stream_query(cursor, sql, parameters, row_count)
    )


def open_scan_reader(
    cursor: Cursor,
    sql: str,
    values: Mapping[str, Any],
    parameter_names: Iterable[str],
    row_count: int = BATCH_ROW_COUNT,
) -> pyarrow.RecordBatchReader:
    """Like `open_reader`, for SQL from a `ScanSpec`, which has exactly `parameter_names`."""
    parameters = {name: values[name] for name in parameter_names} or None
    return submit_query(
        cursor,
        sql,
        NO_TRAITS,
        parameters,
        lambda: _stream_query(cursor, sql, parameters, row_count),
    )


def _stream_query(
    cursor: Cursor, sql: str, parameters: dict[str, Any] | None, row_count: int
) -> pyarrow.RecordBatchReader:
    # `cursor.sql(...).to_arrow_reader()` ends in this call, after parsing and binding once more.
    return cursor._submit(sql, parameters, "stream", row_count).arrow_reader()


@contextmanager
def disable_optimizers(names: str, enabled_names: Sequence[str] = ()) -> Iterator[None]:
    """`names` has commas between them, and may be empty."""
    previous = _applied_settings.setdefault("disabled_optimizers", _DISABLED_REWRITES)
    disabled = (
        name for name in f"{previous},{names}".split(",") if name not in ("", *enabled_names)
    )
    apply_settings(disabled_optimizers=",".join(disabled))
    try:
        yield
    finally:
        apply_settings(disabled_optimizers=previous)


def _has_residual_semi_iejoin(operators: Sequence[Mapping[str, Any]]) -> bool:
    return any(
        join["Join Type"].endswith(kind) and len(join["Conditions"]) > condition_count_max
        for join in (item["extra_info"] for item in operators if item["name"] == "IE_JOIN")
        for kind, condition_count_max in _IEJOIN_CONDITION_COUNTS_MAX.items()
    ) or any(_has_residual_semi_iejoin(operator["children"]) for operator in operators)


@contextmanager
def _preserve_nulls(
    cursor: Cursor, sql: str, traits: SqlTraits, values: Mapping[str, Any] | None
) -> Iterator[None]:
    """Keep outer joins, or else use nested loop joins, if a range join could return wrong rows.

    In DuckDB 2.0.1, a semi IEJoin with a residual predicate returns an arbitrary value for each
    NULL of its left input. With a third comparison too, a semi or anti IEJoin misses matches.
    """

    def has_defective_join() -> bool:
        plan = cursor.execute(f"EXPLAIN (FORMAT JSON)\n{sql}", values).fetchall()[0][1]
        return _has_residual_semi_iejoin(json.loads(plan))

    if not (traits.may_have_range_semi_join and has_defective_join()):
        yield
        return
    with disable_optimizers("outer_join_simplification"):
        if has_defective_join():
            apply_settings(nested_loop_join_threshold=_NESTED_LOOP_THRESHOLD_MAX)
        try:
            yield
        finally:
            apply_settings(nested_loop_join_threshold=_NESTED_LOOP_THRESHOLD_DEFAULT)


def submit_query(
    cursor: Cursor,
    sql: str,
    traits: SqlTraits,
    values: Mapping[str, Any] | None,
    execute: Callable[[], ResultT],
) -> ResultT:
    """Call `execute`, which runs `sql`, and again with fewer rewrites if the plan is invalid."""
    # A DISTINCT aggregate applies the collation of its argument only in that rewrite.
    enabled_names = [_SLOW_REWRITE] if traits.has_collation else []
    enabled_names += ["top_n_window_elimination"] if traits.has_exact_top_n else []
    # Such a call bypasses its macro. The planner removes the qualifier, except from conditions.
    names = "expression_rewriter,filter_pushdown" if traits.has_system_date_call else ""
    # It drops a TRY_CAST whose value IS DISTINCT FROM a constant that is NULL, or is not.
    if _TRY_CAST_PATTERN.search(sql) and _DISTINCT_FROM_PATTERN.search(sql):
        names += ",expression_rewriter"
    with disable_optimizers(names, enabled_names):
        try:
            with _preserve_nulls(cursor, sql, traits, values):
                return execute()
        except duckdb.InternalException:
            with (
                disable_optimizers(_OPTIONAL_REWRITES),
                _preserve_nulls(cursor, sql, traits, values),
            ):
                return execute()


@lru_cache(maxsize=256)
def get_arrow_schema(columns: tuple[Column, ...]) -> pyarrow.Schema:
    """Return the schema of a lossless export of `columns`."""
    set_lossless_export(True)
    nulls = ", ".join(
        f"CAST(NULL AS {column.type}) AS {quote_identifier(column.name)}" for column in columns
    )
    with open_cursor() as cursor:
        return open_reader(cursor, f"SELECT {nulls} LIMIT 0", {}).read_all().schema


def is_memory_error(error: BaseException) -> bool:
    """An error that passed through an Arrow stream keeps only its text."""
    return isinstance(error, MemoryError) or str(error).startswith("Out of Memory Error")


def is_batch_overflow_error(error: BaseException) -> bool:
    """Return whether the text or list items of an exported batch exceed Arrow's 32-bit offsets."""
    return str(error).startswith("Invalid Input Error: Arrow Appender: The maximum")


def is_corrupt_spill_error(error: BaseException) -> bool:
    return spill_file_system.READ_ERROR_TEXT in str(error)


def is_storage_error(error: BaseException) -> bool:
    return (
        str(error).startswith("IO Error")
        or spill_file_system.WRITE_ERROR_TEXT in str(error)
        or getattr(error, "errno", None) is not None
    )
