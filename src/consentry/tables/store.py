"""A member's tables: atomic loads, and reads of immutable snapshots."""

from collections.abc import AsyncIterable, Sequence
from contextlib import AbstractContextManager, suppress
from functools import partial

from msgspec.structs import replace

from consentry.contracts.table_rules import (
    LoadMode,
    LoadRequest,
    UploadedPart,
    normalize_table_name,
    unite_columns,
)
from consentry.ir.plan import Column
from consentry.ledger.interface import Ledger
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import compute_digest
from consentry.model.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    RefusalReason,
    RefusedError,
)
from consentry.model.identity import User
from consentry.model.part_files import PartFile, PartTooWideError
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet
from consentry.tables.blobs import ReplicatedBlobStore
from consentry.tables.catalog import VersionedCatalog, add_barrier
from consentry.tables.layout import find_merge_start
from consentry.tables.mutations import TableMutations
from consentry.tables.parts import PartStore
from consentry.tables.records import CatalogVersion, LoadSpan, Snapshot, Upload
from consentry.tables.repeated_loads import RepeatedLoads
from consentry.tables.replica import LostBlobError
from consentry.tables.retention import PartRetention
from consentry.tables.staleness import check_expected_snapshot, get_snapshot_id
from consentry.tables.ticks import Ticks
from consentry.wire.records import EventRecord
from consentry.wire.storage import TableInfo
from consentry.workers.interface import Engine

RETENTION_INTERVAL_SECONDS = 6 * 3600.0
TABLE_COUNT_MAX = 1000
LOAD_HISTORY_LENGTH_MAX = 500  # Every manifest lists this many recent loads


class TableStore:
    def __init__(
        self, environment: Environment, ledger: Ledger, blobs: ReplicatedBlobStore, engine: Engine
    ) -> None:
        self._environment = environment
        self._blobs = blobs
        self._catalog = VersionedCatalog(environment, ledger)
        self._parts = PartStore(environment, ledger, blobs, engine, self._catalog)
        self._repeated_loads = RepeatedLoads(ledger, self._catalog, self._parts)
        ticks = Ticks(environment, ledger)
        self._retention = PartRetention(environment, self._catalog, self._parts, ticks)
        self.upkeep = TableMutations(
            environment, self._catalog, self._parts, self._retention, engine
        )
        self._listing: tuple[int, dict[str, TableInfo]] = (0, {})  # With its version number
        self._tasks = TaskSet()

    def start(self) -> None:
        """Start the periodic retention. The ledger must be active."""
        self._tasks.start(self._retention.commit_ticks())
        self._tasks.start(self.apply_retention())
        self._tasks.start_periodic(RETENTION_INTERVAL_SECONDS, self.apply_retention)

    async def stop(self) -> None:
        await self._tasks.stop()

    async def list_tables(self) -> dict[str, TableInfo]:
        version = await self._catalog.read_current()
        if self._listing[0] != version.number:
            snapshots = await self._catalog.read_snapshots(version.snapshot_ids.values())
            tables = {item.table.name: item.table for item in snapshots if item.table.columns}
            self._listing = (version.number, tables)
        return dict(self._listing[1])

    async def get_parts(self, snapshot_id: str) -> tuple[PartFile, ...]:
        try:
            snapshot = await self._catalog.read_snapshot(snapshot_id)
            if not snapshot.table.columns:
                raise NotFoundError(f"snapshot {snapshot_id} was lost")
            return await self._parts.get_files([part for part in snapshot.parts if part.row_count])
        except (NotFoundError, LostBlobError):
            member = self._environment.member
            raise RefusedError(
                RefusalReason.INPUT_UNAVAILABLE,
                member,
                f"{member} no longer stores snapshot {snapshot_id}. Start a new run.",
            ) from None

    def repair_on_corruption(self, parts: Sequence[PartFile]) -> AbstractContextManager[None]:
        return self._blobs.repair_on_corruption(parts)

    async def upload_part(
        self,
        user: User,
        chunks: AsyncIterable[bytes],
        outcome: RequestOutcome = UNRECORDED,
        table: str | None = None,
    ) -> UploadedPart:
        """Validate a Parquet file, and return once a majority of nodes has synced it."""
        user.require_role("admin")
        name = None if table is None else normalize_table_name(table)
        part = (await self._parts.receive(chunks, name, outcome)).part
        return UploadedPart(part.blob.blob_id, part.row_count)

    async def discard_part(self, part_id: str) -> None:
        """Delete an uploaded part whose id nobody has learned."""
        [upload] = await self._parts.read_uploads([part_id])
        await self._parts.delete(upload.part)

    async def load_table(
        self, user: User, name: str, request: LoadRequest, outcome: RequestOutcome = UNRECORDED
    ) -> TableInfo:
        """Make the parts of `request` visible atomically, once per idempotency key."""
        user.require_role("admin")
        name = normalize_table_name(name)
        if len(set(request.part_ids)) < len(request.part_ids):
            raise InvalidRequestError("part_ids names a part more than once")
        uploads = await self._parts.read_uploads(request.part_ids)
        for upload in uploads:
            if upload.table not in (None, name):
                raise InvalidRequestError(
                    f"part_id={upload.part.blob.blob_id!r} was uploaded for table "
                    f"{upload.table!r}, not {name!r}"
                )
        checksums = [upload.part.blob.checksum for upload in uploads]
        details = {
            "table": name,
            "mode": request.mode,
            "row_count": sum(upload.part.row_count for upload in uploads),
            "content_digest": compute_digest(checksums),
            "idempotency_key": request.idempotency_key,
        }

        async def create_successor(current: CatalogVersion) -> CatalogVersion:
            if request.mode == "replace":
                await check_expected_snapshot(
                    self._catalog, current, name, request.expected_snapshot_id
                )
            await self._retention.check_uploads(current, uploads)
            if len(current.snapshot_ids.keys() | {name}) > TABLE_COUNT_MAX:
                raise InvalidRequestError(f"a member has at most {TABLE_COUNT_MAX} tables")
            snapshot_id = await self._create_snapshot(user, current, name, request.mode, uploads)
            return replace(
                current,
                snapshot_ids={**current.snapshot_ids, name: snapshot_id},
                event=EventRecord("table_load", user.name, {**details, "snapshot_id": snapshot_id}),
            )

        change_id, *other_ids = await self._repeated_loads.list_change_ids(name, request)
        check_repetition = partial(self._repeated_loads.check_repetition, details, uploads)
        recorded = await self._catalog.commit_change(
            change_id,
            create_successor,
            outcome,
            check_repetition,
            other_ids,
            request.expected_snapshot_id,
        )
        return (await self._catalog.read_snapshot(recorded["snapshot_id"])).table

    async def drop_table(
        self,
        user: User,
        name: str,
        snapshot_id: str,
        outcome: RequestOutcome = UNRECORDED,
        *,
        is_strict: bool = False,
    ) -> None:
        """Remove the table from the catalog if `snapshot_id` is its current snapshot.

        With `is_strict`, a load that was repeated since that snapshot also prevents it.
        """
        user.require_role("admin")
        name, expected_id = normalize_table_name(name), snapshot_id if is_strict else None
        snapshot_id = get_snapshot_id(snapshot_id)

        async def create_successor(current: CatalogVersion) -> CatalogVersion:
            snapshot_ids = dict(current.snapshot_ids)
            if not snapshot_id:  # No listing has a lost snapshot's id, so the refusal returns it.
                if name not in snapshot_ids:
                    raise NotFoundError(f"table {name!r} does not exist")
                await check_expected_snapshot(self._catalog, current, name, "")
            if snapshot_ids.pop(name, None) != snapshot_id:
                raise ConflictError(f"{snapshot_id=} is not the current snapshot of {name!r}")
            await check_expected_snapshot(self._catalog, current, name, expected_id)
            details = {"table": name, "snapshot_id": snapshot_id}
            event = EventRecord("table_drop", user.name, details)
            return replace(add_barrier(current, name), snapshot_ids=snapshot_ids, event=event)

        change_id = compute_digest(("table_drop", name, snapshot_id))
        await self._catalog.commit_change(
            change_id, create_successor, outcome, expected_snapshot_id=expected_id
        )

    async def apply_retention(self) -> None:
        await self._retention.delete_expired_parts()

    async def _create_snapshot(
        self,
        user: User,
        current: CatalogVersion,
        name: str,
        mode: LoadMode,
        uploads: Sequence[Upload],
    ) -> str:
        """Store the table's manifest for the successor of `current`, and return its id."""
        snapshot_id, previous_id = self._environment.create_id(), current.snapshot_ids.get(name)
        base = None
        if mode == "append" and previous_id is not None:
            base = await self._catalog.read_snapshot(previous_id)
        columns = base.table.columns if base else uploads[0].columns
        for upload in uploads:
            columns = unite_columns(name, columns, upload.columns)
        parts = [upload.part for upload in uploads if upload.part.row_count]
        load = LoadSpan(snapshot_id, sum(part.row_count for part in parts))
        parts = [*base.parts, *parts] if base else parts
        if (start_index := find_merge_start(parts)) is not None:
            with suppress(PartTooWideError):  # A merge is optional.
                merged = await self._parts.merge(parts[start_index:], columns, name, current.number)
                # DuckDB writes a few types differently from how it reads them. These stay apart.
                if _get_types(merged.columns) == _get_types(columns):
                    parts[start_index:] = [merged.part]
        table = TableInfo(
            name,
            columns,
            snapshot_id=snapshot_id,
            row_count=sum(part.row_count for part in parts),
            byte_count=sum(part.blob.byte_count for part in parts),
            loaded_at=self._environment.get_time(),
            loaded_by=user.name,
        )
        if base is None:
            snapshot = Snapshot(
                table, tuple(parts), (load,), current.number + 1, replaced_snapshot_id=previous_id
            )
        else:
            loads = (*base.loads, load)[-LOAD_HISTORY_LENGTH_MAX:]
            snapshot = Snapshot(table, tuple(parts), loads, base.removal_version, base.is_edited)
            inferred_names = (item.name for item in columns if item not in base.table.columns)
            snapshot = replace(snapshot, inferred_columns=(*base.inferred_columns, *inferred_names))
        snapshot = replace(snapshot, barrier_version=current.barrier_versions.get(name, 0))
        await self._catalog.write_snapshot(snapshot)
        return snapshot_id


def _get_types(columns: Sequence[Column]) -> dict[str, str]:
    return {column.name.lower(): column.type for column in columns}
