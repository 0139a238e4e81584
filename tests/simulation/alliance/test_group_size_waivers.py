"""A renewal waives no `min_group_size` that the member's officers have not waived."""

import asyncio
from unittest import mock

import pytest

from tests.simulation.alliance.test_conditions import apply_policy, call_service
from tests.simulation.alliance.test_planner_upgrade import finish_run
from tests.support.simulator.alliance import planner
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import OFFICER
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation


async def fetch_under_a_later_size(later_size):
    """Return whether a result is delivered whose owner has waived a size of 5."""
    async with start_workload(0) as workload:
        world, draft, owner = workload.world, workload.create_draft(), OWNERS[0]
        [(_, table), *_] = planner.find_tables([("", draft.sql)])
        engine = world.list_machines(owner)[0].engine
        engine.find_aggregation_violation = mock.AsyncMock(return_value="it uses max")
        await apply_policy(world, owner, 1, tables={table: {"min_group_size": 5}})

        async def submit_and_waive(analyst):
            await analyst.submit(draft)
            await asyncio.sleep(1)
            arguments = OFFICER, analyst.status.contract_id
            await call_service(
                world, owner, lambda s: s.reviews.approve(*arguments, waive_group_size=True)
            )

        analyst = await finish_run(world, submit_and_waive)
        assert await analyst.fetch_result(REQUESTER)
        await apply_policy(world, owner, 2, tables={table: {"min_group_size": later_size}})
        return await analyst.fetch_result(REQUESTER)


@pytest.mark.parametrize(("later_size", "is_delivered"), [(4, True), (5, True), (6, False)])
def test_waiver_covers_no_larger_size(later_size, is_delivered):
    assert run_simulation(fetch_under_a_later_size(later_size)) == is_delivered


def test_renewal_that_extends_a_waiver_is_detected():
    edit = Edit("protocol.approving:_find_missing_waiver", "proposal.rule is not None", "True")
    with apply_mutation([edit]):
        assert run_simulation(fetch_under_a_later_size(6))
