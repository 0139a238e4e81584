"""The row filters that a sender evaluates without DuckDB: columns compared with constants."""

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import pyarrow

from consentry.engine.worker.constants import UnsupportedError, cast_exactly, create_scalar
from consentry.model.plan import Column
from consentry.planner.database import Json
from consentry.planner.syntax import parse_expression

Values = Mapping[str, Any]  # Parameter values by lower-case name

_IN_LIST_SIZE_MAX = 8  # Each item costs one pass over the column
_COLUMN_TYPE = re.compile(
    r"BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|FLOAT|DOUBLE|DECIMAL\(\d+,\d+\)|VARCHAR|UUID"
    r"|DATE|TIMESTAMP( WITH TIME ZONE|_NS)?"
)
_DECIMAL_LITERAL = re.compile(r"-?\d{1,12}\.\d{1,6}")
_CONJUNCTIONS = {"CONJUNCTION_AND": "and_kleene", "CONJUNCTION_OR": "or_kleene"}
_NULL_TESTS = {"OPERATOR_IS_NULL": "is_null", "OPERATOR_IS_NOT_NULL": "is_valid"}
_COMPARISONS = {
    "COMPARE_EQUAL": "equal",
    "COMPARE_NOTEQUAL": "not_equal",
    "COMPARE_LESSTHAN": "less",
    "COMPARE_LESSTHANOREQUALTO": "less_equal",
    "COMPARE_GREATERTHAN": "greater",
    "COMPARE_GREATERTHANOREQUALTO": "greater_equal",
}
_MIRRORS = {
    "less": "greater",
    "less_equal": "greater_equal",
    "greater": "less",
    "greater_equal": "less_equal",
}


# In each of these, `function` is the name of the equivalent Arrow function.
@dataclass(frozen=True, slots=True)
class Comparison:
    function: str
    column: Column
    get_value: Callable[[Values], Any]

    def create_scalar(self, values: Values) -> pyarrow.Scalar:
        """Return the constant in the column's physical type, or raise `UnsupportedError`."""
        return create_scalar(self.get_value(values), self.column.type)


@dataclass(frozen=True, slots=True)
class NullTest:
    function: str
    column: Column


@dataclass(frozen=True, slots=True)
class Connective:
    function: str  # `and_kleene`, `or_kleene`, or `invert` with one operand
    operands: tuple["Predicate", ...]


Predicate = Comparison | NullTest | Connective


class PredicateParser:
    """Its methods raise `UnsupportedError` for any syntax that they do not know."""

    def __init__(self, columns: tuple[Column, ...]) -> None:
        self._columns = {(column.name,): column for column in columns}
        self.input_columns: list[Column] = []

    def resolve_column(self, node: Json) -> Column:
        column = self._columns.get(tuple(node.get("column_names", ())))
        if column is None or node["alias"] or not _COLUMN_TYPE.fullmatch(column.type):
            raise UnsupportedError
        if column not in self.input_columns:
            self.input_columns.append(column)
        return column

    def parse_predicate(self, node: Json) -> Predicate:
        kind = node["type"]
        if kind in _CONJUNCTIONS:
            operands = tuple(map(self.parse_predicate, node["children"]))
            return Connective(_CONJUNCTIONS[kind], operands)
        if kind in _COMPARISONS and node["right"]["class"] == "COLUMN_REF":
            function = _MIRRORS.get(_COMPARISONS[kind], _COMPARISONS[kind])
            return self._parse_comparison(function, node["right"], node["left"])
        if kind in _COMPARISONS:
            return self._parse_comparison(_COMPARISONS[kind], node["left"], node["right"])
        if kind == "COMPARE_IN" and len(node["children"]) <= 1 + _IN_LIST_SIZE_MAX:
            operand, *items = node["children"]
            equalities = (self._parse_comparison("equal", operand, item) for item in items)
            return Connective("or_kleene", tuple(equalities))
        if kind == "COLUMN_REF":
            return self._parse_comparison("equal", node, parse_expression("true"))
        if kind == "OPERATOR_NOT":
            return Connective("invert", (self.parse_predicate(node["children"][0]),))
        if kind in _NULL_TESTS:
            return NullTest(_NULL_TESTS[kind], self.resolve_column(node["children"][0]))
        raise UnsupportedError

    def _parse_comparison(self, function: str, left: Json, right: Json) -> Comparison:
        return Comparison(function, self.resolve_column(left), _compile_constant(right))


def _compile_constant(node: Json) -> Callable[[Values], Any]:
    match node:
        case {"class": "PARAMETER", "identifier": name}:
            return lambda values: values.get(name.lower())
        case {"class": "CONSTANT", "literal": {"kind": "STRING", "text": text}}:
            return lambda _: text
        case {
            "class": "CONSTANT",
            "literal": {"kind": "BOOLEAN", "text": "true" | "false" as text},
        }:
            return lambda _: text == "true"
        case {"class": "CONSTANT", "literal": {"kind": "INTEGER", "text": text}} if (
            text.removeprefix("-").isdigit()
        ):
            return lambda _: int(text)
        case {"class": "CONSTANT", "literal": {"kind": "NUMERIC", "text": text}} if (
            _DECIMAL_LITERAL.fullmatch(text)
        ):
            return lambda _: Decimal(text)
        case {"class": "CAST", "child": child, "type_expr": {"type_name": name, "children": sizes}}:
            get_value = _compile_constant(child)
            if sizes:
                name += f"({','.join(str(_compile_constant(size)({})) for size in sizes)})"
            return lambda values: cast_exactly(get_value(values), name)
    raise UnsupportedError
