"""Decides whether a run has stages, into how many buckets its rows go, and who sends them."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.messages import BUCKET_COUNT_MAX, PartRange
from consentry.consent.resources import Resources
from consentry.escrow.admission import Admission
from consentry.escrow.attempts import Execution
from consentry.escrow.fetch.part_ranges import (
    OwnerEstimate,
    get_stream_count_max,
    list_part_ranges,
)
from consentry.escrow.store.objects import SavedStep
from consentry.escrow.store.saved_steps import Reuse
from consentry.ir.plan import Fragment
from consentry.ir.scans import Distinct
from consentry.ir.stages import FragmentLayout, Stage, StageInput, StagePlan, StageRequest
from consentry.model.encoding import compute_digest
from consentry.model.errors import InvalidContractError
from consentry.model.thresholds import get_thresholds
from consentry.wire.consent import Snapshots
from consentry.wire.contract import Conditions
from consentry.wire.saved_steps import StepPiece
from consentry.workers.interface import Relation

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
    fragments: tuple[Fragment, ...]
    plan: StagePlan
    conditions: Conditions
    bucket_count: int
    bucket_bytes: int  # The target size of a bucket
    byte_count: int  # Estimated, of all fragments
    sources: tuple[Source, ...]  # The coordinating node stages all other rows
    saved_steps: dict[str, SavedStep] = {}  # By `ReusedStep.name`
    piece_buckets: dict[str, int] = {}  # The bucket of each of their pieces, by its id

    def compute_id(self) -> str:
        return compute_digest(self)

    def list_pulled_inputs(self) -> set[tuple[str, str]]:
        """Return the (owner, fragment name) pairs that the tasks pull themselves."""
        return {(item.owner, item.fragment_name) for item in self.sources}

    def find_stage(self, name: str) -> Stage | None:
        return next((stage for stage in self.plan.stages if stage.name == name), None)

    def get_fragment(self, name: str) -> Fragment:
        return next(fragment for fragment in self.fragments if fragment.name == name)

    def get_layout(self, name: str) -> FragmentLayout:
        return next(layout for layout in self.plan.layouts if layout.fragment_name == name)

    def get_relation(self, item: StageInput) -> Relation:
        if (stage := self.find_stage(item.source_name)) is not None:
            return Relation(item.name, stage.columns)
        for reused in self.plan.reused_relations:
            if reused.step.name == item.source_name:
                return Relation(item.name, reused.columns)
        return Relation.from_fragment(self.get_fragment(item.source_name), item.name)

    def list_step_pieces(self, item: StageInput, buckets: Sequence[int]) -> list[StepPiece]:
        """Return the pieces that a task of `buckets` reads, if `item` is a reused step."""
        step = self.saved_steps.get(item.source_name)
        return [
            piece
            for piece in (step.pieces if step else ())
            if item.distribution == "broadcast" or self.piece_buckets[piece.piece_id] in buckets
        ]

    def list_task_buckets(self, name: str) -> Sequence[int]:
        """Return the buckets that the tasks of a stage or fragment consume together."""
        if (stage := self.find_stage(name)) is not None:
            return range(1 if stage.is_single else self.bucket_count)
        if name in self.saved_steps:  # No task produces it
            return ()
        has_sources = any(source.fragment_name == name for source in self.sources)
        return range(STAGED_ROWS, self.bucket_count if has_sources else 0)

    def is_exchanged(self, item: StageInput) -> bool:
        """Return whether every task of `item`'s source can output rows of any bucket."""
        stage = self.find_stage(item.source_name)
        is_hashed = stage is not None and stage.hash_sql is not None
        return is_hashed or item.distribution == "broadcast"

    def list_producer_buckets(self, item: StageInput, buckets: Sequence[int]) -> Sequence[int]:
        """Return the task buckets of `item`'s source whose outputs can have rows of `buckets`."""
        candidates = self.list_task_buckets(item.source_name)
        if self.is_exchanged(item) or not candidates:
            return candidates
        return [bucket for bucket in (STAGED_ROWS, *buckets) if bucket in candidates]

    @property
    def group_bytes(self) -> int:
        """The size up to which one task takes several buckets. A larger one leaves threads idle."""
        return min(self.bucket_bytes // 2, _GROUP_BYTES_MAX)

    def is_local(self, stage: Stage) -> bool:
        """Return whether the output stays in its task's bucket, so that a task has only one."""
        return stage.hash_sql is None and is_read_by_bucket(self.plan, stage.name)

    def get_block_bytes(self, stage: Stage, buckets: Sequence[int]) -> int:
        """Return `StageTask.block_bytes`, at which a consumer's task can take a piece's buckets."""
        for consumer in self.plan.stages:
            names = [i.source_name for i in consumer.inputs if i.distribution != "broadcast"]
            has_groups = not self.is_local(consumer) and all(map(self.find_stage, names))
            if stage.name in names and not has_groups:
                return 0
        return self.group_bytes // 2 * len(buckets) // len(self.list_task_buckets(stage.name))

    def is_deterministic(self, name: str) -> bool:
        if (stage := self.find_stage(name)) is not None:
            return stage.is_deterministic
        # Another scan may group the table's parts differently.
        fragment = self.get_fragment(name)
        is_reduced = fragment.apply_reduction().spec.is_grouped
        return not (is_reduced or name in self.plan.numbered_fragments)


def list_final_inputs(plan: StagePlan) -> list[StageInput]:
    names = [*(fragment.name for fragment in plan.final.fragments), *plan.final_inputs]
    return [StageInput(name, name, "broadcast") for name in names]


def list_saving_inputs(plan: StagePlan) -> list[StageInput]:
    """Return an input for each stage that saves steps, whose tasks must all have an output."""
    return [StageInput(item.name, item.name, "broadcast") for item in plan.stages if item.steps]


def is_read_by_bucket(plan: StagePlan, name: str) -> bool:
    inputs = (item for stage in plan.stages for item in stage.inputs)
    return any(item.source_name == name and item.distribution != "broadcast" for item in inputs)


def choose_bucket_count(
    byte_count: int, node_count: int, slot_count: int, bucket_bytes: int
) -> int:
    """Return a power of two times `node_count`. Owners see it, so it is coarse."""
    parallel_count = min(node_count * slot_count, byte_count / _PARALLEL_BUCKET_BYTES_MIN)
    count_min = max(
        byte_count / max(bucket_bytes, get_thresholds().bucket_bytes_min), parallel_count
    )
    count = node_count
    while count < count_min and 2 * count <= BUCKET_COUNT_MAX:
        count *= 2
    return count


async def create_layout(
    resources: Resources,
    execution: Execution,
    fragment_bytes: Mapping[str, int],
    estimates: Sequence[OwnerEstimate],
    limit_bytes: int,
    admission: Admission,
    reuse: Reuse | None = None,
) -> ExecutionLayout | None:
    """Return None if the run is one job. `estimates` are of the rows that are not staged yet."""
    step_bytes = sum(step.blob.byte_count for step in reuse.sources) if reuse else 0
    is_spread = reuse is not None and reuse.holder is None
    is_spread &= step_bytes * _SPREAD_STEPS_PER_LIMIT > admission.partition_bytes
    byte_count = sum(fragment_bytes.values()) + step_bytes
    if byte_count <= limit_bytes and not is_spread:
        return None
    roster, fragments = resources.environment.roster, (reuse or execution.plan).plan.fragments
    memory_bytes = admission.large_bytes
    bucket_bytes = min(
        limit_bytes // _BUCKETS_PER_LIMIT, memory_bytes // _BUCKETS_PER_MEMORY, _BUCKET_BYTES_MAX
    )
    node_count = len(roster.get_member(resources.member).nodes)
    bucket_count = choose_bucket_count(byte_count, node_count, admission.slot_count, bucket_bytes)
    factor = max(_PLANNED_LIMIT_BYTES_MIN / limit_bytes, 1)
    size_classes = tuple(
        (item.name, 1 << round(math.log2(max(factor * fragment_bytes.get(item.name, 0), 1))))
        for item in fragments
    )
    measures_groups = not execution.conditions.allows_single_values
    computation = execution.entry.contract.computation
    integers = tuple(
        (item.name.lower(), int(item.value))
        for item in execution.entry.contract.parameters
        if item.type in ("INTEGER", "BIGINT") and item.value in _SMALL_INTEGERS
    )
    request = StageRequest(computation, size_classes, bucket_count, measures_groups, integers)
    if reuse is not None:
        request = replace(request, reuse=reuse.request, step_sizes=reuse.step_sizes)
    plan = None
    with suppress(InvalidContractError):  # The plan for one job is within the planner's limits.
        plan = await resources.engine.create_stage_plan(request)
    if plan is None:
        return None
    get_fragment = execution.plan.plan.get_fragment
    run_id, sources = execution.held.attempt.run_id, []
    for answer in estimates:
        replica_count = len(roster.get_member(answer.owner).nodes)
        for item, estimate in zip(answer.inputs, answer.estimates, strict=True):
            name, size = item.fragment_name, estimate.size_class
            is_small = size * _SOURCES_PER_BUCKET_MAX < bucket_bytes
            if (
                item.keys
                or item.is_matched
                or is_small
                or not _is_distributed(plan, get_fragment(name))
            ):
                continue
            # Other columns go to other replicas, and the same ones to those that have them cached.
            node_index = int(compute_digest((answer.owner, get_fragment(name).columns))[:8], 16)
            part_ranges = list_part_ranges(estimate, get_stream_count_max(size, byte_count))
            for part_range in part_ranges:
                node_index = (node_index + 1) % replica_count
                sources.append(
                    Source(name, answer.owner, part_range, size // len(part_ranges), node_index)
                )
    return ExecutionLayout(
        execution.entry.contract_id,
        run_id,
        execution.snapshots,
        fragments,
        plan,
        execution.conditions,
        bucket_count,
        bucket_bytes,
        byte_count,
        tuple(sources),
        reuse.saved_steps if reuse else {},
        _assign_pieces(reuse.sources if reuse else (), node_count, bucket_count),
    )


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


def _is_distributed(plan: StagePlan, fragment: Fragment) -> bool:
    # The coordinating node needs all rows of a fragment that the final job reads.
    is_final = any(item.name == fragment.name for item in plan.final.fragments)
    is_bucketed = is_read_by_bucket(plan, fragment.name)
    return is_bucketed and not is_final and can_combine_scans(plan, fragment)


def can_combine_scans(plan: StagePlan, fragment: Fragment) -> bool:
    """Return whether the buckets of a part range may come from different scans of it.

    Two scans may group the parts differently. They then keep other rows under a LIMIT, and
    represent a group by other combinations of its minimums, which a hash of all columns reads.
    """
    layout = next(item for item in plan.layouts if item.fragment_name == fragment.name)
    hashes_all_columns = layout.spreads_nulls or not layout.key_indexes
    if isinstance(fragment.reduction, Distinct):
        return not hashes_all_columns or len(fragment.reduction.minimum_columns) <= 1
    return fragment.reduction is None
