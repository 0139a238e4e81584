"""Finds the few rows of a lookup first, so that the scan decodes only the pages that hold them.

DuckDB does that by itself for a condition on one column. For `payer = $id OR payee = $id` it
decodes every column of every row, and then filters. The scan still applies its own filter.
"""

from collections.abc import Mapping
from typing import Any

import duckdb
from msgspec.structs import replace

from consentry.ir.scan_sql import format_where_clause
from consentry.ir.scans import ScanSpec, list_parameters
from consentry.owner.scan.sources import format_source, list_read_columns, open_source
from consentry.workers import database
from consentry.workers.interface import Scan
from consentry.workers.part_file_system import format_relation

_ROW_INDEX_COLUMN = "file_row_number"
_PART_INDEX_COLUMN = "file_index"  # DuckDB's name
# With more matches, the second pass would decode most pages.
_MATCH_COUNT_PER_PART_MAX = 32


def format_lookup_source(scan: Scan, values: Mapping[str, Any]) -> str | None:
    """Return a query for the rows that pass the row filter, or None to scan all rows."""
    names = {column.name.lower() for column in scan.table_columns}
    if (
        not (scan.is_selective and scan.parts and _is_lookup(scan.spec))
        or not names.isdisjoint((_PART_INDEX_COLUMN, _ROW_INDEX_COLUMN))  # They would hide DuckDB's
        or (matches := _find_matches(scan, values)) is None
    ):
        return None
    columns = list_read_columns(scan)
    queries = (
        f"SELECT {database.format_casts(columns)} "
        f"FROM {format_relation([scan.parts[part_index]], columns, [_ROW_INDEX_COLUMN])} "
        f"WHERE {_ROW_INDEX_COLUMN} IN ({', '.join(map(str, row_indexes))})"
        for part_index, row_indexes in sorted(matches.items())
    )
    return " UNION ALL ".join(queries) or format_source((), columns)


def _is_lookup(spec: ScanSpec) -> bool:
    return any(term.is_disjunction and len(term.expression.columns) > 1 for term in spec.terms)


def _find_matches(scan: Scan, values: Mapping[str, Any]) -> dict[int, list[int]] | None:
    """Return row indexes by part index. Stop and return None as soon as there are too many."""
    indexes = f"{_PART_INDEX_COLUMN}, {_ROW_INDEX_COLUMN}"
    columns = list_read_columns(scan)
    casts = database.format_casts(columns)
    relation = format_relation(scan.parts, columns, [_PART_INDEX_COLUMN, _ROW_INDEX_COLUMN])
    rows_sql = f"SELECT {casts}, {indexes} FROM {relation}"
    limit = _MATCH_COUNT_PER_PART_MAX * len(scan.parts)
    terms = scan.spec.terms
    try:
        with open_source(replace(scan, join_keys=None), rows_sql) as (cursor, source):
            sql = f"SELECT {indexes} FROM {source}{format_where_clause(terms)} LIMIT {limit}"
            reader = database.open_scan_reader(cursor, sql, values, list_parameters(terms))
            table = reader.read_all()
    except (duckdb.Error, OSError):  # Such as a cast of a row that the scan's other filters drop
        return None
    matches: dict[int, list[int]] = {}
    for part_index, row_index in zip(table[0].to_pylist(), table[1].to_pylist(), strict=True):
        matches.setdefault(part_index, []).append(row_index)
    return matches if table.num_rows < limit else None
