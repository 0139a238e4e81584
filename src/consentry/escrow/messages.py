"""Peer requests that an escrow serves."""

from enum import IntEnum
from typing import Annotated, ClassVar

from msgspec import Meta, Struct

from consentry.consent.contracts import SignedContract
from consentry.consent.messages import Delegation
from consentry.model.errors import CorruptFileError, DiskWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.transport.interface import ConcurrencyLimit, Lane, Request
from consentry.wire.api import PAGE_SIZE_MAX
from consentry.wire.consent import Snapshots
from consentry.wire.records import PermitSet
from consentry.wire.runs import ResultReference
from consentry.wire.signing import Signed
from consentry.wire.views import ReuseMiss, Timings, WaitReason

# Silence detection, not this timeout, moves a run away from a failed node.
EXECUTION_TIMEOUT_SECONDS = 6 * 3600.0
LISTED_RUN_COUNT_MAX = 1000


class AttemptFailedError(UnavailableError):
    """An attempt failed at its escrow node, after it had requested its inputs."""

    code = "attempt_failed"


# A retry after one of these makes the owners release their rows again.
RELEASING_ERRORS = (AttemptFailedError, CorruptFileError, DiskWriteError)


class Level(IntEnum):
    """How well an escrow suits a run, best first. Data that it holds for the run lowers it."""

    HAS_RUN = 0
    IDLE = 1
    LIGHT = 2
    BUSY = 3
    FULL = 4
    SATURATED = 5  # It has long queues, or its machine has more work than cores, whoever's that is


class Offer(Struct, frozen=True):
    level: Level
    node_index: int
    backlog_class: int = 0  # Of a saturated escrow: the logarithm of its queues' length


class ExecutionReply(Struct, frozen=True):
    """Without a result, the attempt stalled or was stopped, and the driver asks again."""

    result: ResultReference | None = None
    waiting_for: tuple[str, ...] = ()
    wait_reason: WaitReason = "outage"
    timings: Timings = {}  # Only with a result
    reuse_misses: tuple[ReuseMiss, ...] = ()  # Only with `timings`
    has_requested_inputs: bool = False  # Only without a result
    offer: Offer | None = None  # If the node has declined a tentative request


class ProbeEscrow(Request[Offer], frozen=True):
    """Requester to escrow. Names no table, filter or parameter."""

    tag = "ProbeEscrow"
    contract_id: str
    run_id: str
    approvers: tuple[str, ...]
    saves_steps: bool
    may_have_started: bool  # Another driver may have placed the run


def create_probe(entry: SignedContract, run_id: str, may_have_started: bool = False) -> ProbeEscrow:
    approvers, saves_steps = entry.contract.approvers, entry.contract.reuse is not None
    return ProbeEscrow(entry.contract_id, run_id, approvers, saves_steps, may_have_started)


class FindRun(Request[bool], frozen=True):
    """Asks a node of the same escrow whether it is computing the run."""

    tag = "FindRun"
    is_internal: ClassVar[bool] = True
    run_id: str


class ReportWait(Request[None], frozen=True):
    """Escrow to driver: a hint about a job that takes long enough for a user to ask."""

    tag = "ReportWait"
    run_id: str
    reason: WaitReason


class ExecuteRun(Request[ExecutionReply], frozen=True):
    """Requester to escrow, or from one escrow node to the one that holds a saved step."""

    tag = "ExecuteRun"
    contract: Signed
    run_id: str
    slot: int
    snapshots: Snapshots
    node_indexes: dict[str, int]  # For each approver, the node that approved
    driver_index: int  # The requester's node that receives `ReportWait`
    is_forwarded: bool = False
    # Set if only the requester has approved so far. `snapshots` is then empty.
    delegation: Delegation | None = None
    # Stands for the first probe: the node runs the job only if it offers itself up to this level.
    level_max: Level | None = None
    user: str | None = None  # As in `RequestApproval`

    def get_first_node(self, approver: str) -> NodeId:
        return NodeId(approver, self.node_indexes.get(approver, 0))


class CancelRun(Request[None], frozen=True):
    """Requester to each node of an escrow, once the run has an outcome."""

    tag = "CancelRun"
    lane: ClassVar[Lane] = Lane.URGENT
    run_id: str
    contract_id: str  # After a restore, the requester may use `run_id` for another contract


class ListFinishedRuns(Request[list[str]], frozen=True):
    """Approver or escrow to requester: those of `run_ids` that have an outcome."""

    tag = "ListFinishedRuns"
    run_ids: Annotated[tuple[str, ...], Meta(max_length=LISTED_RUN_COUNT_MAX)]


class AwaitJob(Request[ExecutionReply | None], frozen=True):
    """To the node that started a large job. Returns its reply, or None if it is not running."""

    tag = "AwaitJob"
    is_internal: ClassVar[bool] = True
    contract_id: str
    run_id: str


class PreviewReuse(Request[tuple[str, ...]], frozen=True):
    """Requester to escrow. Returns the labels of the saved steps that a run would reuse."""

    tag = "PreviewReuse"
    contract: Signed
    snapshots: Snapshots


class DeliveryClosedError(UnavailableError):
    """The sender's reply to a chunk request whose stream has ended, or has another connection."""

    code = "delivery_closed"


class ResultChunk(Struct, frozen=True):
    stream_key: str
    data: bytes
    is_last: bool


class OpenDelivery(Request[ResultChunk], frozen=True):
    """Gateway to escrow. Starts a release and returns its first chunk."""

    tag = "OpenDelivery"
    lane: ClassVar[Lane] = Lane.DELIVERY
    permit_set: PermitSet
    chunk_index: int
    is_schema_only: bool = False


class ReadDelivery(Request[ResultChunk], frozen=True):
    """Gateway to the sender, on the connection of its `OpenDelivery`."""

    tag = "ReadDelivery"
    lane: ClassVar[Lane] = Lane.DELIVERY
    stream_key: str
    chunk_index: int


_ResultIds = Annotated[
    tuple[Annotated[str, Meta(pattern=r"\A[\w.-]{1,128}\Z")], ...], Meta(max_length=PAGE_SIZE_MAX)
]


class CheckRowLimits(Request[dict[str, list[str]]], frozen=True):
    """Gateway to escrow, for the statuses of the caller's recipient `user`.

    Returns the approvers whose `max_result_rows` each result exceeds, and omits one if unknown.
    """

    tag = "CheckRowLimits"
    result_ids: _ResultIds
    user: str

    def get_concurrency_limit(self) -> ConcurrencyLimit:
        return ConcurrencyLimit("checks of row limits", 16)


class FindEvictions(Request[list[str]], frozen=True):
    """Gateway to escrow, for statuses. Returns those of `result_ids` that a user has evicted."""

    tag = "FindEvictions"
    result_ids: _ResultIds
