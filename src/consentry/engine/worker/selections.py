"""Evaluates with Arrow the fragments that only select columns and compare them with constants.

For a small table, DuckDB spends far longer on planning such a statement than on running it.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import lru_cache, partial, reduce

import pyarrow
from pyarrow.compute import call_function

from consentry.engine.worker.constants import UnsupportedError
from consentry.engine.worker.predicates import (
    Comparison,
    NullTest,
    Predicate,
    PredicateParser,
    Values,
)
from consentry.model.plan import Column
from consentry.planner.database import Json, SqlError, parse_statements
from consentry.planner.syntax import parse_query

Arrays = Mapping[Column, pyarrow.Array]
MaskFunction = Callable[[Arrays], pyarrow.BooleanArray]

_SQL_LENGTH_MAX = 2048  # Bounds the time and the recursion depth of parsing
# In SQL a NaN is greater than every number. In Arrow it is neither greater nor less.
_COMPLEMENTS = {"greater": "less_equal", "greater_equal": "less"}


@dataclass(frozen=True, slots=True)
class Selection:
    input_columns: tuple[Column, ...]
    output_columns: tuple[Column, ...]
    predicate: Predicate | None
    compute_mask: MaskFunction | None  # `predicate` with the values of its parameters

    def apply(self, arrays: Arrays) -> pyarrow.RecordBatch:
        batch = pyarrow.RecordBatch.from_arrays(
            [arrays[column] for column in self.output_columns],
            [column.name for column in self.output_columns],
        )
        if self.compute_mask is None:
            return batch
        mask = self.compute_mask(arrays)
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
    parser = PredicateParser(columns)
    try:
        query, *other_queries = parse_statements(sql)
        if other_queries or _get_other_clauses(query) != _get_other_clauses(
            parse_query("SELECT 1 FROM source")
        ):
            return None
        outputs = tuple(map(parser.resolve_column, query["select_list"]))
        where = parser.parse_predicate(query["where_clause"]) if query["where_clause"] else None
    except (SqlError, UnsupportedError):
        return None
    inputs = tuple(parser.input_columns)
    return lambda values: Selection(
        inputs, outputs, where, _bind_predicate(where, values) if where else None
    )


def _get_other_clauses(query: Json) -> Json:
    table = query.get("from_table", {}) | {"query_location": 0}
    return query | {"select_list": [], "where_clause": None, "from_table": table}


def _bind_predicate(predicate: Predicate, values: Values) -> MaskFunction:
    function = predicate.function
    if isinstance(predicate, Comparison):
        return partial(_compare, function, predicate.column, predicate.create_scalar(values))
    if isinstance(predicate, NullTest):
        return lambda arrays: call_function(function, [arrays[predicate.column]])
    operands = [_bind_predicate(operand, values) for operand in predicate.operands]
    if function == "invert":
        return lambda arrays: call_function(function, [operands[0](arrays)])
    return lambda arrays: reduce(
        lambda *masks: call_function(function, masks), [operand(arrays) for operand in operands]
    )


def _compare(
    function: str, column: Column, scalar: pyarrow.Scalar, arrays: Arrays
) -> pyarrow.BooleanArray:
    array = arrays[column]
    if isinstance(array, pyarrow.DictionaryArray):
        matches = call_function(function, [array.dictionary, scalar])
        return call_function("take", [matches, array.indices])
    operands = [array.view(scalar.type), scalar]
    if column.type == "DOUBLE" and function in _COMPLEMENTS:
        return call_function("invert", [call_function(_COMPLEMENTS[function], operands)])
    return call_function(function, operands)
