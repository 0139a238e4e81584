"""SQLAlchemy's comparisons of numbers with Python floats select what DuckDB selects."""

import operator
import random
import re
from decimal import Decimal

import duckdb
import pyarrow
import pytest
import sqlalchemy
from sqlalchemy import func

from tests.support.alliances import create_policy

FRACTIONS = [0.1, 0.001, 1 / 7, -2.3, 1.2345678901234567e-7, 7.0, 1e30, 1e-30]
INTEGER_BITS = {"TINYINT": 7, "SMALLINT": 15, "INTEGER": 31, "BIGINT": 63}
INTEGER_BITS |= {f"U{name}": bits + 1 for name, bits in INTEGER_BITS.items()}
VALUES = {
    **{name: [0, 1, 2, 7, 8, 100, 2**bits - 2, 2**bits - 1] for name, bits in INTEGER_BITS.items()},
    **dict.fromkeys(["FLOAT", "DOUBLE"], FRACTIONS),
    "DECIMAL(9,3)": ["0.1", "0.001", "0.143", "-2.3", "0", "7", "999999.999", "8"],
    "DECIMAL(38,2)": ["0.1", "0.33", "0.34", "-2.3", "0", "7", 10**25, 2**53 + 1],
    "DECIMAL(38,30)": ["0.1", "0.001", 1 / 7, "-2.3", "1e-30", "7", "1234567", "8"],
}
TYPES = {f"c{index}": name for index, name in enumerate(VALUES)}
FLOAT_NAMES = [name for name, item in TYPES.items() if item in ("FLOAT", "DOUBLE")]
OPERATORS = {"=": operator.eq, "<>": operator.ne, "<": operator.lt, ">=": operator.ge}
# The SQL and the SQLAlchemy expression of any column `a` and a FLOAT or DOUBLE column `b`
EXPRESSIONS = {
    "{a}": lambda a, b: a,
    "{b}": lambda a, b: b,
    "abs({a})": lambda a, b: func.abs(a),
    "abs({b})": lambda a, b: func.abs(b),
    "coalesce({a}, {b})": lambda a, b: func.coalesce(a, b),
    "coalesce({b}, {a})": lambda a, b: func.coalesce(b, a),
    "({a} + {b})": lambda a, b: a + b,
    "({b} - {a})": lambda a, b: b - a,
    "({b} * 0.1::DOUBLE)": lambda a, b: b * 0.1,
    "CAST({a} AS REAL)": lambda a, b: sqlalchemy.cast(a, sqlalchemy.REAL),
    "CAST({a} AS DOUBLE)": lambda a, b: sqlalchemy.cast(a, sqlalchemy.Float),
    "({a})": lambda a, b: sqlalchemy.column(a.name, sqlalchemy.REAL),
    "({b})": lambda a, b: sqlalchemy.column(b.name),
}


@pytest.fixture(scope="module")
def database():
    with duckdb.connect() as connection:
        texts = {name: list(map(str, VALUES[item])) for name, item in TYPES.items()}
        casts = ", ".join(f"{name}::{item} AS {name}" for name, item in TYPES.items())
        rows = connection.from_arrow(pyarrow.table({"id": range(len(FRACTIONS)), **texts}))
        rows.select(f"id, {casts}").create("numbers")
        yield connection


@pytest.fixture(scope="module")
def connection(create_module_alliance, database):
    alliance = create_module_alliance(
        bank_count=1, nodes_per_bank=1, synthetic_row_count=0, policy=create_policy()
    )
    rows = database.table("numbers").to_arrow_table()
    alliance.connect("bank_01", "admin").load_table("numbers", rows)
    profile_path = alliance.get_profile_path("bank_01")
    engine = sqlalchemy.create_engine(
        f"consentry://?profile={profile_path}&purpose=fraud&owners=bank_01"
    )
    with engine.connect() as connection:
        yield connection
    engine.dispose()


def format_number(number, column_type, *, is_item=False):
    """Return the SQL of a float. It is a DOUBLE, unless it is beside a reflected column."""
    if column_type == "FLOAT" and 1e-40 < abs(number) < 1e38:
        return f"'{number}'::DOUBLE::FLOAT"
    if column_type in INTEGER_BITS and is_item:
        return str(int(number)) if number.is_integer() and abs(number) < 1e35 else "0.5"
    return f"'{number}'::DOUBLE"


def create_comparison(generator, database, columns):
    """Return a random comparison, and the SQL of its expected value."""
    template = generator.choice([*EXPRESSIONS, "{a}", "{b}"])
    a, b = generator.choice(list(TYPES)), generator.choice(FLOAT_NAMES)
    sql, operand = template.format(a=a, b=b), EXPRESSIONS[template](columns[a], columns[b])
    rows = database.sql(f"SELECT {sql}, {sql}::VARCHAR FROM numbers").fetchall()
    numbers = [float(Decimal(value)) for row in rows for value in row] + [1 / 3, 1e300, 1e-300]
    column_type, form = TYPES.get(sql), generator.choice([*OPERATORS, "BETWEEN", "IN", "NOT IN"])
    if form in OPERATORS:
        number = generator.choice(numbers)
        expected_sql = f"{sql} {form} {format_number(number, column_type)}"
        return OPERATORS[form](operand, number), expected_sql
    if form == "BETWEEN":
        bounds = sorted(generator.sample(numbers, 2))
        low, high = (format_number(number, column_type) for number in bounds)
        return operand.between(*bounds), f"{sql} BETWEEN {low} AND {high}"
    items = generator.sample(numbers, 3) * generator.choice([1, 15])
    texts = ", ".join(format_number(item, column_type, is_item=True) for item in items)
    may_be_float = column_type is None and (
        "CAST" in template
        or template in ("({a})", "({b})")
        or any(TYPES[name] == "FLOAT" for name in re.findall(r"c\d+", sql))
    )
    is_large = column_type not in (*INTEGER_BITS, "FLOAT") and max(map(abs, items)) >= 2**53
    if (may_be_float or is_large) and "e" not in str(items):
        texts = ", ".join(map(str, items))
    return (operand.in_ if form == "IN" else operand.not_in)(items), f"{sql} {form} ({texts})"


@pytest.mark.parametrize("seed", range(10))
def test_comparisons_with_floats_equal_those_of_duckdb(connection, database, seed):
    generator = random.Random(seed)
    columns = sqlalchemy.Table("numbers", sqlalchemy.MetaData(), autoload_with=connection).c
    comparisons = [create_comparison(generator, database, columns) for _ in range(60)]
    conditions, texts = zip(*comparisons, strict=True)
    rows = connection.execute(sqlalchemy.select(*conditions).order_by(columns.id)).all()
    expected_rows = database.sql(f"SELECT {', '.join(texts)} FROM numbers ORDER BY id").fetchall()
    for row, expected_row in zip(rows, expected_rows, strict=True):
        assert dict(zip(texts, row, strict=True)) == dict(zip(texts, expected_row, strict=True))
