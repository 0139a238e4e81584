"""Consent documents: approvals, attempts, permits and receipts."""

from datetime import datetime
from typing import Literal

from msgspec import Struct, field

from consentry.model.encoding import Tagged, compute_digest
from consentry.model.identity import NodeId
from consentry.wire.contract import Conditions
from consentry.wire.origins import get_origin_id as get_origin_id
from consentry.wire.retention import RetentionTerm

ScopeKind = Literal["contract", "table", "purpose", "counterparty", "escrow", "rule", "retention"]
MEMBER_SCOPE_KINDS: tuple[ScopeKind, ...] = ("counterparty", "escrow")

# owner -> table -> snapshot id
Snapshots = dict[str, dict[str, str]]


class Scope(Struct, frozen=True, order=True, array_like=True):
    """The unit of revocation."""

    kind: ScopeKind
    name: str

    def __str__(self) -> str:
        return f"{self.kind} {self.name}"

    def fold_case(self) -> "Scope":
        """Return the scope that is recorded for this one. A purpose matches in any letter case."""
        return Scope(self.kind, self.name.lower()) if self.kind == "purpose" else self


class Approval(Tagged, frozen=True):
    """The signed yes of one approver for one run, with the snapshots that it pinned."""

    tag = "Approval"
    contract_id: str
    run_id: str
    slot: int
    snapshots: dict[str, str]
    escrows: tuple[str, ...]  # The contract's escrows that this approver accepts
    retention: tuple[RetentionTerm, ...] = ()  # What those escrows may keep of its releases
    complete_through: dict[str, datetime] = field(default_factory=dict)  # As in `SlotRecord`


class PartitionScheme(Struct, frozen=True):
    """Only in the stored attempts of releases up to 0.3.0, whose ids cover it."""

    plan_id: str
    measures_groups: bool
    count: int


class Partition(Struct, frozen=True):
    scheme: PartitionScheme
    index: int

    def __str__(self) -> str:
        return f"{self.index + 1} of {self.scheme.count}"


class Attempt(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """The fields that all permits of one attempt share. Permits name them by `attempt_id`.

    Decoding drops no field, and the field order is fixed, so the id covers all that was received.
    """

    kind: Literal["execution", "delivery"]
    contract_id: str
    run_id: str
    slot: int  # The run's index under the run limit
    holder: NodeId
    boot_id: str
    nonce: str
    escrow: str
    origin_ids: tuple[str, ...] = ()  # See `get_origin_id`
    snapshots: Snapshots = {}  # Execution only
    partition: Partition | None = None  # See `PartitionScheme`
    result_id: str | None = None  # Delivery only
    fetch_id: str | None = None  # Delivery only: names the client's connection
    recipient: str | None = None  # Delivery only: "<member>/<user>"
    proxy: str | None = None  # Delivery only: the address of the gateway's trusted proxy

    @property
    def attempt_id(self) -> str:
        return compute_digest(self)


class Permit(Tagged, frozen=True, omit_defaults=True):
    """A signed grant for one attempt. Its issuer closes it before acknowledging a revocation."""

    tag = "Permit"
    attempt_id: str
    variant: str  # Distinguishes the issuer's records of one attempt that guard different scopes
    conditions: Conditions = Conditions()
    origin_ids: tuple[str, ...] = ()  # The attempt's origins that the issuer resolved and guarded
    # The issuer's pin, if an execution attempt names no snapshots
    snapshots: dict[str, str] = field(default_factory=dict)
    epoch: int = 0  # Of the issuer's latest hold. Its next hold voids the permit
    plan_id: str = ""  # Execution only: names the plan that the issuer derived from the contract
    has_column_limits: bool = False  # Execution only: the issuer limits a table that is read
    retention: tuple[RetentionTerm, ...] = ()  # Execution only: its terms with this escrow
    is_provisional: bool = False  # Execution only: the issuer has yet to check its preconditions


class DeliveryEnd(Tagged, frozen=True):
    """A gateway's signed statement that it relays nothing more under a delivery attempt."""

    tag = "DeliveryEnd"
    attempt_id: str


class FenceReceipt(Struct, frozen=True):
    """A member's statement that it will start no release for the attempt."""

    attempt_id: str
    released: bool  # Whether a release may have started before the fence
    open_senders: tuple[NodeId, ...]  # Senders that have not confirmed that they stopped


class DeletionReceipt(Tagged, frozen=True):
    """An escrow's statement that it deleted what it stored under or derived from a contract."""

    tag = "DeletionReceipt"
    contract_id: str
    object_ids: tuple[str, ...]
    time: float


def get_permitted_snapshots(attempt: Attempt, owner: str, permit: Permit) -> dict[str, str]:
    """Return the snapshot id, by table, that `owner` has signed for with `permit`."""
    return attempt.snapshots.get(owner) or permit.snapshots
