"""What a purge covers: the table's earlier snapshots, and every other part with its columns.

Unused uploads count too, since failed, repeated and hedged changes leave them behind. The purge's
catalog version keeps later loads from adding a covered part, so any node can delete those later.
"""

import asyncio
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

from msgspec.structs import replace

from consentry.contracts.validation import DURATION_SECONDS_MAX
from consentry.runtime.tasks import gather_or_cancel
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore, get_column_names
from consentry.tables.records import CatalogVersion, Part, Purge, PurgeReference, Snapshot
from consentry.tables.retention import SNAPSHOT_RETENTION_HOURS, PartRetention

# An escrow can keep a step or cells of a snapshot for their retention after the last run on it.
_HISTORY_HOURS = SNAPSHOT_RETENTION_HOURS + DURATION_SECONDS_MAX // 3600 + 4 * 24
_DELETION_BATCH_SIZE = 500


@dataclass(frozen=True)
class PurgedHistory:
    part_count: int
    snapshot_ids: tuple[str, ...]  # The table's snapshots that may hold the purged rows


async def record_purge(
    catalog: VersionedCatalog,
    parts: PartStore,
    retention: PartRetention,
    current: CatalogVersion,
    snapshot: Snapshot,
) -> tuple[CatalogVersion, Snapshot]:
    """Return `current` and `snapshot`, which is about to succeed it, as those of a purge."""
    name, now = snapshot.table.name, snapshot.table.loaded_at
    column_sets, previous_id = {get_column_names(snapshot.table.columns)}, None
    first_number = min(
        current.retained_version_min, await retention.find_version_number(current, _HISTORY_HOURS)
    )
    first_number = (await catalog.read_surviving_version(first_number)).number
    versions = [item async for item in catalog.iter_versions(first_number, current.number)]
    for version in versions:
        snapshot_id = version.snapshot_ids.get(name)
        is_append = previous_id and version.event and version.event.details.get("mode") == "append"
        if snapshot_id and snapshot_id != previous_id and not is_append:
            if (earlier := await catalog.find_snapshot(snapshot_id)) is None:
                previous_id = None  # The next append has its columns.
                continue
            column_sets.add(get_column_names(earlier.table.columns))
        previous_id = snapshot_id
    column_sets |= await _find_lost_column_sets(
        catalog, parts, [CatalogVersion(first_number), *versions], name
    )
    version_min = await retention.find_upload_version_min(current)
    reference = PurgeReference(current.number + 1, snapshot.table.snapshot_id, now)
    earlier_purges = (item for item in current.purges if item.catalog_version > version_min)
    successor = replace(
        current, purges=(*earlier_purges, reference), upload_version_min=version_min
    )
    return successor, replace(
        snapshot,
        purge=Purge(column_sets=tuple(sorted(column_sets, key=sorted)), first_version=first_number),
    )


async def _find_lost_column_sets(
    catalog: VersionedCatalog, parts: PartStore, versions: list[CatalogVersion], name: str
) -> set[frozenset[str]]:
    """Return the columns of the parts that only lost snapshots of the table `name` may have had.

    Those parts precede the loss, and no surviving snapshot has them. One that has the columns of
    another table with a lost snapshot counts as that table's.
    """
    numbers = sorted({version.number for version in versions})
    # A lost catalog version may have changed any table.
    gap_end = max((end - 1 for start, end in pairwise(numbers) if end > start + 1), default=0)
    lost_versions: defaultdict[str, int] = defaultdict(lambda: gap_end)  # The last, by table name
    first_versions: dict[tuple[str, str], int] = {}
    for version in versions:
        for item in version.snapshot_ids.items():
            first_versions.setdefault(item, version.number)
    used_parts: set[Part] = set()
    table_columns: set[tuple[str, frozenset[str]]] = set()

    async def find_snapshots(is_own: bool) -> None:
        for (table_name, snapshot_id), number in first_versions.items():
            if (table_name == name) == is_own:
                await asyncio.sleep(0)  # Local reads do not yield to the event loop
                snapshot = await catalog.find_snapshot(snapshot_id)
                if snapshot is None or not snapshot.table.columns:
                    lost_versions[table_name] = max(lost_versions[table_name], number)
                else:
                    used_parts.update(snapshot.parts)
                    table_columns.add((table_name, get_column_names(snapshot.table.columns)))

    await find_snapshots(is_own=True)
    if not lost_versions[name]:
        return set()
    await find_snapshots(is_own=False)
    return {
        get_column_names(upload.columns)
        for upload in await parts.list_uploads()
        if upload.catalog_version < lost_versions[name] and upload.part not in used_parts
    } - {columns for other, columns in table_columns if other != name and lost_versions[other]}


async def delete_history(
    catalog: VersionedCatalog, parts: PartStore, version: CatalogVersion, snapshot: Snapshot
) -> PurgedHistory:
    """Delete the parts that the purge in `snapshot`, which `version` has committed, covers."""
    assert snapshot.purge is not None
    name, kept_parts = snapshot.table.name, set(snapshot.parts)
    table_names = {
        snapshot_id: table_name
        async for item in catalog.iter_versions(snapshot.purge.first_version, version.number)
        for table_name, snapshot_id in item.snapshot_ids.items()
    }
    del table_names[snapshot.table.snapshot_id]
    affected_ids = []
    parts_by_table: defaultdict[str, set[Part]] = defaultdict(set)  # Since each one's last purge
    for snapshot_id, table_name in table_names.items():
        await asyncio.sleep(0)  # Local reads do not yield to the event loop
        if (earlier := await catalog.find_snapshot(snapshot_id)) is None:
            if table_name == name:
                affected_ids.append(snapshot_id)
            continue
        if earlier.purge is not None:
            parts_by_table[table_name].clear()
        parts_by_table[table_name].update(earlier.parts)
        if table_name != name:
            # An undo can restore this snapshot, even if its catalog version is lost.
            replaced_id = earlier.replaced_snapshot_id
            if replaced_id and (replaced := await catalog.find_snapshot(replaced_id)):
                parts_by_table[table_name].update(replaced.parts)
        elif not kept_parts.issuperset(earlier.parts):
            affected_ids.append(snapshot_id)
    own_parts = parts_by_table.pop(name, set())
    kept_parts.update(*parts_by_table.values())
    covered = [
        upload.part
        for upload in await parts.list_uploads()
        if upload.part not in kept_parts and await parts.is_purged(version, upload)
    ]
    covered += await parts.select_undeleted(list(own_parts - kept_parts - set(covered)))
    covered += snapshot.purge.parts
    for offset in range(0, len(covered), _DELETION_BATCH_SIZE):
        await gather_or_cancel(map(parts.delete, covered[offset : offset + _DELETION_BATCH_SIZE]))
    return PurgedHistory(len((own_parts - kept_parts).union(covered)), tuple(affected_ids))
