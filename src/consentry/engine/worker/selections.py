"""Evaluates with Arrow the fragments that only select columns and compare them with constants.

For a small table, DuckDB spends far longer on planning such a statement than on running it.
"""

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from decimal import Decimal
from functools import lru_cache, partial, reduce
from typing import Any

import pyarrow
from pyarrow.compute import call_function

from consentry.engine.worker.constants import UnsupportedError, cast_exactly, create_scalar
from consentry.model.plan import Column
from consentry.planner.database import Json, SqlError, parse_statements
from consentry.planner.syntax import parse_expression, parse_query

Arrays = Mapping[Column, pyarrow.Array]
Values = Mapping[str, Any]  # Parameter values by lower-case name
Predicate = Callable[[Arrays], pyarrow.BooleanArray]
_PredicateFactory = Callable[[Values], Predicate]

_SQL_LENGTH_MAX = 2048  # Bounds the time and the recursion depth of parsing
_IN_LIST_SIZE_MAX = 8  # Each item costs one pass over the column
_OUTPUT_TYPE = re.compile(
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
# In SQL a NaN is greater than every number. In Arrow it is neither greater nor less.
_COMPLEMENTS = {"greater": "less_equal", "greater_equal": "less"}


@dataclass(frozen=True, slots=True)
class Selection:
    input_columns: tuple[Column, ...]
    output_columns: tuple[Column, ...]
    predicate: Predicate | None

    def apply(self, arrays: Arrays) -> pyarrow.RecordBatch:
        batch = pyarrow.RecordBatch.from_arrays(
            [arrays[column] for column in self.output_columns],
            [column.name for column in self.output_columns],
        )
        if self.predicate is None:
            return batch
        mask = self.predicate(arrays)
        return batch if mask.true_count == len(mask) else call_function("filter", [batch, mask])


def create_selection(sql: str, columns: tuple[Column, ...], values: Values) -> Selection | None:
    """Return the equivalent of `sql` over the relation `source`, or None. Not thread-safe."""
    factory = _compile_query(sql, columns) if len(sql) <= _SQL_LENGTH_MAX else None
    try:
        return None if factory is None else factory(values)
    except UnsupportedError:
        return None


@lru_cache(maxsize=256)
def _compile_query(sql: str, columns: tuple[Column, ...]) -> Callable[[Values], Selection] | None:
    compiler = _Compiler(columns)
    try:
        query, *other_queries = parse_statements(sql)
        if other_queries or _get_other_clauses(query) != _get_other_clauses(
            parse_query("SELECT 1 FROM source")
        ):
            return None
        outputs = tuple(map(compiler.resolve_column, query["select_list"]))
        where = query["where_clause"] and compiler.compile_predicate(query["where_clause"])
    except (SqlError, UnsupportedError):
        return None
    inputs = tuple(compiler.input_columns)
    return lambda values: Selection(inputs, outputs, where and where(values))


def _get_other_clauses(query: Json) -> Json:
    table = query.get("from_table", {}) | {"query_location": 0}
    return query | {"select_list": [], "where_clause": None, "from_table": table}


class _Compiler:
    def __init__(self, columns: tuple[Column, ...]) -> None:
        self._columns = {(column.name,): column for column in columns}
        self.input_columns: list[Column] = []

    def resolve_column(self, node: Json) -> Column:
        column = self._columns.get(tuple(node.get("column_names", ())))
        if column is None or node["alias"] or not _OUTPUT_TYPE.fullmatch(column.type):
            raise UnsupportedError
        if column not in self.input_columns:
            self.input_columns.append(column)
        return column

    def compile_predicate(self, node: Json) -> _PredicateFactory:
        kind = node["type"]
        if kind in _CONJUNCTIONS:
            return _combine(_CONJUNCTIONS[kind], *map(self.compile_predicate, node["children"]))
        if kind in _COMPARISONS and node["right"]["class"] == "COLUMN_REF":
            function = _MIRRORS.get(_COMPARISONS[kind], _COMPARISONS[kind])
            return self._compile_comparison(function, node["right"], node["left"])
        if kind in _COMPARISONS:
            return self._compile_comparison(_COMPARISONS[kind], node["left"], node["right"])
        if kind == "COMPARE_IN" and len(node["children"]) <= 1 + _IN_LIST_SIZE_MAX:
            operand, *items = node["children"]
            equalities = (self._compile_comparison("equal", operand, item) for item in items)
            return _combine("or_kleene", *equalities)
        if kind == "COLUMN_REF":
            return self._compile_comparison("equal", node, parse_expression("true"))
        if kind == "OPERATOR_NOT":
            return _negate(self.compile_predicate(node["children"][0]))
        if kind in _NULL_TESTS:
            column = self.resolve_column(node["children"][0])
            return lambda _: lambda arrays: call_function(_NULL_TESTS[kind], [arrays[column]])
        raise UnsupportedError

    def _compile_comparison(self, function: str, left: Json, right: Json) -> _PredicateFactory:
        column, get_value = self.resolve_column(left), _compile_constant(right)
        return lambda values: partial(
            _compare, function, column, create_scalar(get_value(values), column.type)
        )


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


def _combine(function: str, *factories: _PredicateFactory) -> _PredicateFactory:
    def create_predicate(values: Values) -> Predicate:
        predicates = [factory(values) for factory in factories]
        return lambda arrays: reduce(
            lambda *masks: call_function(function, masks), [item(arrays) for item in predicates]
        )

    return create_predicate


def _negate(factory: _PredicateFactory) -> _PredicateFactory:
    def create_predicate(values: Values) -> Predicate:
        predicate = factory(values)
        return lambda arrays: call_function("invert", [predicate(arrays)])

    return create_predicate


def _compare(
    function: str, column: Column, scalar: pyarrow.Scalar, arrays: Arrays
) -> pyarrow.BooleanArray:
    operands = [arrays[column].view(scalar.type), scalar]
    if column.type == "DOUBLE" and function in _COMPLEMENTS:
        return call_function("invert", [call_function(_COMPLEMENTS[function], operands)])
    return call_function(function, operands)
