"""The member's catalog: one sequence of versions, each of which names every table's snapshot."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from msgspec.structs import replace

from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import decode, encode
from consentry.model.environment import Environment
from consentry.model.errors import NotFoundError
from consentry.model.records import (
    AUDIT_TOPIC,
    EventRecord,
    get_audit_index_fields,
    get_sequence_key,
)
from consentry.runtime.cache import LruCache
from consentry.tables.records import (
    CATALOG_PREFIX,
    CATALOG_TOPIC,
    EVENT_PREFIX,
    SNAPSHOT_PREFIX,
    CatalogVersion,
    Snapshot,
    decode_value,
)

_SNAPSHOT_CACHE_SIZE = 256


class VersionedCatalog:
    def __init__(self, environment: Environment, ledger: Ledger) -> None:
        self._environment = environment
        self._ledger = ledger
        self._last_key = ""
        self._last_version = CatalogVersion()
        self._snapshots: LruCache[str, Snapshot] = LruCache(_SNAPSHOT_CACHE_SIZE)
        self._lock = asyncio.Lock()  # Changes at one node take turns instead of competing

    async def read_current(self) -> CatalogVersion:
        """Return a version that is no older than any acknowledged change."""
        return self._decode_version(await self._read_last_record())

    async def read_version_at(self, time: float) -> CatalogVersion:
        """Return the version that was current at `time`."""
        records = await self._ledger.list_records(
            CATALOG_TOPIC, cursor=(time, ""), limit=1, is_descending=True
        )
        return decode_value(records[0], CatalogVersion) if records else CatalogVersion()

    async def list_versions_since(self, time: float) -> list[CatalogVersion]:
        """Return the versions that have been current since `time`."""
        versions = [await self.read_version_at(time)]
        cursor = (time, "")
        while records := await self._ledger.list_records(CATALOG_TOPIC, cursor=cursor):
            versions += (decode_value(record, CatalogVersion) for record in records)
            cursor = (records[-1].time, records[-1].key)
        return versions

    async def read_snapshots(self, snapshot_ids: Iterable[str]) -> list[Snapshot]:
        return list(await asyncio.gather(*map(self.read_snapshot, snapshot_ids)))

    async def read_snapshot(self, snapshot_id: str) -> Snapshot:
        snapshot = self._snapshots.get(snapshot_id)
        if snapshot is None:
            key = SNAPSHOT_PREFIX + snapshot_id
            record = self._ledger.get_local(key) or (await self._ledger.read([key])).get(key)
            if record is None:
                raise NotFoundError(f"snapshot {snapshot_id} does not exist")
            snapshot = decode_value(record, Snapshot)
            self._snapshots.put(snapshot_id, snapshot)
        return snapshot

    async def write_snapshot(self, snapshot: Snapshot) -> None:
        key = SNAPSHOT_PREFIX + snapshot.table.snapshot_id
        await self._ledger.append([Record(key, encode(snapshot), snapshot.table.loaded_at)])

    async def commit_change(
        self,
        change_id: str,
        create_successor: Callable[[CatalogVersion], Awaitable[CatalogVersion]],
    ) -> dict[str, Any]:
        """Commit `create_successor(current)` as the next version, and return its event's details.

        `create_successor` is called again whenever another change wins. A change with an event
        takes effect once per `change_id`: a repetition returns the details of the first.
        """
        event_key = EVENT_PREFIX + change_id
        async with self._lock:
            record = await self._read_last_record()
            while True:
                # Every proposer publishes version n before it proposes n + 1. After this, the
                # events of all versions up to `current` are therefore visible to a majority read.
                current = await self._publish(record)
                if current.change_id == change_id:
                    return _get_details(current)
                if event_record := (await self._ledger.read([event_key])).get(event_key):
                    details = decode(event_record.value, EventRecord).details
                    if details["catalog_version"] <= current.number:
                        return details
                successor = await create_successor(current)
                successor = replace(successor, number=current.number + 1, change_id=change_id)
                key = get_sequence_key(CATALOG_PREFIX, successor.number)
                now = self._environment.get_time()
                proposal = Record(key, encode(successor), now, topic=CATALOG_TOPIC)
                [record] = await self._ledger.decide([proposal])

    async def publish_current(self) -> CatalogVersion:
        """Return the current version, and store its event in case its proposer crashed."""
        return await self._publish(await self._read_last_record())

    async def _publish(self, record: Record | None) -> CatalogVersion:
        version = self._decode_version(record)
        if record is not None:
            records = [record]
            if version.event is not None:
                value = encode(replace(version.event, details=_get_details(version)))
                key = EVENT_PREFIX + version.change_id
                records.append(Record(key, value, record.time, topic=AUDIT_TOPIC))
                term = f"table={version.event.details['table']}"
                records.append(Record(**get_audit_index_fields(term, record.time)))
            await self._ledger.append(records)
        return version

    async def _read_last_record(self) -> Record | None:
        return (await self._ledger.read_last([CATALOG_PREFIX])).get(CATALOG_PREFIX)

    def _decode_version(self, record: Record | None) -> CatalogVersion:
        if record is None:
            return CatalogVersion()
        if record.key != self._last_key:
            self._last_version, self._last_key = decode_value(record, CatalogVersion), record.key
        return self._last_version


def _get_details(version: CatalogVersion) -> dict[str, Any]:
    return {**(version.event.details if version.event else {}), "catalog_version": version.number}
