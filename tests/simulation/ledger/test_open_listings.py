"""Listings of open records by key prefix and in pages."""

import asyncio

import msgspec
import pytest

from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.messages import ListOpen
from tests.simulation.ledger.test_histories import append
from tests.simulation.ledger.test_lagging_replicas import append_without_last_node
from tests.support.simulator.ledger.scenarios import Scenario
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

PREFIX = f"review/{'a' * 64}/"
KEYS = [f"{PREFIX}0", f"{PREFIX}1", f"review/{'b' * 64}/0"]


@pytest.mark.parametrize("is_prefix_ignored", [False, True])
def test_lagging_replica_lists_the_open_records_under_a_prefix(is_prefix_ignored):
    async def run_scenario():
        scenario = await Scenario.start(0, 3)
        records = [Record(key, b"", 0.0, "review") for key in KEYS]
        await append_without_last_node(
            scenario, [*records, Record(CLOSED_PREFIX + KEYS[1], b"", 1.0)]
        )
        if is_prefix_ignored:  # As by a replica of protocol version 6
            index = scenario.machines[0].ledger._store.index
            find_entries = index.find_open_entries
            index.find_open_entries = lambda *groups, key_prefix: find_entries(*groups)
        machine = scenario.machines[2]
        listing = await machine.process.create_task(machine.ledger.list_open("review", PREFIX))
        assert listing == machine.ledger.list_open_local("review", PREFIX) == records[:1]

    run_simulation(run_scenario())


def test_version_6_decodes_a_listing_with_a_prefix():
    fields = [("known", dict), ("groups", list), ("revocations", list, [])]
    version_6_type = msgspec.defstruct("ListOpen", fields, array_like=True, tag=5)
    message = msgspec.msgpack.encode(ListOpen({}, ["review"], [], PREFIX))
    assert msgspec.msgpack.decode(message, type=version_6_type).groups == ["review"]


def test_paged_listing_lets_other_tasks_run_and_ends_although_records_arrive():
    async def run_scenario():
        machine = (await Scenario.start(0, 3)).machines[0]
        records = [Record(f"review/{index}", b"", 0.0, "review") for index in range(600)]
        await append(machine, records)

        async def list_pages():
            pages, ledger = [], machine.ledger
            async for page in ledger.iter_open_local("review"):
                assert ledger.count_open_local("review") == len(records) + len(pages)
                pages.append(page)
                added = [Record(f"review/added.{len(pages)}", b"", 0.0, "review")]
                asyncio.get_running_loop().call_soon(ledger.publish, added)
            return pages

        pages = await machine.process.create_task(list_pages())
        assert len(pages) == 3
        assert [record for page in pages for record in page] == records

    run_simulation(run_scenario())


def test_revocation_lists_a_record_that_was_appended_after_its_group_was_cached():
    async def is_record_listed():
        machines = (await Scenario.start(0, 3)).machines
        records = [Record(f"permit/{index}", b"", 0.0, "permit") for index in range(100)]
        await append(machines[0], records[1:])
        await asyncio.sleep(5)
        for machine in machines:
            assert len(machine.ledger.list_open_local("permit")) == 99
        await append(machines[0], records[:1])
        revocation = machines[2].ledger.revoke(Record("revocation", b"", 0.0), "permit")
        return records[0] in await machines[2].process.create_task(revocation)

    assert run_simulation(is_record_listed())
    method = "ledger.storage.index:RecordIndex.open_entry"
    with apply_mutation([Edit(method, "self._open_cache.add_entry(entry)", "")]):
        assert not run_simulation(is_record_listed())
