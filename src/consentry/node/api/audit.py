"""Routes of the audit trail."""

from typing import Annotated, Literal, get_args

from aiohttp import web
from msgspec import Meta

from consentry.consent.audit.filters import check_names, check_period
from consentry.consent.audit.trail import AuditLog
from consentry.model.errors import InvalidRequestError
from consentry.node.api.contract_ids import resolve_contract_id
from consentry.node.api.routing import Call, Limit, Router, create_page, format_cursor, parse_cursor
from consentry.wire.api import Page
from consentry.wire.audit_export import EXPORT_MEDIA_TYPE
from consentry.wire.operations import Usage, UsageField
from consentry.wire.views import AuditRecord

UnixTime = Annotated[float, Meta(ge=0, le=2**40)]

router = Router()


def _create_audit_log(call: Call) -> AuditLog:
    return AuditLog(call.context.environment, call.context.ledger, call.context.signer)


@router.route("GET", "/v1/audit", roles=("auditor", "officer"))
async def list_audit_records(
    call: Call,
    contract_id: str | None = None,
    kind: str | None = None,
    table: str | None = None,
    destination: str | None = None,
    since: UnixTime | None = None,
    until: UnixTime | None = None,
    order: Literal["asc", "desc"] = "asc",
    cursor: str | None = None,
    limit: Limit = 100,
) -> Page[AuditRecord]:
    """List the audit records that match every given filter, ordered by time.

    `destination` is a member, or `<member>/<user>` for the deliveries to one user.
    `contract_id` also matches the revocation of a table or other scope that ended that contract.
    """
    check_period(since, until)
    audit_log, destination = _create_audit_log(call), destination and destination.lower()
    contract_id = contract_id and await resolve_contract_id(call, contract_id)
    listing = call.context.services.listing
    records = await audit_log.list_records(
        call.user,
        contract_id=contract_id,
        revocation_key=contract_id and await listing.find_revocation_key(contract_id),
        kind=kind,
        table=table,
        destination=destination,
        since=since,
        until=until,
        cursor=parse_cursor(cursor),
        limit=limit,
        is_descending=order == "desc",
    )
    if not records and cursor is None:
        await check_names(
            audit_log,
            call.user,
            kind=kind,
            table=table,
            destination=destination,
            table_names=await call.context.tables.list_tables() if table else (),
            member_names=[member.name for member in call.context.environment.roster],
        )
    return create_page(records, limit, lambda record: (record.time, record.key))


@router.route("GET", "/v1/audit/usage", roles=("auditor", "officer"))
async def get_usage(
    call: Call,
    group_by: str = "requester,purpose",
    since: UnixTime | None = None,
    until: UnixTime | None = None,
    cursor: str | None = None,
) -> Page[Usage]:
    """Sum decisions, releases and deliveries. A page covers part of the period: add up all pages.

    `group_by` lists any of requester, user, purpose, table, destination, day and month.
    """
    check_period(since, until)
    known = {name: name for name in get_args(UsageField)}
    names = dict.fromkeys(filter(None, map(str.strip, group_by.split(","))))
    if unknown := [name for name in names if name not in known]:
        raise InvalidRequestError(f"group_by has {unknown[0]!r}; expected {', '.join(known)}")
    items, position = await _create_audit_log(call).read_usage(
        [known[name] for name in names], since, until, parse_cursor(cursor)
    )
    return Page(items, position and format_cursor(position))


@router.route("GET", "/v1/audit/export", roles=("auditor",), response_media_type=EXPORT_MEDIA_TYPE)
async def export_audit_trail(
    call: Call, since: UnixTime | None = None, until: UnixTime | None = None
) -> web.StreamResponse:
    """Stream the audit trail, or one period of it, hash-chained and signed."""
    check_period(since, until)
    chunks = _create_audit_log(call).iter_export(call.user, since, until)
    first_chunk = await anext(chunks)  # An error up to here still becomes an error response
    response = web.StreamResponse(headers={"Content-Type": EXPORT_MEDIA_TYPE})
    await response.prepare(call.request)
    try:
        await response.write(first_chunk)
        async for chunk in chunks:
            await response.write(chunk)
    except Exception:
        # Without the final HTTP chunk, the client sees a failed transfer.
        if call.request.transport is not None:
            call.request.transport.abort()
        raise
    return response
