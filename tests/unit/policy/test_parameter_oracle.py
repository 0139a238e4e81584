"""Executes each function of DuckDB on two spellings of a value, which a rule must not separate."""

import itertools
import random
from contextlib import suppress

import duckdb
import pytest

from consentry.dialect.database import SqlError
from consentry.model.errors import InvalidContractError
from consentry.planner.frontend.requests import analyze_request
from consentry.planner.frontend.validation import parse_select
from tests.unit.policy.test_typed_readings import (
    ROW,
    create_typed_contract,
    get_action,
    list_policies,
)

FUNCTIONS_SQL = """
    SELECT DISTINCT function_name, greatest(len(parameters), 2 * (varargs IS NOT NULL)::INT) AS n
    FROM duckdb_functions()
    WHERE function_type IN ('scalar', 'macro', 'aggregate') AND n BETWEEN 1 AND 3
        AND function_name NOT LIKE '\\_\\_%' ESCAPE '\\' AND function_name NOT LIKE 'icu_collate%'
    ORDER BY ALL
"""
# In each position, the first item replaces `?` in an expression, which then replaces `{0}`.
POSITIONS = [
    ("$p", "SELECT {0} FROM t"),
    ("$p", "SELECT (SELECT {0}) FROM t"),
    ("w", "SELECT {0} FROM t, (SELECT $p AS w)"),
    ("w", "SELECT list_transform([$p], lambda w: {0}) FROM t"),
    ("$p", "SELECT v FROM t, unnest([TRY({0})::VARCHAR]) c(v)"),
    ("w", "SELECT v FROM t, unnest(list_transform([$p], lambda w: ({0})::VARCHAR)) c(v)"),
    ("$p", "SELECT v FROM t, unnest((SELECT [({0})::VARCHAR])) c(v)"),
    ("$p", "SELECT v FROM t, unnest([account, ({0})::VARCHAR]) c(v)"),
    ("w", "SELECT v FROM t, (SELECT $p AS w), unnest([({0})::VARCHAR]) c(v)"),
    ("w", "SELECT v FROM t, (SELECT $p AS w), (VALUES (account), (({0})::VARCHAR)) c(v)"),
    ("$p", "SELECT v FROM t, range((hash(TRY({0})) % 97)::INT) c(v)"),
    ("$p", "SELECT quantile_cont(i, hash(TRY({0})) % 97 / 97) FROM t, range(97) c(i)"),
    (
        "$p",
        "WITH RECURSIVE c(k, v, w) USING KEY (k, max(w) AS v) AS "
        "(SELECT id, '', ({0})::VARCHAR FROM t UNION ALL FROM c WHERE false) FROM c",
    ),
]
SYNTAX_FORMS = [
    *("? = 42", "? IN (42, 7)", "? IN [42]", "? BETWEEN 42 AND 42", "? = ANY (SELECT 42)"),
    *("CASE ? WHEN 42 THEN 1 END", "coalesce(?, 7)", "(?, 1) = (42, 1)", "[?] = [42]", "?::INT"),
]


@pytest.fixture(scope="module")
def connection():
    row = ", ".join(f"'{text}'::{sql_type} AS {name}" for name, (sql_type, text) in ROW.items())
    config = {"threads": 1, "autoload_known_extensions": False, "enable_external_access": False}
    with duckdb.connect(config=config) as connection:
        connection.execute(f"CREATE TABLE t AS SELECT {row}")
        yield connection


def iter_calls(connection, operands):
    """Yield a call of each function that a contract may use, with `?` at each index."""
    for name, count in connection.execute(FUNCTIONS_SQL).fetchall():
        with suppress(SqlError):
            parse_select(f'SELECT "{name}"({", ".join("1" * count)})')
            for index, operand in itertools.product(range(count), operands[: 1 + 9 * (count > 1)]):
                arguments = ("?" if item == index else operand for item in range(count))
                yield f'"{name}"({", ".join(arguments)})'


def fetch_text(connection, sql, value):
    with suppress(duckdb.Error):
        sql = f"SELECT q::VARCHAR FROM ({sql}) q ORDER BY 1"
        return connection.execute(sql, {"p": value}).fetchall()
    return None


def is_converted(connection, sql):
    """Return whether `sql` ignores a leading zero, but no other digit."""
    return (
        (expected := fetch_text(connection, sql, "042")) is not None
        and fetch_text(connection, sql, "42") == expected
        and all(fetch_text(connection, sql, value) != expected for value in ("142", "43"))
    )


def is_plannable(contract):
    with suppress(InvalidContractError):
        return bool(analyze_request(contract.computation))
    return False


def test_no_function_converts_text_unseen(connection):
    policy, _ = list_policies("contract.parameters.p.matches('^42$')")
    calls = [
        call
        for call in [*SYNTAX_FORMS, *iter_calls(connection, ["42", "'42'", "[42]"])]
        if is_converted(connection, f"SELECT {call.replace('?', '$p')}")
    ]
    assert '"nullif"(?, 42)' in calls
    generator, approved, tested_positions = random.Random(1), [], set()
    for call in calls:
        count = len(POSITIONS) if call in (SYNTAX_FORMS[0], '"nullif"(?, 42)') else 1
        for operand, position in generator.sample(POSITIONS, count):
            sql = position.format(call.replace("?", operand))
            if is_converted(connection, sql) and is_plannable(
                contract := create_typed_contract(sql, "042")
            ):
                tested_positions.add(position)
                approved += [sql] * (get_action(contract, policy) == "approve")
    assert not approved
    assert len(tested_positions) == len(POSITIONS)


def fetch_number(connection, sql, value):
    with suppress(duckdb.Error):
        sql = f"SELECT TRY_CAST(({sql}) AS HUGEINT)"
        return connection.execute(sql, {"p": value}).fetchone()[0]
    return None


def test_no_function_distinguishes_a_float_from_an_integer_unseen(connection):
    """`large_id` is 2^53 + 1, which no float equals."""
    forms = [form.replace("42", "large_id").replace("7", "large_id") for form in SYNTAX_FORMS]
    forms += [
        "(? + large_id) % 10 / 1",
        "large_id BETWEEN ? AND large_id - 1",
        "large_id IN (?, 9007199254740992)",
        "large_id = ? * 9007199254740992",
        "(SELECT max(v) FROM (SELECT ? AS v UNION SELECT large_id))",
        "list_transform([?], lambda v: v + large_id)[1]",
        "(SELECT count(*) FROM unnest([? + 9007199254740991]) c(v) WHERE v = large_id)",
    ]
    policies = list_policies("contract.parameters.p != 1")
    tested, approved = [], []
    for call in [*forms, *iter_calls(connection, ["large_id"])]:
        sql = f"SELECT {call.replace('?', '$p')} FROM t"
        # Functions such as `repeat` refuse the float, and would exhaust memory with the integer.
        if (
            (number := fetch_number(connection, sql, 1.0)) is not None
            and fetch_number(connection, sql, 1) not in (number, None)
            and is_plannable(contract := create_typed_contract(sql, 1.0))
        ):
            tested.append(call)
            approved += [sql for policy in policies if get_action(contract, policy) == "approve"]
    assert not approved
    assert {'"+"(?, large_id)', *forms[len(SYNTAX_FORMS) :]} <= {*tested}


@pytest.mark.parametrize(
    ("sql", "value", "expected"),
    [
        ("FROM t WHERE card > $p", 2.0, "approve"),
        ("FROM t WHERE card BETWEEN $p AND 9", 0.5, "approve"),
        ("SELECT sum(card * $p) FROM t HAVING sum(id) > $p * count(*)", 0.5, "approve"),
        ("SELECT amount * (1 - $p), card / 2, card / $p FROM t", 2.0, "approve"),
        ("SELECT quantile_cont(card, $p) FROM t", 0.5, "approve"),
        (
            "SELECT round(amount * $p, 2), (amount * $p)::INT, count(*) FROM t GROUP BY ALL",
            2.0,
            "approve",
        ),
        ("WITH c AS (SELECT $p AS v) FROM t, c WHERE amount > v", 2.0, "approve"),
        ("FROM t WHERE card = $p + 4000000000000000000", 0.5, "review"),
        pytest.param(
            "FROM t WHERE large_id = $p * 18014398509481984",
            0.5,
            "review",
            marks=pytest.mark.xfail(strict=True, reason="It has the form of `cents > $p * total`"),
        ),
    ],
)
def test_float_needs_a_review_only_if_it_may_round_an_integer(sql, value, expected):
    for policy in list_policies("contract.parameters.p < 0"):
        assert get_action(create_typed_contract(sql, value), policy) == expected
