"""One analyst's or member's runs neither block those of others nor fill another's ledger."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from consentry.consent.permits import releases
from consentry.consent.resources import ledger as ledger_resources
from consentry.escrow.results import ResultSender
from consentry.model.errors import OverloadedError
from consentry.runs import coordination
from consentry.runtime.priority import get_current_requester
from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_download_resets import read_result
from tests.simulation.alliance.test_escrow_outages import block_computations
from tests.simulation.alliance.test_limits import submit_burst
from tests.simulation.alliance.test_retries import list_wait_reasons, poll_statuses
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


async def submit_draft(workload, member=REQUESTER, **fields):
    analyst = Analyst(workload.world, member)
    await analyst.submit(workload.create_draft(**fields))
    await analyst.refresh_status(10.0)
    return analyst


async def wait_forever(*arguments):
    await asyncio.Event().wait()


@pytest.mark.parametrize("saves_step", [False, True])
def test_run_does_not_wait_for_an_endless_run_that_saves_its_step(saves_step, monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:
            reuse = ReuseDraft(("joined",), "1h")
            with monkeypatch.context() as patch:
                patch.setattr(FakeWorkspace, "compute", wait_forever)
                endless = await submit_draft(workload, reuse=reuse)
            analyst = await submit_draft(workload, reuse=reuse if saves_step else None)
            await analyst.refresh_status(30.0 * saves_step)
            assert analyst.status.state == "ready"
            await endless.cancel()

    run_simulation(run_scenario())


def test_one_analyst_at_the_running_limit_does_not_block_a_colleague(monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:
            [gateway] = workload.world.list_machines(REQUESTER)
            with block_computations(monkeypatch):
                assert await submit_burst(workload, gateway, 4) == 4
                await asyncio.sleep(20)
                assert await submit_burst(workload, gateway, 1) == 0
                colleague = replace(ANALYST, name="colleague")
                call = gateway.services.gateway.submit(colleague, workload.create_draft(), "key")
                run_id = (await gateway.process.create_task(call)).run_id
                call = gateway.services.gateway.get_status(colleague, run_id, 10.0)
                assert (await gateway.process.create_task(call)).waiting_for == (ESCROW,)

    monkeypatch.setattr(coordination, "RUNNING_COUNT_MAX", 4)
    run_simulation(run_scenario())


def test_plans_are_attributed_to_the_analyst_or_member_that_asks():
    async def run_scenario():
        async with start_workload(0) as workload:
            requesters = {REQUESTER: [], OWNERS[0]: []}
            for member, names in requesters.items():
                [machine] = workload.world.list_machines(member)

                def create_plan(request, names=names, original=machine.engine.create_plan):
                    names.append(get_current_requester())
                    return original(request)

                machine.engine.create_plan = create_plan
            await submit_draft(workload)
            first_names = [names[0] for names in requesters.values()]
            assert first_names == [f"{REQUESTER}/{ANALYST.name}", REQUESTER]

    run_simulation(run_scenario())


def test_escrow_that_approves_nothing_has_a_ledger_quota_per_requester(monkeypatch):
    async def run_scenario():
        async with start_workload(0) as workload:
            first = await submit_draft(workload, owners=(REQUESTER,))
            batch_count = workload.world.counts["released batches"]
            second = await submit_draft(workload, owners=(REQUESTER,))
            assert (first.status.state, second.status.is_finished) == ("ready", False)
            statuses = await poll_statuses(workload, second.status.run_id, 5)
            assert {ESCROW: "overload"} in list_wait_reasons(statuses)
            assert workload.world.counts["released batches"] == batch_count
            other = await submit_draft(workload, OWNERS[0], owners=OWNERS[:1])
            assert other.status.state == "ready"
            await second.cancel()

    # A day's quota is then more than a plan, and less than a plan, a contract and a result.
    monkeypatch.setattr(ledger_resources, "LEDGER_BYTES_PER_SECOND", 1500 / 86400)
    run_simulation(run_scenario())


@pytest.mark.parametrize(
    ("module", "name", "value"),
    [
        (releases, "_OPEN_DELIVERY_COUNT_MAX", 20),
        (ledger_resources, "LEDGER_BYTES_PER_SECOND", 50_000 / 86400),
    ],
)
def test_one_permit_set_opens_a_limited_number_of_deliveries(module, name, value, monkeypatch):
    open_delivery, chunks = ResultSender._handle_open, []

    async def repeat_request(sender, peer, request):
        chunk = await open_delivery(sender, peer, request)
        for _ in range(100):
            with contextlib.suppress(OverloadedError):
                chunks.append(await open_delivery(sender, peer, request))
        return chunk

    async def run_scenario():
        async with start_workload(0) as workload:
            [gateway] = workload.world.list_machines(REQUESTER)
            await read_result(gateway, (await submit_draft(workload)).status.run_id)
            assert 5 < len(chunks) < 50

    monkeypatch.setattr(module, name, value)
    monkeypatch.setattr(ResultSender, "_handle_open", repeat_request)
    run_simulation(run_scenario())
