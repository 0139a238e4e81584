"""Chooses the partition count of a graph from its input sizes, and who sends each bucket."""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.messages import BUCKET_COUNT_MAX, PartRange
from consentry.consent.resources.data import EngineResources
from consentry.escrow.admission import Admission
from consentry.escrow.attempts import Execution
from consentry.escrow.fetch.part_ranges import (
    OwnerEstimate,
    get_stream_count_max,
    list_part_ranges,
)
from consentry.escrow.store.objects import SavedStep
from consentry.escrow.store.reuse import Reuse
from consentry.ir.graph import Compute, Exchange, Fetch, Load, TaskGraph, TaskInput
from consentry.ir.scans import Distinct, ScanSpec
from consentry.ir.stages import FragmentLayout, StageRequest
from consentry.model.encoding import compute_digest
from consentry.model.errors import InvalidContractError
from consentry.model.identity import Roster
from consentry.model.thresholds import get_thresholds
from consentry.planner.task_graph import add_stages
from consentry.protocol.constraints import Constraints
from consentry.protocol.graphs import verify_graph
from consentry.wire.consent import Snapshots
from consentry.wire.saved_steps import StepPiece

# The one "bucket" of the task that divides the rows which the coordinating node has staged
STAGED_ROWS = -1

_BUCKET_BYTES_MAX = 64 << 20
_GROUP_BYTES_MAX = 16 << 20
_PARALLEL_BUCKET_BYTES_MIN = 16 << 20  # A smaller bucket is not halved to occupy more threads
# The planner gives a smaller relation to one task, so under a lower limit it is told larger sizes.
_PLANNED_LIMIT_BYTES_MIN = 2 << 20
_BUCKETS_PER_LIMIT = 2
_BUCKETS_PER_MEMORY = 16  # Several tasks run at once, each with three times its input
# An input below this share of a bucket is pulled in one stream instead of one for each node.
_SOURCES_PER_BUCKET_MAX = 32
_SMALL_INTEGERS = frozenset(map(str, range(16)))  # Plans are cached across all other values
# Steps on several nodes are read in place once they exceed this share of the limit for one job.
_SPREAD_STEPS_PER_LIMIT = 16


class Source(Struct, frozen=True):
    """An owner's part range. Each node pulls its own buckets of it."""

    fragment_name: str
    owner: str
    part_range: PartRange
    byte_count: int  # Estimated
    node_index: int  # The replica that every node asks first, so that only it scans the part range


class ExecutionLayout(Struct, frozen=True):
    """Everything that determines the output of a task."""

    contract_id: str
    run_id: str
    snapshots: Snapshots
    graph: TaskGraph
    constraints: Constraints
    bucket_bytes: int  # The target size of a bucket
    byte_count: int  # Estimated, of all fragments
    sources: tuple[Source, ...]  # The coordinating node stages all other rows
    saved_steps: dict[str, SavedStep] = {}  # By `ReusedStep.name`
    piece_buckets: dict[str, int] = {}  # The bucket of each of their pieces, by its id

    @property
    def bucket_count(self) -> int:
        return self.graph.partition_count

    def compute_id(self) -> str:
        return compute_digest(self)

    def list_pulled_inputs(self) -> set[tuple[str, str]]:
        """Return the (owner, fragment name) pairs that the tasks pull themselves."""
        return {(item.owner, item.fragment_name) for item in self.sources}

    def find_stage(self, name: str) -> Compute | None:
        task = self.graph.get_task(name)
        return task if isinstance(task, Compute) else None

    def list_step_pieces(self, item: TaskInput, buckets: Sequence[int]) -> list[StepPiece]:
        """Return the pieces that a task of `buckets` reads, if `item` is a reused step."""
        step = self.saved_steps.get(item.source_name)
        return [
            piece
            for piece in (step.pieces if step else ())
            if item.distribution == "broadcast" or self.piece_buckets[piece.piece_id] in buckets
        ]

    def list_task_buckets(self, name: str) -> Sequence[int]:
        """Return the buckets that the evaluations of the graph's task `name` consume together."""
        match task := self.graph.get_task(name):
            case Compute() if not task.is_single:
                return range(self.bucket_count)
            case Exchange():
                has_sources = any(item.fragment_name == task.source_name for item in self.sources)
                return range(STAGED_ROWS, self.bucket_count if has_sources else 0)
            case Load():  # Each reader evaluates it
                return ()
        return range(1)

    def is_exchanged(self, item: TaskInput) -> bool:
        """Return whether every task of `item`'s source can output rows of any bucket."""
        stage = self.find_stage(item.source_name)
        is_hashed = stage is not None and stage.hash_sql is not None
        return is_hashed or item.distribution == "broadcast"

    def list_producer_buckets(self, item: TaskInput, buckets: Sequence[int]) -> Sequence[int]:
        """Return the task buckets of `item`'s source whose outputs can have rows of `buckets`."""
        candidates = self.list_task_buckets(item.source_name)
        if self.is_exchanged(item) or not candidates:
            return candidates
        return [bucket for bucket in (STAGED_ROWS, *buckets) if bucket in candidates]

    @property
    def group_bytes(self) -> int:
        """The size up to which one task takes several buckets. A larger one leaves threads idle."""
        return min(self.bucket_bytes // 2, _GROUP_BYTES_MAX)

    def is_local(self, stage: Compute) -> bool:
        """Return whether the output stays in its task's bucket, so that a task has only one."""
        return stage.hash_sql is None and is_read_by_bucket(self.graph, stage.name)

    def is_movable(self, stage: Compute) -> bool:
        """Return whether any node may run its tasks. A step's pieces stay on their nodes."""
        reads_step = any(item.source_name in self.saved_steps for item in stage.inputs)
        return not (stage.is_single or stage.steps or reads_step)

    def get_block_bytes(self, stage: Compute, buckets: Sequence[int]) -> int:
        """Return `Partition.block_bytes`, at which a consumer's task can take a piece's buckets."""
        for consumer in self.graph.stages:
            names = [i.source_name for i in consumer.inputs if i.distribution != "broadcast"]
            has_groups = not self.is_local(consumer) and all(map(self.find_stage, names))
            if stage.name in names and not has_groups:
                return 0
        return self.group_bytes // 2 * len(buckets) // len(self.list_task_buckets(stage.name))

    def is_deterministic(self, name: str) -> bool:
        task = self.graph.get_task(name)
        assert isinstance(task, Fetch | Exchange | Compute)
        return task.is_deterministic


def list_saving_inputs(graph: TaskGraph) -> list[TaskInput]:
    """Return an input for each stage that saves steps, whose tasks must all have an output."""
    return [TaskInput(stage.name, stage.name) for stage in graph.stages if stage.steps]


def is_read_by_bucket(graph: TaskGraph, name: str) -> bool:
    inputs = (item for stage in graph.stages for item in stage.inputs)
    return any(item.source_name == name and item.distribution != "broadcast" for item in inputs)


def choose_bucket_count(
    byte_count: int, node_count: int, slot_count: int, bucket_bytes: int, is_retained: bool
) -> int:
    """Return a power of two times `node_count`. Owners see it, so it is coarse.

    A retained output serves only runs with its count, so `is_retained` omits every second one.
    """
    parallel_count = min(node_count * slot_count, byte_count / _PARALLEL_BUCKET_BYTES_MIN)
    count_min = max(
        byte_count / max(bucket_bytes, get_thresholds().bucket_bytes_min), parallel_count
    )
    counts = [node_count << shift for shift in range((BUCKET_COUNT_MAX // node_count).bit_length())]
    index = next((i for i, count in enumerate(counts) if count >= count_min), len(counts) - 1)
    if is_retained and index:
        index -= (len(counts) - 1 - index) % 2
    return counts[index]


async def create_layout(
    resources: EngineResources,
    execution: Execution,
    graph: TaskGraph,
    fragment_bytes: Mapping[str, int],
    estimates: Sequence[OwnerEstimate],
    admission: Admission,
    reuse: Reuse | None,
) -> ExecutionLayout:
    """Add stages to `graph` if it is large. `estimates` are of the rows that have not arrived."""
    limit_bytes, constraints = admission.partition_bytes, execution.constraints
    if not estimates:
        # These rows have crossed this node's link already, so only its memory merits stages.
        memory_share = get_thresholds().fetched_input_memory_share_max
        limit_bytes = math.ceil(admission.large_bytes * memory_share)
    step_bytes = sum(step.blob.byte_count for step in reuse.sources) if reuse else 0
    is_spread = reuse is not None and reuse.holder is None
    is_spread &= step_bytes * _SPREAD_STEPS_PER_LIMIT > admission.partition_bytes
    byte_count, memory_bytes = sum(fragment_bytes.values()) + step_bytes, admission.large_bytes
    bucket_bytes = min(
        limit_bytes // _BUCKETS_PER_LIMIT, memory_bytes // _BUCKETS_PER_MEMORY, _BUCKET_BYTES_MAX
    )
    roster = resources.environment.roster
    node_count = len(roster.get_member(resources.member).nodes)
    if (byte_count > limit_bytes or is_spread) and constraints.allows_pass("stages"):
        is_retained = any(permit.retention for permit in execution.held.permits.values())
        count = choose_bucket_count(
            byte_count, node_count, admission.slot_count, bucket_bytes, is_retained
        )
        request = _create_stage_request(execution, fragment_bytes, limit_bytes, count, reuse)
        request = replace(request, memory_bytes=memory_bytes)
        with suppress(InvalidContractError):  # Only the stages exceed the planner's limits.
            if (plan := await resources.engine.create_stage_plan(request)) is not None:
                graph = add_stages(graph, plan, count, constraints)
                verify_graph(graph, execution.entry.contract.flows, constraints)
    run_id = execution.held.attempt.run_id
    return ExecutionLayout(
        execution.entry.contract_id,
        run_id,
        execution.snapshots,
        graph,
        constraints,
        bucket_bytes,
        byte_count,
        tuple(_iter_sources(roster, run_id, graph, estimates, byte_count, bucket_bytes)),
        reuse.saved_steps if reuse else {},
        _assign_pieces(reuse.sources if reuse else (), node_count, graph.partition_count),
    )


def _create_stage_request(
    execution: Execution,
    fragment_bytes: Mapping[str, int],
    limit_bytes: int,
    bucket_count: int,
    reuse: Reuse | None,
) -> StageRequest:
    contract, factor = execution.entry.contract, max(_PLANNED_LIMIT_BYTES_MIN / limit_bytes, 1)
    sizes = tuple(
        (item.name, 1 << round(math.log2(max(factor * fragment_bytes.get(item.name, 0), 1))))
        for item in (reuse or execution.plan).plan.fragments
    )
    integers = tuple(
        (item.name.lower(), int(item.value))
        for item in contract.parameters
        if item.type in ("INTEGER", "BIGINT") and item.value in _SMALL_INTEGERS
    )
    checks_groups = execution.constraints.checks_groups
    request = StageRequest(contract.computation, sizes, bucket_count, checks_groups, integers)
    return replace(request, reuse=reuse.request, step_sizes=reuse.step_sizes) if reuse else request


def _iter_sources(
    roster: Roster,
    run_id: str,
    graph: TaskGraph,
    estimates: Sequence[OwnerEstimate],
    byte_count: int,
    bucket_bytes: int,
) -> Iterator[Source]:
    """Yield the part ranges that their owners hash, and that each node pulls by bucket."""
    result_names = [item.source_name for item in graph.result.inputs]  # One node needs all rows
    fragments = {
        task.source_name: graph.get_fragment(task.name)
        for task in graph.list_tasks(Exchange)
        if task.name not in result_names
        and can_combine_scans(task.layout, graph.get_fragment(task.name).spec)
    }
    for answer in estimates:
        replica_count = len(roster.get_member(answer.owner).nodes)
        for item, estimate in zip(answer.inputs, answer.estimates, strict=True):
            name, size = item.fragment_name, estimate.size_class
            is_small = size * _SOURCES_PER_BUCKET_MAX < bucket_bytes
            if item.keys or item.is_matched or is_small or name not in fragments:
                continue
            count_max = max(size // get_thresholds().bucketed_part_range_bytes_min, 1)
            count_max = min(count_max, get_stream_count_max(size, byte_count))
            part_ranges = list_part_ranges(estimate, count_max)
            # Other columns go to other replicas, and the same ones to those that have them cached.
            # Filtered rows are seldom cached, so their runs must not all meet on a few replicas.
            is_spread = len(part_ranges) < replica_count and fragments[name].spec.stated_terms
            affinity = run_id if is_spread else fragments[name].columns
            node_index = int(compute_digest((answer.owner, affinity))[:8], 16)
            for part_range in part_ranges:
                node_index = (node_index + 1) % replica_count
                yield Source(name, answer.owner, part_range, size // len(part_ranges), node_index)


def _assign_pieces(
    steps: Sequence[SavedStep], node_count: int, bucket_count: int
) -> dict[str, int]:
    """Deal each node's pieces to the buckets that it computes while all nodes take part."""
    buckets, counts = {}, Counter[int]()
    for piece in (piece for step in steps for piece in step.pieces):
        index = piece.node_index
        buckets[piece.piece_id] = (index + counts[index] * node_count) % bucket_count
        counts[index] += 1
    return buckets


def can_combine_scans(layout: FragmentLayout, spec: ScanSpec) -> bool:
    """Return whether the buckets of a part range may come from different scans of it.

    Two scans may group the parts differently. They then keep other rows under a LIMIT, and
    represent a group by other combinations of its minimums, which a hash of all columns reads.
    """
    hashes_all_columns = layout.spreads_nulls or not layout.key_indexes
    if isinstance(spec.reduction, Distinct):
        return not hashes_all_columns or len(spec.reduction.minimum_columns) <= 1
    return spec.reduction is None
