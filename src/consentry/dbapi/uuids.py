"""Compares a `uuid.UUID` by its value, since a text column may spell it in several ways."""

from copy import copy
from typing import Any

from sqlalchemy import cast, types
from sqlalchemy.sql import operators
from sqlalchemy.sql.expression import BindParameter

from consentry.dbapi.arithmetic import get_storage_type

_OPERATORS = (
    *(operators.eq, operators.ne, operators.lt, operators.le, operators.gt, operators.ge),
    *(operators.in_op, operators.not_in_op),
    *(operators.is_distinct_from, operators.is_not_distinct_from),
)

COLSPECS: dict[Any, Any] = {}

if hasattr(types, "Uuid"):  # SQLAlchemy 1.4 lacks it.

    class HyphenatedUuid(types.Uuid[Any]):
        """`Uuid` omits the hyphens, which only `native_uuid=False` asks for."""

        def bind_processor(self, dialect: Any) -> Any:
            if not self.native_uuid:
                return super().bind_processor(dialect)
            return lambda value: None if value is None else str(value)

    COLSPECS[types.Uuid] = HyphenatedUuid


def cast_operand(binary: Any) -> Any:
    """Return `binary` with its left operand cast to UUID, if its right one is a UUID parameter."""
    if (
        binary.operator not in _OPERATORS
        or isinstance(binary.left, BindParameter)
        or not isinstance(binary.right, BindParameter)
        or not getattr(get_storage_type(binary.right.type), "native_uuid", False)
    ):
        return binary
    adapted = copy(binary)
    adapted.left = cast(binary.left, types.Uuid())
    return adapted
