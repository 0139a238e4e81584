"""Excludes the parts that cannot hold any of the first rows of `ORDER BY column LIMIT count`.

It counts the rows of the leading parts that pass the filter, and sort before the bounds of all
other parts. Key indexes only suggest how many parts to count.
"""

from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Any

from msgspec.structs import replace

from consentry.ir.scan_sql import format_where_clause
from consentry.ir.scans import Limit, ScanExpression, Term
from consentry.model.part_files import PartFile
from consentry.model.sql import quote_identifier, quote_literal
from consentry.owner.scan.lookups import open_indexed_source
from consentry.owner.scan.part_statistics import may_have_nulls, read_bounds
from consentry.wire.part_statistics import has_bounds
from consentry.workers import database
from consentry.workers.interface import Scan

_STATEMENT_COUNT_MAX = 3
_COUNTED_SHARE_MAX = 1 / 3  # Of the candidate rows. The scan reads the counted parts again


def find_leading_parts(
    scan: Scan, candidate_counts: Mapping[int, int], values: Mapping[str, Any]
) -> set[int] | None:
    """Return the indexes of the parts to scan, or None for all.

    `candidate_counts` has, by part index, an upper bound of the rows that pass the filter.
    """
    limit, indexes = scan.spec.reduction, [i for i, count in candidate_counts.items() if count]
    if not isinstance(limit, Limit) or (order := limit.leading_order) is None or len(indexes) < 3:
        return None
    column, parts = order.column, [scan.parts[index] for index in indexes]
    if not has_bounds(column) or (
        order.has_nulls_first and any(may_have_nulls(part, column) for part in parts)
    ):
        return None
    # Each part's first value in the order. A part without one has only rows that sort last.
    first_values = {
        index: value
        for index, [bounds] in zip(indexes, read_bounds(parts, [column]), strict=True)
        if (value := bounds.high if order.is_descending else bounds.low) is not None
    }
    is_temporal = column.type.startswith(("DATE", "TIMESTAMP"))
    # The order of texts differs for a few times, which only makes the count fall short.
    pending = sorted(
        first_values,
        key=lambda index: first_values[index] if is_temporal else Decimal(first_values[index]),
        reverse=order.is_descending,
    )
    missing_count, leading = _evaluate_count(limit.count, values), set[int]()
    budget = _COUNTED_SHARE_MAX * sum(candidate_counts.values())
    for _ in range(_STATEMENT_COUNT_MAX):
        step, step_count = [], 0
        while pending and step_count <= missing_count:
            step.append(pending.pop(0))
            step_count += candidate_counts[step[-1]]
        if (budget := budget - step_count) < 0 or not pending:
            break
        texts = ", ".join(quote_literal(first_values[index]) for index in pending)
        operator, function = (">", "list_max") if order.is_descending else ("<", "list_min")
        sql = f"{quote_identifier(column.name)} {operator} {function}([{texts}]::{column.type}[])"
        term = Term(ScanExpression(sql, "BOOLEAN", (column.name,)), sql, is_inferred=True)
        row_count = _count_rows(scan, [scan.parts[i] for i in step], term, missing_count, values)
        leading.update(step)
        if (missing_count := missing_count - row_count) <= 0:
            return leading
        if not row_count:
            break
    return None


def _evaluate_count(count: ScanExpression, values: Mapping[str, Any]) -> float:
    with database.open_cursor() as cursor:
        arguments = {name: values[name] for name in count.parameters} or None
        [(result,)] = cursor.execute(f"SELECT {count.sql}", arguments).fetchall()
    return float("inf") if result is None or result <= 0 else int(result)


def _count_rows(
    scan: Scan, parts: Sequence[PartFile], term: Term, count_max: float, values: Mapping[str, Any]
) -> int:
    spec = replace(scan.spec, outputs=(), reduction=None, terms=(*scan.spec.terms, term))
    where_clause = format_where_clause(spec.terms, spec.key_match)
    scan = replace(scan, spec=spec, parts=tuple(parts))
    with open_indexed_source(scan, values) as (cursor, source):
        sql = f"SELECT count(*) FROM (SELECT 1 FROM {source}{where_clause} LIMIT {count_max})"
        table = database.open_scan_reader(cursor, sql, values, spec.parameters).read_all()
    return int(table[0][0].as_py())
