"""What the HTTPS API returns to users. Times are Unix seconds."""

from datetime import datetime
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from consentry.ir.plan import Column
from consentry.model.errors import ErrorInfo, RefusalReason, RunPendingError
from consentry.wire.attachments import Attachment
from consentry.wire.consent import Scope
from consentry.wire.contract import Conditions, Contract, GroupSizeWaiver

RunState = Literal["pending_approval", "running", "ready", "refused"]
# `hosted`: the member is the contract's escrow and not one of its approvers.
# `withdrawn`: undecided, and each run that waited for it has ended. `suspended`: approved, but the
# current policy refuses it, which becomes final at its next use.
ContractState = Literal[
    "pending", "approved", "rejected", "revoked", "expired", "hosted", "withdrawn", "suspended"
]
ScheduleState = Literal["active", "suspended", "stopped", "refused", "finished"]
PendingField = Literal["requester", "user", "purpose", "template"]
DecisionAction = Literal["approve", "review", "reject"]
# In the order in which a run passes them. `dispatch` is the time between the driver and the escrow,
# including the attempts that gave no result.
Phase = Literal[
    "planning",
    "approval",
    "placement",
    "dispatch",
    "admission_queue",
    "permits",
    "disk_queue",
    "transfer",
    "memory_queue",
    "worker_queue",
    "compute",
    "store",
]
Timings = dict[Phase, Annotated[float, Meta(ge=0, le=1e9)]]  # Seconds
WaitReason = Literal[
    "approval",
    "review",
    "window",
    "complete_through",
    "quota",
    "outage",
    "overload",
    "disk",
    "retry",
    "roster",
    "version",
    "queue",
    "permits",
    "inputs",
    "computation",
]

_WAIT_DESCRIPTIONS: dict[WaitReason, str] = {
    "approval": "approval",
    "review": "an officer's review",
    "window": "the window has not ended",
    "complete_through": "a table is not complete through the end of the window",
    "quota": "the requester is at its quota",
    "outage": "not answering",
    "overload": "overloaded",
    "disk": "too little free disk space",
    "retry": "an attempt failed, and will be repeated",
    "roster": "a roster entry is missing or outdated",
    "version": "runs another protocol version",
    "queue": "queued behind other jobs",
    "permits": "collecting permits",
    "inputs": "receiving inputs",
    "computation": "computing",
}


class RunEvent(Struct, frozen=True):
    time: float
    name: Literal["submitted", "approved", "executing", "ready", "refused"]
    member: str | None = None


ReuseMissReason = Literal[
    "inputs_changed", "query_differs", "expired", "not_permitted", "min_group_size", "unavailable"
]


class ReuseMiss(Struct, frozen=True):
    """Why a run did not read a saved step over its tables."""

    label: str
    reason: ReuseMissReason


class RunInput(Struct, frozen=True):
    """A table that an owner has pinned for a run."""

    owner: str
    table: str
    complete_through: datetime | None  # As its owner declared it for the pinned snapshot


class RunStatus(Struct, frozen=True, kw_only=True):
    run_id: str
    contract_id: str
    child_contract_id: str | None = None  # If `contract_id` is standing: that of this run alone
    title: str
    requester: str  # "<member>/<user>"
    submitted_at: float
    # As in a contract document. It omits a value over 1 kB that the run cannot choose. At another
    # member than the requester's, it has only a schedule's window.
    parameters: dict[str, Any] = {}
    state: RunState
    # Members. Of a ready run: those that have not confirmed that its result can be fetched
    waiting_for: tuple[str, ...] = ()
    wait_reasons: dict[str, WaitReason] = {}  # For each of `waiting_for`
    reason: RefusalReason | None = None
    member: str | None = None  # The member that refused
    message: str | None = None
    escrow: str | None = None
    reused_intermediates: tuple[str, ...] = ()  # Labels of the saved steps
    reuse_misses: tuple[ReuseMiss, ...] = ()
    inputs: tuple[RunInput, ...] = ()  # Of the owners that have approved
    events: tuple[RunEvent, ...] = ()
    timings: Timings = {}  # The escrow's phases appear with the result
    # Why a ready run's result can no longer be fetched. `state` is final, and stays "ready".
    fetch_refusal: ErrorInfo | None = None

    @property
    def executed_contract_id(self) -> str:
        return self.child_contract_id or self.contract_id

    @property
    def current_state(self) -> str:
        """The reason that the run or its result is refused, such as "revoked", or else `state`."""
        return str((self.fetch_refusal or self).reason or self.state)

    @property
    def is_finished(self) -> bool:
        return self.state in ("ready", "refused")

    def describe_wait(self) -> str:
        """Return the members that the run waits for, with the reasons."""
        members: dict[WaitReason | None, list[str]] = {}
        for member in self.waiting_for:
            members.setdefault(self.wait_reasons.get(member), []).append(member)
        return "; ".join(
            ", ".join(names) + (f" ({_WAIT_DESCRIPTIONS[reason]})" if reason else "")
            for reason, names in members.items()
        )

    def create_pending_error(self) -> RunPendingError:
        members = f", waiting for {self.describe_wait()}" if self.waiting_for else ""
        return RunPendingError(f"run {self.run_id} continues: state {self.state}{members}")


class RunSequence(Struct, frozen=True):
    """Consecutive runs of one contract."""

    items: list[RunStatus]
    is_complete: bool  # The contract or its schedule has ended, and no run follows `items`


class ScheduleInfo(Struct, frozen=True, kw_only=True):
    contract_id: str
    title: str
    requester: str  # "<member>/<user>"
    created_at: float
    expires_at: float
    every_seconds: int
    window_seconds: int
    state: ScheduleState
    message: str  # Why it has ended or is suspended. If active: `waiting_for`, or a refused window
    run_count: int  # The windows that have a run
    latest_run_id: str
    next_window_end: float | None  # In the past while earlier runs delay it
    waiting_for: tuple[str, ...] = ()  # The approvers that have not confirmed an active schedule


class SharedKeys(Struct, frozen=True):
    """A column of a fragment whose distinct values the escrow sends to owners."""

    column: str
    receivers: tuple[str, ...]


class Flow(Struct, frozen=True):
    """One fragment that leaves one owner."""

    owner: str
    table: str
    columns: tuple[str, ...]
    row_filter: str | None  # With parameter values substituted, for display only
    aggregates: tuple[str, ...]
    group_by: tuple[str, ...]
    destinations: tuple[str, ...]  # The escrows, in order of preference
    description: str
    shared_keys: tuple[SharedKeys, ...] = ()
    reduced_column: str | None = None  # Only rows with a received join key in this column leave
    tokenized_columns: tuple[str, ...] = ()  # The other `columns` leave in clear


class ExpectedDecision(Struct, frozen=True):
    member: str
    action: Literal["approve", "review", "reject", "unknown"]
    message: str
    needs_group_size_waiver: bool = False  # With the action approve, a template gives it


class TaskView(Struct, frozen=True):
    name: str
    kind: str  # fetch, send_keys, check_keys, iterate, check_groups, save, compute, function, ...
    inputs: tuple[str, ...]  # Names of other tasks
    description: str
    sql: str | None = None


class Explanation(Struct, frozen=True, kw_only=True):
    title: str
    flows: tuple[Flow, ...]
    approvers: tuple[str, ...]
    recipients: tuple[str, ...]
    escrows: tuple[str, ...]
    expected_decisions: tuple[ExpectedDecision, ...]
    result_columns: tuple[Column, ...]  # Empty if a function produces the result
    summary: tuple[str, ...]  # Sentences: who sees the result, what is kept, conditions, expiry
    template_hash: str
    function_hash: str | None
    reused_intermediates: tuple[str, ...]
    suggestions: tuple[str, ...] = ()  # Sentences: changes that would release much less
    tasks: tuple[TaskView, ...] = ()  # The task graph, without stages and reuse


class AttachedOrigin(Struct, frozen=True):
    """A contract whose result an attached run derives from, and the local tables that it read."""

    contract_id: str
    title: str
    tables: tuple[str, ...]


class ContractInfo(Struct, frozen=True, kw_only=True):
    """A contract as the local member's officers and auditors see it."""

    contract_id: str
    title: str
    purpose: str
    requester: str  # "<member>/<user>"
    received_at: float
    state: ContractState
    decided_by: tuple[str, ...]  # Officers so far, or "rule:<name>"
    message: str  # Why it needs review or was rejected
    conditions: Conditions  # Added by the local member
    flows: tuple[Flow, ...]
    summary: tuple[str, ...]
    template_hash: str
    function_hash: str | None
    contract: Contract
    revoked_by: str | None = None  # An officer, or "policy". `decided_by` had approved it
    # What the local member has waived, or while the contract is pending, would have to waive
    group_size_waiver: GroupSizeWaiver | None = None
    attached_origins: tuple[AttachedOrigin, ...] = ()  # Only for officers and auditors


class PendingGroup(Struct, frozen=True):
    """The pending contracts that have the same `values`."""

    values: dict[PendingField, str]
    count: int
    received_at: float  # Of the oldest, as are the next two
    contract_id: str
    title: str


class RevocationPreview(Struct, frozen=True):
    """What a revocation of a scope would stop now, or has stopped."""

    contract_count: int  # Approved contracts that are neither expired nor otherwise revoked
    contracts: tuple[tuple[str, str], ...]  # Up to 100 (contract id, title) pairs
    open_permit_count: int
    pending_count: int = 0  # Contracts that wait for an officer of this member
    pending_contracts: tuple[tuple[str, str], ...] = ()  # Up to 100 pairs


class RevocationStatus(Struct, frozen=True, kw_only=True):
    scope: Scope
    generation: int
    state: Literal["recorded", "acknowledged", "reinstated"]
    user: str
    reason: str
    recorded_at: float
    acknowledged_at: float | None = None
    open_permit_count: int = 0
    waiting_for: tuple[str, ...] = ()  # Nodes ("bank_04/2") or members
    wait_reasons: tuple[str, ...] = ()  # What each of them has not done, and the latest error
    # Only in the reply to a revocation. None if the count would have delayed that by over 1 s.
    covered: RevocationPreview | None = None


class Holding(Struct, frozen=True):
    """An object that an escrow stores and that derives from the asking member's data."""

    escrow: str
    object_id: str
    kind: Literal["result", "intermediate", "retained_input"]
    label: str
    contract_id: str
    tables: tuple[str, ...]
    expires_at: float
    child_contract_id: str | None = None  # As in `RunStatus`

    @property
    def position(self) -> tuple[float, str]:
        return self.expires_at, self.object_id


class AuditedContract(Struct, frozen=True):
    title: str
    purpose: str
    requester: str  # "<member>/<user>"
    recipients: tuple[str, ...]
    parameters: dict[str, str]  # JSON values
    approved_by: tuple[str, ...]  # This member's officers, or "rule:<name>"
    partition_by: str | None = None
    attachments: tuple[Attachment, ...] = ()
    tokenized_columns: tuple[str, ...] = ()  # `table.column`


class AuditRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    kind: str
    time: float
    key: str  # Ledger key; with `time`, the pagination cursor
    contract_id: str | None = None
    child_contract_id: str | None = None  # As in `RunStatus`. `contract` describes this one.
    run_id: str | None = None
    attempt_id: str | None = None
    user: str | None = None
    contract: AuditedContract | None = None
    # Kinds `release` (a fragment) and `delivery` (a result) only
    table: str | None = None
    columns: tuple[str, ...] = ()
    destination: str | None = None  # Member. Also in the `permit` for a delivery
    byte_count: int | None = None
    details: dict[str, Any] = {}
