"""A run does not wait for an approver's node that is paused after it has answered."""

import pytest

from tests.support.simulator.alliance.scenarios import pause_machine, start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.loop import NO_PROCESS
from tests.support.simulator.runner import run_simulation

PAUSE_SECONDS = 10
RUN_SECONDS_MAX = 2.5  # An abandoned decision is completed no earlier than after 3 s.


@pytest.mark.parametrize("is_fetch_early", [False, True])
@pytest.mark.parametrize("seed", range(8))
def test_other_nodes_grant_permits_before_they_have_the_decided_records(seed, is_fetch_early):
    async def run_scenario():
        async with start_workload(seed, OWNERS[:1]) as workload:
            world, paused = workload.world, []
            world.slow_work_probability = 0.0

            def pause_approver(name, machines):
                if name == "Approval" and machines[0].node.member == OWNERS[0] and not paused:
                    paused.append(machines[0])
                    arguments = workload, machines[0], PAUSE_SECONDS
                    world.loop.call_later(0.001, pause_machine, *arguments, context=NO_PROCESS)

            world.event_listeners.append(pause_approver)
            times = {}  # The simulated client then takes up to a second to read each chunk.
            world.event_listeners.append(lambda name, _: times.update({name: world.loop.now}))
            started_at = world.loop.now
            analyst = Analyst(world, REQUESTER)
            workload.analysts.append(analyst)
            await analyst.submit(workload.create_draft())
            if is_fetch_early:  # It overlaps the run's commit.
                await analyst.fetch_result(REQUESTER)
            await workload.follow_run(analyst, fetch_count=0 if is_fetch_early else 1)
            assert paused
            assert world.counts["delivered results"] == 1
            assert times["write"] - started_at < RUN_SECONDS_MAX

    run_simulation(run_scenario())
