"""Routes for the upgrade of a member to the next protocol version."""

from consentry.node.api.routing import Call, Router
from consentry.wire.upgrades import FinalizeRequest, UpgradeStatus

router = Router()


@router.route("GET", "/v1/upgrade")
async def get_upgrade_status(call: Call) -> UpgradeStatus:
    """Return the member's active version, each node's release, and the operator's next step."""
    return await call.context.upgrades.get_status()


@router.route("POST", "/v1/upgrade/finalize", roles=("admin",))
async def finalize_upgrade(call: Call, body: FinalizeRequest) -> UpgradeStatus:
    """Make `version` active, after which no node can return to a release that lacks it.

    Every node must answer and support `version`. The request is audited, and can be repeated.
    """
    status = await call.context.upgrades.finalize_upgrade(call.user, body.version, call.outcome)
    await call.context.services.catalog.announce_change()
    return status
