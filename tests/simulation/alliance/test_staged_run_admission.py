"""An escrow admits a bounded number of staged runs, and its nodes never wait for each other."""

import asyncio
from collections import Counter

import pytest

from consentry.escrow import admission
from consentry.escrow.stages.session import Session
from tests.simulation.alliance.test_liveness import submit_at_node, wait_until_finished
from tests.simulation.alliance.test_stages import slow_tasks
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.storage import FakeStorage
from tests.support.simulator.alliance.workload import ESCROW, REQUESTER
from tests.support.simulator.runner import run_simulation

ADMITTED_RUN_COUNT = 3  # One for each node, since a run needs all descriptors of its share


async def finish_run(workload, idempotency_key):
    [driver] = workload.world.list_machines(REQUESTER)
    run_id = (await submit_at_node(workload, driver, idempotency_key)).run_id
    return await workload.world.wait_for(wait_until_finished(driver, run_id), 600, "the run")


@pytest.mark.parametrize("factor", [1, 4])
def test_excess_runs_wait_and_release_their_rows_once(factor, monkeypatch):
    slow_tasks(monkeypatch, 3)
    initialize, close = Session.__init__, Session.close
    open_counts, opened_counts, peaks = Counter(), Counter(), []

    def record_start(session, *arguments):
        initialize(session, *arguments)
        open_counts[session.location.node] += 1
        opened_counts[session.location.node] += 1
        peaks.append(open_counts[session.location.node])

    async def record_end(session):
        open_counts[session.location.node] -= 1
        await close(session)

    monkeypatch.setattr(Session, "__init__", record_start)
    monkeypatch.setattr(Session, "close", record_end)

    async def run_scenario():
        async with start_workload(0, [ESCROW], has_stages=True) as workload:
            world, run_count = workload.world, factor * ADMITTED_RUN_COUNT
            for machine in world.list_machines(ESCROW):
                machine.services.admission.descriptor_count = 1000
            runs = [finish_run(workload, f"key {index}") for index in range(run_count)]
            assert {status.state for status in await asyncio.gather(*runs)} == {"ready"}
            assert max(peaks) <= ADMITTED_RUN_COUNT
            assert set(opened_counts.values()) == {run_count}
            shares = Counter()
            for item, count in world.released_slices.items():
                shares[item.path] += count / (item.hash_share[2] if item.hash_share else 1)
            assert list(shares.values()) == pytest.approx([run_count] * len(shares))

    run_simulation(run_scenario())


@pytest.mark.parametrize("factor", [1, 4])
def test_results_that_await_their_copies_count_as_admitted_jobs(factor, monkeypatch):
    monkeypatch.setattr(admission, "_SMALL_ATTEMPT_COUNT", ADMITTED_RUN_COUNT)
    commit, waiting_ids, peaks = FakeStorage.commit, set(), []

    async def commit_slowly(storage, blob, expires_at):
        waiting_ids.add(blob.blob_id)
        peaks.append(len(waiting_ids))
        await asyncio.sleep(10)
        waiting_ids.remove(blob.blob_id)
        await commit(storage, blob, expires_at)

    monkeypatch.setattr(FakeStorage, "commit", commit_slowly)

    async def run_scenario():
        async with start_workload(0) as workload:
            runs = [finish_run(workload, f"key {i}") for i in range(factor * ADMITTED_RUN_COUNT)]
            assert {status.state for status in await asyncio.gather(*runs)} == {"ready"}
            assert len(peaks) == len(runs)
            assert max(peaks) <= ADMITTED_RUN_COUNT + 1  # With the requester's spare slot

    run_simulation(run_scenario())
