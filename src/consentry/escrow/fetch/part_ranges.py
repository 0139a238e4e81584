"""Divides the inputs that an owner has estimated into one request for each of its replicas."""

import itertools
import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.consent.messages import InputRequest, PartRange
from consentry.model.errors import UnavailableError
from consentry.workers.interface import InputEstimate

# Far more streams overflow the queue of the node's link, which then loses control messages.
_STREAM_COUNT_TARGET = 32
_SIZE_CLASS_MAX = 1 << 50


@dataclass(frozen=True, slots=True)
class OwnerEstimate:
    owner: str
    inputs: Sequence[InputRequest]
    estimates: Sequence[InputEstimate]

    @property
    def byte_count(self) -> int:
        return sum(item.size_class for item in self.estimates)

    def omit_inputs(self, omitted: Collection[tuple[str, str]]) -> "OwnerEstimate":
        """`omitted` has pairs of an owner and a fragment name."""
        pairs = zip(self.inputs, self.estimates, strict=True)
        kept = [pair for pair in pairs if (self.owner, pair[0].fragment_name) not in omitted]
        return OwnerEstimate(self.owner, [pair[0] for pair in kept], [pair[1] for pair in kept])


def check_estimates(estimates: Sequence[InputEstimate], node_count: int) -> None:
    """Part ranges cover a snapshot exactly once only if their starts increase."""
    for estimate in estimates:
        starts = (0, *estimate.part_range_starts)
        is_increasing = all(first < second for first, second in itertools.pairwise(starts))
        is_bounded = len(starts) <= node_count and 0 < estimate.size_class <= _SIZE_CLASS_MAX
        if not (is_increasing and is_bounded):
            raise UnavailableError(f"the owner sent an invalid estimate: {estimate}")


def get_stream_count_max(owner_bytes: int, total_bytes: int) -> int:
    """Return an owner's share of a large run's streams, so that all owners finish together."""
    return math.ceil(_STREAM_COUNT_TARGET * owner_bytes / total_bytes)


def divide_requests(
    inputs: Sequence[InputRequest], estimates: Sequence[InputEstimate], stream_count_max: int
) -> list[list[InputRequest]]:
    """Return the inputs of each stream. Together they have every part range of `inputs` once."""
    part_ranges = [list_part_ranges(item, stream_count_max) for item in estimates]
    streams: list[list[InputRequest]] = [[] for _ in range(max(map(len, part_ranges)))]
    stream_cycle = itertools.cycle(streams)
    for request, input_part_ranges in zip(inputs, part_ranges, strict=True):
        for part_range in input_part_ranges:
            next(stream_cycle).append(replace(request, part_range=part_range))
    return streams


def list_part_ranges(estimate: InputEstimate, count_max: int) -> list[PartRange]:
    all_starts, size_class = (0, *estimate.part_range_starts), estimate.size_class
    count = min(len(all_starts), count_max)
    chosen = [all_starts[index * len(all_starts) // count] for index in range(count)]
    ends = [*chosen[1:], None]
    return [PartRange(*bounds, count, size_class) for bounds in zip(chosen, ends, strict=True)]
