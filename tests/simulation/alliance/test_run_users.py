"""The child of a standing contract names its parent's user, or a recipient who started the run."""

import asyncio
import contextlib
from functools import partial

import pytest
from msgspec.structs import replace

from consentry.consent.messages import RequestApproval
from consentry.contracts.standing import create_child
from consentry.model.errors import ConsentryError, RefusedError
from consentry.wire.attachments import AttachmentDraft
from consentry.wire.contract import ScheduleDraft
from consentry.wire.parameter_limits import ParameterLimits
from tests.simulation.alliance.test_conditions import RULE, apply_policy
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.quota_scenarios import call_services
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation


async def propose_children():
    """Return whether an owner approves each child, by its user and whether it is scheduled."""
    async with start_workload(0) as workload:
        world, outcomes = workload.world, {}
        world.checker.dishonest_member = REQUESTER
        (machine,), (owner,) = map(world.list_machines, (REQUESTER, OWNERS[0]))
        draft = workload.create_draft(
            schedule=ScheduleDraft("1h", start="1970-01-02"),
            run_parameters={"number": ParameterLimits(min=0, max=100)},
            recipients=(f"{REQUESTER}/{ANALYST.name}", f"{REQUESTER}/colleague"),
        )
        entry = await call_any_node(
            world,
            REQUESTER,
            lambda m: m.services.gateway._drafter.create_contract(ANALYST, draft),
            4,
        )
        parent, call = entry.contract, machine.transport.call
        await machine.process.run(call, owner.node, RequestApproval(entry.signed, "requester.1", 0))
        for slot, key in enumerate([("colleague", False), ("colleague", True), ("intern", False)]):
            arguments = (
                entry.contract_id,
                parent,
                parent.parameters,
                parent.created_at,
                f"{slot:016}",
            )
            child = create_child(*arguments, is_scheduled=key[1], user=key[0])
            request, outcomes[key] = (
                RequestApproval(machine.signer.sign(child), "requester.1", 0, slot),
                False,
            )
            with contextlib.suppress(ConsentryError):
                reply = await machine.process.run(call, owner.node, request)
                outcomes[key] = reply.approval is not None
        return outcomes


async def start_run_as_rejected_user():
    """Return whether an owner releases rows for a further run by a user whom a rule rejects."""
    async with start_workload(0) as workload:
        world, intern = workload.world, replace(ANALYST, name="intern")
        rule = {"name": "interns", "when": 'contract.requester_user == "intern"'}
        await apply_policy(world, OWNERS[0], 1, rules=[rule | {"action": "reject"}, RULE])
        draft = workload.create_draft(recipients=(REQUESTER,), max_runs=2)
        first = await workload.run_analysis(draft)
        batch_count = world.counts["released batches"]
        await call_any_node(
            world,
            REQUESTER,
            lambda m: m.services.gateway.start_run(intern, first.status.contract_id, "key"),
            4,
        )
        await asyncio.sleep(10)
        return world.counts["released batches"] > batch_count


def test_rules_see_the_user_of_a_further_run():
    assert not run_simulation(start_run_as_rejected_user())
    edit = Edit("consent.approval.run_users:_find_refusal_cause", "not proposers.is_approved", "1")
    with apply_mutation([edit]):
        assert run_simulation(start_run_as_rejected_user())


async def reject_user_of_attached_run(depth):
    """Return whether a result that derives from the run of a rejected user is delivered."""
    async with start_workload(0) as workload:
        world, intern = workload.world, replace(ANALYST, name="intern")
        [services] = (machine.services for machine in world.list_machines(REQUESTER))

        def call_gateway(operation):
            return call_any_node(world, REQUESTER, lambda _: operation(), 4)

        draft = workload.create_draft(recipients=(REQUESTER,), max_runs=2)
        contract_id = (await workload.run_analysis(draft)).status.contract_id
        status = await call_gateway(lambda: services.gateway.start_run(intern, contract_id, "key"))
        run_ids = [status.run_id]
        await asyncio.sleep(10)
        for _ in range(depth):
            draft = replace(
                workload.create_draft(attachments={"earlier": AttachmentDraft(run_id=run_ids[-1])}),
                sql="SELECT * FROM alliance.transactions, attached.earlier LIMIT 3",
            )
            analyst = Analyst(world, REQUESTER)
            await analyst.submit(draft)
            await asyncio.sleep(10)
            run_ids.append(analyst.status.run_id)

        async def list_states():
            calls = (partial(services.gateway.get_current_status, ANALYST, i) for i in run_ids)
            return {(await call_gateway(call)).current_state for call in calls}

        assert await list_states() == {"ready"}
        rule = {"name": "interns", "when": 'contract.requester_user == "intern"'}
        await apply_policy(world, OWNERS[0], 1, rules=[rule | {"action": "reject"}, RULE])
        assert await list_states() == {"policy_violation"}
        try:
            await call_gateway(lambda: services.deliveries.fetch_schema(ANALYST, run_ids[-1]))
        except RefusedError:
            return False
        return True


@pytest.mark.parametrize("depth", [1, 2])
def test_rules_see_the_user_of_an_attached_run(depth):
    assert not run_simulation(reject_user_of_attached_run(depth))
    target = "consent.permits.issuer:Permits._find_origins"
    with apply_mutation([Edit(target, "if entry.contract.attached_runs", "if False")]):
        assert run_simulation(reject_user_of_attached_run(depth))


@pytest.mark.parametrize(
    ("interval", "expected_states"),
    [("8s", ["active", "refused", "refused"]), ("1h", ["active", "suspended", "active"])],
)
def test_schedule_reports_the_rejected_user_of_an_attached_run(interval, expected_states):
    async def run_scenario():
        async with start_workload(0) as workload:
            call, intern = partial(call_services, workload, REQUESTER), replace(ANALYST, name="new")
            draft = workload.create_draft(recipients=(REQUESTER,), max_runs=2)
            contract_id = (await workload.run_analysis(draft)).status.contract_id
            status = await call(lambda node: node.gateway.start_run(intern, contract_id, "key"))
            await asyncio.sleep(10)
            draft = workload.create_draft(
                attachments={"earlier": AttachmentDraft(run_id=status.run_id)},
                schedule=ScheduleDraft(interval),
                max_runs=20,
            )
            draft = replace(draft, sql="FROM alliance.transactions, attached.earlier LIMIT 3")
            await call(lambda node: node.gateway.submit(ANALYST, draft, "schedule"))
            rule = {"name": "new", "when": 'contract.requester_user == "new"', "action": "reject"}
            standing, states = RULE | {"allow_standing": True}, []
            for version, rules in enumerate([[standing], [rule, standing], [standing]], 1):
                await apply_policy(workload.world, OWNERS[0], version, rules=rules)
                await asyncio.sleep(12)
                [schedule] = await call(lambda node: node.schedules.list_schedules(ANALYST))
                states.append(schedule.state)
            return states

    assert run_simulation(run_scenario()) == expected_states


def test_only_a_recipient_starts_a_run_under_another_name():
    outcomes = run_simulation(propose_children())
    assert [key for key, is_approved in outcomes.items() if is_approved] == [("colleague", False)]


@pytest.mark.parametrize(
    "check", ["not is_scheduled and", "and is_recipient(name, parent.recipients)"]
)
def test_mutation_is_detected(check):
    edit = Edit("policy.children:verify_child", check, "")
    with apply_mutation([edit]), pytest.raises(Violation, match="under the name"):
        run_simulation(propose_children())
