"""No owner releases rows under a `min_group_size` that the contract's plan does not measure."""

import asyncio
from contextlib import ExitStack, contextmanager, suppress
from unittest import mock

import pytest

from consentry.consent import plans
from consentry.consent.approval import decisions, renewals, reviews, validity
from consentry.model.errors import InvalidContractError
from consentry.policy import evaluation
from consentry.runs import drafting
from consentry.wire.contract import Conditions
from tests.simulation.alliance.test_conditions import (
    RULE,
    apply_policy,
    approve_contract,
    submit_draft,
)
from tests.simulation.alliance.test_planner_upgrade import finish_run, upgrade_members
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import MEMBERS, OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

SIZE = Conditions(min_group_size=5)


@contextmanager
def emulate_previous_release():
    """Release 0.6.0 plans a guard only for a policy's size, and accepts any other without one."""
    with ExitStack() as stack:
        stack.enter_context(mock.patch.object(decisions, "EVALUATION_VERSION", 2))
        stack.enter_context(mock.patch.object(drafting, "_create_guard", return_value=None))
        for module in (plans, renewals, reviews, validity, evaluation):
            stack.enter_context(
                mock.patch.object(module, "find_unmeasured_size", return_value=None)
            )
        yield


async def add_size_as_officer(member):
    async with start_workload(0) as workload:
        world = workload.world
        await apply_policy(world, member, 1)
        status = await submit_draft(workload)
        with suppress(InvalidContractError):
            await approve_contract(world, member, status.contract_id, SIZE)
        await asyncio.sleep(10)
        return world.counts["released batches"] > 0


async def add_size_by_rule(member):
    async with start_workload(0) as workload:
        rule = RULE | {"conditions": {"min_group_size": 5}}
        await apply_policy(workload.world, member, 1, rules=[rule])
        await submit_draft(workload)
        await asyncio.sleep(10)
        return workload.world.counts["released batches"] > 0


async def run_after_upgrade(setter):
    """Release 0.6.0 approves and runs the contract, and this release gets its second run."""
    async with start_workload(0) as workload:
        world, owner = workload.world, OWNERS[0]
        conditions = SIZE if setter == "contract" else Conditions()
        await apply_policy(world, owner, 1)

        async def submit_and_approve(analyst):
            await analyst.submit(workload.create_draft(max_runs=2, conditions=conditions))
            added = SIZE if setter == "officer" else None
            await approve_contract(world, owner, analyst.status.contract_id, added)

        with emulate_previous_release():
            first = await finish_run(world, submit_and_approve)
            assert await first.fetch_result(REQUESTER)
        with pytest.MonkeyPatch.context() as monkeypatch:
            await upgrade_members(world, monkeypatch, MEMBERS, planner.create_plan)
        batch_count = world.counts["released batches"]
        await finish_run(world, lambda item: item.start_run(first.status.contract_id))
        is_released = world.counts["released batches"] > batch_count
        assert setter != "officer" or await first.fetch_result(REQUESTER) == is_released
        return is_released


async def endorse_before_upgrade(_):
    """Only the officer of release 0.6.0 has added the size, and a rule completes the approval."""
    async with start_workload(0) as workload:
        world, owner = workload.world, OWNERS[0]
        await apply_policy(world, owner, 1, required_officers=2)
        with emulate_previous_release():
            status = await submit_draft(workload)
            await approve_contract(world, owner, status.contract_id, SIZE)
        with mock.patch("consentry.consent.approval.policies.list_loosenings", return_value=[]):
            await apply_policy(world, owner, 2, required_officers=2, rules=[RULE])
        await asyncio.sleep(10)
        return world.counts["released batches"] > 0


@pytest.mark.parametrize(
    ("run_scenario", "argument", "function"),
    [
        (add_size_as_officer, OWNERS[0], "consent.approval.reviews:Reviews._check_group_size"),
        (add_size_as_officer, REQUESTER, "consent.approval.reviews:Reviews._check_group_size"),
        (add_size_by_rule, REQUESTER, "policy.evaluation:_require_waiver"),
        (run_after_upgrade, "officer", "consent.approval.renewals:Renewals.check_earlier_size"),
        (run_after_upgrade, "contract", "consent.plans:Plans.check_own_group_size"),
        (endorse_before_upgrade, None, "policy.evaluation:add_officer_conditions"),
    ],
)
def test_unmeasured_size_releases_nothing(run_scenario, argument, function):
    assert not run_simulation(run_scenario(argument))
    with apply_mutation([Edit(function, "find_unmeasured_size(", "(lambda *_: None)(")]):
        assert run_simulation(run_scenario(argument))


def test_approval_without_a_size_outlasts_the_upgrade():
    assert run_simulation(run_after_upgrade(None))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the plan has no guard")
def test_officer_adds_a_size_to_a_contract_without_one():
    async def run_scenario():
        async with start_workload(0) as workload:
            await apply_policy(workload.world, OWNERS[0], 1)
            contract_id = (await submit_draft(workload)).contract_id
            with suppress(InvalidContractError):
                return await approve_contract(workload.world, OWNERS[0], contract_id, SIZE)

    info = run_simulation(run_scenario())
    assert info is not None
    assert info.state == "approved"
