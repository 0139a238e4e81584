"""The member's catalog: one sequence of versions, each of which names every table's snapshot."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from typing import Any

from msgspec.structs import replace

from consentry.ledger.interface import CATALOG_PREFIX, CATALOG_TOPIC, Ledger, Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome, add_audit_listener
from consentry.model.encoding import decode, encode
from consentry.model.errors import NotFoundError
from consentry.model.part_files import CorruptPartError
from consentry.runtime.cache import LruCache
from consentry.runtime.environment import Environment
from consentry.tables.change_lock import ChangeLock
from consentry.tables.contention import ContentionHints
from consentry.tables.manifests import Manifest, decode_manifest, encode_manifest, resolve_snapshot
from consentry.tables.records import (
    DECLARED_PREFIX,
    EVENT_PREFIX,
    PURGE_GROUP,
    PURGE_PREFIX,
    SNAPSHOT_PREFIX,
    CatalogVersion,
    Snapshot,
    decode_value,
)
from consentry.wire.records import (
    AUDIT_TOPIC,
    EventRecord,
    get_audit_index_fields,
    get_sequence_key,
)
from consentry.wire.storage import TableInfo

_SNAPSHOT_CACHE_SIZE = 256
_VERSION_BATCH_SIZE = 500
_BARRIER_COUNT_MAX = 1000


class VersionedCatalog:
    def __init__(self, environment: Environment, ledger: Ledger) -> None:
        self._environment = environment
        self._ledger = ledger
        self._last_key = ""
        self._last_version = CatalogVersion()
        self._snapshots: LruCache[str, Snapshot] = LruCache(_SNAPSHOT_CACHE_SIZE)
        self._lock = ChangeLock()
        add_audit_listener(ledger, CATALOG_PREFIX, _create_events)
        self._hints = ContentionHints(environment, ledger)

    async def read_current(self) -> CatalogVersion:
        """Return a version that is no older than any acknowledged change."""
        return self._decode_version(await self._read_last_record())

    async def read_version(self, number: int) -> CatalogVersion:
        key = get_sequence_key(CATALOG_PREFIX, number)
        return decode_value((await self._ledger.read([key]))[key], CatalogVersion)

    async def read_surviving_version(self, number: int) -> CatalogVersion:
        """Return the last version up to `number` that was not lost with most disks."""
        for earlier_number in range(number, 0, -1):
            key = get_sequence_key(CATALOG_PREFIX, earlier_number)
            if record := (await self._ledger.read([key])).get(key):
                return decode_value(record, CatalogVersion)
        return CatalogVersion()

    async def iter_versions(
        self, first_number: int, last_number: int
    ) -> AsyncIterator[CatalogVersion]:
        """Yield the surviving versions from `first_number` through `last_number`."""
        numbers = range(first_number, last_number + 1)
        for offset in range(0, len(numbers), _VERSION_BATCH_SIZE):
            batch = numbers[offset : offset + _VERSION_BATCH_SIZE]
            keys = [get_sequence_key(CATALOG_PREFIX, number) for number in batch]
            records = await self._ledger.read(keys)
            for record in filter(None, map(records.get, keys)):
                yield decode_value(record, CatalogVersion)

    async def read_snapshots(self, snapshot_ids: Iterable[str]) -> list[Snapshot]:
        return list(await asyncio.gather(*map(self.read_snapshot, snapshot_ids)))

    async def read_snapshot(self, snapshot_id: str) -> Snapshot:
        snapshot = self._snapshots.get(snapshot_id)
        if snapshot is None:
            if (snapshot := await self._resolve_snapshot(snapshot_id)) is None:
                return self._describe_lost_snapshot(snapshot_id)
            self._snapshots.put(snapshot_id, snapshot)
        return snapshot

    async def _resolve_snapshot(self, snapshot_id: str) -> Snapshot | None:
        """Use the local replica, and ask a majority for the manifests that it lacks."""
        manifests: dict[str, Manifest | None] = {}
        missing_keys: list[str] = []

        def find_manifest(manifest_id: str) -> Manifest | None:
            if (key := SNAPSHOT_PREFIX + manifest_id) not in manifests:
                if cached := self._snapshots.get(manifest_id):
                    return cached
                if record := self._ledger.get_local(key):
                    manifests[key] = decode_manifest(record)
                else:
                    missing_keys.append(key)
            return manifests.get(key)

        while (snapshot := resolve_snapshot(snapshot_id, find_manifest)) is None and missing_keys:
            records = await self._ledger.read(tuple(missing_keys))
            for key in missing_keys:
                manifests[key] = decode_manifest(records[key]) if key in records else None
            missing_keys.clear()
        return snapshot

    async def find_snapshot(self, snapshot_id: str) -> Snapshot | None:
        """Return None for an earlier snapshot that was lost with most disks."""
        try:
            return await self.read_snapshot(snapshot_id)
        except NotFoundError:
            return None

    def _describe_lost_snapshot(self, snapshot_id: str) -> Snapshot:
        """The loss of most disks can leave a table without its snapshot.

        Such a table has no columns, so it can only be replaced or dropped.
        """
        for name, current_id in self._last_version.snapshot_ids.items():
            if current_id == snapshot_id:
                return Snapshot(TableInfo(name, (), snapshot_id, 0, 0, 0.0, ""), ())
        raise NotFoundError(f"snapshot {snapshot_id} does not exist")

    async def write_snapshot(self, snapshot: Snapshot, base: Snapshot | None = None) -> None:
        key, value = SNAPSHOT_PREFIX + snapshot.table.snapshot_id, encode_manifest(snapshot, base)
        await self._ledger.append([Record(key, value, snapshot.table.loaded_at)])

    async def record_declaration(self, name: str) -> None:
        """Record that table `name` has declared `complete_through`, which outlasts a drop."""
        record = Record(DECLARED_PREFIX + name, b"", self._environment.get_time())
        await self._ledger.append([record])

    async def has_declaration(self, name: str) -> bool:
        return bool(await self._ledger.read([DECLARED_PREFIX + name]))

    async def commit_change(
        self,
        change_id: str,
        create_successor: Callable[[CatalogVersion], Awaitable[CatalogVersion]],
        outcome: RequestOutcome = UNRECORDED,
        check_repetition: Callable[[dict[str, Any]], Awaitable[None]] | None = None,
        other_ids: Sequence[str] = (),
        expected_snapshot_id: str | None = None,
    ) -> dict[str, Any]:
        """Commit `create_successor(current)` as the next version, and return its event's details.

        `create_successor` is called again whenever another change wins. A change with an event
        takes effect once per `change_id`, and not if it is recorded under one of `other_ids`. A
        later request returns the details of the first, unless `check_repetition` refuses them.
        """
        event_keys = [EVENT_PREFIX + item for item in (change_id, *other_ids)]

        def find_details(events: dict[str, Record]) -> dict[str, Any] | None:
            event = next(filter(None, map(events.get, event_keys)), None)
            return None if event is None else decode(event.value, EventRecord).details

        async def create_record(current: CatalogVersion, events: dict[str, Record]) -> Record:
            if (details := find_details(events)) is not None:
                if check_repetition is not None:
                    await check_repetition(details)
                    successor = replace(add_barrier(current, details["table"]), event=None)
                    return encode_successor(current, successor)
                key = get_sequence_key(CATALOG_PREFIX, details["catalog_version"])
                return (await self._ledger.read([key]))[key]
            return encode_successor(current, await create_successor(current))

        def encode_successor(current: CatalogVersion, successor: CatalogVersion) -> Record:
            successor = replace(successor, number=current.number + 1, change_id=change_id)
            key = get_sequence_key(CATALOG_PREFIX, successor.number)
            return Record(key, encode(successor), self._environment.get_time(), topic=CATALOG_TOPIC)

        contender = self._hints.create_contender(expected_snapshot_id)

        async def check_change() -> Record:
            async with contender.enclose_attempt():
                return await create_proposal()

        async def create_proposal() -> Record:
            while True:
                current, events = await self._publish_and_read_events(event_keys)
                try:
                    return await create_record(current, events)
                except (NotFoundError, CorruptPartError):  # A purge may have deleted a part since.
                    if (await self.read_current()).number == current.number:
                        raise

        async with self._lock.acquire(expected_snapshot_id), contender.enclose_request():
            record = await outcome.commit_record(self._ledger, check_change)
            version = await self._publish(record)
        events = await self._ledger.read(event_keys) if version.event is None else {}
        return find_details(events) or _get_details(version)

    async def _publish_and_read_events(
        self, keys: Sequence[str]
    ) -> tuple[CatalogVersion, dict[str, Record]]:
        """Like `publish_current`, with each event under `keys` of that or an earlier version.

        Every proposer publishes version n before it proposes n + 1. So a read that starts after
        a version was chosen finds the events of all earlier ones.
        """
        record = self._ledger.get_last_local(CATALOG_PREFIX)
        version, events, last_record = await asyncio.gather(
            self._publish(record), self._ledger.read(keys), self._read_last_record()
        )
        if last_record != record:
            version, events = await asyncio.gather(
                self._publish(last_record), self._ledger.read(keys)
            )
        last_events = _create_events(last_record) if last_record else []
        return version, {item.key: item for item in last_events} | events

    async def commit_empty_version(self) -> None:
        async def create_successor(current: CatalogVersion) -> CatalogVersion:
            return replace(current, event=None)

        await self.commit_change(self._environment.create_id(), create_successor)

    async def publish_current(self) -> CatalogVersion:
        """Return the current version, and store its event in case its proposer crashed."""
        return await self._publish(await self._read_last_record())

    async def _publish(self, record: Record | None) -> CatalogVersion:
        version = self._decode_version(record)
        if record is not None:
            await self._ledger.append([record, *_create_events(record)])
        return version

    async def _read_last_record(self) -> Record | None:
        return (await self._ledger.read_last([CATALOG_PREFIX])).get(CATALOG_PREFIX)

    def _decode_version(self, record: Record | None) -> CatalogVersion:
        if record is None:
            return CatalogVersion()
        if record.key != self._last_key:
            self._last_version, self._last_key = decode_value(record, CatalogVersion), record.key
        return self._last_version


def _create_events(record: Record) -> list[Record]:
    version = decode_value(record, CatalogVersion)
    if version.event is None:
        return []
    value = encode(replace(version.event, details=_get_details(version)))
    term = f"table={version.event.details['table']}"
    records = [
        Record(EVENT_PREFIX + version.change_id, value, record.time, topic=AUDIT_TOPIC),
        Record(**get_audit_index_fields(term, record.time)),
    ]
    if version.purges and version.purges[-1].catalog_version == version.number:
        key = get_sequence_key(PURGE_PREFIX, version.number)
        records.append(Record(key, b"", record.time, PURGE_GROUP))
    return records


def add_barrier(current: CatalogVersion, name: str) -> CatalogVersion:
    """Return `current` as a successor that makes earlier requests for the table `name` stale."""
    others = [item for item in current.barrier_versions.items() if item[0] != name]
    latest = sorted(others, key=lambda item: item[1])[-_BARRIER_COUNT_MAX:]
    return replace(current, barrier_versions={**dict(latest), name: current.number + 1})


def _get_details(version: CatalogVersion) -> dict[str, Any]:
    return {**(version.event.details if version.event else {}), "catalog_version": version.number}
