"""A node's health reflects what its ledger operations experience."""

import asyncio
from unittest import mock

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.storage import group_commit
from consentry.model.errors import UnavailableError
from tests.simulation.ledger.test_histories import append
from tests.support.simulator.ledger.scenarios import Scenario
from tests.support.simulator.runner import run_simulation

RECORDS = [Record(f"key/{index}", b"", 0.0) for index in range(200)]


def test_node_with_a_hung_sync_is_impaired_until_it_ends():
    async def run_scenario():
        first, hung, _ = (await Scenario.start(0, 3)).machines
        get_sync_delay, hung.disk.get_sync_delay = hung.disk.get_sync_delay, lambda: 20.0
        await append(first, RECORDS[:1])
        hung.disk.get_sync_delay, states = get_sync_delay, []
        for seconds in (3, 10, 10):
            await asyncio.sleep(seconds)
            states.append((hung.ledger.is_impaired(), bool(hung.ledger.get_status().storage_error)))
        assert states == [(True, False), (True, True), (False, False)]

    run_simulation(run_scenario())


def test_probe_notices_a_paused_majority_and_its_return():
    async def run_scenario():
        first, *others = (await Scenario.start(0, 3)).machines
        for machine in others:
            machine.pause()
        first.process.run(first.ledger.probe_majority)
        await asyncio.sleep(6)
        assert not first.process.run(first.ledger.probe_majority)
        others[1].resume()
        await asyncio.sleep(10)
        assert first.process.run(first.ledger.probe_majority)

    run_simulation(run_scenario())


def test_frequent_readiness_checks_share_their_probes():
    async def run_scenario():
        first, *_ = (await Scenario.start(0, 3)).machines
        with mock.patch.object(first.ledger, "check_writable", wraps=first.ledger.check_writable):
            for _ in range(100):
                assert first.process.run(first.ledger.probe_majority)
                await asyncio.sleep(0.09)
            assert first.ledger.check_writable.call_count == 5

    run_simulation(run_scenario())


def test_replica_with_a_failed_sync_acknowledges_nothing_and_stops_when_full(monkeypatch):
    async def run_scenario():
        first, broken, last = (await Scenario.start(0, 3)).machines
        broken.disk.fails_next_sync = True
        await append(first, RECORDS[:1])
        last.pause()
        for operation in (first.ledger.check_writable(), first.ledger.append(RECORDS)):
            with pytest.raises(UnavailableError):
                await first.process.create_task(operation)
        last.resume()
        await append(first, [Record("later", b"", 0.0)])
        with pytest.raises(UnavailableError, match="a sync failed"):
            await asyncio.wait_for(broken.ledger.watch_storage(), 60)

    monkeypatch.setattr(group_commit, "UNSYNCED_CHANGE_COUNT_MAX", 100)
    run_simulation(run_scenario())
