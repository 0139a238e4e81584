"""Peer requests of the consent protocol."""

from typing import Annotated, ClassVar, Literal

from msgspec import Meta, Struct

from consentry.consent.streams import StreamRequest
from consentry.contracts.validation import NAME_COUNT_MAX
from consentry.ir.stages import FragmentLayout
from consentry.model.identity import NodeId
from consentry.transport.interface import ConcurrencyLimit, Lane, Request
from consentry.wire.api import PAGE_SIZE_MAX
from consentry.wire.attachments import AttachedFrame
from consentry.wire.consent import Attempt, FenceReceipt
from consentry.wire.contract import Conditions
from consentry.wire.dependencies import Dependency
from consentry.wire.records import PermitSet
from consentry.wire.retention import OFFER_COUNT_MAX, OutputOffer
from consentry.wire.signing import Signed
from consentry.wire.storage import Catalog
from consentry.wire.views import ExpectedDecision, Holding, WaitReason
from consentry.workers.interface import JoinKeys

CATALOG_LIFETIME_SECONDS = 30.0
ATTEMPT_COUNT_MAX = 256  # Per request
BUCKET_COUNT_MAX = 160  # A stage's output has up to the square of this many pieces
REQUEST_KEY_BYTES = 32
REQUEST_NONCE = bytes(12)  # A `RequestKey` encrypts only one message
_INPUT_COUNT_MAX = 1024
DELETIONS_PER_APPROVER_MAX = 3  # At each node of an escrow

_AttemptId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
_AttemptIds = Annotated[tuple[_AttemptId, ...], Meta(max_length=ATTEMPT_COUNT_MAX)]


class GetCatalog(Request[Catalog], frozen=True):
    """Also subscribes the caller to `InvalidateCatalog`, for `CATALOG_LIFETIME_SECONDS`."""

    tag = "GetCatalog"


class PrestartForkServer(Request[None], frozen=True):
    """Gateway to owners and escrow, while it starts its own fork server: a run will follow."""

    tag = "PrestartForkServer"


class InvalidateCatalog(Request[None], frozen=True):
    """Owner to gateway: the caller's catalog has changed."""

    tag = "InvalidateCatalog"


class RefreshCatalog(Request[None], frozen=True):
    """Tells a node to invalidate the copies of the catalog that it has served, if they differ."""

    tag = "RefreshCatalog"
    is_internal: ClassVar[bool] = True


class ApprovalReply(Struct, frozen=True):
    approval: Signed | None  # An `Approval`, or None while the run has to wait
    node_index: int  # The answering node, whose replica has the contract and the decision
    is_busy: bool  # Asks the caller to spread its requests over the member's nodes
    wait_reason: WaitReason = "review"  # Without `approval`


class RequestApproval(Request[ApprovalReply], frozen=True):
    """Requester to approver."""

    tag = "RequestApproval"
    contract: Signed
    run_id: str
    slot: int | None  # None asks the requester's own member to allocate one
    parent_slot: Annotated[int, Meta(ge=0)] | None = None  # Of a child's standing contract
    # For a standing contract: a Unix time through which the approver's tables must be complete
    window_end: int | None = None
    is_scheduled: bool = False  # With `window_end`: the run also waits for the approver's quotas
    user: str | None = None  # Who has started the run, unless the contract names that user


class WithdrawReview(Request[None], frozen=True):
    """Requester to approver: a hint that this run was refused, and needs no officer any more."""

    tag = "WithdrawReview"
    contract_id: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$")]
    run_id: Annotated[str, Meta(pattern=r"^[\w.-]{1,128}$")]


class DecisionPreview(Struct, frozen=True):
    decision: ExpectedDecision
    snapshots: dict[str, str] = {}
    # What the policy would add, if an approver could test rows that it does not receive
    conditions: Conditions | None = None


class PreviewDecision(Request[DecisionPreview], frozen=True):
    """Requester to approver. Records nothing."""

    tag = "PreviewDecision"
    contract: Signed


class NotifyChange(Request[None], frozen=True):
    """Approver to requester: a hint that asking again about these contracts may change a run."""

    tag = "NotifyChange"
    contract_ids: tuple[str, ...]


class PermitGrant(Struct, frozen=True):
    permit: Signed
    approval: ApprovalReply | None = None  # Only in the reply to `ProposeAttempt`
    step_key_shares: dict[str, bytes] = {}  # For the escrow alone, by origin id
    # By origin id: what the issuer's approval of each attached origin requires of a result now
    attached_conditions: dict[str, Conditions] = {}
    # Members whose rows a partitioned result omits, instead of refusing the run
    omitted_members: tuple[str, ...] = ()


class FinishedAttempt(Struct, frozen=True):
    attempt_id: str
    variant: str
    end: Signed | None = None  # Delivery only: the gateway's `DeliveryEnd`


class RequestPermit(Request[PermitGrant], frozen=True):
    """Holder to approver."""

    tag = "RequestPermit"
    attempt: Attempt


class ProposeAttempt(RequestPermit, frozen=True, kw_only=True):
    """Escrow to approver, on the requester's behalf: `RequestApproval` and `RequestPermit` in one.

    Fails, and leaves the contract unrecorded, if an officer has yet to decide.
    """

    tag = "ProposeAttempt"
    contract: Signed
    requester_approval: Signed  # Authorizes the attempt's run id, slot and escrow


class EvaluatePreconditions(Request[int], frozen=True):
    """Holder to the issuer of a provisional permit. Returns the index of the node that counted."""

    tag = "EvaluatePreconditions"
    permit_set: PermitSet


class PreconditionOutcome(Struct, frozen=True):
    release_keys: tuple[str, ...]
    permit: Signed | None  # Replaces the provisional one, if every precondition holds
    failed_expression: str = ""


class ReadOutcome(Request[PreconditionOutcome], frozen=True):
    """Follows `EvaluatePreconditions`, on a connection that either end resets when it stops."""

    tag = "ReadOutcome"
    lane: ClassVar[Lane] = Lane.DELIVERY
    permit_set: PermitSet


class SnapshotComparison(Struct, frozen=True):
    release_keys: tuple[str, ...]
    is_identical: bool


class CompareSnapshots(Request[SnapshotComparison], frozen=True):
    """Holder to owner: whether the run's fragments in `snapshots` equal the pinned ones."""

    tag = "CompareSnapshots"
    lane: ClassVar[Lane] = Lane.DELIVERY
    permit_set: PermitSet
    # (table, snapshot id) pairs
    snapshots: Annotated[
        tuple[tuple[str, Annotated[str, Meta(max_length=128)]], ...],
        Meta(min_length=1, max_length=_INPUT_COUNT_MAX),
    ]


class ConfirmOutcome(Request[None], frozen=True):
    """Holder to owner: a hint that a `PreconditionOutcome` or `SnapshotComparison` has arrived."""

    tag = "ConfirmOutcome"
    release_keys: Annotated[tuple[str, ...], Meta(max_length=_INPUT_COUNT_MAX)]


class Delegation(Struct, frozen=True):
    """Lets an escrow obtain the other approvals of a run together with the first permits."""

    requester_approval: Signed
    driver_index: int  # The requester's node that receives `ReportApprovals`


class ReportApprovals(Request[None], frozen=True):
    """Escrow to driver. The driver asks each approver itself if this is lost."""

    tag = "ReportApprovals"
    run_id: str
    replies: dict[str, ApprovalReply]  # By approver


class PartRange(Struct, frozen=True, array_like=True):
    """A range of the parts of a snapshot. `count` and `size_class` only rank the stream."""

    start: Annotated[int, Meta(ge=0)] = 0
    end: Annotated[int, Meta(ge=0)] | None = None
    count: Annotated[int, Meta(ge=1, le=64)] = 1  # Of the input's part ranges
    size_class: Annotated[int, Meta(ge=0)] | None = None  # From the owner's `InputEstimate`


class InputRequest(Struct, frozen=True):
    fragment_name: str
    part_range: PartRange = PartRange()
    keys: JoinKeys | None = None  # For the target of a `KeyFlow`
    is_first_hop: bool = False  # With `keys`: sets `KeyMatch.is_first_hop`
    is_matched: bool = False  # For the target of a `LocalJoin`, whose check has passed


class BucketRequest(Struct, frozen=True):
    """Selects rows by a hash that the owner derives itself. It can only narrow a release."""

    layout: FragmentLayout
    bucket_count: Annotated[int, Meta(ge=1, le=BUCKET_COUNT_MAX)]
    buckets: Annotated[tuple[int, ...], Meta(min_length=1, max_length=BUCKET_COUNT_MAX)]
    engine_version: Annotated[str, Meta(max_length=64)]

    def __post_init__(self) -> None:
        if len(set(self.buckets) & set(range(self.bucket_count))) != len(self.buckets):
            raise ValueError(f"buckets={self.buckets} must differ and be below {self.bucket_count}")

    def __str__(self) -> str:
        return f"{', '.join(str(bucket + 1) for bucket in self.buckets)} of {self.bucket_count}"


class ReleaseRequest(StreamRequest, frozen=True, tag="ReleaseRequest"):
    """Holder to owner, on a data connection. One stream answers it."""

    permit_set: bytes  # An encoded `PermitSet`
    inputs: Annotated[tuple[InputRequest, ...], Meta(min_length=1, max_length=_INPUT_COUNT_MAX)]
    # If set, the owner may answer with estimates. It does so for more rows than this Arrow size.
    unannounced_bytes_max: int | None = None
    # Asks for the keys of retained outputs instead of their rows, and for those of the new ones
    offers: Annotated[tuple[OutputOffer, ...], Meta(max_length=OFFER_COUNT_MAX)] | None = None
    buckets: BucketRequest | None = None  # Of the only input. The stream has one input per bucket

    def __post_init__(self) -> None:
        if self.buckets and (len(self.inputs) > 1 or self.unannounced_bytes_max is not None):
            raise ValueError("a request for buckets has one input, and gets no estimate")


class RequestKey(Struct, frozen=True):
    key_id: str
    secret: Annotated[bytes, Meta(min_length=REQUEST_KEY_BYTES, max_length=REQUEST_KEY_BYTES)]


class CreateRequestKey(Request[RequestKey], frozen=True):
    """Holder to the owner's node to which it will send one `EncryptedRequest`."""

    tag = "CreateRequestKey"
    permit_set: bytes  # An encoded `PermitSet`


class FrameRequest(StreamRequest, frozen=True, tag="FrameRequest"):
    """Holder to the requester's member, on a data connection. The frame's file answers it."""

    permit_set: PermitSet
    frame: AttachedFrame


class EncryptedRequest(StreamRequest, frozen=True, tag="EncryptedRequest"):
    """A padded `ReleaseRequest` that has a bucket count, or follows a key check."""

    key_id: Annotated[str, Meta(max_length=64)]
    ciphertext: bytes  # AES-GCM


class ReturnPermits(Request[None], frozen=True):
    """Escrow to issuer: these attempts have ended for good."""

    tag = "ReturnPermits"
    attempts: tuple[FinishedAttempt, ...]


class EndDelivery(Request[None], frozen=True):
    """Gateway to escrow, which fences the attempt and returns its permits together with its own."""

    tag = "EndDelivery"
    attempt: Attempt
    permits: tuple[tuple[NodeId, Annotated[str, Meta(max_length=64)]], ...]  # Issuer and variant
    signature: Annotated[bytes, Meta(max_length=128)]  # Of its `DeliveryEnd`, with the key id


class StopAttempts(Request[tuple[str, ...]], frozen=True):
    """Issuer to holder. Returns the attempts that have not ended for good."""

    tag = "StopAttempts"
    lane: ClassVar[Lane] = Lane.URGENT
    attempt_ids: _AttemptIds
    is_probe: bool = False  # Leave a live attempt running
    # Of the delivery attempts. The lease of a client can outlast the boot that granted it.
    boot_ids: Annotated[tuple[str, ...], Meta(max_length=ATTEMPT_COUNT_MAX)] = ()


class ProbeHolder(Request[tuple[str, ...]], frozen=True):
    """To a node of the issuer, which probes `holder` with `StopAttempts` and returns the answer."""

    tag = "ProbeHolder"
    is_internal: ClassVar[bool] = True
    holder: NodeId
    attempt_ids: _AttemptIds


class FenceAttempts(Request[list[FenceReceipt]], frozen=True):
    """Issuer to an owner or escrow. Returns the receipts in the same order."""

    tag = "FenceAttempts"
    lane: ClassVar[Lane] = Lane.URGENT
    attempt_ids: _AttemptIds


class StopRelease(Request[None], frozen=True):
    """To the sender of open releases. Returns once it can send nothing more of them."""

    tag = "StopRelease"
    lane: ClassVar[Lane] = Lane.URGENT
    is_internal: ClassVar[bool] = True
    release_keys: tuple[str, ...]
    receiver: NodeId | None = None  # It has every byte that was sent to it, or has reset its end


class CheckReceipts(Request[list[bool]], frozen=True):
    """Issuer to the gateway's member: has each client reported the end of its connection?"""

    tag = "CheckReceipts"
    lane: ClassVar[Lane] = Lane.URGENT
    # Recipient and fetch id
    fetches: Annotated[tuple[tuple[str, str], ...], Meta(max_length=ATTEMPT_COUNT_MAX)]


class CheckMajority(Request[None], frozen=True):
    """Succeeds if a majority of the member's nodes answers the callee, and can write."""

    tag = "CheckMajority"
    # It also fails if the callee's roster lacks one of these.
    required_members: Annotated[tuple[str, ...], Meta(max_length=NAME_COUNT_MAX)] = ()


class ReportAttempts(Request[None], frozen=True):
    """A holder's heartbeat. The issuer then need not probe it for these live attempts."""

    tag = "ReportAttempts"
    attempt_ids: _AttemptIds


class Ping(Request[None], frozen=True):
    """Succeeds if the node has recovered and serves requests."""

    tag = "Ping"


class DeleteDerivedData(Request[int], frozen=True):
    """Approver to escrow. Deletes what depends on these, and returns the number of saved steps.

    A contract also covers the objects that are stored later.
    """

    tag = "DeleteDerivedData"
    dependencies: tuple[Dependency, ...]

    def get_concurrency_limit(self) -> ConcurrencyLimit:
        if any(item.kind == "snapshot" for item in self.dependencies):
            # A user waits for a purge, which a broad revocation must not delay.
            return ConcurrencyLimit("deletions for purges", DELETIONS_PER_APPROVER_MAX)
        return ConcurrencyLimit("deletions", DELETIONS_PER_APPROVER_MAX)


# Every object, or the caller's retained inputs by a majority or by one replica that may be stale
ObjectCoverage = Literal["all", "retained", "known_retained"]


class ListDependencies(Request[list[Dependency]], frozen=True):
    """Approver to escrow. Returns what it can invalidate, and a stored object depends on."""

    tag = "ListDependencies"
    coverage: ObjectCoverage

    def get_concurrency_limit(self) -> ConcurrencyLimit:
        # Each of the caller's nodes sends one at a time, and they share the escrow's scan.
        return ConcurrencyLimit(f"listings of {self.coverage} dependencies", 5)


class ListHoldings(Request[tuple[Holding, ...]], frozen=True):
    """Owner to escrow. Returns the holdings before `cursor`, in descending `position`."""

    tag = "ListHoldings"
    cursor: tuple[float, str] | None
    limit: Annotated[int, Meta(ge=1, le=PAGE_SIZE_MAX)]
    snapshot_ids: tuple[str, ...] | None = None  # Only those that derive from one of these
    owner_time: float | None = None  # A step or input is omitted only if both times expire it

    def get_concurrency_limit(self) -> ConcurrencyLimit:
        name = "listings of holdings" if self.snapshot_ids is None else "listings for purges"
        return ConcurrencyLimit(name, 3)
