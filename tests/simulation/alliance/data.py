"""Simulated data has no rows: each value records where it came from."""

from dataclasses import dataclass

from consentry.model.contract import Function

TABLES = ("transactions", "accounts")
RESULT_CHUNK_COUNT = 3
FAILING_FUNCTION = Function("fail", "def fail(context): raise ValueError")


@dataclass(frozen=True, order=True)
class Slice:
    """One slice of a snapshot. `path` stands for its Parquet parts."""

    owner: str
    table: str
    snapshot_id: str
    index: int
    count: int

    @property
    def path(self):
        return f"{self.owner}/{self.table}/{self.snapshot_id}/{self.index}/{self.count}"

    @classmethod
    def parse(cls, path):
        owner, table, snapshot_id, index, count = path.split("/")
        return cls(owner, table, snapshot_id, int(index), int(count))


@dataclass(frozen=True)
class Derived:
    """A result or an intermediate."""

    contract_id: str
    run_id: str
    slices: tuple[Slice, ...]
    origin_ids: tuple[str, ...]  # The contracts of the intermediates that it read, transitively
    row_count: int
    created_at: float | None = None  # The loop time at which it was stored


def create_chunk(result_id, chunk_index):
    return f"{result_id}/{chunk_index}".encode()


def get_result_id(chunk):
    return chunk.decode().partition("/")[0]
