"""Finds the equality tests of a scan's filter that a key index can answer."""

from collections.abc import Iterable
from functools import lru_cache
from typing import Literal

from msgspec import Struct

from consentry.ir.columns import Column
from consentry.ir.expressions import INTEGER_TYPES, has_exact_equality
from consentry.ir.scans import Comparison, Connective, KeyMatch, Predicate, ScanExpression, ScanSpec


class KeyTest(Struct, frozen=True):
    """Passes at least the rows whose `column` equals one of the keys, cast to its type."""

    column: Column
    keys: ScanExpression | None  # A value or a list. None stands for the scan's join keys
    is_list: bool = True


class KeyConnective(Struct, frozen=True):
    keyword: Literal["AND", "OR"]
    operands: tuple["KeyCondition", ...]


KeyCondition = KeyTest | KeyConnective


@lru_cache(maxsize=256)
def find_key_condition(spec: ScanSpec, uses_join_keys: bool) -> KeyCondition | None:
    """Return a condition that each row which passes the filter of `spec` passes too."""
    operands = [_convert_predicate(term.predicate) for term in spec.terms]
    if uses_join_keys and spec.key_match is not None:
        operands.append(_convert_key_match(spec.key_match))
    return _combine_conditions("AND", operands)


def list_key_tests(condition: KeyCondition | None) -> list[KeyTest]:
    if isinstance(condition, KeyConnective):
        return list(dict.fromkeys(t for item in condition.operands for t in list_key_tests(item)))
    return [condition] if condition else []


def _convert_predicate(predicate: Predicate | None) -> KeyCondition | None:
    match predicate:
        case Connective(keyword, operands):
            return _combine_conditions(keyword, map(_convert_predicate, operands))
        case Comparison(column, "=" | "IN" as operator, value, cast_type):
            key_type = cast_type or column.type
            expected_type = f"{key_type}[]" if operator == "IN" else key_type
            if value.type == expected_type and _is_comparable(column.type, key_type):
                return KeyTest(column, value, operator == "IN")
    return None


def _convert_key_match(match: KeyMatch) -> KeyCondition | None:
    key = match.key
    if match.can_fail or not key.is_column or not _is_comparable(key.type, match.key_type):
        return None
    test = KeyTest(Column(key.columns[0], key.type), None)
    if match.start is not None and match.is_first_hop:
        return _combine_conditions("OR", [test, _convert_predicate(match.start_predicate)])
    return test


def _combine_conditions(
    keyword: Literal["AND", "OR"], conditions: Iterable[KeyCondition | None]
) -> KeyCondition | None:
    """None stands for a condition that any row may pass."""
    operands = list(conditions)
    known = tuple(item for item in operands if item is not None)
    if not known or (keyword == "OR" and len(known) < len(operands)):
        return None
    return known[0] if len(known) == 1 else KeyConnective(keyword, known)


def _is_comparable(column_type: str, key_type: str) -> bool:
    """Return whether a key that equals a value of the column is cast to exactly that value."""
    if column_type == key_type:
        return has_exact_equality(column_type) and column_type != "BOOLEAN"
    # DuckDB compares two 128-bit integers of which one is signed as DOUBLE.
    types = {column_type, key_type}
    return "UHUGEINT" not in types and types.issubset(INTEGER_TYPES)
