"""Seeded tables with the boundary values of every type that Parquet stores."""

import re
from pathlib import Path
from random import Random
from typing import NamedTuple

import duckdb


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
    return ColumnSpec(type_name, "number", common_sql, _quote(*values))


def _create_decimal(width, scale):
    maximum = f"{'9' * (width - scale)}.{'9' * scale}"
    values = _quote(maximum, f"-{maximum}", "1.28", "-1.29")
    return ColumnSpec(f"DECIMAL({width},{scale})", "number", "n % 900 / 4", values)


def _create_time(type_name, unit, *texts):
    values = _quote("infinity", "-infinity", "1969-12-31 23:59:59", "1970-01-01", *texts)
    return ColumnSpec(type_name, "time", f"TIMESTAMP '1970-01-01' + to_{unit}(n::INTEGER)", values)


_FLOATS = _quote("nan", "-nan", "inf", "-inf", "-0.0", "0.0", "0.1", "1e38", "1e-40", "16777217")
_TEXTS = (*_quote("", " ", "é", "日本語", "😀", "it''s", '"\\', "NULL"), "'a' || chr(0) || 'b'")
_FAR_TIMES = ("0001-01-01 (BC)", "9999-12-31 23:59:59.999999", "20000-01-01")
COLUMNS = {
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
    "float32": ColumnSpec("FLOAT", "number", "n / 4", _FLOATS),
    "float64": ColumnSpec("DOUBLE", "number", "n / 4", (*_FLOATS, "1e308", "9007199254740992")),
    "flag": ColumnSpec("BOOLEAN", "flag", "n % 2"),
    "key": ColumnSpec("VARCHAR", "text", "'k' || n", _TEXTS),
    'Größe "x"': ColumnSpec("VARCHAR", "text", "'k' || n % 5", ("''", "repeat('ü', 1100)")),
    "source": ColumnSpec("VARCHAR", "text", "n", _quote("01", "1.0")),
    "null_text": ColumnSpec("VARCHAR", "text", "NULL"),
    "null_int": ColumnSpec("BIGINT", "number", "NULL"),
    "bytes": ColumnSpec("BLOB", "bytes", "'k' || n", _quote("", r"\x00", r"\xFF\x22\x5C")),
    "uid": ColumnSpec("UUID", "uid", "md5(n::VARCHAR)", _quote("0" * 32, "f" * 32)),
    "day": _create_time("DATE", "days", *_FAR_TIMES),
    "millis": _create_time("TIMESTAMP_MS", "milliseconds"),
    "micros": _create_time("TIMESTAMP", "microseconds", *_FAR_TIMES),
    "nanos": _create_time("TIMESTAMP_NS", "seconds", "1970-01-01 00:00:00.000000001"),
    "seconds": _create_time("TIMESTAMP_S", "seconds"),
    "zoned": _create_time("TIMESTAMPTZ", "hours", "1970-01-01 05:30:00+05:30", *_FAR_TIMES),
    "clock": ColumnSpec("TIME", "clock", "TIME '00:00' + to_microseconds(n)"),
    "span": ColumnSpec("INTERVAL", "span", "to_days(n::INTEGER)", _quote("1 month", "24 hours")),
    "document": ColumnSpec("JSON", "document", "json_object('a', n)", _quote("null", "[]")),
    "numbers": ColumnSpec("BIGINT[]", "numbers", "range(n % 4)", ("[]", "[NULL]")),
    "texts": ColumnSpec("VARCHAR[][]", "texts", "[['k' || n], NULL]", ("[[]]", "[[NULL, '']]")),
    "record": ColumnSpec(
        "STRUCT(a INTEGER, b VARCHAR, c BOOLEAN[])",
        "record",
        "{a: n, b: 'k' || n % 3, c: [n > 1]}",
        ("{a: NULL, b: NULL, c: NULL}",),
    ),
    "mapping": ColumnSpec(
        "MAP(VARCHAR, DECIMAL(9,2))", "mapping", "MAP {'k': n}", ("MAP {}", "MAP {'': NULL}")
    ),
}


def quote_name(name):
    return '"' + name.replace('"', '""') + '"'


def write_part(path: Path, random: Random, first_id: int, row_count: int, cardinality_max: int):
    """Write `id` and `COLUMNS`. Each part draws the distribution of each column anew."""
    items = [f"id + {first_id} AS id"]
    for name, spec in COLUMNS.items():
        draw = f"(hash(id, {random.getrandbits(30)}) >> 8)::BIGINT"
        cardinality = min(random.choice([3, 100, 127, 129, 40_000, 40_000]), cardinality_max)
        # A late change defeats a decision that is based on the first rows.
        number = f"({draw} % if(id < {random.choice([0, 0, 2000])}, 2, {cardinality}))"
        cases = [f"WHEN {draw} // 7 % 100 < {random.choice([0, 0, 5, 5, 60, 100])} THEN NULL"]
        for index, sql in enumerate(spec.boundary_sql if random.random() < 0.6 else ()):
            if random.random() < 0.7:
                period = max(30, row_count // 4)
                cases.append(f"WHEN {draw} // 1000 % {period} = {index} THEN ({sql})::{spec.type}")
        common_sql = re.sub(r"\bn\b", number, spec.common_sql)
        items.append(
            f"CASE {' '.join(cases)} ELSE ({common_sql})::{spec.type} END AS {quote_name(name)}"
        )
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET TimeZone = 'UTC'")
        connection.execute(
            f"COPY (SELECT {', '.join(items)} FROM range({row_count}) AS _(id)) TO '{path}'"
        )
