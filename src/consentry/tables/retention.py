"""Deletes the parts of old snapshots, and uploads that no load used."""

from msgspec.structs import replace

from consentry.model.environment import Environment
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore
from consentry.tables.records import CatalogVersion

# A run pins a snapshot that is current, under a contract that is valid for at most 30 days.
SNAPSHOT_RETENTION_SECONDS = 31 * 86400.0
# A load may add only parts that were uploaded this recently.
UPLOAD_LIFETIME_SECONDS = 2 * 86400.0


async def delete_expired_parts(
    environment: Environment, catalog: VersionedCatalog, parts: PartStore
) -> None:
    """Delete the parts that no snapshot of the retention period contains.

    Such a snapshot consists of parts that were current when the period began, and of parts that
    were uploaded at most `UPLOAD_LIFETIME_SECONDS` before then. No other manifest has to be read.
    """
    period_start = environment.get_time() - SNAPSHOT_RETENTION_SECONDS
    uploads = [
        upload
        for upload in parts.list_local_uploads()
        if upload.uploaded_at < period_start - UPLOAD_LIFETIME_SECONDS
    ]

    async def exclude_referenced(version: CatalogVersion) -> None:
        for snapshot in await catalog.read_snapshots(version.snapshot_ids.values()):
            referenced_parts = set(snapshot.parts)
            uploads[:] = [upload for upload in uploads if upload.part not in referenced_parts]

    async def create_successor(current: CatalogVersion) -> CatalogVersion:
        await exclude_referenced(current)
        times = [current.collected_until, *(upload.uploaded_at for upload in uploads)]
        return replace(current, collected_until=max(times), event=None)

    await exclude_referenced(await catalog.publish_current())
    if uploads:
        await exclude_referenced(await catalog.read_version_at(period_start))
    if uploads:
        # The deletion takes a turn in the version sequence. It thereby sees every earlier load and
        # is seen by every later one, so a wrong clock cannot delete a part of a current table.
        await catalog.commit_change(environment.create_id(), create_successor)
        for upload in uploads:
            await parts.delete(upload.part)
