"""Chooses the form of the values that SQLAlchemy passes: a list parameter, parameters or literals.

The form depends on each value's own type. SQLAlchemy's literals would convert all items of a list
to the type of its first, which truncates them.
"""

import datetime
import uuid
from collections.abc import Sequence
from copy import copy
from decimal import Decimal
from typing import Any

from sqlalchemy import exc, types
from sqlalchemy.sql import operators
from sqlalchemy.sql.expression import BindParameter, Null

from consentry.client.arrays import convert_to_python
from consentry.contracts.parameters import create_parameters
from consentry.model.errors import InvalidContractError
from consentry.model.sql import quote_literal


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


def convert_items(values: Sequence[Any], operand_type: Any) -> list[Any]:
    """Return the items of an `IN` list as Python values."""
    items = list(map(convert_value, values))
    has_text = {isinstance(item, str) for item in items if item is not None}
    if len(has_text) > 1 and isinstance(operand_type, types.String | types.NullType):
        raise exc.CompileError("an IN list must not mix text with other types")
    return items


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
