"""Routes for the schedules of standing contracts."""

from consentry.node.api.contract_ids import resolve_contract_id
from consentry.node.api.routing import Call, Limit, Router, create_page, parse_cursor
from consentry.wire.api import Page
from consentry.wire.views import ScheduleInfo

router = Router()


@router.route("GET", "/v1/schedules")
async def list_schedules(
    call: Call, cursor: str | None = None, limit: Limit = 100
) -> Page[ScheduleInfo]:
    """List an analyst's schedules, or for an officer or auditor the member's, newest first."""
    schedules = call.context.services.schedules
    items = await schedules.list_schedules(call.user, parse_cursor(cursor), limit)
    return create_page(items, limit, lambda item: (item.created_at, item.contract_id))


@router.route("POST", "/v1/schedules/{contract_id}/stop")
async def stop_schedule(call: Call, contract_id: str) -> ScheduleInfo:
    """Fire no further window. Runs of windows that have ended continue."""
    contract_id = await resolve_contract_id(call, contract_id)
    return await call.context.services.schedules.stop_schedule(call.user, contract_id, call.outcome)
