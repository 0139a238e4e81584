"""Adds the columns that a load derives by SQL expressions to its source."""

from collections.abc import Collection
from dataclasses import replace

import duckdb

from consentry.client.loading.options import ColumnMapping
from consentry.client.loading.projection import Projection, apply_renames
from consentry.client.loading.source import Source, normalize_header
from consentry.model.errors import InvalidRequestError
from consentry.model.expressions import describe_error, format_expression, parse_expression
from consentry.model.plan import Column
from consentry.model.sql import quote_identifier

_DERIVED_VIEW = "derived"


def derive_columns(
    connection: duckdb.DuckDBPyConnection,
    source: Source,
    mapping: ColumnMapping,
    table_columns: Collection[Column],
) -> tuple[Source, ColumnMapping]:
    """Return `source` with the derived columns, and the mapping that remains to be applied.

    An expression reads converted values. A derived column replaces the source's of that name, and
    the type that `mapping` or the table has for the name applies to the result.
    """
    names = apply_renames(source.names, mapping)
    expressions = {name.lower(): sql for name, sql in mapping.derive.items()}
    if len(expressions) < len(mapping.derive):
        raise InvalidRequestError("derive names a column twice (case is ignored)")
    read_names = set().union(
        *(
            parse_expression(connection, f"derive {name!r}", sql)
            for name, sql in expressions.items()
        )
    )
    input_names = [name for name in names if name.lower() in read_names]
    input_schema = {
        name: sql_type
        for name, sql_type in mapping.schema.items()
        if _is_among(name, input_names) and not _is_among(name, expressions)
    }
    selections = [f'c{index} AS "#{index}"' for index in range(len(names))]
    if input_names:
        inputs = Projection(
            connection,
            source,
            replace(mapping, columns=input_names, schema=input_schema),
            [column for column in table_columns if column.name.lower() not in expressions],
        )
        selections += inputs.list_expressions()
        source = replace(source, check_inputs=inputs.check_values)
    relation = f"(SELECT {', '.join(selections)} FROM {source.view})"
    for name, sql in expressions.items():
        try:
            # A filter admits neither an aggregate nor UNNEST, which would change the row count.
            connection.sql(f"FROM {relation} WHERE {format_expression(sql)} IS NULL")
        except duckdb.Error as error:
            known_names = ", ".join(map(quote_identifier, names))
            cause = describe_error(error).partition(" Candidate bindings")[0]
            raise InvalidRequestError(
                f"derive {name!r}: {cause}. The data has the columns {known_names}"
            ) from None

    values = [f'"#{index}"' for index in range(len(names))]
    indexes = {name.lower(): index for index, name in enumerate(names)}
    for name, sql in mapping.derive.items():
        index = indexes.get(name.lower(), len(names))
        names[index : index + 1], values[index : index + 1] = [name], [format_expression(sql)]
    aliased_values = ", ".join(f"{value} AS c{index}" for index, value in enumerate(values))
    connection.execute(f"CREATE VIEW {_DERIVED_VIEW} AS SELECT {aliased_values} FROM {relation}")
    kept_indexes = {index for name, index in indexes.items() if name not in expressions}
    derived_source = replace(
        source,
        view=_DERIVED_VIEW,
        names=names,
        text_indexes=source.text_indexes & kept_indexes,
        decimal_indexes=source.decimal_indexes & kept_indexes,
        problems={i: problem for i, problem in source.problems.items() if i in kept_indexes},
    )
    columns = list(mapping.columns)
    if columns:
        columns += [name for name in mapping.derive if not _is_among(name, columns)]
    schema = {
        name: sql_type
        for name, sql_type in mapping.schema.items()
        if name not in input_schema or not columns or _is_among(name, columns)
    }
    return derived_source, replace(mapping, rename={}, columns=columns, schema=schema, derive={})


def _is_among(name: str, names: Collection[str]) -> bool:
    return normalize_header(name) in map(normalize_header, names)
