"""Writes a `ScanSpec` as DuckDB SQL."""

from collections.abc import Iterable, Sequence

from consentry.ir.scans import (
    JOIN_KEYS_RELATION,
    OUTPUT_RELATION,
    SOURCE_RELATION,
    Distinct,
    KeyMatch,
    KeyRange,
    KeySet,
    Limit,
    Output,
    ScanSpec,
    Term,
)
from consentry.model.sql import quote_identifier


def format_scan(spec: ScanSpec, source: str = SOURCE_RELATION) -> str:
    """Return a query over the relation `source`, with exactly the parameters `spec.parameters`."""
    items = ", ".join(map(_format_output, spec.outputs))
    sql = f"SELECT {items} FROM {source}{format_where_clause(spec.terms, spec.key_match)}"
    if spec.is_aggregated:
        numbered = enumerate(spec.outputs, 1)
        sql += _format_grouping(str(number) for number, item in numbered if not item.is_aggregate)
    return format_truncation(spec, format_reduction(spec, sql))


def format_row_count(terms: Sequence[Term], source: str = SOURCE_RELATION) -> str:
    return f"SELECT count(*) FROM {source}{format_where_clause(terms)}"


def format_where_clause(terms: Sequence[Term], key_match: KeyMatch | None = None) -> str:
    """Return the clause after a space, or "" if every row passes."""
    conditions = [_format_key_match(key_match)] if key_match else []
    conditions += (f"({term.expression.sql})" for term in terms if term.is_inferred)
    if stated := [(term.expression.sql, term.can_fail) for term in terms if not term.is_inferred]:
        conditions.append(format_conjunction(stated))
    return f" WHERE {' AND '.join(conditions)}" if conditions else ""


def format_conjunction(terms: Sequence[tuple[str, bool]]) -> str:
    """`terms` holds the SQL of each term, and whether it can fail.

    DuckDB reorders conjuncts, so a term that can fail is guarded by the others in a CASE.
    """
    total = [f"({sql})" for sql, can_fail in terms if not can_fail]
    failing = [f"({sql})" for sql, can_fail in terms if can_fail]
    if not failing or len(terms) == 1:
        return " AND ".join(total + failing)
    guards = " ".join(f"WHEN {sql} IS NOT TRUE THEN false" for sql in [*total, *failing[:-1]])
    return " AND ".join([*total, f"CASE {guards} ELSE {failing[-1]} END"])


def format_reduction(spec: ScanSpec, sql: str) -> str:
    """Apply `spec.reduction` to the query `sql`, which has the columns of `spec.outputs`."""
    source = f"({sql}) AS {OUTPUT_RELATION}"
    names = {item.column.name: quote_identifier(item.column.name) for item in spec.outputs}
    match spec.reduction:
        case None:
            return sql
        case Distinct(keys, minimum_columns):
            items = ", ".join(
                f"min({OUTPUT_RELATION}.{item}) AS {item}" if name in minimum_columns else item
                for name, item in names.items()
            )
            return f"SELECT {items} FROM {source}{_format_grouping(key.sql for key in keys)}"
        case Limit(count, sort_keys):
            # Ties are broken, so that each scan of the same rows keeps the same ones.
            order = f" ORDER BY {', '.join([*(key.sql for key in sort_keys), *names.values()])}"
            return f"SELECT * FROM {source}{order if sort_keys else ''} LIMIT {count.sql}"
        case KeySet(key, count_max):
            return format_distinct_keys(key.sql, source, count_max)
        case KeyRange(key):
            items = f"min({key.sql}) AS low, max({key.sql}) AS high"
            return f"SELECT {items} FROM {source}{_format_grouping(())}"


def format_truncation(spec: ScanSpec, sql: str) -> str:
    """Apply each `time_unit` to the query `sql`, which has `spec.columns`."""
    items = ", ".join(
        # Truncating the earliest TIMESTAMP would overflow.
        f"coalesce(TRY(date_trunc('{output.time_unit}', {name})), {name}) AS {name}"
        for output in spec.outputs
        if output.time_unit and not isinstance(spec.reduction, KeySet | KeyRange)
        for name in [quote_identifier(output.column.name)]
    )
    return f"SELECT * REPLACE ({items}) FROM ({sql})" if items else sql


def format_distinct_keys(key_sql: str, source: str, count_max: int | None) -> str:
    sql = f"SELECT DISTINCT {key_sql} AS key FROM {source} WHERE ({key_sql}) IS NOT NULL"
    return sql if count_max is None else f"{sql} LIMIT {count_max}"


def _format_output(output: Output) -> str:
    name = quote_identifier(output.column.name)
    return name if output.expression is None else f"{output.expression.sql} AS {name}"


def _format_grouping(keys: Iterable[str]) -> str:
    """Without keys, an owner that has no rows must not contribute a group."""
    return f" GROUP BY {key_list}" if (key_list := ", ".join(keys)) else " HAVING count(*) > 0"


def _format_key_match(match: KeyMatch) -> str:
    # The key is computed for every row, including those that the query would have dropped first.
    key = match.key.sql if match.key.is_column else f"TRY({match.key.sql})"
    sql = f"{key} IN (SELECT {JOIN_KEYS_RELATION}.key FROM {JOIN_KEYS_RELATION})"
    if match.can_fail:
        sql = f"({sql} OR TRY(({match.key.sql}) IS NULL) IS NULL)"
    if match.start is None:
        return sql
    start = f"({match.start.sql})"
    return f"({sql} OR {start})" if match.is_first_hop else f"{sql} AND {start} IS NOT TRUE"
