"""The values that SQL may read for a parameter, in each type that a rule compares it with.

They follow from the value and from the SQL's types, so the spelling of the rule cannot hide one.
"""

import re
import struct
import uuid
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from decimal import ROUND_HALF_UP, Context, Decimal, InvalidOperation
from math import inf
from typing import Any

from consentry.ir.plan import PlanRequest
from consentry.policy.comparisons import Operand
from consentry.policy.parameter_uses import get_scale, is_used_as_list
from consentry.policy.time_readings import parse_utc_time

BOOLEAN_TEXTS = {"true": ("true", "t", "yes", "y", "1"), "false": ("false", "f", "no", "n", "0")}

_ROUNDING_CONTEXT = Context(prec=39)
_EXPONENT_MAX = 400  # Beyond the range of every SQL type
_FLOAT_FORMATS = {"FLOAT": "f", "DOUBLE": "d"}
_FLOAT_DIGIT_COUNT_MAX = 17
_BLOB_ESCAPE_PATTERN = re.compile(r"\\x([0-9a-fA-F]{2})")
_ESCAPED_BYTE_PATTERN = re.compile(r"""[^ -~]|[\\'"]""")


def list_typed_readings(
    value: Any, compared: Operand, computation: PlanRequest, name: str, sql_types: Collection[str]
) -> list[Any]:
    """Return other readings of the `value` of `$name`, which a rule tests against `compared`.

    `sql_types` are those to which the binder converts the parameter.
    """
    if not compared.kinds:
        return []
    converter = _Converter(compared, sql_types)
    if isinstance(value, list):
        item_readings = [converter.list_readings(item) for item in value]
        return [
            [
                others[index % len(others)] if others else item
                for item, others in zip(value, item_readings, strict=True)
            ]
            for index in range(max(map(len, item_readings), default=0))
        ]
    readings = converter.list_readings(value)
    if isinstance(value, str) and is_used_as_list(computation, name):
        # `IN $name` selects each substring of a text.
        readings += [item for item in compared.literals if str(item) in value and item != value]
    return readings


def parse_number(text: str) -> Decimal | None:
    """Return the number that SQL reads from `text`. A UUID counts as a number."""
    with suppress(ValueError):
        return Decimal(int(text, 0))  # DuckDB reads 0x2A and 0b101010 too
    with suppress(InvalidOperation):
        return number if (number := Decimal(text)).is_finite() else None
    with suppress(ValueError):
        return Decimal(uuid.UUID(text).int)
    return None


def round_number(number: Decimal, scale: int, mode: str = ROUND_HALF_UP) -> Decimal:
    """Return `number` with `scale` decimal places, or unchanged if the cast would fail."""
    with suppress(InvalidOperation):
        return number.quantize(Decimal(1).scaleb(-scale), mode, _ROUNDING_CONTEXT)
    return number


def to_cel_number(number: Decimal) -> int | float:
    return int(number) if number.copy_abs() < 2**63 and number == int(number) else float(number)


class _Converter:
    def __init__(self, compared: Operand, sql_types: Collection[str]) -> None:
        self._compared = compared
        self._sql_types = sql_types
        self._scales = sorted({s for item in sql_types if (s := get_scale(item)) is not None})
        self._float_formats = [code for name, code in _FLOAT_FORMATS.items() if name in sql_types]
        self._literal_keys = set(map(_get_key, compared.literals))
        # By format and rounded value, the literals that a comparison of floats cannot distinguish
        self._float_literals: dict[tuple[str, float], list[Any]] = {}
        self._boolean_literals: dict[bool | None, list[str]] = {}
        self._blob_literals: dict[str, list[str]] = {}
        for literal in compared.literals:
            if isinstance(literal, str):
                self._boolean_literals.setdefault(_parse_boolean(literal), []).append(literal)
                self._blob_literals.setdefault(_normalize_blob(literal), []).append(literal)
            if (number := parse_number(str(literal))) is not None:
                for code in _FLOAT_FORMATS.values():
                    key = code, _round_to_float(number, code)
                    self._float_literals.setdefault(key, []).append(literal)

    def list_readings(self, value: Any) -> list[Any]:
        if value is None or _get_key(value) in self._literal_keys:
            return []
        readings = {_get_key(item): item for item in self._iter_readings(value)}
        if not self._compared.is_computed and not self._compared.parameters:
            # Like `value`, any other reading is unequal to each literal.
            return [item for key, item in readings.items() if key in self._literal_keys]
        return [item for key, item in readings.items() if key != _get_key(value)]

    def _iter_readings(self, value: Any) -> Iterator[Any]:
        kinds, text = self._compared.kinds, str(value).strip()
        if isinstance(value, str):
            yield from self._iter_order_readings(value, parse_utc_time)
            if "UUID" in self._sql_types:
                with suppress(ValueError):
                    yield str(uuid.UUID(text))
            if "BLOB" in self._sql_types and "text" in kinds:
                yield (blob := _normalize_blob(value))
                yield from self._blob_literals.get(blob, [])
        number = Decimal(value) if isinstance(value, bool) else parse_number(text)
        is_converted = "BOOLEAN" in self._sql_types
        if (boolean := _parse_boolean(text)) is not None:
            yield from [boolean] * ("bool" in kinds)
        if number is not None and not isinstance(value, str) and (is_converted or number in (0, 1)):
            boolean = number != 0
        if boolean is not None and is_converted:
            yield from [str(boolean).lower()] * ("text" in kinds)
            yield from [int(boolean)] * ("number" in kinds)
        # A comparison with a number converts the Boolean column instead of the parameter.
        if boolean is not None and (is_converted or not isinstance(value, str)):
            yield from self._boolean_literals.get(boolean, [])
        if number is not None and abs(number.adjusted()) < _EXPONENT_MAX:
            yield from self._iter_number_readings(value, number)

    def _iter_number_readings(self, value: Any, number: Decimal) -> Iterator[Any]:
        kinds, is_text = self._compared.kinds, isinstance(value, str)
        codes = [*self._float_formats, *["d"] * isinstance(value, float)]
        numbers = [_shorten_float(number, code) for code in codes]
        if is_text:  # Text takes the other operand's type. A number is widened instead.
            numbers += [round_number(number, scale) for scale in self._scales]
        else:
            numbers.append(round_number(number, 0) if number == int(number) else number)
        for code in codes:
            yield from self._float_literals.get((code, _round_to_float(number, code)), [])
        if "bool" in kinds:
            yield number != 0
        if "number" in kinds:
            yield from map(to_cel_number, [number, *numbers])
        if "text" in kinds and numbers:
            for text in (f"{item:f}" for item in numbers):
                yield text
                yield from self._iter_order_readings(text, parse_number)

    def _iter_order_readings(self, text: str, parse_text: Callable[[str], Any]) -> Iterator[str]:
        """Yield a neighbour of each bound against which `text` sorts otherwise than its value."""
        if not self._compared.bounds or (value := parse_text(text)) is None:
            return
        for bound in self._compared.bounds:
            if (bound_value := parse_text(bound)) is None:
                continue
            if value > bound_value and text < bound:
                yield f"{bound} "
            elif value < bound_value and text > bound:
                yield f"{bound[:-1]}{chr(ord(bound[-1]) - 1)}~"


def _parse_boolean(text: str) -> bool | None:
    words = (word for word, spellings in BOOLEAN_TEXTS.items() if text.lower() in spellings)
    return next((word == "true" for word in words), None)


def _normalize_blob(text: str) -> str:
    """Return how DuckDB prints the BLOB that it reads from `text`."""
    decoded = _BLOB_ESCAPE_PATTERN.sub(lambda match: chr(int(match[1], 16)), text)
    return _ESCAPED_BYTE_PATTERN.sub(lambda match: rf"\x{ord(match[0]):02X}", decoded)


def _get_key(value: Any) -> tuple[bool, Any]:
    """Unlike Python, CEL distinguishes `true` from 1."""
    return isinstance(value, bool), value


def _round_to_float(number: Decimal, code: str) -> float:
    """`code` is the `struct` format of FLOAT or DOUBLE."""
    with suppress(OverflowError):
        return float(struct.unpack(code, struct.pack(code, float(number)))[0])
    return inf


def _shorten_float(number: Decimal, code: str) -> Decimal:
    """Return the shortest number that is the same float as `number`."""
    rounded = _round_to_float(number, code)
    candidates = (Decimal(f"{rounded:.{count}e}") for count in range(_FLOAT_DIGIT_COUNT_MAX))
    matches = (item for item in candidates if _round_to_float(item, code) == rounded)
    return next(matches) if abs(rounded) < inf else number
