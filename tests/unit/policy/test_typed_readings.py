"""A value that selects a protected row in DuckDB passes no spelling of its rule."""

from datetime import datetime
from decimal import Decimal

import duckdb
import pytest
from msgspec.structs import replace

from consentry.ir.plan import Column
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


def create_typed_contract(sql, value):
    contract = create_contract(sql=sql, values={"p": value})
    columns = tuple(Column(name, sql_type) for name, (sql_type, _) in ROW.items())
    table = replace(contract.computation.tables[0], columns=columns)
    return replace(contract, computation=replace(contract.computation, tables=(table,)))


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
                assert evaluate_contract(contract, "bank_02", policy).action != "approve", value
            run = evaluate_review(contract, "bank_02", policies[0], unreviewed_names=["p"])
            assert run.action == "reject", (when, value)
        contract = create_typed_contract(sql, other_value)
        for policy in policies:
            assert evaluate_contract(contract, "bank_02", policy).action == "approve", when


@pytest.mark.parametrize(("scope", "access"), ACCESSES)
def test_converted_text_is_rejected_however_the_rule_selects_it(scope, access):
    policy, _ = list_policies(scope.format(f"{access} == 42"))
    contract = create_typed_contract("FROM t WHERE id = $p", "42")
    assert evaluate_contract(contract, "bank_02", policy).action == "reject"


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
    ],
)
def test_leading_zeros_need_a_review_only_if_the_sql_may_drop_them(sql, expected_action):
    contract = create_typed_contract(sql, "0047110815")
    for policy in list_policies("!contract.parameters.p.matches('^[0-9]{10}$')"):
        assert evaluate_contract(contract, "bank_02", policy).action == expected_action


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
