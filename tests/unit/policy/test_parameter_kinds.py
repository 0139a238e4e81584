"""A value passes a parameter's limits only if its type cannot change what the SQL delivers."""

from datetime import date, datetime
from decimal import Decimal

import duckdb
import pytest

from consentry.contracts.hashes import get_template_hash
from consentry.contracts.parameters import create_parameters
from consentry.contracts.standing import create_child
from consentry.model.errors import InvalidContractError
from consentry.policy.children import verify_child
from consentry.policy.document import parse_policy
from consentry.policy.evaluation import evaluate_contract
from consentry.policy.loosening import list_loosenings
from consentry.policy.parameter_kinds import convert_to_default_kind
from consentry.wire.contract import StandingTerms
from consentry.wire.parameter_limits import ParameterLimits, normalize_limits
from tests.support.policies import CREATED_AT, create_contract

CARD = 4_000_000_000_000_000_000
DAY, MIDNIGHT = date(2027, 1, 1), datetime(2027, 1, 1)
TABLE_SQL = (
    f"CREATE TABLE t AS SELECT {CARD} + i AS card, 1234 + 777 * i AS balance, "
    "(1.25 + i)::DECIMAL(9,2) AS amount, TIMESTAMP '2027-01-01 10:00' + to_days(i::INT) AS time "
    "FROM range(4) AS r(i)"
)


def is_allowed_by_parent(sql, limits, default, value):
    limits = normalize_limits("limits", ParameterLimits(**limits))
    terms = StandingTerms(None, {"P": limits})
    parent = create_contract(sql=sql, values={"P": default}, standing=terms)
    parameters = create_parameters({"P": value})
    child = create_child("parent", parent, parameters, CREATED_AT, "", is_scheduled=False)
    try:
        verify_child("parent", parent, child)
    except InvalidContractError:
        return False
    return True


def create_policy(contract, limits):
    template = {"name": "t", "hash": get_template_hash(contract), "parameters": {"p": limits}}
    return parse_policy({"trusted_escrows": ["*"], "templates": [template]})


def is_allowed_by_template(sql, limits, value):
    contract = create_contract(sql=sql, values={"P": value})
    evaluation = evaluate_contract(contract, "bank_02", create_policy(contract, limits))
    return evaluation.action == "approve"


@pytest.mark.parametrize(
    ("sql", "limits", "default", "value"),
    [
        ("SELECT balance // $p FROM t", {"values": [1000, 5000]}, 1000, 1000.0),
        ("SELECT balance // $p FROM t", {"values": [1000, 5000]}, 1000, Decimal("1000.0")),
        ("SELECT (balance // $p * $p)::BIGINT FROM t", {"min": 1000, "max": 1e6}, 1000, 1000.0),
        ("SELECT divide(balance, $p) FROM t WHERE balance > $p", {"min": 1000}, 1000, 1000.0),
        ("SELECT balance // x FROM t, (SELECT $p AS x)", {"min": 1000}, 1000, 1000.0),
        ("SELECT balance // $p[1] FROM t", {"min": 1000}, [1000], [1000.0]),
        ("SELECT balance // list_transform([0], lambda x: $p)[1] FROM t", {"min": 9}, 9, 9.0),
        ("FROM t WHERE card = $p", {"values": [CARD]}, CARD, float(CARD)),
        ("FROM t WHERE card = $p + 4000000000000000000", {"values": [0]}, 0, 0.0),
        ("FROM t WHERE card IN ($p, 4000000000000000000)", {"values": [0]}, 0, 0.0),
        ("FROM t WHERE card BETWEEN $p AND 4000000000000000000", {"values": [0]}, 0, 0.0),
        ("FROM t WHERE card IN $p", {"max_items": 1}, [CARD], [float(CARD)]),
        ("SELECT balance // ($p) band FROM t", {"min": 1000}, 1000, 1000.0),
        ("FROM t WHERE card = ($p) + 4000000000000000000", {"values": [0]}, 0, 0.0),
        ("FROM t WHERE card BETWEEN $p AND 4000000000000000000.5", {"values": [0]}, 0, 0.0),
        (f"FROM t WHERE card BETWEEN $p AND '{CARD}'", {"min": 0}, 0, 0.0),
        ("FROM t, t u WHERE t.card BETWEEN $p AND u.card", {"values": [0]}, 0, 0.0),
        ("SELECT cast_to_type(time, $p) FROM t", {"min": DAY}, DAY, MIDNIGHT),
        ("SELECT cast_to_type(time, $p) FROM t", {"min": DAY}, DAY, "2027-01-01"),
        ("SELECT cast_to_type(amount, $p) FROM t", {"min": 0.5}, Decimal(1), Decimal("1.00")),
    ],
)
def test_type_that_changes_the_result_is_refused(sql, limits, default, value):
    with duckdb.connect() as connection:
        connection.execute(TABLE_SQL)
        expected, actual = (connection.execute(sql, {"p": v}).fetchall() for v in (default, value))
    assert actual != expected
    assert is_allowed_by_parent(sql, limits, default, default)
    assert not is_allowed_by_parent(sql, limits, default, value)
    assert not is_allowed_by_template(sql, limits, value)


@pytest.mark.parametrize(
    ("sql", "default", "value"),
    [
        ("SELECT (balance + $p) // 1000 FROM t", 0, 0.0),
        ("FROM t WHERE card = $p", CARD, float(CARD)),
        ("FROM t WHERE card IN $p", [CARD], [float(CARD)]),
        ("SELECT cast_to_type(time, $p) FROM t", DAY, MIDNIGHT),
        pytest.param(
            f"FROM t WHERE card = $p + {CARD}",
            0,
            0.5,
            marks=pytest.mark.xfail(strict=True, reason="The tokens do not show the types"),
        ),
    ],
)
def test_unlimited_value_keeps_a_kind_that_decides_the_precision(sql, default, value):
    assert not is_allowed_by_parent(sql, {}, default, value)


@pytest.mark.parametrize(
    ("sql", "limits", "default", "value"),
    [
        ("SELECT balance // $p FROM t", {"min": 1000}, 1000, CARD),
        ("SELECT cast_to_type(amount, $p) FROM t", {"min": 1}, CARD, 1),
        ("FROM t WHERE card IN $p", {"max_items": 2}, [1], [CARD, 2]),
        ("FROM t WHERE card IN $p", {"max_items": 2}, [1], []),
        ("SELECT balance // 10 FROM t WHERE amount >= $p", {"min": 900}, 1000, 950.5),
        ("FROM t WHERE card > 0 AND $p < amount ORDER BY 1", {"min": 900}, 900, Decimal("950.5")),
        ("FROM t WHERE amount BETWEEN $p AND 5000", {"min": 900}, 1000, 950.5),
        ("FROM t WHERE amount BETWEEN $p AND 9999.99", {"min": 900}, 1000, 950.5),
        ("FROM t WHERE $p BETWEEN amount AND balance", {"min": 900}, 1000, 950.5),
        ("FROM t WHERE amount >= ($p)", {"min": 900}, 1000, 950.5),
        ("FROM t WHERE NOT $p > amount", {"min": 900}, 1000, 950.5),
        ("FROM t ORDER BY amount >= $p DESC", {"min": 900}, 1000, 950.5),
        ("SELECT amount >= $p is_large FROM t", {"min": 900}, 1000, 950.5),
        ("FROM t JOIN u ON amount >= $p FULL JOIN v ON true", {"min": 900}, 1000, 950.5),
        ("FROM t WHERE amount = ANY($p)", {"min": 900}, [1000], [950.5]),
        ("SELECT amount * $p::DOUBLE FROM t", {"min": 0}, 1, 0.5),
        ("SELECT amount * $p FROM t", {"min": 0.0, "max": 1.0}, 1.0, 0.5),
        ("SELECT amount * $p FROM t", {"min": 0, "max": 0.5}, Decimal("0.5"), Decimal("0.25")),
        ("FROM t WHERE time >= $p", {"min": DAY}, DAY, MIDNIGHT),
        ("FROM t WHERE time >= CAST($p AS DATE) - 1", {"min": DAY}, DAY, "2027-01-02"),
    ],
)
def test_type_that_cannot_change_the_result_is_allowed(sql, limits, default, value):
    assert is_allowed_by_parent(sql, limits, default, value)
    assert is_allowed_by_template(sql, limits, value)


@pytest.mark.parametrize("is_template", [False, True])
@pytest.mark.parametrize("condition", ["in [1000, 4000000000000000000]", ">= 1000"])
@pytest.mark.parametrize(
    ("sql", "value", "expected"),
    [
        ("SELECT balance // $p FROM t", 1000, "approve"),
        ("SELECT balance // $p FROM t", 1000.0, "review"),
        ("SELECT balance // $p FROM t", Decimal("1000.0"), "review"),
        ("SELECT cast_to_type(amount, $p) FROM t", 1000.0, "review"),
        ("SELECT cast_to_type($p, $p) FROM t", 1000.0, "review"),
        ("SELECT cast_to_type($p, amount) FROM t", 1000.0, "approve"),
        ("FROM t WHERE card = $p", float(CARD), "review"),
        ("SELECT balance // 10 FROM t WHERE amount > $p", 1000.0, "approve"),
        ("SELECT amount * $p FROM t", 1000.0, "approve"),
    ],
)
def test_float_does_not_pass_an_approving_when(sql, value, expected, condition, is_template):
    contract = create_contract(sql=sql, values={"P": value})
    entry = {"name": "entry", "when": f"contract.parameters.p {condition}"}
    entry |= {"hash": get_template_hash(contract)} if is_template else {"action": "approve"}
    entries = {"templates" if is_template else "rules": [entry]}
    policy = parse_policy({"trusted_escrows": ["*"], **entries})
    assert evaluate_contract(contract, "bank_02", policy).action == expected


@pytest.mark.parametrize("action", ["reject", "review"])
@pytest.mark.parametrize(
    ("when", "value", "expected"),
    [
        ("contract.parameters.p < 1000", 1000, "approve"),
        ("contract.parameters.p < 1000", 1000.0, "review"),
        ("has(contract.parameters.p) && contract.parameters.p in [1, 10]", 1000.0, "review"),
        ("contract.parameters.exists(k, contract.parameters[k] < 1000)", 1000.0, "review"),
        ("contract.parameters.p < 1000.0", 1000.0, "approve"),
        ("has(contract.parameters.q) && contract.parameters.q < 1000", 1000.0, "approve"),
        ("contract.parameters.p < 1000 && contract.title == 'other'", 1000.0, "approve"),
        ("contract.parameters.exists(k, contract.parameters[k] == 'ACC1')", 1000.0, "approve"),
        ("string(contract.parameters.p) in ['ACC1', 'ACC2']", 1000.0, "approve"),
        ("contract.parameters.p in ['ACC1', '1']", 1000.0, "review"),
        ("contract.parameters.exists(k, !(k in ['p', 'q']))", 1000.0, "approve"),
        ("contract.parameters == {}", 1000.0, "approve"),
        ("contract.parameters == {'p': 1}", 1000.0, "review"),
        ("double(contract.parameters.p) < 0.5", 1000.0, "approve"),
        ("double(contract.parameters.p) < double(1000)", 1000.0, "review"),
        ("has(contract.parameters.p) ? contract.parameters.p < 0.5 : true", 1000.0, "approve"),
        ("has(contract.parameters.P) ? contract.parameters.P < 1000 : false", 1000.0, "review"),
        ("has(contract.parameters.days) && contract.parameters.p < 1000", 1000.0, "approve"),
        ("contract.parameters.days && contract.parameters.p < 1000", 1000.0, "review"),
    ],
)
def test_float_does_not_pass_a_rejecting_when(when, value, expected, action):
    contract = create_contract(sql="SELECT balance // $p FROM t", values={"p": value})
    rules = [
        {"name": "narrow", "when": when, "action": action},
        {"name": "other", "when": "true", "action": "approve"},
    ]
    policy = parse_policy({"trusted_escrows": ["*"], "rules": rules})
    assert evaluate_contract(contract, "bank_02", policy).action == expected


@pytest.mark.xfail(strict=True, reason="The tokens do not show that the operands fit a float")
@pytest.mark.parametrize("condition", ["amount BETWEEN $p AND amount + 1", "amount > amount * $p"])
def test_float_beside_narrow_columns_passes_integer_limits(condition):
    assert is_allowed_by_template(f"FROM t WHERE {condition}", {"min": 0}, 0.25)


@pytest.mark.xfail(strict=True, reason="A gateway of 0.6.0 does not convert a run's values")
@pytest.mark.parametrize(
    ("condition", "limits", "default", "value"),
    [
        ("amount > balance * $p", {"min": 0.0}, 0.5, 1),
        ("amount > balance * $p", {"min": 0.0}, Decimal("0.5"), 0.25),
        ("time >= $p - INTERVAL 1 DAY", {"min": DAY}, MIDNIGHT, DAY),
    ],
)
def test_owner_accepts_unconverted_exact_value(condition, limits, default, value):
    assert is_allowed_by_parent(f"FROM t WHERE {condition}", limits, default, value)


def test_float_limit_in_place_of_an_integer_is_a_loosening():
    strict, loose = (create_policy(create_contract(), {"min": bound}) for bound in (1000, 1000.0))
    assert list_loosenings(strict, loose)
    assert not list_loosenings(loose, strict)


@pytest.mark.parametrize(
    ("default", "value", "expected"),
    [
        (1, 1000.0, 1000),
        ([1], [Decimal("2.0"), None], [2, None]),
        (1, 0.5, 0.5),
        (1, float(CARD), float(CARD)),
        (1, True, True),
        (0.5, 2, 2.0),
        (0.5, CARD + 1, CARD + 1),
        (Decimal("0.5"), 0.1, Decimal("0.1")),
        (MIDNIGHT, DAY, MIDNIGHT),
    ],
)
def test_value_is_converted_only_if_that_is_exact(default, value, expected):
    (parameter,) = create_parameters({"p": default})
    assert repr(convert_to_default_kind(value, parameter)) == repr(expected)


@pytest.mark.parametrize(
    ("when", "expected"),
    [
        ("contract.parameters.p <= 0.5", "approve"),
        ("contract.parameters.p >= 0.0 && contract.purpose != 'case 7'", "approve"),
        ("contract.parameters.p >= 0 && contract.parameters.p <= 0.5", "review"),
        ("contract.parameters.p >= int('0') && contract.parameters.p <= 0.5", "review"),
        ("contract.parameters.p >= 0 && contract.purpose != '0.5'", "review"),
        ("string(contract.parameters.p) == '0.25' && 0.1 < 0.5", "review"),
        ("contract.parameters.p <= size(contract.owners) && 0.1 < 0.5", "review"),
        ("'''it's''' != '' && contract.parameters.p >= 0 && 'x' != '' && 0.1 < 0.5", "review"),
        (r"contract.parameters.p <= .5 && !contract.title.matches('^\\d+$')", "approve"),
        ("1.0e-3 <= contract.parameters.p && contract.max_runs < 100", "approve"),
        ("!has(contract.parameters.p) || contract.parameters.p in [0.25, 0.5]", "approve"),
        ("size(contract.parameters) <= 3", "approve"),
        ("has(contract.parameters.p)", "approve"),
    ],
)
def test_when_with_only_float_bounds_approves_a_float(when, expected):
    contract = create_contract(sql="SELECT balance // 6, amount * $p FROM t", values={"p": 0.25})
    rules = [{"name": "entry", "when": when, "action": "approve"}]
    policy = parse_policy({"trusted_escrows": ["*"], "rules": rules})
    assert evaluate_contract(contract, "bank_02", policy).action == expected
