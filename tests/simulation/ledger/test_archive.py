"""Archiving loses no record and revives none, and each of its safety rules is necessary."""

import asyncio
import contextlib
from collections import Counter
from itertools import pairwise
from unittest.mock import patch

import pytest

from consentry.ledger.archive.rule import get_kind
from consentry.ledger.interface import Record
from consentry.ledger.messages import Register
from consentry.model.errors import UnavailableError
from consentry.wire.records import get_sequence_key
from consentry.wire.versions import ACTIVE_VERSION_PREFIX
from tests.support.simulator.ledger.archive_schedule import (
    OLD_TIME,
    ArchiveHistory,
    ArchivingMachine,
    run_archive_schedule,
    shorten_archive_intervals,
    verify_archived_state,
)
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation
from tests.support.simulator.world import EPOCH_SECONDS, World

SETTLING_SECONDS = 90


@contextlib.asynccontextmanager
async def start_member(seed, node_count=3):
    """Yield a member whose old records are stored everywhere, and are not archived yet."""
    with shorten_archive_intervals():
        world = World(seed, {"bank": node_count}, ArchivingMachine)
        history, machines = ArchiveHistory(world), list(world.machines.values())
        await world.boot_all()
        for index in range(4):
            await history.add_contract(machines[0].ledger, OLD_TIME, is_open=index == 0)
        await asyncio.sleep(1.5)
        for machine in machines:
            await machine.process.run(machine.ledger._store.commits.resolve_when_synced)
        yield world, history, machines
        await world.boot_all()
        await asyncio.sleep(SETTLING_SECONDS)
        await verify_archived_state(world, history)


async def wait_until(condition):
    async with asyncio.timeout(SETTLING_SECONDS):
        while not condition():
            await asyncio.sleep(0.0005)


async def replace_writer_after_manifest(seed):
    async with start_member(seed) as (world, _, machines):
        await wait_until(lambda: has_manifest(machines[0]))
        (manifest,) = machines[0].ledger._store.archive.manifests.values()
        for machine in machines:
            has_files = set(manifest.list_digests()) <= set(machine.disk.image.archive_files)
            world.require(has_files, "durability", f"the manifest precedes {machine.node}'s files")
        await wait_until(lambda: has_manifest(machines[1]))
        machines[0].restore()


def has_manifest(machine):
    return bool(machine.ledger._store.archive.manifests)


async def restore_disk_with_open_permit(seed):
    async with start_member(seed) as (world, history, machines):
        key = history.get_open_keys().pop()
        image = machines[2].disk.image
        closure = Record(f"closed/{key}", b"", OLD_TIME)
        await machines[0].ledger.append([closure])
        history.records[closure.key] = closure
        history.retained_keys.remove(key)
        await history.add_contract(machines[0].ledger, OLD_TIME)
        await asyncio.sleep(SETTLING_SECONDS)
        machines[2].restore(image)
        await world.boot_all()
        open_records = machines[2].ledger.list_open_local("permit")
        world.require(not open_records, "open", "an old disk has reopened an archived permit")


async def append_preceding_version(seed):
    async with start_member(seed) as (_, history, machines):
        await asyncio.sleep(SETTLING_SECONDS)
        key = f"fence/{history.contract_ids[0]}"
        history.records[key] = Record(key, b"earlier", OLD_TIME - 1)
        await machines[1].ledger.append([history.records[key]])
        await asyncio.sleep(5)
        for machine in machines[1:]:  # Its next pass meets the row before it is archived again.
            machine.ledger.archiver._needs_pruning = True
            machine.ledger.archiver._is_check_due.set()
        await asyncio.sleep(SETTLING_SECONDS)
        for machine in machines:
            actual = machine.ledger.get_local(key)
            history.world.require(actual == history.records[key], "durability", f"read {actual}")
        await history.add_contract(machines[0].ledger, OLD_TIME)


async def lose_all_copies(seed):
    """Old keys are then refused, and never reported as absent. New keys are unaffected."""
    async with start_member(seed) as (world, history, machines):
        await asyncio.sleep(SETTLING_SECONDS)
        files = machines[0].disk.image.archive_files
        manifests = machines[0].ledger._store.archive.manifests.values()
        digests = [file.digest for manifest in manifests for file in manifest.files]
        for machine in machines:
            machine.crash()
            for digest in digests:
                machine.disk.set_archive_file(digest, b"corrupt")
        await world.boot_all()
        for check in (history.verify_guard, history.verify_read, history.verify_decision):
            with pytest.raises(UnavailableError):
                await check(machines[1].ledger, history.contract_ids[1])
        await history.add_contract(machines[1].ledger, EPOCH_SECONDS)
        await history.verify_read(machines[2].ledger, history.contract_ids[-1])
        for digest in digests:  # From a backup, to one node
            machines[2].disk.set_archive_file(digest, files[digest])


async def corrupt_only_index(seed):
    async with start_member(seed, node_count=1) as (_, _, (machine,)):
        await asyncio.sleep(SETTLING_SECONDS)
        machine.crash()
        for manifest in machine.ledger._store.archive.manifests.values():
            machine.disk.set_archive_file(manifest.index_digest, b"corrupt")


async def replace_every_disk_in_turn(seed):
    async with start_member(seed) as (world, _, machines):
        await asyncio.sleep(SETTLING_SECONDS)
        for machine in machines:
            machine.restore()
            await world.boot_all()
            await wait_until(lambda machine=machine: not machine.ledger.archive.is_restoring)


async def replace_disk_beside_open_vote(seed):
    """Recovery meets a peer's register, whose key shares an archive file with its contract."""
    async with start_member(seed) as (world, history, machines):
        await asyncio.sleep(SETTLING_SECONDS)
        key = f"slot/{history.contract_ids[1]}/1"
        machines[0].ledger._store.store_register(key, Register())
        machines[2].restore()
        await world.boot_all()
        world.require(key in machines[2].ledger._store.registers, "durability", "a vote is lost")


SCENARIOS = [
    replace_disk_beside_open_vote,
    replace_writer_after_manifest,
    restore_disk_with_open_permit,
    append_preceding_version,
    lose_all_copies,
    corrupt_only_index,
    replace_every_disk_in_turn,
]
_ARCHIVER = "ledger.archive.archiver:Archiver"
_INDEX = "ledger.storage.index:RecordIndex"
_READER = "ledger.archive.reader:ArchiveReader"
_REPLICATION = "ledger.archive.replication:ArchiveReplication"
_RULE = "ledger.archive.rule:is_archivable"
# Each removes one rule, and names the schedule that must detect it.
MUTATIONS = {
    "lookup_ignores_archive": (
        Edit(f"{_INDEX}.cache_entries", "bool(self._archive.manifests)", "False"),
        run_archive_schedule,
    ),
    "last_key_ignores_archive": (
        Edit(f"{_INDEX}._find_last", "self._archive.find_last_key(prefix)", "None"),
        run_archive_schedule,
    ),
    "listing_ignores_archive": (
        Edit(f"{_INDEX}.find_topic_entries", "not self._archive.manifests", "True"),
        run_archive_schedule,
    ),
    "listing_stops_at_first_full_page": (
        Edit(f"{_READER}.list_topic_records", "min(end, sign * matches[-1].time)", "-math.inf"),
        run_archive_schedule,
    ),
    "open_record_archived": (Edit(_RULE, "if not record.group", "if True"), run_archive_schedule),
    "file_not_verified": (
        Edit(f"{_READER}.read_verified_file", "compute_file_digest(data) != digest", "not data"),
        run_archive_schedule,
    ),
    "unreadable_file_counts_as_empty": (
        Edit(
            f"{_READER}.find_record",
            "for file in files]",
            "for file in files if self.files.read_file(file.digest) != b'corrupt']",
        ),
        lose_all_copies,
    ),
    "manifest_precedes_replication": (
        Edit(f"{_REPLICATION}.distribute_file", "in self._peers", "in []"),
        replace_writer_after_manifest,
    ),
    "replacement_ready_without_files": (
        Edit(f"{_REPLICATION}._restore_files", "while remaining:", "while False:"),
        replace_every_disk_in_turn,
    ),
    "preceding_version_pruned": (
        Edit(
            f"{_ARCHIVER}._is_archived",
            "get_precedence(archived) <= get_precedence(record)",
            "True",
        ),
        append_preceding_version,
    ),
    "old_disk_keeps_open_rows": (
        Edit(f"{_ARCHIVER}.prepare_replica", "await self._discard_superseded_state()", "None"),
        restore_disk_with_open_permit,
    ),
    "archived_rows_kept": (
        Edit(f"{_ARCHIVER}._prune_rows", "if self._is_archived(entry)", "if False"),
        run_archive_schedule,
    ),
}


@pytest.mark.parametrize("first_seed", range(0, 24, 12))
def test_random_schedules_have_no_violation(first_seed):
    counts = Counter()
    for seed in range(first_seed, first_seed + 12):
        counts.update(run_simulation(run_archive_schedule(seed)))
    assert counts["completed operations"] > 100
    assert counts["corrupted files"] > 5
    assert counts["segments written during faults"] > 5


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_scenario_has_no_violation(scenario):
    run_simulation(scenario(0))


@pytest.mark.parametrize("node_index", [0, 1])
def test_crash_at_each_step_loses_nothing(node_index):
    """A step ends when the node's disk changes, from the first file until the rows are deleted."""

    async def crash_after_steps(step_count):
        async with start_member(0) as (_, _, machines):
            machine = machines[node_index]
            await wait_until(lambda: machine.disk.image.archive_files)
            for _ in range(step_count):
                image = machine.disk.image
                if not any(image.list_keys("contract/")):
                    return False
                while machine.disk.image is image:
                    await asyncio.sleep(0.0001 if not has_manifest(machine) else 0.01)
            machine.crash(is_power_loss=True)
            return True

    step_count = 0
    while run_simulation(crash_after_steps(step_count)):
        step_count += 1
    assert step_count >= 5


def test_lookup_reads_only_the_files_that_it_needs():
    async def count_file_reads():
        async with start_member(0) as (_, history, machines):
            ledger, reader = machines[0].ledger, machines[0].ledger._store.archive
            for _ in range(20):
                await history.add_contract(ledger, OLD_TIME)
            await asyncio.sleep(SETTLING_SECONDS)
            assert len(machines[0].disk.image.archive_files) > 12
            reader.clear_caches()
            with patch.object(reader.files, "read_file", wraps=reader.files.read_file) as read_file:
                await history.add_contract(ledger, EPOCH_SECONDS)
                assert read_file.call_count == 0
                key = f"contract/{history.contract_ids[10]}"
                records = await ledger.list_records("contract", key_prefix=key[:17], limit=2)
                assert records == [history.records[key]]
                assert read_file.call_count <= 2

    run_simulation(count_file_reads())


def test_keys_of_one_contract_share_one_search_of_the_indexes():
    async def count_searches():
        async with start_member(0, node_count=1) as (_, history, (machine,)):
            await asyncio.sleep(SETTLING_SECONDS)
            reader = machine.ledger._store.archive
            full_terms = {term for item in reader.manifests.values() for term in item.full_terms}
            name = next(i for i in history.contract_ids if f"digest {i[:8]}" not in full_terms)
            keys = [f"contract/{name}", f"fence/{name}"]
            reader.clear_caches()
            with patch.object(reader, "list_files", wraps=reader.list_files) as list_files:
                assert list(map(reader.find_record, keys)) == [history.records[k] for k in keys]
            assert list_files.call_count == 1

    run_simulation(count_searches())


def test_repeated_lookups_in_many_files_read_each_file_once():
    async def count_file_reads():
        async with start_member(0, node_count=1) as (_, history, (machine,)):
            for _ in range(50):
                await history.add_contract(machine.ledger, OLD_TIME)
            await asyncio.sleep(SETTLING_SECONDS)
            reader = machine.ledger._store.archive
            reader.clear_caches()
            with patch.object(reader.files, "read_file", wraps=reader.files.read_file) as read_file:
                assert all(reader.find_record(f"fence/{i}") for i in 2 * history.contract_ids)
            digests = [call.args[0] for call in read_file.call_args_list]
            assert len(digests) == len(set(digests)) > 30

    run_simulation(count_file_reads())


def test_lookup_of_a_long_lived_contract_reads_a_bounded_number_of_files():
    async def count_file_reads():
        async with start_member(0, node_count=1) as (_, history, (machine,)):
            ledger, reader = machine.ledger, machine.ledger._store.archive
            standing_id, slots, results = "5a" * 32, [], []
            for number in range(20):
                slots.append(Record(f"slot/{standing_id}/{number:02}", b"s", OLD_TIME, "", "slot"))
                results.append(Record(f"computed/{standing_id}/run{number}/0", b"c", OLD_TIME))
                await ledger.append([slots[-1], results[-1]])
                await history.add_contract(ledger, OLD_TIME)
                if number % 10 == 9:  # Later segments count the files of earlier ones.
                    await asyncio.sleep(SETTLING_SECONDS)
            assert len(reader.manifests) > 1
            for slot, result in zip(slots, results, strict=True):
                reader.clear_caches()
                with patch.object(reader.files, "read_file", wraps=reader.files.read_file) as read:
                    assert reader.find_record(f"slot/{standing_id}/99") is None
                    assert read.call_count == 2
                    assert reader.find_record(slot.key) == slot
                    assert reader.find_last_key(result.key[:-1]) == result.key
                    assert read.call_count <= 4
            assert reader.find_last_key(f"slot/{standing_id}/") == slots[-1].key
            assert (
                await ledger.list_records("slot", key_prefix=slots[0].key[:17], limit=30) == slots
            )
            machine.crash()  # The next start rebuilds the indexes from the data files.
            for manifest in reader.manifests.values():
                machine.disk.set_archive_file(manifest.index_digest, b"corrupt")

    run_simulation(count_file_reads())


@pytest.mark.parametrize("name", MUTATIONS)
def test_removed_rule_is_detected(name):
    edit, schedule = MUTATIONS[name]
    with apply_mutation([edit]):
        for seed in range(40):
            try:
                run_simulation(schedule(seed))
            except Violation as violation:
                if violation.name != "liveness":
                    return
            except Exception:  # It shows only that the mutation breaks something.
                continue
    pytest.fail(f"no schedule detected the mutation {name}")


def test_pruned_rows_start_no_second_pass_before_their_checkpoint():
    async def run_scenario():
        async with start_member(0) as (_, _, machines):
            archiver, store = machines[1].ledger.archiver, machines[1].ledger._store
            with (
                patch.object(store.commits._database, "checkpoint_bytes", 1 << 30),
                patch.object(store, "prune_row", wraps=store.prune_row) as prune_row,
                patch.object(archiver, "_prune_rows", wraps=archiver._prune_rows) as prune_rows,
            ):
                await asyncio.sleep(SETTLING_SECONDS)
            counts = Counter(call.args[0].key for call in prune_row.call_args_list)
            assert set(counts.values()) == {1}
            assert prune_rows.call_count <= len(store.archive.manifests)

    run_simulation(run_scenario())


def test_pass_with_slow_pages_leaves_half_of_the_event_loop_to_requests():
    async def run_scenario():
        async with start_member(0, node_count=1) as (world, _, (machine,)):
            ledger, start_times = machine.ledger, []
            list_log = ledger._store.index.list_log

            def list_slowly(sequence, _):
                start_times.append(world.loop.now)
                world.loop.now += 0.05
                return list_log(sequence, 4)

            with patch.object(ledger._store.index, "list_log", list_slowly):
                await wait_until(lambda: len(start_times) >= 5)
            assert min(end - start for start, end in pairwise(start_times)) > 0.09

    run_simulation(run_scenario())


def test_archiving_continues_if_the_oldest_contract_precedes_its_archived_version():
    async def run_scenario():
        async with start_member(0) as (_, history, machines):
            await asyncio.sleep(SETTLING_SECONDS)
            key = f"contract/{history.contract_ids[0]}"
            old = history.records[key]
            history.records[key] = Record(
                key, old.value, old.time - 1, old.group, old.topic, old.subject
            )
            await machines[0].ledger.append([history.records[key]])
            await history.add_contract(machines[0].ledger, OLD_TIME)
            await asyncio.sleep(SETTLING_SECONDS)
            archive = machines[0].ledger._store.archive
            assert archive.find_record(f"contract/{history.contract_ids[-1]}")

    run_simulation(run_scenario())


@pytest.mark.parametrize("active_version", [6, 7])
def test_member_without_contracts_archives_witnesses_once_version_6_has_ended(active_version):
    async def run_scenario():
        with shorten_archive_intervals():
            world = World(0, {"bank": 3}, ArchivingMachine)
            machines = list(world.machines.values())
            await world.boot_all()
            prefixes = ["witness/", "peer_witness/a/", "peer_witness/b/", "coverage/scope/rule/r/"]
            topics = {prefix: "peer_witness" * prefix.startswith("peer") for prefix in prefixes}
            records = [
                # The greatest key is the oldest record, as after a clock was set back.
                Record(f"{prefix}{99 - index}", b"w" * 100, OLD_TIME + index, topic=topic)
                for index in range(30)
                for prefix, topic in topics.items()
            ]
            kept = [
                Record("peer_revocations/a/0", b"list", OLD_TIME, topic="peer_revocations"),
                Record(get_sequence_key(ACTIVE_VERSION_PREFIX, active_version), b"", OLD_TIME),
            ]
            contract = Record(f"contract/{'0' * 64}", b"", OLD_TIME, topic="contract")
            await machines[0].ledger.append([*records, *[contract] * (active_version == 6), *kept])
            await asyncio.sleep(SETTLING_SECONDS)
            for machine in machines:
                kinds = {get_kind(key) for key in machine.disk.image.list_keys("")}
                assert kinds & {"witness", "peer_witness", "peer_revocations", "coverage"} == {
                    "peer_revocations",
                    *(["witness", "peer_witness"] if active_version == 6 else []),
                }
                reader = machine.ledger._store.archive
                machine.ledger._store.index.clear_caches()
                reader.clear_caches()
                with patch.object(reader.files, "read_file", wraps=reader.files.read_file) as read:
                    assert list(map(machine.ledger.get_last_local, prefixes)) == records[:4]
                    assert machine.ledger.get_last_local("peer_witness/c/") is None
                    assert read.call_count <= len(prefixes) < len(reader.list_digests()) - 2
                assert [machine.ledger.get_local(item.key) for item in records] == records

    run_simulation(run_scenario())
