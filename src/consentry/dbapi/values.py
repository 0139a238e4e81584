"""Chooses the form of the values that SQLAlchemy passes: a list parameter, parameters or literals.

The form depends on each value's own type. SQLAlchemy's literals would convert all items of a list
to the type of its first, which truncates them.
"""

import datetime
import math
import uuid
from collections.abc import Sequence
from copy import copy
from decimal import Decimal
from typing import Any

import numpy
from sqlalchemy import exc, types
from sqlalchemy.sql import operators
from sqlalchemy.sql.expression import BindParameter, Null

from consentry.client.arrays import convert_to_python
from consentry.contracts.parameters import create_parameters
from consentry.model.errors import InvalidContractError
from consentry.model.sql import quote_literal

_DOUBLE_INTEGER_MAX = 2**53
_FLOAT_SCALE_MAX = 24  # Decimals of a float that becomes a DECIMAL: all 17 digits from 1e-8


def convert_value(value: Any) -> Any:
    try:
        return convert_to_python(value)
    except ValueError as error:
        raise exc.CompileError(f"invalid value {value!r}: {error}") from None


def merge_list_items(binary: Any) -> Any:
    """Return `binary` with one expanding parameter, if it has an `IN` list of values with None.

    SQLAlchemy 1.4 gives each item of such a list its own parameter. The result must not be cached.
    """
    clauses = getattr(getattr(binary.right, "element", None), "clauses", ())
    parameters = [item for item in clauses if not isinstance(item, Null)]
    if (
        binary.operator not in (operators.in_op, operators.not_in_op)
        or not 0 < len(parameters) < len(clauses)
        or not all(isinstance(item, BindParameter) and item.unique for item in parameters)
        or any(item.required for item in parameters)
    ):
        return binary
    items = [None if isinstance(item, Null) else item.effective_value for item in clauses]
    merged = copy(binary)
    merged.right = BindParameter(None, items, parameters[0].type, unique=True, expanding=True)
    merged.right.expand_op = binary.operator
    return merged


def convert_items(values: Sequence[Any], operand_type: Any, *, is_field: bool = False) -> list[Any]:
    """Return the items of an `IN` list, such that DuckDB's common type for them changes none.

    `is_field`: the items are one field of the list's tuples.
    """
    items = list(map(convert_value, values))
    has_text = {isinstance(item, str) for item in items if item is not None}
    if len(has_text) > 1 and isinstance(operand_type, types.String | types.NullType):
        raise exc.CompileError("an IN list must not mix text with other types")
    numbers = [convert_float(item) if isinstance(item, float) else item for item in items]
    has_double = any(isinstance(item, float) for item in numbers)
    if not has_double:
        return numbers
    if isinstance(operand_type, types.REAL) and is_field:  # A tuple would compare text as text.
        return [round_to_float32(item) if _is_finite_number(item) else item for item in items]
    if isinstance(operand_type, types.REAL):  # Text takes the operand's type, FLOAT or DOUBLE.
        return [str(item) if _is_finite_number(item) else item for item in items]
    if isinstance(operand_type, types.Float):
        return items
    is_exact = isinstance(operand_type, types.Integer | types.DECIMAL)
    if any(
        isinstance(item, Decimal) or (isinstance(item, int) and abs(item) >= _DOUBLE_INTEGER_MAX)
        for item in (numbers if is_exact else items)
    ):
        return [Decimal(str(item)) if isinstance(item, float) else item for item in numbers]
    return items


def _is_finite_number(value: Any) -> bool:
    return type(value) in (int, float, Decimal) and math.isfinite(value)


def round_to_float32(value: Any) -> float:
    """A value beyond the range of FLOAT stays as it is, and so matches no FLOAT."""
    with numpy.errstate(over="ignore", under="ignore"):
        rounded = float(numpy.float32(value))
    return rounded if rounded and math.isfinite(rounded) else float(value)


def convert_float(value: float) -> int | Decimal | float:
    """Return an integer or a decimal with the digits of `value`, unless it is too large or small.

    Those adapt to a FLOAT or BIGINT operand, whereas a DOUBLE would convert the operand.
    """
    if not math.isfinite(value) or abs(value) >= 2**63:
        return value
    if value.is_integer():
        return int(value)
    number = Decimal(str(value))
    return number if -int(number.as_tuple().exponent) <= _FLOAT_SCALE_MAX else value


def is_parameter(value: Any) -> bool:
    try:
        create_parameters({"value": value})
    except InvalidContractError:
        return False
    return True


def is_list_parameter(items: list[Any], operand_type: Any) -> bool:
    """Return whether `x IN $items` means `x IN (...)`. It ignores NULL, and converts no text."""
    is_decimal = isinstance(operand_type, types.Numeric) and not isinstance(
        operand_type, types.Float
    )
    return (
        # With a list, DuckDB rounds decimals whose common type would exceed 38 digits.
        not (is_decimal or any(isinstance(item, Decimal) for item in items))
        and all(item is not None for item in items)
        and (
            isinstance(operand_type, types.NullType)
            or isinstance(items[0], str) == isinstance(operand_type, types.String)
        )
        and is_parameter(items)
    )


def format_literal(value: Any) -> str:
    """Return the SQL of `value`, with the type that it has as a parameter."""
    match value:
        case None:
            return "NULL"
        case bool():
            return str(value).lower()
        case int() if -(2**127) <= value < 2**127:
            return str(int(value))
        case uuid.UUID():
            return quote_literal(str(value))
        case bytes():
            return "CAST('" + "".join(f"\\x{byte:02X}" for byte in value) + "' AS BLOB)"
        case datetime.time():
            return f"CAST('{value.isoformat()}' AS {'TIMETZ' if value.tzinfo else 'TIME'})"
        case datetime.timedelta() if not getattr(value, "nanoseconds", 0):
            microseconds = value.seconds * 1_000_000 + value.microseconds
            return f"CAST('{value.days} days {microseconds} microseconds' AS INTERVAL)"
        case list():
            return f"[{', '.join(map(format_literal, value))}]"
    try:
        (parameter,) = create_parameters({"value": value})
    except InvalidContractError as error:
        raise exc.CompileError(f"invalid value {value!r}: {error}") from None
    if isinstance(value, str):
        return quote_literal(value)
    text = parameter.value.strip('"')
    if isinstance(value, Decimal) and "." in f"{value:f}" and len(f"{value:f}") <= 38:
        return f"{value:f}"  # With an exponent or over 38 digits, the literal would be a DOUBLE.
    if isinstance(value, float):
        return text if "e" in text else f"{text}e0"
    return f"CAST('{text}' AS {parameter.type})"
