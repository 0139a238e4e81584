"""An owner replaces a purged pin only if the run has not used it, and no rollback can follow."""

import asyncio

import pytest

from consentry.consent.messages import RequestApproval, RequestPermit
from consentry.transport.hedging import call_member
from tests.simulation.alliance.test_preconditions import CONDITIONS, set_row_counts
from tests.simulation.alliance.test_purges_of_pinned_runs import (
    get_signed_contract,
    purge_while_waiting,
)
from tests.simulation.alliance.test_reuse_across_loads import FILTERED_APPEND, save_step_and_load
from tests.support.simulator.alliance.alliance import Alliance, use_hash_signatures
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.quota_scenarios import OWNER, submit_draft, wait_for_outcome
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.workload import MEMBERS, OWNERS, REQUESTER, Workload
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

READ_USAGE = "consent.approval.pins:_read_usage"
IGNORE_OTHER_KINDS = Edit(
    READ_USAGE,
    "decode(record.value, ReleaseRecord).run_id == run_id",
    '(item := decode(record.value, ReleaseRecord)).run_id == run_id and item.kind == "release"',
)
IGNORE_ORIGINS = Edit(READ_USAGE, "if attempt.origin_ids", "if False")


async def release_only_a_precondition(workload):
    """The other owner's precondition fails."""
    set_row_counts(workload, (1, 0))
    status = await wait_for_outcome(workload, await submit_draft(workload, conditions=CONDITIONS))
    assert status.reason == "precondition_failed"
    assert not workload.world.counts["released batches"]
    return status


async def reuse_saved_step(workload, loads=()):
    await save_step_and_load(workload, loads)
    counts = workload.world.counts
    batch_count = counts["released batches"]
    status = (await workload.run_analysis(workload.create_draft())).status
    assert counts["computations with reuse"]
    assert counts["released batches"] == batch_count
    assert counts["snapshot comparisons"] == len(loads)
    return status


async def reuse_compared_step(workload):
    return await reuse_saved_step(workload, [FILTERED_APPEND])


async def request_approval_after_purge(finish_run):
    async with start_workload(0) as workload:
        status = await finish_run(workload)
        await workload.purge_table(OWNER, TABLES[0])
        await asyncio.sleep(10)
        [machine] = workload.world.list_machines(REQUESTER)
        signed = get_signed_contract(machine, status.contract_id)
        request = RequestApproval(signed, status.run_id, 0)
        await machine.process.create_task(call_member(machine.transport, OWNER, request))


@pytest.mark.parametrize(
    ("finish_run", "edits"),
    [
        (release_only_a_precondition, [IGNORE_OTHER_KINDS]),
        (reuse_saved_step, [IGNORE_ORIGINS]),
        (reuse_compared_step, [IGNORE_OTHER_KINDS, IGNORE_ORIGINS]),  # Each rule alone prevents it
    ],
)
def test_run_that_used_its_pin_without_releasing_rows_is_not_pinned_again(finish_run, edits):
    run_simulation(request_approval_after_purge(finish_run))
    with apply_mutation(edits), pytest.raises(AssertionError, match="pinned two snapshot sets"):
        run_simulation(request_approval_after_purge(finish_run))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its permit names the step")
def test_run_that_has_only_matched_a_saved_step_continues_after_a_purge():
    async def run_scenario():
        async with start_workload(0) as workload:
            await save_step_and_load(workload, ())
            workload.world.network.get_extra_delay = lambda _, node, request, is_reply: (
                30.0 * (isinstance(request, RequestPermit) and node.member == OWNERS[1])
            )
            analyst = await submit_draft(workload)
            await asyncio.sleep(2)
            await workload.purge_table(OWNER, TABLES[0])
            delay_requests(workload)
            return await wait_for_outcome(workload, analyst)

    assert run_simulation(run_scenario()).reason is None


def test_member_that_can_still_roll_back_keeps_the_purged_pin():
    async def run_scenario():
        workload = Workload(Alliance(0, dict.fromkeys(MEMBERS, 1)))
        workload.world.is_upgrading = True
        await workload.set_up()
        return await wait_for_outcome(workload, await purge_while_waiting(workload))

    edit = Edit(
        "consent.approval.pins:is_replaceable", "await _is_upgrade_finalized(resources)", "1"
    )
    with use_hash_signatures():
        assert run_simulation(run_scenario()).reason == "input_unavailable"
        with apply_mutation([edit]):
            assert run_simulation(run_scenario()).state == "ready"
