"""Routes for the hold that follows a restore or a rollback."""

from consentry.node.api.routing import Call, Router
from consentry.wire.holds import EndHoldRequest, HoldStatus

router = Router()


@router.route("GET", "/v1/hold")
async def get_hold(call: Call) -> HoldStatus:
    """Return whether this member is on hold, during which it grants and releases nothing."""
    return await call.context.services.hold.get_status()


@router.route("POST", "/v1/hold/end", roles=("officer",))
async def end_hold(call: Call, body: EndHoldRequest) -> HoldStatus:
    """Confirm that the policy is current and that every lost revocation has been repeated.

    The hold ends once the policy's `required_officers` have confirmed the same policy version.
    Contracts from before the hold stay void.
    """
    return await call.context.services.hold.end_hold(call.user, body, call.outcome)
