"""Decides when a permit is closed (P2): its attempt can release and deliver nothing more.

Every item of evidence is a fact that stays true. Elapsed time and a peer's silence are none (P5).
"""

from contextlib import suppress
from dataclasses import dataclass, field
from enum import StrEnum, auto

from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import NodeId
from consentry.protocol.issuing import check_holder
from consentry.wire.consent import Attempt, DeliveryEnd, FenceReceipt
from consentry.wire.contract import Contract
from consentry.wire.records import ClosureRoute
from consentry.wire.signing import Signed, Signer, UnusableKeyError


class Evidence(StrEnum):
    # The holder has reset every connection of the attempt, or does not know the attempt.
    # A gateway reports this only once the lease of its client has ended.
    HOLDER_STOPPED = auto()
    # Every owner other than the escrow has fenced the attempt, and each of their senders stopped.
    OWNERS_STOPPED = auto()
    # By the contract, the escrow is no owner and sends no join keys.
    ESCROW_ONLY_RECEIVES = auto()
    # A majority of the escrow's nodes stores the fence, so it starts no release.
    ESCROW_FENCED = auto()
    # Also, each of its senders has stopped and has discarded its unsent bytes.
    ESCROW_STOPPED = auto()
    # The escrow's fence found that no release had started.
    NOTHING_RELEASED = auto()
    # The client has reported to the gateway's member that it accepts no more bytes.
    CLIENT_CONFIRMED = auto()
    # An administrator of the issuer has removed the escrow from the roster.
    ESCROW_REMOVED = auto()
    # An officer of the issuer has accepted that a removed member may relay what it has received.
    GATEWAY_ABANDONED = auto()
    # Like `OWNERS_STOPPED`, except for the owners that were removed from the roster.
    REMAINING_OWNERS_STOPPED = auto()


_E = Evidence
# By attempt kind. All the evidence of any one row closes a permit.
CLOSING_RULES: dict[str, tuple[tuple[ClosureRoute, set[Evidence]], ...]] = {
    "execution": (
        # The holder is one end of every stream, so a sender that wakes has nothing to write to.
        ("holder", {_E.HOLDER_STOPPED}),
        # No sender is left.
        ("fence", {_E.OWNERS_STOPPED, _E.ESCROW_ONLY_RECEIVES}),
        ("fence", {_E.OWNERS_STOPPED, _E.ESCROW_STOPPED}),
        ("removal", {_E.REMAINING_OWNERS_STOPPED, _E.ESCROW_ONLY_RECEIVES}),
        ("removal", {_E.REMAINING_OWNERS_STOPPED, _E.ESCROW_STOPPED}),
        ("removal", {_E.REMAINING_OWNERS_STOPPED, _E.ESCROW_REMOVED}),
    ),
    "delivery": (
        # A gateway is not trusted to stop asking, so each row needs the escrow. For a sender that
        # does not answer, the gateway's reset of their connection stands in.
        ("holder", {_E.ESCROW_FENCED, _E.HOLDER_STOPPED}),
        # The gateway has no byte of the result, or has no client to relay it to.
        ("fence", {_E.ESCROW_STOPPED, _E.NOTHING_RELEASED}),
        ("receipt", {_E.ESCROW_STOPPED, _E.CLIENT_CONFIRMED}),
        # A removed escrow that does not answer is assumed to be gone. The other end must confirm.
        ("removal", {_E.ESCROW_REMOVED, _E.HOLDER_STOPPED}),
        ("removal", {_E.ESCROW_REMOVED, _E.CLIENT_CONFIRMED}),
        # The removal of a gateway's member is no evidence, since a partition may hide a download.
        ("abandonment", {_E.ESCROW_STOPPED, _E.GATEWAY_ABANDONED}),
        ("abandonment", {_E.ESCROW_REMOVED, _E.GATEWAY_ABANDONED}),
    ),
}


def find_route(kind: str, evidence: set[Evidence]) -> ClosureRoute | None:
    """Return the route by which `evidence` closes a permit of an attempt of `kind`, if any."""
    for route, required in CLOSING_RULES[kind]:
        if required <= evidence:
            return route
    return None


def get_return_evidence(
    signer: Signer, caller: NodeId, attempt: Attempt, delivery_end: Signed | None
) -> set[Evidence]:
    """Return what it proves that `caller` returns a permit. Each member speaks only for itself."""
    if attempt.kind == "execution":
        check_holder(caller, attempt)
        return {Evidence.HOLDER_STOPPED}
    if caller.member != attempt.escrow:
        raise PermissionDeniedError(f"only {attempt.escrow} returns this delivery permit")
    if delivery_end is not None and delivery_end.member == attempt.holder.member:
        with suppress(PermissionDeniedError, UnusableKeyError):  # Forged, or its key has ended
            if signer.verify(delivery_end, DeliveryEnd).attempt_id == attempt.attempt_id:
                return {Evidence.HOLDER_STOPPED, Evidence.ESCROW_FENCED}
    return {Evidence.ESCROW_FENCED}


@dataclass(slots=True, eq=False)
class Closing:
    """The evidence about one attempt that an issuer has collected so far."""

    attempt: Attempt
    evidence: set[Evidence] = field(default_factory=set)
    # The owners that `OWNERS_STOPPED` still needs. None until the contract is known.
    unstopped_owners: set[str] | None = None
    removed_owners: set[str] = field(default_factory=set)

    def set_contract(self, contract: Contract) -> list[str]:
        """Return the members that may send under the execution attempt."""
        escrow = self.attempt.escrow
        owners = [owner for owner in contract.senders if owner != escrow]
        self.unstopped_owners = set(owners)
        self._add_owner_evidence(self.unstopped_owners)
        if escrow in contract.senders or contract.flows.key_flows:
            return [*owners, escrow]
        self.evidence.add(Evidence.ESCROW_ONLY_RECEIVES)
        return owners

    def add_fence_receipt(self, member: str, receipt: FenceReceipt) -> None:
        is_stopped = not receipt.open_senders
        if member == self.attempt.escrow:
            self.evidence.add(Evidence.ESCROW_FENCED)
            if is_stopped:
                self.evidence.add(Evidence.ESCROW_STOPPED)
            if not receipt.released:
                self.evidence.add(Evidence.NOTHING_RELEASED)
        elif is_stopped and self.unstopped_owners is not None:
            self.unstopped_owners.discard(member)
            self._add_owner_evidence(self.unstopped_owners)

    def add_removal(self, member: str) -> None:
        """`member` is the escrow, or an owner that `set_contract` has returned."""
        if member == self.attempt.escrow:
            self.evidence.add(Evidence.ESCROW_REMOVED)
        elif self.unstopped_owners is not None:
            self.removed_owners.add(member)
            self._add_owner_evidence(self.unstopped_owners)

    def has_stopped(self, member: str) -> bool:
        """Return whether a further fence receipt of `member` would add nothing."""
        if member == self.attempt.escrow:
            return not self.evidence.isdisjoint({Evidence.ESCROW_STOPPED, Evidence.ESCROW_REMOVED})
        owners = self.unstopped_owners
        return member in self.removed_owners or (owners is not None and member not in owners)

    def _add_owner_evidence(self, unstopped_owners: set[str]) -> None:
        if not unstopped_owners:
            self.evidence.add(Evidence.OWNERS_STOPPED)
        if unstopped_owners <= self.removed_owners:
            self.evidence.add(Evidence.REMAINING_OWNERS_STOPPED)
