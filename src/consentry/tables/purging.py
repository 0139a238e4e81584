"""What a purge covers: the table's earlier snapshots, and every other part with its columns.

Unused uploads count too, since failed, repeated and hedged changes leave them behind. The purge's
catalog version keeps later loads from adding a covered part, so any node can delete those later.
"""

import asyncio
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.model.tasks import gather_or_cancel
from consentry.model.validation import DURATION_SECONDS_MAX
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore, get_column_names
from consentry.tables.records import CatalogVersion, Part, Purge, PurgeReference, Snapshot
from consentry.tables.retention import SNAPSHOT_RETENTION_SECONDS, UPLOAD_LIFETIME_SECONDS

# Retention, which runs four times a day, has deleted the parts that only older snapshots had.
_HISTORY_SECONDS = SNAPSHOT_RETENTION_SECONDS + 2 * UPLOAD_LIFETIME_SECONDS
_DELETION_BATCH_SIZE = 500


@dataclass(frozen=True)
class PurgedHistory:
    part_count: int
    snapshot_ids: tuple[str, ...]  # The table's snapshots that may hold the purged rows


async def record_purge(
    catalog: VersionedCatalog, current: CatalogVersion, snapshot: Snapshot
) -> tuple[CatalogVersion, Snapshot]:
    """Return `current` and `snapshot`, which is about to succeed it, as those of a purge."""
    name, now = snapshot.table.name, snapshot.table.loaded_at
    column_sets, previous_id = {get_column_names(snapshot.table.columns)}, None
    for version in await catalog.list_versions_since(now - _HISTORY_SECONDS):
        snapshot_id = version.snapshot_ids.get(name)
        is_append = previous_id and version.event and version.event.details.get("mode") == "append"
        if snapshot_id and snapshot_id != previous_id and not is_append:
            if (earlier := await catalog.find_snapshot(snapshot_id)) is None:
                previous_id = None  # The next append has its columns.
                continue
            column_sets.add(get_column_names(earlier.table.columns))
        previous_id = snapshot_id
    old = [item for item in current.purges if item.time < now - 2 * UPLOAD_LIFETIME_SECONDS]
    reference = PurgeReference(current.number + 1, snapshot.table.snapshot_id, now)
    successor = replace(
        current,
        purges=(*(item for item in current.purges if item not in old), reference),
        collected_until=max([current.collected_until, *(item.time for item in old)]),
        retained_since=max(current.retained_since, now - _HISTORY_SECONDS),
    )
    return successor, replace(
        snapshot, purge=Purge(column_sets=tuple(sorted(column_sets, key=sorted)))
    )


async def delete_history(
    catalog: VersionedCatalog, parts: PartStore, version: CatalogVersion, snapshot: Snapshot
) -> PurgedHistory:
    """Delete the parts that the purge in `snapshot`, which `version` has committed, covers."""
    assert snapshot.purge is not None
    name, kept_parts = snapshot.table.name, set(snapshot.parts)
    # An escrow can keep a step or cells of a snapshot for their retention after the last run on it.
    start_time = snapshot.table.loaded_at - _HISTORY_SECONDS - DURATION_SECONDS_MAX
    versions = await catalog.list_versions_since(start_time)
    versions += [await catalog.read_version(version.number - 1), version]  # Whatever their times
    table_names = {
        snapshot_id: table_name
        for item in versions
        if item.number <= version.number
        for table_name, snapshot_id in item.snapshot_ids.items()
    }
    del table_names[snapshot.table.snapshot_id]
    affected_ids = []
    own_parts: set[Part] = set()  # Since the previous purge
    foreign_parts: set[Part] = set()
    for snapshot_id, table_name in table_names.items():
        await asyncio.sleep(0)  # Local reads do not yield to the event loop
        if (earlier := await catalog.find_snapshot(snapshot_id)) is None:
            if table_name == name:
                affected_ids.append(snapshot_id)
            continue
        if earlier.table.name != name:
            foreign_parts.update(earlier.parts)
            continue
        if earlier.purge is not None:
            own_parts.clear()
        own_parts.update(earlier.parts)
        if not kept_parts.issuperset(earlier.parts):
            affected_ids.append(snapshot_id)
    kept_parts |= foreign_parts
    covered = [
        upload.part
        for upload in await parts.list_uploads()
        if upload.part not in kept_parts and await parts.is_purged(version, upload)
    ]
    covered += snapshot.purge.parts
    for offset in range(0, len(covered), _DELETION_BATCH_SIZE):
        await gather_or_cancel(map(parts.delete, covered[offset : offset + _DELETION_BATCH_SIZE]))
    return PurgedHistory(len((own_parts - kept_parts).union(covered)), tuple(affected_ids))
