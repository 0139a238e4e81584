"""P2: a draft returns no column name of an attached run that is revoked while the draft waits."""

import asyncio

import pytest
from msgspec.structs import replace

from consentry.model.errors import ConsentryError, InvalidContractError, RefusedError
from consentry.runs import drafting, gateway
from consentry.wire.attachments import AttachmentDraft
from consentry.wire.consent import Scope
from tests.support.simulator.alliance.quota_scenarios import OWNER, call_services
from tests.support.simulator.alliance.scenarios import pause_machine, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

DRAFTING = (drafting, "preview_unreviewed_conditions")


async def create_attaching_draft(workload):
    origin = (await workload.run_analysis(workload.create_draft())).status
    draft = workload.create_draft(attachments={"earlier": AttachmentDraft(run_id=origin.run_id)})
    return replace(draft, sql="FROM alliance.transactions, attached.earlier LIMIT 3"), origin


async def revoke_during_draft(monkeypatch, operation, step, *, error=None, paused_member=None):
    """Revoke the attached run once the function `step` has returned. Return the call's outcome."""
    async with start_workload(0) as workload:
        draft, origin = await create_attaching_draft(workload)
        function, has_returned, may_continue = getattr(*step), asyncio.Event(), asyncio.Event()

        async def delay_step(*arguments, **options):
            result = await function(*arguments, **options)
            has_returned.set()
            await may_continue.wait()
            if error is not None:
                raise error
            return result

        async def send_draft(node):
            arguments = (ANALYST, draft, "key") if operation == "submit" else (ANALYST, draft)
            try:
                return await getattr(node.gateway, operation)(*arguments)
            except ConsentryError as failure:
                return failure

        with monkeypatch.context() as patch:
            patch.setattr(*step, delay_step)
            call = asyncio.create_task(call_services(workload, REQUESTER, send_draft))
            await has_returned.wait()
            if paused_member == ESCROW:
                pause_machine(workload, workload.world.list_machines(ESCROW)[0], 20)
                may_continue.set()
                await asyncio.sleep(0.5)
            await workload.officers[OWNER].revoke(Scope("contract", origin.contract_id))
            if paused_member == OWNER:
                pause_machine(workload, workload.world.list_machines(OWNER)[0], 20)
            may_continue.set()
            return await call


@pytest.mark.parametrize(
    ("operation", "step", "error"),
    [
        ("submit", DRAFTING, None),
        ("submit", DRAFTING, InvalidContractError("did you mean secret_column?")),
        ("explain", DRAFTING, None),
        ("explain", (gateway, "explain_contract"), None),
    ],
)
def test_draft_is_refused_after_a_revocation(monkeypatch, operation, step, error):
    outcome = run_simulation(revoke_during_draft(monkeypatch, operation, step, error=error))
    assert isinstance(outcome, RefusedError)
    with apply_mutation([Edit("runs.delivery:Deliveries.confirm_schemas", ", reports)", ", [])")]):
        outcome = run_simulation(revoke_during_draft(monkeypatch, operation, step, error=error))
    assert not isinstance(outcome, RefusedError)


def test_draft_fails_if_the_revoking_owner_does_not_answer(monkeypatch):
    scenario = revoke_during_draft(monkeypatch, "explain", DRAFTING, paused_member=OWNER)
    assert f"{OWNER} has not confirmed" in str(run_simulation(scenario))


@pytest.mark.xfail(strict=True, reason="The last confirmation holds no permit")
def test_draft_is_refused_after_a_revocation_during_its_last_confirmation(monkeypatch):
    step = (gateway, "explain_contract")
    scenario = revoke_during_draft(monkeypatch, "explain", step, paused_member=ESCROW)
    assert isinstance(run_simulation(scenario), RefusedError)


@pytest.mark.parametrize("operation", ["submit", "explain"])
def test_killed_gateway_of_a_draft_does_not_block_a_revocation(monkeypatch, operation):
    """No client has the id of a schema's fetch, so no receipt could close its permits."""

    async def run_scenario():
        async with start_workload(0, [REQUESTER]) as workload:
            draft, origin = await create_attaching_draft(workload)
            is_drafting = asyncio.Event()

            async def block_preview(*_):
                is_drafting.set()
                await asyncio.sleep(1000)

            machine = workload.world.list_machines(REQUESTER)[0]
            arguments = (ANALYST, draft, "key") if operation == "submit" else (ANALYST, draft)
            with monkeypatch.context() as patch:
                patch.setattr(*DRAFTING, block_preview)
                function = getattr(machine.services.gateway, operation)
                call = asyncio.ensure_future(machine.process.run(function, *arguments))
                await is_drafting.wait()
            await asyncio.sleep(1.5)
            machine.crash()
            call.cancel()
            async with asyncio.timeout(5):
                await workload.officers[OWNER].revoke(Scope("contract", origin.contract_id))
            await workload.world.boot_all()

    run_simulation(run_scenario())
