"""Replicas that lack nothing confirm it by fingerprints, without listing their logs."""

import asyncio
from unittest import mock

from consentry.ledger.interface import Record
from consentry.ledger.replication.fingerprints import RETENTION_SECONDS, RecentFingerprints
from consentry.ledger.storage.index import RecordIndex
from tests.simulation.ledger.test_operations import call, create_records, simulate
from tests.support.simulator.runner import run_simulation


@simulate
async def test_many_lost_conflicts_cause_no_listing(scenario):
    first, second = scenario.machines[:2]
    await asyncio.sleep(20)
    with mock.patch.object(
        RecordIndex, "list_log", autospec=True, side_effect=RecordIndex.list_log
    ) as list_log:
        await asyncio.gather(
            call(first, "append", [Record("key", b"", 0.0)]),
            call(second, "append", [Record("key", b"", 1.0)]),  # Is in this node's log
        )
        await call(first, "append", create_records(2000, value=b"a"))
        await call(first, "append", create_records(2000, value=b"b"))
        await asyncio.sleep(20)
    assert list_log.call_count == 0


def test_superseded_fingerprints_expire():
    async def run_scenario():
        fingerprints = RecentFingerprints(0)
        fingerprints.add_superseded(1)
        await asyncio.sleep(RETENTION_SECONDS + 1)
        fingerprints.add_superseded(2)
        assert fingerprints.merged == {2}

    run_simulation(run_scenario())
