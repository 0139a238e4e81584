"""Deletes parts before retention would: those that a merge replaced, and those of a failed load.

A merge keeps the rows in order, so a snapshot that names a deleted part stays readable: the part is
written again from its range of the merged one. No pin therefore has to be tracked.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.model.encoding import encode
from consentry.model.errors import (
    InsufficientStorageError,
    NotFoundError,
    StaleRequestError,
    UnavailableError,
)
from consentry.model.part_files import PartFile
from consentry.runtime.environment import Environment
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore, PartWriter, get_new_part_key, is_purged
from consentry.tables.records import RETIRED_PREFIX, CatalogVersion, Part, Retirement, Upload
from consentry.tables.retention import PartRetention

# A merge's inputs are deleted after either of these, when few runs still read them.
MERGED_PART_HOURS = 2
MERGED_PART_VERSION_COUNT = 1000
# A node deletes its temporary copies after this time without use, and those of others by their age.
COPY_IDLE_SECONDS = 1800.0
COPY_AGE_SECONDS_MAX = 86400.0

# Retention keeps a part `UPLOAD_LIFETIME_HOURS` longer than a snapshot of its age. So a merge this
# young outlives every snapshot that has ended, even one to which an undo has restored an input.
_REPLACED_MERGE_HOURS = 24
_BATCH_SIZE = 100
_READ_ATTEMPT_COUNT = 3

_logger = logging.getLogger(__name__)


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
        self._copies: dict[Part, Part] = {}  # By the retired part
        self._copy_use_times: dict[str, float] = {}  # By the blob id of each of `_copies`
        self._scan_counts: Counter[str] = Counter()  # By the blob id of a copy
        self._committed_merge_ids: set[str] = set()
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

    @contextmanager
    def retain_copies(self, files: Sequence[PartFile]) -> Iterator[None]:
        """Keep this node from deleting the temporary copies among `files` during the body."""
        counts = Counter(file.blob_id for file in files if file.blob_id in self._copy_use_times)
        self._scan_counts += counts
        try:
            yield
        finally:
            self._scan_counts -= counts
            self._copy_use_times |= dict.fromkeys(counts, self._environment.get_time())

    async def restore_parts(
        self,
        parts: Sequence[Part],
        current: CatalogVersion,
        writer: PartWriter,
        copies: dict[Part, Upload],
    ) -> tuple[Part, ...]:
        """Return parts with the same rows that the successor of `current` may contain.

        `copies` holds what earlier attempts of the change have written.
        """

        async def ensure_copy(part: Part) -> Upload:
            if part not in copies or is_purged(current, copies[part]):
                original, source, offset = await self._locate_rows(part)
                copies[part] = await self._parts.copy_rows(
                    original, source.part, offset, current.number, writer
                )
            return copies[part]

        retired_ids = await self._parts.read_retirements([part.blob.blob_id for part in parts])
        retired = [part for part in parts if part.blob.blob_id in retired_ids]
        uploads = await gather_or_cancel(map(ensure_copy, retired))
        await self._retention.check_uploads(current, uploads)
        by_part = {part: upload.part for part, upload in zip(retired, uploads, strict=True)}
        return tuple(by_part.get(part, part) for part in parts)

    async def delete_merged_parts(self) -> None:
        """Delete the inputs of old merges, and the unused temporary copies of such inputs."""
        current = await self._catalog.read_current()
        number = await self._retention.find_version_number(current, MERGED_PART_HOURS)
        number = max(number, current.number - MERGED_PART_VERSION_COUNT)
        uploads = {item.part.blob.blob_id: item for item in await self._parts.list_local_uploads()}
        await self._delete_unused_copies([item for item in uploads.values() if item.is_temporary])
        # A part of a committed version outlives every snapshot that has one of its inputs.
        roots = await self._list_parts(await self._catalog.read_surviving_version(number))
        roots += await self._list_replaced_merges(current, number, uploads, roots)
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

    async def _list_replaced_merges(
        self,
        current: CatalogVersion,
        number: int,
        uploads: Mapping[str, Upload],
        roots: Sequence[Part],
    ) -> list[Part]:
        """Return the recent committed merges before version `number` that are not in `roots`.

        An upsert, a deletion, an undo or a replacement has removed them from their table. Also
        delete the merges with which release 0.6.0 has lost an attempt.
        """
        excluded_ids = {item.part_id for item in self._parts.list_new_parts()}
        for part in roots:
            if upload := uploads.get(part.blob.blob_id):
                excluded_ids |= {part.blob.blob_id, *_list_descendant_ids(upload, uploads)}
        self._committed_merge_ids &= uploads.keys()
        first_number = await self._retention.find_version_number(current, _REPLACED_MERGE_HOURS)
        committed, lost = [], []
        for part_id, upload in uploads.items():
            is_old = upload.catalog_version < number
            if upload.merge_inputs and is_old and part_id not in excluded_ids:
                is_committed = await self._is_merge_committed(upload)
                if is_committed is False:
                    lost.append(upload)
                elif is_committed and upload.catalog_version >= first_number:
                    committed.append(upload)
        if lost:
            await self.discard_uploads(lost)
        input_ids = {key for item in committed for key, _ in item.merge_inputs}
        outputs = [
            item
            for item in committed
            if item.part.blob.blob_id not in input_ids and _list_descendant_ids(item, uploads)
        ]
        # A change closes the `NewPart` record of a lost merge after it has deleted that merge.
        return await self._parts.select_undeleted([item.part for item in outputs])

    async def _is_merge_committed(self, upload: Upload) -> bool | None:
        """Return None if that is unknown. A merge that is deleted may count as committed."""
        part_id = upload.part.blob.blob_id
        if part_id in self._committed_merge_ids:
            return True
        key = get_new_part_key(part_id)
        if records := await self._ledger.read([key, CLOSED_PREFIX + key]):
            if CLOSED_PREFIX + key not in records:
                return None
        else:  # Release 0.6.0 proposes a merge only for the next version.
            version = await self._catalog.read_surviving_version(upload.catalog_version + 1)
            snapshot_id = version.snapshot_ids.get(upload.table or "")
            snapshot = await self._catalog.find_snapshot(snapshot_id) if snapshot_id else None
            if version.number <= upload.catalog_version or not (snapshot and snapshot.parts):
                return None
            if upload.part not in snapshot.parts:
                return False
        self._committed_merge_ids.add(part_id)
        return True

    async def _delete_unused_copies(self, copies: Sequence[Upload]) -> None:
        now = self._environment.get_time()
        idle_ids = {
            blob_id
            for blob_id, time in self._copy_use_times.items()
            if now - time > COPY_IDLE_SECONDS and blob_id not in self._scan_counts
        }
        unused_parts = [
            copy.part
            for copy in copies
            if (blob_id := copy.part.blob.blob_id) in idle_ids
            or (
                blob_id not in self._copy_use_times
                and now - copy.uploaded_at > COPY_AGE_SECONDS_MAX
            )
        ]
        self._copies = {k: v for k, v in self._copies.items() if v.blob.blob_id not in idle_ids}
        for blob_id in idle_ids:
            del self._copy_use_times[blob_id]
        await self._delete_parts(unused_parts)

    async def discard_uploads(self, uploads: Sequence[Upload]) -> None:
        """Delete those of `uploads` that no load has added to a table."""
        first_number = min(upload.catalog_version for upload in uploads) + 1
        candidates, used_parts = {upload.part for upload in uploads}, set[Part]()

        async def list_loaded_parts(current: CatalogVersion) -> list[Part]:
            nonlocal first_number
            used_parts.update(candidates.intersection(await self._list_parts(current)))
            async for version in self._catalog.iter_versions(first_number, current.number):
                snapshot_id = version.event.details["snapshot_id"] if version.event else None
                if snapshot_id and (snapshot := await self._catalog.find_snapshot(snapshot_id)):
                    used_parts.update(candidates.intersection(snapshot.parts))
            first_number = max(first_number, current.number + 1)
            return list(used_parts)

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
        copy = self._copies.get(part)
        if copy is None or self._parts.is_deleted(copy):
            task = self._copy_tasks.ensure_task(part, partial(self._create_copy, part))
            copy = await asyncio.shield(task)
        self._copy_use_times[copy.blob.blob_id] = self._environment.get_time()
        return copy

    async def _create_copy(self, part: Part) -> Part:
        """A purge covers the copy if it covers its source. An earlier one has kept `part`."""
        original, source, offset = await self._locate_rows(part)
        try:
            upload = await self._parts.copy_rows(
                original, source.part, offset, source.catalog_version, None
            )
        except StaleRequestError:
            raise NotFoundError(f"part {part.blob.blob_id} was purged") from None
        except InsufficientStorageError as error:
            _logger.warning("a run waits for the space to restore a merged part: %s", error)
            raise UnavailableError(f"cannot restore a merged part: {error}") from None
        self._copies[part] = upload.part
        self._copy_use_times[upload.part.blob.blob_id] = self._environment.get_time()
        return upload.part

    async def _locate_rows(self, part: Part) -> tuple[Upload, Upload, int]:
        """Return the upload of `part`, that of the part that has its rows now, and their offset."""
        source, offset = part, 0
        while found := await self._parts.read_retirements([source.blob.blob_id]):
            [retirement] = found.values()
            if retirement.merged_part is None:
                break
            source, offset = retirement.merged_part, offset + retirement.row_offset
        uploads = await self._parts.read_uploads([part.blob.blob_id, source.blob.blob_id])
        return uploads[0], uploads[1], offset


def _list_descendant_ids(output: Upload, uploads: Mapping[str, Upload]) -> list[str]:
    """Return the undeleted parts that were merged into `output`, directly or in several steps."""
    part_ids = []
    for input_id, _ in output.merge_inputs:
        if input_id in uploads:
            part_ids += [input_id, *_list_descendant_ids(uploads[input_id], uploads)]
    return part_ids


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
