"""The contract: as an analyst writes it (draft) and as members sign and approve it."""

from typing import Any, Literal

from msgspec import Struct, field

from consentry.ir.graph import ResultPartitioning
from consentry.ir.plan import ATTACHED_SCHEMA, Column, Parameter, PlanRequest
from consentry.model.encoding import Tagged
from consentry.wire.attachments import AttachedFrame, AttachedRun, Attachment, AttachmentDraft
from consentry.wire.flows import Flows, FragmentFlow, JoinKeyFlow
from consentry.wire.parameter_limits import ParameterLimits
from consentry.wire.tokens import SealedKey

# Version 2 added key flows. Version 3 has no planner version, and no SQL in its flows.
# From 6 on, a contract's format is the lowest protocol version that has all its terms.
CONTRACT_FORMAT_VERSION = 6

# Like `MIN_GROUP_SIZE_PARAMETER`, the escrow binds this to the condition of the same name.
MIN_RESULT_GROUP_SIZE_PARAMETER = "_min_result_group_size"


class Conditions(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    max_result_rows: int | None = None
    min_group_size: int | None = None
    pre: tuple[str, ...] = ()  # CEL, evaluated at each owner
    post: tuple[str, ...] = ()  # SQL over the relation `result`
    strict_groups: bool = False  # Without effect. Documents of releases up to 0.5.0 have it
    # A size for the subjects of the tables that a `GroupGuard` does not list: a non-owner's, or
    # one that an officer added under release 0.6.0. Only a node sets it.
    min_result_group_size: int = 1

    @property
    def allows_single_values(self) -> bool:
        return (self.min_group_size or 1) <= 1

    def merge(self, other: "Conditions") -> "Conditions":
        """Return the strictest combination of both."""
        row_limits = [n for n in (self.max_result_rows, other.max_result_rows) if n is not None]
        group_sizes = [n for n in (self.min_group_size, other.min_group_size) if n is not None]
        return Conditions(
            min(row_limits, default=None),
            max(group_sizes, default=None),
            tuple(dict.fromkeys(self.pre + other.pre)),
            tuple(dict.fromkeys(self.post + other.post)),
            self.strict_groups or other.strict_groups,
            max(self.min_result_group_size, other.min_result_group_size),
        )

    def implies(self, other: "Conditions") -> bool:
        """Return whether every result that meets these output conditions also meets `other`."""
        merged = self.merge(other)
        return (
            merged.max_result_rows == self.max_result_rows
            and merged.min_group_size == self.min_group_size
            and merged.strict_groups == self.strict_groups
            and merged.min_result_group_size == self.min_result_group_size
            and set(other.post) <= set(self.post)
        )


class GroupSizeWaiver(Struct, frozen=True):
    """A member's `min_group_size` that is not enforced, because the query is not in a safe form."""

    min_group_size: int
    tables: tuple[str, ...]  # Those with a table limit. Empty if only a rule or template has one
    reason: str  # Completes "The query is not in a safe form, because ..."

    def is_within(self, other: "GroupSizeWaiver | None") -> bool:
        """Return whether whoever gave `other` has seen every limit that this waiver lifts."""
        return (
            other is not None
            and self.min_group_size <= other.min_group_size
            and set(self.tables) <= set(other.tables)
        )


class Function(Struct, frozen=True, forbid_unknown_fields=True):
    """A Python contract function, pinned by the source of its module."""

    name: str
    source: str


class ReuseDraft(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    save: tuple[str, ...]
    retention: str | None = None  # Default: `valid_for`
    purposes: tuple[str, ...] = ()
    recipients: tuple[str, ...] = ()


class DeliveryTerms(Struct, frozen=True, forbid_unknown_fields=True):
    partition_by: str  # A result column. Each row goes only to the member that it names


class ScheduleDraft(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    every: str
    window: str | None = None  # Default: `every`
    start: Any = None  # A time, by default in UTC. Default: the submission


class ContractDraft(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The document that an analyst submits."""

    purpose: str
    owners: tuple[str, ...]
    title: str = ""
    case_reference: str | None = None
    legal_basis: str | None = None
    recipients: tuple[str, ...] = ()  # "bank_01" (its analysts) or "bank_01/<user>"
    escrows: tuple[str, ...] = ()
    approvers: tuple[str, ...] = ()  # In addition to the owners and the requester's member
    valid_for: str = "24h"
    max_runs: int | None = None  # Default: 1, or `count_default_runs` of a standing contract
    max_staleness: str | Literal[0] = "0"
    schedule: ScheduleDraft | None = None
    parameters: dict[str, Any] = {}
    run_parameters: dict[str, ParameterLimits] = {}  # What a run may choose instead
    sql: str | None = None
    function: Function | None = None
    inputs: dict[str, str] = {}  # Named SELECT statements that `function` may read
    conditions: Conditions = Conditions()
    reuse: ReuseDraft | None = None
    share_join_keys: tuple[str, ...] = ()  # `[owner.]table.column`
    omit_small_groups: bool = False  # Groups below `min_group_size` then do not refuse the run
    retain_inputs: bool = True  # If false, the run adds nothing to an escrow's retained inputs
    deliver: DeliveryTerms | None = None
    attachments: dict[str, AttachmentDraft] = {}
    tokenize: tuple[str, ...] = ()  # `table.column`, besides those that policies require


class ReuseTerms(Struct, frozen=True):
    retention_seconds: float
    purposes: tuple[str, ...]
    recipients: tuple[str, ...]

    def admits(self, contract: "Contract") -> bool:
        return contract.purpose in self.purposes and all(
            is_recipient(recipient, self.recipients) for recipient in contract.recipients
        )


class Schedule(Struct, frozen=True):
    """Windows end at the multiples of `every_seconds` after `start`, or else after `created_at`."""

    every_seconds: int
    window_seconds: int
    start: float | None


class StandingTerms(Struct, frozen=True):
    schedule: Schedule | None
    run_parameters: dict[str, ParameterLimits]


class Parent(Struct, frozen=True):
    """Names a child's standing contract, with those terms of it that the child replaces."""

    contract_id: str
    max_runs: int
    created_at: float
    expires_at: float
    is_scheduled: bool  # If false, an analyst has started the run


class Contract(Tagged, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """The canonical document. Its id is the SHA-256 of its signed encoding."""

    tag = "Contract"
    format_version: int
    title: str
    purpose: str
    case_reference: str | None = None
    legal_basis: str | None = None
    requester: str  # Member
    requester_user: str
    owners: tuple[str, ...]
    approvers: tuple[str, ...]  # Includes the owners and `requester`
    recipients: tuple[str, ...]
    escrows: tuple[str, ...]
    computation: PlanRequest
    # By owner: identifies all columns of its tables in the catalog that `computation` is based on
    schema_digests: dict[str, str] = field(default_factory=dict)
    # By approver that has been held: the nonce of its latest hold. Its next hold voids the contract
    hold_nonces: dict[str, str] = field(default_factory=dict)
    function: Function | None = None
    parameters: tuple[Parameter, ...] = ()
    # The approved upper bound. `consent.plans` derives what a run executes.
    flows: Flows = field(name="plan")
    conditions: Conditions = Conditions()
    reuse: ReuseTerms | None = None
    retain_inputs: bool = True
    max_staleness_seconds: float | None = None  # Owners may pin snapshots that were current since
    max_runs: int
    created_at: float
    expires_at: float
    nonce: str
    has_default_escrows: bool = False  # The draft named none, so a copy chooses them again.
    deliver: DeliveryTerms | None = None
    attachments: tuple[Attachment, ...] = ()
    # A standing contract never runs. Each of its runs has a child contract, with the same terms.
    standing: StandingTerms | None = None
    parent: Parent | None = None
    token_key: SealedKey | None = None  # With it, the signed `parameters` may be tokens

    @property
    def is_parent(self) -> bool:
        return self.standing is not None and self.parent is None

    @property
    def schedule(self) -> Schedule | None:
        return self.standing.schedule if self.standing else None

    @property
    def has_retired_fields(self) -> bool:
        return self.format_version < 3

    @property
    def recipient_members(self) -> list[str]:
        return list(dict.fromkeys(recipient.partition("/")[0] for recipient in self.recipients))

    @property
    def partitioning(self) -> ResultPartitioning | None:
        if self.deliver is None:
            return None
        return ResultPartitioning(self.deliver.partition_by, tuple(self.recipient_members))

    @property
    def hides_rows_from_requester(self) -> bool:
        """Whether a condition can test result rows that the requester's member does not receive."""
        return self.deliver is not None or self.requester not in self.recipient_members

    @property
    def attached_frames(self) -> list[AttachedFrame]:
        return [item for item in self.attachments if isinstance(item, AttachedFrame)]

    @property
    def attached_runs(self) -> list[AttachedRun]:
        return [item for item in self.attachments if isinstance(item, AttachedRun)]

    @property
    def attached_origin_ids(self) -> list[str]:
        return list(dict.fromkeys(key for run in self.attached_runs for key in run.origin_ids))

    @property
    def senders(self) -> tuple[str, ...]:
        """The members that release rows: the owners, and the requester of an attached frame."""
        if self.requester in self.owners or not self.attached_frames:
            return self.owners
        return (*self.owners, self.requester)

    def get_attached_columns(self, name: str) -> tuple[Column, ...]:
        tables = self.computation.tables
        return next(t.columns for t in tables if (t.owner, t.table) == (ATTACHED_SCHEMA, name))

    def get_fragments(self, member: str) -> list[FragmentFlow]:
        """Return what may leave `member`: nothing unless it is an owner."""
        return self.flows.get_fragments(member) if member in self.owners else []

    def get_tables(self, member: str) -> list[str]:
        return sorted({fragment.table for fragment in self.get_fragments(member)})

    def get_key_flows(self, member: str) -> list[JoinKeyFlow]:
        """Return the flows whose keys include values of `member`."""
        names = {fragment.name for fragment in self.get_fragments(member)}
        if member == self.requester:
            names.update(f.name for f in self.flows.fragments if f.owner == ATTACHED_SCHEMA)
        return [flow for flow in self.flows.key_flows if flow.source_fragment in names]

    def get_source_name(self, flow: JoinKeyFlow) -> str:
        """Return the table of the keys of `flow`, as SQL names it."""
        source = self.flows.get_fragment(flow.source_fragment)
        return f"{source.owner or 'alliance'}.{source.table}"

    def get_key_receivers(self, *flows: JoinKeyFlow) -> list[str]:
        """Return the owners to which the escrow sends the keys of any of `flows`."""
        owners = {self.flows.get_fragment(flow.target_fragment).owner for flow in flows}
        return [owner for owner in self.owners if owner in owners or None in owners]


def is_recipient(recipient: str, recipients: tuple[str, ...]) -> bool:
    """Return whether `recipients` includes `recipient`, a member or a `<member>/<user>` name."""
    return recipient in recipients or recipient.partition("/")[0] in recipients
