"""Compares a `uuid.UUID` by its value, since a text column may spell it in several ways."""

from copy import copy
from typing import Any

from sqlalchemy import cast, types
from sqlalchemy.sql import operators
from sqlalchemy.sql.expression import BindParameter, CollectionAggregate, Function

from consentry.dbapi.arithmetic import get_storage_type

_OPERATORS = (
    *(operators.eq, operators.ne, operators.lt, operators.le, operators.gt, operators.ge),
    *(operators.in_op, operators.not_in_op),
    *(operators.is_distinct_from, operators.is_not_distinct_from),
)


def cast_operand(binary: Any) -> Any:
    """Return `binary` with one operand cast to UUID, if the other one is a UUID parameter."""
    if binary.operator not in _OPERATORS:
        return binary
    for name, other in (("left", binary.right), ("right", binary.left)):
        operand = getattr(binary, name)
        if (
            isinstance(other, BindParameter)
            and not isinstance(operand, BindParameter)
            and not _is_quantifier(operand)
            and getattr(get_storage_type(other.type), "native_uuid", False)
            and (name == "left" or binary.operator not in (operators.in_op, operators.not_in_op))
        ):
            adapted = copy(binary)
            setattr(adapted, name, cast(operand, types.Uuid()))
            return adapted
    return binary


def _is_quantifier(operand: Any) -> bool:
    """Return whether `operand` is `ANY (...)` or `ALL (...)`, which is invalid inside a cast."""
    if isinstance(operand, Function):
        return operand.name.lower() in ("any", "all", "some")
    return isinstance(operand, CollectionAggregate)
