"""No rule approves conditions that test others' rows, or that count rows which the SQL drops."""

import asyncio
from unittest import mock

import pytest

from consentry.consent.approval import decisions
from consentry.model.errors import RefusalReason
from consentry.wire.contract import Conditions, DeliveryTerms
from tests.simulation.alliance.test_conditions import (
    RULE,
    apply_policy,
    approve_contract,
    submit_draft,
)
from tests.simulation.alliance.test_planner_upgrade import finish_run
from tests.support.simulator.alliance import quota_scenarios
from tests.support.simulator.alliance.attachment_scenarios import _run_attaching
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

ROW_LIMIT = Conditions(max_result_rows=10**6)
PARTITIONS = {"recipients": (REQUESTER, OWNERS[1]), "deliver": DeliveryTerms("account_id")}
WARNINGS = "consent.approval.condition_warnings"
DISCLOSURE_EDIT = Edit(f"{WARNINGS}:find_disclosing_condition", "added.merge(own) == added", "True")
FILTER_EDIT = Edit(f"{WARNINGS}:find_filtered_precondition", "table in counted", "False")


async def release_without_officer(rule_conditions, fields):
    async with start_workload(0) as workload:
        world, owner = workload.world, OWNERS[0]
        engine = world.list_machines(owner)[0].engine
        engine.find_filtered_tables = mock.AsyncMock(return_value=[(None, TABLES[0])])
        await apply_policy(world, owner, 1, rules=[RULE | {"conditions": rule_conditions}])
        await submit_draft(workload, **fields)
        await asyncio.sleep(10)
        return world.counts["released batches"] > 0


@pytest.mark.parametrize(
    ("rule_conditions", "fields", "edit"),
    [
        ({}, PARTITIONS | {"conditions": ROW_LIMIT}, DISCLOSURE_EDIT),
        ({}, {"recipients": (OWNERS[1],), "conditions": ROW_LIMIT}, DISCLOSURE_EDIT),
        ({"pre": ["input.row_count >= 1"]}, {}, FILTER_EDIT),
    ],
)
def test_rule_does_not_approve_the_contract(rule_conditions, fields, edit):
    assert not run_simulation(release_without_officer(rule_conditions, fields))
    with apply_mutation([edit]):
        assert run_simulation(release_without_officer(rule_conditions, fields))


@pytest.mark.parametrize(
    ("rule_conditions", "fields"),
    [
        ({}, PARTITIONS),
        ({}, {"conditions": ROW_LIMIT}),
        ({"pre": ["input.row_count <= 1000000"]}, {}),
        ({}, {"conditions": Conditions(pre=("input.row_count >= 1",))}),
    ],
)
def test_rule_approves_other_conditions(rule_conditions, fields):
    assert run_simulation(release_without_officer(rule_conditions, fields))


async def fetch_after_an_approval_of_0_6_0(has_officer):
    """Return the refusals of a result whose conditions 0.6.0 approved by a rule."""
    async with start_workload(0) as workload:
        draft = workload.create_draft(conditions=ROW_LIMIT, **PARTITIONS)
        with (
            mock.patch.object(decisions, "EVALUATION_VERSION", 2),
            mock.patch.object(decisions, "find_disclosing_condition", return_value=None),
        ):
            analyst = await finish_run(workload.world, lambda item: item.submit(draft))
            for owner in OWNERS if has_officer else ():
                await approve_contract(workload.world, owner, analyst.status.contract_id, None)
            assert await analyst.fetch_result(REQUESTER)
        await analyst.fetch_result(REQUESTER)
        return analyst.refusals


@pytest.mark.parametrize("has_officer", [False, True])
def test_upgrade_ends_a_rules_approval_of_the_conditions(has_officer):
    refusals = run_simulation(fetch_after_an_approval_of_0_6_0(has_officer))
    assert [refusal[0] for refusal in refusals] == [RefusalReason.POLICY_VIOLATION]
    edit = Edit("consent.approval.decisions:is_evaluated", "is_current and ", "")
    with apply_mutation([edit]):
        assert not run_simulation(fetch_after_an_approval_of_0_6_0(has_officer))


async def release_under_the_requesters_policy():
    async with start_workload(0) as workload:
        conditions = {"max_result_rows": ROW_LIMIT.max_result_rows}
        await apply_policy(workload.world, REQUESTER, 1, rules=[RULE | {"conditions": conditions}])
        await submit_draft(workload, **PARTITIONS)
        await asyncio.sleep(10)
        return workload.world.counts["released batches"] > 0


async def deliver_under_an_origins_condition():
    async with start_workload(0) as workload:
        draft = workload.create_draft(recipients=PARTITIONS["recipients"], conditions=ROW_LIMIT)
        origin = await workload.run_analysis(draft)
        status = (await _run_attaching(workload, origin, **PARTITIONS)).status
        assert status.state == "ready" or "its conditions would test rows" in status.message
        return status.state == "ready"


@pytest.mark.parametrize(
    "scenario", [release_under_the_requesters_policy, deliver_under_an_origins_condition]
)
def test_unseen_conditions_refuse_a_partitioned_run(scenario, monkeypatch):
    monkeypatch.setattr(Analyst, "_check_refusal", mock.Mock())  # The scenario causes the refusal
    assert not run_simulation(scenario())
    edit = Edit("protocol.constraints:is_implied", "return known", "return True or known")
    with apply_mutation([edit]):
        assert run_simulation(scenario())


async def release_under_a_recipients_row_limit():
    async with start_workload(0) as workload:
        conditions = {"max_result_rows": ROW_LIMIT.max_result_rows}
        await apply_policy(workload.world, OWNERS[1], 1, rules=[RULE | {"conditions": conditions}])
        status = await submit_draft(workload, **PARTITIONS)
        await asyncio.sleep(10)
        state = await workload.officers[OWNERS[0]].get_state(status.contract_id)
        return state, workload.world.counts["released batches"] > 0


def test_owner_reviews_the_conditions_of_another_recipient(monkeypatch):
    monkeypatch.setattr(Analyst, "_check_refusal", mock.Mock())  # The first mutation causes one
    scenario = release_under_a_recipients_row_limit
    assert run_simulation(scenario()) == ("pending", False)
    preview = Edit("runs.drafting:Drafter.create_contract", "unreviewed == Conditions()", "True")
    with apply_mutation([preview]):
        assert run_simulation(scenario()) == ("approved", False)
    with apply_mutation([Edit("protocol.constraints:list_observers", "*recipients", "")]):
        assert run_simulation(scenario()) == ("approved", True)


async def release_under_equal_row_limits(members):
    async with start_workload(0) as workload:
        conditions = {"max_result_rows": ROW_LIMIT.max_result_rows}
        for member in members:
            await apply_policy(workload.world, member, 1, rules=[RULE | {"conditions": conditions}])
        await submit_draft(workload, **PARTITIONS | {"recipients": (REQUESTER, *OWNERS)})
        await asyncio.sleep(10)
        return workload.world.counts["released batches"] > 0


def test_equal_conditions_of_recipients_need_the_review_of_each_owner_without_them():
    members = (REQUESTER, *OWNERS[1:])
    assert run_simulation(release_under_equal_row_limits((REQUESTER, *OWNERS)))
    assert not run_simulation(release_under_equal_row_limits(members))
    edit = Edit("protocol.constraints:find_unreviewed_conditions", "= all(", "= any(")
    with apply_mutation([edit]):
        assert run_simulation(release_under_equal_row_limits(members))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no owner reviews a contract twice")
def test_row_limit_of_a_recipients_officer_does_not_refuse_the_run():
    async def run_scenario():
        async with start_workload(0) as workload:
            await apply_policy(workload.world, OWNERS[1], 1, rules=[])
            analyst = await quota_scenarios.submit_draft(workload, **PARTITIONS)
            await asyncio.sleep(5)
            await approve_contract(workload.world, OWNERS[1], analyst.status.contract_id, ROW_LIMIT)
            return await quota_scenarios.wait_for_outcome(workload, analyst)

    assert run_simulation(run_scenario()).reason != "policy_violation"
