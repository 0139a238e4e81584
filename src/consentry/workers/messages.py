"""Arguments and results of worker calls."""

import io
import itertools
from collections.abc import Iterable, Iterator
from enum import StrEnum

from msgspec import Struct

from consentry.ir.graph import CheckResult, Compute
from consentry.ir.plan import Parameter
from consentry.model.errors import ConsentryError
from consentry.model.identity import MemberInfo
from consentry.wire.contract import Conditions
from consentry.wire.retention import ScanKeys
from consentry.wire.storage import ResultPartition
from consentry.workers.interface import AttachedSource, InputEstimate, Partition, Relation

_RANGE_BYTES = 4 << 20  # A multiple of a segment's alignment, so a file's copy has no padding
BUCKETED_BYTES_MAX = 128 << 20  # The rows that a worker holds while it divides them into buckets
BUCKETED_ROW_COUNT_MAX = 3 << 20  # Sorting them takes about 40 bytes each


class LimitError(ConsentryError):
    """A job exceeded the limit that the message names, as in "the time limit of 5 s"."""

    code = "job_limit"


class MemoryLimitError(LimitError):
    """The supervisor killed the worker, or an operator that cannot spill ran out of memory."""

    code = "memory_limit"


class StreamSettings(Struct, frozen=True):
    """What a sender or receiver needs to authenticate its connections."""

    member: str
    certificate_file: str
    key_file: str
    members: tuple[MemberInfo, ...]


class Segment(Struct, frozen=True, array_like=True):
    """A self-contained record batch: an Arrow IPC stream, or packed columns."""

    row_count: int
    byte_count: int
    uncompressed_byte_count: int | None = None  # Set if the segment is a zstd frame
    unpacked_byte_count: int | None = None  # Set if columns are packed; their size as Arrow
    checksum: bytes = b""  # From before the first write. Empty for an encrypted object
    part_number: int | None = None  # Of the first part behind it, from 1. See `Scan.retained_parts`

    @property
    def arrow_byte_count(self) -> int:
        return self.unpacked_byte_count or self.uncompressed_byte_count or self.byte_count

    @property
    def padded_byte_count(self) -> int:
        return -(-self.byte_count // 64) * 64


class BucketSegment(Struct, frozen=True, array_like=True):
    bucket: int
    segment: Segment
    offset: int


class OutgoingSegment(Struct, frozen=True, array_like=True):
    input_index: int
    file: io.FileIO
    segment: Segment
    offset: int


class SegmentFile(Struct, frozen=True):
    """An unlinked file that holds `segments`, each padded to 64 bytes."""

    file: io.FileIO
    segments: list[Segment]
    offsets: list[int] | None = None  # By default, the file is the concatenation of `segments`
    buckets: list[int] = []  # Of each segment, if a scan has a `BucketHash`

    @property
    def byte_count(self) -> int:
        return sum(segment.padded_byte_count for segment in self.segments)

    def iter_segments(self) -> Iterator[tuple[Segment, int]]:
        """Yield each segment with its offset."""
        sizes = (segment.padded_byte_count for segment in self.segments)
        offsets = self.offsets or itertools.accumulate(sizes, initial=0)
        return zip(self.segments, offsets, strict=False)


def divide_file(file: io.FileIO, byte_count: int, start: int = 0) -> SegmentFile:
    """Senders and receivers do not parse segments, so these are just ranges of the file."""
    offsets = range(start, start + byte_count, _RANGE_BYTES)
    segments = [Segment(1, min(_RANGE_BYTES, offsets.stop - offset)) for offset in offsets]
    return SegmentFile(file, segments, list(offsets))


def group_by_bucket(file: io.FileIO, items: Iterable[BucketSegment]) -> dict[int, SegmentFile]:
    groups: dict[int, list[BucketSegment]] = {}
    for item in items:
        groups.setdefault(item.bucket, []).append(item)
    return {
        bucket: SegmentFile(file, [item.segment for item in group], [item.offset for item in group])
        for bucket, group in groups.items()
    }


class ScanOutput(Struct, frozen=True):
    data: SegmentFile
    is_last: bool


class ReceivedStream(Struct, frozen=True):
    """Either of the two has one item for each requested input, and the other is empty."""

    inputs: list[SegmentFile]
    estimates: tuple[InputEstimate, ...]
    keys: tuple[ScanKeys, ...] = ()


class InputPart(Struct, frozen=True):
    fragment_name: str
    owner: str
    data: SegmentFile
    first_row_id: int | None = None


class ObjectFile(Struct, frozen=True):
    """An encrypted result or saved step, with a key that opens no other object."""

    file: io.FileIO
    key: bytes
    byte_count: int = 0  # If set, the object ends there, and the file may be longer


class ObjectSummary(Struct, frozen=True):
    byte_count: int
    checksum: str
    row_count: int
    partitions: dict[str, ResultPartition] = {}  # Of a partitioned result, by member


StepSummaries = dict[str, list[ObjectSummary]]  # Of the step files, by `Step.name`


class ComputeRequest(Struct, frozen=True, kw_only=True):
    task: Compute
    relations: tuple[Relation, ...]
    parameters: tuple[Parameter, ...]
    conditions: Conditions
    inputs: list[InputPart]
    saved_steps: dict[str, list[list[ObjectFile]]]  # Each piece's step files, by `Relation.name`
    steps: dict[str, list[ObjectFile]]  # Empty step files, by `Step.name`
    memory_bytes: int
    result_check: CheckResult = CheckResult()
    thread_count_max: int | None = None
    avoids_eager_rewrites: bool = False
    has_small_batches: bool = False  # Long values may have caused the lack of memory
    attached: AttachedSource | None = None
    attached_file: ObjectFile | None = None  # Of `attached.result`


class TaskShare(Struct, frozen=True, array_like=True):
    """One of the queries that together compute a task which does not fit in memory."""

    split_index: int = 0  # Selects rows of every `hash` input by their hash
    split_count: int = 1
    division_index: int = 0  # Selects segments of the divisible input
    division_count: int = 1


class TaskRequest(Struct, frozen=True):
    job: ComputeRequest
    partition: Partition
    shares: list[TaskShare]
    first_task_index: int
    is_compressed: bool
    steps: list[dict[str, list[ObjectFile]]]  # For each share, in place of `job.steps`


class FunctionOutcome(StrEnum):
    """All that the node learns from a function that had access to data, besides its output."""

    RETURNED = "returned"
    RAISED = "raised an exception"
    READ_OUTSIDE_CONTRACT = "read an input that the contract does not declare"
    EXCEEDED_MEMORY = "exceeded its memory limit"
    INVALID_RETURN_VALUE = (
        "returned something other than an Arrow table, a DataFrame, a dict of columns or a list "
        "of rows, or a column whose values no one type holds exactly"
    )
