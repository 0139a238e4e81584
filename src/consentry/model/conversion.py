"""Converts a loaded document to a Struct, with errors that name the field and suggest a fix."""

import datetime
import difflib
import re
from collections.abc import Collection, Mapping
from decimal import Decimal
from functools import cache
from itertools import islice
from typing import Any, TypeVar, cast

from msgspec import Struct, inspect

from consentry.model.documents import JsonNumber, PlainScalar
from consentry.model.errors import InvalidRequestError
from consentry.model.text import convert_to_text

StructT = TypeVar("StructT", bound=Struct)

_LISTED_NAME_COUNT_MAX = 30
_NULLS = frozenset(("", "~", "null", "Null", "NULL"))
_BOOLEANS = {"true": True, "false": False}
# A Boolean field cannot hold text or a number, so these spellings are unambiguous there.
_FLAGS = _BOOLEANS | {"yes": True, "no": False, "on": True, "off": False, "1": True, "0": False}
# A leading zero or plus sign marks an identifier, such as an account or telephone number.
_DIGITS = r"(?:0|[1-9][0-9]{0,63}(?:_[0-9]{3}){0,21})"
_INTEGER = re.compile(rf"-?{_DIGITS}")
_FLOAT = re.compile(rf"-?(?:{_DIGITS}(?:\.[0-9]*)?|\.[0-9]+)(?:[eE][-+]?[0-9]{{1,3}})?")
_DATE = re.compile(r"[0-9]{4}-[0-9]{2}-[0-9]{2}")
SUBMICROSECOND_PATTERN = re.compile(r"[.,][0-9]{6}0*[1-9]")  # `datetime` would drop these digits
_TIMESTAMP = re.compile(rf"{_DATE.pattern}[T ][0-9]{{2}}:[0-9:.]+(?:Z|[-+][0-9:]+)?")

_get_type_info = cache(inspect.type_info)


def convert_document(document: object, struct_type: type[StructT]) -> StructT:
    return cast("StructT", _convert_value(document, _get_type_info(struct_type), path=""))


def parse_flag(value: object) -> bool | None:
    """Return the Boolean that `value` spells, if any."""
    if isinstance(value, int):
        return {0: False, 1: True}.get(value)
    return _FLAGS.get(value.lower()) if isinstance(value, str) else None


def suggest_name(name: str, candidates: Collection[str]) -> str:
    """Return the end of an error message about `name`, which is not one of `candidates`."""
    if matches := difflib.get_close_matches(name[:80].lower(), candidates, n=1):
        return f"did you mean {matches[0]!r}?"
    if not candidates:
        return "there are none"
    ellipsis = ", ..." if len(candidates) > _LISTED_NAME_COUNT_MAX else ""
    return f"expected one of: {', '.join(islice(candidates, _LISTED_NAME_COUNT_MAX))}{ellipsis}"


def describe_value(value: object) -> str:
    """Return a short, printable form of `value` for an error message."""
    if isinstance(value, Mapping):
        return "a mapping"
    if isinstance(value, list | tuple):
        return "a list"
    if _is_null(value):
        return "nothing"
    if isinstance(value, int) and value.bit_length() > 128:
        return f"an integer of {value.bit_length()} bits"
    text = repr(value)
    return text if len(text) <= 80 else f"{text[:77]}..."


def _is_null(value: object) -> bool:
    return value is None or (isinstance(value, PlainScalar) and value in _NULLS)


def _create_error(path: str, message: str) -> InvalidRequestError:
    return InvalidRequestError(f"{path}: {message}" if path else message)


def _create_type_error(path: str, expected: str, value: object) -> InvalidRequestError:
    return _create_error(path, f"expected {expected}, got {describe_value(value)}")


def _convert_value(value: Any, info: inspect.Type, path: str) -> Any:
    match info:
        case inspect.StrType():
            return _convert_text(value, path)
        case inspect.IntType():
            return _convert_integer(value, path)
        case inspect.BoolType():
            if (flag := parse_flag(value)) is None:
                raise _create_type_error(path, "true or false", value)
            return flag
        case inspect.FloatType():
            number = _infer_type(value, path)
            if type(number) not in (int, float, Decimal):
                raise _create_type_error(path, "a number", value)
            return float(Decimal(number))
        case inspect.VarTupleType():
            if not isinstance(value, list | tuple):
                if _is_null(value) or isinstance(value, Mapping):
                    raise _create_type_error(path, "a list", value)
                value = [value]
            return tuple(
                _convert_value(item, info.item_type, f"{path}[{index}]")
                for index, item in enumerate(value)
            )
        case inspect.StructType():
            return _convert_struct(value, info, path)
        case inspect.UnionType():  # `X | None`
            return None if _is_null(value) else _convert_value(value, info.types[0], path)
        case inspect.DictType():
            return {
                key: _convert_value(item, info.value_type, f"{path}.{key[:80]}")
                for key, item in _check_mapping(value, path).items()
            }
        case inspect.LiteralType():
            text = _convert_text(value, path)
            if text not in info.values:
                suggestion = suggest_name(text, cast("tuple[str, ...]", info.values))
                raise _create_error(path, f"unknown value {describe_value(text)}; {suggestion}")
            return text
        case _:
            return _infer_type(value, path)


def _check_mapping(value: object, path: str) -> Mapping[str, Any]:
    if not isinstance(value, Mapping):
        raise _create_type_error(path, "a mapping of fields", value)
    for key in value:
        if not isinstance(key, str):
            raise _create_type_error(path, "text as a key", key)
    return value


def _convert_struct(value: object, info: inspect.StructType, path: str) -> Struct:
    if isinstance(value, info.cls):
        return value
    fields = {field.name: field for field in info.fields}
    arguments = {}
    for name, item in _check_mapping(value, path).items():
        if name not in fields:
            suggestion = suggest_name(name, fields)
            raise _create_error(path, f"unknown field {describe_value(name)}; {suggestion}")
        if not _is_null(item):
            field_path = f"{path}.{name}" if path else name
            arguments[name] = _convert_value(item, fields[name].type, field_path)
    for field in info.fields:
        if field.required and field.name not in arguments:
            raise _create_error(path, f"missing required field {field.name!r}")
    return info.cls(**arguments)


def _convert_text(value: object, path: str) -> str:
    if isinstance(value, str) and not _is_null(value):
        return convert_to_text(value)
    # Another YAML loader has already resolved scalars such as `when: true` in a dict.
    if isinstance(value, int) and value.bit_length() <= 128:
        return str(value if isinstance(value, bool) else int(value)).lower()
    raise _create_type_error(path, "text", value)


def _convert_integer(value: object, path: str) -> int:
    number = _infer_type(value, path)
    if isinstance(number, float) and number.is_integer():
        number = int(number)
    if type(number) is not int:
        raise _create_type_error(path, "an integer", value)
    return number


def _infer_type(value: object, path: str) -> Any:
    """Resolve the unquoted scalars in a value whose field has no fixed type."""
    if isinstance(value, PlainScalar):
        try:
            return _parse_scalar(str(value))
        except ValueError as error:
            raise _create_error(
                path, f"invalid date or time {describe_value(value)} ({error}); quote it for text"
            ) from None
    if isinstance(value, JsonNumber):
        return _parse_fraction(str(value))
    if not isinstance(value, list | tuple):
        return value
    items = [_infer_type(item, path) for item in value]
    if any(isinstance(item, str) for item in items):
        # In `[0123, 4567]`, both are account numbers.
        return [
            str(source) if isinstance(source, PlainScalar) and item is not None else item
            for source, item in zip(value, items, strict=True)
        ]
    return items


def _parse_scalar(text: str) -> object:
    if text in _NULLS:
        return None
    if text.lower() in _BOOLEANS:
        return _BOOLEANS[text.lower()]
    if _INTEGER.fullmatch(text):
        return int(text)
    if _FLOAT.fullmatch(text):
        return _parse_fraction(text)
    if _DATE.fullmatch(text):
        return datetime.date.fromisoformat(text)
    if _TIMESTAMP.fullmatch(text) and not SUBMICROSECOND_PATTERN.search(text):
        return datetime.datetime.fromisoformat(text)
    return text


def _parse_fraction(text: str) -> float | Decimal:
    is_float_exact = Decimal(repr(float(text))) == Decimal(text)
    return float(text) if is_float_exact else Decimal(text)
