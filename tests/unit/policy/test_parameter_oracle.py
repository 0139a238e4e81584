"""Executes each function of DuckDB on two spellings of a value, which a rule must not separate."""

import itertools
import random
from contextlib import suppress

import duckdb
import pytest
from msgspec.structs import replace

from consentry.dialect.database import SqlError
from consentry.model.errors import InvalidContractError
from consentry.planner.frontend.parameter_conversions import _TEXT_FUNCTIONS
from consentry.planner.frontend.requests import analyze_request
from consentry.planner.frontend.validation import parse_select
from tests.support.policies import create_contract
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


def test_each_text_function_is_executed_and_converts_no_text_unseen(connection):
    policy, _ = list_policies("contract.parameters.p.matches('^42$')")
    operands = ["1", "42", "'42'", "[42]", "['42']", "'{}'", "'%s'", "lambda x: x = '42'"]
    # The binder's names for syntax, and a function that needs a struct
    forms = {name: [f"? {name} 42"] for name in ("IS DISTINCT FROM", "IS NOT DISTINCT FROM")}
    forms |= {name: [f"? {name} '42'"] for name in ("=", "!=", "<", "<=", ">", ">=")}
    forms |= {"__between": ["? BETWEEN 42 AND 42"], "struct_pack": ["struct_pack(a := ?)"]}
    forms |= {"struct_extract": ["struct_extract({'a': ?}, 'a')"], "flatten": ["flatten([[?]])"]}
    forms |= {name: [f"{name}(?, '42', '!')"] for name in ("like_escape", "ilike_escape")}
    forms |= {name: [f"{name}(?, '142')"] for name in ("hamming", "mismatches")}
    aggregates = connection.execute(FUNCTIONS_SQL.replace("'scalar', 'macro', ", "")).fetchall()
    for name in ("list_aggr", "list_aggregate"):
        forms[name] = [
            f"{name}([?], '{aggregate}'{f', {operand}' * (count - 1)})"
            for aggregate, count in aggregates
            for operand in (["1", "42", "'42'"] if count > 1 else [""])
        ]
    arities = connection.execute(FUNCTIONS_SQL.replace("'macro'", "'macro', 'window'")).fetchall()
    for name, count in (item for item in arities if item[0] in _TEXT_FUNCTIONS - forms.keys()):
        suffix = " OVER ()" * (name in ("lag", "lead", "first_value", "last_value", "nth_value"))
        choices = operands if count < 3 else ["1", "'42'"]
        forms.setdefault(name, []).extend(
            f'"{name}"({", ".join([*others[:index], operand, *others[index:]])}){suffix}'
            for others in itertools.product(choices, repeat=count - 1)
            for index, operand in itertools.product(range(count), ("?", "[?]"))
        )
    executed, approved = set(), []
    for name, calls in forms.items():
        for sql in (f"SELECT {call.replace('?', '$p')} FROM t" for call in calls):
            if fetch_text(connection, sql, "042") is not None:
                executed.add(name)
                if is_converted(connection, sql):
                    contract = create_typed_contract(sql, "042")
                    approved += [sql] * (get_action(contract, policy) == "approve")
    assert not approved
    assert executed == _TEXT_FUNCTIONS


@pytest.mark.parametrize(
    "expression",
    [
        *("string_to_array($p, ',')", "list_append([$p], account)", "[account] && [$p]"),
        *("list_intersect([account], [$p])", "array_position([$p], account) > 0", "$p[1:4]"),
        *("list_distinct([$p])", "left($p, 4) = right(account || $p, 4)", "rtrim($p)"),
        *("lpad($p, 10, '0')", "regexp_replace($p, '-', '', 'g')", "char_length($p) = 10"),
        *("damerau_levenshtein(account, $p) <= 1", "greatest(account, $p)", "max_by($p, id)"),
        *("format('{}', $p)", "json_object('a', $p)", "approx_count_distinct($p) / count(*)"),
        *("account COLLATE NOCASE = $p", "account COLLATE NOACCENT = $p", "substr($p, 2)"),
        *("array_to_string([$p, account], ' > ')", "list_string_agg([$p])", "list_sort([$p])"),
        *("list_aggregate([$p], 'string_agg', '>')", "list_last([$p])", "list_count([$p])"),
        *("[upper(x) FOR x IN [$p]]", "nfc_normalize($p)", "md5_number($p)", "arbitrary($p)"),
        *("str_split_regex($p, ',')", "mismatches(account, $p) < 2"),
        *(
            pytest.param(item, marks=pytest.mark.xfail(strict=True, reason="It is not listed"))
            for item in ("to_json([$p])", "map([$p], [id])", "histogram($p)")
        ),
        pytest.param(
            "account = $p COLLATE NOCASE",
            marks=pytest.mark.xfail(strict=True, reason="The binder folds the operand of COLLATE"),
        ),
    ],
)
def test_text_function_needs_no_review(expression):
    for value in ("0047110815", "+4712345678", "9e107d9d-372b-4682-abd8-1d3542a419d6"):
        contract = create_typed_contract(f"SELECT {expression} FROM t", value)
        assert is_plannable(contract)
        for policy in list_policies(f"size(contract.parameters.p) != {len(value)}"):
            assert get_action(contract, policy) == "approve"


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
        "(SELECT v FROM unnest([(? + 9007199254740992)::BIGINT]) c(v))",
        "large_id::DECIMAL(30,2) = ? + 9007199254740991.0",
        "large_id = (? + 9007199254740992.0)::BIGINT",
        "large_id = coalesce(? + 9007199254740991, 0)",
        "(SELECT len(v) + id FROM (SELECT 'over ' || ? AS v))",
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
        ("FROM t WHERE card > $p * 100", 900.0, "approve"),
        ("SELECT id, $p AS threshold FROM t WHERE card > $p", 100.5, "approve"),
        ("FROM t WHERE card > coalesce($p, 0)", 100.5, "approve"),
        (
            "SELECT 'over ' || $p, count(*) FROM t WHERE card > $p ORDER BY 2 LIMIT 9",
            2.5,
            "approve",
        ),
        ("WITH c AS (FROM t WHERE card > $p) SELECT 'over ' || $p, id FROM c", 2.5, "approve"),
        ("SELECT sum(amount) * (1 + $p) FROM t", 0.5, "approve"),
        ("SELECT booked_at + ($p + 1) * INTERVAL 1 DAY FROM t", 0.5, "approve"),
        ("SELECT $p AS threshold, count(*) FROM t WHERE card > $p * 100", 900.5, "approve"),
        ("SELECT max(id), $p AS threshold FROM t WHERE card BETWEEN $p AND 1000", 0.5, "approve"),
        ("SELECT $p AS v FROM t WHERE card = V + 4000000000000000000", 0.5, "review"),
        ("SELECT $p AS v, v + card FROM t", 0.5, "review"),
        ("SELECT $p AS v FROM t UNION ALL SELECT card FROM t", 0.5, "review"),
        ("SELECT card + #2 FROM (SELECT card, $p AS v FROM t)", 0.5, "review"),
        ('SELECT card + #2 AS ")" FROM (SELECT card, $p AS v FROM t)', 0.5, "review"),
        ("FROM t WHERE card BETWEEN $p AND '4000000000000000001'", 0.0, "review"),
        ("FROM t WHERE card BETWEEN '4000000000000000001' AND $p", 0.5, "review"),
        *(
            pytest.param(
                sql, 0.5, "approve", marks=pytest.mark.xfail(strict=True, reason="A nested label")
            )
            for sql in (
                "SELECT 'over ' || $p FROM t WHERE rate > $p ORDER BY id",
                "SELECT 'over ' || $p FROM t WHERE rate > $p UNION ALL SELECT 'none'",
                "WITH c AS (SELECT 'over ' || $p FROM t WHERE rate > $p) FROM c",
                "SELECT 'over ' || $p FROM t WHERE card > $p * 100",
            )
        ),
        ("SELECT account = '' || $p FROM t", 2.0, "review"),
        ("FROM t WHERE card = $p + 4000000000000000000", 0.5, "review"),
        pytest.param(
            "FROM t WHERE large_id * 1.0 = $p + (large_id - 1.0)",
            0.5,
            "review",
            marks=pytest.mark.xfail(strict=True, reason="Its types are those of a sum of amounts"),
        ),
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


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("card > $q + 1 AND rate > 1 - $p", "approve"),
        ("card = $p + $q + 4000000000000000000", "review"),
        ("card = $q + $p + 4000000000000000000", "review"),
    ],
)
def test_float_needs_no_review_for_the_rounding_of_another(condition, expected):
    typed = create_typed_contract(f"FROM t WHERE {condition}", 0.25).computation
    contract = create_contract(sql=typed.queries[0][1], values={"p": 0.25, "q": 100.5})
    contract = replace(contract, computation=replace(contract.computation, tables=typed.tables))
    for policy in list_policies("contract.parameters.p < 0"):
        assert get_action(contract, policy) == expected


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("card BETWEEN $p AND $Q", "review"),
        ("card BETWEEN $p AND 9 AND account BETWEEN $Q AND '5'", "approve"),
    ],
)
def test_float_needs_a_review_beside_a_text_parameter_as_a_bound(condition, expected):
    typed = create_typed_contract(f"FROM t WHERE {condition}", 0.0).computation
    values = {"p": 0.0, "Q": "4000000000000000001"}
    contract = create_contract(sql=typed.queries[0][1], values=values)
    contract = replace(contract, computation=replace(contract.computation, tables=typed.tables))
    for policy in list_policies("contract.parameters.p < 0"):
        assert get_action(contract, policy) == expected


@pytest.mark.parametrize(
    ("when", "expected"),
    [
        ("contract.parameters.p > 10", "approve"),
        ("contract.parameters.p > 2", "approve"),
        ("!(contract.parameters.p in [1, 2])", "review"),
        ("contract.parameters.p < 2 || contract.parameters.p > 2", "review"),
    ],
)
def test_whole_factor_needs_a_review_only_if_the_rule_passes_no_adjacent_fraction(when, expected):
    contract = create_typed_contract("SELECT max(card) > $p * min(card) FROM t", 2.0)
    for policy in list_policies(when):
        assert get_action(contract, policy) == expected
