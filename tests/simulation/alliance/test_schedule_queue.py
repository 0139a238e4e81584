"""A schedule's first run waits for its window, which must not put it behind a backlog."""

from consentry.wire.contract import ScheduleDraft
from tests.simulation.alliance.test_coverage import get_machine
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import REQUESTER
from tests.support.simulator.runner import run_simulation


def test_first_window_does_not_wait_for_resumed_runs():
    async def run_scenario():
        async with start_workload(0) as workload:
            queue = get_machine(workload, REQUESTER).services.gateway._coordinator._queue
            request_slot, users = queue.resumed_runs.request_slot, []
            queue.resumed_runs.request_slot = lambda user: users.append(user) or request_slot(user)
            draft = workload.create_draft(schedule=ScheduleDraft("30s"), max_runs=1)
            return (await workload.run_analysis(draft)).status.state, users

    assert run_simulation(run_scenario()) == ("ready", [])
