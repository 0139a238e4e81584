"""Keeps DuckDB's Arrow export from changing values. What Arrow cannot hold is text, or refused."""

import re
from collections.abc import Mapping, Sequence

import pyarrow
from duckdb.sqltypes import DuckDBPyType

from consentry.ir.plan import Column
from consentry.model.errors import RefusalReason, RefusedError
from consentry.model.sql import quote_identifier, quote_literal
from consentry.workers import database

_MARKER = "__consentry_inexact"
_MESSAGE = (
    "a value has no exact form in Arrow: an integer of more than 38 digits, an INTERVAL of over "
    "2,562,046 hours, the TIME 24:00:00, or a VARIANT; cast it to VARCHAR"
)
# By type id: the condition under which every export changes the value `{}`
_INEXACT_CONDITIONS = {"interval": "abs(datepart('hour', {})) > 2562046"}  # 2^63 nanoseconds
_RESULT_INEXACT_CONDITIONS = _INEXACT_CONDITIONS | {
    "uhugeint": f"{{}} >= '{10**38}'::UHUGEINT",
    "variant": "{} IS NOT NULL",
}
# The default export drops the offset of the first, and writes DuckDB's encoding of the others.
_RESULT_TEXT_TYPES = ("time with time zone", "bit", "bignum")
# These find a type at any depth of a type name, and spare most queries a second bind.
_GUARDED_TYPE_NAME = re.compile("INTERVAL")
_RESULT_GUARDED_TYPE_NAME = re.compile(r"\b(INTERVAL|UHUGEINT|VARIANT|TIME WITH|BIT|BIGNUM)\b")
_VALIDATED_TYPE_NAME = re.compile(r"\b(HUGEINT|TIME|TIME_NS)\b")
_NESTED_TYPES = ("list", "array", "map", "struct", "tuple", "union")


def format_exact_query(
    cursor: database.Cursor,
    sql: str,
    values: Mapping[str, object],
    columns: Sequence[Column],
    *,
    is_lossless: bool,
) -> str:
    """Return `sql`, which has `columns`, as a query that fails rather than export a wrong value."""
    pattern = _GUARDED_TYPE_NAME if is_lossless else _RESULT_GUARDED_TYPE_NAME
    if not any(pattern.search(column.type) for column in columns):
        return sql
    conditions = _INEXACT_CONDITIONS if is_lossless else _RESULT_INEXACT_CONDITIONS
    rows = cursor.execute(f"DESCRIBE {sql}", database.select_parameters(sql, values)).fetchall()
    items = []
    for number, (name, type_name, *_) in enumerate(rows, 1):
        item = f"#{number}"
        if pattern.search(type_name):
            column_type = cursor.sqltype(type_name)
            if condition := _format_condition(item, column_type, conditions):
                item = f"CASE WHEN {condition} THEN error('{_MARKER}') ELSE {item} END"
            if not is_lossless and (result_type := _get_result_type(column_type)) != type_name:
                item = f"CAST({item} AS {result_type})"
        items.append(f"{item} AS {quote_identifier(name)}")
    return f"SELECT {', '.join(items)} FROM (\n{sql}\n)"


def check_result_batch(
    batch: pyarrow.RecordBatch, columns: Sequence[Column]
) -> pyarrow.RecordBatch:
    """Return `batch`, unless a value is outside the range of its Arrow type."""
    for index, column in enumerate(columns):
        if _VALIDATED_TYPE_NAME.search(column.type):
            try:
                batch.column(index).validate(full=True)
            except pyarrow.ArrowInvalid:
                raise create_inexact_refusal() from None
    return batch


def is_inexact_error(error: BaseException) -> bool:
    return _MARKER in str(error).partition("\n")[0]


def create_inexact_refusal() -> RefusedError:
    return RefusedError(RefusalReason.EXECUTION_FAILED, None, _MESSAGE)


def _list_children(column_type: DuckDBPyType) -> list[tuple[str, DuckDBPyType]]:
    children = column_type.children if column_type.id in _NESTED_TYPES else []
    # An array also lists its size, and a union first lists its tag.
    typed = [(name, child) for name, child in children if isinstance(child, DuckDBPyType)]
    return typed[1:] if column_type.id == "union" else typed


def _format_condition(
    sql: str, column_type: DuckDBPyType, conditions: dict[str, str], depth: int = 0
) -> str:
    """Return whether a part of the value `sql` meets one of `conditions`, or "" if none can."""
    if column_type.id in conditions:
        return conditions[column_type.id].format(sql)
    terms = []
    for number, (name, child_type) in enumerate(_list_children(column_type), 1):
        variable, template = f"item_{depth}", "{term}"
        if column_type.id == "union":
            variable = f"union_extract({sql}, {quote_literal(name)})"
        elif column_type.id in ("struct", "tuple"):
            variable = f"struct_extract_at({sql}, {number})"
        else:
            template = "list_bool_or(list_transform({items}, lambda {variable}: {term}))"
        if term := _format_condition(variable, child_type, conditions, depth + 1):
            items = f"map_{name}s({sql})" if column_type.id == "map" else sql
            terms.append(template.format(items=items, variable=variable, term=term))
    return " OR ".join(terms)


def _get_result_type(column_type: DuckDBPyType) -> str:
    children = [(name, _get_result_type(child)) for name, child in _list_children(column_type)]
    match column_type.id:
        case "list" | "array":
            return f"{children[0][1]}[{dict(column_type.children).get('size', '')}]"
        case "map" | "tuple":
            return f"{column_type.id.upper()}({', '.join(child for _, child in children)})"
        case "struct" | "union" if children:
            fields = (f"{quote_identifier(name)} {child}" for name, child in children)
            return f"{column_type.id.upper()}({', '.join(fields)})"
    return "VARCHAR" if column_type.id in _RESULT_TEXT_TYPES else str(column_type)
