"""Parameter values in Python, in a contract, and in a JSON document.

A value gets the type that DuckDB's Python client gives it, so that a statement binds as it would
in a single database.
"""

import datetime
import math
import re
from collections.abc import Callable, Mapping
from decimal import Decimal, InvalidOperation
from functools import cache
from types import GenericAlias
from typing import Any

import msgspec

from consentry.ir.plan import Parameter
from consentry.model.conversion import SUBMICROSECOND_PATTERN, describe_value
from consentry.model.documents import VALUE_COUNT_MAX, reraise_as
from consentry.model.errors import InvalidContractError
from consentry.model.text import convert_to_text

PARAMETER_COUNT_MAX = 256

_NULL_TYPE = '"NULL"'
_DECIMAL_WIDTH_MAX = 38
_NANOSECOND_HINT = "pass it as text, and write $name::TIMESTAMP_NS"
PARAMETER_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,62}")
# JSON has no such types, so a document writes their values as `{"date": "2027-01-31"}`.
_TAG_PARSERS: dict[str, Callable[[str], Any]] = {
    "decimal": Decimal,
    "date": datetime.date.fromisoformat,
    "timestamp": datetime.datetime.fromisoformat,
}
_PYTHON_TYPES: dict[str, Any] = {
    _NULL_TYPE: type(None),
    "BOOLEAN": bool,
    "INTEGER": int,
    "BIGINT": int,
    "DOUBLE": float,
    "DECIMAL": Decimal,
    "VARCHAR": str,
    "DATE": datetime.date,
    "TIMESTAMP": datetime.datetime,
    "TIMESTAMP WITH TIME ZONE": datetime.datetime,
}


def create_parameters(values: Mapping[str, Any]) -> tuple[Parameter, ...]:
    """Return the canonical parameters for Python `values`, sorted by name."""
    if len(values) > PARAMETER_COUNT_MAX:
        raise InvalidContractError(
            f"parameters: {len(values)} parameters exceed the limit of {PARAMETER_COUNT_MAX}"
        )
    item_count = sum(len(value) for value in values.values() if isinstance(value, list | tuple))
    if item_count > VALUE_COUNT_MAX:
        raise InvalidContractError(
            f"parameters: {item_count:,} list items exceed the limit of {VALUE_COUNT_MAX:,}"
        )
    parameters: dict[str, Parameter] = {}
    for name in sorted(values):
        if not PARAMETER_NAME.fullmatch(name):
            raise InvalidContractError(
                f"parameters: invalid name {describe_value(name)}; expected a letter followed by "
                "up to 62 letters, digits or underscores"
            )
        if name.lower() in parameters:
            raise InvalidContractError(
                f"parameters: {name!r} and {parameters[name.lower()].name!r} differ only in case"
            )
        with reraise_as(InvalidContractError, f"parameters.{name}"):
            parameters[name.lower()] = _create_parameter(name, values[name])
    return tuple(parameters.values())


def are_canonical(parameters: tuple[Parameter, ...]) -> bool:
    """Return whether `create_parameters` gives `parameters`, in this release or an earlier one."""
    expected = create_parameters({item.name: get_python_value(item) for item in parameters})
    return parameters in (expected, tuple(map(_add_integer_digit, expected)))


def _add_integer_digit(parameter: Parameter) -> Parameter:
    """In the stored contracts of releases up to 0.4.0, 0.25 is a DECIMAL(3,2)."""
    type_name = re.sub(r"\((\d+),\1\)", lambda m: f"({int(m[1]) + 1},{m[1]})", parameter.type)
    return msgspec.structs.replace(parameter, type=type_name)


def get_python_value(parameter: Parameter) -> Any:
    """Return the value to bind for `parameter`."""
    type_name = parameter.type.removesuffix("[]").partition("(")[0]
    try:
        return _get_decoder(type_name, parameter.type.endswith("[]")).decode(parameter.value)
    except (KeyError, msgspec.DecodeError):
        raise InvalidContractError(
            f"parameter {describe_value(parameter.name)}: {describe_value(parameter.value)} "
            f"is not a value of type {describe_value(parameter.type)}"
        ) from None


def add_type_tags(value: Any) -> Any:
    """Return `value` in a form that keeps its type in JSON."""
    match value:
        case list() | tuple():
            return [add_type_tags(item) for item in value]
        case Decimal():
            return {"decimal": str(value)}
        case datetime.datetime():
            return {"timestamp": value.isoformat()}
        case datetime.date():
            return {"date": value.isoformat()}
    return value


def resolve_type_tags(value: Any) -> Any:
    """Invert `add_type_tags`."""
    if isinstance(value, list | tuple):
        return [resolve_type_tags(item) for item in value]
    if not isinstance(value, Mapping):
        return value
    if len(value) != 1 or (tag := next(iter(value))) not in _TAG_PARSERS:
        raise InvalidContractError(
            f"a mapping must have exactly one of the keys {', '.join(_TAG_PARSERS)}"
        )
    if tag == "timestamp" and SUBMICROSECOND_PATTERN.search(str(value[tag])):
        raise InvalidContractError(
            f"{describe_value(value[tag])} has nanoseconds; {_NANOSECOND_HINT}"
        )
    try:
        return _TAG_PARSERS[tag](str(value[tag]))
    except (ValueError, InvalidOperation):
        raise InvalidContractError(f"invalid {tag} {describe_value(value[tag])}") from None


@cache
def _get_decoder(type_name: str, is_list: bool) -> msgspec.json.Decoder[Any]:
    item_type = _PYTHON_TYPES[type_name]
    return msgspec.json.Decoder(GenericAlias(list, item_type | None) if is_list else item_type)


def _create_parameter(name: str, value: Any) -> Parameter:
    is_list = isinstance(value, list | tuple)
    items = [_normalize_scalar(item) for item in (value if is_list else [value])]
    types = {type(item) for item in items if item is not None}
    if types == {int, float}:
        if any(isinstance(item, int) and float(item) != item for item in items):
            raise InvalidContractError("the list has an integer that a float cannot represent")
        items = [None if item is None else float(item) for item in items]
    elif Decimal in types and types <= {int, float, Decimal}:
        items = [None if item is None else _normalize_scalar(Decimal(str(item))) for item in items]
    elif len(types) > 1:
        type_names = " and ".join(sorted(item_type.__name__ for item_type in types))
        raise InvalidContractError(f"the items of a list must have one type, got {type_names}")
    sql_type = _get_sql_type([item for item in items if item is not None])
    encoded = msgspec.json.encode(items if is_list else items[0]).decode()
    return Parameter(name, f"{sql_type}[]" if is_list else sql_type, encoded)


def _normalize_scalar(value: Any) -> Any:
    match value:
        case None | bool():
            return value
        case str():
            if "\0" in value:
                raise InvalidContractError("text must not contain a NUL character")
            return convert_to_text(value)
        case int():
            if not -(2**63) <= value < 2**63:
                raise InvalidContractError(
                    f"{describe_value(value)} is outside the 64-bit integer range; quote it if it "
                    'is an identifier, or write {decimal: "..."}'
                )
            return int(value)
        case float() if math.isfinite(value):
            return float(value)
        case Decimal() if value.is_finite():
            _get_decimal_type([value])  # Bounds the exponent before the value is written out
            return Decimal(f"{Decimal(value):f}")
        case float() | Decimal():
            raise InvalidContractError(f"expected a finite number, got {value}")
        case datetime.datetime():
            if getattr(value, "nanosecond", 0):  # A pandas.Timestamp
                raise InvalidContractError(f"{value} has nanoseconds; {_NANOSECOND_HINT}")
            timestamp = datetime.datetime.combine(value.date(), value.time())
            if (offset := value.utcoffset()) is None:
                return timestamp
            try:
                return (timestamp - offset).replace(tzinfo=datetime.UTC)
            except OverflowError:
                raise InvalidContractError(f"{value} is out of range in UTC") from None
        case datetime.date():
            return value
    raise InvalidContractError(
        f"unsupported type {type(value).__name__}; expected an integer, float, decimal, string, "
        "boolean, date, timestamp, null or a flat list of these"
    )


def _get_sql_type(items: list[Any]) -> str:
    """Return the narrowest type of `items`, which are non-null and of one Python type."""
    match items[0] if items else None:
        case None:
            return _NULL_TYPE
        case bool():
            return "BOOLEAN"
        case int():
            return "INTEGER" if all(-(2**31) <= item < 2**31 for item in items) else "BIGINT"
        case float():
            return "DOUBLE"
        case Decimal():
            return _get_decimal_type(items)
        case datetime.datetime():
            if len({item.tzinfo for item in items}) > 1:
                raise InvalidContractError("the list has timestamps with and without a time zone")
            return "TIMESTAMP WITH TIME ZONE" if items[0].tzinfo else "TIMESTAMP"
        case datetime.date():
            return "DATE"
    return "VARCHAR"


def _get_decimal_type(items: list[Decimal]) -> str:
    scale = max(0, *(-int(item.as_tuple().exponent) for item in items))
    # DuckDB counts the zero before the point in 0.05, but not in 0.25.
    width = scale + max(item.adjusted() + 1 if item.adjusted() >= -1 else 1 for item in items)
    if width > _DECIMAL_WIDTH_MAX:
        raise InvalidContractError(
            f"a decimal of {width} digits exceeds the limit of {_DECIMAL_WIDTH_MAX}"
        )
    return f"DECIMAL({width},{scale})"
