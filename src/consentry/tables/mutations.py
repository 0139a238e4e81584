"""Changes a table without reloading it. Each change is one audited version of the catalog."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from itertools import dropwhile
from typing import Any

from msgspec.structs import replace

from consentry.contracts.table_rules import (
    UNDETERMINED_TYPE,
    ColumnRequest,
    DeletionRequest,
    LoadInfo,
    LoadMode,
    TableChange,
    check_column_names,
    normalize_table_name,
)
from consentry.ir.plan import Column
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import compute_digest
from consentry.model.errors import (
    ConflictError,
    InsufficientStorageError,
    InvalidRequestError,
    NotFoundError,
    StaleRequestError,
)
from consentry.model.identity import User
from consentry.model.part_files import CorruptPartError
from consentry.runtime.environment import Environment
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.parts import PartStore
from consentry.tables.purging import (
    DeletionCallback,
    PurgedHistory,
    delete_history,
    is_table_name_known,
    record_purge,
)
from consentry.tables.records import EPOCH, CatalogVersion, Part, Snapshot, Upload
from consentry.tables.removal import Removal, RowRemover
from consentry.tables.retention import PartRetention
from consentry.tables.retirement import PartRetirement
from consentry.tables.staleness import check_expected_snapshot
from consentry.tables.writers import Change, PartWriters
from consentry.wire.records import EventRecord
from consentry.wire.storage import TableInfo
from consentry.workers.interface import Engine

_TASK_MODULE = "tables.mutation_tasks"

# Receives the current version and the table's snapshot, and returns their successors.
_Edit = Callable[[CatalogVersion, Snapshot], Awaitable[tuple[CatalogVersion, Snapshot]]]


class TableMutations:
    def __init__(
        self,
        environment: Environment,
        catalog: VersionedCatalog,
        parts: PartStore,
        retention: PartRetention,
        retirement: PartRetirement,
        writers: PartWriters,
        engine: Engine,
    ) -> None:
        self._environment = environment
        self._catalog = catalog
        self._parts = parts
        self._retention = retention
        self._retirement = retirement
        self._engine = engine
        self._writers = writers

    async def list_loads(self, name: str) -> list[LoadInfo]:
        """Return the table's recent loads that have not been undone, newest first.

        The list ends before a load whose snapshot is lost, so that its first is always the latest.
        """
        snapshot = await self._read_table(await self._catalog.read_current(), name)
        infos: list[LoadInfo] = []
        for load in snapshot.loads:  # In this order, each delta finds its base in the cache.
            await asyncio.sleep(0)  # Local reads do not yield to the event loop
            if (original := await self._catalog.find_snapshot(load.load_id)) is None:
                infos.clear()
                continue
            mode: LoadMode = "replace" if original.replaced_snapshot_id else "append"
            infos.append(
                LoadInfo(
                    load.load_id,
                    "upsert" if load.is_upsert else mode,
                    load.row_count,
                    original.table.loaded_at,
                    original.table.loaded_by,
                )
            )
        return infos[::-1]

    async def undo_load(
        self,
        user: User,
        name: str,
        load_id: str,
        expected_snapshot_id: str | None = None,
        outcome: RequestOutcome = UNRECORDED,
    ) -> TableChange:
        """Remove the rows of an append, or restore the contents that a load replaced."""
        user.require_role("admin")
        async with self._writers.open_change(
            ("undo", name, load_id), expected_snapshot_id, partial(RowRemover, self._parts)
        ) as change:
            return await self._undo_load(user, name, load_id, expected_snapshot_id, outcome, change)

    async def _undo_load(
        self,
        user: User,
        name: str,
        load_id: str,
        expected_snapshot_id: str | None,
        outcome: RequestOutcome,
        change: Change[RowRemover],
    ) -> TableChange:
        remover = change.state
        copies: dict[Part, Upload] = {}

        async def edit(version: CatalogVersion, base: Snapshot) -> tuple[CatalogVersion, Snapshot]:
            if all(load.load_id != load_id for load in base.loads):
                raise NotFoundError(
                    f"{load_id=} is not among the recent loads of table {name!r}, which "
                    "`consentry table history` lists"
                )
            original = await self._catalog.read_snapshot(load_id)
            if original.replaced_snapshot_id is None:
                remover.set_version(version)
                removal = await remover.remove_load(base, load_id)
                snapshot = await self._apply_removal(user, version, base, removal)
                # Undoing a later upsert would bring these rows back.
                later_loads = dropwhile(lambda load: load.load_id != load_id, base.loads)
                is_edited = base.is_edited or any(load.is_upsert for load in later_loads)
                append = original.append
                previous = await self._catalog.find_snapshot(append.base_id) if append else None
                snapshot = replace(
                    _revert_complete_through(snapshot, base, previous), is_edited=is_edited
                )
                return version, await self._reset_inferred_types(snapshot)
            replaced = await self._catalog.read_snapshot(original.replaced_snapshot_id)
            _check_restorable(version, base, original, is_deleted=False)
            parts = None
            with suppress(NotFoundError):
                parts = await self._retirement.restore_parts(
                    replaced.parts, version, change.writer, copies
                )
            is_deleted = parts is None or set(await self._parts.select_undeleted(parts)) < set(
                parts
            )
            _check_restorable(version, base, original, is_deleted)
            restored = self._derive_snapshot(
                user, replaced, parts, removal_version=version.number + 1
            )
            restored = _revert_complete_through(restored, base, replaced)
            restored_ids = (*version.restored_snapshot_ids, restored.table.snapshot_id)
            return replace(version, restored_snapshot_ids=restored_ids), restored

        change_id = compute_digest(("table_undo", name.lower(), load_id))
        base, snapshot, _ = await self._commit(
            user,
            name,
            "table_undo",
            change_id,
            edit,
            expected_snapshot_id,
            outcome,
            load_id=load_id,
        )
        change.snapshot = snapshot
        row_count = next(load.row_count for load in base.loads if load.load_id == load_id)
        return TableChange(snapshot.table, row_count)

    async def add_column(
        self, user: User, name: str, request: ColumnRequest, outcome: RequestOutcome = UNRECORDED
    ) -> TableInfo:
        """Add a column that is NULL in the existing rows. No part is read or written."""
        user.require_role("admin")
        sql_type = await self._engine.run_task(f"{_TASK_MODULE}:resolve_type", (request.type,), str)

        async def edit(version: CatalogVersion, base: Snapshot) -> tuple[CatalogVersion, Snapshot]:
            names = [column.name for column in base.table.columns]
            if request.name.lower() in map(str.lower, names):
                raise ConflictError(f"table {name!r} already has a column {request.name!r}")
            check_column_names([*names, request.name])
            columns = (*base.table.columns, Column(request.name, sql_type))
            base = replace(base, table=replace(base.table, columns=columns))
            return version, self._derive_snapshot(user, base, is_edited=True)

        change_id = self._get_change_id("table_add_column", user, request.request_id)
        _, snapshot, _ = await self._commit(
            user,
            name,
            "table_add_column",
            change_id,
            edit,
            request.expected_snapshot_id,
            outcome,
            column=request.name,
            type=sql_type,
        )
        return snapshot.table

    async def delete_rows(
        self, user: User, name: str, request: DeletionRequest, outcome: RequestOutcome = UNRECORDED
    ) -> tuple[TableChange, int]:
        """Return the change and its catalog version. A purge continues in `delete_purged_parts`."""
        user.require_role("admin")
        async with self._writers.open_change(
            ("deletion", name, request.where),
            request.expected_snapshot_id,
            partial(RowRemover, self._parts),
        ) as change:
            return await self._delete_rows(user, name, request, outcome, change)

    async def _delete_rows(
        self,
        user: User,
        name: str,
        request: DeletionRequest,
        outcome: RequestOutcome,
        change: Change[RowRemover],
    ) -> tuple[TableChange, int]:
        remover, checked_columns = change.state, None

        async def remove_rows(base: Snapshot) -> Removal:
            nonlocal checked_columns
            if base.table.snapshot_id and base.table.columns != checked_columns:
                arguments = (base.table.columns, request.where)
                await self._engine.run_task(
                    f"{_TASK_MODULE}:check_condition", arguments, type(None)
                )
                checked_columns = base.table.columns
            return await remover.remove_matches(base, request.where, self._environment.get_time())

        async def edit(version: CatalogVersion, base: Snapshot) -> tuple[CatalogVersion, Snapshot]:
            remover.set_version(version)
            removal = await remove_rows(base)
            snapshot = replace(
                await self._apply_removal(user, version, base, removal), is_edited=True
            )
            return (
                await record_purge(self._catalog, self._retention, version, snapshot)
                if request.purge
                else (version, snapshot)
            )

        async def prepare_removal() -> None:
            current = await self._catalog.read_current()
            base = await self._read_table(current, name)
            expected_id = request.expected_snapshot_id
            await check_expected_snapshot(
                self._catalog, current, base.table.name, expected_id, base
            )
            remover.set_version(current)
            await remove_rows(base)

        # The parts are written before the change takes its turn, so that loads continue meanwhile.
        # Only `edit` refuses: here, another copy of this request may have purged the parts.
        with suppress(
            InvalidRequestError,
            NotFoundError,
            CorruptPartError,
            StaleRequestError,
            InsufficientStorageError,
        ):
            if not remover.has_outcomes:  # A retry must not let its reservation expire.
                await prepare_removal()
        base, snapshot, number = await self._commit(
            user,
            name,
            "table_delete",
            self._get_change_id("table_delete", user, request.request_id),
            edit,
            request.expected_snapshot_id,
            outcome,
            where=request.where,
            purge=request.purge,
        )
        change.snapshot = snapshot
        return TableChange(snapshot.table, base.table.row_count - snapshot.table.row_count), number

    async def delete_purged_parts(
        self, catalog_version: int, before_deletion: DeletionCallback | None = None
    ) -> tuple[TableInfo, PurgedHistory]:
        """Delete what the purge that `catalog_version` has committed covers at this member."""
        version = await self._catalog.read_version(catalog_version)
        assert version.event is not None
        snapshot = await self._catalog.read_snapshot(version.event.details["snapshot_id"])
        history = await delete_history(
            self._catalog, self._parts, version, snapshot, before_deletion
        )
        return snapshot.table, history

    async def _reset_inferred_types(self, snapshot: Snapshot) -> Snapshot:
        """Take the type from each column that got it from an append, and has no value left."""
        names, columns = snapshot.inferred_columns, snapshot.table.columns
        if names and snapshot.parts:
            task = f"{_TASK_MODULE}:list_valueless_columns"
            names = await self._parts.scan(task, snapshot.parts, (columns, names), tuple[str, ...])
        if names:  # DuckDB cannot read a struct as one with other fields, even if it is all NULL.
            uploads = await self._parts.read_uploads([part.blob.blob_id for part in snapshot.parts])
            struct_names = {
                column.name.lower()
                for upload in uploads
                for column in upload.columns
                if "STRUCT(" in column.type
            }
            names = tuple(name for name in names if name.lower() not in struct_names)
        columns = tuple(
            Column(item.name, UNDETERMINED_TYPE) if item.name in names else item for item in columns
        )
        return replace(
            snapshot,
            table=replace(snapshot.table, columns=columns),
            inferred_columns=tuple(name for name in snapshot.inferred_columns if name not in names),
        )

    async def _commit(
        self,
        user: User,
        name: str,
        kind: str,
        change_id: str,
        edit: _Edit,
        expected_snapshot_id: str | None,
        outcome: RequestOutcome,
        **arguments: Any,
    ) -> tuple[Snapshot, Snapshot, int]:
        """Apply `edit` once per `change_id`.

        Returns the snapshots before and after it, and the number of its catalog version.
        """
        name = normalize_table_name(name)
        request_details = {"table": name, **arguments}

        async def create_successor(current: CatalogVersion) -> CatalogVersion:
            if arguments.get("purge") and await self._is_absent_but_known(current, name):
                base = Snapshot(TableInfo(name, (), "", 0, 0, 0.0, ""), ())
            else:
                base = await self._read_table(current, name)
            check_successor = partial(
                check_expected_snapshot, self._catalog, current, name, expected_snapshot_id
            )
            await check_successor(base)
            version, snapshot = await edit(current, base)
            await check_successor(snapshot)
            snapshot = replace(snapshot, barrier_version=current.barrier_versions.get(name, 0))
            await self._catalog.write_snapshot(snapshot)
            details = {
                **request_details,
                "row_count_before": base.table.row_count,
                "row_count_after": snapshot.table.row_count,
                "previous_snapshot_id": base.table.snapshot_id,
                "snapshot_id": snapshot.table.snapshot_id,
            }
            snapshot_ids = dict(current.snapshot_ids)
            if name in snapshot_ids:
                snapshot_ids[name] = snapshot.table.snapshot_id
            event = EventRecord(kind, user.name, details)
            return replace(version, snapshot_ids=snapshot_ids, event=event)

        recorded = await self._catalog.commit_change(
            change_id, create_successor, outcome, expected_snapshot_id=expected_snapshot_id
        )
        if not request_details.items() <= recorded.items():
            raise ConflictError(f"request_id was used for another change of {recorded['table']!r}")
        snapshot = await self._catalog.read_snapshot(recorded["snapshot_id"])
        base_id = recorded["previous_snapshot_id"]  # Empty if the table did not exist
        base = await self._catalog.read_snapshot(base_id) if base_id else snapshot
        return base, snapshot, recorded["catalog_version"]

    async def _is_absent_but_known(self, version: CatalogVersion, name: str) -> bool:
        """Return whether the table `name` was dropped, or its first load has not committed."""
        return name not in version.snapshot_ids and await is_table_name_known(
            self._catalog, self._parts, self._retention, name
        )

    async def _read_table(self, version: CatalogVersion, name: str) -> Snapshot:
        snapshot_id = version.snapshot_ids.get(normalize_table_name(name))
        if snapshot_id is None:
            raise NotFoundError(f"table {name!r} does not exist")
        return await self._catalog.read_snapshot(snapshot_id)

    def _get_change_id(self, kind: str, user: User, request_id: str | None) -> str:
        return compute_digest((kind, user.name, request_id or self._environment.create_id()))

    async def _apply_removal(
        self, user: User, version: CatalogVersion, base: Snapshot, removal: Removal
    ) -> Snapshot:
        await self._retention.check_uploads(version, removal.uploads)
        is_unchanged = removal.loads == base.loads and removal.parts == base.parts
        removal_version = base.removal_version if is_unchanged else version.number + 1
        return self._derive_snapshot(
            user, base, removal.parts, loads=removal.loads, removal_version=removal_version
        )

    def _derive_snapshot(
        self, user: User, base: Snapshot, parts: tuple[Part, ...] | None = None, **changes: Any
    ) -> Snapshot:
        parts = base.parts if parts is None else parts
        table = replace(
            base.table,
            snapshot_id=self._environment.create_id(),
            row_count=sum(part.row_count for part in parts),
            byte_count=sum(part.blob.byte_count for part in parts),
            loaded_at=self._environment.get_time(),
            loaded_by=user.name,
        )
        base = replace(base, replaced_snapshot_id=None, purge=None, append=None)
        return replace(base, table=table, parts=parts, prefix_id="", edit_id="", **changes)


def _revert_complete_through(
    successor: Snapshot, current: Snapshot, previous: Snapshot | None
) -> Snapshot:
    """Give `successor` the time that holds without the load that followed `previous`.

    A table without a time counts as complete, so one that has declared a time always keeps one.
    """
    if (latest := current.table.complete_through) is None:
        return successor
    earlier = (previous and previous.table.complete_through) or EPOCH
    return replace(successor, table=replace(successor.table, complete_through=min(earlier, latest)))


def _check_restorable(
    version: CatalogVersion, current: Snapshot, original: Snapshot, is_deleted: bool
) -> None:
    problem, replacement = None, original.table
    if current.is_edited:
        problem = "rows have been deleted or a column has been added since, which that would revert"
    elif version.retained_version_min >= max(original.removal_version, 1):
        problem = "the replaced data is older than the retention period"
    elif is_deleted:
        problem = "the replaced data has been deleted"
    elif later_count := [load.load_id for load in current.loads[::-1]].index(
        replacement.snapshot_id
    ):
        problem = f"{later_count} later load(s) have to be undone first"
    if problem:
        action = "replaced rows of" if original.loads[-1].is_upsert else "replaced"
        raise ConflictError(
            f"load {replacement.snapshot_id} {action} table {replacement.name!r}, and the earlier "
            f"contents cannot be restored: {problem}"
        )
