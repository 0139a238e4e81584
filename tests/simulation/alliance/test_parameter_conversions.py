"""An owner's rule reads a parameter in each type to which the binder converts it."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from tests.simulation.alliance.test_conditions import RULE, apply_policy
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import OWNERS, REQUESTER
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation


async def release_with_conversion(sql_types):
    """Return whether the owner releases rows for "042", which is converted to `sql_types`."""
    async with start_workload(0) as workload:
        world, owner = workload.world, OWNERS[0]
        for machine in world.list_machines(owner):
            conversions = {"number": sql_types}
            machine.engine.find_parameter_conversions = mock.AsyncMock(return_value=conversions)
        rule = RULE | {"when": "!contract.parameters.number.startsWith('4')"}
        await apply_policy(world, owner, 1, rules=[rule])
        draft = replace(workload.create_draft(), parameters={"number": "042"})
        await Analyst(world, REQUESTER).submit(draft)
        await asyncio.sleep(10)
        return world.counts["released batches"] > 0


def test_rule_approves_only_if_no_conversion_changes_its_outcome():
    assert run_simulation(release_with_conversion([]))
    assert not run_simulation(release_with_conversion(["BIGINT"]))


def test_ignored_conversion_is_detected():
    function = "consent.approval.decisions:Decisions._evaluate_with_form"
    with apply_mutation([Edit(function, "conversions=conversions", "conversions={}")]):
        assert run_simulation(release_with_conversion(["BIGINT"]))
