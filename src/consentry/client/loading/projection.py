"""Maps a source's columns to the table's names and types. No value is rounded or dropped."""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NoReturn

import duckdb
from duckdb.sqltypes import DuckDBPyType

from consentry.client.loading.column_names import ColumnNames
from consentry.client.loading.date_columns import DATE_NAME_PATTERN, is_date_name
from consentry.client.loading.exact_casts import (
    INTEGER_TYPE_IDS,
    LOSSY_TYPE_PATTERN,
    NESTED_TYPE_IDS,
    NUMBER_TYPE_IDS,
    cast_exactly,
    format_text_test,
)
from consentry.client.loading.ignored_options import ColumnCheck, iter_column_checks
from consentry.client.loading.nested_column import NestedColumn, is_nested_text
from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.loading.source import Source
from consentry.client.loading.text_column import (
    DATE_TYPE_IDS,
    SERIAL_HINT,
    Conversion,
    TextColumn,
    compute_profiles,
)
from consentry.client.loading.text_forms import (
    ROUNDED_PATTERN,
    ROUNDED_PROBLEM,
    Form,
    classify_text,
    clean_text,
)
from consentry.client.loading.time_zones import (
    LOCAL_TIME_PROBLEM,
    LOCAL_TYPE_IDS,
    MISSING_ZONE_PROBLEM,
    ZONED_TYPE,
    ZONED_TYPE_IDS,
    check_time_zone,
    convert_local_time,
)
from consentry.columnar.expressions import parse_column_type, parse_type
from consentry.contracts.table_rules import UNDETERMINED_TYPE, check_column_names, unite_columns
from consentry.ir.plan import Column
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_identifier, quote_literal
from consentry.wire.storage import TableInfo

_UNNAMED_INDEX_PREFIX = "__index_level_"  # pandas exports an unnamed index under such a name.
_ZONED_TYPE_PATTERN = re.compile("WITH TIME ZONE|TIMESTAMPTZ")
_TIME_TYPE_PATTERN = re.compile("TIME|DATE")
_DATE_SERIAL_RANGE_SQL = "BETWEEN 10000 AND 73051"  # The years 1927 to 2099
_QUANTITY_PATTERN = "^[-(\u2212]|,"  # A negative sign or a comma, which no identifier has


@dataclass
class _Output:
    index: int  # Of the source column
    name: str
    source_type: DuckDBPyType
    target_type: DuckDBPyType | None = None
    is_declared: bool = False
    conversion: Conversion | None = None  # None: the column keeps its type

    @property
    def column(self) -> str:
        return f"c{self.index}"


class Projection:
    """The types of `table_columns`, which an append has, apply where `mapping` declares none."""

    def __init__(
        self,
        connection: duckdb.DuckDBPyConnection,
        source: Source,
        mapping: ColumnMapping,
        table_columns: Sequence[Column],
    ) -> None:
        self._connection = connection
        self._source = source
        self._time_zone = mapping.time_zone
        if mapping.time_zone is not None:
            check_time_zone(connection, mapping.time_zone)
        self._names = ColumnNames(source, mapping.rename)
        self._outputs = self._select_outputs(mapping, table_columns)
        self._assign_types(mapping, table_columns)
        self.row_count = self._plan_conversions()
        self.columns = [
            Column(
                output.name,
                output.conversion.type if output.conversion else str(output.source_type),
            )
            for output in self._outputs
        ]

    def check_columns(self, table: TableInfo | None) -> None:
        """Raise an error unless the result can be stored, and appended to `table`."""
        for column in self.columns:
            if "HUGEINT" in column.type:
                raise InvalidRequestError(
                    f"column {column.name!r}: Parquet cannot store {column.type} exactly. Declare "
                    "the column as DECIMAL(38,0) in schema"
                )
        type_ids = {parse_column_type(self._connection, column).id for column in self.columns}
        for output, column in zip(self._outputs, self.columns, strict=True):
            if output.target_type is None and output.index not in self._source.decimal_indexes:
                self._check_inferred_type(output, column.type, bool(type_ids & DATE_TYPE_IDS))
        for null_value in self._source.text_options.null_values:
            if any(map(str.isdigit, null_value)):
                self._check_null_value(null_value)
        if self._time_zone and type_ids & LOCAL_TYPE_IDS and not type_ids & ZONED_TYPE_IDS:
            raise InvalidRequestError(
                "time_zone has no effect: the table or schema gives every time the type TIMESTAMP, "
                "which has no zone. Omit time_zone, or load the column as TIMESTAMPTZ"
            )
        if table is not None:
            self._names.check_order_independence([output.index for output in self._outputs])
            # The node checks the types, since Parquet stores some under another name.
            types = {column.name.lower(): column.type for column in table.columns}
            stored = [Column(c.name, types.get(c.name.lower(), c.type)) for c in self.columns]
            unite_columns(table.name, table.columns, stored)

    def check_ambiguous_integers(self) -> None:
        """Refuse an inferred BIGINT such as `47 110`, which may be an amount or an identifier.

        The planner accepts the comparison of a frame's `account::VARCHAR` with text, so a BIGINT
        that may be an identifier must print as the file spells it.
        """
        conditions = [
            (
                output,
                f"CASE WHEN TRY_CAST({item.value} AS BIGINT)::VARCHAR IS DISTINCT FROM "
                f"{item.value} THEN NOT regexp_matches({item.value}, '{_QUANTITY_PATTERN}') END",
            )
            for output in self._outputs
            if (item := output.conversion) and item.type == "BIGINT" and not output.is_declared
        ]
        if not conditions:
            return
        aggregates = ", ".join(f"bool_or({condition})" for _, condition in conditions)
        [row] = self._connection.execute(f"SELECT {aggregates} FROM {self._source.view}").fetchall()
        for (output, condition), is_ambiguous in zip(conditions, row, strict=True):
            if is_ambiguous:
                self._reject(
                    output,
                    condition,
                    "may be a formatted number, or an identifier whose spelling matters. Write the "
                    f"header as {output.name}::BIGINT for numbers, or as {output.name}::VARCHAR "
                    "for text",
                )

    def list_local_time_names(self) -> set[str]:
        """Return the lower-case names of the columns whose every value `time_zone` converts."""
        return {o.name.lower() for o in self._outputs if o.conversion and o.conversion.local_time}

    def select_expressions(self, names: Collection[str], local_time_suffix: str) -> None:
        """Restrict `list_expressions` to `names`. With the suffix, a name omits `time_zone`."""
        self._outputs += [
            replace(output, name=output.name.lower() + local_time_suffix, conversion=local_time)
            for output in self._outputs
            if output.conversion and (local_time := output.conversion.local_time)
        ]
        self._outputs = [output for output in self._outputs if output.name.lower() in names]

    def get_sql(self) -> str:
        """Return the query of the table's rows. It fails on a value that cannot be converted."""
        return f"SELECT {', '.join(self.list_expressions())} FROM {self._source.view}"

    def list_expressions(self) -> list[str]:
        expressions = []
        null_values = ", ".join(map(quote_literal, self._source.text_options.null_values))
        for output in self._outputs:
            sql = output.column
            if conversion := output.conversion:
                sql = conversion.format_checked_sql()
            elif output.index in self._source.text_indexes:
                sql = clean_text(sql, self._source.get_text_options(output.index))
            elif output.source_type.id == "varchar" and null_values:
                sql = f"CASE WHEN {sql} NOT IN ({null_values}) THEN {sql} END"
            expressions.append(f"{sql} AS {quote_identifier(output.name)}")
        return expressions

    def check_values(self) -> None:
        """Raise an error that locates a value on which `get_sql` fails, if there is one."""
        for output in self._outputs:
            if conversion := output.conversion:
                for condition, problem in conversion.list_failures():
                    self._reject_first(output, condition, problem)

    def _check_null_value(self, null_value: str) -> None:
        """Refuse `null_value` if only undeclared numbers or dates equal it. It applies to text."""
        literal, text_tests, typed_outputs = quote_literal(null_value), ["false"], []
        for output in self._outputs:
            type_id = output.source_type.id
            if type_id == "varchar" and output.index not in self._source.decimal_indexes:
                text_tests.append(f"trim({output.column}) = {literal}")
            elif not output.is_declared and type_id not in NESTED_TYPE_IDS:
                typed_outputs.append(output)
        sql = f"SELECT 1 FROM {self._source.view} WHERE {' OR '.join(text_tests)} LIMIT 1"
        is_csv = self._source.text_options.delimiter is not None  # Its typed columns are derived.
        if is_csv or not typed_outputs or self._connection.execute(sql).fetchall():
            return
        for output in typed_outputs:
            text = f"{output.column}::VARCHAR"
            self._reject_first(
                output,
                rf"{literal} IN ({text}, regexp_replace({text}, '\.0*$|(\.\d*[1-9])0+$', '\1'))",
                "is in null_values, which applies only to text. Derive the column with nullif(), "
                "or declare its type in schema to keep the value",
            )

    def _select_outputs(
        self, mapping: ColumnMapping, table_columns: Sequence[Column]
    ) -> list[_Output]:
        names = self._names.names
        types = self._connection.sql(f"FROM {self._source.view}").types
        for index in self._source.valueless_indexes:
            types[index] = self._connection.sqltype(UNDETERMINED_TYPE)

        def is_omitted(index: int) -> bool:
            is_named_level = index in self._source.named_level_indexes
            if is_named_level or not names[index].startswith(_UNNAMED_INDEX_PREFIX):
                return False
            if table_columns:
                return all(column.name != names[index] for column in table_columns)
            # These are the former positions of rows that were filtered or sorted.
            return self._source.is_stream and types[index].id in INTEGER_TYPE_IDS | {"null"}

        indexes = [self._names.find_index("columns", name) for name in mapping.columns]
        indexes = indexes or [index for index in range(len(names)) if not is_omitted(index)]
        outputs = [_Output(index, names[index], types[index]) for index in indexes]
        check_column_names([output.name for output in outputs])
        for output in outputs:
            if problem := self._source.problems.get(output.index):
                raise InvalidRequestError(
                    f"column {output.name!r}: {problem}. Export it in another type, or select the "
                    "other columns"
                )
        return outputs

    def _assign_types(self, mapping: ColumnMapping, table_columns: Sequence[Column]) -> None:
        table_types = {column.name.lower(): column.type for column in table_columns}
        for output in self._outputs:
            type_name = table_types.get(output.name.lower(), UNDETERMINED_TYPE)
            if type_name == UNDETERMINED_TYPE:
                if self._time_zone and output.source_type.id in LOCAL_TYPE_IDS:
                    output.target_type = self._connection.sqltype(ZONED_TYPE)
            else:
                table_type = self._connection.sqltype(type_name)
                type_ids = {table_type.id, output.source_type.id}
                # Other conversions, such as from a number to text, need the user's declaration.
                if (
                    output.index in self._source.text_indexes
                    or output.source_type.id == "null"
                    or type_ids <= NUMBER_TYPE_IDS
                    or type_ids <= LOCAL_TYPE_IDS | ZONED_TYPE_IDS
                ):
                    output.target_type = table_type
        outputs = {output.index: output for output in self._outputs}
        for name, type_name in mapping.schema.items():
            if (index := self._names.find_index("schema", name)) not in outputs:
                raise InvalidRequestError(f"schema: the selected data has no column {name!r}")
            output = outputs[index]
            try:
                output.target_type = parse_type(self._connection, type_name)
            except (duckdb.Error, TypeError):
                raise InvalidRequestError(
                    f"schema: {type_name!r} of column {name!r} is not a DuckDB type, such as "
                    "VARCHAR, BIGINT, DECIMAL(18,2), DATE or TIMESTAMP"
                ) from None
            if output.target_type.id in ("timestamp_s", "timestamp_ms"):  # As Parquet reads them
                output.target_type = self._connection.sqltype("TIMESTAMP")
            output.is_declared = True

    def _plan_conversions(self) -> int:
        """Set each output's conversion, in one scan of the text columns. Return the row count."""
        text_columns = []
        for output in self._outputs:
            source_type, target_type = output.source_type, output.target_type
            if source_type.id == "interval" and target_type in (None, source_type):
                # Parquet stores milliseconds.
                sql = f"CASE WHEN microsecond({output.column}) % 1000 = 0 THEN {output.column} END"
                output.conversion = Conversion("INTERVAL", sql, output.column)
            elif LOSSY_TYPE_PATTERN.search(str(source_type)) and target_type in (
                None,
                source_type,
            ):
                is_exact = format_text_test(f"{output.column}::VARCHAR", source_type)
                sql = f"CASE WHEN {is_exact} THEN {output.column} END"
                output.conversion = Conversion(str(source_type), sql, output.column)
            if output.index in self._source.valueless_indexes:
                output.conversion = self._convert_typed_column(output, target_type or source_type)
            if target_type is None and output.index in self._source.ambiguous_date_indexes:
                self._reject(
                    output,
                    f"{clean_text(output.column, self._source.text_options)} IS NOT NULL",
                    "may be a date, or a code or number that fits date_format by chance. "
                    "Declare the column as DATE, VARCHAR or DECIMAL in schema",
                )
            is_text = output.index in self._source.text_indexes
            if target_type == source_type:
                if is_text and not output.is_declared:
                    output.conversion = self._refuse_rounded_numbers(output)
            elif target_type is not None and is_nested_text(source_type, target_type):
                output.conversion = self._convert_nested_column(output, target_type)
            elif is_text or (source_type.id == "varchar" and target_type is not None):
                text_columns.append((output, self._create_text_column(output, output.column)))
            elif self._has_integer_dates(output):
                text = f"{output.column}::VARCHAR"
                text_columns.append((output, self._create_text_column(output, text)))
            elif target_type is not None:
                output.conversion = self._convert_typed_column(output, target_type)
        columns = [column for _, column in text_columns]
        row_count, profiles = compute_profiles(self._connection, columns, self._source)
        for (output, column), profile in zip(text_columns, profiles, strict=True):
            if type_lengths := self._source.decimal_lengths.get(output.index):
                profile.number_lengths["."] = type_lengths
            if output.index in self._source.json_number_indexes:
                profile = profile.reclassify_exponents()
            if output.is_declared:
                column, profile = column.remove_first_currency(
                    self._connection, self._source, profile
                )
            output.conversion = column.convert(
                profile,
                is_declared=output.is_declared,
                is_decimal=output.index in self._source.decimal_indexes,
            )
        return row_count

    def _create_text_column(self, output: _Output, text: str) -> TextColumn:
        options = self._source.get_text_options(output.index)
        reject = partial(self._reject, output)
        return TextColumn(text, options, output.target_type, self._time_zone, reject)

    def _has_integer_dates(self, output: _Output) -> bool:
        return (
            self._source.text_options.date_format is not None
            and output.source_type.id in INTEGER_TYPE_IDS
            and output.target_type is not None
            and output.target_type.id in DATE_TYPE_IDS
        )

    def _convert_nested_column(self, output: _Output, target_type: DuckDBPyType) -> Conversion:
        types, reject = (output.source_type, target_type), partial(self._reject, output)
        column = NestedColumn(
            self._connection, self._source, output.index, types, self._time_zone, reject
        )
        return column.convert(is_declared=output.is_declared)

    def _check_inferred_type(self, output: _Output, sql_type: str, has_date_column: bool) -> None:
        """Refuse text or numbers if an option or the column's name indicates another type."""
        options = self._source.text_options
        value = clean_text(f"{output.column}::VARCHAR", options)
        has_date_name = is_date_name(self._names.header_cells[output.index])
        checks: list[ColumnCheck] = []
        if (
            output.conversion is not None
            and sql_type.startswith(("BIGINT", "DECIMAL"))
            and DATE_NAME_PATTERN.search(output.name.lower())
        ):
            problem = (
                f"may be a spreadsheet's date serial. If so, {SERIAL_HINT}. If it is a number, "
                f"declare the column as {sql_type} in schema"
            )
            is_serial = f"{output.conversion.sql} {_DATE_SERIAL_RANGE_SQL}"
            checks.append(ColumnCheck(is_serial, "true", problem))
        if sql_type == "VARCHAR" and has_date_name and output.index in self._source.text_indexes:
            problem = (
                "is an ambiguous date. Set date_format, for example to %d-%m-%y, or declare the "
                "column as VARCHAR in schema"
            )
            is_date = f"{classify_text(value, CsvOptions())} = {Form.DATE_OR_CODE:d}"
            checks.append(ColumnCheck("true", is_date, problem))
        if sql_type == "VARCHAR" or sql_type.lower() in INTEGER_TYPE_IDS:
            checks += iter_column_checks(
                value,
                options,
                self._time_zone,
                is_text=sql_type == "VARCHAR",
                has_date_name=has_date_name,
                has_date_column=has_date_column,
            )
        for all_test, any_test, problem in checks:
            if not self._connection.execute(
                f"SELECT 1 FROM {self._source.view} "
                f"WHERE {value} IS NOT NULL AND ({all_test}) IS NOT TRUE LIMIT 1"
            ).fetchall():
                self._reject_first(output, f"{value} IS NOT NULL AND {any_test}", problem)

    def _refuse_rounded_numbers(self, output: _Output) -> Conversion:
        value = clean_text(output.column, self._source.get_text_options(output.index))
        is_rounded = f"regexp_full_match({value}, '{ROUNDED_PATTERN}')"
        # `contains` spares nearly every value the pattern.
        is_rounded = f"CASE WHEN contains({output.column}, 'E+') THEN {is_rounded} END"
        return Conversion("VARCHAR", f"if({is_rounded}, NULL, {value})", value, ROUNDED_PROBLEM)

    def _convert_typed_column(self, output: _Output, target_type: DuckDBPyType) -> Conversion:
        source_type, column = output.source_type, output.column
        if source_type.id == "null":
            return Conversion(str(target_type), f"NULL::{target_type}", column)
        is_local = source_type.id in LOCAL_TYPE_IDS | {"date"}
        if is_local and target_type.id in ZONED_TYPE_IDS:
            if self._time_zone is None:
                self._reject(output, f"{column} IS NOT NULL", MISSING_ZONE_PROBLEM)
            timestamp = cast_exactly(column, str(source_type), "TIMESTAMP")
            sql = f"{convert_local_time(timestamp, quote_literal(self._time_zone))}::{target_type}"
            local_time = Conversion("TIMESTAMP", timestamp, column)
            return Conversion(str(target_type), sql, column, LOCAL_TIME_PROBLEM, local_time)
        if source_type.id in ZONED_TYPE_IDS and target_type.id in LOCAL_TYPE_IDS | {"date"}:
            self._reject(
                output,
                f"{column} IS NOT NULL",
                f"has a time zone, which {target_type} cannot store. Declare the column as "
                "TIMESTAMPTZ, or derive it",
            )
        zone_counts = {len(_ZONED_TYPE_PATTERN.findall(str(t))) for t in (source_type, target_type)}
        has_times = all(_TIME_TYPE_PATTERN.search(str(t)) for t in (source_type, target_type))
        if len(zone_counts) > 1 and has_times:
            self._reject(
                output,
                f"{column} IS NOT NULL",
                f"would gain or lose a time zone as {target_type}. Derive the column instead",
            )
        sql = cast_exactly(column, str(source_type), str(target_type))
        if LOSSY_TYPE_PATTERN.search(str(target_type)):
            sql = f"CASE WHEN {format_text_test(f'({sql})::VARCHAR', target_type)} THEN {sql} END"
        return Conversion(str(target_type), sql, column)

    def _reject(self, output: _Output, condition: str, problem: str) -> NoReturn:
        self._reject_first(output, condition, problem)
        raise InvalidRequestError(f"column {output.name!r}: a value {problem}")

    def _reject_first(self, output: _Output, condition: str, problem: str) -> None:
        rows = self._connection.execute(
            f"SELECT row_number, {output.column}::VARCHAR FROM (SELECT {output.column}, "
            f"row_number() OVER () AS row_number FROM {self._source.view}) "
            f"WHERE {condition} LIMIT 1"
        ).fetchall()
        for row_number, value in rows:
            position = self._source.describe_position(row_number - 1)
            name = self._source.names[output.index]
            raise InvalidRequestError(f"{position}, column {name!r}: {value[:80]!r} {problem}")
