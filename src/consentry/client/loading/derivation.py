"""Adds the columns that a load derives by SQL expressions to its source."""

from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import partial

import duckdb

from consentry.client.loading.column_names import ColumnNames
from consentry.client.loading.derived_text import adapt_derived_text
from consentry.client.loading.derived_times import (
    LOCAL_TIME_SUFFIX,
    check_local_results,
    substitute_local_times,
)
from consentry.client.loading.options import ColumnMapping
from consentry.client.loading.projection import Projection
from consentry.client.loading.source import Source
from consentry.client.loading.time_zones import check_time_zone
from consentry.columnar.expressions import (
    describe_error,
    format_expression,
    list_parsed_names,
    parse_column_type,
    parse_expression,
)
from consentry.ir.plan import Column
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_identifier, quote_literal

_DERIVED_VIEW = "derived"


def derive_columns(
    connection: duckdb.DuckDBPyConnection,
    source: Source,
    mapping: ColumnMapping,
    table_columns: Collection[Column],
    type_ids: Mapping[str, str],
) -> tuple[Source, ColumnMapping]:
    """Return `source` with the derived columns, and the mapping that remains to be applied.

    An expression reads converted values. A derived column replaces the source's of that name, and
    the type that `mapping` or the table has for the name applies to the result. A declared VARCHAR
    applies to the source's text too, unless the replacing expression casts it or accepts no text.
    """
    column_names = ColumnNames(source, mapping.rename)
    names, header_cells = column_names.names, column_names.header_cells
    resolve_name = partial(column_names.resolve_name, derived_names=mapping.derive)
    mapping = replace(
        mapping,
        columns=[resolve_name("columns", name) for name in mapping.columns],
        schema={resolve_name("schema", name): item for name, item in mapping.schema.items()},
    )
    expressions = {name.lower(): sql for name, sql in mapping.derive.items()}
    if len(expressions) < len(mapping.derive):
        raise InvalidRequestError("derive names a column twice (case is ignored)")
    read_names_by_column = {
        name: parse_expression(connection, f"derive {name!r}", sql)
        for name, sql in expressions.items()
    }
    if not connection.execute(f"SELECT 1 FROM {source.view} LIMIT 1").fetchall():
        # Without values, the inputs have no types to bind to. The table has the result's type.
        for column in table_columns:
            name = column.name.lower()
            if name in expressions and all(_is_among(n, names) for n in read_names_by_column[name]):
                expressions[name] = f"CAST(NULL AS {parse_column_type(connection, column)})"
                read_names_by_column[name] = set()
    read_names = set().union(*read_names_by_column.values())
    input_names = [name for name in names if name.lower() in read_names]
    input_schema = {
        name: sql_type
        for name, sql_type in mapping.schema.items()
        if _is_among(name, input_names) and not _is_among(name, expressions)
    }
    types = {name.lower(): sql_type for name, sql_type in mapping.schema.items()}
    text_names = read_names & {
        name
        for index, name in enumerate(map(str.lower, names))
        if index in source.text_indexes
        and name in expressions
        and _is_text_type(connection, types.get(name))
    }
    for name, sql in expressions.items():  # A cast of text would ignore date and number options.
        text_names -= {name} & list_parsed_names(connection, sql)
    if mapping.time_zone is not None:
        check_time_zone(connection, mapping.time_zone)
        connection.execute(f"SET SESSION TimeZone = {quote_literal(mapping.time_zone)}")
    inputs = None
    while True:
        if input_names:
            schema = input_schema | dict.fromkeys(text_names, "VARCHAR")
            inputs = Projection(
                connection,
                replace(source, valueless_indexes=frozenset()),
                replace(mapping, columns=input_names, schema=schema),
                [column for column in table_columns if column.name.lower() not in expressions],
            )
            source = replace(source, check_inputs=inputs.check_values)
        relation = _format_relation(source, inputs)
        if (failure := _find_binding_failure(connection, relation, expressions)) is None:
            break
        name, cause = failure
        if name not in text_names:
            known_names = ", ".join(map(quote_identifier, names))
            raise InvalidRequestError(
                f"derive {name!r}: {cause}. The data has the columns {known_names}"
            )
        text_names.remove(name)
    if mapping.time_zone is not None and inputs is not None:
        expressions = substitute_local_times(
            connection,
            relation,
            expressions,
            type_ids,
            inputs.list_local_time_names(),
            mapping.time_zone,
        )
        name_sets = (parse_expression(connection, "derive", sql) for sql in expressions.values())
        inputs.select_expressions(set().union(*name_sets), LOCAL_TIME_SUFFIX)
        relation = _format_relation(source, inputs)

    values = [f'"#{index}"' for index in range(len(names))]
    indexes = {name.lower(): index for index, name in enumerate(names)}
    try:
        if mapping.time_zone is not None:
            check_local_results(connection, relation, expressions, type_ids, mapping.time_zone)
        for name in mapping.derive:
            sql = expressions[name.lower()]
            type_id = type_ids.get(name.lower()) if name.lower() in types else None
            value = adapt_derived_text(connection, source, relation, name, sql, type_id)
            index = indexes.get(name.lower(), len(names))
            names[index : index + 1], values[index : index + 1] = [name], [value]
            header_cells[index : index + 1] = [name]
    except duckdb.Error:
        source.check_inputs()
        raise
    aliased_values = ", ".join(f"{value} AS c{index}" for index, value in enumerate(values))
    connection.execute(f"CREATE VIEW {_DERIVED_VIEW} AS SELECT {aliased_values} FROM {relation}")
    kept_indexes = {index for name, index in indexes.items() if name not in expressions}
    derived_source = replace(
        source,
        view=_DERIVED_VIEW,
        names=names,
        header_cells=header_cells,
        text_indexes=source.text_indexes & kept_indexes,
        decimal_indexes=source.decimal_indexes & kept_indexes,
        json_number_indexes=source.json_number_indexes & kept_indexes,
        decimal_lengths={
            i: item for i, item in source.decimal_lengths.items() if i in kept_indexes
        },
        valueless_indexes=source.valueless_indexes & kept_indexes,
        non_date_indexes=source.non_date_indexes & kept_indexes,
        ambiguous_date_indexes=source.ambiguous_date_indexes & kept_indexes,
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


def _format_relation(source: Source, inputs: Projection | None) -> str:
    """Return SQL for the unconverted columns of `source`, named by index, and for `inputs`."""
    selections = [f'c{index} AS "#{index}"' for index in range(len(source.names))]
    selections += inputs.list_expressions() if inputs else []
    return f"(SELECT {', '.join(selections)} FROM {source.view})"


def _find_binding_failure(
    connection: duckdb.DuckDBPyConnection, relation: str, expressions: Mapping[str, str]
) -> tuple[str, str] | None:
    """Return the name and the error of the first expression that is invalid over `relation`."""
    for name, sql in expressions.items():
        try:
            # A filter admits neither an aggregate nor UNNEST, which would change the row count.
            connection.sql(f"FROM {relation} WHERE {format_expression(sql)} IS NULL")
        except duckdb.Error as error:
            return name, describe_error(error).partition(" Candidate bindings")[0]
    return None


def _is_text_type(connection: duckdb.DuckDBPyConnection, type_name: str | None) -> bool:
    try:
        return type_name is not None and str(connection.sqltype(type_name)) == "VARCHAR"
    except (duckdb.Error, TypeError):  # `Projection` reports an invalid type.
        return False


def _is_among(name: str, names: Collection[str]) -> bool:
    return name.lower() in map(str.lower, names)
