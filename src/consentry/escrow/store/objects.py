"""Ledger records of what an escrow stores, with their lineage."""

from collections.abc import Iterable
from typing import ClassVar, Literal

from msgspec import Struct

from consentry.consent.contracts import SignedContract
from consentry.ir.plan import Parameter, Step
from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import NodeId
from consentry.wire.consent import Snapshots, get_origin_id
from consentry.wire.contract import Conditions, ReuseTerms
from consentry.wire.dependencies import Dependency
from consentry.wire.retention import KeyContext, RetentionTerm
from consentry.wire.saved_steps import StepPiece, StepUnavailableError
from consentry.wire.storage import Blob, ResultPartition

EVICTED = "evicted"  # The closure of an object that a user of the escrow has deleted
RESULT_GROUP = "result"
RESULT_TOPIC = "result"
RESULT_ORIGIN_TOPIC = "result_origin"
SAVED_STEP_GROUP = "intermediate"
RETAINED_GROUP = "retained_input"
PARTIAL_OUTPUT_GROUP = "partial_output"


def get_result_key(result_id: str) -> str:
    return f"{RESULT_GROUP}/{result_id}"


def get_delivered_key(contract_id: str, run_id: str) -> str:
    return f"delivered/{contract_id}/{run_id}"


class Origin(Struct, frozen=True):
    """A contract whose releases are behind a saved step or an attached run, at any depth."""

    contract_id: str
    approvers: tuple[str, ...]
    terms: ReuseTerms
    conditions: Conditions  # The contract's own; approvers check those that they added

    @property
    def origin_id(self) -> str:
        return get_origin_id(self.contract_id)


def create_origin(entry: SignedContract) -> Origin:
    contract = entry.contract
    assert contract.reuse is not None
    return Origin(entry.contract_id, contract.approvers, contract.reuse, contract.conditions)


class StoredObject(Struct, frozen=True, kw_only=True):
    group: ClassVar[str]
    kind: ClassVar[Literal["result", "intermediate", "retained_input"]] = "intermediate"
    blob: Blob
    label: str
    contract_id: str
    approvers: tuple[str, ...]
    snapshots: Snapshots
    origins: tuple[Origin, ...]
    expires_at: float
    requester: str = ""  # "member/user". Empty if a release before 0.6.0 stored the object

    @property
    def key(self) -> str:
        return f"{self.group}/{self.blob.blob_id}"

    @property
    def receipt_recipients(self) -> tuple[str, ...]:
        return self.approvers

    def list_dependencies(self, member: str) -> list[Dependency]:
        """Return what `member` can invalidate in order to have the object deleted."""
        return [Dependency("contract", name) for name in self.list_contracts(member)]

    def list_contracts(self, approver: str) -> list[str]:
        """Return the contracts behind the object that `approver` had to approve."""
        sources: list[StoredObject | Origin] = [self, *self.origins]
        return list(dict.fromkeys(s.contract_id for s in sources if approver in s.approvers))


class StoredResult(StoredObject, frozen=True, kw_only=True):
    group: ClassVar[str] = RESULT_GROUP
    kind = "result"
    run_id: str
    conditions: Conditions  # Those that the result was checked against
    row_count: int
    epoch: int = 0  # Of the escrow's latest hold. Its next hold voids the result
    partition_by: str | None = None
    partitions: dict[str, ResultPartition] = {}  # With `partition_by`: one per recipient's member

    def get_partition(self, member: str) -> ResultPartition | None:
        """Return the only range that `member` may receive, or None if there are no partitions."""
        if self.partition_by is None:
            return None
        if member not in self.partitions:
            raise PermissionDeniedError(f"the result has no partition for {member}")
        return self.partitions[member]

    def create_records(self) -> list[Record]:
        """Return the result's record, and a copy for each origin, by which a deletion finds it."""
        key, value, time = self.key, encode(self), self.expires_at
        return [
            Record(key, value, time, RESULT_GROUP, RESULT_TOPIC, self.contract_id),
            *(
                Record(
                    f"{RESULT_ORIGIN_TOPIC}/{origin.contract_id}/{self.blob.blob_id}",
                    value,
                    time,
                    topic=RESULT_ORIGIN_TOPIC,
                    subject=origin.contract_id,
                )
                for origin in self.origins
            ),
        ]


class LocalObject(StoredObject, frozen=True, kw_only=True):
    """Each piece is on one node, so it may be lost or evicted. `blob` has only an id and a size."""

    node: NodeId  # Recorded it, and deletes it when it expires
    pieces: tuple[StepPiece, ...] = ()
    version: str = ""  # `StepStore.version`
    epoch: int = 0  # As in `StoredResult`

    def list_holders(self) -> list[NodeId]:
        indexes = sorted({piece.node_index for piece in self.pieces})
        return [NodeId(self.node.member, index) for index in indexes]

    def is_readable(self, version: str, epoch: int) -> bool:
        """A restore of this member may have lost the deletion of an object of an earlier epoch."""
        return self.version == version and self.epoch >= epoch


class SavedStep(LocalObject, frozen=True, kw_only=True):
    """`origins` includes its own contract."""

    group: ClassVar[str] = SAVED_STEP_GROUP
    owners: tuple[str, ...]
    step: Step
    parameters: tuple[Parameter, ...]

    def list_dependencies(self, member: str) -> list[Dependency]:
        snapshots = (
            Dependency("snapshot", snapshot_id)
            for table, snapshot_id in self.snapshots.get(member, {}).items()
            if not {(None, table), (member, table)}.isdisjoint(self.step.tables)
        )
        return [*super().list_dependencies(member), *snapshots]


def check_retention(steps: Iterable[SavedStep], now: float) -> None:
    """Raise `StepUnavailableError` if one of `steps` has expired since a run selected it."""
    if any(step.expires_at <= now for step in steps):
        raise StepUnavailableError("the retention of a saved step has passed during the run")


def list_origins(steps: Iterable[SavedStep]) -> tuple[Origin, ...]:
    return tuple({origin.contract_id: origin for step in steps for origin in step.origins}.values())


class RetainedInput(LocalObject, frozen=True, kw_only=True):
    """Scan outputs of one owner's table. No later result derives from `contract_id`."""

    group: ClassVar[str] = RETAINED_GROUP
    kind = "retained_input"
    terms: tuple[RetentionTerm, ...]
    part_ids: tuple[str, ...]
    shape: str = ""  # A digest of the owner, the table, the output columns and the hashing
    context: KeyContext | None = None  # None for the cells of releases before 0.6.0
    outputs: dict[str, tuple[int, int, int]] = {}  # By id: the bucket, offset and size

    @property
    def receipt_recipients(self) -> tuple[str, ...]:
        return tuple(self.snapshots)  # The owner

    def list_dependencies(self, member: str) -> list[Dependency]:
        dependencies = super().list_dependencies(member)
        for term in self.terms if member in self.snapshots else ():
            dependencies.append(Dependency("retention", term.table, term.scope_generation))
            dependencies.append(Dependency("policy", "", term.policy_generation))
            dependencies += (Dependency("part", f"{term.table}/{name}") for name in self.part_ids)
        return dependencies


class PartialOutput(StoredObject, frozen=True, kw_only=True):
    """Stored by an unfinished run of a release up to 0.3.0. The next sweep deletes it."""

    group: ClassVar[str] = PARTIAL_OUTPUT_GROUP


OBJECT_TYPES: dict[str, type[StoredObject]] = {
    RESULT_GROUP: StoredResult,
    SAVED_STEP_GROUP: SavedStep,
    RETAINED_GROUP: RetainedInput,
    PARTIAL_OUTPUT_GROUP: PartialOutput,
}
