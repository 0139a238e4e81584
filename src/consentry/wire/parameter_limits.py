"""The limits on the value of one parameter, in a template or a standing contract."""

import datetime
import math
import re
from contextlib import suppress
from decimal import Decimal
from typing import Any

from msgspec import Struct

from consentry.model.conversion import describe_value
from consentry.model.errors import InvalidRequestError

# Forms that Python and DuckDB read as the same point in time, whichever type DuckDB casts them to.
_TIME_TEXT = re.compile(r"\d{4}-\d\d-\d\d(?:[T ]\d\d:\d\d:\d\d(?:\.\d{1,6})?(?:Z|\+00:00)?)?")


class ParameterLimits(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """`min`, `max` and `values` apply to each item of a list. Times are stored as ISO 8601 text."""

    min: Any = None
    max: Any = None
    values: Any = None  # A list
    max_items: int | None = None

    @property
    def has_integer_kind(self) -> bool:
        """Whether the limits have an `int`, and no fraction. `{min: 0.0}` is no integer limit."""
        items = self.min, self.max, *(self.values or ())
        has_fraction = any(isinstance(item, float) and not item.is_integer() for item in items)
        return int in map(type, items) and not has_fraction

    def allows_value(
        self,
        value: Any,
        *,
        is_used_as_list: bool = False,
        is_converted_to_text: bool = False,
        is_only_searched: bool = True,
    ) -> bool:
        items = value if isinstance(value, list) else [value]
        # Text can hold any number of items, since `name IN $text` tests for a substring.
        if self.max_items is not None and (isinstance(value, str) or len(items) > self.max_items):
            return False
        changes_items = (is_used_as_list and isinstance(value, str)) or (
            isinstance(value, list) and (is_converted_to_text or not (value or is_only_searched))
        )
        if changes_items and self != ParameterLimits():
            return False
        return all(map(self._allows_item, items))

    def is_within(self, other: "ParameterLimits") -> bool:
        """Return whether `other` provably allows every value that these limits allow."""
        if other.max_items is not None and (self.max_items or math.inf) > other.max_items:
            return False
        if other.has_integer_kind and not self.has_integer_kind and self.values != []:
            return False
        if self.values is not None:
            return all(map(other._allows_item, self.values))
        bounds = ((other.min, self.min), (other.max, self.max))
        return other.values is None and all(
            outer is None or other._allows_item(inner) for outer, inner in bounds
        )

    def describe_values(self) -> str:
        terms = [
            *([] if self.values is None else [f"only {', '.join(map(repr, self.values))}"]),
            *([] if self.min is None else [f"at least {self.min}"]),
            *([] if self.max is None else [f"at most {self.max}"]),
            *([] if self.max_items is None else [f"up to {self.max_items:,} items"]),
        ]
        return " and ".join(terms) or "any value"

    def _allows_item(self, item: Any) -> bool:
        key = _get_sort_key(item)
        if self.values is not None and not any(_is_equal(item, allowed) for allowed in self.values):
            return False
        return (self.min is None or _is_ordered(_get_sort_key(self.min), key)) and (
            self.max is None or _is_ordered(key, _get_sort_key(self.max))
        )


def normalize_limits(path: str, limits: ParameterLimits) -> ParameterLimits:
    """Validate `limits`, and return them with values that survive JSON and MessagePack."""
    if limits.max_items is not None and not 1 <= limits.max_items < 2**63:
        raise InvalidRequestError(
            f"{path}.max_items: expected an integer from 1 to {2**63 - 1:,}, "
            f"got {describe_value(limits.max_items)}"
        )
    minimum = _normalize_bound(f"{path}.min", limits.min)
    maximum = _normalize_bound(f"{path}.max", limits.max)
    if None not in (minimum, maximum) and not _is_ordered(*map(_get_sort_key, (minimum, maximum))):
        raise InvalidRequestError(f"{path}: no value lies between {minimum} and {maximum}")
    values = limits.values
    if values is not None:
        items = values if isinstance(values, list) else [values]
        values = [_normalize_value(f"{path}.values", item) for item in items]
    return ParameterLimits(minimum, maximum, values, limits.max_items)


def _normalize_bound(path: str, bound: Any) -> Any:
    if bound is None:
        return None
    value = _normalize_value(path, bound)
    if _get_sort_key(value) is None:
        raise InvalidRequestError(
            f"{path}: expected a number, date or UTC timestamp, got {describe_value(bound)}"
        )
    return value


def _normalize_value(path: str, value: Any) -> Any:
    match value:
        case str():
            return value
        case int() if -(2**63) <= value < 2**63:
            return value
        case float() if math.isfinite(value):
            return value
        case Decimal() if value.is_finite() and Decimal(repr(float(value))) == value:
            return float(value)
        case datetime.date():
            return value.isoformat()
    raise InvalidRequestError(
        f"{path}: expected text, a Boolean, a 64-bit number or a date, got {describe_value(value)}"
    )


def _get_sort_key(value: Any) -> Decimal | datetime.datetime | None:
    """Return None for a value that is neither a number nor a time."""
    if isinstance(value, datetime.date):
        value = value.isoformat()
    if isinstance(value, str) and _TIME_TEXT.fullmatch(value):
        with suppress(ValueError):
            return datetime.datetime.fromisoformat(value).replace(tzinfo=None)
    is_number = isinstance(value, int | float | Decimal) and not isinstance(value, bool)
    return Decimal(str(value)) if is_number else None


def _is_ordered(lower: Any, upper: Any) -> bool:
    return lower is not None and type(lower) is type(upper) and bool(lower <= upper)


def _is_equal(value: Any, allowed: Any) -> bool:
    if isinstance(value, str | bool):
        return type(value) is type(allowed) and bool(value == allowed)
    return value is not None and _get_sort_key(value) == _get_sort_key(allowed) is not None
