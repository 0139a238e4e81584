"""Routes for what the member stores as an escrow."""

from consentry.escrow.store.hosted_index import get_position
from consentry.node.api.routing import Call, Limit, Router, create_page, parse_cursor
from consentry.wire.api import Name, Page
from consentry.wire.operations import EvictionRequest, HostedObject

router = Router()


@router.route("GET", "/v1/hosted", roles=("admin", "officer", "auditor"))
async def list_hosted_objects(
    call: Call, requester: Name | None = None, cursor: str | None = None, limit: Limit = 100
) -> Page[HostedObject]:
    """List the results, saved steps and retained inputs that this member stores, largest first.

    `requester` is a member, or `<member>/<user>`.
    """
    objects = await call.context.services.hosted.list_objects(
        requester, parse_cursor(cursor), limit
    )
    return create_page(objects, limit, get_position)


@router.route("POST", "/v1/hosted/evict", roles=("admin", "officer"))
async def evict_hosted_objects(call: Call, body: EvictionRequest) -> list[HostedObject]:
    """Delete objects and return them. A fetch of such a result is refused as `result_evicted`."""
    return await call.context.services.hosted.evict_objects(call.user, body, call.outcome)
