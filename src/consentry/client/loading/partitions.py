"""Adds the `key=value` directories of a file's name to its rows, without changing a value."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace
from decimal import Decimal
from itertools import takewhile
from urllib.parse import unquote

import pyarrow
from duckdb import DuckDBPyConnection

from consentry.client.loading.options import CsvOptions
from consentry.client.loading.pieces import Piece, TextKind
from consentry.client.loading.text_forms import (
    NUMBER_FORMS,
    Form,
    classify_text,
    normalize_number,
    parse_date,
)
from consentry.model.errors import InvalidRequestError
from consentry.model.sql import quote_literal

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_PLAIN_PATTERN = re.compile(r"\d+|-[1-9]\d*|\d{4}-\d\d-\d\d|[A-Za-z]\w*", re.ASCII)
_NUMBER_PATTERN = re.compile(r"-?(0|[1-9]\d*)(\.\d+)?", re.ASCII)
_DATE_PATTERN = re.compile(r"\d{4}-\d\d-\d\d")
_PLAIN_TYPES = (pyarrow.large_string(), pyarrow.date32())
# The formats of a directory's date, with the period that each denotes
_PERIOD_FORMATS = {
    "%Y": "YEAR",
    "%Y%m": "MONTH",
    "%Y-%m": "MONTH",
    "%G-W%V": "WEEK",
    "%Y%m%d%H": "HOUR",
    "%Y-%m-%d-%H": "HOUR",
}
_PERIOD_PATTERN = re.compile(r"\d{4}(\d\d){0,3}|\d{4}(-\d\d){1,3}", re.ASCII)
_NULL_NAMES = ("null", "none", "nan")  # In lower case, as programs name the directory of NULL
_MONTH_FIRST = frozenset({Form.MONTH_FIRST})
_OFFSET_PATTERN = r":\d\d(\.\d+)? ?(Z|[-+]\d+(:\d\d)?)$"
_CONVERTED_FORMS = NUMBER_FORMS | {Form.PLUS_INTEGER, Form.POINT_GROUPS}


def add_partitions(
    connection: DuckDBPyConnection, pieces: Sequence[Piece], depth: int, options: CsvOptions
) -> list[Piece]:
    """Add the `key=value` directories below `depth`, and those directly above it, as columns."""
    partitions = [list(_iter_partitions(piece.file_name, depth)) for piece in pieces]
    values_by_key: dict[str, set[str]] = defaultdict(set)
    for items in partitions:
        for key, value in items:
            values_by_key[key] |= set() if value in (None, *options.null_values) else {str(value)}
    kinds = {key: _choose_kind(connection, items, options) for key, items in values_by_key.items()}
    results = []
    for piece, items in zip(pieces, partitions, strict=True):
        for key, value in items:
            if names := [name for name in piece.table.column_names if name.lower() == key.lower()]:
                piece = _compare_column(connection, piece, names[0], value, options)
            else:
                text = pyarrow.scalar(None if value in options.null_values else value, "string")
                table = piece.table.append_column(key, pyarrow.repeat(text, len(piece.table)))
                piece = replace(
                    piece, table=table, text_kinds={**piece.text_kinds, key: kinds[key]}
                )
        results.append(piece)
    return results


def _iter_partitions(name: str, depth: int) -> Iterator[tuple[str, str | None]]:
    parts = name.split("/")[:-1]
    above = list(takewhile(lambda part: "=" in part, reversed(parts[:depth])))
    for key, separator, text in (part.partition("=") for part in parts[depth - len(above) :]):
        try:
            if separator:
                value = None if text == _NULL_PARTITION else unquote(text, errors="strict")
                yield unquote(key), value
        except UnicodeError as error:
            raise InvalidRequestError(f"{name}: {error}") from None


def _choose_kind(
    connection: DuckDBPyConnection, values: Collection[str], options: CsvOptions
) -> TextKind:
    """A program names the directories, so their values are not spelled as in a spreadsheet.

    They stay text if a type would drop spaces or punctuation, or make two of them equal.
    """
    if len({value.lower() for value in values}) < len(values):
        return "string"
    if all(map(_PLAIN_PATTERN.fullmatch, values)):
        return "cell"
    if any(not value or value != value.strip(" ") for value in values):
        return "string"
    rows = connection.execute(
        f"SELECT DISTINCT {classify_text('value', options)} FROM unnest(?) AS t(value)",
        [list(values)],
    ).fetchall()
    forms = {Form(form) for (form,) in rows}
    if not forms & _CONVERTED_FORMS:
        return "cell"
    is_number = Form.DATE_FORMAT not in forms and all(map(_NUMBER_PATTERN.fullmatch, values))
    return "number" if is_number and len(set(map(Decimal, values))) == len(values) else "string"


def _compare_column(
    connection: DuckDBPyConnection, piece: Piece, name: str, value: str | None, options: CsvOptions
) -> Piece:
    """Return `piece`, with a problem if its column `name` contradicts the directory's `value`."""
    column = piece.table[name]
    # Most keys have these types. A query would take longer than reading a small file.
    is_plain = pyarrow.types.is_integer(column.type) or column.type in _PLAIN_TYPES
    if is_plain and column.unique().cast(pyarrow.string()).to_pylist() == [value]:
        return piece
    literal = "NULL::VARCHAR" if value is None else quote_literal(value)
    text = "trim(v, ' ')" if piece.text_kinds.get(name) == "cell" else "v::VARCHAR"
    tests = [f"v::VARCHAR = {literal}", f"{text} = {literal}"]
    if value in (None, "", *options.null_values):  # Hive and Spark write '' as the NULL partition.
        null_values = ", ".join(map(quote_literal, ["", *options.null_values]))
        tests.append(f"coalesce({text}, '') IN ({null_values})")
    elif str(value).lower() in _NULL_NAMES:
        tests.append(f"coalesce({text}, '') = ''")
    if piece.text_kinds.get(name) in ("cell", "number"):  # As in `month=01`
        tests.append(f"TRY_CAST(v AS DECIMAL(38,18)) = TRY_CAST({literal} AS DECIMAL(38,18))")
    elif column.type not in (pyarrow.null(), pyarrow.string(), pyarrow.large_string()):
        tests.append(f"v = TRY(cast_to_type({literal}, v))")
    if _DATE_PATTERN.fullmatch(value or ""):  # The day of a time
        tests.append(f"left({text}, 11) IN ({literal} || ' ', {literal} || 'T')")
    elif _PERIOD_PATTERN.fullmatch(value or ""):  # As in `day=20260113`
        digits = re.findall(r"^\d{4}|\d\d", str(value))
        prefix = "".join(map("".join, zip(("", "-", "-", " "), digits, strict=False)))
        is_iso = rf"regexp_matches({text}, '^\d{{4}}-\d\d-\d\d($|[ T]\d\d:[^M]*$)', 'i')"
        tests.append(f"starts_with(replace({text}, 'T', ' '), '{prefix}') AND {is_iso}")
    connection.register("partition_column", pyarrow.table({"v": column}))
    sql = f"SELECT v::VARCHAR FROM partition_column WHERE ({' OR '.join(tests)}) IS NOT TRUE"
    rows = connection.execute(f"{sql} LIMIT 1").fetchall()
    if rows and value is not None:  # Parsing other spellings takes longer.
        is_zoned = pyarrow.types.is_timestamp(column.type) and column.type.tz is not None
        is_cell = piece.text_kinds.get(name) == "cell"
        test = _format_equivalence_test(name, value, options, is_zoned=is_zoned, is_cell=is_cell)
        # A period starts at a full minute in every zone, so one time represents its minute.
        key = "text" if ":" in value else r"regexp_replace(text, '(:\d\d):[0-5]\d(\.\d+)?', '\1')"
        cells = f"SELECT min(text) FROM ({sql}) AS cells(text) GROUP BY {key}"
        rows = connection.execute(
            f"SELECT text FROM ({cells}) AS cells(text), "
            f"(SELECT {literal}) AS directory(stated) WHERE ({test}) IS NOT TRUE LIMIT 1"
        ).fetchall()
    connection.unregister("partition_column")
    if not rows:
        return piece
    stored, stated = ("NULL" if item is None else repr(item[:80]) for item in (rows[0][0], value))
    problem = (
        f"{piece.file_name} has {stored} where its directory's name states {stated}. Rename the "
        "directories to load both"
    )
    return replace(piece, problems={**piece.problems, name: problem})


def _format_equivalence_test(
    name: str, value: str, options: CsvOptions, *, is_zoned: bool, is_cell: bool
) -> str:
    """Return SQL for whether `text` may be the value, or lie in the period, that `stated` spells.

    `stated` is the column of the directory's `value`. The file's own value is loaded either way.
    """
    text = "trim(text, ' ')"
    if value.lower() in ("true", "false"):
        return f"TRY_CAST({text} AS BOOLEAN) = stated::BOOLEAN"
    tests = ["lower(text) IN (lower(stated), lower(replace(stated, '+', ' ')))"]
    if value.isdecimal():  # As in `month=1` over the text '01'
        tests.append("text <> '' AND ltrim(text, '0') = ltrim(stated, '0')")
    for separator in ".," if is_cell and _NUMBER_PATTERN.fullmatch(value) else "":
        number = f"TRY_CAST({normalize_number(text, separator)} AS DECIMAL(38,18))"
        if options.decimal_separator in (None, separator):
            tests.append(f"{number} = TRY_CAST(stated AS DECIMAL(38,18))")
    unit = "MICROSECOND" if ":" in value else "DAY"
    periods = [(start, unit) for start in _list_time_readings("stated", options)]
    for date_format, unit in _PERIOD_FORMATS.items():
        start = f"try_strptime(stated, '{date_format}')"
        periods.append((f"if(strftime({start}, '{date_format}') = stated, {start}, NULL)", unit))
    # An instant is stored in UTC, and its directory may be named in any zone.
    is_instant = f"{is_zoned} OR regexp_matches({text}, '{_OFFSET_PATTERN}')"
    offsets = f"if({is_instant}, range(-12 * 60, 14 * 60 + 1, 15), [0])"
    matches = [f"t >= {start} AND t < {start} + INTERVAL 1 {unit}" for start, unit in periods]
    if name.lower() in ("year", "month", "day", "hour"):  # As in `year=2026/month=01/day=13`
        matches.append(f"{name.lower()}(t) = TRY_CAST(stated AS INTEGER)")
    times = f"list_distinct([{', '.join(_list_time_readings(text, options))}])"
    local_times = f"[[time + to_minutes(minutes) FOR minutes IN {offsets}] FOR time IN {times}]"
    tests.append(f"list_bool_or([{' OR '.join(matches)} FOR t IN flatten({local_times})])")
    return " OR ".join(tests)


def _list_time_readings(text: str, options: CsvOptions) -> list[str]:
    """Return SQL for each TIMESTAMP that `text` may spell. Day and month can have either order."""
    forms = frozenset({Form.DATE_FORMAT, Form.MONTH_NAME, Form.YEAR_FIRST_TWELVE_HOUR})
    return [
        f"TRY_CAST({text} AS TIMESTAMPTZ)::TIMESTAMP",
        f"if(length({text}) = 8, try_strptime({text}, '%Y%m%d'), NULL)",
        parse_date(text, forms | {Form.DAY_FIRST}, options, "TIMESTAMP"),
        parse_date(f"if('.' IN {text}[:3], NULL, {text})", _MONTH_FIRST, options, "TIMESTAMP"),
    ]
