"""Arguments and results of worker calls."""

import io
from enum import StrEnum

from msgspec import Struct

from consentry.engine.interface import InputEstimate
from consentry.model.contract import Conditions
from consentry.model.errors import ConsentryError
from consentry.model.identity import MemberInfo
from consentry.model.plan import Parameter, Plan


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
    """A self-contained Arrow IPC stream with one record batch."""

    row_count: int
    byte_count: int
    uncompressed_byte_count: int | None = None  # Set if the segment is a zstd frame
    unpacked_byte_count: int | None = None  # Set if columns may have narrower types than declared

    @property
    def arrow_byte_count(self) -> int:
        return self.unpacked_byte_count or self.uncompressed_byte_count or self.byte_count

    @property
    def has_byte_planes(self) -> bool:
        return self.uncompressed_byte_count is not None and self.unpacked_byte_count is not None

    @property
    def padded_byte_count(self) -> int:
        return -(-self.byte_count // 64) * 64


class SegmentFile(Struct, frozen=True):
    """An unlinked file that is the concatenation of `segments`, each padded to 64 bytes."""

    file: io.FileIO
    segments: list[Segment]

    @property
    def byte_count(self) -> int:
        return sum(segment.padded_byte_count for segment in self.segments)


class ScanOutput(Struct, frozen=True):
    data: SegmentFile
    is_last: bool


class ReceivedStream(Struct, frozen=True):
    """Either of the two has one item for each requested input, and the other is empty."""

    inputs: list[SegmentFile]
    estimates: tuple[InputEstimate, ...]


class InputPart(Struct, frozen=True):
    fragment_name: str
    owner: str
    data: SegmentFile


class ObjectFile(Struct, frozen=True):
    """An encrypted result or intermediate, with a key that opens no other object."""

    file: io.FileIO
    key: bytes


class ObjectSummary(Struct, frozen=True):
    byte_count: int
    checksum: str
    row_count: int


StepSummaries = dict[str, list[ObjectSummary]]  # Of the stripes, by `Step.name`


class ComputeRequest(Struct, frozen=True, kw_only=True):
    plan: Plan
    parameters: tuple[Parameter, ...]
    conditions: Conditions
    inputs: list[InputPart]
    intermediates: dict[str, list[ObjectFile]]  # Stripes, by `ReusedStep.name`
    steps: dict[str, list[ObjectFile]]  # Empty stripes, by `Step.name`
    memory_bytes: int
    partials: tuple[ObjectFile, ...] = ()


class FunctionOutcome(StrEnum):
    """All that the node learns from a function that had access to data, besides its output."""

    RETURNED = "returned"
    RAISED = "raised an exception"
    READ_OUTSIDE_CONTRACT = "read an input that the contract does not declare"
    EXCEEDED_MEMORY = "exceeded its memory limit"
    INVALID_RETURN_VALUE = (
        "returned something other than an Arrow table, a DataFrame, a dict of columns or a list "
        "of rows"
    )
