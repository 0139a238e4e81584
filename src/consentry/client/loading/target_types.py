"""Looks up the types that a load's schema or its table gives the columns."""

from collections.abc import Collection
from contextlib import suppress

import duckdb

from consentry.client.loading.column_names import ColumnNames
from consentry.client.loading.options import ColumnMapping
from consentry.contracts.table_rules import UNDETERMINED_TYPE
from consentry.ir.plan import Column
from consentry.model.errors import InvalidRequestError


def resolve_type_ids(
    connection: duckdb.DuckDBPyConnection,
    names: ColumnNames,
    mapping: ColumnMapping,
    table_columns: Collection[Column],
) -> dict[str, str]:
    """Return the type ids by lower-case column name. Two types for one column are an error."""
    declared_types: dict[str, duckdb.sqltypes.DuckDBPyType] = {}
    for spelling, type_name in mapping.schema.items():
        name = names.resolve_name("schema", spelling, mapping.derive).lower()
        with suppress(duckdb.Error, TypeError):  # `Projection` reports an invalid type.
            sql_type = connection.sqltype(type_name)
            if declared_types.setdefault(name, sql_type) != sql_type:
                raise InvalidRequestError(
                    f"schema declares column {name!r} as both {declared_types[name]} and {sql_type}"
                )
    table_types = {
        column.name.lower(): connection.sqltype(column.type)
        for column in table_columns
        if column.type != UNDETERMINED_TYPE
    }
    return {name: sql_type.id for name, sql_type in (table_types | declared_types).items()}
