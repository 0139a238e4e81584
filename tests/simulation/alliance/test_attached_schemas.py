"""P2: a draft returns no column name of an attached run that is revoked while the draft waits."""

import asyncio

import pytest
from msgspec.structs import replace

from consentry.model.errors import (
    ConsentryError,
    InvalidContractError,
    RefusedError,
    UnavailableError,
)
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
    """Revoke the attached run once the function `step` has returned.

    Return the call's outcome, or None if it has ended before the revocation's request.
    """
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
            if call.done():
                return None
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
    assert isinstance(outcome, UnavailableError)
    edit = Edit("runs.attachments:AttachmentResolver.open_attachments", "fetch.is_closed", "False")
    with apply_mutation([edit]):
        outcome = run_simulation(revoke_during_draft(monkeypatch, operation, step, error=error))
    assert not isinstance(outcome, RefusedError | UnavailableError)


def test_draft_fails_if_the_revoking_owner_does_not_answer(monkeypatch):
    scenario = revoke_during_draft(monkeypatch, "explain", DRAFTING, paused_member=OWNER)
    assert f"{OWNER} has not confirmed" in str(run_simulation(scenario))


def test_draft_returns_no_names_after_a_revocation_while_its_escrow_is_paused(monkeypatch):
    step = (gateway, "explain_contract")
    scenario = revoke_during_draft(monkeypatch, "explain", step, paused_member=ESCROW)
    outcome = run_simulation(scenario)
    assert outcome is None or isinstance(outcome, RefusedError)


def test_draft_that_outlasts_the_idle_timeouts_succeeds(monkeypatch):
    function = drafting.preview_unreviewed_conditions

    async def delay_preview(*arguments):
        await asyncio.sleep(300)
        return await function(*arguments)

    async def run_scenario():
        async with start_workload(0) as workload:
            draft, _ = await create_attaching_draft(workload)
            monkeypatch.setattr(*DRAFTING, delay_preview)
            (machine,) = workload.world.list_machines(REQUESTER)
            await machine.process.run(machine.services.gateway.explain, ANALYST, draft)
            assert not machine.services.deliveries._fetches

    run_simulation(run_scenario())
