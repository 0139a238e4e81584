"""Runs spread over escrows and their nodes under load, and meet on one node without it."""

import asyncio
from collections import Counter

import pytest

from consentry.escrow.messages import ProbeEscrow
from consentry.escrow.store.objects import SAVED_STEP_GROUP
from consentry.ledger.replication.quorum import COPY_DELAY_SECONDS
from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_escrow_work import slow_computations
from tests.simulation.alliance.test_liveness import submit_at_node, wait_until_finished
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

ESCROWS = (ESCROW, OWNERS[0])


@pytest.mark.parametrize("seed", range(3))
def test_simultaneous_runs_spread_over_escrows_and_nodes(seed, monkeypatch):
    computations = slow_computations(monkeypatch, 5)

    async def run_scenario():
        async with start_workload(seed, ESCROWS) as workload:
            drafts = [workload.create_draft(escrows=ESCROWS) for _ in range(36)]
            await asyncio.gather(*map(workload.run_analysis, drafts))
            job_counts = Counter(machine.node for machine, _ in computations)
            assert (len(job_counts), job_counts.total()) == (6, 36)
            assert max(job_counts.values()) <= 12

    run_simulation(run_scenario())


def test_escrow_that_was_saturated_takes_its_share_of_a_burst(monkeypatch):
    computations = slow_computations(monkeypatch, 5)

    async def run_scenario():
        async with start_workload(0, ESCROWS) as workload:
            for machine in workload.world.list_machines(ESCROW):
                object.__setattr__(machine.environment, "is_host_saturated", lambda: True)
            drafts = [workload.create_draft(escrows=ESCROWS) for _ in range(90)]
            await asyncio.gather(*map(workload.run_analysis, drafts))
            job_counts = Counter(machine.node.member for machine, _ in computations)
            assert job_counts[ESCROW] >= 30

    run_simulation(run_scenario())


def test_consecutive_runs_use_one_node_and_send_no_probe(monkeypatch):
    computations, probed = slow_computations(monkeypatch, 0), set()

    async def run_scenario():
        async with start_workload(0, ESCROWS) as workload:
            workload.world.network.request_observers.append(
                lambda _, node, request: isinstance(request, ProbeEscrow) and probed.add(node)
            )
            for _ in range(5):
                await workload.run_analysis(workload.create_draft(escrows=ESCROWS))
            assert len({machine.node for machine, _ in computations}) == 1
            assert not probed

    run_simulation(run_scenario())


def test_saved_step_outweighs_light_load(monkeypatch):
    computations = slow_computations(monkeypatch, 5)

    async def run_scenario():
        async with start_workload(0, ESCROWS) as workload:
            reuse = ReuseDraft(("joined",), "1h")
            await workload.run_analysis(workload.create_draft(escrows=ESCROWS, reuse=reuse))
            drafts = [workload.create_draft(escrows=ESCROWS) for _ in range(3)]
            await asyncio.gather(*map(workload.run_analysis, drafts))
            assert len({machine.node for machine, _ in computations}) == 1

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", range(10))
def test_every_node_can_reuse_a_step_once_its_run_is_delivered(seed):
    async def run_scenario():
        async with start_workload(seed, [ESCROW]) as workload:
            draft = workload.create_draft(reuse=ReuseDraft(("joined",), "1h"))
            await workload.run_analysis(draft, fetch_count=1)
            await asyncio.sleep(COPY_DELAY_SECONDS / 10)
            for machine in workload.world.list_machines(ESCROW):
                assert len(machine.ledger.list_open_local(SAVED_STEP_GROUP)) == 1

    run_simulation(run_scenario())


def test_second_driver_finds_the_job_of_the_first(monkeypatch):
    computations = slow_computations(monkeypatch, 60)

    async def run_scenario():
        async with start_workload(0, [REQUESTER, ESCROW]) as workload:
            first, second, _ = workload.world.list_machines(REQUESTER)
            others = [workload.run_analysis(workload.create_draft()) for _ in range(5)]
            others = asyncio.gather(*others)
            await asyncio.sleep(5)
            run_id = (await submit_at_node(workload, first)).run_id
            await asyncio.sleep(5)
            first.pause()
            assert (await wait_until_finished(second, run_id)).state == "ready"
            first.resume()
            await others
            assert len(computations) == 6

    run_simulation(run_scenario())


def test_saturated_escrows_are_probed_once(monkeypatch):
    monkeypatch.setattr("consentry.runs.escrow_levels._MEMORY_SECONDS", 3600.0)
    probed_run_ids = set()

    def observe_request(caller, callee, request):
        if isinstance(request, ProbeEscrow):
            probed_run_ids.add(request.run_id)

    async def run_scenario():
        async with start_workload(0, ESCROWS) as workload:
            for machine in (m for name in ESCROWS for m in workload.world.list_machines(name)):
                object.__setattr__(machine.environment, "is_host_saturated", lambda: True)
            workload.world.network.request_observers.append(observe_request)
            for _ in range(4):
                await workload.run_analysis(workload.create_draft(escrows=ESCROWS))
            assert len(probed_run_ids) == 1

    run_simulation(run_scenario())
