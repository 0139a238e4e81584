"""A new result stands for its escrow's majority check, for one fetch and one second."""

import asyncio
from contextlib import suppress

import pytest

from consentry.model.errors import UnavailableError
from consentry.runs import driver
from tests.simulation.alliance.test_coverage import open_fetch
from tests.simulation.alliance.test_delegation import count_requests, submit_draft
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import ESCROW, OWNERS
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

_CLAIM = "runs.driver:Driver.claim_majority_evidence"


@pytest.fixture
def count_permits(monkeypatch):
    """Return a function that counts an owner's permits for fetches from an escrow that is down."""

    async def run_scenario(delay_seconds, fetch_count):
        has_result = asyncio.Event()

        async def delay_commit(*arguments, **options):
            has_result.set()
            await asyncio.Future()

        monkeypatch.setattr(driver, "commit_outcome", delay_commit)
        async with start_workload(0, [ESCROW]) as workload:
            analyst = await submit_draft(workload)
            await has_result.wait()
            for machine in workload.world.list_machines(ESCROW):
                machine.pause()
            counts = count_requests(workload.world, OWNERS[0])
            await asyncio.sleep(delay_seconds)

            async def fetch_briefly():
                with suppress(TimeoutError, UnavailableError):
                    await asyncio.wait_for(open_fetch(workload, analyst), 3)

            await asyncio.gather(*(fetch_briefly() for _ in range(fetch_count)))
            return counts["RequestPermit"]

    return lambda *arguments: run_simulation(run_scenario(*arguments))


@pytest.mark.parametrize(
    ("delay_seconds", "fetch_count", "expected_count", "edit"),
    [
        (0, 3, 1, Edit(_CLAIM, "self._stored_at, -math.inf", "self._stored_at, self._stored_at")),
        (1.1, 1, 0, Edit(_CLAIM, "age_seconds < _EVIDENCE_SECONDS", "True")),
    ],
    ids=["one_fetch", "one_second"],
)
def test_outage_after_a_result_leaves_at_most_one_permit_open(
    count_permits, delay_seconds, fetch_count, expected_count, edit
):
    assert count_permits(delay_seconds, fetch_count) == expected_count
    with apply_mutation([edit]):
        assert count_permits(delay_seconds, fetch_count) > expected_count
