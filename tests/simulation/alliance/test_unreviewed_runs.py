"""An officer's approval of a standing contract covers no value on which a rule is undecided."""

import pytest
from msgspec.structs import replace

from consentry.model.errors import InvalidContractError
from consentry.wire.parameter_limits import ParameterLimits
from tests.simulation.alliance.test_conditions import apply_policy, approve_contract
from tests.simulation.alliance.test_planner_upgrade import finish_run
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import OWNERS
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

# It fails on the default value, which the officer sees, and on any other above 50.
WHEN = "contract.parameters.number > 50 && contract.parameters.missing"


async def run_with_value(number):
    """Return whether the owner releases rows for a run with `number`."""
    async with start_workload(0) as workload:
        world, owner = workload.world, OWNERS[0]
        await apply_policy(world, owner, 1, rules=[{"name": "r", "when": WHEN, "action": "reject"}])

        async def submit_and_approve(analyst):
            limits = {"number": ParameterLimits(min=0, max=100)}
            draft = replace(workload.create_draft(run_parameters=limits), parameters={"number": 60})
            await analyst.submit(draft)
            await approve_contract(world, owner, analyst.status.contract_id, None)

        first = await finish_run(world, submit_and_approve)
        assert first.status.state == "ready"
        batch_count, contract_id = world.counts["released batches"], first.status.contract_id
        await finish_run(world, lambda a: a.start_run(contract_id, parameters={"number": number}))
        return world.counts["released batches"] > batch_count


@pytest.mark.parametrize(("number", "is_released"), [(50, True), (60, True), (70, False)])
def test_run_is_refused_if_a_rule_fails_on_a_new_value(number, is_released):
    assert run_simulation(run_with_value(number)) == is_released


@pytest.mark.parametrize(
    "edit",
    [
        Edit(
            "policy.evaluation:_match_entries", "if reads_parameters", "if 0 and reads_parameters"
        ),
        Edit(
            "consent.approval.decisions:Decisions.evaluate_for_officer", "not in reviewed", "in ()"
        ),
    ],
)
def test_approval_of_an_undecided_run_is_detected(edit):
    with apply_mutation([edit]):
        assert run_simulation(run_with_value(70))


async def divide_by_value(number):
    """Return the state of a run that divides by `number`, where an integer was approved."""
    async with start_workload(0) as workload:
        draft = workload.create_draft(run_parameters={"number": ParameterLimits(min=0, max=100)})
        draft = replace(draft, sql=draft.sql.replace("*", "account_id // $number"))
        world = workload.world
        contract_id = (await finish_run(world, lambda a: a.submit(draft))).status.contract_id
        values = {"number": number}
        run = await finish_run(world, lambda a: a.start_run(contract_id, parameters=values))
        return run.status.state


def test_float_does_not_replace_an_approved_integer():
    for number in (2, 2.0):  # The gateway converts a whole float.
        assert run_simulation(divide_by_value(number)) == "ready"
    with pytest.raises(InvalidContractError, match="type DOUBLE"):
        run_simulation(divide_by_value(2.5))
    edit = Edit("policy.children:verify_child", "if not keeps_default", "if 0 and keeps_default")
    with apply_mutation([edit]), pytest.raises(Violation, match="P1"):
        run_simulation(divide_by_value(2.5))
