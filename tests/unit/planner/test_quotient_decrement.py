"""The one subtraction that counts as total cannot overflow at the lowest value of a type."""

import duckdb
import pytest
from msgspec.structs import replace

from consentry.ir.expressions import Expression, create_column
from consentry.planner.analysis.total_expressions import (
    find_partial_operation,
    has_partial_operation,
    has_uniform_cost,
)


def create_decrement(column_type, divisor, cast_name):
    operands = create_column(0, column_type), Expression("constant", column_type, str(divisor))
    quotient = Expression("function", column_type, "//", operands)
    quotient = Expression("function", column_type, "trunc", (quotient,))
    if cast_name:
        quotient = Expression("cast", "TINYINT", cast_name, (quotient,))
    flag = Expression("cast", quotient.type, "CAST", (create_column(1, "BOOLEAN"),))
    return Expression("function", quotient.type, "-", (quotient, flag))


@pytest.mark.parametrize(
    ("column_type", "value", "divisor", "cast_name", "is_total"),
    [
        ("TINYINT", -128, 2, None, True),
        ("BIGINT", -(2**63), 2, None, True),
        ("BIGINT", -(2**63), 1, None, False),
        ("UBIGINT", 0, 2, None, False),
        ("BIGINT", -256, 2, "CAST", False),
        ("BIGINT", -256, 2, "TRY_CAST", False),
    ],
)
def test_decrement_is_total_only_if_it_cannot_fail(
    column_type, value, divisor, cast_name, is_total
):
    expression = create_decrement(column_type, divisor, cast_name)
    assert (find_partial_operation(expression) is None) == is_total
    assert has_partial_operation(expression) != is_total
    quotient_sql = f"trunc('{value}'::{column_type} // {divisor})"
    if cast_name:
        quotient_sql = f"{cast_name}({quotient_sql} AS TINYINT)"
    sql = f"SELECT {quotient_sql} - true::{expression.type}"
    with duckdb.connect() as connection:
        if is_total:
            assert connection.execute(sql).fetchone() == (value // divisor - 1,)
        else:
            with pytest.raises(duckdb.OutOfRangeException):
                connection.execute(sql).fetchone()


@pytest.mark.parametrize("operand_name", ["divisor", "flag"])
def test_constant_that_casts_can_change_is_not_total(operand_name):
    """`true::VARCHAR::BLOB::BIT::INTEGER` is 1953658213, and `2::BOOLEAN::INTEGER` is 1."""
    expression = create_decrement("INTEGER", 2, None)
    truncated, flag = expression.children
    (quotient,) = truncated.children
    column, divisor = quotient.children
    if operand_name == "divisor":
        for type_name in ("BOOLEAN", "INTEGER"):
            divisor = Expression("cast", type_name, "CAST", (divisor,))
    else:
        flag = Expression("constant", "BOOLEAN", "true")
        for type_name in ("VARCHAR", "BLOB", "BIT", "INTEGER"):
            flag = Expression("cast", type_name, "CAST", (flag,))
    truncated = replace(truncated, children=(replace(quotient, children=(column, divisor)),))
    changed = replace(expression, children=(truncated, flag))
    assert find_partial_operation(expression) is None
    assert find_partial_operation(changed) == changed
    assert has_partial_operation(changed)


@pytest.mark.parametrize(
    ("column_type", "divisor", "is_total"),
    [("BIGINT", 2, True), ("BIGINT", 1, False), ("UBIGINT", 2, False), ("DOUBLE", 2, False)],
)
def test_truncated_quotient_is_total_only_if_the_integer_is(column_type, divisor, is_total):
    expression = create_decrement(column_type, divisor, None)
    assert (find_partial_operation(expression) is None) == is_total


def test_each_operation_by_itself_still_needs_a_waiver():
    """Release 0.6.0 approved these with a waiver, which has no effect on a safe form."""
    decrement = create_decrement("BIGINT", 2, None)
    truncated, flag = decrement.children
    (quotient,) = truncated.children
    assert has_uniform_cost(decrement)
    for expression in (
        truncated,
        replace(truncated, children=quotient.children[:1]),
        replace(decrement, children=(quotient, flag)),
    ):
        assert find_partial_operation(expression) == expression
        assert not has_uniform_cost(expression)
