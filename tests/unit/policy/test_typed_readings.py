"""A value that selects a protected row in DuckDB passes no spelling of its rule."""

import re
from datetime import datetime
from decimal import Decimal

import duckdb
import pytest
from msgspec.structs import replace

from consentry.ir.plan import Column
from consentry.planner.api import find_parameter_conversions
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract, evaluate_review
from tests.support.policies import create_contract

ACCOUNT = "12345678901234567890"
UUID = "aaaaaaaa-0000-4000-8000-000000000000"
ROW = {
    "id": ("BIGINT", "42"),
    "card": ("BIGINT", "4111111111111111"),
    "large_id": ("BIGINT", "9007199254740993"),
    "account": ("VARCHAR", ACCOUNT),
    "country": ("VARCHAR", "DE"),
    "is_staff": ("BOOLEAN", "true"),
    "rate": ("FLOAT", "0.1"),
    "amount": ("DECIMAL(9,2)", "1.50"),
    "device": ("UUID", UUID),
    "digest": ("BLOB", "AB"),
    "details": ("STRUCT(account BIGINT)", "{account: 42}"),
    "ids": ("BIGINT[]", "[42]"),
    "booked_at": ("TIMESTAMP", "2026-02-01 10:00:00.25"),
}
# Each way to apply a test to the parameter `p`, which `{}` stands for
ACCESSES = [
    ("{}", "contract.parameters.p"),
    ("{}", "contract.parameters['P']"),
    ("{}", "contract.parameters['p' + '']"),
    ("contract.parameters.exists(k, {})", "contract.parameters[k]"),
    ("['p', 'q'].exists(k, k in contract.parameters && {})", "contract.parameters[k]"),
    ("[contract.parameters].exists(m, {})", "m.p"),
    ("contract.parameters.map(k, contract.parameters[k]).exists(v, {})", "v"),
]
ID_VALUES = ["42", "042", " 42", "4.2e1", "0x2A", "4_2", "42.4", "41.5", 42.0, Decimal("42.0")]
CARD_VALUES = ["04111111111111111", "+4111111111111111", "4.111111111111111e15"]
# A test, an SQL condition, values that select `ROW`, and a value that the test does not match
CASES = [
    *(
        (test, "id = $p", ID_VALUES, 7)
        for test in ("{} == 42", "{} == 0x2a", "{} == 40 + 2", "{} in [42u]", "{} == int('42')")
    ),
    ("{} == 41 + contract.max_runs", "id = $p", ID_VALUES, "7"),
    (r"{} == '\x34\x32'", "id = $p", ID_VALUES, "7"),
    ("{} == '4' + '2'", "$p = t.id", ID_VALUES, "7"),
    ("{} >= '100'", "id <= $p", ["0100", "1e2"], "10"),
    ("{} < '42'", "id >= $p", ["5"], "43"),
    ("{} == 42", "id = cast_to_type($p, id)", [42.4], 43.4),
    ("{}.exists(i, i == 0x2a)", "id IN (SELECT unnest($p::BIGINT[]))", [["7", "042"]], ["7"]),
    *(
        (test, "card = $p", CARD_VALUES, "5111111111111111")
        for test in ("{}.startsWith('411111')", "{}.matches('^41+$')")
    ),
    ("string({}).startsWith('411111')", "card = $p", [*CARD_VALUES, 4.111111111111111e15], 5),
    ("{} == '9007199254740993'", "large_id = $p", [9007199254740992.0], "9007199254740992"),
    (f"{{}} == '{ACCOUNT}'", "account = $p", [Decimal(ACCOUNT)], ACCOUNT[:-1] + "1"),
    ("{} == 'DE'", "country IN $p", ["xDEx"], "xFRx"),
    ("{} == true", "is_staff = $p", [1, 1.0, Decimal("1.0"), "t", "YES"], False),
    ("{} == (1 < 2)", "is_staff = $p::BOOLEAN", [2, "t"], False),
    ("{} == 1", "is_staff = $p", ["yes", "T", True], "no"),
    ("{} == 'Y'", "is_staff = $p", ["t", "1", True, 1, 1.0], "N"),
    ("{} == 'AB'", "digest = $p", [r"\x41B", r"\x41\x42"], "AC"),
    (r"{} == '\\x41B'", "digest = $p", ["AB", r"A\x42"], "AC"),
    ("{}.startsWith('A')", "digest = $p", [r"\x41B"], r"\x42B"),
    ("[{}].map(i, string(i) + 'x') == ['42x']", "id = $p", ["042"], "7"),
    ("{} == 0.1", "rate = $p", ["0.100000001", Decimal("0.100000001")], 0.2),
    ("{} == 1.5", "amount = $p", ["1.504", "1.495"], "1.51"),
    ("{}.startsWith('aaaaaaaa-')", "device = $p", [UUID.upper(), UUID.replace("-", "")], "b"),
    (
        "{} > '2026-02-01T10:00:00Z'",
        "booked_at <= $p",
        [datetime(2026, 2, 1, 10, 0, 0, 500_000), "2026-02-01T10:00:00.5Z"],
        datetime(2026, 2, 1, 10),
    ),
    (
        "{} < '2026-02-01T10:00:00.5Z'",
        "booked_at >= $p",
        [datetime(2026, 2, 1, 10)],
        datetime(2026, 2, 1, 10, 0, 1),
    ),
    (
        "{} > '2026-02-01T11:00:00+01:00'",
        "booked_at <= $p",
        [datetime(2026, 2, 1, 10, 30)],
        datetime(2026, 2, 1, 9),
    ),
]
OPAQUE_STATEMENT = (
    "WITH RECURSIVE c(k, v, w) USING KEY (k, max(w) AS v) AS "
    "(SELECT id, amount, amount FROM t WHERE {} UNION ALL FROM c WHERE false) FROM c"
)
# Each converts the text `$p` to a number.
CONVERTING_STATEMENTS = [
    "WITH c(account) AS (SELECT id FROM t) FROM c WHERE account = $p",
    "FROM (SELECT account: id FROM t) WHERE account = $p",
    "FROM t WHERE details.account = $p",
    "WITH c AS (SELECT $p AS v) SELECT id FROM t, c WHERE v = id",
    "SELECT id FROM t, (VALUES ($p), ('1')) c(v) WHERE v = id",
    "SELECT id FROM t JOIN unnest([$p]) c(v) ON v = id",
    "SELECT id FROM t JOIN unnest([TRY_CAST($p AS BIGINT)::VARCHAR]) c(v) ON v = account",
    "SELECT id FROM t JOIN unnest(from_json('[\"' || $p || '\"]', '[\"BIGINT\"]')) c(v) ON v = id",
    "SELECT id FROM t, unnest([account, $p]) c(v) WHERE v = id",
    "SELECT id FROM t, unnest([id = $p]) c(v) WHERE v",
    "SELECT id FROM t, LATERAL (VALUES (account), ($p)) c(v) WHERE v = id",
    "SELECT id FROM t WHERE id = (SELECT max(v) FROM (SELECT $p AS v UNION SELECT 'x'))",
    "SELECT id FROM t WHERE EXISTS (SELECT 1 WHERE id = trim($p))",
    "SELECT id FROM t WHERE id = {v: $p, n: 1}.v",
    "SELECT id FROM t WHERE (id, account) = ($p, account)::STRUCT(a BIGINT, b TEXT)",
    "SELECT id FROM t WHERE id = from_json($p, '\"BIGINT\"')",
    "SELECT id FROM t WHERE list_filter([$p], lambda v: v = id) != []",
    "SELECT id FROM t WHERE list_filter(ids, lambda v: v = $p::BIGINT) != []",
    *(OPAQUE_STATEMENT.format(item) for item in ("id = $p", "id = trim($p)")),
    "SELECT id FROM t ORDER BY id = $p DESC LIMIT 1",
    "SELECT count(*) FILTER (id = $p) FROM t",
    "SELECT count(*) OVER (PARTITION BY id = $p) FROM t",
    "WITH RECURSIVE c(v, w) AS (SELECT 'x', $p UNION SELECT w, v FROM c WHERE TRY(v = 1)) FROM c",
    "PIVOT (SELECT country, id FROM t) ON country IN ('DE') USING max(id = $p)",
    "FROM t JOIN unnest(list_transform([$p], lambda x: x::BIGINT::VARCHAR)) c(v) ON account = v",
    "FROM t JOIN unnest([x::BIGINT::VARCHAR FOR x IN [$p]]) c(v) ON account = v",
    "FROM t, (SELECT $p AS w), unnest([account, w]) c(v) WHERE id = v::BIGINT",
    "FROM t, (SELECT $p AS w), unnest([id, w::BIGINT]) c(v) WHERE id = v",
    "FROM t, (SELECT $p AS w), unnest([account]) c(v) WHERE id = w::BIGINT",
    "WITH w AS (SELECT $p AS x) FROM t, unnest([account, (FROM w)]) c(v) WHERE id = v::BIGINT",
    "FROM t, (SELECT $p AS w) WHERE EXISTS (FROM unnest([account, w]) c(v) WHERE v = id)",
    "FROM t, (SELECT $p AS w), (VALUES (w), (account)) c(v) WHERE id = v::BIGINT",
    "FROM t, (VALUES ($p), (account)) c(v) WHERE id = v::BIGINT",
    "SELECT max(account) FILTER (id = $p) FROM t",
    "SELECT count(v::BIGINT) FROM t, (SELECT $p AS v)",
    "SELECT lag(account, 1, v) OVER ()::BIGINT FROM t, (SELECT $p AS v)",
]


def create_typed_contract(sql, value):
    sql = re.sub(r"FROM t\b", "FROM alliance.transactions t", sql)
    contract = create_contract(sql=sql, values={"p": value})
    columns = tuple(Column(name, sql_type) for name, (sql_type, _) in ROW.items())
    table = replace(contract.computation.tables[0], columns=columns)
    return replace(contract, computation=replace(contract.computation, tables=(table,)))


def get_action(contract, policy, evaluate=evaluate_contract, **options):
    conversions = find_parameter_conversions(contract.computation)
    return evaluate(contract, "bank_02", policy, conversions=conversions, **options).action


def list_policies(when):
    """Return a policy that rejects `when`, and one that approves only its negation."""
    rejection = {"name": "first", "when": when, "action": "reject"}
    approval = {"name": "last", "when": "true", "action": "approve"}
    return [
        parse_policy({"trusted_escrows": ["*"], "rules": rules})
        for rules in ([rejection, approval], [approval | {"when": f"!({when})"}])
    ]


@pytest.mark.parametrize(("test", "condition", "values", "other_value"), CASES)
def test_no_value_that_selects_the_row_is_approved(test, condition, values, other_value):
    row = ", ".join(f"'{text}'::{sql_type} AS {name}" for name, (sql_type, text) in ROW.items())
    sql = f"FROM t WHERE {condition}"
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute(f"CREATE TABLE t AS SELECT {row}")
        for value in values:
            assert connection.execute(sql, {"p": value}).fetchall(), value
    for scope, access in ACCESSES:
        when = scope.format(test.format(access))
        policies = list_policies(when)
        for value in values:
            contract = create_typed_contract(sql, value)
            for policy in policies:
                assert get_action(contract, policy) != "approve", value
            action = get_action(contract, policies[0], evaluate_review, unreviewed_names=["p"])
            assert action == "reject", (when, value)
        contract = create_typed_contract(sql, other_value)
        for policy in policies:
            assert get_action(contract, policy) == "approve", when


@pytest.mark.parametrize(("scope", "access"), ACCESSES)
def test_converted_text_is_rejected_however_the_rule_selects_it(scope, access):
    policy, _ = list_policies(scope.format(f"{access} == 42"))
    contract = create_typed_contract("FROM t WHERE id = $p", "42")
    assert get_action(contract, policy) == "reject"


@pytest.mark.parametrize(
    ("sql", "expected_action"),
    [
        ("SELECT id, account FROM t WHERE account = $p AND id > 0", "approve"),
        ("FROM t WHERE $p IS NULL OR $p = t.account OR country = $p", "approve"),
        ("FROM t WHERE account LIKE $p OR trim(account) = $p", "approve"),
        ("FROM t WHERE id = $p", "review"),
        ("FROM t WHERE account = $p OR id = $p", "review"),
        ("FROM t WHERE account::BIGINT = $p", "review"),
        ("FROM t WHERE account = $p::BIGINT", "review"),
        ("FROM (SELECT id AS account FROM t) WHERE account = $p", "review"),
        ("FROM (SELECT id account FROM t) WHERE account = $p", "review"),
        *((sql, "review") for sql in CONVERTING_STATEMENTS),
    ],
)
def test_leading_zeros_need_a_review_only_if_the_sql_may_drop_them(sql, expected_action):
    contract = create_typed_contract(sql, "0047110815")
    for policy in list_policies("!contract.parameters.p.matches('^[0-9]{10}$')"):
        assert get_action(contract, policy) == expected_action


@pytest.mark.parametrize(
    ("test", "matching_values", "other_values"),
    [
        ("{p} == {q}", ("042", "42"), ("9", "10")),
        ("{p} == {q}", ("42", 42), (41, 42)),
        ("{p} > {q}", ("10", "9"), ("10", "11")),
        ("{p} in {q}", ("042", ["7", "42"]), ("41", ["7", "42"])),
    ],
)
def test_two_parameters_are_also_compared_as_numbers(test, matching_values, other_values):
    when = test.format(p="contract.parameters.p", q="contract.parameters.q")
    for values, is_approved in ((matching_values, False), (other_values, True)):
        contract = create_contract(values=dict(zip("pq", values, strict=True)))
        for policy in list_policies(when):
            action = evaluate_contract(contract, "bank_02", policy).action
            assert (action == "approve") == is_approved


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(amount) FROM t WHERE $p IN (account, country) AND is_staff",
        "SELECT sum(amount) FROM t WHERE left(account, 6) = $p OR substr(account, 2) = $p",
        "SELECT sum(amount) FROM t WHERE account LIKE $p || '%' AND id > 0.5",
        OPAQUE_STATEMENT.format("account = $p"),
        "SELECT sum(amount) FROM t WHERE coalesce(account, country) = $p",
        "SELECT sum(amount) FROM t WHERE list_contains([$p], account) AND is_staff",
        "SELECT sum(amount) FROM t WHERE strpos(account, $p) > 0.5",
        "SELECT sum(amount) FROM t JOIN unnest(string_split($p, ',')) c(v) ON v = account",
        "SELECT sum(amount) FROM t, unnest([account, country]) c(v) WHERE v = $p",
        "SELECT sum(CASE WHEN account = $p THEN id END) + sum(amount) FROM t",
        "SELECT $p AS account, sum(country::DECIMAL(9,2)) FROM t WHERE t.account = $p",
        "SELECT t.account AS account, sum(amount) FROM t WHERE t.account = $p GROUP BY 1",
        "WITH c AS (SELECT account AS v, amount FROM t) SELECT sum(amount) FROM c WHERE v = $p",
        "SELECT count(*) / len([$p]) FROM t WHERE account = $p",
        "SELECT sum(amount) / count(DISTINCT v) FROM t JOIN unnest([$p]) c(v) ON v = account",
        "SELECT id / sum(id) OVER (PARTITION BY v) FROM t JOIN unnest([$p]) c(v) ON v = account",
        "SELECT sum(id) / count(*) FROM t, unnest([account, country]) c(v) WHERE account = $p",
        "SELECT sum(country::INT) FROM t, unnest([account, country]) c(v) WHERE account = $p",
        """FROM t, unnest(from_json(country, '["BIGINT"]')) c(v) WHERE account IN ($p, '42')""",
        "FROM t, range(json_array_length(country)::BIGINT) WHERE account = $p",
        "FROM t, unnest(list_filter(string_split($p, ','), lambda x: x <> '')) c(v)",
        "FROM t, unnest(CASE WHEN $p = '' THEN [] ELSE string_split($p, ',') END) c(v)",
        "FROM t WHERE account BETWEEN $p AND $p || 'z' OR account < $p OR account ILIKE $p",
        "FROM t WHERE upper(account) = upper(trim($p)) OR starts_with(account, $p)",
        "FROM t WHERE regexp_matches(account, $p) OR nullif($p, '') IS NULL",
    ],
)
def test_text_that_stays_text_is_approved_by_its_format(sql):
    for value in ("4711081500", "0047110815", "NO"):
        contract = create_typed_contract(sql, value)
        for policy in list_policies(f"size(contract.parameters.p) != {len(value)}"):
            assert get_action(contract, policy) == "approve"


@pytest.mark.parametrize(("operand", "value"), [("v", 42), ("v::BIGINT", "42")])
def test_number_from_a_lateral_unnest_may_be_converted_to_a_float(operand, value):
    sql = f"SELECT {operand} / 2 FROM t, unnest(CASE WHEN is_staff THEN [$p] END) c(v)"
    contract = create_typed_contract(sql, value)
    assert "DOUBLE" in find_parameter_conversions(contract.computation)["p"]


@pytest.mark.xfail(strict=True, reason="Any column beside a lateral VALUES may hold the parameter")
def test_cast_of_a_column_beside_lateral_values_converts_no_parameter():
    sql = "SELECT country::INT FROM t, (SELECT 1 w), (VALUES (w), (id)) WHERE account = $p"
    assert "p" not in find_parameter_conversions(create_typed_contract(sql, "042").computation)


def test_cast_of_a_column_beside_a_constant_argument_converts_no_parameter():
    sql = "SELECT round(sum(country::DECIMAL(9,2)), $digits) FROM t WHERE account = $p"
    request = create_typed_contract(sql, "042").computation
    request = replace(request, parameter_types=(*request.parameter_types, ("digits", "INTEGER")))
    assert "p" not in find_parameter_conversions(request)


@pytest.mark.parametrize(
    "source",
    [
        "unnest(list_transform([$p], lambda x: cast_to_type(x, 1) || '')) c(v) WHERE account = v",
        "unnest(list_filter(['42'], lambda x: $p = 42)) c(v) WHERE account = v",
        """(SELECT $p w), unnest(from_json('["' || w || '"]', '["BIGINT"]')) c(v) WHERE id = v""",
    ],
)
def test_implicit_conversion_in_a_table_function_is_found(source):
    contract = create_typed_contract(f"FROM t, {source}", "042")
    assert find_parameter_conversions(contract.computation).get("p")


def test_field_that_a_parameter_selects_may_have_any_type():
    contract = create_typed_contract(
        "FROM t WHERE struct_extract((account, id), $index) = $p", "042"
    )
    parameter_types = (*contract.computation.parameter_types, ("index", "INTEGER"))
    request = replace(contract.computation, parameter_types=parameter_types)
    assert "BIGINT" in find_parameter_conversions(request)["p"]


def test_statement_that_does_not_bind_may_convert_to_any_declared_type():
    contract = create_typed_contract("SELECT missing FROM t WHERE account = $p", "042")
    assert {"BIGINT", "UUID"} <= {*find_parameter_conversions(contract.computation)["p"]}


@pytest.mark.parametrize(
    "when",
    [
        "size(contract.parameters) > 12",
        "contract.parameters.exists(k, contract.parameters[k] in ['4711', 'DE'])",
    ],
)
def test_many_parameters_have_no_reading_that_the_rule_cannot_distinguish(when):
    contract = create_contract(values={f"p{index}": index for index in range(12)})
    for policy in list_policies(when):
        assert get_action(contract, policy) == "approve"


@pytest.mark.xfail(strict=True, reason="2^9 combinations of readings exceed the limit of 256")
def test_pattern_over_nine_number_parameters_approves():
    contract = create_contract(values={f"p{index}": index for index in range(9)})
    when = "contract.parameters.exists(k, string(contract.parameters[k]).startsWith('4111'))"
    for policy in list_policies(when):
        assert get_action(contract, policy) == "approve"
