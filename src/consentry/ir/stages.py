"""How fragments are hashed into buckets, and what determines the stages of a plan."""

from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta, Struct

from consentry.ir.plan import PlanRequest, ReuseRequest
from consentry.ir.scans import ScanExpression
from consentry.model.encoding import compute_digest
from consentry.model.errors import ConflictError

# A stage's SQL may use this parameter. Each of the stage's tasks binds another integer to it.
TASK_INDEX_PARAMETER = "_task_index"
HASH_KEY_COUNT_MAX = 8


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


class StepSize(Struct, frozen=True):
    byte_count: int  # As stored, with all columns
    row_count: int
    piece_count: int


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
    memory_bytes: int = 0  # The most that a task can have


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
