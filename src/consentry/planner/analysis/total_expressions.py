"""An allow-list of the expressions that return a value for every row, and so never raise an error.

An error would tell the requester something about the one row that raised it.
"""

import re

from msgspec.structs import replace

from consentry.dialect.database import SqlError, evaluate_expression
from consentry.dialect.expression_sql import format_expression
from consentry.ir.expressions import (
    COMPARISONS,
    INTEGER_TYPES,
    NULL_TYPE,
    Expression,
    UnsupportedError,
    create_null,
    get_column_indexes,
    iter_subexpressions,
)
from consentry.ir.predicates import strip_casts

_OPERATORS = ("AND", "OR", "NOT", "IN", "NOT IN", "IS NULL", "IS NOT NULL", "COALESCE", "CASE")
_TEXT_FUNCTIONS = ("lower", "upper", "trim", "length")
_TIME_PARTS = ("hour", "minute")
_INTERVAL_PARTS = (*_TIME_PARTS, "year", "quarter", "month", "day")
_DATE_PARTS = (
    *_INTERVAL_PARTS,
    *("week", "dayofweek", "dayofmonth", "dayofyear", "isodow", "isoyear", "yearweek"),
)
_UNARY_FUNCTIONS = _TEXT_FUNCTIONS + _DATE_PARTS
_FUNCTIONS = frozenset(
    "~~ !~~ ~~* !~~* contains starts_with ends_with prefix suffix".split()  # noqa: SIM905
).union(COMPARISONS, _UNARY_FUNCTIONS)
_UNIFORM_OPERATIONS = frozenset(
    ("NOT", "IS NULL", "IS NOT NULL", "date_trunc", "/", "//", "%", "floor", "ceil")
).union(COMPARISONS, ("substr", "substring", "left", "right"))
# Also total, and common in a filter on a join key. A safe form admits none of them.
_KEY_FUNCTIONS = ("hash", "md5", "sha256", "concat", "||")
_PATTERN_FUNCTIONS = ("regexp_matches", "regexp_full_match")  # With a constant pattern
_DOUBLE_FUNCTIONS = ("/", "floor", "ceil")
_SMALL_INTEGER = re.compile(r"[1-9]\d{0,8}")
_TIME_UNIT = re.compile(r"'(year|quarter|month|week|day|hour|minute)'", re.IGNORECASE)
# Functions that fail for some values of their other arguments, which must therefore be literals.
_LITERAL_PATTERNS = {
    **dict.fromkeys(("substr", "substring", "left", "right", "//", "%"), _SMALL_INTEGER),
    "date_trunc": _TIME_UNIT,
    "strftime": re.compile(r"'.*'"),
}
_DECIMAL = re.compile(r"DECIMAL\((\d+),(\d+)\)")
_INTEGER_DIGIT_COUNTS = dict(zip(INTEGER_TYPES, (3, 3, 5, 5, 10, 10, 19, 20, 39, 39), strict=True))
_TIME_TYPES = ("DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE")
# A sum of 10^9 values of 19 digits has at most this many digits.
SUM_DIGIT_COUNT = 28
_SUMMAND_DIGIT_COUNT_MAX = 20
_DECIMAL_DIGIT_COUNT_MAX = 38
_LABEL_LENGTH_MAX = 100


def find_partial_operation(expression: Expression, digit_count_max: int = 39) -> Expression | None:
    """Return a part of `expression` that may fail for some row, or None if there is none.

    No number in a column has more than `digit_count_max` integer digits. The caller must evaluate
    the parts that `list_constants` returns.
    """
    if expression.kind == "column" or not get_column_indexes(expression):
        return None
    if not _is_total_operation(expression, digit_count_max):
        return expression
    parts = (find_partial_operation(child, digit_count_max) for child in _list_operands(expression))
    return next(filter(None, parts), None)


def pass_failing_rows(predicate: Expression) -> Expression:
    """Return a predicate that is true where `predicate` is true or fails."""
    if not has_partial_operation(predicate):
        return predicate
    true, false = (Expression("constant", "BOOLEAN", name) for name in ("true", "false"))
    test = Expression("operator", "BOOLEAN", "COALESCE", (predicate, false))
    attempt = Expression("operator", "BOOLEAN", "TRY", (test,))
    return Expression("operator", "BOOLEAN", "COALESCE", (attempt, true))


def has_partial_operation(expression: Expression) -> bool:
    """Like `find_partial_operation`, but for a filter, which may also have TRY or a hash."""
    name, children = expression.name, expression.children
    if expression.kind == "column" or name in ("TRY", "TRY_CAST") or not children:
        return name == "TRY_CAST" and has_partial_operation(children[0])
    if not get_column_indexes(expression):
        return False
    is_total = (
        _is_total_operation(expression, 39)
        or name in _KEY_FUNCTIONS
        or (name in _PATTERN_FUNCTIONS and not get_column_indexes(*children[1:]))
    )
    return not is_total or any(map(has_partial_operation, _list_operands(expression)))


def can_reveal_by_failure(expression: Expression) -> bool:
    """Like `find_partial_operation`, for a caller that has no parameter values."""
    if find_partial_operation(expression):
        return True
    return not all(map(_is_valid_constant, list_constants(expression)))


def can_select_failing_value(expression: Expression) -> bool:
    """Return whether a column decides if a value arises that a cast or a saved step may refuse.

    A date or an interval can be out of range, and text or a list can exceed a limit on size.
    """
    for part in iter_subexpressions(expression):
        column_count = len(get_column_indexes(part)) if part.name in _OPERATORS else 0
        if column_count < (1 if part.name == "CASE" else 2):
            continue
        has_time = any(i.type.startswith(("DATE", "TIME")) for i in iter_subexpressions(part))
        if (column_count > 1 and has_time) or not _is_always_storable(part):
            return True
    return False


def has_uniform_cost(expression: Expression) -> bool:
    """Return whether no test of a value decides what `expression` evaluates, or its size.

    Otherwise, the duration of a run or a limit on its resources can show the outcome of that test.
    """
    if expression.kind == "column" or not get_column_indexes(expression):
        return True
    name, children = expression.name, expression.children
    is_listed = (
        expression.kind == "cast"
        or name in _UNIFORM_OPERATIONS
        or _is_quotient_decrement(expression)
        or (name in _UNARY_FUNCTIONS and len(children) == 1)
        or (name == "COALESCE" and not get_column_indexes(*children[1:]))  # It tests only for NULL
    )
    return is_listed and all(map(has_uniform_cost, _list_operands(expression)))


def _is_always_storable(expression: Expression) -> bool:
    if branches := _list_branches(expression):
        return all(map(_is_always_storable, branches))
    if (digit_count := count_integer_digits(expression.type)) is not None:
        return digit_count <= _DECIMAL_DIGIT_COUNT_MAX
    if (expression.kind, expression.type) == ("constant", "VARCHAR"):
        return len(expression.name) <= _LABEL_LENGTH_MAX
    is_null = strip_casts(expression) == create_null(NULL_TYPE)
    return is_null or expression.type in ("BOOLEAN", "FLOAT", "DOUBLE")


def _list_branches(expression: Expression) -> tuple[Expression, ...]:
    """Return the possible values of CASE or COALESCE, and none for any other expression."""
    children = expression.children
    if expression.kind != "operator" or expression.name not in ("CASE", "COALESCE"):
        return ()
    return (*children[1::2], children[-1]) if expression.name == "CASE" else children


def _is_valid_constant(expression: Expression) -> bool:
    if expression.kind == "cast" and count_integer_digits(expression.type) is not None:
        (operand,) = expression.children
        if _is_widening(operand.type, expression.type, 39):
            return _is_valid_constant(operand)
    if any(part.kind == "parameter" for part in iter_subexpressions(expression)):
        return expression.kind == "parameter"
    try:
        rows_sql = f"SELECT hash({format_expression(expression, str)}) AS value"
        evaluate_expression(f"max(value) FROM ({rows_sql})", {})  # `unnest` can return no row
    except (SqlError, UnsupportedError):
        return False
    return True


def list_constants(expression: Expression) -> list[Expression]:
    """Return the constant values that `expression` or a part can take, except plain literals."""
    values = [item for item in _list_constant_values(expression) if item.kind != "constant"]
    parts = expression.children if get_column_indexes(expression) else ()
    return values + [item for part in parts for item in list_constants(part)]


def _list_constant_values(expression: Expression) -> list[Expression]:
    """A cast or a date function is total only within a range, which a branch of CASE can exceed."""
    if not get_column_indexes(expression):
        return [] if strip_casts(expression) == create_null(NULL_TYPE) else [expression]
    children = expression.children
    if branches := _list_branches(expression):
        return [value for branch in branches for value in _list_constant_values(branch)]
    indexes = [index for index, child in enumerate(children) if get_column_indexes(child)]
    if len(indexes) != 1:
        return []
    (index,) = indexes
    return [
        replace(expression, children=(*children[:index], value, *children[index + 1 :]))
        for value in _list_constant_values(children[index])
    ]


def count_integer_digits(type_name: str) -> int | None:
    """Return None unless `type_name` is an integer or decimal type."""
    if match := _DECIMAL.fullmatch(type_name):
        return int(match[1]) - int(match[2])
    return _INTEGER_DIGIT_COUNTS.get(type_name)


def can_overflow_sum(type_name: str) -> bool:
    digit_count = (count_integer_digits(type_name) or 0) + _get_scale(type_name)
    return digit_count > _SUMMAND_DIGIT_COUNT_MAX


def has_narrow_sum(type_name: str) -> bool:
    """Return whether the scale leaves a sum so few integer digits that ordinary values overflow."""
    return _DECIMAL_DIGIT_COUNT_MAX - _get_scale(type_name) < SUM_DIGIT_COUNT


def _is_total_operation(expression: Expression, digit_count_max: int) -> bool:
    name, children = expression.name, expression.children
    if expression.kind == "cast":
        return _is_widening(children[0].type, expression.type, digit_count_max)
    if expression.kind == "operator":
        return name in _OPERATORS
    if expression.kind != "function":
        return False
    if pattern := _LITERAL_PATTERNS.get(name):
        others = [strip_casts(child) for child in children]
        del others[1 if name == "date_trunc" else 0]
        return all(item.kind == "constant" and pattern.fullmatch(item.name) for item in others)
    if name == "-":
        return _is_quotient_decrement(expression)
    if name in _DATE_PARTS:
        return name in _list_defined_parts(children[0].type)
    return name in _FUNCTIONS or (name in _DOUBLE_FUNCTIONS and expression.type == "DOUBLE")


def _list_operands(expression: Expression) -> tuple[Expression, ...]:
    """Return the children of `expression`, without the `trunc` of a quotient's decrement."""

    def remove_truncation(operand: Expression) -> Expression:
        (child,) = operand.children
        is_cast = operand.kind == "cast"
        return replace(operand, children=(remove_truncation(child),)) if is_cast else child

    if _is_quotient_decrement(expression):
        return remove_truncation(expression.children[0]), expression.children[1]
    return expression.children


def _is_integer_truncation(expression: Expression) -> bool:
    """Match `trunc(x)` of an integer, which is `x`."""
    return (
        (expression.kind, expression.name) == ("function", "trunc")
        and expression.type in INTEGER_TYPES
        and [child.type for child in expression.children] == [expression.type]
    )


def _is_quotient_decrement(expression: Expression) -> bool:
    """Match `trunc(x // n) - CAST(boolean AS INTEGER)`, which cannot overflow if n >= 2.

    Only the SQLAlchemy dialect's spelling matches, and neither operation does by itself: a query
    that becomes a safe form loses its waiver, and its stored results.
    """
    is_signed = expression.type in INTEGER_TYPES and not expression.type.startswith("U")
    if not is_signed or expression.name != "-" or len(expression.children) != 2:
        return False
    quotient, decrement = map(strip_casts, expression.children)
    if not _is_integer_truncation(quotient):
        return False
    (quotient,) = quotient.children
    if (quotient.kind, quotient.name, decrement.type) != ("function", "//", "BOOLEAN"):
        return False
    divisor = strip_casts(quotient.children[1])
    return (
        divisor.kind == "constant"
        and divisor.name != "1"
        and _SMALL_INTEGER.fullmatch(divisor.name) is not None
        # Other casts of a constant, as through BIT, can give any value, and no caller checks them.
        and all(part.type in INTEGER_TYPES for part in iter_subexpressions(quotient.children[1]))
        and all(map(get_column_indexes, (quotient, decrement)))
        # A narrowing `TRY_CAST` can return the lowest value of its type.
        and all(part.name != "TRY_CAST" for part in iter_subexpressions(expression))
        # `list_constants` does not follow the constant of a branch through the subtraction.
        and not any(map(_list_branches, iter_subexpressions(quotient)))
    )


def _list_defined_parts(type_name: str) -> tuple[str, ...]:
    """DuckDB binds some other parts of `type_name` too, and then fails on each row."""
    if type_name == "DATE" or type_name.startswith("TIMESTAMP"):
        return _DATE_PARTS
    if type_name == "INTERVAL":
        return _INTERVAL_PARTS
    return _TIME_PARTS if type_name.startswith("TIME") else ()


def _is_widening(source: str, target: str, digit_count_max: int) -> bool:
    """Return whether the cast preserves order and accepts every value."""
    source_digits, target_digits = map(count_integer_digits, (source, target))
    if source in _TIME_TYPES or source in ("TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"):
        return target in _TIME_TYPES
    if source == "BOOLEAN":
        return target in (*INTEGER_TYPES, "DOUBLE")
    if source_digits is None:
        return (source, target) == ("FLOAT", "DOUBLE")
    if target in INTEGER_TYPES:
        keeps_sign = source.startswith("U") or not target.startswith("U")
        is_wider = source in INTEGER_TYPES and source_digits < _INTEGER_DIGIT_COUNTS[target]
        return keeps_sign and is_wider and source != "HUGEINT"
    if target_digits is None:
        return target == "DOUBLE"
    keeps_scale = _get_scale(source) <= _get_scale(target)
    return keeps_scale and min(source_digits, digit_count_max) <= target_digits


def _get_scale(type_name: str) -> int:
    return int(match[2]) if (match := _DECIMAL.fullmatch(type_name)) else 0
