"""Simulated data has no rows: each value records where it came from."""

from dataclasses import dataclass, field, replace

from consentry.wire.contract import Function

TABLES = ("transactions", "accounts")
RESULT_CHUNK_COUNT = 3
FRAME_ID = "frame"
FAILING_FUNCTION = Function("fail", "def fail(context): raise ValueError")


@dataclass(frozen=True, order=True)
class Slice:
    """One of a snapshot's Parquet parts, or its rows in one hash bucket."""

    owner: str
    table: str
    snapshot_id: str
    index: int
    count: int
    hash_share: tuple[str, int, int] = ("", 0, 1)  # Function, index and count of the bucket
    is_matched: bool = False  # Only the rows that its owner's own rows reference

    @property
    def path(self):
        return f"{self.owner}/{self.table}/{self.snapshot_id}/{self.index}/{self.count}"

    @classmethod
    def parse(cls, path):
        owner, table, snapshot_id, index, count = path.split("/")
        return cls(owner, table, snapshot_id, int(index), int(count))


@dataclass(frozen=True)
class Rows:
    """A staged part. A task passes the slices of its inputs on to its output."""

    attempt: object  # Under which they were released
    slices: tuple[Slice, ...]
    bucket: int | None = field(default=None, kw_only=True)  # In a task's output
    piece_ids: tuple[str, ...] = field(default=(), kw_only=True)  # Of the steps that they are from
    part_numbers: tuple[int, ...] = field(default=(), kw_only=True)  # Of a stream's `slices`


@dataclass(frozen=True)
class Derived:
    """A result, a saved step or a set of join keys."""

    contract_id: str
    run_id: str
    slices: tuple[Slice, ...]
    origin_ids: tuple[str, ...]  # The contracts of the saved steps that it read, transitively
    row_count: int
    created_at: float | None = None  # The loop time at which it was stored
    created_step: int = 0  # Join keys only
    attached_slices: tuple[Slice, ...] = ()  # Those behind the attached runs


def select_bucket(slices, function, bucket, bucket_count):
    return [replace(item, hash_share=(function, bucket, bucket_count)) for item in slices]


def is_exact_cover(slices, snapshot_id):
    """Return whether `slices` hold every row of one owner's snapshot exactly once."""
    function, _, hash_count = slices[0].hash_share
    expected = [
        (snapshot_id, index, slices[0].count, (function, hash_index, hash_count))
        for index in range(slices[0].count)
        for hash_index in range(hash_count)
    ]
    return [(s.snapshot_id, s.index, s.count, s.hash_share) for s in sorted(slices)] == expected


def create_chunk(result_id, chunk_index, partition=None):
    """A partition's offset is the index of its member among the recipients."""
    return f"{result_id}/{chunk_index}/{partition.offset if partition else ''}".encode()


def get_partition_index(chunk):
    return int(text) if (text := chunk.rpartition(b"/")[2]) else None


def get_result_id(chunk):
    return chunk.decode().partition("/")[0]
