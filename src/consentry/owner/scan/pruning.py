"""Decides from a part's footer whether any of its rows can pass a filter, and which terms all pass.

Each predicate is rewritten as two conditions on the minimum and the maximum of its columns. DuckDB
evaluates these, so constants and casts mean what they mean in the scan.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import duckdb
import msgspec

from consentry.ir.columns import Column
from consentry.ir.scans import Comparison, Connective, ConstantTest, NotNull, Predicate
from consentry.model.part_files import PartFile
from consentry.owner.scan.part_statistics import get_row_count, may_have_nulls, read_bounds
from consentry.wire.part_statistics import has_bounds
from consentry.workers import database
from consentry.workers.interface import Scan

_TEST_COUNT_MAX = 64  # Of one filter. Any further comparison decides nothing


class PartMatch(NamedTuple):
    row_count: int
    is_candidate: bool  # If false, no row passes the filter
    proved_terms: frozenset[int]  # The indexes of those of `ScanSpec.terms` that every row passes


class _Conditions(NamedTuple):
    """SQL over one part's bounds. NULL counts as false."""

    some_row: str = "true"  # A row may pass
    every_row: str = "false"  # Every row passes, unless a column of the predicate has a NULL


def match_parts(scan: Scan, values: Mapping[str, Any]) -> list[PartMatch]:
    """Return a match for each part of `scan`. `values` has the parameters, by name."""
    terms, rewriter = scan.spec.terms, _BoundsRewriter()
    conditions = [rewriter.rewrite_predicate(term.predicate) for term in terms]
    provable = {i: item.every_row for i, item in enumerate(conditions) if item.every_row != "false"}
    tests = [_combine_conditions("AND", (item.some_row for item in conditions)), *provable.values()]
    columns = {column.name: column for column in scan.table_columns}

    def create_match(part: PartFile, outcomes: Sequence[bool | None]) -> PartMatch:
        is_candidate, *are_proved = outcomes
        proved_terms = (
            index
            for index, is_proved in zip(provable, are_proved, strict=True)
            if is_candidate and is_proved
            if not any(may_have_nulls(part, columns[n]) for n in terms[index].expression.columns)
        )
        return PartMatch(get_row_count(part), bool(is_candidate), frozenset(proved_terms))

    return list(map(create_match, scan.parts, rewriter.evaluate_tests(tests, scan.parts, values)))


def _combine_conditions(keyword: str, conditions: Iterable[str]) -> str:
    neutral, dominant = ("true", "false") if keyword == "AND" else ("false", "true")
    operands = [item for item in conditions if item != neutral]
    if dominant in operands:
        return dominant
    return f"({f' {keyword} '.join(operands)})" if operands else neutral


class _BoundsRewriter:
    def __init__(self) -> None:
        self._column_indexes: dict[Column, int] = {}
        self._parameters: set[str] = set()
        self._test_count = 0

    def rewrite_predicate(self, predicate: Predicate | None) -> _Conditions:
        match predicate:
            case NotNull():
                return _Conditions(every_row="true")
            case Connective(keyword, operands):
                pairs = zip(*map(self.rewrite_predicate, operands), strict=True)
                return _Conditions(*(_combine_conditions(keyword, items) for items in pairs))
            case Comparison(column) if not has_bounds(column):
                pass
            case Comparison() | ConstantTest() if self._test_count < _TEST_COUNT_MAX:
                self._test_count += 1
                self._parameters.update(predicate.value.parameters)
                if isinstance(predicate, Comparison):
                    return self._rewrite_comparison(predicate)
                return _Conditions(f"({predicate.value.sql})", f"({predicate.value.sql})")
        return _Conditions()

    def evaluate_tests(
        self, tests: Sequence[str], parts: Sequence[PartFile], values: Mapping[str, Any]
    ) -> Sequence[Sequence[bool | None]]:
        """Return the values of `tests` for each part. The first of them is a `some_row`."""
        defaults = [[True, *(test == "true" for test in tests[1:])]] * len(parts)
        if not parts or set(tests) <= {"true", "false"}:
            return defaults
        bounds = read_bounds(parts, list(self._column_indexes))
        casts = ", ".join(
            f"CAST(bounds[{index + 1}][{number}] AS {column.type}) AS {name}_{index}"
            for column, index in self._column_indexes.items()
            for number, name in enumerate(("low", "high"), 1)
        )
        # A condition that was combined with a constant one has lost its use of a parameter.
        uses = "".join(f", ${name}" for name in sorted(self._parameters))
        rows = """SELECT unnest(from_json_strict($__bounds, '[[["VARCHAR"]]]')) AS bounds"""
        sql = f"SELECT {', '.join(tests)} FROM (SELECT {casts or 1}{uses} FROM ({rows}))"
        arguments = {name: values[name] for name in self._parameters}
        arguments["__bounds"] = msgspec.json.encode(bounds).decode()
        try:
            with database.open_cursor() as cursor:
                return cursor.execute(sql, arguments).fetchall()
        except duckdb.Error:  # Such as an overflow in a cast, which the scan may avoid
            return defaults

    def _rewrite_comparison(self, comparison: Comparison) -> _Conditions:
        index = self._column_indexes.setdefault(comparison.column, len(self._column_indexes))
        low, high = f"low_{index}", f"high_{index}"
        if comparison.cast_type is not None:
            low, high = (f"CAST({bound} AS {comparison.cast_type})" for bound in (low, high))
        operator, value = comparison.operator, f"({comparison.value.sql})"
        match operator:
            case "<" | "<=":
                return _Conditions(f"{low} {operator} {value}", f"{high} {operator} {value}")
            case ">" | ">=":
                return _Conditions(f"{high} {operator} {value}", f"{low} {operator} {value}")
            case "=":
                return _Conditions(
                    f"({low} <= {value} AND {high} >= {value})",
                    f"({low} = {value} AND {high} = {value})",
                )
            case "IN":
                is_within = f"lambda item: {low} <= item AND {high} >= item"
                return _Conditions(f"len(list_filter({value}, {is_within})) > 0")
