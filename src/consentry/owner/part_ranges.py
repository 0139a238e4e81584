"""Decides whether an owner answers a request at once, or divides it among its replicas."""

import math
from collections.abc import Sequence

from consentry.model.thresholds import get_thresholds
from consentry.workers.interface import InputEstimate, Scan

# A part range costs a round trip, a connection and a ledger write. Each limit takes about as long.
_FILTERED_BYTES_PER_PART_RANGE = 128 << 20
_LOOKUP_SIZE_CLASS = 64 << 10


def estimate_inputs(
    scans: Sequence[Scan], node_count: int, unannounced_bytes_max: int
) -> list[InputEstimate] | None:
    """Return None if this node should send all rows in the stream that asked for them."""
    estimates = [_estimate_input(scan, node_count) for scan in scans]
    is_small = sum(scan.estimate_output_bytes() for scan in scans) <= unannounced_bytes_max
    return None if is_small and not any(item.part_range_starts for item in estimates) else estimates


def _estimate_input(scan: Scan, node_count: int) -> InputEstimate:
    if scan.estimate is not None and scan.estimate.is_lookup:
        return InputEstimate(_LOOKUP_SIZE_CLASS, ())
    output_bytes = scan.estimate_output_bytes()
    size_class = 1 << round(math.log2(max(output_bytes, 1)))
    if scan.estimate is None:
        return InputEstimate(size_class, ())
    filtered_bytes = sum(scan.estimate.row_counts) * scan.estimate.filter_row_bytes
    count = max(
        filtered_bytes / _FILTERED_BYTES_PER_PART_RANGE,
        output_bytes / get_thresholds().output_bytes_per_part_range,
    )
    if scan.join_keys is not None:
        key_bytes = max(len(scan.join_keys.data), 1)
        count = min(
            count, filtered_bytes / (get_thresholds().filtered_bytes_per_key_byte * key_bytes)
        )
    count = min(math.ceil(count), node_count)
    return InputEstimate(size_class, _list_part_range_starts(scan.estimate.row_counts, count))


def _list_part_range_starts(row_counts: Sequence[int], part_range_count: int) -> tuple[int, ...]:
    """A part belongs to the equal share of the rows in which its middle row lies."""
    first_indexes: dict[int, int] = {}
    offset, total = 0, sum(row_counts)
    for index, row_count in enumerate(row_counts):
        if row_count:
            first_indexes.setdefault(
                (2 * offset + row_count) * part_range_count // (2 * total), index
            )
            offset += row_count
    return tuple(first_indexes.values())[1:]
