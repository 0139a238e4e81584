"""Asks the approvers what they would decide and require, without proposing the contract."""

from functools import reduce

from msgspec.structs import replace

from consentry.consent.contracts import SignedContract
from consentry.consent.messages import DecisionPreview, PreviewDecision
from consentry.consent.resources.peers import PeerResources
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.protocol.constraints import find_unreviewed_conditions, list_observers
from consentry.runtime.tasks import gather_or_cancel
from consentry.transport.hedging import call_member
from consentry.wire.contract import Conditions
from consentry.wire.views import ExpectedDecision

PREVIEW_TIMEOUT_SECONDS = 3.0


async def preview_approvers(
    resources: PeerResources, entry: SignedContract, own: DecisionPreview
) -> list[DecisionPreview]:
    """Return the preview of each approver. `own` is that of the requester's member."""
    member = resources.member

    async def preview_approver(approver: str) -> DecisionPreview:
        if approver == member:
            return own
        # Parameters can name suspects, so only a contract that this member allows may leave it.
        if own.decision.action != "approve":
            message = f"not asked until {member} approves the contract"
            return DecisionPreview(ExpectedDecision(approver, "unknown", message))
        return await preview_decision(resources, entry, approver)

    return await gather_or_cancel(map(preview_approver, entry.contract.approvers))


async def preview_unreviewed_conditions(
    resources: PeerResources, entry: SignedContract
) -> Conditions:
    """Return what the contract's conditions must add to pass `check_observer_conditions`."""
    contract, member = entry.contract, resources.member
    if not (observers := list_observers(contract)):
        return Conditions()
    own = await preview_decision(resources, entry, member)
    if observers == [member] and not find_unreviewed_conditions(
        contract, {member: own.conditions or Conditions()}
    ):
        return Conditions()
    previews = zip(contract.approvers, await preview_approvers(resources, entry, own), strict=True)
    added = {name: item.conditions for name, item in previews if item.conditions is not None}
    unreviewed = find_unreviewed_conditions(contract, added).values()
    conditions = reduce(Conditions.merge, unreviewed, Conditions())
    if len(added) < len(contract.approvers):
        # A contract's size covers more tables than a policy's, which a silent approver may share.
        return replace(conditions, min_group_size=None)
    return conditions


async def preview_decision(
    resources: PeerResources, entry: SignedContract, approver: str
) -> DecisionPreview:
    try:
        return await call_member(
            resources.transport,
            approver,
            PreviewDecision(entry.signed),
            timeout_seconds=PREVIEW_TIMEOUT_SECONDS,
        )
    except UnavailableError:
        return DecisionPreview(ExpectedDecision(approver, "unknown", f"{approver} did not answer"))
    except ConsentryError as error:
        return DecisionPreview(ExpectedDecision(approver, "reject", str(error)))
