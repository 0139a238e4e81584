"""The client methods that load, list, change and drop the member's own tables."""

import asyncio
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Generator, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from secrets import token_hex
from typing import TYPE_CHECKING, Any, TypeVar

from consentry.client.loading.options import (
    ColumnMapping,
    CsvOptions,
    LoadProgress,
    ProgressCallback,
)
from consentry.client.session import ClientBase, quote
from consentry.client.worker_threads import run_in_thread, start_thread
from consentry.contracts.table_rules import (
    PARQUET_MEDIA_TYPE,
    ColumnRequest,
    DeletionRequest,
    LoadInfo,
    LoadMode,
    LoadRequest,
    PartDeletionRequest,
    TableChange,
    UploadedPart,
    check_load_key,
    normalize_complete_through,
    normalize_table_name,
)
from consentry.model.errors import (
    ConflictError,
    ConsentryError,
    InsufficientStorageError,
    InvalidRequestError,
    NotFoundError,
    StaleRequestError,
)
from consentry.wire.api import REQUEST_ID_HEADER
from consentry.wire.storage import TableInfo

if TYPE_CHECKING:
    from consentry.client.loading.parts import EncodedPart

UPLOADS_IN_FLIGHT_MAX = 3
# Each upload may take the session's timeout plus the time to send it at this rate.
UPLOAD_RATE_MIN_BYTES_PER_SECOND = 100_000
REMOVAL_TIMEOUT_SECONDS = 3600.0  # The node may have to write every part of the table again.
STALE_RETRY_COUNT_MAX = 100

ResultT = TypeVar("ResultT")


def get_latest_load(name: str, loads: Sequence[LoadInfo]) -> LoadInfo:
    if not loads:
        raise NotFoundError(f"table {name!r} has no load that can be undone")
    return loads[0]


def _apply_time_zone(complete_through: Any, time_zone: str) -> datetime | None:
    """`complete_through` is valid. `time_zone` applies unless it has a UTC offset."""
    from consentry.client.loading.time_zones import convert_complete_through

    text = complete_through if isinstance(complete_through, str) else complete_through.isoformat()
    if (time := datetime.fromisoformat(text)).tzinfo is None:
        time = convert_complete_through(time, time_zone)
    return normalize_complete_through(time)


class TableMethods(ClientBase):
    async def list_tables(self) -> list[TableInfo]:
        """Return the member's own tables, with their columns and row counts."""
        return await self._session.request("GET", "/v1/tables", list[TableInfo])

    async def load_table(
        self,
        name: str,
        data: object,
        mode: LoadMode = "append",
        *,
        key: Sequence[str] | None = None,
        complete_through: datetime | str | None = None,
        schema: Mapping[str, str] | None = None,
        rename: Mapping[str, str] | None = None,
        columns: Sequence[str] = (),
        derive: Mapping[str, str] | None = None,
        time_zone: str | None = None,
        csv: CsvOptions | None = None,
        idempotency_key: str | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> TableInfo:
        """Load `data` atomically, and return the table's new snapshot. Needs admin or loader.

        `data` is the path or `s3://` URL of a Parquet, CSV or JSON Lines file, a directory or glob
        of them, or a Delta or Iceberg table; a `PostgresSource`; a pandas or Polars data frame; or
        an Arrow table or stream.

        `rename` maps its column names to the table's, `columns`
        selects some of the renamed columns, and `schema` gives some of them a DuckDB type.
        `derive` maps new or replaced columns to SQL expressions over the renamed ones.
        `time_zone`, such as "Europe/Berlin", is that of the times without a UTC offset. A value
        that cannot be converted exactly fails the load. Repeating a load with the same
        `idempotency_key` has no further effect, and is a `ConflictError` once its rows have been
        removed. `on_progress` is called from other threads.

        An upsert replaces the rows whose `key` columns equal those of a new row, and adds the other
        new rows. `complete_through` declares that the table then has all its rows before that time,
        which is in `time_zone` if it has no offset, and in UTC without either.
        """
        name = normalize_table_name(name)
        check_load_key(mode, key_names := [key] if isinstance(key, str) else key or ())
        declared_time = normalize_complete_through(complete_through)
        if declared_time is not None and time_zone is not None:
            declared_time = await run_in_thread(_apply_time_zone, complete_through, time_zone)
        if not isinstance(schema or {}, Mapping):
            raise InvalidRequestError("schema must map column names to DuckDB types")
        table = await self._find_table(name) if mode != "replace" else None
        mapping = ColumnMapping(rename or {}, columns, schema or {}, time_zone, derive or {})
        has_ended = threading.Event()

        def report_progress(progress: LoadProgress) -> None:
            if has_ended.is_set():  # Stops the thread that reads the source
                raise asyncio.CancelledError
            if on_progress is not None:
                on_progress(progress)

        def iter_encoded_parts() -> Generator["EncodedPart"]:
            from consentry.client.loading.parts import iter_parts

            yield from iter_parts(data, mapping, csv or CsvOptions(), table, report_progress)

        try:
            part_ids = await self._upload_parts(name, iter_encoded_parts(), report_progress)
        finally:
            has_ended.set()
        path = f"/v1/tables/{name}/loads"

        async def commit_load(snapshot_id: str | None) -> TableInfo:
            request = LoadRequest(
                part_ids,
                mode,
                idempotency_key or None,
                snapshot_id,
                tuple(key_names),
                declared_time,
            )
            # A slow or lost reply must not fail a load that commits.
            return await self._session.request(
                "POST", path, TableInfo, body=request, repetition_seconds=REMOVAL_TIMEOUT_SECONDS
            )

        try:
            if mode == "append":
                return await commit_load(None)
            return await self._change_table(name, commit_load, may_be_unlisted=True)
        except (ConflictError, InvalidRequestError):
            await self._discard_parts(part_ids)
            raise

    async def list_loads(self, name: str) -> list[LoadInfo]:
        """Return the table's recent loads that have not been undone, newest first."""
        path = f"/v1/tables/{normalize_table_name(name)}/loads"
        return await self._session.request("GET", path, list[LoadInfo])

    async def undo_load(self, name: str, load_id: str | None = None) -> TableChange:
        """Remove the rows of an append, or restore the contents that a load replaced.

        `load_id` is the `snapshot_id` that `load_table` returned, and defaults to the latest load.
        """
        if load_id is None:
            load_id = get_latest_load(name, await self.list_loads(name)).load_id
        path = f"/v1/tables/{normalize_table_name(name)}/loads/{quote(load_id)}"
        return await self._change_table(
            name,
            lambda snapshot_id: self._session.request(
                "DELETE", path, TableChange, query={"expected_snapshot_id": snapshot_id}
            ),
        )

    async def add_column(self, name: str, column: str, type: str) -> TableInfo:
        """Add a column of a DuckDB type. It is NULL in the existing rows."""
        path = f"/v1/tables/{normalize_table_name(name)}/columns"
        return await self._change_table(
            name,
            lambda snapshot_id: self._session.request(
                "POST",
                path,
                TableInfo,
                body=ColumnRequest(column, type, expected_snapshot_id=snapshot_id),
            ),
        )

    async def delete_rows(
        self,
        name: str,
        where: str,
        *,
        purge: bool = False,
        timeout_seconds: float = REMOVAL_TIMEOUT_SECONDS,
    ) -> TableChange:
        """Atomically delete the rows for which the SQL condition `where` is true.

        Runs that have pinned the table keep the rows, whose files remain for up to 34 days. With
        `purge`, those files and the saved steps that hold the rows are deleted at once, such runs
        are refused, and the outcome lists the stored results that may hold the rows. A purge also
        accepts the name of a dropped table or of a failed first load, and deletes all its files.
        """
        return await self._change_table(
            name,
            lambda snapshot_id: self._session.request(
                "POST",
                f"/v1/tables/{normalize_table_name(name)}/deletions",
                TableChange,
                body=DeletionRequest(where, purge, expected_snapshot_id=snapshot_id),
                timeout_seconds=timeout_seconds,
            ),
            may_be_unlisted=purge,
        )

    async def drop_table(self, name: str) -> None:
        """Remove a table from the catalog. Runs that have already pinned it continue."""
        path = f"/v1/tables/{normalize_table_name(name)}"
        await self._change_table(
            name,
            lambda snapshot_id: self._session.request(
                "DELETE", path, type(None), query={"snapshot_id": snapshot_id}
            ),
            may_be_unlisted=True,
        )

    async def _change_table(
        self, name: str, send: Callable[[str], Awaitable[ResultT]], *, may_be_unlisted: bool = False
    ) -> ResultT:
        """Call `send` with the table's snapshot id, and again if another change comes first.

        A copy that outlives this call names an old snapshot, so it cannot undo a later change.
        """
        table = await (self._find_table if may_be_unlisted else self._get_table)(name)
        snapshot_id = table.snapshot_id if table else ""
        for _ in range(STALE_RETRY_COUNT_MAX):
            try:
                return await send(snapshot_id)
            except StaleRequestError as error:
                snapshot_id = error.snapshot_id
        return await send(snapshot_id)

    async def _get_table(self, name: str) -> TableInfo:
        table = await self._find_table(normalize_table_name(name))
        if table is None:
            raise NotFoundError(f"table {name!r} does not exist")
        return table

    async def _find_table(self, name: str) -> TableInfo | None:
        return next((table for table in await self.list_tables() if table.name == name), None)

    async def _upload_parts(
        self, name: str, parts: Generator["EncodedPart"], report_progress: ProgressCallback
    ) -> tuple[str, ...]:
        """Encode `parts` in a thread while earlier ones upload, and return their ids in order."""
        lock = threading.Lock()

        def read_part() -> "EncodedPart | None":
            with lock:
                return next(parts, None)

        def close_parts() -> None:
            with lock:
                parts.close()

        uploads: deque[asyncio.Task[UploadedPart]] = deque()
        part_ids = []
        row_count = source_row_count = 0
        try:
            while True:
                part = await run_in_thread(read_part)
                if part is not None:
                    source_row_count = part.source_row_count
                    uploads.append(asyncio.create_task(self._upload_part(name, part.data)))
                while uploads and (
                    part is None or uploads[0].done() or len(uploads) >= UPLOADS_IN_FLIGHT_MAX
                ):
                    uploaded = await uploads.popleft()
                    part_ids.append(uploaded.part_id)
                    row_count += uploaded.row_count
                    report_progress(LoadProgress("uploading", row_count, source_row_count))
                if part is None:
                    break
        except InsufficientStorageError:
            outcomes = await asyncio.gather(*uploads, return_exceptions=True)
            part_ids += [item.part_id for item in outcomes if isinstance(item, UploadedPart)]
            await self._discard_parts(part_ids)
            raise
        finally:
            start_thread(close_parts)  # Removes the temporary files after a pending `read_part`
            for upload in uploads:
                upload.cancel()
            await asyncio.gather(*uploads, return_exceptions=True)
        if row_count != source_row_count:
            raise InvalidRequestError(
                f"the source changed during the load: expected {source_row_count} rows, read "
                f"{row_count}. Nothing was loaded"
            )
        return tuple(part_ids)

    async def _discard_parts(self, part_ids: Sequence[str]) -> None:
        if part_ids:
            with suppress(ConsentryError):  # Retention then deletes them.
                body = PartDeletionRequest(tuple(part_ids))
                await self._session.request(
                    "POST", "/v1/table-parts/deletions", type(None), body=body
                )

    async def _upload_part(self, name: str, data: bytes) -> UploadedPart:
        for _ in range(STALE_RETRY_COUNT_MAX):
            with suppress(StaleRequestError):  # A purge has overtaken the request.
                return await self._send_part(name, data)
        return await self._send_part(name, data)

    async def _send_part(self, name: str, data: bytes) -> UploadedPart:
        headers = {REQUEST_ID_HEADER: token_hex(16)}
        return await self._session.run(
            lambda endpoint: endpoint.request(
                "POST",
                "/v1/table-parts",
                UploadedPart,
                query={"table": name},
                content=data,
                media_type=PARQUET_MEDIA_TYPE,
                headers=headers,
            ),
            self._session.timeout_seconds + len(data) / UPLOAD_RATE_MIN_BYTES_PER_SECOND,
        )
