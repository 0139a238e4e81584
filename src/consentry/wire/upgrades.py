"""The state of a member's upgrade, as operators see it."""

from typing import Annotated

from msgspec import Meta, Struct

from consentry.wire.versions import VersionRange

FINALIZE_STEP = "Run `consentry upgrade finalize`."


class NodeRelease(Struct, frozen=True):
    """`release` and `versions` are None if the node does not answer, or is recovering."""

    node: str
    release: str | None = None
    versions: VersionRange | None = None


class UpgradeStatus(Struct, frozen=True, kw_only=True):
    active_version: int
    target_version: int  # The highest that any node supports
    can_finalize: bool
    can_roll_back: bool  # Whether an upgrade is in progress whose finalization has not begun
    next_step: str  # Empty if there is nothing to do
    nodes: tuple[NodeRelease, ...]


class FinalizeRequest(Struct, frozen=True, forbid_unknown_fields=True):
    # Explicit, so that a delayed request cannot finalize a later upgrade
    version: Annotated[int, Meta(ge=1, lt=1 << 16)]
