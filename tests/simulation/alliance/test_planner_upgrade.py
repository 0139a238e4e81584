"""A contract is approved and run under one planner, and then the nodes restart with another."""

import asyncio

import pytest
from msgspec.structs import replace

from consentry.consent import plans
from consentry.consent.approval import decisions
from consentry.model.errors import InvalidContractError, RefusalReason
from consentry.policy import evaluation
from consentry.policy.document import parse_policy
from consentry.runs import drafting
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst
from tests.support.simulator.alliance.workload import ESCROW, MEMBERS, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

create_plan = planner.create_plan


def understate_uses(request):
    plan = create_plan(request)
    return replace(plan, column_usage=tuple(replace(u, uses=("join",)) for u in plan.column_usage))


def change_query(request):
    plan = create_plan(request)
    return replace(plan, queries=tuple(replace(q, sql=f" {q.sql}") for q in plan.queries))


def reorder_fragments(request):
    plan = create_plan(request)
    return replace(plan, fragments=plan.fragments[::-1])


def refuse_sql(request):
    raise InvalidContractError("the SQL is no longer supported")


async def finish_run(world, start):
    analyst = Analyst(world, REQUESTER)
    analyst.refusals = []
    analyst._check_refusal = lambda *refusal: analyst.refusals.append(refusal)
    await start(analyst)
    while not analyst.status.is_finished:
        await analyst.refresh_status(1.0)
    return analyst


async def upgrade_members(world, monkeypatch, members, new_planner):
    await asyncio.sleep(5)
    monkeypatch.setattr(plans, "VERSION", "later")
    for machine in (machine for member in members for machine in world.list_machines(member)):
        machine.crash()
        machine.boot()
        while not machine.is_serving:
            await asyncio.sleep(0.1)

        async def create_new_plan(request):
            return new_planner(request)

        machine.engine.create_plan = create_new_plan


async def apply_limits(world, table, limits):
    document = {
        "trusted_escrows": list(MEMBERS),
        "rules": [{"name": "all", "when": "true", "action": "approve"}],
        "tables": {table: limits},
    }
    [machine] = world.list_machines(OWNERS[0])
    call = machine.services.policies.apply_policy(OFFICER, parse_policy(document), 1)
    await machine.process.create_task(call)


@pytest.mark.parametrize(
    ("new_planner", "expected_message"),
    [(create_plan, "which the flows do not list"), (refuse_sql, "no longer")],
)
@pytest.mark.parametrize("is_limited", [False, True])
def test_stored_result_is_fetched_under_the_uses_of_the_new_planner(
    monkeypatch, new_planner, expected_message, is_limited
):
    async def run_scenario():
        async with start_workload(0) as workload:
            world, draft = workload.world, workload.create_draft(max_runs=2)
            if is_limited:
                [(_, table), *_] = planner.find_tables([("", draft.sql)])
                await apply_limits(world, table, {"columns": {"account_id": ["join"]}})
            first = await finish_run(world, lambda analyst: analyst.submit(draft))
            assert await first.fetch_result(REQUESTER)

            await upgrade_members(world, monkeypatch, MEMBERS, new_planner)
            for _ in range(2):
                assert await first.fetch_result(REQUESTER) != is_limited
            expected_reasons = [RefusalReason.POLICY_VIOLATION] * 2 * is_limited
            assert [reason for reason, _ in first.refusals] == expected_reasons
            release_count = world.counts["released batches"]
            second = await finish_run(world, lambda item: item.start_run(first.status.contract_id))
            assert expected_message in second.status.message
            assert world.counts["released batches"] == release_count

    monkeypatch.setattr(planner, "create_plan", understate_uses)
    run_simulation(run_scenario())


@pytest.mark.parametrize("has_group_size", [False, True])
def test_approval_of_an_earlier_format_is_evaluated_again(monkeypatch, has_group_size):
    """Format 2 has no `group_guard`, so its plan lacks the checks that the owner requires."""

    async def run_scenario():
        async with start_workload(0) as workload:
            world, draft = workload.world, workload.create_draft(max_runs=2)
            if has_group_size:
                [(_, table), *_] = planner.find_tables([("", draft.sql)])
                await apply_limits(world, table, {"min_group_size": 2})
            with monkeypatch.context() as earlier_release:
                earlier_release.setattr(drafting, "CONTRACT_FORMAT_VERSION", 2)
                earlier_release.setattr(decisions, "EVALUATION_VERSION", 0)
                earlier_release.setattr(drafting, "_create_guard", lambda *_: None)
                earlier_release.setattr(evaluation, "find_guard_violations", lambda *_: [])
                earlier_release.setattr(evaluation, "create_form_request", lambda *_, **__: None)
                first = await finish_run(world, lambda analyst: analyst.submit(draft))
                assert await first.fetch_result(REQUESTER)

            await upgrade_members(world, monkeypatch, MEMBERS, create_plan)
            assert await first.fetch_result(REQUESTER) != has_group_size
            release_count = world.counts["released batches"]
            second = await finish_run(world, lambda item: item.start_run(first.status.contract_id))
            assert second.status.state == ("refused" if has_group_size else "ready")
            assert ("planned without that limit" in (second.status.message or "")) == has_group_size
            assert (world.counts["released batches"] == release_count) == has_group_size

    run_simulation(run_scenario())


@pytest.mark.parametrize(
    ("members", "new_planner", "expected_state"),
    [
        (MEMBERS, reorder_fragments, "ready"),
        (OWNERS[:1], change_query, "ready"),
        (OWNERS[:1], reorder_fragments, "refused"),
    ],
)
def test_new_run_needs_one_plan_within_the_flows(monkeypatch, members, new_planner, expected_state):
    async def run_scenario():
        async with start_workload(0) as workload:
            world, draft = workload.world, workload.create_draft(TABLES, max_runs=2)
            first = await finish_run(world, lambda analyst: analyst.submit(draft))
            await upgrade_members(world, monkeypatch, members, new_planner)
            release_count = world.counts["released batches"]
            second = await finish_run(world, lambda item: item.start_run(first.status.contract_id))
            assert second.status.state == expected_state
            if expected_state == "refused":
                assert f"the permit of {OWNERS[0]} names another plan" in second.status.message
                assert world.counts["released batches"] == release_count

    run_simulation(run_scenario())


@pytest.mark.parametrize("member", [OWNERS[0], ESCROW])
@pytest.mark.parametrize("seed", range(4))
def test_run_is_delivered_without_stages_if_hash_keys_differ(caplog, member, seed):
    async def run_scenario():
        async def find_other_keys(request):
            return [replace(k, spread_columns=("1",)) for k in planner.find_hash_keys(request)]

        async with start_workload(seed, (ESCROW,), has_stages=True) as workload:
            world, draft = workload.world, workload.create_draft(TABLES)
            world.size_factors = dict(zip(OWNERS, (2, 1 / 64), strict=True))  # Both members hash.
            for machine in world.list_machines(member):
                machine.engine.find_hash_keys = find_other_keys
            analyst = await finish_run(world, lambda item: item.submit(draft))
            assert analyst.status.state == "ready", analyst.status.message
            assert await analyst.fetch_result(REQUESTER)

    run_simulation(run_scenario())
    assert "derives other hash keys" in caplog.text
