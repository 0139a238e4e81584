"""Runs, fetches and revocations end although a fault lasts forever."""

import asyncio
import contextlib
import itertools

import pytest
from msgspec.structs import replace

from consentry.escrow.messages import ExecuteRun
from consentry.escrow.store.objects import RESULT_GROUP
from consentry.escrow.store.saved_steps import SavedSteps
from consentry.ledger.interface import Record
from consentry.ledger.messages import LedgerBatch
from consentry.model.encoding import encode
from consentry.model.errors import DiskWriteError, RefusalReason, UnavailableError
from consentry.wire.attachments import AttachmentDraft
from consentry.wire.consent import Scope
from consentry.wire.contract import ReuseDraft
from consentry.wire.records import ROSTER_PREFIX, RosterVersion, get_sequence_key
from consentry.wire.runs import get_outcome_key
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

TIMEOUT_SECONDS = 120
SEEDS = range(4)


def cut_links(world, machine, members):
    for member in members:
        for other in world.list_machines(member):
            world.network.cut_links |= {(machine.node, other.node), (other.node, machine.node)}
    world.network.report_change()


async def submit_at_node(workload, machine, idempotency_key="key"):
    gateway = machine.services.gateway
    return await machine.process.create_task(
        gateway.submit(ANALYST, workload.create_draft(), idempotency_key)
    )


def delay_outcome_copies(world, driver, run_id):
    """Paxos messages pass. The copies of the chosen record never arrive."""
    world.network.get_extra_delay = lambda source, _, request, is_reply: (
        1000.0
        * (
            source == driver.node
            and isinstance(request, LedgerBatch)
            and driver.ledger.get_local(get_outcome_key(run_id)) is not None
        )
    )


async def wait_until_finished(machine, run_id):
    gateway = machine.services.gateway
    while not (
        status := await machine.process.create_task(gateway.get_status(ANALYST, run_id, 10))
    ).is_finished:
        pass
    return status


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("members", [[*OWNERS, ESCROW], OWNERS[:1], [ESCROW]], ids="+".join)
def test_run_finishes_when_only_its_driver_cannot_reach_a_member(seed, members):
    async def run_scenario():
        async with start_workload(seed, [REQUESTER]) as workload:
            world = workload.world
            driver = world.list_machines(REQUESTER)[seed % 3]
            await driver.process.create_task(driver.services.gateway.list_catalogs())
            cut_links(world, driver, members)
            run_id = (await submit_at_node(workload, driver)).run_id
            status = await world.wait_for(
                wait_until_finished(driver, run_id), TIMEOUT_SECONDS, "the run"
            )
            assert status.state == "ready"

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_run_recomputes_when_the_node_with_the_saved_step_cannot_reach_an_owner(seed):
    async def run_scenario():
        async with start_workload(seed, [ESCROW]) as workload:
            world = workload.world
            await workload.run_analysis(workload.create_draft(reuse=ReuseDraft(("joined",))), 0)
            await asyncio.sleep(5)
            [holder] = [m for m in world.list_machines(ESCROW) if m.step_store.piece_ids]
            cut_links(world, holder, OWNERS[:1])
            analysis = workload.run_analysis(workload.create_draft(), 0)
            analyst = await world.wait_for(analysis, TIMEOUT_SECONDS, "the run")
            assert analyst.status.state == "ready"

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_run_finishes_when_two_escrow_nodes_forward_it_to_each_other(seed, monkeypatch):
    list_steps = SavedSteps.list_saved_steps

    def list_remote_steps(self):
        return [s for s in list_steps(self) if s.node != self._resources.environment.node]

    async def run_scenario():
        async with start_workload(seed, [ESCROW]) as workload:
            world, forwards = workload.world, []
            for _ in range(2):  # Each node saves a step, and later knows only of the other's.
                draft = workload.create_draft(reuse=ReuseDraft(("joined",)))
                await workload.run_analysis(draft, 0)
                await asyncio.sleep(5)
                holders = [m for m in world.list_machines(ESCROW) if m.step_store.piece_ids]
                holders[-1].pause()
            for holder in holders:
                holder.resume()
            await asyncio.sleep(20)

            def send_to_both_holders(caller, callee, request):
                if isinstance(request, ExecuteRun) and request.is_forwarded:
                    forwards.append((caller, callee))
                elif isinstance(request, ExecuteRun) and request.snapshots and not requests:
                    requests.append(request)
                    monkeypatch.setattr(SavedSteps, "list_saved_steps", list_remote_steps)
                    for holder in holders:
                        gateway.process.create_task(call_escrow(holder.node, request))

            async def call_escrow(node, request):
                await gateway.transport.call(node, request, TIMEOUT_SECONDS)

            [gateway], requests = world.list_machines(REQUESTER), []
            world.network.get_extra_delay = lambda _, __, request, is_reply: float(
                isinstance(request, ExecuteRun) and request.is_forwarded
            )
            world.network.request_observers.append(send_to_both_holders)
            analysis = workload.run_analysis(workload.create_draft(), 0)
            analyst = await world.wait_for(analysis, TIMEOUT_SECONDS, "the run")
            assert analyst.status.state == "ready"
            assert set(forwards) >= set(itertools.permutations(item.node for item in holders))
            assert len(holders) == 2

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_result_is_delivered_when_the_driver_fails_before_it_appends_the_outcome(seed):
    async def run_scenario():
        async with start_workload(seed, [REQUESTER]) as workload:
            world = workload.world
            driver, successor, _ = world.list_machines(REQUESTER)
            run_id = (await submit_at_node(workload, driver)).run_id
            delay_outcome_copies(world, driver, run_id)
            status = await wait_until_finished(successor, run_id)
            driver.crash()
            assert successor.ledger.get_local(get_outcome_key(run_id)) is None

            async def fetch_result():
                while True:
                    with contextlib.suppress(UnavailableError):
                        fetch_id = world.random.randbytes(16).hex()
                        deliveries = successor.services.deliveries
                        return await deliveries.open_fetch(ANALYST, run_id, fetch_id, lambda: None)
                    await asyncio.sleep(1)

            assert status.state == "ready"
            await world.wait_for(
                successor.process.create_task(fetch_result()), TIMEOUT_SECONDS, "the fetch"
            )

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_finished_run_is_finished_at_a_node_that_lacks_its_outcome(seed):
    async def run_scenario():
        async with start_workload(seed, [REQUESTER]) as workload:
            driver, successor, _ = workload.world.list_machines(REQUESTER)
            run_id = (await submit_at_node(workload, driver)).run_id
            delay_outcome_copies(workload.world, driver, run_id)
            await wait_until_finished(driver, run_id)
            driver.crash()
            call = successor.services.gateway.get_status(ANALYST, run_id)
            assert (await successor.process.create_task(call)).state == "ready"

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_finished_run_is_attached_at_a_node_that_lacks_its_outcome(seed):
    async def run_scenario():
        async with start_workload(seed, [REQUESTER]) as workload:
            driver, successor, _ = workload.world.list_machines(REQUESTER)
            run_id = (await submit_at_node(workload, driver)).run_id
            delay_outcome_copies(workload.world, driver, run_id)
            await wait_until_finished(driver, run_id)
            driver.crash()
            draft = replace(
                workload.create_draft(attachments={"earlier": AttachmentDraft(run_id=run_id)}),
                sql="SELECT * FROM alliance.transactions, attached.earlier LIMIT 3",
            )
            status = await call_any_node(
                workload.world,
                REQUESTER,
                lambda machine: machine.services.gateway.submit(ANALYST, draft, "second"),
            )
            assert (await wait_until_finished(successor, status.run_id)).state == "ready"

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_run_is_refused_when_no_escrow_disk_holds_the_job(seed, monkeypatch):
    async def fill_disk(_workspace, _job):
        raise DiskWriteError("no space left")

    async def run_scenario():
        async with start_workload(seed, [ESCROW]) as workload:
            [driver] = workload.world.list_machines(REQUESTER)
            run_id = (await submit_at_node(workload, driver)).run_id
            status = await workload.world.wait_for(
                wait_until_finished(driver, run_id), TIMEOUT_SECONDS, "the run"
            )
            assert status.reason is RefusalReason.EXECUTION_FAILED
            assert "disk space" in status.message

    monkeypatch.setattr(FakeWorkspace, "compute", fill_disk)
    run_simulation(run_scenario())


async def remove_member(machine, member):
    members = tuple(item for item in machine.environment.roster if item.name != member)
    value = encode(RosterVersion(1, members))
    record = Record(get_sequence_key(ROSTER_PREFIX, 1), value, machine.get_time())
    await machine.process.create_task(machine.ledger.append([record]))
    machine.environment.roster.replace_members(members)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("kind", ["delivery", "execution"])
def test_revocation_waits_for_a_lost_escrow_only_until_its_removal(seed, kind):
    async def run_scenario():
        async with start_workload(seed) as workload:
            world = workload.world
            [owner], [escrow] = world.list_machines(OWNERS[0]), world.list_machines(ESCROW)
            analyst = Analyst(world, REQUESTER)
            if kind == "delivery":
                await analyst.submit(workload.create_draft())
                await workload.follow_run(analyst, 0)
                await asyncio.sleep(5)
                workload.add_trigger("Permit", 1, lambda _: world.loop.call_soon(escrow.crash))
                fetch = workload.start(analyst.fetch_result(REQUESTER))
                await asyncio.sleep(1)
                fetch.cancel()
                workload.tasks.remove(fetch)
            else:
                workload.add_trigger("compute", 1, lambda _: world.loop.call_soon(escrow.crash))
                await analyst.submit(workload.create_draft(owners=(OWNERS[0], ESCROW)))
                await asyncio.sleep(5)
            revocation = workload.start(
                workload.officers[OWNERS[0]].revoke(Scope("escrow", ESCROW))
            )
            await asyncio.sleep(30)
            assert not revocation.done()
            await remove_member(owner, ESCROW)
            await world.wait_for(revocation, TIMEOUT_SECONDS, "the revocation")

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_escrow_deletes_a_result_although_the_revoking_node_restarts(seed):
    async def run_scenario():
        async with start_workload(seed) as workload:
            world = workload.world
            [owner], [escrow] = world.list_machines(OWNERS[0]), world.list_machines(ESCROW)
            await workload.run_analysis(workload.create_draft(), 0)
            await asyncio.sleep(5)
            cut_links(world, owner, [ESCROW])
            await workload.officers[OWNERS[0]].revoke(Scope("purpose", "fraud"))
            owner.crash()
            world.network.cut_links.clear()
            assert escrow.ledger.list_open_local(RESULT_GROUP)
            await world.boot_all()
            await asyncio.sleep(2 * TIMEOUT_SECONDS)
            assert not escrow.ledger.list_open_local(RESULT_GROUP)

    run_simulation(run_scenario())
