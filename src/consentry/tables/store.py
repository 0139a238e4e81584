"""A member's tables: atomic loads, and reads of immutable snapshots."""

import asyncio
import logging
from collections.abc import AsyncIterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import takewhile
from typing import NoReturn

from msgspec.structs import replace

from consentry.contracts.table_rules import (
    LoadRequest,
    UploadedPart,
    check_load_key,
    normalize_complete_through,
    normalize_table_name,
)
from consentry.ledger.interface import CATALOG_PREFIX, Ledger, Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import compute_digest, encode
from consentry.model.errors import (
    ConflictError,
    ConsentryError,
    InvalidRequestError,
    NotFoundError,
    RefusalReason,
    RefusedError,
)
from consentry.model.identity import LOADING_ROLES, User
from consentry.model.part_files import PartFile
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet
from consentry.tables.blobs import ReplicatedBlobStore
from consentry.tables.catalog import VersionedCatalog, add_barrier
from consentry.tables.key_indexes import KeyIndexes
from consentry.tables.loads import Load
from consentry.tables.mutations import TableMutations
from consentry.tables.parts import PartStore
from consentry.tables.records import CatalogVersion, Snapshot, Upload
from consentry.tables.repeated_loads import RepeatedLoads
from consentry.tables.replica import LostBlobError
from consentry.tables.retention import PartRetention
from consentry.tables.retirement import PartRetirement
from consentry.tables.staleness import check_expected_snapshot, get_snapshot_id
from consentry.tables.ticks import Ticks
from consentry.tables.writers import PartWriters
from consentry.transport.interface import Transport
from consentry.wire.records import EventRecord, get_sequence_number
from consentry.wire.storage import TableInfo
from consentry.workers.interface import Engine, Scan

RETENTION_INTERVAL_SECONDS = 6 * 3600.0
TABLE_COUNT_MAX = 1000
RETIREMENT_INTERVAL_SECONDS = 3600.0

_VERSIONS_PER_RETIREMENT = 250

_logger = logging.getLogger(__name__)


class TableStore:
    def __init__(
        self,
        environment: Environment,
        transport: Transport,
        ledger: Ledger,
        blobs: ReplicatedBlobStore,
        engine: Engine,
    ) -> None:
        self._environment = environment
        self._ledger = ledger
        self._blobs = blobs
        self._catalog = VersionedCatalog(environment, ledger)
        self._parts = PartStore(environment, ledger, blobs, engine, self._catalog)
        self._repeated_loads = RepeatedLoads(ledger, self._catalog, self._parts)
        ticks = Ticks(environment, ledger)
        self._retention = PartRetention(environment, self._catalog, self._parts, ticks)
        self._tasks = TaskSet()
        self._retirement = PartRetirement(
            environment, ledger, self._catalog, self._parts, self._retention, self._tasks
        )
        self._is_retirement_due = asyncio.Event()
        services = environment, self._catalog, self._parts, self._retention, self._retirement
        self._writers = PartWriters(*services, self._tasks)
        self.upkeep = TableMutations(*services, self._writers, engine)
        self._indexes = KeyIndexes(
            environment, transport, blobs, engine, self.get_parts, self._tasks
        )
        self._listing: tuple[int, dict[str, TableInfo]] = (0, {})  # With its version number

    def start(self) -> None:
        """Start the periodic retention. The ledger must be active."""
        self._tasks.start(self._retention.commit_ticks())
        self._tasks.start(self.apply_retention())
        self._tasks.start_periodic(RETENTION_INTERVAL_SECONDS, self.apply_retention)
        self._tasks.start(self._retire_periodically())
        self._tasks.start(self._writers.sweep_periodically())
        self._indexes.start()
        self._ledger.add_listener(CATALOG_PREFIX, self._handle_version)

    async def stop(self) -> None:
        await self._tasks.stop()

    async def has_declaration(self, name: str) -> bool:
        return await self._catalog.has_declaration(name)

    async def list_tables(self) -> dict[str, TableInfo]:
        version = await self._catalog.read_current()
        if self._listing[0] != version.number:
            infos = {info.snapshot_id: info for info in self._listing[1].values()}
            ids = version.snapshot_ids.values()
            snapshots = await self._catalog.read_snapshots(key for key in ids if key not in infos)
            infos |= {item.table.snapshot_id: item.table for item in snapshots}
            tables = {infos[key].name: infos[key] for key in ids if infos[key].columns}
            self._listing = (version.number, tables)
        return dict(self._listing[1])

    async def describe_tables(self) -> list[TableInfo]:
        """Like `list_tables`, with this node's key indexes."""
        ids = [table.snapshot_id for table in (await self.list_tables()).values()]
        return [
            replace(snapshot.table, key_indexes=await self._indexes.list_indexes(snapshot))
            for snapshot in await self._catalog.read_snapshots(ids)
        ]

    def request_indexes(self, snapshot_id: str, scan: Scan) -> None:
        self._indexes.request_indexes(snapshot_id, scan)

    async def get_parts(self, snapshot_id: str) -> tuple[PartFile, ...]:
        try:
            snapshot = await self._catalog.read_snapshot(snapshot_id)
            if not snapshot.table.columns:
                raise NotFoundError(f"snapshot {snapshot_id} was lost")
            return await self._retirement.get_files(
                [part for part in snapshot.parts if part.row_count]
            )
        except (NotFoundError, LostBlobError):
            member = self._environment.member
            raise RefusedError(
                RefusalReason.INPUT_UNAVAILABLE,
                member,
                f"{member} no longer stores snapshot {snapshot_id}. Start a new run.",
            ) from None

    async def find_predecessor(self, table: TableInfo, earlier_id: str) -> TableInfo | None:
        earlier = await self._catalog.find_snapshot(earlier_id)
        later = await self._catalog.read_snapshot(table.snapshot_id)
        if earlier is None or earlier.table.columns != table.columns:
            return None
        is_unedited = (earlier.edit_id or earlier_id) == (later.edit_id or table.snapshot_id)
        return earlier.table if is_unedited else None

    async def find_tails(
        self, earlier_id: str, later_id: str
    ) -> tuple[tuple[PartFile, ...], tuple[PartFile, ...]] | None:
        earlier = await self._catalog.find_snapshot(earlier_id)
        later = await self._catalog.find_snapshot(later_id)
        if not (earlier and later) or (
            (earlier.prefix_id or earlier_id) != later.prefix_id
            or earlier.table.row_count > later.table.row_count
        ):
            return None
        pairs = zip(earlier.parts, later.parts, strict=False)
        common_parts = [part for part, _ in takewhile(lambda pair: pair[0] == pair[1], pairs)]
        start = sum(part.row_count > 0 for part in common_parts)
        return (await self.get_parts(earlier_id))[start:], (await self.get_parts(later_id))[start:]

    @contextmanager
    def repair_on_corruption(self, parts: Sequence[PartFile]) -> Iterator[None]:
        with self._blobs.repair_on_corruption(parts), self._retirement.retain_copies(parts):
            yield

    async def upload_part(
        self,
        user: User,
        chunks: AsyncIterable[bytes],
        outcome: RequestOutcome = UNRECORDED,
        table: str | None = None,
        byte_count: int = 0,
    ) -> UploadedPart:
        """Validate a Parquet file, and return once a majority of nodes has synced it."""
        user.require_role(*LOADING_ROLES)
        name = None if table is None else normalize_table_name(table)
        part = (await self._parts.receive(chunks, name, outcome, byte_count)).part
        return UploadedPart(part.blob.blob_id, part.row_count)

    async def discard_part(self, part_id: str) -> None:
        """Delete an uploaded part whose id nobody has learned."""
        [upload] = await self._parts.read_uploads([part_id])
        await self._parts.delete(upload.part)

    async def discard_unused_parts(self, user: User, part_ids: Sequence[str]) -> None:
        """Delete those of the uploaded parts that no load has added to a table."""
        user.require_role(*LOADING_ROLES)
        await self._retirement.discard_uploads(await self._parts.read_uploads(part_ids))

    async def load_table(
        self, user: User, name: str, request: LoadRequest, outcome: RequestOutcome = UNRECORDED
    ) -> TableInfo:
        """Make the parts of `request` visible atomically, once per idempotency key."""
        user.require_role(*LOADING_ROLES)
        name = normalize_table_name(name)
        if len(set(request.part_ids)) < len(request.part_ids):
            raise InvalidRequestError("part_ids names a part more than once")
        check_load_key(request.mode, request.key)
        request = replace(
            request, complete_through=normalize_complete_through(request.complete_through)
        )
        uploads = await self._parts.read_returned_uploads(request.part_ids)
        for upload in uploads:
            if upload.table not in (None, name):
                raise InvalidRequestError(
                    f"part_id={upload.part.blob.blob_id!r} was uploaded for table "
                    f"{upload.table!r}, not {name!r}"
                )
        checksums = [upload.part.blob.checksum for upload in uploads]
        details: dict[str, object] = {
            "table": name,
            "mode": request.mode,
            "row_count": sum(upload.part.row_count for upload in uploads),
            "content_digest": compute_digest(checksums),
            "idempotency_key": request.idempotency_key,
        }
        if request.complete_through:
            details["complete_through"] = request.complete_through.isoformat()
        if request.mode == "upsert":
            details["key"] = sorted({column.lower() for column in request.key})
        services = self._environment, self._catalog, self._parts, self._retention
        async with self._writers.open_change(
            (name, encode(replace(request, expected_snapshot_id=None))),
            request.expected_snapshot_id,
            partial(Load, *services, name, request, uploads),
        ) as change:
            change.state.set_request(request)
            change.snapshot = await self._commit_load(
                user, name, request, uploads, details, change.state, outcome
            )
        return change.snapshot.table

    async def _commit_load(
        self,
        user: User,
        name: str,
        request: LoadRequest,
        uploads: Sequence[Upload],
        details: dict[str, object],
        load: Load,
        outcome: RequestOutcome,
    ) -> Snapshot:
        # The parts are written before the change takes its turn, so that appends continue. A retry
        # has them, and must not let its reservation expire.
        if request.mode == "upsert" and not load.is_prepared:
            # Only `create_successor` refuses: this request may repeat one that has committed.
            with suppress(ConsentryError):
                await load.prepare_base(await self._catalog.read_current())

        async def create_successor(current: CatalogVersion) -> CatalogVersion:
            if len(current.snapshot_ids.keys() | {name}) > TABLE_COUNT_MAX:
                raise InvalidRequestError(f"a member has at most {TABLE_COUNT_MAX} tables")
            snapshot_id = await load.write_snapshot(current, user.name)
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
        return await self._catalog.read_snapshot(recorded["snapshot_id"])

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
            if (await self._catalog.read_snapshot(snapshot_id)).table.complete_through:
                await self._catalog.record_declaration(name)
            details = {"table": name, "snapshot_id": snapshot_id}
            event = EventRecord("table_drop", user.name, details)
            return replace(add_barrier(current, name), snapshot_ids=snapshot_ids, event=event)

        change_id = compute_digest(("table_drop", name, snapshot_id))
        await self._catalog.commit_change(
            change_id, create_successor, outcome, expected_snapshot_id=expected_id
        )

    async def apply_retention(self) -> None:
        await self._retention.delete_expired_parts()

    def _handle_version(self, record: Record) -> None:
        """The nodes take turns, so that fast appends need not wait for the hourly pass."""
        index, remainder = divmod(get_sequence_number(record.key), _VERSIONS_PER_RETIREMENT)
        environment = self._environment
        if not remainder:
            nodes = environment.roster.get_member(environment.member).node_ids
            if nodes[index % len(nodes)] == environment.node:
                self._is_retirement_due.set()

    async def _retire_periodically(self) -> NoReturn:
        # The intervals differ, so that the nodes rarely repeat each other's work.
        interval_seconds = RETIREMENT_INTERVAL_SECONDS * (1 + self._environment.node.index / 7)
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_retirement_due.wait(), interval_seconds)
            self._is_retirement_due.clear()
            try:
                await self._retirement.delete_merged_parts()
            except ConsentryError as error:
                _logger.warning("the deletion of merged parts is postponed: %s", error)
