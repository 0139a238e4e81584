"""One seeded schedule that archives history under faults, while clients use the same records.

The properties: no acknowledged record is ever absent from a read, a listing, a guard or a decision;
open records stay open; and in the end every replica has every file and none of the archived rows.
"""

import asyncio
import contextlib
from collections import Counter
from unittest.mock import patch

from consentry.ledger.archive import archiver, replication
from consentry.ledger.archive.format import encode_data_file
from consentry.ledger.archive.rule import AGE_SECONDS_MIN
from consentry.ledger.interface import CLOSED_PREFIX, GuardError, Record
from consentry.model.errors import UnavailableError
from tests.support.simulator.faults import FaultInjector
from tests.support.simulator.world import EPOCH_SECONDS, Machine, World

CONTRACT_COUNT = 8  # Per generation of history
OPERATION_COUNT = 60
OLD_TIME = EPOCH_SECONDS - 3 * AGE_SECONDS_MIN


class ArchivingMachine(Machine):
    def start_services(self):
        self.ledger.archiver.start()


@contextlib.contextmanager
def shorten_archive_intervals():
    with (
        patch.multiple(
            archiver,
            CHECK_INTERVAL_SECONDS=2.0,
            SCRUB_INTERVAL_SECONDS=20.0,
            FILE_BYTES=1500,
            SEGMENT_FILE_COUNT_MAX=4,
        ),
        patch.object(replication, "RETRY_SECONDS", 2.0),
    ):
        yield


class ArchiveHistory:
    """The acknowledged records, and the operations that check them."""

    def __init__(self, world):
        self.world = world
        self.records = {}
        self.contract_ids = []
        self.retained_keys = []  # Must stay in SQLite

    async def add_contract(self, ledger, start_time, is_open=False):
        contract_id = self.world.random.randbytes(32).hex()
        time = start_time + self.world.random.randrange(20)
        permit = Record(f"permit/{contract_id}/0", b"p", time, "permit", "audit", contract_id)
        records = [
            Record(f"contract/{contract_id}", b"contract", time, "", "contract"),
            Record(f"decision/{contract_id}/0", b"yes", time, "", "audit", contract_id),
            Record(f"decision/{contract_id}/1", b"no", time + 1, "", "audit", contract_id),
            Record(f"fence/{contract_id}", b"", time),
            Record(f"proposed_outcome/bank.{contract_id[:24]}", b"first", time),
            Record(f"scope/contract/{contract_id}/0/1", b"", time, "", "audit"),
            permit,
            *([] if is_open else [Record(CLOSED_PREFIX + permit.key, b"", time + 2)]),
        ]
        await ledger.append(records)
        self.records |= {record.key: record for record in records}
        self.contract_ids.append(contract_id)
        self.retained_keys += [
            record.key
            for record in records
            if record.key.startswith("scope/") or start_time > OLD_TIME + AGE_SECONDS_MIN
        ]
        self.retained_keys += [permit.key] if is_open else []

    def list_checks(self):
        return [
            self.verify_read,
            self.verify_last,
            self.verify_guard,
            self.verify_decision,
            self.verify_listing,
            self.verify_open,
        ]

    async def verify_read(self, ledger, contract_id):
        expected = {key: item for key, item in self.records.items() if contract_id in key}
        actual = await ledger.read(list(expected))
        self.world.require(actual == expected, "durability", f"{contract_id} has lost records")

    async def verify_last(self, ledger, contract_id):
        prefix = f"decision/{contract_id}/"
        last = (await ledger.read_last([prefix])).get(prefix)
        self.world.require(last == self.records[prefix + "1"], "durability", f"read {last}")

    async def verify_guard(self, ledger, contract_id):
        release = Record(f"release/{contract_id}/0", b"", EPOCH_SECONDS)
        with contextlib.suppress(GuardError):
            await ledger.append([release], [f"fence/{contract_id}"])
            self.world.require(False, "guard", f"{release.key} passed its fence")

    async def verify_decision(self, ledger, contract_id):
        key = f"proposed_outcome/bank.{contract_id[:24]}"
        (chosen,) = await ledger.decide([Record(key, b"second", EPOCH_SECONDS)])
        self.world.require(chosen == self.records[key], "agreement", f"{key} was decided twice")

    async def verify_listing(self, ledger, contract_id):
        random = self.world.random
        subject = random.choice([None, contract_id])
        prefix = random.choice(["", "decision/", f"decision/{contract_id[: random.randint(7, 9)]}"])
        is_descending, limit = random.random() < 0.5, random.choice([3, 10])
        expected = [
            record
            for record in self.records.values()
            if record.topic == "audit"
            and record.key.startswith(prefix)
            and subject in (None, record.subject)
        ]
        expected.sort(key=lambda record: (record.time, record.key), reverse=is_descending)
        options = {"subject": subject, "key_prefix": prefix, "is_descending": is_descending}
        actual, cursor = [], None
        while page := await ledger.list_records("audit", cursor=cursor, limit=limit, **options):
            actual += page
            cursor = (page[-1].time, page[-1].key)
        self.world.require(actual == expected, "durability", f"the listing differs: {options}")

    async def verify_open(self, ledger, contract_id):
        actual = {record.key for record in await ledger.list_open("permit")}
        self.world.require(actual == self.get_open_keys(), "open", "the open permits differ")

    def get_open_keys(self):
        permit_keys = [key for key in self.records if key.startswith("permit/")]
        return {key for key in permit_keys if CLOSED_PREFIX + key not in self.records}


async def _run_check(history, ledger, counts):
    random = history.world.random
    with contextlib.suppress(UnavailableError):
        await random.choice(history.list_checks())(ledger, random.choice(history.contract_ids))
        counts["completed operations"] += 1


def _corrupt_file(world, counts):
    """Damage a file of which every node has an intact copy, so that a rollback leaves one."""
    machines = list(world.machines.values())
    disk = world.random.choice(machines).disk
    digests = [
        digest
        for digest, data in disk.image.archive_files.items()
        if all(machine.disk.image.archive_files.get(digest) == data for machine in machines)
    ]
    if digests and len(machines) > 1:
        digest = world.random.choice(digests)
        disk.set_archive_file(digest, world.random.choice([b"", encode_data_file([])]))
        counts["corrupted files"] += 1


async def verify_archived_state(world, history):
    """Check every replica of a member that has been without faults for a while."""
    for machine in world.machines.values():
        for key, record in history.records.items():
            with contextlib.suppress(UnavailableError):
                actual = machine.ledger.get_local(key)
                world.require(actual == record, "durability", f"{machine.node} has lost {key}")
        open_keys = {record.key for record in machine.ledger.list_open_local("permit")}
        world.require(open_keys == history.get_open_keys(), "open", f"{machine.node} differs")
        reader = machine.ledger._store.archive
        for manifest in reader.manifests.values():
            for digest in manifest.list_digests():
                with contextlib.suppress(UnavailableError):
                    reader.read_verified_file(digest)
        world.require(not reader.unreadable_digests, "durability", f"{machine.node} lacks files")
        stored_keys = set(machine.disk.image.list_keys("")) & set(history.records)
        world.require(stored_keys >= set(history.retained_keys), "rule", "too much was archived")
        # The last row of the log is never deleted.
        remaining_keys = stored_keys - set(history.retained_keys)
        world.require(len(remaining_keys) <= 1, "growth", f"{machine.node} kept {remaining_keys}")


async def run_archive_schedule(seed):
    with shorten_archive_intervals():
        world = World(seed, {"bank": (3, 5, 3, 3, 5, 1)[seed % 6]}, ArchivingMachine)
        random, history, counts = world.random, ArchiveHistory(world), Counter()
        machines = list(world.machines.values())
        await world.boot_all()
        await asyncio.sleep(1.0)
        for index in range(CONTRACT_COUNT):
            ledger = random.choice(machines).ledger
            await history.add_contract(ledger, OLD_TIME, is_open=index == 0)
            await history.add_contract(ledger, random.choice([OLD_TIME, EPOCH_SECONDS]))
            for machine in machines:
                machine.backups.append(machine.disk.image)
        await asyncio.sleep(max(0.0, 1.95 - world.loop.now))  # Until just before the first segment
        injector = FaultInjector(world, random.choice([100, 400, 1500]))
        mean_gap_seconds = random.choice([0.02, 0.2, 1.0])
        for _ in range(OPERATION_COUNT):
            await asyncio.sleep(random.expovariate(1 / mean_gap_seconds))
            if random.random() < 0.15:
                _corrupt_file(world, counts)
            machine = random.choice(machines)
            if machine.is_up and machine.ledger.is_active:
                machine.process.create_task(_run_check(history, machine.ledger, counts))
        counts["segments written during faults"] += len(
            machines[0].disk.image.list_keys("archive/")
        )
        injector.stop()
        await world.boot_all()
        await asyncio.sleep(120)
        await verify_archived_state(world, history)
        for check in history.list_checks():
            await check(random.choice(machines).ledger, random.choice(history.contract_ids))
        return counts
