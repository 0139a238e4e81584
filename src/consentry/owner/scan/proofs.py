"""Finds the terms of a row filter that every row of a part passes, by its bounds and NULL counts.

A comparison with a constant holds for all values of a column if it holds for the lowest and the
highest. DuckDB evaluates that, so constants and casts mean what they mean in the scan.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import duckdb

from consentry.dialect.database import Json, SqlError, parse_statements
from consentry.dialect.syntax import format_expression, iter_conjuncts, iter_nodes
from consentry.ir.plan import Column
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier
from consentry.owner.scan.pruning import (
    BoundsRewriter,
    evaluate_on_bounds,
    get_bounds,
    get_part_aggregates,
)
from consentry.workers.interface import Scan

_OPERATORS = {
    "COMPARE_EQUAL": "=",
    "COMPARE_LESSTHAN": "<",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
}


@dataclass(frozen=True, slots=True)
class PartProof:
    row_count: int
    unproved_terms: tuple[str, ...]  # As SQL. If there is none, every row passes the filter


@dataclass(frozen=True, slots=True)
class _Term:
    sql: str
    condition: str  # On the list `bounds`: whether each non-NULL value of `columns` passes
    columns: tuple[Column, ...]


def prove_filter(count_sql: str, scan: Scan, values: Mapping[str, Any]) -> list[PartProof]:
    """Return a proof for each part of `scan`. `count_sql` has the form of a `Fragment`'s."""
    terms, bounded_columns = _parse_terms(count_sql, scan.table_columns)
    bounds = get_bounds(scan.parts, bounded_columns)
    outcomes: Sequence[Sequence[bool | None]] = [[t.condition == "true" for t in terms]] * len(
        bounds
    )
    if bounded_columns and bounds:
        conditions = ", ".join(term.condition for term in terms)
        outcomes = evaluate_on_bounds(f"[{conditions}]", bounds, values) or outcomes
    proofs = []
    for part, (count_text, *_), outcome in zip(scan.parts, bounds, outcomes, strict=True):
        unproved = (
            term.sql
            for term, holds in zip(terms, outcome, strict=True)
            if not (holds and all(_count_values(part, item) == count_text for item in term.columns))
        )
        proofs.append(PartProof(int(count_text or 0), tuple(unproved)))
    return proofs


def _count_values(part: PartFile, column: Column) -> str | None:
    """DuckDB reads the count from the footer if the column has no NULL."""
    value = f"CAST({quote_identifier(column.name)} AS {column.type})"
    try:
        return get_part_aggregates([part], [f"count({value})"], (column,))[0][0]
    except duckdb.ConversionException:  # The scan may not read the row that fails
        return None


@lru_cache(maxsize=256)
def _parse_terms(
    count_sql: str, table_columns: tuple[Column, ...]
) -> tuple[list[_Term], tuple[Column, ...]]:
    rewriter, terms = BoundsRewriter(table_columns), []
    try:
        (query,) = parse_statements(count_sql)
        for node in iter_conjuncts(query["where_clause"]):
            names = {
                tuple(item["column_names"]) for item in iter_nodes(node) if "column_names" in item
            }
            columns = tuple(column for column in table_columns if (column.name,) in names)
            condition = _format_condition(rewriter, node) if columns else None
            terms.append(_Term(format_expression(node), condition or "false", columns))
    except (SqlError, ValueError, RecursionError):
        return [_Term(count_sql, "false", ())], ()
    return terms, tuple(rewriter.bounded_columns)


def _format_condition(rewriter: BoundsRewriter, node: Json) -> str | None:
    kind = node["type"]
    if kind == "OPERATOR_IS_NOT_NULL" and node["children"][0]["class"] == "COLUMN_REF":
        return "true"
    if (operator := _OPERATORS.get(kind)) is not None:
        template = f"{{low}} {operator} {{constant}} AND {{high}} {operator} {{constant}}"
        mirrored = f"{{constant}} {operator} {{low}} AND {{constant}} {operator} {{high}}"
        left, right = node["left"], node["right"]
        return rewriter.compare(template, left, right) or rewriter.compare(mirrored, right, left)
    if kind == "COMPARE_BETWEEN":
        lower = rewriter.compare("{low} >= {constant}", node["input"], node["lower"])
        upper = rewriter.compare("{high} <= {constant}", node["input"], node["upper"])
        return lower and upper and f"({lower} AND {upper})"
    return None
