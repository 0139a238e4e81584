"""Validated, replicated Parquet files. A part is invisible until a snapshot names it."""

import asyncio
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AbstractContextManager, suppress
from dataclasses import dataclass, field
from typing import Any, TypeVar

from blake3 import blake3
from msgspec.structs import replace

from consentry.ir.plan import Column
from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.ledger.requests import RequestOutcome
from consentry.model.encoding import encode
from consentry.model.errors import (
    ConsentryError,
    CorruptFileError,
    NotFoundError,
    StaleRequestError,
    UnavailableError,
)
from consentry.model.part_files import PartFile
from consentry.runtime.cache import LruCache
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import gather_or_cancel
from consentry.tables.blobs import ReplicatedBlobStore
from consentry.tables.bounds import decrypt_bounds, encrypt_bounds
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.records import (
    BLOB_GROUP,
    BLOB_PREFIX,
    NEW_PART_GROUP,
    NEW_PART_SUFFIX,
    PART_GROUP,
    PART_PREFIX,
    RETIRED_PREFIX,
    CatalogVersion,
    LiveBlob,
    NewPart,
    Part,
    Retirement,
    Upload,
    decode_value,
)
from consentry.wire.part_statistics import encode_statistics, remove_bounds
from consentry.wire.storage import PartDescription
from consentry.workers.interface import Engine

ResultT = TypeVar("ResultT")

_TASK_MODULE = "tables.parquet_tasks"
_READ_BATCH_SIZE = 500
# Scans and rewrites leave one of the engine's workers for tables to the uploads.
_UPKEEP_TASKS_MAX = 3
_STATISTICS_CACHE_BYTES = 16 << 20
_CACHE_ENTRY_BYTES = 256


def is_purged(version: CatalogVersion, upload: Upload) -> bool:
    """Return whether `upload` may have rows that a purge up to `version` has deleted."""
    return any(
        upload.catalog_version < purge.catalog_version and upload.table in (None, purge.table)
        for purge in version.purges
    )


def get_new_part_key(part_id: str) -> str:
    return PART_PREFIX + part_id + NEW_PART_SUFFIX


@dataclass
class PartWriter:
    """Identifies one change. See `tables.writers`."""

    writer_id: str
    parts: dict[Part, None] = field(default_factory=dict)  # Neither committed nor deleted yet


class PartStore:
    def __init__(
        self,
        environment: Environment,
        ledger: Ledger,
        blobs: ReplicatedBlobStore,
        engine: Engine,
        catalog: VersionedCatalog,
    ) -> None:
        self._environment = environment
        self._ledger = ledger
        self._blobs = blobs
        self._engine = engine
        self._catalog = catalog
        self._upkeep_slots = asyncio.Semaphore(_UPKEEP_TASKS_MAX)
        self._statistics: LruCache[str, bytes] = LruCache(_STATISTICS_CACHE_BYTES)  # By record key

    async def get_files(self, parts: Sequence[Part]) -> tuple[PartFile, ...]:
        """Return the verified local files of `parts`, with their row counts and statistics."""
        files = await self._blobs.get_part_files([part.blob for part in parts])
        keys = [PART_PREFIX + part.blob.blob_id for part in parts]
        missing_keys = [key for key in keys if key not in self._statistics]
        # Statistics are optional, so a scan waits for no majority.
        if records := list(filter(None, map(self._ledger.get_local, missing_keys))):
            await self._cache_statistics([decode_value(record, Upload) for record in records])
        return tuple(
            replace(file, row_count=part.row_count, encoded_statistics=data or b"")
            for file, part, data in zip(files, parts, map(self._statistics.get, keys), strict=True)
        )

    async def _cache_statistics(self, uploads: Sequence[Upload]) -> None:
        replica = self._blobs.replica
        results = await replica.run_io(decrypt_bounds, replica.files.path, uploads)
        for upload, statistics in zip(uploads, results, strict=True):
            if statistics is not None:
                data = encode_statistics(dict(zip(upload.columns, statistics, strict=False)))
                key = PART_PREFIX + upload.part.blob.blob_id
                self._statistics.put(key, data, len(data) + _CACHE_ENTRY_BYTES)

    async def receive(
        self,
        chunks: AsyncIterable[bytes],
        table: str | None,
        outcome: RequestOutcome,
        byte_count: int,
    ) -> Upload:
        hasher = blake3()

        async def hash_chunks() -> AsyncIterator[bytes]:
            async for chunk in chunks:
                hasher.update(chunk)
                yield chunk

        async def write_file(blob_id: str) -> str:
            await self._blobs.receive(blob_id, hash_chunks())
            return hasher.hexdigest()

        async def read_version() -> int:
            return (await self._catalog.read_current()).number

        # All copies of the request have the version of the first, so a purge covers a late one too.
        version = asyncio.ensure_future(outcome.decide_checks(read_version, int))
        try:
            return await self._create(write_file, byte_count, table, version, None)
        except ConsentryError:
            await version  # Its error takes precedence.
            raise
        finally:
            version.cancel()

    async def merge(
        self,
        parts: Sequence[Part],
        columns: tuple[Column, ...],
        table: str,
        catalog_version: int,
        writer: PartWriter,
    ) -> Upload:
        files = await self._blobs.get_part_files([part.blob for part in parts])

        async def write_file(blob_id: str) -> str:
            arguments = (files, columns, str(self._blobs.get_path(blob_id)))
            with self._blobs.repair_on_corruption(files):
                return await self._engine.run_task(f"{_TASK_MODULE}:merge_parts", arguments, str)

        inputs = tuple((part.blob.blob_id, part.row_count) for part in parts)
        byte_count = sum(part.blob.byte_count for part in parts)
        return await self._create(
            write_file, byte_count, table, catalog_version, writer, merge_inputs=inputs
        )

    async def copy_rows(
        self,
        original: Upload,
        source: Part,
        row_offset: int,
        catalog_version: int,
        writer: PartWriter | None,
    ) -> Upload:
        """Write `original` again from `source`. Without `writer`, the copy is temporary."""

        async def write_file(blob_id: str) -> str:
            files = await self._blobs.get_part_files([source.blob])
            path = str(self._blobs.get_path(blob_id))
            arguments = (*files, original.columns, row_offset, original.part.row_count, path)
            with self._blobs.repair_on_corruption(files):
                return await self._engine.run_task(f"{_TASK_MODULE}:copy_rows", arguments, str)

        async with self._upkeep_slots:
            return await self._create(
                write_file,
                original.part.blob.byte_count,
                original.table,
                catalog_version,
                writer,
                is_temporary=writer is None,
            )

    async def check_space(self, byte_count: int) -> None:
        await self._blobs.check_space(byte_count)

    def repair_on_corruption(self, files: Sequence[PartFile]) -> AbstractContextManager[None]:
        return self._blobs.repair_on_corruption(files)

    def is_deleted(self, part: Part) -> bool:
        """Return whether this node has learned of the part's deletion."""
        return self._blobs.is_removed(part.blob)

    async def read_retirements(self, part_ids: Sequence[str]) -> dict[str, Retirement]:
        records = await self._read_records([RETIRED_PREFIX + part_id for part_id in part_ids])
        return {
            key.removeprefix(RETIRED_PREFIX): decode_value(record, Retirement)
            for key, record in records.items()
        }

    async def scan(
        self,
        function: str,
        parts: Sequence[Part],
        arguments: tuple[object, ...],
        result_type: type[ResultT],
    ) -> ResultT:
        """Run the task `function(files, *arguments)`."""
        async with self._upkeep_slots:
            files = await self._blobs.get_part_files([part.blob for part in parts])
            with self._blobs.repair_on_corruption(files):
                return await self._engine.run_task(function, (files, *arguments), result_type)

    async def rewrite(
        self,
        function: str,
        part: Part,
        arguments: tuple[object, ...],
        table: str,
        catalog_version: int,
        writer: PartWriter,
    ) -> tuple[Upload, list[int]]:
        """Create a part with the task `function(file, *arguments, output_path)`.

        The task returns the part's checksum, and row counts for the caller.
        """
        results = []

        async def write_file(blob_id: str) -> str:
            files = await self._blobs.get_part_files([part.blob])
            task_arguments = (*files, *arguments, str(self._blobs.get_path(blob_id)))
            with self._blobs.repair_on_corruption(files):
                checksum, row_counts = await self._engine.run_task(
                    function, task_arguments, tuple[str, list[int]]
                )
            results.append(row_counts)
            return checksum

        async with self._upkeep_slots:
            byte_count = part.blob.byte_count
            upload = await self._create(write_file, byte_count, table, catalog_version, writer)
        return upload, results[0]

    async def list_uploads(self) -> list[Upload]:
        """Return every undeleted part."""
        return [decode_value(record, Upload) for record in await self._ledger.list_open(PART_GROUP)]

    async def read_uploads(self, part_ids: Sequence[str]) -> list[Upload]:
        keys = [PART_PREFIX + part_id for part_id in part_ids]
        records = await self._read_records(keys)
        for part_id, key in zip(part_ids, keys, strict=True):
            if key not in records:
                raise NotFoundError(f"part_id={part_id!r} was not uploaded to this member")
        return [decode_value(records[key], Upload) for key in keys]

    async def read_returned_uploads(self, part_ids: Sequence[str]) -> list[Upload]:
        """Like `read_uploads`, for ids that `receive` has returned: a majority has those."""
        if len(part_ids) <= _READ_BATCH_SIZE:
            with suppress(UnavailableError):  # Another replica may have a missing archive file.
                records = (self._ledger.get_local(PART_PREFIX + item) for item in part_ids)
                uploads = [decode_value(record, Upload) for record in records if record]
                if len(uploads) == len(part_ids):
                    return uploads
        return await self.read_uploads(part_ids)

    async def select_undeleted(self, parts: Sequence[Part]) -> list[Part]:
        by_key = {CLOSED_PREFIX + BLOB_PREFIX + part.blob.blob_id: part for part in parts}
        closures = await self._read_records(list(by_key))  # Neighbours share an archive file.
        return [part for key, part in by_key.items() if key not in closures]

    async def _read_records(self, keys: Sequence[str]) -> dict[str, Record]:
        records: dict[str, Record] = {}
        for offset in range(0, len(keys), _READ_BATCH_SIZE):
            records |= await self._ledger.read(keys[offset : offset + _READ_BATCH_SIZE])
        return records

    async def list_local_uploads(self) -> list[Upload]:
        """Return the undeleted parts that the local replica knows.

        One whose own record is lost has only its blob and time.
        """
        uploads = {}
        async for page in self._ledger.iter_open_local(BLOB_GROUP):  # It also has every result.
            for record in page:
                if (live := decode_value(record, LiveBlob)).expires_at is None:
                    upload = Upload(Part(live.blob, 0), (), record.time)
                    uploads[PART_PREFIX + live.blob.blob_id] = upload
        unlisted_keys = set(uploads)
        async for page in self._ledger.iter_open_local(PART_GROUP):
            uploads |= {record.key: decode_value(record, Upload) for record in page}
            unlisted_keys.difference_update(record.key for record in page)
        for key in sorted(unlisted_keys):
            if self._ledger.get_local(CLOSED_PREFIX + BLOB_PREFIX + uploads[key].part.blob.blob_id):
                del uploads[key]  # It was deleted after its page.
        records = await self._read_records(sorted(unlisted_keys & uploads.keys()))
        uploads |= {key: decode_value(record, Upload) for key, record in records.items()}
        return list(uploads.values())

    async def delete(self, part: Part) -> None:
        await self._blobs.delete(part.blob)
        key = CLOSED_PREFIX + PART_PREFIX + part.blob.blob_id
        await self._ledger.append([Record(key, b"", self._environment.get_time())])

    async def delete_written(self, writer: PartWriter, parts: Sequence[Part]) -> None:
        """Delete `parts`, which no proposal that may still be chosen names."""
        for offset in range(0, len(parts), _READ_BATCH_SIZE):
            batch = parts[offset : offset + _READ_BATCH_SIZE]
            await gather_or_cancel(map(self.delete, batch))
            self.close_new_parts([part.blob.blob_id for part in batch])
            for part in batch:
                writer.parts.pop(part, None)

    def list_new_parts(self) -> list[NewPart]:
        """Return the open records that the local replica has."""
        return [decode_value(r, NewPart) for r in self._ledger.list_open_local(NEW_PART_GROUP)]

    def close_new_parts(self, part_ids: Sequence[str]) -> None:
        """Each part must be deleted, or be in a committed snapshot."""
        now = self._environment.get_time()
        keys = [CLOSED_PREFIX + get_new_part_key(part_id) for part_id in part_ids]
        for offset in range(0, len(keys), _READ_BATCH_SIZE):
            self._ledger.publish([Record(k, b"", now) for k in keys[offset:][:_READ_BATCH_SIZE]])

    async def _create(
        self,
        write_file: Callable[[str], Awaitable[str]],
        estimated_bytes: int,
        table: str | None,
        catalog_version: int | Awaitable[int],
        writer: PartWriter | None,
        **fields: Any,
    ) -> Upload:
        """`write_file` returns the checksum of its bytes from before it wrote them."""
        is_temporary = fields.get("is_temporary", False)
        async with self._blobs.reserve_space(estimated_bytes, is_temporary=is_temporary):
            return await self._write_part(write_file, table, catalog_version, writer, fields)

    async def _write_part(
        self,
        write_file: Callable[[str], Awaitable[str]],
        table: str | None,
        catalog_version: int | Awaitable[int],
        writer: PartWriter | None,
        fields: dict[str, Any],
    ) -> Upload:
        blob_id = self._environment.create_id()
        path = self._blobs.get_path(blob_id)
        try:
            checksum = await write_file(blob_id)
            blob = await self._blobs.describe(blob_id)
            if blob.checksum != checksum:
                raise CorruptFileError(
                    f"the disk of {self._environment.node} has changed a new part"
                )
            description = await self._engine.run_task(
                f"{_TASK_MODULE}:describe_part", (str(path),), PartDescription
            )
            part, now = Part(blob, description.row_count), self._environment.get_time()
            statistics = description.statistics
            upload = Upload(
                part,
                description.columns,
                now,
                catalog_version if isinstance(catalog_version, int) else await catalog_version,
                table,
                remove_bounds(statistics),
                encrypted_statistics=await self._blobs.replica.run_io(
                    encrypt_bounds, path, statistics
                ),
                **fields,
            )
            await self._commit_upload(upload, writer)
        except BaseException:
            await asyncio.shield(self._blobs.discard(blob_id))  # This needs no majority.
            raise
        return upload

    async def _commit_upload(self, upload: Upload, writer: PartWriter | None) -> None:
        part_id, time = upload.part.blob.blob_id, upload.uploaded_at
        records = [Record(PART_PREFIX + part_id, encode(upload), time, PART_GROUP)]
        if writer is not None:
            writer.parts[upload.part] = None
            value = encode(NewPart(part_id, self._environment.node.index, writer.writer_id))
            records.append(Record(get_new_part_key(part_id), value, time, NEW_PART_GROUP))
        purge_error_type = StaleRequestError if writer is None else UnavailableError
        # The record comes first, so that retention finds the blob after a crash. No load can name
        # the part before it is on a majority, because its random id is returned only afterwards.
        await self._ledger.append(records)
        try:
            # A purge lists the parts after its commit, so it finds this one, or is found here.
            if is_purged(await self._catalog.read_current(), upload):
                raise purge_error_type("a purge has covered the part while it was being written")
            await self._blobs.commit(upload.part.blob)
        except (UnavailableError, StaleRequestError):
            await self.delete(upload.part)  # Otherwise each retry would add to a full disk.
            raise
