"""A run and its one outcome, as the requester's ledger stores them."""

from typing import Any

from msgspec import Struct

from consentry.model.errors import ErrorInfo
from consentry.model.identity import NodeId
from consentry.wire.contract import Conditions
from consentry.wire.signing import Signed
from consentry.wire.tokens import ResultTokens
from consentry.wire.views import ReuseMiss, RunEvent, Timings

SCHEDULE_GROUP = "schedule"  # Also the topic


def get_schedule_key(contract_id: str) -> str:
    return f"{SCHEDULE_GROUP}/{contract_id}"


def get_schedule_end_key(contract_id: str) -> str:
    return f"event/schedule_ended.{contract_id}"


def get_run_key(run_id: str) -> str:
    return f"run/{run_id}"


def get_outcome_key(run_id: str) -> str:
    """Return the key of the outcome, which also closes the open run record."""
    return f"closed/{get_run_key(run_id)}"


def get_proposal_key(run_id: str) -> str:
    """Return the key of some proposed `Outcome`, which is on a majority before any is chosen."""
    return f"proposed_outcome/{run_id}"


def get_requester(run_id: str) -> str:
    """Return the member of a run id, which has the form `<member>.<digest>`."""
    return run_id.partition(".")[0]


class ChildRun(Struct, frozen=True):
    """Says that a run's contract is a child of a standing contract."""

    parent_id: str
    first_slot: int  # The parent's earlier slots have other runs
    starts_schedule: bool


class RunRecord(Struct, frozen=True):
    run_id: str
    contract_id: str
    title: str
    user: str
    recipients: tuple[str, ...]
    request_digest: str  # Detects the reuse of an idempotency key for another request
    gateway_index: int  # The first node in the order of driver takeover
    submitted_at: float
    planning_seconds: float = 0.0
    case_reference: str = ""  # For searches
    parameters: dict[str, Any] = {}  # As in `RunStatus`
    child: ChildRun | None = None

    @property
    def public_contract_id(self) -> str:
        """The id that users see: that of the standing contract, if there is one."""
        return self.child.parent_id if self.child else self.contract_id


class RefusedSubmission(Struct, frozen=True):
    """Stored instead of a `RunRecord`, outside the group of runs. No run has that id."""

    request_id: str | None
    error: ErrorInfo


class ResultTerms(Struct, frozen=True, array_like=True):
    """What limits a contract that attaches the result."""

    contract_id: str
    purpose: str
    recipients: tuple[str, ...]
    expires_at: float
    is_partitioned: bool


class ResultReference(Struct, frozen=True):
    """Names a stored result by a random id, since a digest would disclose its content."""

    escrow: str
    result_id: str
    node_index: int  # The node that computed it, and so has a local copy
    slot: int
    approvers: tuple[NodeId, ...]  # For each approver, the node to ask first
    origin_ids: tuple[str, ...]
    reused_labels: tuple[str, ...]
    # Those that the result was checked against. None in records of releases up to 0.3.0
    conditions: Conditions | None = None
    terms: ResultTerms | None = None  # None in records of releases up to 0.5.0
    tokens: ResultTokens | None = None


class Outcome(Struct, frozen=True, omit_defaults=True):
    result: ResultReference | None = None
    refusal: ErrorInfo | None = None
    events: tuple[RunEvent, ...] = ()
    approvals: tuple[Signed, ...] = ()  # Kept as the requester's evidence of each `Approval`
    timings: Timings = {}
    reuse_misses: tuple[ReuseMiss, ...] = ()
