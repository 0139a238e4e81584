"""Conditions on an owner's input, which the owner evaluates before it grants a permit."""

import re
from collections.abc import Collection, Iterable, Mapping

from consentry.model.conversion import suggest_name
from consentry.model.documents import reraise_as
from consentry.model.errors import InvalidContractError
from consentry.policy.expressions import Dialect, EvaluationError

# Another member writes these expressions. Without comprehensions and regular expressions, their
# cost is bounded by their length. See journal/policy.md.
_DIALECT = Dialect(
    {"input.row_count": "int", "input.tables": "map<string,map<string,int>>"},
    """
    stdlib:
      exclude_macros: [all, exists, exists_one, filter, map]
      exclude_functions: [{name: matches}]
    """,
)
_TABLE_REFERENCE = re.compile(r"\binput\.tables\.(\w+)\.(\w+)")
_COUNT = r"input\.(?:tables\.\w+\.)?row_count"
_BOUND_TERM = rf"[\s(]*(?:{_COUNT}\s*<=?\s*\d+|\d+\s*>=?\s*{_COUNT}|!?has\([\w.]+\))[\s)]*"
# Such an expression also holds for fewer rows.
_UPPER_BOUND = re.compile(rf"{_BOUND_TERM}(?:(?:&&|\|\|){_BOUND_TERM})*")


def list_counted_tables(expressions: Iterable[str], tables: Collection[str]) -> set[str]:
    """Return those of `tables` of which one of `expressions` may demand a minimum of rows."""
    counted: set[str] = set()
    for expression in expressions:
        if not _UPPER_BOUND.fullmatch(expression):
            names = [table for table, _ in _TABLE_REFERENCE.findall(expression)]
            counted.update(names if len(names) == expression.count("row_count") else tables)
    return counted.intersection(tables)


def check_preconditions(
    expressions: Collection[str], tables: Collection[str] | None = None
) -> None:
    """Raise `InvalidContractError` for an invalid expression, or a table not in `tables`."""
    for index, expression in enumerate(expressions):
        with reraise_as(InvalidContractError, f"conditions.pre[{index}]"):
            _DIALECT.check_expression(expression)
            # To the type checker, these names are map keys.
            for table, field in _TABLE_REFERENCE.findall(expression):
                if field != "row_count":
                    raise InvalidContractError(f"unknown field {field!r}; expected row_count")
                if tables is not None and table not in tables:
                    raise InvalidContractError(
                        f"the contract reads no table {table!r}; {suggest_name(table, tables)}"
                    )


def evaluate_preconditions(
    expressions: Collection[str], row_counts: dict[str, list[int]]
) -> str | None:
    """Return the first expression that fails. `row_counts` has each fragment's, by table."""
    # Fragments of one table may overlap, so its distinct rows lie between these two bounds.
    bounds = [
        {table: combine(counts) for table, counts in row_counts.items()} for combine in (max, sum)
    ]
    failures = (find_failed_precondition([item], bound) for item in expressions for bound in bounds)
    return next(filter(None, failures), None)


def find_failed_precondition(
    expressions: Iterable[str], row_counts: Mapping[str, int]
) -> str | None:
    """Return the first expression that is not true. `row_counts` is keyed by table name."""
    variables = {
        "input.row_count": sum(row_counts.values()),
        "input.tables": {table: {"row_count": count} for table, count in row_counts.items()},
    }
    for expression in expressions:
        try:
            if not _DIALECT.evaluate_expression(expression, variables.__getitem__):
                return expression
        except EvaluationError:  # Its text can contain a row count, so it is not reported
            return expression
    return None
