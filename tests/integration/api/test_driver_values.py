"""Values of every type are exact or refused: as parameters, as list items and as results."""

import datetime
import math
import uuid
from decimal import Decimal
from fractions import Fraction

import duckdb
import numpy
import pandas
import polars
import pyarrow
import pytest
import sqlalchemy
from sqlalchemy import Numeric, bindparam, cast, func, select

from consentry import dbapi
from consentry.ir.expressions import Expression
from consentry.planner.analysis.total_expressions import _is_quotient_decrement
from tests.support.alliances import create_policy

MIDNIGHT, MORNING = datetime.datetime(2026, 1, 2), datetime.datetime(2026, 1, 2, 10, 30)
NANOSECOND_TIME = pandas.Timestamp("2026-01-02 10:30:00.123456789")
CARD = 6759649826438453011
UUIDS = [str(uuid.UUID(int=index << 100 | 5)) for index in range(3)]
COLUMNS = {
    "id": [0, 1, 2],
    "score": [7, 8, -7],
    "card": [CARD, CARD + 1, -CARD],
    "unsigned": pyarrow.array([2**64 - 1, 2**64 - 2, 3], pyarrow.uint64()),
    "wide": pyarrow.array([CARD, CARD + 10, -CARD], pyarrow.decimal128(19, 0)),
    "rate": pyarrow.array(map(Decimal, ["0.000420", "0.3", "-7.5"]), pyarrow.decimal128(12, 6)),
    "ratio": [0.1, 0.30000000000000004, 1e-300],
    "weight": pyarrow.array([0.1, 2.3, 0.5], pyarrow.float32()),
    "price": [1.005, 0.285, 0.1 + 0.2 - 0.3],
    "serial": [2**53, 2**53 + 1, 0],
    "flag": [True, False, None],
    "iban": ["007", "it's, $1 :x \\", "7"],
    "day": [datetime.date(2026, 1, index) for index in (1, 2, 3)],
    "booked_at": [MIDNIGHT, MORNING, MORNING.replace(microsecond=1)],
    "seen_at": [item.replace(tzinfo=datetime.UTC) for item in (MIDNIGHT, MORNING)] + [None],
    "clock": [datetime.time(9), datetime.time(9, 0, 0, 1), None],
    "content": [b"\0'\\", b"\xff", b""],
    "payment_id": UUIDS,
}
ROWS = pyarrow.table(COLUMNS).to_pylist()
DIALECT_ERRORS = (sqlalchemy.exc.CompileError, sqlalchemy.exc.StatementError)


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    alliance = create_module_alliance(bank_count=3, nodes_per_bank=1, policy=create_policy())
    admin = alliance.connect("bank_01", "admin")
    admin.load_table("events", pyarrow.table(COLUMNS), schema={"payment_id": "UUID"})
    admin.load_table("numbers", pyarrow.table({"id": range(150)}))
    return alliance


@pytest.fixture(scope="module")
def url(alliance):
    return (
        f"consentry://?profile={alliance.get_profile_path('bank_01')}&purpose=fraud&owners=bank_01"
    )


@pytest.fixture(scope="module")
def connection(url):
    engine = sqlalchemy.create_engine(url)
    with engine.connect() as connection:
        yield connection
    engine.dispose()


@pytest.fixture(scope="module")
def driver(connection):
    return connection.connection.dbapi_connection


@pytest.fixture(scope="module")
def columns(connection):
    return sqlalchemy.Table("events", sqlalchemy.MetaData(), autoload_with=connection).columns


def select_ids(connection, columns, condition):
    return connection.scalars(select(columns.id).where(condition).order_by(columns.id)).all()


@pytest.mark.parametrize("repeat_count", [1, 300])
@pytest.mark.parametrize(
    ("name", "items", "expected_ids"),
    [
        *((name, [ROWS[1][name]], [1]) for name in COLUMNS),
        *((name, [ROWS[0][name], None], [0]) for name in COLUMNS),
        ("booked_at", [datetime.date(2026, 1, 1), MORNING], [1]),
        ("day", [datetime.date(2026, 1, 1), MORNING], [0]),
        ("day", ["2026-01-03"], [2]),
        ("score", list(numpy.array([7.5, 8.0], "float32")), [1]),
        ("score", [8, numpy.float32(7.5)], [1]),
        ("card", [CARD, 2.5], [0]),
        ("weight", [0.1, 2.3], [0, 1]),
        ("weight", [0.1, 1.2e-7], [0]),
        ("weight", [0.1, 1e-30], [0]),
        ("ratio", [1e-300, 0.1], [0, 2]),
        ("weight", [0.1, 0.30000000000000004, 7], [0]),
        ("ratio", [0.1, 1e18, 0.30000000000000004], [0, 1]),
        ("serial", [float(2**53)], [0]),
        ("serial", [float(2**53), 0.30000000000000004], [0]),
        ("card", [numpy.int64(CARD + 1)], [1]),
        ("payment_id", [uuid.UUID(UUIDS[2])], [2]),
    ],
)
def test_in_list_selects_equal_rows(connection, columns, name, items, expected_ids, repeat_count):
    assert select_ids(connection, columns, columns[name].in_(items * repeat_count)) == expected_ids


@pytest.mark.parametrize("repeat_count", [1, 300])
@pytest.mark.parametrize(
    ("name", "items"),
    [("iban", ["007", 8]), ("booked_at", [MIDNIGHT, NANOSECOND_TIME]), ("ratio", [0.1, math.nan])],
)
def test_inexact_in_list_is_refused(connection, columns, name, items, repeat_count):
    with pytest.raises(DIALECT_ERRORS):
        select_ids(connection, columns, columns[name].in_(items * repeat_count))


def test_other_forms_of_in(connection, columns):
    class Lowercase(sqlalchemy.TypeDecorator):
        impl, cache_ok = sqlalchemy.String, True

        def process_bind_param(self, value, dialect):
            return value.lower()

    class Trimmed(sqlalchemy.TypeDecorator):
        impl, cache_ok = sqlalchemy.String, True

        def bind_expression(self, value):
            return func.trim(value)

    pairs = [(7.5, MIDNIGHT.date()), (8, MORNING)]
    for condition, expected_ids in [
        (sqlalchemy.tuple_(columns.score, columns.booked_at).in_(pairs), [1]),
        (columns.flag.not_in([True]), [1]),
        (columns.weight.not_in([0.1]), [1, 2]),
        (cast(columns.score, Numeric(38, 2)).in_([Decimal("7.001"), 8]), [1]),
        (func.abs(columns.weight).in_([0.1, 2.3] * 20), [0, 1]),
        (func.abs(columns.weight).in_([0.1, 0.30000000000000004]), [0]),
        (func.abs(columns.weight).in_([ROWS[0]["weight"], 2.3] * 20), [0, 1]),
        (columns.weight.in_([Decimal("0.1"), 2.3]), [0, 1]),
        (sqlalchemy.tuple_(columns.weight, columns.id).in_([(0.1, 0), (1e-30, 1)]), [0]),
        (sqlalchemy.column("weight", sqlalchemy.Float).in_([2.3, 0.5]), [1, 2]),
        (sqlalchemy.tuple_(columns.weight, columns.id).in_([(0.1, 0), (2.3, 1)]), [0, 1]),
        (sqlalchemy.tuple_(columns.weight, columns.id).in_([(0.1, 0), (0.1 + 0.2, 1)]), [0]),
        (sqlalchemy.tuple_(columns.weight, columns.id).in_([(ROWS[1]["weight"], 1)]), [1]),
        (sqlalchemy.tuple_(columns.weight, columns.id).in_([(ROWS[0]["weight"], 0)]), [0]),
        (func.date(columns.booked_at).in_(["2026-01-02"] * 33), [0, 1, 2]),
        (columns.seen_at.not_in([ROWS[0]["seen_at"]]), [1]),
        (columns.seen_at.not_in([]), [0, 1, 2]),
        (columns.score.not_in([7, None]), []),
        (columns.score == bindparam("x", 7.5, sqlalchemy.Integer, literal_execute=True), []),
        (sqlalchemy.type_coerce(columns.iban, Lowercase).in_([ROWS[1]["iban"].upper()]), [1]),
        (sqlalchemy.type_coerce(columns.iban, Trimmed).in_([" 7", " 007"]), [0, 2]),
    ]:
        assert select_ids(connection, columns, condition) == expected_ids


def test_list_with_a_parameter_per_item_is_merged_without_a_cache(url, columns):
    """SQLAlchemy 1.4 builds each list with None in this way."""
    engine = sqlalchemy.create_engine(url)
    engine.dialect.supports_statement_cache = engine.dialect._supports_statement_cache = False
    with engine.connect() as connection:
        for number, expected_ids in [(0.1, [0]), (2.3, [1])]:
            items = [*map(sqlalchemy.literal, [number] * 300), sqlalchemy.null()]
            assert select_ids(connection, columns, columns.weight.in_(items)) == expected_ids


@pytest.mark.parametrize("items", [[7], ["7"], [7, None], [7] * 300])
def test_in_list_can_be_repeated_in_group_by(connection, columns, items):
    for selected_items in (items, [8]):  # The second statement is compiled from the cache.
        statement = select(func.count(), columns.score.in_(selected_items))
        counts = connection.scalars(statement.group_by(columns.score.in_(selected_items)))
        assert sorted(counts) == [1, 2]


@pytest.mark.parametrize(("list_count", "item_count"), [(9, 30), (300, 1), (3, 9000)])
def test_in_lists_may_exceed_the_parameter_limits(connection, columns, list_count, item_count):
    starts = range(2, 2 + list_count * item_count, item_count)
    lists = [func.abs(columns.id).in_(range(i, i + item_count)) for i in reversed(starts)]
    condition = sqlalchemy.or_(*lists, columns.score == 7)
    assert select_ids(connection, columns, condition) == [0, 2]


@pytest.mark.parametrize("repeat_count", [1, 300])
def test_in_list_of_a_tokenized_column_is_bound(alliance, url, columns, repeat_count):
    text = sqlalchemy.text("SELECT id FROM alliance.events WHERE iban IN :ibans")
    text, ibans = text.bindparams(bindparam("ibans", expanding=True)), ["7"] * repeat_count
    with sqlalchemy.create_engine(f"{url}&tokenize=events.iban").connect() as connection:
        assert connection.scalars(text, {"ibans": ibans}).all() == [2]
        assert select_ids(connection, columns, columns.iban.in_(ibans)) == [2]
    analyst = alliance.connect("bank_01")
    draft = analyst.get_draft(analyst.list_runs(limit=1)[0].contract_id)
    assert draft["parameters"] == {"iban_1": ibans}


@pytest.mark.parametrize("is_typed", [True, False])
@pytest.mark.parametrize("divisor", [10, -7, 10**10, Decimal("2.5")])
@pytest.mark.parametrize("name", ["score", "card", "unsigned", "wide", "rate"])
def test_floor_division_is_exact(connection, columns, name, divisor, is_typed):
    dividend = columns[name] if is_typed else sqlalchemy.column(name)
    quotients = connection.scalars(
        select(dividend // divisor).order_by(columns.id).add_columns(columns.id)
    )
    assert quotients.all() == [Fraction(row[name]) // Fraction(divisor) for row in ROWS]


def test_floor_division_by_zero_is_null(connection, columns):
    statement = select(columns.score // columns.id, columns.rate // columns.id).order_by(columns.id)
    assert connection.execute(statement).all() == [(None, None), (8, 0), (-4, -4)]


def test_floor_division_by_literal_zero_is_null(connection, columns):
    assert connection.scalars(select(columns.score // 0)).all() == [None] * 3


@pytest.mark.parametrize("division_count", [3, 8])
@pytest.mark.parametrize("name", ["card", "unsigned", "wide", "rate"])
def test_chained_floor_division_is_short_and_exact(connection, columns, name, division_count):
    for divisor in (5, -3):  # The second statement is compiled from the cache.
        quotient, expected = columns[name], [Fraction(row[name]) for row in ROWS]
        for _ in range(division_count):
            quotient, expected = quotient // divisor, [item // divisor for item in expected]
        statement = select(quotient).order_by(columns.id)
        assert len(str(statement.compile(connection))) < 1500 * division_count
        assert connection.scalars(statement).all() == expected


def test_chained_floor_division_of_a_double_typed_as_integer(connection, columns):
    quotient = func.coalesce(columns.score, columns.price) // 1 // 2
    assert connection.scalars(select(quotient).order_by(columns.id)).all() == [3, 4, -4]


@pytest.mark.parametrize("name", ["card", "rate"])
def test_floor_division_by_a_literal_is_a_safe_form(url, columns, name):
    engine = sqlalchemy.create_engine(url, connect_args={"conditions": {"min_group_size": 2}})
    with engine.connect() as connection:
        assert connection.scalar(select(func.count()).where(columns[name] // 10 >= 0)) == 2


@pytest.mark.parametrize(("divisor", "is_safe"), [(10, True), (1, False)])
def test_floor_division_is_total_unless_it_may_overflow(divisor, is_safe):
    column = Expression("column", "BIGINT", "0")
    literal = Expression("constant", "BIGINT", str(divisor))
    quotient = Expression("function", "BIGINT", "//", (column, literal))
    quotient = Expression("function", "BIGINT", "trunc", (quotient,))
    decrement = Expression("cast", "BIGINT", "", (Expression("column", "BOOLEAN", "1"),))
    difference = Expression("function", "BIGINT", "-", (quotient, decrement))
    assert _is_quotient_decrement(difference) is is_safe


@pytest.mark.parametrize("is_subquery", [False, True])
def test_float_column_equals_a_python_float(connection, columns, is_subquery):
    if is_subquery:
        columns = select(columns.id, columns.weight.label("weight"), columns.ratio).subquery().c
    weight, ratio = columns.weight, columns.ratio
    for condition, expected_ids in [
        (weight == 0.1, [0]),
        (weight == 2.3, [1]),  # From the cache
        (weight == ROWS[0]["weight"], [0]),
        (weight != 0.1, [1, 2]),
        (weight <= numpy.float64(0.1), [0]),
        (sqlalchemy.literal(2.3) <= weight, [1]),
        (weight.between(0.05, 0.1), [0]),
        (weight.is_not_distinct_from(bindparam("bound", 0.1)), [0]),
        (ratio == 0.30000000000000004, [1]),
        (ratio == 1e-300, [2]),
    ]:
        assert select_ids(connection, columns, condition) == expected_ids


def test_float_is_not_rounded_beside_a_double_that_is_typed_as_real(connection, columns):
    both = select(columns.weight).union_all(select(columns.ratio)).subquery().c.weight
    assert connection.scalars(select(both).where(both == 0.1)).all() == [0.1]
    assert select_ids(connection, columns, sqlalchemy.column("ratio", sqlalchemy.REAL) == 0.1) == [
        0
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the float is a DOUBLE, as in DuckDB")
def test_float_expression_equals_a_python_float(connection, columns):
    assert select_ids(connection, columns, func.abs(columns.weight) == 0.1) == [0]


@pytest.mark.parametrize("number", [0.1, 1e30, 1e-30])
def test_cast_of_a_float_equals_a_float_expression(connection, columns, number):
    operand = func.abs(cast(number, sqlalchemy.REAL))
    assert select_ids(connection, columns, operand == cast(number, sqlalchemy.REAL)) == [0, 1, 2]


def test_literal_of_a_float_equals_a_float_column(connection, columns):
    sql = (columns.weight == 0.1).compile(connection, compile_kwargs={"literal_binds": True})
    assert select_ids(connection, columns, sqlalchemy.text(str(sql))) == [0]


def test_long_list_of_floats_rounds_no_text(connection, columns):
    score = func.json_extract(func.json_object("score", columns.price), "$.score")
    condition = score.in_([0.3, None, *(index + 1.5 for index in range(400))])
    assert select_ids(connection, columns, condition) == []  # 0.285 has the one decimal 0.3.


@pytest.mark.parametrize("repeat_count", [1, 300])
def test_in_list_matches_an_operand_that_is_not_reflected(connection, columns, repeat_count):
    class Percent(sqlalchemy.TypeDecorator):
        impl, cache_ok = sqlalchemy.Float, True

        def process_bind_param(self, value, dialect):
            return value / 100

    weight, items = sqlalchemy.column("weight", sqlalchemy.REAL), [0.1, 2.3] * repeat_count
    parameter = bindparam("items", items, expanding=True)
    for condition, expected_ids in [
        (weight.in_(items), [0, 1]),
        (weight.not_in(items), [2]),
        (sqlalchemy.text("weight IN :items").bindparams(parameter), [0, 1]),
        (func.coalesce(columns.weight, 0).in_(items), [0, 1]),
        (cast(columns.ratio, sqlalchemy.REAL).in_(items), [0]),
        (sqlalchemy.column("weight", Percent).in_([10.0] * repeat_count), [0]),
        (sqlalchemy.tuple_(weight, columns.id).in_([(0.1, 0)] * repeat_count), [0]),
        (sqlalchemy.column("ratio").in_([0.30000000000000004] * repeat_count), [1]),
        (sqlalchemy.column("card").in_([CARD, 5.0] * repeat_count), [0]),
        (func.abs(columns.serial).in_([float(2**53)] * repeat_count), [0]),
    ]:
        assert select_ids(connection, columns, condition) == expected_ids


@pytest.mark.parametrize("repeat_count", [1, 300])
def test_in_list_of_floats_is_refused_beside_untyped_text(connection, columns, repeat_count):
    with pytest.raises(sqlalchemy.exc.ProgrammingError, match="would convert the text"):
        select_ids(connection, columns, sqlalchemy.column("iban").in_([7.5] * repeat_count))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1e30 makes every item a DOUBLE")
def test_float_expression_matches_a_list_with_a_large_float(connection, columns):
    assert select_ids(connection, columns, func.abs(columns.weight).in_([0.1, 1e30])) == [0]


def test_tuple_of_a_float_column_equals_a_python_float(connection, columns):
    row = sqlalchemy.tuple_(columns.weight, columns.ratio)
    assert select_ids(connection, columns, row == (0.1, 0.1)) == [0]
    assert select_ids(connection, columns, row == (2.3, 0.30000000000000004)) == [1]
    assert select_ids(connection, columns, row != (0.1, 0.1)) == [1, 2]


@pytest.mark.parametrize(
    ("key", "is_literal"),
    [("bound", False), ("bound", True), (None, False), (None, True), ("lower bound", False)],
)
def test_float_column_and_another_operand_share_a_parameter(connection, columns, key, is_literal):
    for first, second in [(columns.weight, columns.ratio), (columns.ratio, columns.weight)]:
        for number, expected_ids in [(0.1, [0]), (2.3, [])]:  # The second is from the cache.
            bound = bindparam(key, number, literal_execute=is_literal)
            condition = (first == bound) & (second == bound) & (first >= bound) & (second >= bound)
            assert select_ids(connection, columns, condition) == expected_ids
    bound = bindparam(key or "bound", literal_execute=is_literal)
    statement = select(bound).where(columns.weight == bound)
    for number in (0.1, 2.3):
        assert connection.scalars(statement, {bound.key: number}).all() == [number]


def test_float_column_and_another_operand_share_a_list(connection, columns):
    items = bindparam("items", [0.1, 8.0], expanding=True)
    large_items = bindparam("items", [0.1, 1e30], expanding=True)
    for first, second in [(columns.weight, columns.ratio), (columns.ratio, columns.weight)]:
        assert select_ids(connection, columns, first.in_(items) & second.in_(items)) == [0]
        with pytest.raises(DIALECT_ERRORS, match="a parameter of their own"):
            select_ids(connection, columns, first.in_(large_items) | second.in_(large_items))
    for first, second in [(columns.score, columns.ratio), (columns.ratio, columns.score)]:
        assert select_ids(connection, columns, first.in_(items) | second.in_(items)) == [0, 1]


def test_float_keeps_its_value_beside_other_operands(connection, columns):
    assert select_ids(connection, columns, columns.weight == 0.1) == [0]
    assert select_ids(connection, columns, func.abs(columns.card) > 1.2345678901234567e-7) == [
        0,
        1,
        2,
    ]
    is_heavy = columns.weight > 0.1
    assert sorted(connection.scalars(select(func.count(), is_heavy).group_by(is_heavy))) == [1, 2]
    assert connection.scalar(select(columns.weight * 0.1).where(columns.id == 2)) == 0.05


def test_float_column_matches_a_list_with_a_large_float(connection, columns):
    for name, items, expected_ids in [
        ("weight", [0.1, 1e30], [0]),
        ("weight", [2.3, 1e300, 1e-30, 7], [1]),
        ("ratio", [0.1, 1e30, 1e-300], [0, 2]),
        ("score", [8, 1e30], [1]),
    ]:
        assert select_ids(connection, columns, columns[name].in_(items)) == expected_ids


@pytest.mark.parametrize("name", ["rate", "ratio", "weight"])
def test_floor_division_of_a_decimal_declared_as_integer(connection, columns, name):
    dividend = sqlalchemy.column(name, sqlalchemy.Integer)
    statement = select(dividend // 2, dividend // -2, dividend // 1 // 3, columns.id)
    assert connection.execute(statement.order_by(columns.id)).all() == [
        (*(Fraction(row[name]) // divisor for divisor in (2, -2, 3)), row["id"]) for row in ROWS
    ]


def test_floor_division_of_a_wide_decimal_declared_as_integer_is_refused(connection, columns):
    dividend = sqlalchemy.column("wide", sqlalchemy.BigInteger)
    for quotient in (dividend // 10, dividend // 10 // 10):
        with pytest.raises(sqlalchemy.exc.ProgrammingError) as caught:
            connection.execute(select(quotient, columns.id))
        assert "declare it as numeric" in str(caught.value.orig).splitlines()[0].lower()


def test_floor_division_of_a_double_has_no_remainder_error(connection, columns):
    quotient = columns.score / 1
    for dividend in (quotient, func.abs(quotient), func.coalesce(None, quotient)):
        statement = select(dividend // Decimal("0.1")).where(columns.id < 2).order_by(columns.id)
        assert connection.scalars(statement).all() == [70, 80]
    total = select(func.sum(columns.score) // 3, func.avg(columns.id) // Decimal("0.1"))
    assert connection.execute(total).one() == (2, 10)


@pytest.mark.parametrize("name", ["card", "unsigned", "wide", "rate", "flag"])
def test_cast_to_numeric_keeps_every_digit(connection, columns, name):
    statement = select(cast(columns[name], Numeric)).order_by(columns.id)
    assert connection.scalars(statement).all() == [row[name] for row in ROWS]


def test_cast_of_a_double_or_text_to_numeric_is_a_decimal(connection, columns):
    for operand, expected in [
        (columns.ratio, "0.30000000000000004"),
        (columns.weight, "2.3"),
        (columns.score / 80, "0.1"),
        (func.abs(columns.price), "0.285"),
        (func.abs(columns.rate), "0.3"),
        ("1.00042", "1.00042"),
    ]:
        statement = select(cast(operand, Numeric)).where(columns.id == 1)
        assert connection.scalar(statement) == Decimal(expected)
    quotient = select(columns.score / 80).where(columns.id == 1).subquery().c[0]
    assert connection.scalar(select(cast(quotient, Numeric))) == Decimal("0.1")
    statement = select(func.round(cast(columns.price, Numeric), 2)).order_by(columns.id)
    assert connection.scalars(statement).all() == [Decimal("1.01"), Decimal("0.29"), 0]
    statement = select(func.sum(cast(columns.weight, Numeric)), cast(func.avg(columns.id), Numeric))
    assert connection.execute(statement).one() == (Decimal("2.9"), 1)


def test_cast_to_numeric_follows_the_actual_type(connection, columns):
    price = sqlalchemy.column("price")
    for operand, expected in [
        (sqlalchemy.extract("epoch", columns.booked_at), "1767349800"),
        (func.cume_dist().over(order_by=columns.id), "1"),
        (func.pow(columns.score, 2), "64"),
        (func.coalesce(price, 0), "0.285"),
        (sqlalchemy.column("weight") * 1, "2.3"),
        (sqlalchemy.column("price", Numeric), "0.285"),
        (sqlalchemy.type_coerce(func.concat("0.", columns.score), Numeric), "0.8"),
        (sqlalchemy.column("card", Numeric), str(CARD + 1)),
        (columns.score + 1, "9"),
    ]:
        number = cast(operand, Numeric)
        statement = select(number, func.round(number, 2)).where(columns.id == 1)
        rounded = Decimal(expected).quantize(Decimal("0.01"), "ROUND_HALF_UP")
        assert connection.execute(statement).one() == (Decimal(expected), rounded)


@pytest.mark.parametrize("repeat_count", [1, 300])
def test_text_list_matches_another_type_that_is_declared_as_string(
    connection, columns, repeat_count
):
    for operand, item in [
        (sqlalchemy.column("card", sqlalchemy.String), str(CARD + 1)),
        (sqlalchemy.column("day", sqlalchemy.String), "2026-01-02"),
        (sqlalchemy.column("payment_id", sqlalchemy.String), UUIDS[1]),
        (sqlalchemy.column("iban", sqlalchemy.String), ROWS[1]["iban"]),
        (sqlalchemy.case((columns.flag, "2026-01-01"), else_=columns.day), "2026-01-02"),
    ]:
        assert select_ids(connection, columns, operand.in_([item] * repeat_count)) == [1]
        assert select_ids(connection, columns, operand.not_in([item] * repeat_count)) == [0, 2]


def test_cast_of_a_decimal_to_numeric_is_a_safe_form(url, columns):
    engine = sqlalchemy.create_engine(url, connect_args={"conditions": {"min_group_size": 2}})
    rate = cast(columns.rate, Numeric)
    with engine.connect() as connection:
        assert connection.scalar(select(func.sum(rate)).where(rate > 0)) == Decimal("0.30042")


def test_cast_to_numeric_that_would_round_is_refused(connection, columns):
    for operand in (columns.ratio, "0." + "1" * 30, sqlalchemy.column("price", Numeric(9, 3))):
        statement = select(cast(operand, Numeric), columns.id)
        with pytest.raises(sqlalchemy.exc.OperationalError, match="execution_failed") as caught:
            connection.execute(statement)
        # A node withholds the engine's message, so a local engine shows the cause.
        with duckdb.connect() as database:
            database.execute("CREATE SCHEMA alliance")
            database.from_arrow(pyarrow.table(COLUMNS)).create("alliance.events")
            with pytest.raises(
                duckdb.Error, match=r"^Invalid Input Error: the cast to Numeric needs"
            ):
                database.execute(caught.value.statement, caught.value.params).fetchall()
    statement = select(cast(columns.iban, Numeric(9, 4))).where(columns.id == 0)
    assert connection.scalar(statement) == 7


def test_names_that_differ_in_case_are_not_confused(connection, columns):
    upper, lower = columns.id.label("Value"), columns.score.label("value")
    pairs = select(upper, lower)
    for statement in [
        select(pairs.subquery()),
        select(pairs.cte()),
        pairs.order_by(lower),
        pairs.union(pairs).order_by("value"),
        select(select(func.max(columns.id), func.MAX(columns.score).label("MAX_1")).subquery()),
    ]:
        with pytest.raises(sqlalchemy.exc.CompileError, match="differ only in case"):
            connection.execute(statement)
    condition = (columns.id == bindparam("n", 1)) & (columns.score == bindparam("N", 8))
    assert connection.execute(pairs.where(condition)).all() == [(1, 8)]


@pytest.mark.parametrize(
    "expression",
    [
        "'09:30:00.000000001'::TIME_NS",
        "[{'time': '09:30:00.000000001'::TIME_NS}]",
        "MAP {1: '09:30:00.000000001'::TIME_NS}",
        "union_value(time := '09:30:00.000000001'::TIME_NS)",
        "'24:00:00'::TIME",
        "'infinity'::TIMESTAMP_NS",
        "'infinity'::TIMESTAMP",
        "'-infinity'::DATE",
    ],
)
def test_result_that_python_would_change_is_refused(driver, expression):
    with pytest.raises(dbapi.DatabaseError):
        driver.cursor().execute(f"SELECT {expression} FROM alliance.events").fetchall()


def test_results_of_every_type_are_exact(driver):
    assert driver.cursor().execute("FROM bank_01.events ORDER BY id").fetchall() == [
        tuple(row.values()) for row in ROWS
    ]


@pytest.mark.parametrize("template", ["{}", "[{}]", "[[{}], []]", "array_value({})"])
def test_polars_reads_every_type(driver, connection, template):
    expressions = ", ".join(f"{template.format(name)} AS {name}" for name in COLUMNS)
    sql = f"SELECT {expressions} FROM alliance.events e ORDER BY e.id"
    expected = driver.cursor().execute(sql).fetchall()
    for source in (driver, connection):
        assert polars.read_database(sql, source).rows() == expected


@pytest.mark.parametrize(
    "expression",
    [
        "CASE WHEN id > 120 THEN [[id::VARCHAR]] END",
        "CASE WHEN id > 120 THEN [[id / 7]] ELSE [] END",
        "{'n': CASE WHEN id > 120 THEN 18446744073709551615::UBIGINT ELSE 1 END}",
        "{'n': CASE WHEN id > 120 THEN 1.5 END}",
        "[CASE WHEN id > 120 THEN TIMESTAMPTZ '2026-01-01' END]",
        "[{'n': CASE WHEN id > 120 THEN 'a' END}]",
        "TIMESTAMP_NS '2026-01-02 10:30:00.123456789'",
        "MAP {id: 'a'}",
        "MAP {'a': id}",
        "to_days(id::INTEGER)",
    ],
)
def test_polars_reads_values_after_the_first_rows(driver, expression):
    sql = f"SELECT {expression} AS value FROM alliance.numbers ORDER BY id"
    expected = driver.cursor().execute(sql).run.fetch_polars()
    assert polars.read_database(sql, driver).equals(expected)
    frames = list(polars.read_database(sql, driver, iter_batches=True, batch_size=100))
    assert (len(frames), polars.concat(frames).equals(expected)) == (2, True)


def test_polars_reads_late_struct_fields_through_sqlalchemy(connection):
    sql = "SELECT [{'n': CASE WHEN id > 120 THEN 'a' END}] FROM alliance.numbers ORDER BY id"
    assert polars.read_database(sql, connection).row(-1) == ([{"n": "a"}],)


@pytest.mark.parametrize(
    "expression",
    [
        "{'n': CASE WHEN id > 120 THEN 18446744073709551615::UBIGINT ELSE 1 END}",
        "{'n': CASE WHEN id > 120 THEN 1.5 END, 'm': [id / 7]}",
        "CASE WHEN id > 120 THEN {'n': {'time': TIMESTAMPTZ '2026-01-01'}} END",
        "array_value({'n': CASE WHEN id > 120 THEN 'a' END})",
    ],
)
def test_polars_reads_the_same_structs_through_sqlalchemy(driver, connection, expression):
    sql = f"SELECT {expression} AS value FROM alliance.numbers ORDER BY id"
    expected = polars.read_database(sql, driver)
    assert polars.read_database(sql, connection.engine).equals(expected)


@pytest.mark.parametrize("expression", ["MAP {id: {'n': id}}", "{'n': MAP {id: id}}"])
def test_polars_refuses_a_struct_with_a_map_through_sqlalchemy(connection, expression):
    with pytest.raises(dbapi.NotSupportedError, match=r"consentry\.dbapi\.connect"):
        polars.read_database(f"SELECT {expression} FROM alliance.numbers", connection)


@pytest.mark.parametrize(
    ("array", "expected"),
    [
        (polars.Series([MORNING, None], dtype=polars.Datetime("ns")), [MORNING, None]),
        (polars.Series(["a", None], dtype=polars.Categorical), ["a", None]),
        (numpy.array([MORNING], "datetime64[10s]"), [MORNING]),
        (numpy.datetime64(MORNING, "10s"), MORNING),
        (numpy.ma.array([1, 2], mask=[False, True]), [1, None]),
        (pandas.Series(["a", math.nan, pandas.NA], dtype=object), ["a", None, None]),
        (pandas.Series([CARD, None], dtype="Int64", index=[9, 4]), [CARD, None]),
        (pandas.Series([numpy.int64(CARD), 1], dtype=object), [CARD, 1]),
        (pandas.Categorical(["b", None, "a"]), ["b", None, "a"]),
        (pyarrow.chunked_array([[CARD], [None]]), [CARD, None]),
    ],
)
def test_array_parameter_binds_its_values(driver, array, expected):
    cursor = driver.cursor().execute("SELECT $items FROM alliance.events", {"items": array})
    assert cursor.fetchone() == (expected,)


@pytest.mark.parametrize(
    "array",
    [
        polars.from_arrow(pyarrow.array([NANOSECOND_TIME], pyarrow.timestamp("ns"))),
        pandas.Series([NANOSECOND_TIME]),
        pandas.Series([MIDNIGHT.date(), MORNING]),
        pandas.Series([MORNING, MORNING.replace(tzinfo=datetime.UTC)], dtype=object),
        pandas.Series([1.5, True]),
        pandas.period_range("2026-01", periods=2, freq="M"),
        pandas.Categorical(pandas.period_range("2026-01", periods=2, freq="M")),
        pyarrow.array(pandas.period_range("2026-01", periods=2, freq="M")),
        numpy.array([MIDNIGHT.date(), MORNING]),
        numpy.array(["a\0b"]),
        pyarrow.array([1]).view(pyarrow.date64()),
    ],
)
def test_array_parameter_that_would_change_is_refused(driver, array):
    with pytest.raises(dbapi.ProgrammingError, match=r"parameters\.items|character"):
        driver.cursor().execute("SELECT $items FROM alliance.events", {"items": array})


def test_large_bigint_matches_a_list_with_a_float_of_many_decimals(connection, columns):
    assert select_ids(connection, columns, columns.card.in_([5, 1.2345678901234567e-7])) == []
    items = [CARD, 1.2345678901234567e-7]
    assert select_ids(connection, columns, columns.card.not_in(items)) == [1, 2]
    with pytest.raises(DIALECT_ERRORS, match="would round its item"):
        select_ids(connection, columns, func.nullif(columns.card, 0).not_in(items))


def test_product_of_two_unscaled_casts_to_numeric_is_computed(connection, columns):
    factor = cast(columns.ratio, Numeric)
    assert connection.scalar(select(factor * factor).where(columns.id == 0)) == Decimal("0.01")
    statement = select(factor * 2 * factor * factor).where(columns.id == 0)
    assert connection.scalar(statement) == Decimal("0.002")
    statement = select((factor * factor).label("square") * factor).where(columns.id == 0)
    assert connection.scalar(statement) == Decimal("0.001")
    with pytest.raises(sqlalchemy.exc.OperationalError, match="execution_failed"):
        connection.scalar(select(factor * factor).where(columns.id == 1))  # It has 17 decimals.


def test_rounded_factor_keeps_its_decimals(connection, columns):
    one = cast(columns.id, Numeric)
    product = one * one * func.round(cast(columns.ratio + 0.023456789012345, Numeric), 13)
    assert connection.scalar(select(product).where(columns.id == 1)) == Decimal("0.3234567890123")


def test_floor_division_of_the_largest_ubigint_by_one_is_exact(connection, columns):
    assert connection.scalar(select(columns.unsigned // 1).where(columns.id == 0)) == 2**64 - 1


def test_polars_refuses_a_struct_with_an_interval_through_sqlalchemy(connection):
    with pytest.raises(dbapi.NotSupportedError, match="a column of type struct"):
        polars.read_database("SELECT {'n': to_days(1)} FROM alliance.numbers", connection)


def test_cast_to_numeric_needs_no_floor_division_operator(connection, columns, monkeypatch):
    """SQLAlchemy 1.4 has none."""
    monkeypatch.delattr(sqlalchemy.sql.operators, "floordiv", raising=False)
    assert "DECIMAL" in str(cast(columns.score, Numeric).compile(connection))


@pytest.mark.parametrize("declared_type", [sqlalchemy.String, sqlalchemy.Uuid, sqlalchemy.UUID])
def test_uuid_matches_each_spelling(connection, columns, declared_type):
    text = cast(columns.payment_id, sqlalchemy.String)
    for source in (columns.payment_id, text, func.upper(text), func.replace(text, "-", "")):
        operand, value = sqlalchemy.type_coerce(source, declared_type), uuid.UUID(UUIDS[1])
        conditions = [operand == value, operand.in_([value]), operand.in_([value] * 300)]
        rows = connection.execute(select(*conditions, operand != value).order_by(columns.id))
        assert rows.all() == [(index == 1,) * 3 + (index != 1,) for index in range(3)]


def test_uuid_as_the_left_operand_matches_each_spelling(connection, columns):
    text, value = cast(columns.payment_id, sqlalchemy.String), uuid.UUID(UUIDS[1])
    for source in (text, func.upper(text), func.replace(text, "-", "")):
        assert select_ids(connection, columns, sqlalchemy.literal(value) == source) == [1]


@pytest.mark.parametrize(
    "separator",
    ["", pytest.param("-", marks=pytest.mark.xfail(strict=True, reason="32 digits are sent"))],
)
@pytest.mark.parametrize(
    "create_condition",
    [
        lambda key, value: key.between(value, value),
        lambda key, value: sqlalchemy.tuple_(key, key).in_([(value, value)]),
        lambda key, value: func.nullif(key, value).is_(None),
        lambda key, value: sqlalchemy.literal(value) == sqlalchemy.any_(func.list_value(key)),
        lambda key, value: sqlalchemy.literal(value) == sqlalchemy.all_(func.list_value(key)),
        lambda key, value: sqlalchemy.literal(value) == func.any(func.list_value(key)),
        lambda key, value: sqlalchemy.case({value: True}, value=key, else_=False),
    ],
)
def test_uuid_matches_text_without_a_cast(connection, columns, create_condition, separator):
    text = func.replace(cast(columns.payment_id, sqlalchemy.String), "-", separator)
    key = sqlalchemy.type_coerce(text, sqlalchemy.Uuid)
    assert select_ids(connection, columns, create_condition(key, uuid.UUID(UUIDS[1]))) == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="32 digits are sent")
def test_uuid_in_sql_text_matches_text_with_hyphens(connection, columns):
    condition = sqlalchemy.text("CAST(payment_id AS VARCHAR) = :key")
    assert select_ids(connection, columns, condition.bindparams(key=uuid.UUID(UUIDS[1]))) == [1]


def test_uuid_that_is_not_native_has_no_hyphens(connection, columns):
    value = uuid.UUID(UUIDS[1])
    parameter = sqlalchemy.literal(value, sqlalchemy.Uuid(native_uuid=False))
    assert connection.scalar(select(func.concat(parameter), columns.id)) == value.hex


def test_cast_of_a_reflected_decimal_widens_it(connection, columns):
    rate = cast(columns.rate, Numeric)
    subquery = select(rate.label("rate"), columns.id).subquery().c
    for operand, key in [(rate, columns.id), (subquery.rate, subquery.id)]:
        statement = select(operand * Decimal("200000.00000000"), operand < "1000000000")
        assert connection.execute(statement.where(key == 2)).one() == (-1500000, True)


def test_long_list_of_dates_or_integers_matches_text(connection, columns):
    days = [datetime.date(2026, 1, 3) + datetime.timedelta(index) for index in range(33)]
    for source, items in [(columns.day, days), (columns.id, range(2, 35))]:
        assert select_ids(connection, columns, cast(source, sqlalchemy.String).in_(items)) == [2]


@pytest.mark.parametrize("repeat_count", [1, 300])
def test_float_list_matches_a_float_that_is_declared_as_string(connection, columns, repeat_count):
    weight, items = sqlalchemy.column("weight", sqlalchemy.String), [2.3] * repeat_count
    assert select_ids(connection, columns, weight.in_(items)) == [1]
    assert select_ids(connection, columns, weight.not_in(items)) == [0, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the expression is taken for text")
def test_float_list_matches_an_expression_of_a_float_declared_as_string(connection, columns):
    weight = sqlalchemy.column("weight", sqlalchemy.String)
    assert select_ids(connection, columns, func.abs(weight).in_([2.3])) == [1]


@pytest.mark.xfail(strict=True, raises=sqlalchemy.exc.DBAPIError, reason="its text is no number")
def test_cast_of_a_boolean_that_is_declared_as_numeric(connection, columns):
    number = cast(sqlalchemy.column("flag", Numeric), Numeric)
    assert connection.scalar(select(number).where(columns.id == 0)) == 1


@pytest.mark.xfail(strict=True, raises=sqlalchemy.exc.DBAPIError, reason="the SQL exceeds 256 KB")
def test_four_nested_casts_to_numeric(connection, columns):
    number = sqlalchemy.column("rate", Numeric)
    for _ in range(4):
        number = cast(number, Numeric) + 1
    assert connection.scalar(select(number).where(columns.id == 1)) == Decimal("4.3")


@pytest.mark.xfail(strict=True, raises=sqlalchemy.exc.ProgrammingError, reason="it is refused")
def test_decimal_aggregate_is_rounded_by_a_parameter_under_a_group_size(url, columns):
    engine = sqlalchemy.create_engine(url, connect_args={"conditions": {"min_group_size": 2}})
    with engine.connect() as connection:
        assert connection.scalar(select(func.round(func.sum(columns.rate), 2))) == Decimal("-7.2")
