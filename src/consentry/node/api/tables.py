"""Routes that load, list, change and drop the member's own tables."""

import asyncio
from collections.abc import AsyncIterator

from aiohttp import web
from msgspec.structs import replace

from consentry.contracts.table_rules import (
    PARQUET_MEDIA_TYPE,
    PART_BYTES_MAX,
    ColumnRequest,
    DeletionRequest,
    LoadInfo,
    LoadRequest,
    PartDeletionRequest,
    TableChange,
    UploadedPart,
)
from consentry.model.errors import InvalidRequestError, UnavailableError
from consentry.model.identity import LOADING_ROLES
from consentry.node.api.routing import Call, Router
from consentry.node.purge_completion import complete_purge
from consentry.wire.api import Name
from consentry.wire.storage import TableInfo

router = Router()

_WRITE_BYTES = 1 << 20
_WRITE_TIMEOUT_SECONDS = 120.0


@router.route("GET", "/v1/tables")
async def list_tables(call: Call) -> list[TableInfo]:
    """List the member's own tables, with their current snapshots and this node's key indexes."""
    with call.context.ledger.expedite_operations():  # A client starts each load with this.
        return await call.context.tables.describe_tables()


@router.route("POST", "/v1/table-parts", roles=LOADING_ROLES, request_media_type=PARQUET_MEDIA_TYPE)
async def upload_part(call: Call, table: Name | None = None) -> UploadedPart:
    """Upload one Parquet file of at most 256 MiB. It is invisible until a load names it.

    Only `table` can load it. Without `table`, any table can, and until then any purge deletes it.
    """
    _check_part_size(byte_count := call.request.content_length or PART_BYTES_MAX)
    with call.context.ledger.expedite_operations():
        part = await call.context.tables.upload_part(
            call.user, iter_body(call.request), call.outcome, table, byte_count
        )
    if call.request.transport is None:  # The client has continued at another node.
        await call.context.tables.discard_part(part.part_id)
    return part


@router.route("POST", "/v1/table-parts/deletions", roles=LOADING_ROLES)
async def delete_parts(call: Call, body: PartDeletionRequest) -> None:
    """Delete the uploaded parts of a failed load. A part that any load has used is kept."""
    await call.context.tables.discard_unused_parts(call.user, body.part_ids)


@router.route("POST", "/v1/tables/{name}/loads", roles=LOADING_ROLES)
async def load_table(call: Call, name: str, body: LoadRequest) -> TableInfo:
    """Atomically append or upsert uploaded parts, or replace a table's contents with them."""
    with call.context.ledger.expedite_operations():
        table = await call.context.tables.load_table(call.user, name, body, call.outcome)
    if body.mode != "append":
        await call.context.services.witnesses.publish()
    await call.context.services.catalog.announce_load(table)
    return table


@router.route("GET", "/v1/tables/{name}/loads")
async def list_loads(call: Call, name: str) -> list[LoadInfo]:
    """List the recent loads of a table that have not been undone, newest first."""
    return await call.context.tables.upkeep.list_loads(name)


@router.route("DELETE", "/v1/tables/{name}/loads/{load_id}", roles=("admin",))
async def undo_load(
    call: Call, name: str, load_id: str, expected_snapshot_id: Name | None = None
) -> TableChange:
    """Atomically remove the rows of an append, or restore the contents that a load replaced."""
    change = await call.context.tables.upkeep.undo_load(
        call.user, name, load_id, expected_snapshot_id, call.outcome
    )
    await call.context.services.witnesses.publish()
    await call.context.services.catalog.announce_change()
    return change


@router.route("POST", "/v1/tables/{name}/columns", roles=("admin",))
async def add_column(call: Call, name: str, body: ColumnRequest) -> TableInfo:
    """Add a column that is NULL in the existing rows."""
    table = await call.context.tables.upkeep.add_column(call.user, name, body, call.outcome)
    await call.context.services.catalog.announce_change()
    return table


@router.route("POST", "/v1/tables/{name}/deletions", roles=("admin",))
async def delete_rows(call: Call, name: str, body: DeletionRequest) -> TableChange:
    """Atomically delete the rows for which the SQL condition `where` is true.

    With `purge`, also delete the table's old parts and saved steps, and list the stored results
    that may hold the rows. Runs that have pinned those parts are stopped and refused.
    """
    change, catalog_version = await call.context.tables.upkeep.delete_rows(
        call.user, name, body, call.outcome
    )
    await call.context.services.witnesses.publish()  # A rollback would bring the rows back.
    if not body.purge:
        return change
    purge = await complete_purge(call.context, catalog_version)
    return replace(purge, removed_row_count=change.removed_row_count)


@router.route("DELETE", "/v1/tables/{name}", roles=("admin",))
async def drop_table(call: Call, name: str, snapshot_id: str) -> None:
    """Remove a table from the catalog, provided that `snapshot_id` is its current snapshot."""
    await call.context.tables.drop_table(
        call.user, name, snapshot_id, call.outcome, is_strict=call.request_id is not None
    )
    await call.context.services.witnesses.publish()
    await call.context.services.catalog.announce_change()


async def iter_body(request: web.Request) -> AsyncIterator[bytes]:
    byte_count = 0
    while not request.content.at_eof():
        try:
            async with asyncio.timeout(_WRITE_TIMEOUT_SECONDS):
                chunk = await request.content.readexactly(_WRITE_BYTES)
        except asyncio.IncompleteReadError as error:
            chunk = error.partial
        except (OSError, web.RequestPayloadError) as error:
            raise UnavailableError(f"the upload broke off after {byte_count} bytes") from error
        byte_count += len(chunk)
        _check_part_size(byte_count)
        yield chunk


def _check_part_size(byte_count: int) -> None:
    if byte_count > PART_BYTES_MAX:
        raise InvalidRequestError(
            f"a part has at most {PART_BYTES_MAX} bytes; `consentry table load` splits larger files"
        )
