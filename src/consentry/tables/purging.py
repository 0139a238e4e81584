"""What a purge covers: the table's earlier snapshots, and each upload for it or for any table.

Unused uploads count too, since failed, repeated and hedged changes leave them behind. The purge's
catalog version keeps later loads from adding a covered part, so any node can delete those later.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.contracts.validation import DURATION_SECONDS_MAX
from consentry.runtime.tasks import gather_or_cancel
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore, is_purged
from consentry.tables.records import CatalogVersion, Part, Purge, PurgeReference, Snapshot
from consentry.tables.retention import SNAPSHOT_RETENTION_HOURS, PartRetention
from consentry.wire.storage import TableInfo

# An escrow can keep a step or outputs of a snapshot for their retention after the last run on it.
_HISTORY_HOURS = SNAPSHOT_RETENTION_HOURS + DURATION_SECONDS_MAX // 3600 + 4 * 24
_DELETION_BATCH_SIZE = 500

# It takes the table after the purge, and the ids of the snapshots whose parts are deleted next.
DeletionCallback = Callable[[TableInfo, Sequence[str]], Awaitable[None]]


@dataclass(frozen=True)
class PurgedHistory:
    part_count: int
    snapshot_ids: tuple[str, ...]  # The table's snapshots that may hold the purged rows


async def record_purge(
    catalog: VersionedCatalog, retention: PartRetention, current: CatalogVersion, snapshot: Snapshot
) -> tuple[CatalogVersion, Snapshot]:
    """Return `current` and `snapshot`, which is about to succeed it, as those of a purge."""
    table, version_min = snapshot.table, await retention.find_upload_version_min(current)
    purges = (
        *(item for item in current.purges if item.catalog_version > version_min),
        PurgeReference(current.number + 1, table.snapshot_id, table.loaded_at, table.name),
    )
    purge = Purge(first_version=await _find_first_version(catalog, retention, current))
    successor = replace(current, purges=purges, upload_version_min=version_min)
    return successor, replace(snapshot, purge=purge)


async def is_table_name_known(
    catalog: VersionedCatalog, parts: PartStore, retention: PartRetention, name: str
) -> bool:
    """Return whether a node or an escrow may hold rows of a table `name`, even if none exists."""
    current = await catalog.read_current()
    # A member without tables has no other purge that would delete the uploads without a name.
    names = (name,) if current.snapshot_ids else (name, None)
    if any(upload.table in names for upload in await parts.list_uploads()):
        return True
    first_number = await _find_first_version(catalog, retention, current)
    async for version in catalog.iter_versions(first_number, current.number):
        if name in version.snapshot_ids:
            return True
    return False


async def _find_first_version(
    catalog: VersionedCatalog, retention: PartRetention, current: CatalogVersion
) -> int:
    number = await retention.find_version_number(current, _HISTORY_HOURS)
    return (await catalog.read_surviving_version(min(number, current.retained_version_min))).number


async def delete_history(
    catalog: VersionedCatalog,
    parts: PartStore,
    version: CatalogVersion,
    snapshot: Snapshot,
    before_deletion: DeletionCallback | None,
) -> PurgedHistory:
    """Delete the parts that the purge in `snapshot`, which `version` has committed, covers."""
    assert snapshot.purge is not None
    name, kept_parts = snapshot.table.name, set(snapshot.parts)
    table_names: dict[str, str] = {}  # By snapshot id
    async for item in catalog.iter_versions(snapshot.purge.first_version, version.number):
        table_names.update(zip(item.snapshot_ids.values(), item.snapshot_ids, strict=True))
        for purge in item.purges:
            if purge.catalog_version == item.number and purge.table:  # It need not exist.
                table_names[purge.snapshot_id] = purge.table
    del table_names[snapshot.table.snapshot_id]
    affected_ids = []
    last_ids: dict[str, str] = {}  # By table name
    # Since each one's last purge, and in the order of their records in the archive
    parts_by_table: defaultdict[str, dict[Part, None]] = defaultdict(dict)
    for snapshot_id, table_name in table_names.items():
        await asyncio.sleep(0)  # Local reads do not yield to the event loop
        if (earlier := await catalog.find_snapshot(snapshot_id)) is None:
            if table_name == name:
                affected_ids.append(snapshot_id)
            continue
        if earlier.purge is not None:
            parts_by_table[table_name].clear()
        is_base_listed = earlier.append and earlier.append.base_id == last_ids.get(table_name)
        new_parts = earlier.append.parts if earlier.append and is_base_listed else earlier.parts
        parts_by_table[table_name] |= dict.fromkeys(new_parts)
        last_ids[table_name] = snapshot_id
        if table_name != name:
            # An undo can restore this snapshot, even if its catalog version is lost.
            replaced_id = earlier.replaced_snapshot_id
            if replaced_id and (replaced := await catalog.find_snapshot(replaced_id)):
                parts_by_table[table_name] |= dict.fromkeys(replaced.parts)
        elif not kept_parts.issuperset(earlier.parts):
            affected_ids.append(snapshot_id)
    if before_deletion is not None:
        await before_deletion(snapshot.table, affected_ids)
    own_parts = parts_by_table.pop(name, {})
    kept_parts.update(*parts_by_table.values())
    # Release 0.5.0 let a later load add an upload whose columns the purged table had never had.
    if any(item.table is None for item in version.purges):
        last_number = (await catalog.read_current()).number
        async for item in catalog.iter_versions(version.number + 1, last_number):
            for snapshot_id in item.snapshot_ids.values():
                if later := await catalog.find_snapshot(snapshot_id):
                    kept_parts.update(later.parts)
    covered = [
        upload.part
        for upload in await parts.list_uploads()
        if upload.part not in kept_parts and is_purged(version, upload)
    ]
    listed_parts = kept_parts.union(covered)
    covered += await parts.select_undeleted(
        [part for part in own_parts if part not in listed_parts]
    )
    covered += snapshot.purge.parts
    for offset in range(0, len(covered), _DELETION_BATCH_SIZE):
        await gather_or_cancel(map(parts.delete, covered[offset : offset + _DELETION_BATCH_SIZE]))
    return PurgedHistory(len((own_parts.keys() - kept_parts).union(covered)), tuple(affected_ids))
