"""Chooses how DuckDB writes a part. Only the client and workers import this module."""

import duckdb

from consentry.contracts.table_rules import PART_FORMAT_SQL, ROW_GROUP_SIZE
from consentry.model.sql import quote_identifier


def choose_part_options(
    cursor: duckdb.DuckDBPyConnection, sql: str, row_group_size: int = ROW_GROUP_SIZE
) -> str:
    """Return the options of COPY for the rows of the query `sql`, which this may evaluate."""
    options = f"{PART_FORMAT_SQL}, ROW_GROUP_SIZE {row_group_size}"
    # In a dictionary, DuckDB 2.0.1 gives every NaN the sign of the first.
    return options + (", DICTIONARY_SIZE_LIMIT 0" if _has_negative_nan(cursor, sql) else "")


def _has_negative_nan(cursor: duckdb.DuckDBPyConnection, sql: str) -> bool:
    conditions = [
        f"(isnan({column}) AND signbit({column}))"
        if type_name in ("FLOAT", "DOUBLE")
        else f"contains({column}::VARCHAR, '-nan')"
        for name, type_name, *_ in cursor.execute(f"DESCRIBE {sql}").fetchall()
        if "FLOAT" in type_name or "DOUBLE" in type_name
        for column in [quote_identifier(name)]
    ]
    query = f"SELECT bool_or({' OR '.join(conditions)}) FROM ({sql})"
    return bool(conditions and cursor.execute(query).fetchall()[0][0])
