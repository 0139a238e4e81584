"""Waiting for a window costs a run no priority, and its followers few reads."""

from consentry.wire.contract import ScheduleDraft
from tests.simulation.alliance.test_coverage import get_machine
from tests.support.simulator.alliance.clients import call_any_node
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import ANALYST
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


def test_wait_for_the_next_run_reads_one_slot():
    async def run_scenario():
        async with start_workload(0) as workload:
            draft = workload.create_draft(schedule=ScheduleDraft("30s"), max_runs=1)
            status = (await workload.run_analysis(draft)).status
            ledger, keys = get_machine(workload, REQUESTER).ledger, set()
            read = ledger.read
            ledger.read = lambda names: keys.update(names) or read(names)
            arguments = ANALYST, status.contract_id, status.run_id, 100, 3.0
            await call_any_node(
                workload.world,
                REQUESTER,
                lambda machine: machine.services.gateway.list_contract_runs(*arguments),
            )
            return [key for key in keys if key.startswith("slot/")]

    assert len(run_simulation(run_scenario())) == 1
