"""Routes for the roster and for the end of a recovery wait."""

from msgspec.structs import replace

from consentry.model.membership import LostNodes, RecoveryOverride, RosterChange, RosterView
from consentry.node.api.routing import Call, Router
from consentry.node.excluded_nodes import check_no_excluded_node

router = Router()


@router.route("GET", "/v1/roster")
async def get_roster(call: Call) -> RosterView:
    """Return the members that this member recognizes."""
    return await call.context.roster_store.get_roster()


@router.route("POST", "/v1/roster", roles=("admin",))
async def change_roster(call: Call, body: RosterChange) -> RosterView:
    """Add, update or remove members. The change is audited and needs no restart."""
    roster = await call.context.roster_store.apply_change(call.user, body, call.outcome)
    if not body.remove:
        return roster
    permits = await call.context.services.removals.close_permits(roster.version, body.remove)
    return replace(roster, unconfirmed_permits=permits)


@router.route("POST", "/v1/recovery", roles=("admin",), needs_ledger=False, decides_outcome=False)
async def end_recovery_wait(call: Call, body: RecoveryOverride) -> None:
    """Finish recovery without the unreachable nodes, void all approvals, and start a hold."""
    await check_no_excluded_node(call.context)
    await call.context.ledger.end_recovery_wait(call.user.name, body.reason)


@router.route(
    "POST", "/v1/recovery/lost-nodes", roles=("admin",), needs_ledger=False, decides_outcome=False
)
async def declare_nodes_lost(call: Call, body: LostNodes) -> None:
    """Finish recovery as if the given nodes had blank disks. All other nodes must answer."""
    await call.context.ledger.declare_nodes_lost(body.indexes, call.user.name, body.reason)
