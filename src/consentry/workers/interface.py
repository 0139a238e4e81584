"""The node's view of its worker processes. Imports neither DuckDB nor Arrow."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Protocol, TypeVar

from msgspec import Struct

from consentry.contracts.draft_checks import ConstantCheck
from consentry.contracts.shapes import ShapePlan, ShapeRequest
from consentry.ir.graph import CheckResult, Compute, StagePlan
from consentry.ir.lookups import KeyCondition, find_key_condition
from consentry.ir.plan import (
    Column,
    FormRequest,
    Fragment,
    Parameter,
    Plan,
    PlanRequest,
    ReuseRequest,
)
from consentry.ir.scans import KeySet, ScanSpec
from consentry.ir.stages import FragmentKeys, StageRequest
from consentry.model.identity import NodeId
from consentry.model.part_files import PartFile
from consentry.model.thresholds import get_thresholds
from consentry.runtime.priority import Priority
from consentry.wire.attachments import AttachedFrame
from consentry.wire.contract import Conditions, Function
from consentry.wire.retention import ScanKeys
from consentry.wire.saved_steps import Extent, StepPiece
from consentry.wire.storage import Blob, ResultPartition

ResultT = TypeVar("ResultT")

JOIN_KEY_BYTES_MAX = 12 << 20

_ARROW_BYTES_PER_STORED_BYTE = 2


class BucketHash(Struct, frozen=True):
    """Puts each row in the bucket `sql % bucket_count`."""

    sql: str  # At an owner: from its own planner, never from a message
    bucket_count: int
    engine_version: str  # The worker raises `ConflictError` unless its DuckDB has this version
    parameters: frozenset[str] = frozenset()  # At an owner: those that `sql` reads


class JoinKeys(Struct, frozen=True):
    """Distinct non-NULL values of one column. An owner checks `data` and `count` before use."""

    data: bytes  # A JSON array of the values as text; sorted, since their order is data too
    count: int


class ScanEstimate(Struct, frozen=True):
    """Stays at the owner."""

    # For each of the scan's parts. Exact, but 0 if the part's bounds exclude the row filter
    row_counts: tuple[int, ...]
    filter_row_bytes: float  # What the row filter reads of each such row
    output_row_bytes: float  # The Arrow size of the output, per such row
    # For each part: the indexes of those of `ScanSpec.terms` that all its rows pass
    proved_terms: tuple[frozenset[int], ...] = ()
    # `row_counts` is the cost of fetching the candidates that key indexes found. Those include rows
    # that the filter drops, so nothing that the escrow sees may derive from this estimate.
    is_lookup: bool = False


class Scan(Struct, frozen=True):
    """Evaluates `spec` over the given Parquet parts."""

    spec: ScanSpec
    parameters: tuple[Parameter, ...]
    table_columns: tuple[Column, ...]
    parts: tuple[PartFile, ...]  # May be empty. A damaged one raises `CorruptPartError`
    bucket_hash: BucketHash | None = None  # Only for `OutgoingStream.send_buckets`
    join_keys: JoinKeys | None = None  # Required by `spec.key_match`
    requester: str = ""  # "member/user". Requesters share the workers fairly
    estimate: ScanEstimate | None = None  # From `Engine.estimate_scan`
    part_range_count: int = (
        1  # Of scans like this one, which the owner's nodes run for the same input
    )
    expected_bytes: int | None = None  # The output's size by an earlier estimate. Spares a sample
    # An estimate above this costs a second request, and so is worth a sample.
    unannounced_bytes_max: int | None = None
    # By part index: whether the escrow holds the part's output. If so, the part is skipped, and
    # otherwise it has segments of its own. Unless this is empty, each segment has a `part_number`.
    retained_parts: tuple[tuple[int, bool], ...] = ()
    token_key: bytes | None = None  # Required by `spec.has_tokens`
    created_at: float = 0.0  # Of the contract. Every node orders the largest runs by it

    def find_key_condition(self) -> KeyCondition | None:
        keys, count_max = self.join_keys, get_thresholds().probed_key_count_max
        return find_key_condition(self.spec, keys is not None and keys.count <= count_max)

    def estimate_output_bytes(self) -> float:
        if self.estimate is None:
            return _ARROW_BYTES_PER_STORED_BYTE * sum(part.byte_count for part in self.parts)
        return sum(self.estimate.row_counts) * self.estimate.output_row_bytes


class InputEstimate(Struct, frozen=True):
    """What an owner tells the escrow about one input, instead of sending it in one stream."""

    size_class: int  # The expected Arrow size, as a power of two
    # The part indexes at which the second and later part ranges start, for similar row counts.
    part_range_starts: tuple[int, ...]


class SpooledInput(Struct, frozen=True):
    """One input of a complete stream, whose row count and checksum were verified."""

    part_id: str
    byte_count: int  # Uncompressed Arrow size


class StagedStream(Struct, frozen=True):
    """Either of the two has one item for each requested input, and the other is empty."""

    parts: tuple[SpooledInput, ...]
    estimates: tuple[InputEstimate, ...] = ()
    keys: tuple[ScanKeys, ...] = ()


class RetainedOutput(Struct, frozen=True, array_like=True):
    """The rows of one part in one input of a stream."""

    input_index: int
    part_number: int
    key: bytes
    extent: Extent | None = None  # Its ciphertext, if the stream omits the rows


class StagedInput(Struct, frozen=True):
    fragment_name: str  # The name of one of `Job.relations`
    owner: str
    part: SpooledInput
    first_row_id: int | None = None  # By default, the ids continue from the previous input's


class Relation(Struct, frozen=True):
    """The name and columns under which a job reads some of its inputs."""

    name: str
    columns: tuple[Column, ...]
    has_row_ids: bool = False
    has_owner_column: bool = False
    step_sql: str = ""  # Of a `Load`

    @classmethod
    def from_fragment(cls, fragment: Fragment, name: str | None = None) -> "Relation":
        return cls(name or fragment.name, fragment.columns, True, fragment.owner is None)


class Partition(Struct, frozen=True):
    """The buckets of one evaluation of a stage."""

    first_bucket: int  # No other task of the stage has it. An output without a hash stays in it
    bucket_count: int
    engine_version: str
    # By input name: the task's buckets, if that input's pieces also have rows of other buckets
    input_buckets: dict[str, tuple[int, ...]] = {}
    block_bytes: int = 0  # Buckets share a piece of the output, up to this mean Arrow size
    is_local: bool = False  # Only this node reads the output, so it is not compressed


class StepInput(Struct, frozen=True):
    """Pieces of a saved step. A file from another node is a `StagedInput` with its name."""

    key: bytes
    pieces: tuple[StepPiece, ...]


class StepTarget(Struct, frozen=True):
    key: bytes
    piece_prefix: str  # Of the id of each new piece


class AttachedSource(Struct, frozen=True):
    """The only relation of a job: a frame, whose file is the job's input, or a local result."""

    frame: AttachedFrame | None
    result: Blob | None = None
    partition: ResultPartition | None = None


class Job(Struct, frozen=True, kw_only=True):
    """One evaluation of `task`."""

    task: Compute
    relations: tuple[Relation, ...]  # One for each of `task.inputs`
    parameters: tuple[Parameter, ...] = ()
    conditions: Conditions = Conditions()  # Its group sizes are bound as parameters
    function: Function | None = None
    result_check: CheckResult = CheckResult()
    inputs: tuple[StagedInput, ...]
    saved_steps: dict[str, StepInput] = {}  # By `Relation.name`
    attached: AttachedSource | None = None
    memory_bytes: int
    requester: str = ""  # "member/user". Requesters share the workers fairly
    run_bytes: int = 0  # If the job is one task of a larger run, it queues by that run's size
    thread_count_max: int | None = None
    avoids_eager_rewrites: bool = False  # Set for the retry after an expression failed on a row
    step_target: StepTarget | None = None  # Required if the task has steps


def count_input_bytes(inputs: Iterable[StagedInput], saved_steps: Mapping[str, StepInput]) -> int:
    pieces = {piece for step in saved_steps.values() for piece in step.pieces}
    names = {name for piece in pieces for name in piece.list_step_file_names()}
    staged_bytes = sum(item.part.byte_count for item in inputs if item.fragment_name not in names)
    return staged_bytes + sum(piece.byte_count for piece in pieces)


class JobOutput(Struct, frozen=True):
    result: Blob  # Encrypted Arrow IPC stream, in the node's blob directory, not yet replicated
    row_count: int
    steps: dict[str, StepPiece]  # By `Step.name`
    partitions: dict[str, ResultPartition] = {}  # By member


class TaskResult(Struct, frozen=True):
    parts: dict[int, SpooledInput]  # By `ShuffleBlock.bucket`
    steps: dict[str, tuple[StepPiece, ...]]  # By `Step.name`


class OutgoingStream(Protocol):
    """One request on a data connection, at the owner."""

    @property
    def peer(self) -> NodeId: ...

    def get_byte_count(self, input_index: int) -> int:
        """Return the bytes written for one scan. Final once `send` or `abort` has ended."""

    def get_overhead_byte_count(self, input_index: int) -> int:
        """Like `get_byte_count`, for the headers of its segments and the keys of its outputs."""

    async def run_until_reset(self, preparation: Awaitable[ResultT]) -> ResultT:
        """Cancel `preparation`, and raise `UnavailableError`, if the stream is reset meanwhile."""

    async def send(self, scans: Sequence[Scan], keys: Sequence[ScanKeys] = ()) -> None:
        """Stream one scan per requested input, and return once the receiver has confirmed them.

        When this raises, no byte of the stream can leave this node any more. A failed query raises
        `RefusedError(execution_failed)` without engine text, and malformed join keys raise
        `InvalidRequestError`. Other failures are `UnavailableError`.
        """

    async def send_buckets(
        self, scan: Scan, buckets: Sequence[int], run_id: str, keys: Sequence[ScanKeys] = ()
    ) -> None:
        """Like `send`, with one input for each of `buckets`. All their bytes count for input 0.

        The streams of one run share one evaluation of `scan`.
        """

    async def send_file(self, path: Path, priority: Priority) -> None:
        """Like `send`, with the bytes of a file as the only input."""

    async def send_estimates(self, estimates: Sequence[InputEstimate]) -> None:
        """Like `send`, with one estimate per requested input and no rows."""

    async def abort(self) -> None:
        """Return once no byte of this stream can leave this node. A later `send` raises."""


class Workspace(Protocol):
    """The staged inputs and workers of one attempt, at the escrow."""

    async def pull(
        self,
        node: NodeId,
        request: bytes,
        input_count: int = 1,
        is_large: bool = False,
        stalled: asyncio.Event | None = None,
        file_count: int = 1,
    ) -> StagedStream:
        """Send `request` on a data connection to `node`, and stage the stream that it returns.

        `is_large` says that the stream may be long, and must not share a worker with short ones.
        `stalled` is set while neither rows nor heartbeats arrive, and the pull then continues.
        Consecutive inputs share each of `file_count` files, which is freed with its last input.
        Raises the `ConsentryError` of the owner's handler, `DiskWriteError` if this node cannot
        store the stream, `RefusedError` past the job's disk or time limit, or `UnavailableError`
        for a broken stream. Cancellation resets the connection and discards the partial data.
        """

    async def merge_outputs(
        self,
        parts: Sequence[SpooledInput],
        outputs: list[RetainedOutput],
        copies: Mapping[str, SpooledInput],
        priority: Priority,
    ) -> tuple[SpooledInput, ...] | int:
        """Replace the `parts` of a stream with ones that also have the rows of `outputs`.

        An extent names a piece of this node, or one of `copies`. If an output is missing or
        damaged, this returns its index.
        """

    async def write_outputs(
        self,
        parts: Sequence[SpooledInput],
        outputs: list[RetainedOutput],
        piece_id: str,
        bytes_max: int,
        priority: Priority,
    ) -> list[int]:
        """Encrypt `outputs` into a new piece. Return each one's size, or 0 if it does not fit."""

    async def compute(self, job: Job) -> JobOutput:
        """Run the job in the sandbox.

        Raises `RefusedError` (`execution_failed` or `postcondition_failed`) with no row data, or
        `UnavailableError` if another node may succeed, or `DamagedStepError`.
        """

    async def compute_task(self, job: Job, partition: Partition) -> TaskResult:
        """Stage the output of a stage's job, by block.

        Raises the errors of `compute`, but only once smaller shares of the task have also failed.
        """

    async def send_parts(
        self, stream: OutgoingStream, groups: Sequence[Sequence[SpooledInput]], priority: Priority
    ) -> None:
        """Send each group as one input of `stream`, which `stop` resets."""

    def delete_parts(self, parts: Iterable[SpooledInput]) -> None:
        """Free the disk space of `parts`. An operation that is reading one may fail."""

    async def collect_keys(self, job: Job) -> JoinKeys | None:
        """Run the job of a `SendKeys` in the sandbox. Raises the errors of `compute`.

        Returns None if the keys exceed `JOIN_KEY_COUNT_MAX` or `JOIN_KEY_BYTES_MAX`.
        """

    async def stop(self) -> None:
        """Cancel the computation, and return once every unfinished stream is reset. Idempotent.

        Later calls of `pull` and `compute` raise `UnavailableError`.
        """

    async def close(self) -> None:
        """Like `stop`, but also wait until the workers have exited, and wipe the staged data."""


class StepStore(Protocol):
    """This node's pieces of saved steps and retained inputs. It holds none of their keys."""

    @property
    def version(self) -> str:
        """Names the stored format, the planner and DuckDB. A step of another one is not read."""

    async def list_pieces(self) -> list[str]: ...

    async def delete_piece(self, piece_id: str) -> None: ...

    async def send_pieces(
        self, stream: OutgoingStream, pieces: Sequence[StepPiece], priority: Priority
    ) -> None:
        """Send each step file as one input of `stream`. Raises `DamagedStepError`."""

    async def send_extents(
        self, stream: OutgoingStream, extents: Sequence[Extent], priority: Priority
    ) -> None:
        """Like `send_pieces`, with the concatenation of `extents` as the only input."""


class Engine(Protocol):
    @property
    def steps(self) -> StepStore: ...

    async def find_tables(
        self, queries: tuple[tuple[str, str], ...]
    ) -> list[tuple[str | None, str]]:
        """Return the (owner, table) pairs that `queries` name, in lower case. Memoized."""

    async def plan_shape(self, shape: ShapeRequest, has_draft_checks: bool) -> ShapePlan:
        """Raises `InvalidContractError`, with `has_draft_checks` also for a literal. Memoized."""

    async def check_constants(
        self, checks: tuple[ConstantCheck, ...], parameters: tuple[Parameter, ...]
    ) -> None:
        """Raise `InvalidContractError` for an invalid or ambiguous constant. Memoized."""

    async def create_plan(self, request: PlanRequest) -> Plan:
        """Raises `InvalidContractError`. Memoized."""

    async def check_parameter_values(
        self, request: PlanRequest, parameters: tuple[Parameter, ...]
    ) -> None:
        """Raise `InvalidContractError` if these values invalidate the plan. Memoized."""

    async def create_reuse_plan(self, request: ReuseRequest) -> Plan | None:
        """Return None if no candidate is usable."""

    async def create_stage_plan(self, request: StageRequest) -> StagePlan | None:
        """Return None if the run should be one job. Memoized."""

    async def find_hash_keys(self, request: PlanRequest) -> tuple[FragmentKeys, ...]:
        """Memoized."""

    async def find_variable_binding(
        self, request: PlanRequest, owners: tuple[str, ...]
    ) -> str | None:
        """Return a column by which one of `owners` can rebind a name, if any. Memoized."""

    async def find_aggregation_violation(self, request: FormRequest) -> str | None:
        """Return why the computation is not proved safe, or None if it is. Memoized."""

    async def find_filtered_tables(self, request: PlanRequest) -> list[tuple[str | None, str]]:
        """Return the (owner, table) pairs whose rows the escrow may drop. Memoized."""

    async def find_parameter_conversions(self, request: PlanRequest) -> dict[str, list[str]]:
        """Return the scalar types that each parameter may be converted to. Memoized."""

    async def check_preconditions(self, expressions: tuple[str, ...], tables: list[str]) -> None:
        """Raise `InvalidContractError` for an invalid expression, or a table not in `tables`."""

    async def find_failed_precondition(
        self, expressions: tuple[str, ...], row_counts: dict[str, list[int]]
    ) -> str | None:
        """`row_counts` has the count of each fragment, by table."""

    async def check_postconditions(
        self,
        statements: tuple[str, ...],
        result_columns: tuple[Column, ...] | None,
        token_indexes: tuple[int, ...] = (),
    ) -> None:
        """Raise `InvalidContractError` for an invalid statement. None checks syntax only."""

    async def estimate_scan(self, scan: Scan) -> Scan:
        """Return `scan` with its `estimate`, unless it is too small to need one, or would fail."""

    async def count_rows(self, scan: Scan) -> int:
        """Return the number of table rows that pass the fragment's row filter."""

    async def collect_own_keys(
        self, scan: Scan, key_set: KeySet, target_bytes: float
    ) -> JoinKeys | None:
        """Return the keys of the rows of `scan`, which stay at this node.

        Returns None if they are too many, if the statement fails, or if it would cost more than
        releasing `target_bytes`.
        """

    async def run_task(
        self, function: str, arguments: tuple[object, ...], result_type: type[ResultT]
    ) -> ResultT:
        """Call `function` ("module:name") in an unsandboxed worker. Cancellation kills it.

        Arguments are decoded by the function's annotations. A `ConsentryError` is re-raised; any
        other failure raises `UnavailableError`.
        """

    def serve_streams(self, handler: Callable[[OutgoingStream, bytes], Awaitable[None]]) -> None:
        """Call `handler` with each request on a data connection.

        Nothing is sent unless the handler calls `send`. A `ConsentryError` that it raises is
        re-raised by the peer's `pull`.
        """

    def preconnect(self, node: NodeId, stream_count: int) -> None:
        """Open data connections to `node` in the background, for pulls that will soon follow."""

    def is_path_stalled(self, node: NodeId) -> bool:
        """Return whether a stream from `node` has stalled, and nothing has arrived since."""

    def prestart_fork_server(self) -> bool:
        """Start the process that forks workers, which takes most of a second, unless it is running.

        Returns whether it was started. It stops again if no worker is needed.
        """

    def create_workspace(self) -> Workspace:
        """Raises `UnavailableError` if this node has no sandbox."""

    async def read_result(
        self, result: Blob, chunk_index: int, partition: ResultPartition | None = None
    ) -> tuple[bytes, bool]:
        """Decrypt one chunk (at most 1 MiB) of a local result. Return it and whether it is last."""
