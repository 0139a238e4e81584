"""Decides whether a value's type can change what approved SQL delivers.

`balance // $band` keeps the fraction for a float, and `card = $number` matches adjacent integers
for a large one. A kind is a SQL type without its width.
"""

import datetime
from collections.abc import Callable, Collection, Mapping
from decimal import Decimal
from math import inf, nextafter
from typing import Any

from consentry.contracts.parameters import create_parameters, get_python_value
from consentry.ir.expressions import NULL_TYPE
from consentry.ir.plan import FLOAT_DEPENDENCE, Parameter, PlanRequest
from consentry.policy.parameter_uses import (
    is_only_compared,
    is_only_compared_or_multiplied,
    may_copy_type,
    may_divide_integers,
)
from consentry.wire.contract import Contract
from consentry.wire.parameter_limits import ParameterLimits

_NUMBER_KINDS = ("INTEGER", "DECIMAL", "DOUBLE")
_EXACT_FLOAT_LIMIT = 2**53  # From here on, several integers equal one float.


def keeps_default_kind(
    computation: PlanRequest, parameter: Parameter, default: Parameter, limits: ParameterLimits
) -> bool:
    """P1: return whether the SQL treats `parameter` like the `default` that was approved."""
    if may_copy_type(computation, parameter.name):
        return _get_item_type(parameter) == _get_item_type(default)
    if limits == ParameterLimits() and not _may_change_precision(computation, parameter):
        return True
    return _get_kind(parameter) == _get_kind(default) or _is_kind_irrelevant(computation, parameter)


def keeps_limit_kind(
    computation: PlanRequest, parameter: Parameter, limits: ParameterLimits
) -> bool:
    """P1: like `keeps_default_kind` for a template, where only `limits` can state a kind."""
    if limits == ParameterLimits():
        return True
    if may_copy_type(computation, parameter.name):
        has_text_values = limits.values is not None and _get_kind(parameter) == "VARCHAR"
        return has_text_values or (limits.has_integer_kind and _get_kind(parameter) == "INTEGER")
    if limits.has_integer_kind and _get_kind(parameter) in ("DECIMAL", "DOUBLE"):
        return _is_kind_irrelevant(computation, parameter)
    return not _has_inexact_float(parameter)


def may_evade_integer_test(
    computation: PlanRequest,
    parameter: Parameter,
    conversions: Collection[str],
    passes_test: Callable[[float], bool],
) -> bool:
    """P1: return whether `parameter` may deliver more than an integer that CEL finds equal.

    `passes_test` returns whether the rule has the same result for another value of `parameter`.
    """
    if FLOAT_DEPENDENCE in conversions:
        # No integer can replace the rate in `cents * $rate`: journal/limits/fractional-factors.md
        # A test that passes an adjacent fraction gains nothing from reviewing the whole float.
        value = get_python_value(parameter)
        allows_fraction = isinstance(value, float) and (
            not value.is_integer() or any(passes_test(nextafter(value, x)) for x in (-inf, inf))
        )
        is_harmless = is_only_compared_or_multiplied if allows_fraction else is_only_compared
        if not is_harmless(computation, parameter.name):
            return True
    return _get_kind(parameter) in ("DECIMAL", "DOUBLE") and (
        may_copy_type(computation, parameter.name) or _may_change_precision(computation, parameter)
    )


def convert_run_values(parent: Contract, values: Mapping[str, Any]) -> dict[str, Any]:
    """Convert those of `values` that `keeps_default_kind` would refuse, such as 2 for 2.0."""
    limits = parent.standing.run_parameters if parent.standing else {}
    defaults = {item.name: item for item in parent.parameters}
    return dict(values) | {
        item.name: convert_to_default_kind(get_python_value(item), defaults[item.name])
        for item in create_parameters(values)
        if not keeps_default_kind(parent.computation, item, defaults[item.name], limits[item.name])
    }


def convert_to_default_kind(value: Any, default: Parameter) -> Any:
    """Return `value` in the kind of `default`, with each item converted only if that is exact."""
    if isinstance(value, list):
        return [convert_to_default_kind(item, default) for item in value]
    kind = _get_kind(default)
    if type(value) is datetime.date and kind == "TIMESTAMP":
        return datetime.datetime.combine(value, datetime.time())
    if type(value) not in (int, float, Decimal) or kind not in _NUMBER_KINDS:
        return value
    if abs(number := Decimal(str(value))) >= _EXACT_FLOAT_LIMIT and isinstance(value, float):
        return value
    converted = {"INTEGER": int, "DECIMAL": Decimal, "DOUBLE": float}[kind](number)
    return converted if Decimal(str(converted)) == number else value


def _is_kind_irrelevant(computation: PlanRequest, parameter: Parameter) -> bool:
    if _get_kind(parameter) == NULL_TYPE:  # `is_within_limits` decides on null and empty lists.
        return True
    return is_only_compared(computation, parameter.name) and not _has_inexact_float(parameter)


def _may_change_precision(computation: PlanRequest, parameter: Parameter) -> bool:
    return may_divide_integers(computation, parameter.name) or _has_inexact_float(parameter)


def _has_inexact_float(parameter: Parameter) -> bool:
    value = get_python_value(parameter)
    items = value if isinstance(value, list) else [value]
    return any(isinstance(item, float) and abs(item) >= _EXACT_FLOAT_LIMIT for item in items)


def _get_item_type(parameter: Parameter) -> str:
    return parameter.type.removesuffix("[]").replace("BIGINT", "INTEGER")


def _get_kind(parameter: Parameter) -> str:
    return _get_item_type(parameter).partition("(")[0]
