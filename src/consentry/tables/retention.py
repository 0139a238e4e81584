"""Deletes the parts of old snapshots, and uploads that no load used. `Ticks` measures their age."""

import asyncio
from collections.abc import Iterable, Sequence
from typing import NoReturn

from msgspec.structs import replace

from consentry.model.errors import ConflictError
from consentry.runtime.environment import Environment
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore, is_purged
from consentry.tables.records import CatalogVersion, Upload
from consentry.tables.ticks import Ticks

# A run pins a snapshot that is current, under a contract that is valid for at most 30 days.
SNAPSHOT_RETENTION_HOURS = 31 * 24
# A load may add only parts that were uploaded this recently.
UPLOAD_LIFETIME_HOURS = 2 * 24


class PartRetention:
    """An upload is as old as the successor of its `catalog_version`."""

    def __init__(
        self, environment: Environment, catalog: VersionedCatalog, parts: PartStore, ticks: Ticks
    ) -> None:
        self._environment = environment
        self._catalog = catalog
        self._parts = parts
        self._ticks = ticks

    async def commit_ticks(self) -> NoReturn:
        await self._ticks.commit_periodically(self._ensure_version_after_uploads)

    async def find_version_number(self, current: CatalogVersion, age_hours: int) -> int:
        """Return the last version up to `current` that is provably `age_hours` old."""
        return min(current.number, await self._ticks.find_version_number(age_hours))

    async def find_upload_version_min(self, current: CatalogVersion) -> int:
        """Return the lowest `Upload.catalog_version` that the successor of `current` may add."""
        number = await self.find_version_number(current, UPLOAD_LIFETIME_HOURS)
        return max(current.upload_version_min, number)

    async def check_uploads(self, current: CatalogVersion, uploads: Sequence[Upload]) -> None:
        """Raise `ConflictError` unless the successor of `current` may add `uploads` to a table."""
        parts = [upload.part for upload in uploads]
        version_min, retired_ids, undeleted = await asyncio.gather(
            self.find_upload_version_min(current),
            self._parts.read_retirements([part.blob.blob_id for part in parts]),
            self._parts.select_undeleted(parts),
        )
        undeleted_parts = set(undeleted)
        for upload in uploads:
            if (
                upload.catalog_version < version_min
                or upload.part not in undeleted_parts
                or upload.part.blob.blob_id in retired_ids
                or upload.is_temporary
                or is_purged(current, upload)
            ):
                raise ConflictError(
                    f"part {upload.part.blob.blob_id} has expired, or was written before a purge. "
                    "Nothing has changed; upload it again, or repeat the deletion"
                )

    async def delete_expired_parts(self) -> None:
        """Delete the parts that no snapshot of the retention period contains."""
        current = await self._catalog.publish_current()
        # Older uploads had expired when the period began. The tick that began it may have read its
        # version while the previous tick was the last, which adds one hour.
        upload_age_hours = SNAPSHOT_RETENTION_HOURS + UPLOAD_LIFETIME_HOURS + 1
        upload_version_min = await self.find_version_number(current, upload_age_hours)
        start_number = await self.find_version_number(current, SNAPSHOT_RETENTION_HOURS)
        candidates = {
            upload.part.blob.blob_id: upload
            for upload in await self._parts.list_local_uploads()
            if upload.catalog_version < upload_version_min
        }

        async def create_successor(current: CatalogVersion) -> CatalogVersion:
            first_number = max(current.retained_version_min, start_number)
            first = await self._catalog.read_surviving_version(first_number)
            expired_ids = set(first.restored_snapshot_ids)
            successor = replace(
                current,
                upload_version_min=max(current.upload_version_min, upload_version_min),
                retained_version_min=first_number,
                restored_snapshot_ids=tuple(
                    item for item in current.restored_snapshot_ids if item not in expired_ids
                ),
                event=None,
            )
            await self._exclude_retained(candidates, first, successor)
            return successor

        if candidates:
            await create_successor(current)
        if candidates:
            # The deletion takes a turn in the version sequence. It thereby sees every earlier
            # change and is seen by every later one, so it cannot delete a part of a current table.
            await self._catalog.commit_change(self._environment.create_id(), create_successor)
            for upload in candidates.values():
                await self._parts.delete(upload.part)

    async def _exclude_retained(
        self, candidates: dict[str, Upload], first: CatalogVersion, last: CatalogVersion
    ) -> None:
        """Remove from `candidates` the parts of the versions from `first` to `last`.

        Only the successor of `first` can have checked a candidate before it expired, and only an
        undo adds one later. So no other manifest has to be read, unless a record is lost.
        """
        second_number = min(first.number + 1, last.number)
        second = await self._catalog.read_surviving_version(second_number)
        snapshot_ids = [key for item in (last, first, second) for key in item.snapshot_ids.values()]
        if not (
            await self._exclude_snapshots(candidates, [*snapshot_ids, *last.restored_snapshot_ids])
            and second.number == second_number
            and all(upload.columns for upload in candidates.values())
        ):
            versions = self._catalog.iter_versions(first.number, last.number)
            await self._exclude_snapshots(
                candidates,
                {key: None async for item in versions for key in item.snapshot_ids.values()},
            )

    async def _exclude_snapshots(
        self, candidates: dict[str, Upload], snapshot_ids: Iterable[str]
    ) -> bool:
        """Remove the snapshots' parts from `candidates`. Return False if a snapshot is lost."""
        is_complete = True
        for snapshot_id in dict.fromkeys(snapshot_ids):
            await asyncio.sleep(0)  # Local reads do not yield to the event loop
            snapshot = await self._catalog.find_snapshot(snapshot_id)
            if snapshot is None or not snapshot.table.columns:
                is_complete = False
            else:
                for part in snapshot.parts:
                    candidates.pop(part.blob.blob_id, None)
        return is_complete or not candidates

    async def _ensure_version_after_uploads(self) -> CatalogVersion:
        """Return the current version. If an upload has no later one to age with, commit one."""
        current = await self._catalog.read_current()
        uploads = await self._parts.list_local_uploads()
        if all(upload.catalog_version < current.number for upload in uploads):
            return current
        await self._catalog.commit_empty_version()
        return await self._catalog.read_current()
