"""A plan divided into stages, which the nodes of an escrow run in parallel.

Each fragment and each stage's output is a relation that consists of `bucket_count` buckets. With a
hash expression, a row is in bucket `hash % bucket_count`. Without one, each row is in any one
bucket, so a stage's output can stay in the bucket that produced it.

A task evaluates a stage's SQL once, and the stage's output is the union of its tasks' outputs. That
union is the same for every way to form tasks that keeps rows of equal hash together:

- one task per bucket, for any `bucket_count`;
- one task for several small buckets;
- several tasks for a bucket that does not fit in memory: see `format_split_filter`;
- several tasks for a bucket with a hot key: see `StageInput.is_divisible`.
"""

from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from consentry.ir.plan import Column, Plan, PlanRequest, ReusedStep, ReuseRequest, SqlTraits, Step
from consentry.ir.scans import ScanExpression
from consentry.model.encoding import compute_digest
from consentry.model.errors import ConflictError

# A stage's SQL may use this parameter. Each of the stage's tasks binds another integer to it.
TASK_INDEX_PARAMETER = "_task_index"
TASK_COUNT_MAX = 1 << 22
HASH_KEY_COUNT_MAX = 8

# Which rows of an input a task reads. hash: those of its bucket. split: any share, provided that
# each row reaches exactly one task. broadcast: all rows.
Distribution = Literal["hash", "split", "broadcast"]


class FragmentKeys(Struct, frozen=True):
    """The expressions by which a fragment can be hashed. They follow from the contract alone."""

    fragment_name: str
    expressions: tuple[ScanExpression, ...]  # Over the fragment's output columns
    # These place a row that no key places. None is a partial aggregate, which depends on the scan.
    spread_columns: tuple[str, ...]


class FragmentLayout(Struct, frozen=True, omit_defaults=True):
    """The escrow's choice of a fragment's hash. It holds no SQL and no size."""

    fragment_name: str
    # Into `FragmentKeys.expressions`. If empty, no stage relies on a row's bucket.
    key_indexes: Annotated[tuple[int, ...], Meta(max_length=HASH_KEY_COUNT_MAX)] = ()
    spreads_nulls: bool = False  # A row with a NULL key matches nothing, and goes to any bucket
    keys_digest: str = ""  # Of the `FragmentKeys`, which another release may list differently


class StageInput(Struct, frozen=True, omit_defaults=True):
    """A fragment, a reused step or a stage's output. A stage can read one in several ways."""

    name: str  # Relation name in the stage's SQL
    source_name: str  # Of the fragment, reused step or stage
    distribution: Distribution
    # For `hash`: the source's hash, over the relation `name` in the escrow
    hash_sql: str | None = None
    # For `hash`: several tasks may each read any share of this input's bucket, if each of them
    # reads the whole bucket of every other input. True for at most one input of a stage.
    is_divisible: bool = False


class Stage(Struct, frozen=True, omit_defaults=True):
    """A SELECT over `inputs`. It may use contract parameters and `MIN_GROUP_SIZE_PARAMETER`.

    A fragment has the same columns as in a job that runs the whole plan. Its `STAGED_ROW_ID` must
    be unique across all buckets, and equal in every task that reads the row.
    """

    name: str
    inputs: tuple[StageInput, ...]
    sql: str
    columns: tuple[Column, ...]
    hash_sql: str | None = None  # A non-NULL UBIGINT over `columns`; may use contract parameters
    # If false, a task that runs again on the same rows may output other rows, so all consumers of
    # its first output must run again too.
    is_deterministic: bool = True
    estimated_bytes: int = 0  # Of the whole output
    # Each task first saves its piece of these, which `sql` and later steps then read by name.
    steps: tuple[Step, ...] = ()
    has_join_cycle: bool = False  # As in `Query`
    traits: SqlTraits = SqlTraits()

    @property
    def is_single(self) -> bool:
        """Whether it has exactly one task. A broadcast of its output must keep the row order."""
        return all(item.distribution == "broadcast" for item in self.inputs)


class StepSize(Struct, frozen=True):
    byte_count: int  # As stored, with all columns
    row_count: int
    piece_count: int


class ReusedRelation(Struct, frozen=True):
    """A task reads any share of its pieces, or all of them. It has no hash."""

    step: ReusedStep
    columns: tuple[Column, ...]  # Output of `step.sql`


class StageRequest(Struct, frozen=True):
    """Everything that determines a `StagePlan`. Only the escrow knows it."""

    request: PlanRequest
    # (fragment name, estimated Arrow bytes from all owners), each rounded to a power of two
    fragment_bytes: tuple[tuple[str, int], ...]
    bucket_count: int  # Weighs the cost of a broadcast. The plan is correct for any count.
    measures_groups: bool  # If false, the queries of `StagePlan.final` measure no group
    # (lowercase name, value) of the small integer parameters, which may bound a recursion
    integers: tuple[tuple[str, int], ...] = ()
    reuse: ReuseRequest | None = None  # Asks for the stages of the plan that this one yields
    step_sizes: tuple[StepSize, ...] = ()  # Of each of `reuse.candidates`


class StagePlan(Struct, frozen=True):
    """Reads the fragments of the request's `Plan`. Each of their rows leaves its owner once."""

    layouts: tuple[FragmentLayout, ...]  # One per fragment
    stages: tuple[Stage, ...]  # Each after the stages that it reads
    # The last stage runs once. It alone checks conditions and yields the result.
    final: Plan  # Has only the fragments and steps that it reads in full, or that it saves
    final_inputs: tuple[str, ...]  # The stages whose whole output `final` reads, by their names
    # Fragments whose `STAGED_ROW_ID` is read. If a bucket of one is staged again with other ids,
    # all consumers of that bucket must run again.
    numbered_fragments: tuple[str, ...]
    engine_version: str  # DuckDB's, on which hashes depend. Every owner's must be equal.
    reused_relations: tuple[ReusedRelation, ...] = ()

    def get_stage(self, name: str) -> Stage:
        return next(stage for stage in self.stages if stage.name == name)

    def list_reused_steps(self, stage: Stage) -> list[ReusedStep]:
        """Return the reused steps among the inputs of `stage`, each with the name of its input."""
        steps = {item.step.name: item.step for item in self.reused_relations}
        inputs = (item for item in stage.inputs if item.source_name in steps)
        return [replace(steps[item.source_name], name=item.name) for item in inputs]


def format_hash(keys: Sequence[str], spread_columns: Sequence[str] = ()) -> str:
    """Return the hash of `keys`. A row with a NULL key is hashed by any `spread_columns`."""
    # The second hash keeps the bucket independent of the slots in DuckDB's hash tables.
    sql = f"hash(hash({', '.join(keys)}))"
    if not spread_columns:
        return sql
    has_null = " OR ".join(f"({key}) IS NULL" for key in keys)
    return f"CASE WHEN {has_null} THEN {format_hash(spread_columns)} ELSE {sql} END"


def format_fragment_hash(keys: FragmentKeys, layout: FragmentLayout) -> str:
    """Return the hash that an owner evaluates on the fragment's output.

    `keys` must come from the owner's own planner. Raises `ConflictError` for an invalid `layout`.
    """
    if not all(0 <= index < len(keys.expressions) for index in layout.key_indexes):
        raise ConflictError(
            f"key_indexes={layout.key_indexes} is out of range: {keys.fragment_name} has "
            f"{len(keys.expressions)} hash keys"
        )
    if layout.keys_digest != compute_digest(keys):
        raise ConflictError(f"this release derives other hash keys for {keys.fragment_name}")
    if not layout.key_indexes:
        return format_hash(keys.spread_columns or ["0"])
    expressions = [keys.expressions[index].sql for index in layout.key_indexes]
    return format_hash(expressions, keys.spread_columns if layout.spreads_nulls else ())


def list_block_buckets(block_index: int, bucket_count: int) -> range:
    """Return the buckets in a block of a task's output. Below `bucket_count`, that is one bucket.

    A small output has fewer blocks. With `bucket_count >> level` of them, a row is in the block
    `level * bucket_count + hash % (bucket_count >> level)`.
    """
    level, first_bucket = divmod(block_index, bucket_count)
    return range(first_bucket, bucket_count, bucket_count >> level)


def find_block_indexes(buckets: Sequence[int], bucket_count: int) -> set[int]:
    """Return the blocks that have one of `buckets`."""
    levels = range((bucket_count & -bucket_count).bit_length())
    return {
        level * bucket_count + bucket % (bucket_count >> level)
        for level in levels
        for bucket in buckets
    }


def format_split_filter(hash_sql: str, split_count: int, split_index: int) -> str:
    """Return the predicate on each `hash` input that selects one of a bucket's `split_count` tasks.

    It uses the hash's high bits, which are independent of the bucket.
    """
    return f"(({hash_sql}) >> 32) % {split_count} = {split_index}"
