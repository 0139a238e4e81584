"""Seeded tables: ordinary columns, and the boundary values of every type that Parquet stores."""

import re
from dataclasses import dataclass, field, replace
from pathlib import Path
from random import Random
from typing import NamedTuple

import duckdb

from consentry.model.sql import quote_identifier

OWNERS = ["bank_01", "bank_02", "bank_03"]
_LARGE_DATASET_PERIOD = 10
_LARGE_ROW_COUNT = 9000  # Several of DuckDB's vectors, and enough for packed segments
_BOUNDARY_COLUMN_COUNT = 5
FIRST_ADDED_COLUMN_DATASET = 2_000_000  # From this index on, tables have added columns


class ColumnSpec(NamedTuple):
    type: str
    family: str  # Columns of one family can be compared with each other
    common_sql: str  # Of `n`, a BIGINT between 0 and the part's cardinality
    boundary_sql: tuple[str, ...] = ()


def _quote(*texts):
    return tuple(f"'{text}'" for text in texts)


def _create_integer(type_name, bit_count):
    minimum = 0 if type_name.startswith("U") else -(2 ** (bit_count - 1))
    maximum = minimum + 2**bit_count - 1
    limits = (sign * 2**bits + d for bits in (7, 15, 31) for sign in (1, -1) for d in (0, -1))
    values = [minimum, maximum, *(value for value in limits if minimum <= value <= maximum)]
    common_sql = f"n % {min(maximum, 2**31)} - {3 if minimum else 0}"
    return ColumnSpec(type_name, "integer", common_sql, _quote(*values))


def _create_decimal(width, scale):
    maximum = f"{'9' * (width - scale)}.{'9' * scale}"
    values = _quote(maximum, f"-{maximum}", "1.28", "-1.29")
    return ColumnSpec(f"DECIMAL({width},{scale})", "decimal", "n % 900 / 4", values)


def _create_time(type_name, unit, *texts):
    values = _quote("infinity", "-infinity", "1969-12-31 23:59:59", "1970-01-01", *texts)
    family = "date" if type_name == "DATE" else "timestamp"
    return ColumnSpec(type_name, family, f"TIMESTAMP '1970-01-01' + to_{unit}(n::INTEGER)", values)


_FLOATS = _quote("nan", "-nan", "inf", "-inf", "-0.0", "0.0", "0.1", "1e38", "1e-40", "16777217")
_TEXTS = (*_quote("", " ", "é", "日本語", "😀", "it''s", '"\\', "NULL"), "'a' || chr(0) || 'b'")
_FAR_TIMES = ("0001-01-01 (BC)", "9999-12-31 23:59:59.999999", "20000-01-01")
# Sums of these floats are exact, so they do not depend on the order of the rows.
COMMON_COLUMNS = {
    "account": ColumnSpec("INTEGER", "integer", "n"),
    "branch": ColumnSpec("BIGINT", "integer", "n % 6 - 1"),
    "amount": ColumnSpec("DECIMAL(12,2)", "decimal", "n % 50 * 0.75 - 3"),
    "score": ColumnSpec("DOUBLE", "float", "n % 40 / 4 - 2", _quote("nan", "inf")),
    "name": ColumnSpec("VARCHAR", "text", "['k', 'K', 'é'][n % 3 + 1] || n // 3 % 5", ("''",)),
    "opened": ColumnSpec("DATE", "date", "DATE '1970-01-01' + (n % 70)::INTEGER"),
    "booked": ColumnSpec("TIMESTAMP", "timestamp", "TIMESTAMP '1970-01-01' + to_hours(n % 99 * 7)"),
    "tags": ColumnSpec("INTEGER[]", "list", "[n % 3, n % 5, 2][:n % 4]", ("[NULL]",)),
}
BOUNDARY_COLUMNS = {
    "int8": _create_integer("TINYINT", 8),
    "int16": _create_integer("SMALLINT", 16),
    "int32": _create_integer("INTEGER", 32),
    "int64": _create_integer("BIGINT", 64),
    "uint8": _create_integer("UTINYINT", 8),
    "uint16": _create_integer("USMALLINT", 16),
    "uint32": _create_integer("UINTEGER", 32),
    "uint64": _create_integer("UBIGINT", 64),
    "decimal4": _create_decimal(4, 1),
    "decimal9": _create_decimal(9, 2),
    "decimal18": _create_decimal(18, 6),
    "decimal38": _create_decimal(38, 10),
    "float32": ColumnSpec("FLOAT", "float", "n / 4", _FLOATS),
    "float64": ColumnSpec("DOUBLE", "float", "n / 4", (*_FLOATS, "1e308", "9007199254740992")),
    "flag": ColumnSpec("BOOLEAN", "boolean", "n % 2"),
    "key": ColumnSpec("VARCHAR", "text", "'k' || n", _TEXTS),
    'Größe "x"': ColumnSpec("VARCHAR", "text", "'k' || n % 5", ("''", "repeat('ü', 1100)")),
    "source": ColumnSpec("VARCHAR", "text", "n", _quote("01", "1.0")),
    "null_text": ColumnSpec("VARCHAR", "text", "NULL"),
    "null_int": ColumnSpec("BIGINT", "integer", "NULL"),
    "bytes": ColumnSpec("BLOB", "blob", "'k' || n", _quote("", r"\x00", r"\xFF\x22\x5C")),
    "uid": ColumnSpec("UUID", "uuid", "md5(n::VARCHAR)", _quote("0" * 32, "f" * 32)),
    "day": _create_time("DATE", "days", *_FAR_TIMES),
    "millis": _create_time("TIMESTAMP_MS", "milliseconds"),
    "micros": _create_time("TIMESTAMP", "microseconds", *_FAR_TIMES),
    "nanos": _create_time("TIMESTAMP_NS", "seconds", "1970-01-01 00:00:00.000000001"),
    "seconds": _create_time("TIMESTAMP_S", "seconds"),
    "zoned": _create_time("TIMESTAMPTZ", "hours", "1970-01-01 05:30:00+05:30", *_FAR_TIMES),
    "clock": ColumnSpec("TIME", "time", "TIME '00:00' + to_microseconds(n)"),
    "span": ColumnSpec(
        "INTERVAL", "interval", "to_days(n::INTEGER)", _quote("1 month", "24 hours")
    ),
    "document": ColumnSpec("JSON", "json", "json_object('a', n)", _quote("null", "[]")),
    "numbers": ColumnSpec("BIGINT[]", "list", "range(n % 4)", ("[]", "[NULL]")),
    "texts": ColumnSpec("VARCHAR[][]", "texts", "[['k' || n], NULL]", ("[[]]", "[[NULL, '']]")),
    "record": ColumnSpec(
        "STRUCT(a INTEGER, b VARCHAR, c BOOLEAN[])",
        "struct",
        "{a: n, b: 'k' || n % 3, c: [n > 1]}",
        ("{a: NULL, b: NULL, c: NULL}",),
    ),
    "mapping": ColumnSpec(
        "MAP(VARCHAR, DECIMAL(9,2))", "map", "MAP {'k': n}", ("MAP {}", "MAP {'': NULL}")
    ),
}
# Their names need quotes, or are those of virtual columns of DuckDB's Parquet reader.
_ADDED_COLUMNS = {
    "filename": COMMON_COLUMNS["name"],
    "file_index": COMMON_COLUMNS["branch"],
    "file_row_number": COMMON_COLUMNS["account"],
    "payee's.Name": COMMON_COLUMNS["name"],
    "order": COMMON_COLUMNS["amount"],
    "1st day": COMMON_COLUMNS["opened"],
}
COLUMNS = {"id": ColumnSpec("BIGINT", "integer", "n")} | COMMON_COLUMNS | BOUNDARY_COLUMNS
INITIAL_COLUMN_NAMES = list(COLUMNS)
COLUMNS |= _ADDED_COLUMNS


@dataclass(frozen=True)
class Table:
    name: str
    column_names: list[str]  # `id` is the first, and unique across the owners
    row_counts: dict[str, list[int]]  # Of each part, by owner
    cardinality: int  # Of the common columns, at most
    # By owner: how many of the last columns were added after its first part was loaded
    added_column_counts: dict[str, int] = field(default_factory=dict)

    def list_missing_columns(self, owner, part_index):
        column_count = 0 if part_index else self.added_column_counts.get(owner, 0)
        return self.column_names[len(self.column_names) - column_count :]

    def count_rows(self, owner=None):
        return sum(sum(counts) for key, counts in self.row_counts.items() if owner in (None, key))


def describe_tables(dataset_index):
    """Return a large and a small table. An owner may have no rows."""
    random = Random(f"tables {dataset_index}")
    is_large = dataset_index % _LARGE_DATASET_PERIOD == _LARGE_DATASET_PERIOD - 1
    fact_counts = [[_LARGE_ROW_COUNT], [2100, 40], [0]] if is_large else [[60], [25, 20], [0, 9]]
    tables = []
    for name, part_sizes in (("facts", fact_counts), ("lookups", [[14], [9, 5], [0]])):
        boundary_names = random.sample(list(BOUNDARY_COLUMNS), _BOUNDARY_COLUMN_COUNT)
        random.shuffle(part_sizes)
        tables.append(
            Table(
                f"{name}_{dataset_index}",
                ["id", *COMMON_COLUMNS, *boundary_names],
                dict(zip(OWNERS, part_sizes, strict=True)),
                2000 if is_large and name == "facts" else 30,
            )
        )
    if dataset_index >= FIRST_ADDED_COLUMN_DATASET:
        return [_add_columns(table, random) for table in tables]
    return tables


def _add_columns(table, random):
    return replace(
        table,
        column_names=[*table.column_names, *random.sample(list(_ADDED_COLUMNS), 2)],
        added_column_counts={owner: random.choice([0, 1, 2, 2, 4, 7]) for owner in OWNERS},
    )


def write_stored_parts(table, paths):
    """Return `paths` as the owners load them: without the columns that were added later."""
    stored_paths = {owner: list(items) for owner, items in paths.items()}
    for owner, items in stored_paths.items():
        if names := ", ".join(map(quote_identifier, table.list_missing_columns(owner, 0))):
            path = items[0].with_suffix(".stored.parquet")
            with duckdb.connect(config={"threads": 1}) as connection:
                # In a dictionary, every NaN gets the sign of the first.
                connection.execute(
                    f"COPY (SELECT * EXCLUDE ({names}) FROM '{items[0]}') TO '{path}' "
                    "(DICTIONARY_SIZE_LIMIT 0)"
                )
            items[0] = path
    return stored_paths


def write_parts(table: Table, directory: Path, variant=0, has_one_spelling=False):
    """Return the paths of each owner's parts. Another `variant` has other values in every cell.

    With `has_one_spelling`, intervals that are equal, like 1 day and 24 hours, are identical.
    """
    random = Random(f"{table.name} {variant}")
    paths, first_id = {}, variant * 7
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET TimeZone = 'UTC'")
        for owner, row_counts in table.row_counts.items():
            for part_index, row_count in enumerate(row_counts):
                path = directory / f"{table.name}_{variant}_{owner}_{first_id}_{row_count}.parquet"
                items = (
                    f"NULL::{COLUMNS[name].type} AS {quote_identifier(name)}"
                    if name in table.list_missing_columns(owner, part_index)
                    else _format_column(name, random, table, row_count)
                    for name in table.column_names[1:]
                )
                source = f"range({row_count}) AS _(id)"
                sql = f"SELECT id + {first_id} AS id, {', '.join(items)} FROM {source}"
                if has_one_spelling and "span" in table.column_names:
                    cases = (f"WHEN {v} THEN {v}::INTERVAL" for v in COLUMNS["span"].boundary_sql)
                    span = f"CASE span {' '.join(cases)} ELSE span END"
                    sql = f"SELECT * REPLACE ({span} AS span) FROM ({sql})"
                connection.execute(f"COPY ({sql}) TO '{path}'")
                paths.setdefault(owner, []).append(path)
                first_id += row_count
    return paths


def _format_column(name, random, table, row_count):
    """Each part draws the distribution of each column anew."""
    spec = COLUMNS[name]
    draw = f"(hash(id, {random.getrandbits(30)}) >> 8)::BIGINT"
    number, null_percentage = f"({draw} % {table.cardinality})", random.choice([0, 10, 20])
    if name in BOUNDARY_COLUMNS:
        cardinality = random.choice([3, 100, 127, 129, 40_000, 40_000])
        # A late change defeats a decision that is based on the first rows.
        number = f"({draw} % if(id < {random.choice([0, 0, 2000])}, 2, {cardinality}))"
        null_percentage = random.choice([0, 0, 5, 5, 60, 100])
    cases = [f"WHEN {draw} // 7 % 100 < {null_percentage} THEN NULL"]
    for index, sql in enumerate(spec.boundary_sql if random.random() < 0.6 else ()):
        if random.random() < 0.7:
            period = max(20, row_count // 4)
            cases.append(f"WHEN {draw} // 1000 % {period} = {index} THEN ({sql})::{spec.type}")
    common_sql = re.sub(r"\bn\b", number, spec.common_sql)
    return (
        f"CASE {' '.join(cases)} ELSE ({common_sql})::{spec.type} END AS {quote_identifier(name)}"
    )
