"""What an escrow can get wrong when its node is paused, or when it is dishonest."""

import asyncio

import pytest

from consentry.consent.messages import StopAttempts
from consentry.escrow.messages import CancelRun
from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_deletion import list_step_ids
from tests.support.simulator.alliance.clients import ClientConnection
from tests.support.simulator.alliance.data import RESULT_CHUNK_COUNT
from tests.support.simulator.alliance.scenarios import (
    SCOPE,
    delay_requests,
    pause_machine,
    start_workload,
)
from tests.support.simulator.alliance.step_checker import check_recorded_pieces
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation


async def save_step_at_paused_node(workload):
    workload.add_trigger("save", 1, lambda machines: pause_machine(workload, machines[0], 20.0))
    draft = workload.create_draft(reuse=ReuseDraft(("joined",), "1h"))
    await workload.run_analysis(draft, fetch_count=1)
    await asyncio.sleep(60.0)


async def check_step_of_hedged_run(seed, has_stages):
    async with start_workload(seed, [ESCROW], has_stages) as workload:
        if seed % 2:  # The paused node then finishes its attempt.
            delay_requests(workload, StopAttempts, CancelRun)
        await save_step_at_paused_node(workload)
        delay_requests(workload)
        assert len(await list_step_ids(workload.world)) == 1
        await check_recorded_pieces(workload.world)
        assert (await workload.run_analysis(workload.create_draft())).status.reused_intermediates


@pytest.mark.parametrize("has_stages", [False, True])
def test_hedged_run_saves_its_step_once(has_stages):
    for seed in range(6):
        run_simulation(check_step_of_hedged_run(seed, has_stages))


def test_step_id_that_depends_on_the_attempt_is_detected():
    edit = Edit(
        "escrow.store.saved_steps:SavedSteps._compute_step_id",
        "step.label,",
        "step.label, resources.environment.node,",
    )
    with apply_mutation([edit]), pytest.raises(AssertionError):
        run_simulation(check_step_of_hedged_run(1, False))


def test_revocation_deletes_every_step_of_a_hedged_run():
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            world = workload.world
            await save_step_at_paused_node(workload)
            assert await list_step_ids(world)
            await workload.officers[OWNERS[0]].revoke(SCOPE)
            await asyncio.sleep(400.0)
            assert not await list_step_ids(world)
            assert not any(item.step_store.piece_ids for item in world.list_machines(ESCROW))

    run_simulation(run_scenario())


async def revoke_while_gateway_relays_last_chunk(seed):
    """Under some values of `seed`, the client disconnects before it reads the chunk."""
    async with start_workload(seed) as workload:
        world, officer = workload.world, workload.officers[OWNERS[0]]
        analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
        [owner], [gateway] = world.list_machines(OWNERS[0]), world.list_machines(REQUESTER)

        def revoke(machines):
            world.network.get_extra_delay = lambda source, destination, *_: (
                20.0 * ((source, destination) == (owner.node, gateway.node))
            )
            workload.start(officer.revoke(SCOPE))

        workload.add_trigger("write", RESULT_CHUNK_COUNT, revoke)
        connection = ClientConnection(world, ANALYST, REQUESTER, analyst.status.run_id, 3.0)
        await connection.fetch_result(gateway)


def test_revocation_waits_for_the_gateway_of_a_released_result():
    for seed in range(8):
        run_simulation(revoke_while_gateway_relays_last_chunk(seed))


def test_gateway_relays_after_the_acknowledgment_if_the_escrow_denies_its_release():
    """P2 assumes that a trusted escrow runs the software unchanged."""
    edit = Edit(
        "consent.permits.releases:ReleaseLog.fence_attempts",
        "may_have_forgotten or _get_permit_set_key(attempt_id) not in absent_keys",
        "False",
    )
    with apply_mutation([edit]), pytest.raises(Violation, match=r"P2: result of"):
        test_revocation_waits_for_the_gateway_of_a_released_result()
