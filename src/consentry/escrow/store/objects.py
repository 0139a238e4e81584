"""Ledger records of what an escrow stores, with their lineage."""

from collections.abc import Iterable
from typing import ClassVar

from msgspec import Struct

from consentry.consent.contracts import SignedContract
from consentry.ir.plan import Parameter, Step
from consentry.ledger.interface import Record
from consentry.model.encoding import encode
from consentry.model.identity import NodeId
from consentry.wire.consent import Snapshots, get_origin_id
from consentry.wire.contract import Conditions, ReuseTerms
from consentry.wire.retention import RetentionTerm
from consentry.wire.saved_steps import StepPiece, StepUnavailableError
from consentry.wire.storage import Blob

RESULT_GROUP = "result"
RESULT_TOPIC = "result"
RESULT_ORIGIN_TOPIC = "result_origin"
SAVED_STEP_GROUP = "intermediate"
RETAINED_GROUP = "retained_input"
PARTIAL_OUTPUT_GROUP = "partial_output"


def get_result_key(result_id: str) -> str:
    return f"{RESULT_GROUP}/{result_id}"


class Origin(Struct, frozen=True):
    """A contract whose releases are behind a saved step, directly or transitively."""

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
    blob: Blob
    label: str
    contract_id: str
    approvers: tuple[str, ...]
    snapshots: Snapshots
    origins: tuple[Origin, ...]
    expires_at: float

    @property
    def key(self) -> str:
        return f"{self.group}/{self.blob.blob_id}"

    def list_contracts(self, approver: str) -> list[str]:
        """Return the contracts behind the object that `approver` had to approve."""
        sources: list[StoredObject | Origin] = [self, *self.origins]
        return list(dict.fromkeys(s.contract_id for s in sources if approver in s.approvers))


class StoredResult(StoredObject, frozen=True, kw_only=True):
    group: ClassVar[str] = RESULT_GROUP
    run_id: str
    conditions: Conditions  # Those that the result was checked against
    row_count: int
    epoch: int = 0  # Of the escrow's latest hold. Its next hold voids the result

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


class SavedStep(StoredObject, frozen=True, kw_only=True):
    """`origins` includes its own contract. `blob` only names the step and has its size."""

    group: ClassVar[str] = SAVED_STEP_GROUP
    node: NodeId  # Coordinated the run
    owners: tuple[str, ...]
    step: Step
    parameters: tuple[Parameter, ...]
    pieces: tuple[StepPiece, ...] = ()
    version: str = ""  # `StepStore.version`
    epoch: int = 0  # As in `StoredResult`

    def list_holders(self) -> list[NodeId]:
        indexes = sorted({piece.node_index for piece in self.pieces})
        return [NodeId(self.node.member, index) for index in indexes]


def check_retention(steps: Iterable[SavedStep], now: float) -> None:
    """Raise `StepUnavailableError` if one of `steps` has expired since a run selected it."""
    if any(step.expires_at <= now for step in steps):
        raise StepUnavailableError("the retention of a saved step has passed during the run")


def list_origins(steps: Iterable[SavedStep]) -> tuple[Origin, ...]:
    return tuple({origin.contract_id: origin for step in steps for origin in step.origins}.values())


class RetainedCells(StoredObject, frozen=True, kw_only=True):
    """Cells of one owner's table, on one node. No later result derives from `contract_id`."""

    group: ClassVar[str] = RETAINED_GROUP
    node: NodeId
    terms: tuple[RetentionTerm, ...]
    part_ids: tuple[str, ...]

    @property
    def owner(self) -> str:
        return next(iter(self.snapshots))


class PartialOutput(StoredObject, frozen=True, kw_only=True):
    """Stored by an unfinished run of a release up to 0.3.0. The next sweep deletes it."""

    group: ClassVar[str] = PARTIAL_OUTPUT_GROUP
