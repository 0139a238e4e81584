"""The hold of a member that may have forgotten revocations, as its ledger and API present it."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from consentry.model.identity import NodeId

HoldCause = Literal["forced_recovery", "rollback"]


class HoldId(Struct, frozen=True, order=True, array_like=True):
    """The default stands for a member that has never been held."""

    # Unix milliseconds, and above that of every earlier hold that is known
    epoch: Annotated[int, Meta(ge=0, lt=10**16)] = 0
    # Random, so that only a contract that was drafted after the hold can name it
    nonce: Annotated[str, Meta(max_length=64)] = ""


class HoldRecord(Struct, frozen=True):
    """The value of `hold/<epoch>/<nonce>`."""

    hold_id: HoldId
    cause: HoldCause
    description: str
    missing_nodes: tuple[NodeId, ...] = ()  # Those that an operator has declared lost

    @property
    def epoch(self) -> int:
        return self.hold_id.epoch


class HoldStatus(Struct, frozen=True, kw_only=True):
    """The member's latest hold. `hold_id` is null if there has never been one."""

    is_held: bool
    policy_version: int
    required_officers: int
    hold_id: int | None = None
    cause: HoldCause | None = None
    description: str = ""
    started_at: float | None = None
    ended_at: float | None = None
    confirmed_by: tuple[str, ...] = ()  # The officers who have confirmed `policy_version`
    waiting_for: tuple[str, ...] = ()  # Revocations are acknowledged once these have answered
    restored_revocations: tuple[str, ...] = ()  # Scopes that were recorded again from a witness
    unanswered_members: tuple[str, ...] = ()  # They may have witnessed other lost revocations


class EndHoldRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """An officer's statement that this policy version and the revocations are complete."""

    hold_id: int
    policy_version: int
