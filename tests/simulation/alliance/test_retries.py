"""A lasting failure ends a run after a bounded number of releases, and a passing one ends none."""

import asyncio
from dataclasses import replace
from unittest import mock

import pytest

from consentry.model.errors import (
    DiskWriteError,
    InvalidContractError,
    RefusalReason,
    SpoolWriteError,
    UnavailableError,
)
from consentry.wire.consent import Scope
from consentry.wire.contract import ReuseDraft
from tests.simulation.alliance.test_liveness import submit_at_node
from tests.support.simulator.alliance.engine import FakeWorkspace
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.storage import FakeStorage
from tests.support.simulator.alliance.streams import Stream
from tests.support.simulator.alliance.users import ANALYST, Analyst
from tests.support.simulator.alliance.workload import ESCROW, INITIAL_POLICY, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation

SEEDS = range(3)


async def submit_run(workload):
    [driver] = workload.world.list_machines(REQUESTER)
    return (await submit_at_node(workload, driver)).run_id


async def poll_statuses(workload, run_id, seconds):
    """Return the status of every second, until the run has finished."""
    [driver] = workload.world.list_machines(REQUESTER)
    statuses = []
    while len(statuses) < seconds and not (statuses and statuses[-1].is_finished):
        call = driver.services.gateway.get_status(ANALYST, run_id, 1.0)
        statuses.append(await driver.process.create_task(call))
    return statuses


def list_wait_reasons(statuses):
    return [status.wait_reasons for status in statuses]


def test_result_that_cannot_be_stored_is_deleted_and_recomputed_a_limited_number_of_times(
    monkeypatch,
):
    blob_ids = []

    async def fail_commit(storage, blob, expires_at=None):
        blob_ids.append(blob.blob_id)
        assert len(blob_ids) <= 50
        raise UnavailableError("the peers cannot store the blob")

    async def run_scenario():
        async with start_workload(0) as workload:
            run_id = await submit_run(workload)
            statuses = await poll_statuses(workload, run_id, 60)
            assert len(blob_ids) < 20
            assert {ESCROW: "retry"} in list_wait_reasons(statuses)
            monkeypatch.setattr("consentry.runs.retries._DELAY_SECONDS_MAX", 1.0)
            *_, status = await poll_statuses(workload, run_id, 300)
            assert (status.reason, status.member) == (RefusalReason.EXECUTION_FAILED, ESCROW)
            assert "the peers cannot store the blob" in status.message
            await asyncio.sleep(5)
            assert workload.world.storages[ESCROW].deleted_blob_ids == set(blob_ids)

    monkeypatch.setattr(FakeStorage, "commit", fail_commit)
    run_simulation(run_scenario())


@pytest.mark.parametrize("is_lasting", [False, True])
@pytest.mark.parametrize("has_stages", [False, True])
def test_owner_without_disk_space_is_asked_only_a_few_times(is_lasting, has_stages, monkeypatch):
    send_inputs, attempt_ids, full_members = Stream._send_inputs, set(), {OWNERS[0]}

    async def fail_spool(stream):
        if stream.sender.node.member in full_members:
            attempt_ids.add(str(stream.attempt))
            error = SpoolWriteError("no space left")
            stream._finish(error)  # A real stream reports the error before it is reset.
            raise error
        await send_inputs(stream)

    async def run_scenario():
        async with start_workload(0, OWNERS, has_stages) as workload:
            run_id = await submit_run(workload)
            statuses = await poll_statuses(workload, run_id, 45)
            assert len(attempt_ids) == 3
            assert {OWNERS[0]: "disk"} in list_wait_reasons(statuses)
            if not is_lasting:
                full_members.clear()
            *_, status = await poll_statuses(workload, run_id, 200)
            if is_lasting:
                assert (status.reason, status.member) == (RefusalReason.EXECUTION_FAILED, OWNERS[0])
                assert "disk space" in status.message
            else:
                assert status.state == "ready"

    monkeypatch.setattr(Stream, "_send_inputs", fail_spool)
    run_simulation(run_scenario())


@pytest.mark.parametrize("is_lasting", [False, True])
def test_run_returns_to_full_escrow_nodes_while_another_is_down(is_lasting, monkeypatch):
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            workload.world.list_machines(ESCROW)[2].crash()
            run_id = await submit_run(workload)
            statuses = await poll_statuses(workload, run_id, 10)
            if not is_lasting:
                monkeypatch.undo()
            *_, status = await poll_statuses(workload, run_id, 240)
            if is_lasting:  # The node that is down may have the space.
                assert not status.is_finished
                monkeypatch.undo()
                *_, status = await poll_statuses(workload, run_id, 120)
            assert status.state == "ready"
            assert {ESCROW: "disk"} in list_wait_reasons(statuses)

    compute = mock.AsyncMock(side_effect=DiskWriteError("no space left"))
    monkeypatch.setattr(FakeWorkspace, "compute", compute)
    run_simulation(run_scenario())
    assert compute.await_count <= (10 if is_lasting else 2)


@pytest.mark.parametrize("method", ["create_reuse_plan", "create_stage_plan"])
def test_failure_of_an_optional_plan_does_not_refuse_the_run(method):
    async def run_scenario():
        async with start_workload(0, has_stages=method == "create_stage_plan") as workload:
            if method == "create_reuse_plan":
                draft = workload.create_draft(reuse=ReuseDraft(("joined",), "1h"))
                await workload.run_analysis(draft)
            [escrow] = workload.world.list_machines(ESCROW)
            error = InvalidContractError("planning the SQL takes more than 20 s")
            with mock.patch.object(escrow.engine, method, side_effect=error) as create_plan:
                analyst = await workload.run_analysis(workload.create_draft())
            assert create_plan.called
            assert analyst.status.state == "ready"

    run_simulation(run_scenario())


@pytest.mark.parametrize("seed", SEEDS)
def test_run_uses_the_escrow_that_its_owners_trust_after_a_review(seed):
    async def run_scenario():
        async with start_workload(seed) as workload:
            by_rule, by_review = map(workload.officers.get, OWNERS)

            async def trust_escrow(escrow):
                policy = replace(INITIAL_POLICY, trusted_escrows=(escrow,))
                await by_rule.apply_policy(policy)
                await by_review.apply_policy(replace(policy, purposes=()))

            await trust_escrow(ESCROW)
            analyst = Analyst(workload.world, REQUESTER)
            await analyst.submit(workload.create_draft(escrows=(ESCROW, OWNERS[0])))
            await asyncio.sleep(5)
            await trust_escrow(OWNERS[0])
            await by_review.approve(analyst.status.contract_id)
            *_, status = await poll_statuses(workload, analyst.status.run_id, 60)
            assert status.state == "ready"

    run_simulation(run_scenario())


@pytest.mark.parametrize("kind", ["escrow", "counterparty"])
def test_default_escrows_omit_a_member_that_the_requester_has_revoked(kind):
    async def run_scenario():
        async with start_workload(0) as workload:
            await workload.officers[REQUESTER].revoke(Scope(kind, ESCROW))
            analyst = await workload.run_analysis(workload.create_draft(escrows=()))
            assert analyst.status.state == "ready", analyst.status.message

    run_simulation(run_scenario())
