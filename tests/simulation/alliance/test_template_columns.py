"""Another owner's columns cannot change what a template approves."""

import asyncio

import pytest
from msgspec.structs import replace

from consentry.consent.messages import CATALOG_LIFETIME_SECONDS
from consentry.ir.plan import Column
from consentry.planner.api import create_plan
from tests.simulation.alliance.test_conditions import apply_policy, call_service
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

OWNER, OTHER_OWNER = OWNERS
ALL_COLUMNS = (*planner.COLUMNS, Column("score", "BIGINT"))
# `score` binds to `accounts` if every owner has that column, and otherwise to the outer query.
SQL = (
    "SELECT score FROM (SELECT account_id AS score FROM alliance.transactions) "
    "WHERE EXISTS (FROM alliance.accounts WHERE score > $number) LIMIT 3"
)


async def submit_contract(workload, owners, sql=SQL):
    """Return the contract as the officer of `OWNER` sees it after the policy's evaluation."""
    analyst = Analyst(workload.world, REQUESTER)
    await analyst.submit(replace(workload.create_draft(), sql=sql, owners=owners))
    await asyncio.sleep(5)
    contract_id = analyst.status.contract_id
    return await call_service(
        workload.world, OWNER, lambda services: services.listing.get_contract(OFFICER, contract_id)
    )


async def get_state_after_change(reviewed_columns, changed_columns, owners=OWNERS):
    async with start_workload(0) as workload:
        world = workload.world
        world.storages[OWNER].columns = ALL_COLUMNS
        world.storages[OTHER_OWNER].columns = reviewed_columns
        for member in OWNERS:  # `OTHER_OWNER` never approves, so nothing is released.
            await apply_policy(world, member, 1)
        reviewed = await submit_contract(workload, owners)
        template = {"name": "reviewed", "hash": reviewed.template_hash}
        await apply_policy(world, OWNER, 2, templates=[template])
        world.storages[OTHER_OWNER].columns = changed_columns
        await apply_policy(world, OTHER_OWNER, 2, host_for=[REQUESTER])
        await asyncio.sleep(CATALOG_LIFETIME_SECONDS + 1)
        return (await submit_contract(workload, owners)).state


@pytest.fixture(autouse=True)
def use_production_planner(monkeypatch):
    monkeypatch.setattr(planner, "create_plan", create_plan)


def test_template_approves_under_the_reviewed_columns():
    assert run_simulation(get_state_after_change(ALL_COLUMNS, ALL_COLUMNS)) == "approved"


@pytest.mark.parametrize(
    ("changed_columns", "edit"),
    [
        (
            ALL_COLUMNS,
            Edit(
                "contracts.hashes:get_template_hash",
                "_list_columns(contract.computation)",
                "[]",
            ),
        ),
        (
            planner.COLUMNS,
            Edit(
                "consent.approval.decisions:Decisions.evaluate_rules", "if is_by_hash", "if False"
            ),
        ),
    ],
    ids=["completed_share", "incomplete_share"],
)
def test_template_that_was_reviewed_with_an_incomplete_share_approves_nothing(
    changed_columns, edit
):
    columns = planner.COLUMNS, changed_columns
    assert run_simulation(get_state_after_change(*columns)) == "pending"
    with apply_mutation([edit]):
        assert run_simulation(get_state_after_change(*columns)) == "approved"


def test_template_approves_nothing_after_another_owner_changes_the_united_type():
    columns = ALL_COLUMNS, (*planner.COLUMNS, Column("score", "DECIMAL(21,2)"))
    assert run_simulation(get_state_after_change(*columns)) == "pending"
    with apply_mutation([Edit("contracts.hashes:_list_columns", "column.type", '""')]):
        assert run_simulation(get_state_after_change(*columns)) == "approved"


def test_template_approves_nothing_after_the_first_owner_reorders_its_columns():
    columns = ALL_COLUMNS, ALL_COLUMNS[::-1]
    assert run_simulation(get_state_after_change(*columns, OWNERS[::-1])) == "pending"
    call = "_list_columns(contract.computation)"
    with apply_mutation([Edit("contracts.hashes:get_template_hash", call, f"sorted({call})")]):
        assert run_simulation(get_state_after_change(*columns, OWNERS[::-1])) == "approved"


async def get_state_under_another_owners_limits(own_limits, other_limits):
    async with start_workload(0) as workload:
        world, sql = workload.world, "SELECT count(*) + $number FROM alliance.accounts"
        for member in OWNERS:
            await apply_policy(world, member, 1)
        reviewed = await submit_contract(workload, OWNERS, sql)
        template = {"name": "reviewed", "hash": reviewed.template_hash}
        await apply_policy(world, OWNER, 2, templates=[template], tables={"accounts": own_limits})
        await apply_policy(world, OTHER_OWNER, 2, tables={"accounts": other_limits})
        await asyncio.sleep(CATALOG_LIFETIME_SECONDS + 1)
        return (await submit_contract(workload, OWNERS, sql)).state


@pytest.mark.parametrize(
    ("own_limits", "other_limits", "replaced"),
    [
        ({"min_group_size": 2}, {"subject": "account_id"}, "tables=tables, "),
        ({}, {"min_group_size": 2}, ", group_guard=own_guard"),
    ],
    ids=["subject", "size"],
)
def test_template_does_not_approve_what_another_owners_limits_release(
    own_limits, other_limits, replaced
):
    limits = own_limits, other_limits
    assert run_simulation(get_state_under_another_owners_limits(own_limits, {})) == "approved"
    assert run_simulation(get_state_under_another_owners_limits(*limits)) == "pending"
    with apply_mutation([Edit("policy.guards:restrict_computation", replaced, "")]):
        assert run_simulation(get_state_under_another_owners_limits(*limits)) == "approved"
