"""Requests between the nodes of one escrow while they run the stages of a job."""

from typing import ClassVar

from msgspec import Struct

from consentry.consent.streams import StreamRequest
from consentry.escrow.messages import ExecuteRun
from consentry.escrow.stages.layout import ExecutionLayout
from consentry.model.identity import NodeId
from consentry.transport.interface import Request
from consentry.wire.saved_steps import StepPiece

ShuffleBlockId = tuple[
    str, int, str
]  # The id of an output, and the bucket and owner of a `ShuffleBlock`


class Location(Struct, frozen=True, array_like=True):
    """A session: one node's attempt, and the rows that it holds."""

    node: NodeId
    session_id: str


class ShuffleBlock(Struct, frozen=True, array_like=True):
    """An output's rows of one bucket, or of several. There is no block without rows."""

    bucket: int  # See `list_block_buckets`
    owner: str  # Of a fragment's rows, and otherwise empty
    byte_count: int


class TaskOutput(Struct, frozen=True, array_like=True):
    layout_id: str
    name: str  # Of the stage or fragment
    buckets: tuple[int, ...]  # Those that the task consumed
    execution_ids: dict[str, str]  # The `output_id` of each nondeterministic task behind it
    output_id: str
    location: Location
    blocks: tuple[ShuffleBlock, ...]
    step_pieces: dict[str, tuple[StepPiece, ...]] = {}  # What the task saved, by `Step.name`


class Task(Struct, frozen=True):
    """Evaluates a stage on `buckets`, or pulls one bucket of a fragment from its owners."""

    name: str
    buckets: tuple[int, ...]
    # For each of the stage's inputs, with only the blocks that this task reads
    inputs: tuple[tuple[TaskOutput, ...], ...] = ()
    later_buckets: tuple[int, ...] = ()  # Of the fragment: those that this node loads next


class JoinReply(Struct, frozen=True):
    location: Location
    outputs: tuple[TaskOutput, ...]  # What the node computed for an earlier coordinating node
    tasks: tuple[Task, ...] = ()  # The stages' tasks that it has yet to finish for that node


class JoinRun(Request[JoinReply], frozen=True):
    """Starts the node's session, or takes it over from another coordinating node."""

    tag = "JoinRun"
    is_internal: ClassVar[bool] = True
    run: ExecuteRun
    layout: ExecutionLayout


class TaskReply(Struct, frozen=True):
    output: TaskOutput | None = None
    lost_location: Location | None = None  # Without an output: where an input could not be fetched


class RunTask(Request[TaskReply], frozen=True):
    tag = "RunTask"
    is_internal: ClassVar[bool] = True
    session_id: str
    task: Task


class RenewSession(Request[None], frozen=True):
    tag = "RenewSession"
    is_internal: ClassVar[bool] = True
    session_id: str


class DeleteOutputs(Request[None], frozen=True):
    tag = "DeleteOutputs"
    is_internal: ClassVar[bool] = True
    session_id: str
    output_ids: tuple[str, ...]


class CancelTask(Request[None], frozen=True):
    """Another node has finished the task."""

    tag = "CancelTask"
    is_internal: ClassVar[bool] = True
    session_id: str
    name: str
    buckets: tuple[int, ...]


class EndSession(Request[None], frozen=True):
    tag = "EndSession"
    is_internal: ClassVar[bool] = True
    session_id: str


class FetchShuffleBlocks(StreamRequest, frozen=True, tag="FetchShuffleBlocks"):
    """On a data connection. The stream has one input for each group of blocks."""

    session_id: str
    groups: tuple[tuple[ShuffleBlockId, ...], ...]
