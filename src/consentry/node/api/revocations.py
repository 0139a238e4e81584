"""Routes for revoking and reinstating scopes, and for what escrows still hold."""

from consentry.model.membership import AbandonRequest, UnconfirmedPermit
from consentry.node.api.contract_ids import resolve_contract_id
from consentry.node.api.routing import Call, Limit, Router, create_page, parse_cursor
from consentry.wire.api import Name, Page, ReinstateRequest, RevokeRequest
from consentry.wire.consent import Scope, ScopeKind
from consentry.wire.views import Holding, RevocationPreview, RevocationStatus

router = Router()


@router.route("POST", "/v1/revocations", is_rate_limited=False)
async def revoke_scope(call: Call, body: RevokeRequest) -> RevocationStatus:
    """Revoke this member's approvals in a scope.

    Succeeds only once the revocation is acknowledged. After `wait_seconds` it fails with the code
    `revocation_pending`; the revocation continues, and the same request waits again. A scope that
    matches no contract, rule or template fails with `not_found`, unless `in_advance` is true.
    """
    scope = await _create_scope(call, body.kind, body.name)
    return await call.context.services.revocations.revoke(
        call.user,
        scope,
        body.reason,
        body.wait_seconds,
        body.idempotency_key or call.request_id,
        is_in_advance=body.in_advance,
        outcome=call.outcome,
    )


@router.route("GET", "/v1/revocations", is_long_read=True)
async def list_revocations(call: Call) -> list[RevocationStatus]:
    """List this member's revocations."""
    return await call.context.services.revocations.list_revocations(call.user)


@router.route("GET", "/v1/revocations/status")
async def get_revocation(call: Call, kind: ScopeKind, name: Name) -> RevocationStatus:
    """Return the state of a scope's latest revocation, and whom it waits for."""
    scope = await _create_scope(call, kind, name)
    return await call.context.services.revocations.get_status(call.user, scope)


@router.route("GET", "/v1/revocations/preview", is_long_read=True)
async def preview_revocation(call: Call, kind: ScopeKind, name: Name) -> RevocationPreview:
    """Return what a revocation of the scope would stop now."""
    scope = await _create_scope(call, kind, name)
    return await call.context.services.revocations.preview(call.user, scope)


@router.route("POST", "/v1/reinstatements")
async def reinstate_scope(call: Call, body: ReinstateRequest) -> RevocationStatus:
    """Allow new approvals in a revoked scope. Earlier approvals stay revoked."""
    return await call.context.services.revocations.reinstate(
        call.user, Scope(body.kind, body.name), body.generation, call.outcome
    )


@router.route("GET", "/v1/abandonable-permits")
async def list_abandonable_permits(call: Call) -> list[UnconfirmedPermit]:
    """List the open permits of deliveries to members that were removed from the roster."""
    return await call.context.services.removals.list_abandonable_permits(call.user)


@router.route("POST", "/v1/abandonments")
async def abandon_permits(call: Call, body: AbandonRequest) -> list[UnconfirmedPermit]:
    """Stop waiting for the named deliveries to removed members. Each is audited.

    Their recipients may still receive the results after a revocation is acknowledged.
    """
    return await call.context.services.removals.abandon_permits(call.user, body, call.outcome)


async def _create_scope(call: Call, kind: ScopeKind, name: str) -> Scope:
    return Scope(kind, await resolve_contract_id(call, name) if kind == "contract" else name)


@router.route("GET", "/v1/holdings")
async def list_holdings(call: Call, cursor: str | None = None, limit: Limit = 100) -> Page[Holding]:
    """List the results and saved steps that escrows store of this member's data.

    The latest expiry comes first. `unavailable_members` lists the escrows that did not answer.
    """
    holdings = call.context.services.holdings
    items, unavailable = await holdings.list_holdings(call.user, parse_cursor(cursor), limit)
    return create_page(items, limit, lambda holding: holding.position, unavailable)
