"""Computes the snapshot that an append, an upsert or a replacement creates."""

from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime

from msgspec.structs import replace

from consentry.contracts.table_rules import LoadRequest, unite_columns
from consentry.ir.plan import Column
from consentry.model.errors import ConflictError, InsufficientStorageError, InvalidRequestError
from consentry.model.part_files import PartTooWideError
from consentry.runtime.environment import Environment
from consentry.tables.catalog import VersionedCatalog
from consentry.tables.layout import find_merge_start
from consentry.tables.parts import PartStore, PartWriter
from consentry.tables.records import EPOCH, Append, CatalogVersion, LoadSpan, Part, Snapshot, Upload
from consentry.tables.removal import RowRemover
from consentry.tables.retention import PartRetention
from consentry.tables.staleness import check_expected_snapshot
from consentry.wire.storage import TableInfo

LOAD_HISTORY_LENGTH_MAX = 500  # Every snapshot lists this many recent loads

_MERGE_COUNT_MAX = 2
# The end of the current day at UTC+14, given without an offset, is up to 38 hours ahead.
_FUTURE_HOURS_MAX = 48


class Load:
    """One request. If another change wins its version, the parts that it has written are reused."""

    def __init__(
        self,
        environment: Environment,
        catalog: VersionedCatalog,
        parts: PartStore,
        retention: PartRetention,
        name: str,
        request: LoadRequest,
        uploads: Sequence[Upload],
        writer: PartWriter,
    ) -> None:
        self._environment = environment
        self._catalog = catalog
        self._parts = parts
        self._retention = retention
        self._name = name
        self._request = request
        self._uploads = uploads
        self._new_parts = [upload.part for upload in uploads if upload.part.row_count]
        self._writer = writer
        self._remover = RowRemover(parts, writer)
        self._has_checked_keys = False
        self._merged: Upload | None = None
        self._merge_count = 0

    @property
    def is_prepared(self) -> bool:
        return self._remover.has_outcomes

    def set_request(self, request: LoadRequest) -> None:
        """Continue with a retry, which differs only in `expected_snapshot_id`."""
        self._request = request

    async def prepare_base(self, current: CatalogVersion) -> Snapshot | None:
        """Check the request, and return what it keeps of the table, before its own rows."""
        request, name = self._request, self._name
        previous = await self._read_previous(current)
        base = None if request.mode == "replace" else previous
        expected_id = None if request.mode == "append" else request.expected_snapshot_id
        await check_expected_snapshot(self._catalog, current, name, expected_id, base)
        await self._retention.check_uploads(current, self._uploads)
        self._get_complete_through(previous)
        if request.mode != "upsert":
            return base
        columns = self._unite_columns(base)
        key = _resolve_key(name, columns, request.key)
        if self._new_parts and not self._has_checked_keys:
            task = "tables.upsert_tasks:check_keys"
            await self._parts.scan(task, self._new_parts, (columns, key), type(None))
            self._has_checked_keys = True
        if base is None or not self._new_parts:
            return base
        self._remover.set_version(current)
        removal = await self._remover.remove_keys(base, columns, key, self._new_parts)
        await self._retention.check_uploads(current, removal.uploads)
        base = replace(base, parts=removal.parts, loads=removal.loads)
        await check_expected_snapshot(self._catalog, current, name, expected_id, base)
        return base

    async def write_snapshot(self, current: CatalogVersion, user_name: str) -> str:
        """Store the table's manifest for the successor of `current`, and return its id."""
        base, previous = await self.prepare_base(current), await self._read_previous(current)
        snapshot_id, columns = self._environment.create_id(), self._unite_columns(base)
        parts = [*(base.parts if base else ()), *self._new_parts]
        kept_count = len(parts) - len(self._new_parts)
        if (start := await self._ensure_merge(current, parts, kept_count, columns)) is not None:
            assert self._merged is not None
            parts[start : start + len(self._merged.merge_inputs)] = [self._merged.part]
            kept_count = min(start, kept_count)
        complete_through = self._get_complete_through(previous)
        if not (complete_through or previous) and await self._catalog.has_declaration(self._name):
            complete_through = EPOCH  # A table without a time would count as complete.
        table = TableInfo(
            self._name,
            columns,
            snapshot_id=snapshot_id,
            row_count=sum(part.row_count for part in parts),
            byte_count=sum(part.blob.byte_count for part in parts),
            loaded_at=self._environment.get_time(),
            loaded_by=user_name,
            complete_through=complete_through,
        )
        is_upsert = base is not None and self._request.mode == "upsert"
        load = LoadSpan(snapshot_id, sum(part.row_count for part in self._new_parts), is_upsert)
        snapshot = Snapshot(
            table,
            tuple(parts),
            (*(base.loads if base else ()), load)[-LOAD_HISTORY_LENGTH_MAX:],
            removal_version=current.number + 1,
            barrier_version=current.barrier_versions.get(self._name, 0),
            replaced_snapshot_id=current.snapshot_ids.get(self._name),
        )
        if base is not None:
            base_id = base.table.snapshot_id
            inferred_names = (item.name for item in columns if item not in base.table.columns)
            snapshot = replace(
                snapshot,
                inferred_columns=(*base.inferred_columns, *inferred_names),
                edit_id=base.edit_id or base_id,
            )
            if not is_upsert:
                snapshot = replace(
                    snapshot,
                    removal_version=base.removal_version,
                    is_edited=base.is_edited,
                    replaced_snapshot_id=None,
                    append=Append(base_id, load, kept_count, tuple(parts[kept_count:])),
                    prefix_id=base.prefix_id or base_id,
                )
        await self._catalog.write_snapshot(snapshot, base)
        return snapshot_id

    async def _ensure_merge(
        self,
        current: CatalogVersion,
        parts: Sequence[Part],
        kept_count: int,
        columns: tuple[Column, ...],
    ) -> int | None:
        """Return the index in `parts` of the first input of `self._merged`, or None without one.

        A merge is optional. The first one includes the load's own parts, so another append to the
        table outdates it. The second and last one has only parts of the table.
        """
        if self._merged is not None:
            start = _find_inputs(self._merged, parts)
            with suppress(ConflictError):
                if start is not None and _get_types(self._merged.columns) == _get_types(columns):
                    await self._retention.check_uploads(current, [self._merged])
                    return start
            outdated, self._merged = self._merged, None
            await self._parts.delete_written(self._writer, [outdated.part])
        candidates = parts[:kept_count] if self._merge_count else parts
        if self._merge_count == _MERGE_COUNT_MAX or (start := find_merge_start(candidates)) is None:
            return None
        merge_count, self._merge_count = self._merge_count, _MERGE_COUNT_MAX
        with suppress(PartTooWideError, InsufficientStorageError):
            merged = await self._parts.merge(
                candidates[start:], columns, self._name, current.number, self._writer
            )
            # DuckDB writes a few types differently from how it reads them. These stay apart.
            if _get_types(merged.columns) == _get_types(columns):
                self._merged, self._merge_count = merged, merge_count + 1
                return start
        return None

    async def _read_previous(self, current: CatalogVersion) -> Snapshot | None:
        snapshot_id = current.snapshot_ids.get(self._name)
        return None if snapshot_id is None else await self._catalog.read_snapshot(snapshot_id)

    def _unite_columns(self, base: Snapshot | None) -> tuple[Column, ...]:
        columns = base.table.columns if base else self._uploads[0].columns
        for upload in self._uploads:
            columns = unite_columns(self._name, columns, upload.columns)
        return columns

    def _get_complete_through(self, previous: Snapshot | None) -> datetime | None:
        declared = self._request.complete_through
        earlier = previous.table.complete_through if previous else None
        time_max = self._environment.get_time() + _FUTURE_HOURS_MAX * 3600
        if declared and declared.timestamp() > time_max:
            raise InvalidRequestError(
                f"complete_through={declared.isoformat()} is more than {_FUTURE_HOURS_MAX} hours "
                f"ahead of the clock of node {self._environment.node}, so windows would run before "
                "their rows are loaded. Nothing was loaded"
            )
        # Release 0.6.0 accepted a time beyond `time_max`, which any declaration corrects.
        if declared and earlier and declared < earlier and earlier.timestamp() <= time_max:
            raise ConflictError(
                f"complete_through={declared.isoformat()} is before {earlier.isoformat()}, which "
                f"table {self._name!r} already has. Only undoing a load moves it back"
            )
        return declared or earlier


def _resolve_key(table: str, columns: Sequence[Column], key: Sequence[str]) -> tuple[str, ...]:
    names = {column.name.lower(): column.name for column in columns}
    for name in key:
        if name.lower() not in names:
            raise InvalidRequestError(f"key names {name!r}, which is no column of table {table!r}")
    return tuple(dict.fromkeys(names[name.lower()] for name in key))


def _find_inputs(merged: Upload, parts: Sequence[Part]) -> int | None:
    """Return the index at which `parts` has the inputs of `merged`, consecutively."""
    input_ids = [part_id for part_id, _ in merged.merge_inputs]
    part_ids = [part.blob.blob_id for part in parts]
    start = part_ids.index(input_ids[0]) if input_ids[0] in part_ids else 0
    return start if part_ids[start : start + len(input_ids)] == input_ids else None


def _get_types(columns: Sequence[Column]) -> dict[str, str]:
    return {column.name.lower(): column.type for column in columns}
