"""Deletes the parts of old snapshots, and uploads that no load used."""

import asyncio
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from consentry.ledger.confirmed_time import CLOCK_SKEW_SECONDS_MAX
from consentry.model.errors import ConflictError
from consentry.runtime.environment import Environment
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore
from consentry.tables.records import CatalogVersion, Upload

# A run pins a snapshot that is current, under a contract that is valid for at most 30 days.
SNAPSHOT_RETENTION_SECONDS = 31 * 86400.0
# A load may add only parts that were uploaded this recently.
UPLOAD_LIFETIME_SECONDS = 2 * 86400.0


async def check_uploads(
    parts: PartStore, current: CatalogVersion, uploads: Sequence[Upload], now: float
) -> None:
    """Raise `ConflictError` unless the successor of `current` may add `uploads` to a table."""
    cutoff_time = max(current.collected_until, now - UPLOAD_LIFETIME_SECONDS)
    # After a wrong clock, `current` may no longer describe the purge that has deleted a part.
    undeleted_parts = set(await parts.select_undeleted([upload.part for upload in uploads]))
    for upload in uploads:
        if (
            upload.uploaded_at <= cutoff_time
            or upload.part not in undeleted_parts
            or await parts.is_purged(current, upload)
        ):
            raise ConflictError(
                f"part {upload.part.blob.blob_id} has expired, or was written before a purge. "
                "Nothing has changed; upload it again, or repeat the deletion"
            )


async def delete_expired_parts(
    environment: Environment, catalog: VersionedCatalog, parts: PartStore
) -> None:
    """Delete the parts that no snapshot of the retention period contains.

    Such a snapshot consists of parts that were current when the period began, of parts that
    were uploaded at most `UPLOAD_LIFETIME_SECONDS` before then, and of parts that undoing a
    replacement restored. No other manifest has to be read, unless one of those is lost.
    """
    now = environment.get_time()
    period_start = now - SNAPSHOT_RETENTION_SECONDS
    uploads = [
        upload
        for upload in parts.list_local_uploads()
        if upload.uploaded_at < period_start - UPLOAD_LIFETIME_SECONDS
    ]

    async def list_restored(version: CatalogVersion) -> tuple[str, ...]:
        # A snapshot's time slightly precedes that of its version.
        start = period_start - UPLOAD_LIFETIME_SECONDS

        async def is_recent(snapshot_id: str) -> bool:
            if (snapshot := await catalog.find_snapshot(snapshot_id)) is not None:
                return snapshot.table.loaded_at > start
            first, *_ = await catalog.list_versions_since(start)
            return snapshot_id not in first.restored_snapshot_ids

        return tuple([item for item in version.restored_snapshot_ids if await is_recent(item)])

    async def exclude_snapshots(snapshot_ids: Iterable[str]) -> bool:
        """Return False if one of the snapshots is lost."""
        is_complete = True
        for snapshot_id in dict.fromkeys(snapshot_ids):
            await asyncio.sleep(0)  # Local reads do not yield to the event loop
            if (snapshot := await catalog.find_snapshot(snapshot_id)) is None:
                is_complete = False
            else:
                blob_ids = {part.blob.blob_id for part in snapshot.parts}
                uploads[:] = [item for item in uploads if item.part.blob.blob_id not in blob_ids]
        return is_complete

    async def exclude_referenced(version: CatalogVersion) -> None:
        snapshot_ids = [*version.snapshot_ids.values(), *await list_restored(version)]
        if not await exclude_snapshots(snapshot_ids) and uploads:
            # Any snapshot of the period may have inherited parts from the lost one.
            versions = await catalog.list_versions_since(period_start)
            await exclude_snapshots(key for item in versions for key in item.snapshot_ids.values())

    async def exclude_current(current: CatalogVersion) -> None:
        await exclude_referenced(current)
        for correction in catalog.list_corrections(current, period_start):
            for version in await catalog.read_transition(correction.catalog_version):
                await exclude_referenced(version)

    async def create_successor(current: CatalogVersion) -> CatalogVersion:
        await exclude_current(current)
        times = [current.collected_until, *(upload.uploaded_at for upload in uploads)]
        return replace(
            current,
            collected_until=max(times),
            retained_since=max(current.retained_since, period_start),
            restored_snapshot_ids=await list_restored(current),
            time_corrections=catalog.list_corrections(current, period_start),
            event=None,
        )

    await exclude_current(await catalog.publish_current())
    if uploads:
        for versions in await catalog.list_version_ranges(period_start):
            for version in versions[:2]:  # The second has the parts of lost versions between them.
                await exclude_referenced(version)
    if uploads and await parts.confirmed_time.has_passed(now - CLOCK_SKEW_SECONDS_MAX):
        # The deletion takes a turn in the version sequence. It thereby sees every earlier load and
        # is seen by every later one, so a wrong clock cannot delete a part of a current table.
        await catalog.commit_change(environment.create_id(), create_successor)
        for upload in uploads:
            await parts.delete(upload.part)
