"""The return of permits by a node that is both gateway and escrow."""

import pytest

from consentry.consent.permits.attempts import Attempts
from consentry.model.errors import PermissionDeniedError
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import REQUESTER
from tests.support.simulator.runner import run_simulation


def test_node_refuses_to_return_the_permits_of_an_attempt_that_it_holds():
    async def run_scenario():
        async with start_workload(0) as workload:
            [machine] = workload.world.list_machines(REQUESTER)
            attempts = Attempts(machine.services.resources)
            fields = {"contract_id": "contract", "run_id": "run", "slot": 0, "escrow": REQUESTER}
            held = attempts.register_attempt([], None, kind="delivery", **fields)
            with pytest.raises(PermissionDeniedError, match="still holds"):
                attempts.return_permits(held.attempt_id, [])

    run_simulation(run_scenario())
