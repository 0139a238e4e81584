"""Chooses the form of the values that SQLAlchemy passes: a list parameter, parameters or literals.

The form depends on each value's own type. SQLAlchemy's literals would convert all items of a list
to the type of its first, which truncates them.
"""

import datetime
import uuid
from collections.abc import Sequence
from decimal import Decimal
from typing import Any

from sqlalchemy import exc, types

from consentry.client.arrays import convert_to_python
from consentry.contracts.parameters import create_parameters
from consentry.model.errors import InvalidContractError
from consentry.model.sql import quote_literal

_DOUBLE_INTEGER_MAX = 2**53


def convert_value(value: Any) -> Any:
    try:
        return convert_to_python(value)
    except ValueError as error:
        raise exc.CompileError(f"invalid value {value!r}: {error}") from None


def convert_items(values: Sequence[Any], operand_type: Any) -> list[Any]:
    """Return the items of an `IN` list, such that DuckDB's common type for them changes none."""
    items = list(map(convert_value, values))
    has_text = {isinstance(item, str) for item in items if item is not None}
    if len(has_text) > 1 and isinstance(operand_type, types.String | types.NullType):
        raise exc.CompileError("an IN list must not mix text with other types")
    if any(
        isinstance(item, Decimal) or (isinstance(item, int) and abs(item) >= _DOUBLE_INTEGER_MAX)
        for item in items
    ):
        return [Decimal(str(item)) if isinstance(item, float) else item for item in items]
    return items


def is_parameter(value: Any) -> bool:
    try:
        create_parameters({"value": value})
    except InvalidContractError:
        return False
    return True


def is_list_parameter(items: list[Any], operand_type: Any) -> bool:
    """Return whether `x IN $items` means `x IN (...)`. It ignores NULL, and converts no text."""
    return (
        all(item is not None for item in items)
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
    return f"CAST('{text}' AS {parameter.type})"
