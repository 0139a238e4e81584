"""Converts the types and expressions of DuckDB's serialized plan."""

import datetime
from collections.abc import Sequence
from contextlib import suppress
from decimal import Decimal
from typing import Any

import msgspec

from consentry.model.sql import quote_literal
from consentry.planner.database import RESERVED_PREFIX, Json, format_identifier
from consentry.planner.expressions import (
    INTEGER_TYPES,
    NULL_TYPE,
    PLACEHOLDER,
    UNKNOWN_TYPE_PREFIX,
    Expression,
    UnsupportedError,
    create_cast,
    create_column,
    create_integer,
    create_list_clause,
    create_null,
)

# Ends the name of a parameter whose type DuckDB must infer separately at each use.
PARAMETER_SUFFIX = f"{RESERVED_PREFIX}_use_"

_EPOCH = datetime.datetime(1970, 1, 1)

_OPERATOR_KEYWORDS = {
    "CONJUNCTION_AND": "AND",
    "CONJUNCTION_OR": "OR",
    "OPERATOR_NOT": "NOT",
    "OPERATOR_IS_NULL": "IS NULL",
    "OPERATOR_IS_NOT_NULL": "IS NOT NULL",
    "COMPARE_IN": "IN",
    "COMPARE_NOT_IN": "NOT IN",
    "OPERATOR_COALESCE": "COALESCE",
    "OPERATOR_TRY": "TRY",
}
_EXCLUSIONS = {
    "CURRENT_ROW": " EXCLUDE CURRENT ROW",
    "GROUP": " EXCLUDE GROUP",
    "TIES": " EXCLUDE TIES",
}


def convert_type(node: Json) -> str:
    type_id, info = str(node["id"]), node.get("type_info") or {}
    if info.get("alias"):
        return str(info["alias"])
    if type_id == "NULL":
        return NULL_TYPE
    if type_id == "DECIMAL":
        return f"DECIMAL({info['width']},{info.get('scale', 0)})"
    if not info or (type_id == "VARCHAR" and not info.get("collation")):
        return type_id
    if type_id in ("LIST", "ARRAY"):
        return f"{convert_type(info['child_type'])}[{info.get('size', '')}]"
    if type_id == "MAP":
        entries = info["child_type"]["type_info"]["child_types"]
        name = f"MAP({', '.join(convert_type(entry['second']) for entry in entries)})"
    elif type_id == "STRUCT" and all(entry.get("first") for entry in info.get("child_types", ())):
        fields = (
            f"{format_identifier(entry['first'])} {convert_type(entry['second'])}"
            for entry in info.get("child_types", ())
        )
        name = f"STRUCT({', '.join(fields)})"
    else:
        return UNKNOWN_TYPE_PREFIX + _encode_detail(node)
    return UNKNOWN_TYPE_PREFIX + name if UNKNOWN_TYPE_PREFIX in name else name


def convert_expression(node: Json, input_types: Sequence[str]) -> Expression:
    """Raises `UnsupportedError` unless every column reference in `node` is identified."""
    node_class = node["expression_class"]
    if node_class == "BOUND_CONSTANT":
        return _convert_constant(node["value"])
    if node_class == "BOUND_LAMBDA":  # Captured columns are further arguments of the same call
        return Expression("opaque", "")
    type_name = (
        "BOOLEAN" if node_class == "BOUND_CONJUNCTION" else convert_type(node["return_type"])
    )
    children = convert_expressions(node.get("children", ()), input_types)
    match node_class:
        case "BOUND_REF":
            return _convert_column(node["index"], type_name, input_types)
        case "BOUND_PARAMETER":
            return Expression(
                "parameter", type_name, node["identifier"].partition(PARAMETER_SUFFIX)[0]
            )
        case "BOUND_FUNCTION":
            return _convert_function(node, type_name, children)
        case "BOUND_CONJUNCTION" | "BOUND_OPERATOR":
            keyword = _OPERATOR_KEYWORDS.get(node["type"])
            return Expression(
                "operator" if keyword else "opaque", type_name, keyword or "", children
            )
        case "BOUND_CASE":
            branches = [c[key] for c in node["case_checks"] for key in ("when_expr", "then_expr")]
            children = convert_expressions([*branches, node["else_expr"]], input_types)
            return Expression("operator", type_name, "CASE", children)
        case "BOUND_UNNEST":
            operand = convert_expression(node["child"], input_types)
            return Expression("clause", type_name, f"unnest({PLACEHOLDER})", (operand,))
        case "BOUND_AGGREGATE" | "BOUND_WINDOW":
            return _convert_aggregate(node, type_name, children, input_types)
    raise UnsupportedError(f"unknown expression class {node_class}")


def convert_expressions(
    nodes: Sequence[Json], input_types: Sequence[str]
) -> tuple[Expression, ...]:
    return tuple(convert_expression(node, input_types) for node in nodes)


def convert_sort_keys(nodes: Sequence[Json], input_types: Sequence[str]) -> tuple[Expression, ...]:
    return tuple(
        Expression(
            "clause",
            "",
            f"{PLACEHOLDER} {node['type'].removesuffix('ENDING')} {node['null_order']}",
            (convert_expression(node["expression"], input_types),),
        )
        for node in nodes
    )


def _convert_column(index: int, type_name: str, input_types: Sequence[str]) -> Expression:
    if index >= len(input_types):
        raise UnsupportedError(f"column index {index} is out of range")
    column = create_column(index, input_types[index])
    if column.type == type_name:
        return column
    if "VARCHAR" in type_name and "VARCHAR" in column.type:  # COLLATE changes only the type
        return Expression("opaque", type_name, children=(column,))
    raise UnsupportedError(f"column {index} has type {column.type}, expected {type_name}")


def _convert_constant(node: Json) -> Expression:
    """Return the literal that denotes the value, under a cast if the literal has another type."""
    type_name, value = convert_type(node["type"]), node.get("value", "")
    if node.get("is_null"):
        return create_null(type_name)
    if isinstance(value, dict) and "upper" in value:
        value = (value["upper"] << 64) + value["lower"]
    if type_name in INTEGER_TYPES:
        return create_integer(value, type_name)
    if node["type"]["id"] == "DECIMAL":
        scale = node["type"]["type_info"].get("scale", 0)
        text = f"{Decimal(f'{value}e-{scale}'):f}" + ("" if scale else ".")
        literal_type = f"DECIMAL({sum(character.isdigit() for character in text)},{scale})"
        return create_cast(Expression("constant", literal_type, text), type_name)
    if type_name == "DOUBLE" and isinstance(value, float):
        return Expression("constant", type_name, f"{value}{'' if 'e' in str(value) else 'e0'}")
    if type_name == "BOOLEAN":
        return Expression("constant", type_name, str(value).lower())
    if text := _format_temporal_value(type_name, value):  # The binder folds some arguments
        return create_cast(Expression("constant", "VARCHAR", quote_literal(text)), type_name)
    if type_name == "VARCHAR" and RESERVED_PREFIX not in value and PLACEHOLDER not in value:
        return Expression("constant", type_name, quote_literal(value))
    return Expression("opaque", type_name)


def _format_temporal_value(type_name: str, value: Any) -> str:
    """Return the text of a date, timestamp or interval, or "" for any other value."""
    with suppress(OverflowError):
        if type_name == "DATE":
            return str(_EPOCH.date() + datetime.timedelta(days=value))
        if type_name in ("TIMESTAMP", "TIMESTAMP WITH TIME ZONE"):
            return str(_EPOCH + datetime.timedelta(microseconds=value))
    if type_name != "INTERVAL":
        return ""
    units = {"months": "months", "days": "days", "micros": "microseconds"}
    return " ".join(f"{value[k]} {unit}" for k, unit in units.items() if value.get(k)) or "0 days"


def _convert_function(node: Json, type_name: str, children: tuple[Expression, ...]) -> Expression:
    name, data = node["qname"]["path"][-1], node.get("function_data") or {}
    if name == "__cast":
        return create_cast(children[0], type_name, "TRY_CAST" if data.get("try_cast") else "CAST")
    if name == "__between":
        bounds = (
            Expression("function", type_name, operator + "=" * data[key], (children[0], bound))
            for operator, key, bound in (
                (">", "lower_inclusive", children[1]),
                ("<", "upper_inclusive", children[2]),
            )
        )
        return Expression("operator", type_name, "AND", tuple(bounds))
    if names := node.get("named_arguments"):
        children = children[: -len(names)] + tuple(
            Expression("clause", "", f"{format_identifier(key)} := {PLACEHOLDER}", (child,))
            for key, child in zip(names, children[-len(names) :], strict=True)
        )
    return Expression("function", type_name, name, children, detail=_encode_detail(data))


def _convert_aggregate(
    node: Json, type_name: str, arguments: tuple[Expression, ...], input_types: Sequence[str]
) -> Expression:
    """Return an aggregate or window call, whose children are the clauses in `CallClause`."""
    is_window = node["expression_class"] == "BOUND_WINDOW"
    name = node["qname"]["path"][-1] if "qname" in node else node["type"][len("WINDOW_") :].lower()
    is_distinct = node.get("distinct") or node.get("aggregate_type") == "DISTINCT"
    orders = node.get("arg_orders") or (node.get("order_bys") or {}).get("orders", ())
    condition = node.get("filter") or node.get("filter_expr")
    clauses = [
        create_list_clause("DISTINCT " if is_distinct else "", arguments),
        _create_optional_clause(" ORDER BY ", convert_sort_keys(orders, input_types)),
        _create_optional_clause(
            "WHERE ", convert_expressions([condition] if condition else [], input_types)
        ),
    ]
    if is_window:
        clauses += _convert_window_clauses(node, input_types)
    detail = _encode_detail(node.get("function_data") or {})
    if node.get("state_export", "NONE") != "NONE":
        return Expression("opaque", type_name, children=tuple(clauses))
    if node.get("ignore_nulls"):
        name += " IGNORE NULLS"
    return Expression(
        "window" if is_window else "aggregate", type_name, name, tuple(clauses), detail=detail
    )


def _convert_window_clauses(node: Json, input_types: Sequence[str]) -> list[Expression]:
    sort_keys = node.get("orders", ())
    for _ in node.get("sql_range_order_casts", ()):  # The binder adds these again
        sort_keys = [sort_keys[0] | {"expression": sort_keys[0]["expression"]["children"][0]}]
    bounds, offsets, unit = [], [], "ROWS"
    for side in ("start", "end"):
        words = node[side].split("_")
        if words[0] != "UNBOUNDED":
            unit = words.pop()
        if words[0] == "EXPR":
            words[0] = PLACEHOLDER
            offset = convert_expression(node[f"{side}_expr"], input_types)
            offsets.append(_get_range_offset(offset) if unit == "RANGE" else offset)
        bounds.append(" ".join(words))
    frame = f" {unit} BETWEEN {' AND '.join(bounds)}{_EXCLUSIONS.get(node['exclude_clause'], '')}"
    partition_keys = convert_expressions(node.get("partitions", ()), input_types)
    return [
        _create_optional_clause("PARTITION BY ", partition_keys),
        _create_optional_clause(" ORDER BY ", convert_sort_keys(sort_keys, input_types)),
        Expression("clause", "", frame, tuple(offsets)),
    ]


def _get_range_offset(bound: Expression) -> Expression:
    """Return the offset of a RANGE bound, which DuckDB binds as `sort key +/- offset`."""
    while bound.kind == "cast":
        bound = bound.children[0]
    if bound.kind == "function" and bound.name in ("+", "-") and len(bound.children) == 2:
        return bound.children[1]
    return Expression("opaque", bound.type, children=(bound,))


def _create_optional_clause(prefix: str, items: Sequence[Expression]) -> Expression:
    return create_list_clause(prefix if items else "", items)


def _encode_detail(value: Any) -> str:
    return msgspec.json.encode(value).decode() if value else ""
