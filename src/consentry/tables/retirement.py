"""Deletes parts before retention would: those that a merge replaced, and those of a failed load.

A merge keeps the rows in order, so a snapshot that names a deleted part stays readable: the part is
written again from its range of the merged one. No pin therefore has to be tracked.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import encode
from consentry.model.errors import NotFoundError, StaleRequestError
from consentry.model.part_files import PartFile
from consentry.runtime.cache import LruCache
from consentry.runtime.environment import Environment
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore
from consentry.tables.records import RETIRED_PREFIX, CatalogVersion, Part, Retirement, Upload
from consentry.tables.retention import PartRetention

# A merge's inputs are deleted after either of these, when few runs still read them.
MERGED_PART_HOURS = 2
MERGED_PART_VERSION_COUNT = 1000

_BATCH_SIZE = 100
_CACHED_COPY_COUNT = 4096
_READ_ATTEMPT_COUNT = 3


class PartRetirement:
    def __init__(
        self,
        environment: Environment,
        ledger: Ledger,
        catalog: VersionedCatalog,
        parts: PartStore,
        retention: PartRetention,
        tasks: TaskSet,
    ) -> None:
        self._environment = environment
        self._ledger = ledger
        self._catalog = catalog
        self._parts = parts
        self._retention = retention
        self._copies: LruCache[Part, Part] = LruCache(_CACHED_COPY_COUNT)
        self._copy_tasks = TaskIndex[Part](tasks)

    async def get_files(self, parts: Sequence[Part]) -> tuple[PartFile, ...]:
        """Like `PartStore.get_files`, with a temporary copy in place of each retired part."""
        attempt_count = 0
        while True:
            missing_parts = [part for part in parts if self._parts.is_deleted(part)]
            try:
                copies = await gather_or_cancel(map(self._ensure_copy, missing_parts))
                by_part = dict(zip(missing_parts, copies, strict=True))
                return await self._parts.get_files([by_part.get(part, part) for part in parts])
            except NotFoundError:  # A part, its copy or the merged part was deleted meanwhile.
                if (attempt_count := attempt_count + 1) == _READ_ATTEMPT_COUNT:
                    raise

    async def restore_parts(
        self, parts: Sequence[Part], current: CatalogVersion
    ) -> tuple[Part, ...]:
        """Return parts with the same rows that the successor of `current` may contain."""
        retired_ids = await self._parts.read_retirements([part.blob.blob_id for part in parts])
        retired = [part for part in parts if part.blob.blob_id in retired_ids]
        uploads = await gather_or_cancel(self._write_again(part, current) for part in retired)
        await self._retention.check_uploads(current, uploads)
        by_part = {part: upload.part for part, upload in zip(retired, uploads, strict=True)}
        return tuple(by_part.get(part, part) for part in parts)

    async def delete_merged_parts(self) -> None:
        """Delete the inputs of old merges, and the temporary copies of such inputs."""
        current = await self._catalog.read_current()
        number = await self._retention.find_version_number(current, MERGED_PART_HOURS)
        number = max(number, current.number - MERGED_PART_VERSION_COUNT)
        uploads = {item.part.blob.blob_id: item for item in await self._parts.list_local_uploads()}
        await self._delete_parts([item.part for item in uploads.values() if item.is_temporary])
        # A part of a committed version outlives every snapshot that has one of its inputs.
        roots = await self._list_parts(await self._catalog.read_surviving_version(number))
        levels = [{part.blob.blob_id: Retirement(part, 0) for part in roots}]
        while level := _locate_inputs(levels[-1], uploads, levels[0]):
            levels.append(level)
        used_ids = {part.blob.blob_id for part in await self._list_parts(current)}
        retirements = {
            key: item for level in levels[1:] for key, item in level.items() if key not in used_ids
        }
        unused_ids = await self._retire_parts(retirements, self._list_parts)
        for level in reversed(levels):  # After a crash, the remaining ones can still be found.
            await self._delete_parts([uploads[key].part for key in level if key in unused_ids])

    async def discard_uploads(self, uploads: Sequence[Upload]) -> None:
        """Delete those of `uploads` that no load has added to a table."""
        first_number = min(upload.catalog_version for upload in uploads) + 1

        async def list_loaded_parts(current: CatalogVersion) -> list[Part]:
            parts = set(await self._list_parts(current))
            async for version in self._catalog.iter_versions(first_number, current.number):
                snapshot_id = version.event.details["snapshot_id"] if version.event else None
                if snapshot_id and (snapshot := await self._catalog.find_snapshot(snapshot_id)):
                    parts.update(snapshot.parts)
            return [upload.part for upload in uploads if upload.part in parts]

        loaded_parts = set(await list_loaded_parts(await self._catalog.read_current()))
        parts = [upload.part for upload in uploads if upload.part not in loaded_parts]
        retirements = {part.blob.blob_id: Retirement(None, 0) for part in parts}
        unused_ids = await self._retire_parts(retirements, list_loaded_parts)
        await self._delete_parts([part for part in parts if part.blob.blob_id in unused_ids])

    async def _retire_parts(
        self,
        retirements: Mapping[str, Retirement],
        list_used_parts: Callable[[CatalogVersion], Awaitable[list[Part]]],
    ) -> set[str]:
        """Bar the parts from all later versions, and return the ids of those that are unused."""
        now, unused_ids = self._environment.get_time(), set(retirements)
        records = [Record(RETIRED_PREFIX + k, encode(item), now) for k, item in retirements.items()]
        for offset in range(0, len(records), _BATCH_SIZE):
            await self._ledger.append(records[offset : offset + _BATCH_SIZE])

        async def create_successor(current: CatalogVersion) -> CatalogVersion:
            unused_ids.difference_update(p.blob.blob_id for p in await list_used_parts(current))
            return replace(current, event=None)

        if records:  # A change either precedes this version, or is checked after the records exist.
            await self._catalog.commit_change(self._environment.create_id(), create_successor)
        return unused_ids

    async def _list_parts(self, version: CatalogVersion) -> list[Part]:
        ids = version.snapshot_ids.values()
        snapshots = await gather_or_cancel(map(self._catalog.find_snapshot, ids))
        return [part for snapshot in snapshots if snapshot for part in snapshot.parts]

    async def _delete_parts(self, parts: Sequence[Part]) -> None:
        for offset in range(0, len(parts), _BATCH_SIZE):
            await gather_or_cancel(map(self._parts.delete, parts[offset : offset + _BATCH_SIZE]))

    async def _ensure_copy(self, part: Part) -> Part:
        async def create_copy(part: Part) -> Part:
            self._copies.put(part, copy := (await self._write_again(part, None)).part)
            return copy

        if (copy := self._copies.get(part)) is not None and not self._parts.is_deleted(copy):
            return copy
        return await asyncio.shield(self._copy_tasks.ensure_task(part, partial(create_copy, part)))

    async def _write_again(self, part: Part, current: CatalogVersion | None) -> Upload:
        """Without `current`, the new part is temporary, and any purge of `part` covers it."""
        source, offset = part, 0
        while found := await self._parts.read_retirements([source.blob.blob_id]):
            [retirement] = found.values()
            if retirement.merged_part is None:
                break
            source, offset = retirement.merged_part, offset + retirement.row_offset
        [upload] = await self._parts.read_uploads([part.blob.blob_id])
        try:
            return await self._parts.copy_rows(upload, source, offset, current)
        except StaleRequestError:
            raise NotFoundError(f"part {part.blob.blob_id} was purged") from None


def _locate_inputs(
    outputs: Mapping[str, Retirement],
    uploads: Mapping[str, Upload],
    roots: Mapping[str, Retirement],
) -> dict[str, Retirement]:
    """Return where the rows are of each undeleted part that was merged into one of `outputs`."""
    inputs = {}
    for output_id, location in outputs.items():
        offset = location.row_offset
        for input_id, row_count in uploads[output_id].merge_inputs if output_id in uploads else ():
            # An upload without a table may also be in the history of another table.
            if input_id in uploads and uploads[input_id].table and input_id not in roots:
                inputs[input_id] = replace(location, row_offset=offset)
            offset += row_count
    return inputs
