"""An owner tells the size of a table only for a key check that the contract declares."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from consentry.consent.target_sizes import list_sized_tables
from consentry.model.contract import Conditions
from consentry.model.flows import create_flows
from tests.unit.planner.join_queries import create_alliance

SQL = (
    "SELECT p.id, a.name FROM alliance.payments p "
    "JOIN alliance.accounts a ON a.account = p.payee WHERE p.id % 100 = 5"
)


@pytest.mark.parametrize("is_declared", [True, False])
def test_size_is_disclosed_only_for_a_declared_check(is_declared):
    plan = create_alliance("integer").plan(SQL)
    flows = create_flows(plan) if is_declared else replace(create_flows(plan), key_checks=())
    contract = SimpleNamespace(plan=flows, conditions=Conditions(), owners=("bank_01",))
    permit = SimpleNamespace(has_column_limits=False, conditions=Conditions())

    assert list_sized_tables("bank_01", contract, plan, permit) == ["accounts"] * is_declared
