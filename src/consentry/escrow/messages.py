"""Peer requests that an escrow serves."""

from typing import ClassVar

from msgspec import Struct

from consentry.model.consent import Snapshots
from consentry.model.records import PermitSet
from consentry.model.runs import ResultReference
from consentry.model.signing import Signed
from consentry.transport.interface import Lane, Request

# Silence detection, not this timeout, moves a run away from a failed node.
EXECUTION_TIMEOUT_SECONDS = 6 * 3600.0


class ExecutionReply(Struct, frozen=True):
    """Without a result, the attempt stalled or was stopped, and the driver asks again."""

    result: ResultReference | None = None
    waiting_for: tuple[str, ...] = ()


class ExecuteRun(Request[ExecutionReply], frozen=True):
    """Requester to escrow, or from one escrow node to the one that holds an intermediate."""

    contract: Signed
    run_id: str
    slot: int
    snapshots: Snapshots
    node_indexes: dict[str, int]  # For each approver, the node that approved
    may_queue: bool  # Otherwise a busy node answers `OverloadedError` at once
    is_forwarded: bool = False


class PreviewReuse(Request[tuple[str, ...]], frozen=True):
    """Requester to escrow. Returns the labels of the saved steps that a run would reuse."""

    contract: Signed
    snapshots: Snapshots


class ResultChunk(Struct, frozen=True):
    stream_key: str
    data: bytes
    is_last: bool


class OpenDelivery(Request[ResultChunk], frozen=True):
    """Gateway to escrow. Starts a release and returns its first chunk."""

    lane: ClassVar[Lane] = Lane.DELIVERY
    permit_set: PermitSet
    chunk_index: int


class ReadDelivery(Request[ResultChunk], frozen=True):
    """Gateway to the sender, on the connection of its `OpenDelivery`."""

    lane: ClassVar[Lane] = Lane.DELIVERY
    stream_key: str
    chunk_index: int
