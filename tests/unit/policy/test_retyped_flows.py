"""A run's value may have another type than its default, if only casts and result types change."""

import datetime
from decimal import Decimal

import duckdb
import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.contracts.standing import create_child
from consentry.ir.plan import RESULT_QUERY, Column, PlanRequest, TableSchema
from consentry.model.errors import InvalidContractError
from consentry.planner.api import create_plan
from consentry.policy.children import verify_child
from consentry.policy.retyped_flows import has_retyped_flows
from consentry.protocol.containment import find_excess
from consentry.runs.children import retype_flows
from consentry.wire.contract import Contract, StandingTerms
from consentry.wire.flows import create_flows
from consentry.wire.parameter_limits import ParameterLimits

TYPES = {"id": "BIGINT", "amount": "DECIMAL(18,2)", "at": "TIMESTAMP", "day": "DATE"}
COLUMNS = (*map(Column, TYPES, TYPES.values()), Column("code", "VARCHAR"))
LARGE_ID = 3_000_000_001
CARD = 4_000_000_000_000_000_001
TIME = datetime.datetime(2026, 1, 1, 10)
CHANGES_RESULT_TYPE = pytest.mark.xfail(
    strict=True, raises=InvalidContractError, reason="A result column's type changes"
)


def create_contracts(sql, default, value):
    """Return the parent, and its child as a requester drafts it."""
    (parameter,) = create_parameters({"Value": default})
    computation = PlanRequest(
        ((RESULT_QUERY, f"SELECT {sql}".replace("FROM t", "FROM bank_02.t")),),
        (TableSchema("bank_02", "t", COLUMNS),),
        (("Value", parameter.type),),
    )
    parent = Contract(
        format_version=6,
        title="",
        purpose="fraud",
        requester="bank_01",
        requester_user="analyst",
        owners=("bank_02",),
        approvers=("bank_01", "bank_02"),
        recipients=("bank_01",),
        escrows=("bank_03",),
        computation=computation,
        parameters=(parameter,),
        flows=create_flows(create_plan(computation)),
        max_runs=9,
        created_at=0.0,
        expires_at=100.0,
        nonce="",
        standing=StandingTerms(None, {"Value": ParameterLimits()}),
    )
    parameters = create_parameters({"Value": value})
    return parent, create_child("parent", parent, parameters, 1.0, "", is_scheduled=False)


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        ("code FROM t WHERE id IN $Value", [[1], [LARGE_ID]]),
        ("code FROM t WHERE id = ANY($Value) AND code <> 'CAST('' AS )'", [[1], [LARGE_ID]]),
        ('code FROM t WHERE "at" >= $Value', [TIME.date(), TIME, TIME.astimezone(datetime.UTC)]),
        ('code FROM t WHERE "at" >= $Value', [TIME.date(), "2026-01-01"]),
        ("code FROM t WHERE day BETWEEN $Value - INTERVAL 1 DAY AND $Value", [TIME.date(), TIME]),
        ("count(*) FILTER (day >= $Value) FROM t", [TIME.date(), TIME]),
        ("code FROM t WHERE id::INTEGER BETWEEN $Value AND '9'", [1, LARGE_ID]),
        (f"code FROM t WHERE id BETWEEN $Value AND {CARD}", [1, LARGE_ID, Decimal("0.5")]),
        ("$Value, code FROM t", [1, LARGE_ID]),
        pytest.param("$Value, code FROM t", [1, LARGE_ID, 0.5], marks=CHANGES_RESULT_TYPE),
        pytest.param(
            "code, sum(amount * $Value) FROM t GROUP BY 1",
            [Decimal("0.5"), Decimal("10.25"), 2],
            marks=CHANGES_RESULT_TYPE,
        ),
    ],
)
def test_each_value_runs_under_each_default(sql, values):
    for default in values:
        for value in values:
            assert_accepted(sql, default, value)


@pytest.mark.parametrize(
    ("sql", "default", "value"),
    [
        ("code FROM t WHERE $Value IS NULL OR code = $Value", "a", None),
        pytest.param(
            "code, sum(amount * $Value) FROM t GROUP BY 1", 0.5, 2, marks=CHANGES_RESULT_TYPE
        ),
    ],
)
def test_value_runs_under_a_more_general_default(sql, default, value):
    assert_accepted(sql, default, value)


@pytest.mark.xfail(strict=True, reason="The flows do not show that the operands fit a float")
@pytest.mark.parametrize(("default", "value"), [(1, 0.5), (0.5, 1)])
def test_float_and_integer_run_beside_a_short_bound(default, value):
    assert_accepted("code FROM t WHERE amount BETWEEN $Value AND 100", default, value)


@pytest.mark.xfail(strict=True, raises=InvalidContractError, reason="Any term's text is counted")
@pytest.mark.parametrize(
    ("condition", "default", "value"),
    [
        ("day >= $Value AND code <> '42'", TIME.date(), TIME),
        ("day >= $Value AND day < DATE '2026-06-01'", TIME.date(), TIME),
        ("amount BETWEEN $Value AND 1000 AND code <> '42'", 1, LARGE_ID),
    ],
)
def test_retyped_value_runs_beside_unrelated_text(condition, default, value):
    assert_accepted(f"code FROM t WHERE {condition}", default, value)


@pytest.mark.parametrize(
    ("sql", "default", "value"),
    [
        (f"$Value, code FROM t WHERE id IN ($Value, {CARD})", 0, 0.0),
        (f"$Value, code FROM t WHERE id <= least($Value * 1000, {CARD})", 9 * 10**15, 9e15),
        (f"code FROM t WHERE id IN ($Value, {CARD}) AND amount::DOUBLE >= $Value", 0, 0.0),
    ],
)
def test_float_that_changes_the_flows_beside_a_large_integer_is_refused(sql, default, value):
    test_value_that_changes_the_released_rows_is_refused(sql, default, value)


def test_float_is_refused_if_another_value_changes_the_flows():
    sql = f"SELECT code FROM bank_02.t WHERE id IN ($p, {CARD}) AND id::INTEGER BETWEEN $q AND 9"
    base, _ = create_contracts("code FROM t WHERE id = $Value", 0, 0)

    def create_variant(**values):
        types = tuple((item.name, item.type) for item in create_parameters(values))
        computation = replace(
            base.computation, queries=((RESULT_QUERY, sql),), parameter_types=types
        )
        return replace(base, computation=computation, flows=create_flows(create_plan(computation)))

    parent = create_variant(p=0, q=1)
    assert has_retyped_flows(parent, create_variant(p=0, q=LARGE_ID))
    assert not has_retyped_flows(parent, create_variant(p=0.0, q=LARGE_ID))


def assert_accepted(sql, default, value):
    parent, child = create_contracts(sql, default, value)
    plan = create_plan(child.computation)
    child = retype_flows(parent, child, plan) or child
    verify_child("parent", parent, child)
    assert find_excess(child.computation, child.flows, plan) is None


@pytest.mark.parametrize(
    ("sql", "default", "value"),
    [
        pytest.param("code, sum(amount * $Value) FROM t GROUP BY 1", 2, 0.5, id="single_rows"),
        pytest.param("id FROM t WHERE code = $Value", None, "a", id="approved_without_rows"),
        pytest.param("id FROM t WHERE code = $Value", "07", 7, id="converted_text_column"),
    ],
)
def test_value_that_changes_the_released_rows_is_refused(sql, default, value):
    parent, child = create_contracts(sql, default, value)
    plan = create_plan(child.computation)
    with pytest.raises(InvalidContractError, match=r"parameters\.Value: with a value of the type"):
        retype_flows(parent, child, plan)
    with pytest.raises(InvalidContractError, match="other terms"):
        verify_child("parent", parent, replace(child, flows=create_flows(plan)))


@pytest.mark.parametrize(
    ("condition", "default", "value"),
    [
        (f"id BETWEEN $Value AND {CARD}", 0, 0.0),
        (f"id BETWEEN $Value AND '{CARD}'", 0, 0.0),
        (f"id BETWEEN $Value AND {CARD}", Decimal("0.0"), 0.0),
        (f"id NOT BETWEEN $Value AND {CARD}", 0.0, 0),
        (f"id BETWEEN $Value AND id - 1 OR id = {CARD}", 0, 0.0),
        ("amount BETWEEN $Value AND '2.495'", Decimal("0.001"), 0),
        ("amount BETWEEN $Value AND '2.495'", 0.0, 0),
        ("day BETWEEN '2026-01-01 09:00' AND $Value", TIME, TIME.date()),
    ],
)
def test_type_that_widens_a_fixed_bound_is_refused(condition, default, value):
    row = f"SELECT {CARD + 1} AS id, 2.5::DECIMAL(18,2) AS amount, DATE '2026-01-01' AS day"
    with duckdb.connect() as connection:
        sql = f"SELECT {condition} FROM ({row})"
        matches = [connection.execute(sql, {"Value": v}).fetchone() for v in (default, value)]
    assert matches == [(False,), (True,)]
    test_value_that_changes_the_released_rows_is_refused(
        f"code FROM t WHERE {condition}", default, value
    )


@pytest.mark.parametrize(
    "fields",
    [
        {"row_filter": None},
        {"row_filter": "contains($Value, id) AND code != 'CAST(b AS DATE)'"},
        {"source_columns": ("id", "code")},
    ],
)
def test_approver_refuses_any_other_change_of_the_flows(fields):
    sql = "code FROM t WHERE id IN $Value AND code <> 'b'"
    parent, child = create_contracts(sql, [1], [LARGE_ID])
    flows = retype_flows(parent, child, create_plan(child.computation)).flows
    flows = replace(flows, fragments=(replace(flows.fragments[0], **fields),))
    with pytest.raises(InvalidContractError, match="other terms"):
        verify_child("parent", parent, replace(child, flows=flows))


@pytest.mark.xfail(
    strict=True, raises=InvalidContractError, reason="the flows have NULL, no $Value"
)
def test_optional_filter_accepts_a_value_under_a_null_default():
    assert_accepted("id FROM t WHERE $Value IS NULL OR code = $Value", None, "a")
