"""Divides a stream's scans into tasks that are short enough for a smaller run to wait for."""

import dataclasses
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from consentry.model.thresholds import get_thresholds
from consentry.workers.interface import Scan
from consentry.workers.messages import BUCKETED_BYTES_MAX, BUCKETED_ROW_COUNT_MAX

# Encoding and sending a byte costs about as much CPU time as filtering this many.
OUTPUT_COST_FACTOR = 4
_BUCKETED_ARROW_BYTES_MAX = 208 << 20  # A scanner holds ids and repeated text in far fewer bytes


@dataclass(frozen=True, slots=True)
class ScanTask:
    input_index: int
    scan: Scan  # Over consecutive candidate parts, without the terms that all their rows pass
    cost: float  # In bytes filtered
    output_bytes: float
    is_cacheable: bool = False
    part_number: int | None = None  # For its segments
    has_small_table: bool = False

    @property
    def is_long(self) -> bool:
        return self.cost > 2 * get_thresholds().scan_task_cost

    @property
    def is_bulk(self) -> bool:
        return self.cost > 8 * get_thresholds().scan_task_cost

    def split_by_part(self) -> list["ScanTask"]:
        count = len(self.scan.parts)
        scans = (replace(self.scan, parts=(part,)) for part in self.scan.parts)
        return [
            ScanTask(
                self.input_index,
                scan,
                self.cost / count,
                self.output_bytes / count,
                part_number=self.part_number,
            )
            for scan in scans
        ]


def list_scan_tasks(scans: Sequence[Scan]) -> list[ScanTask]:
    """Return tasks whose outputs, in order, are those of `scans`."""
    return [
        dataclasses.replace(task, has_small_table=is_small)
        for index, scan in enumerate(scans)
        for is_small in [has_small_table(scan)]
        for task in _iter_numbered_tasks(index, scan)
    ]


def has_small_table(scan: Scan) -> bool:
    """Return whether a scanner may keep the table decoded. `scan` is of a whole part range."""
    stored_bytes = scan.part_range_count * sum(part.byte_count for part in scan.parts)
    return stored_bytes <= get_thresholds().decoded_table_stored_bytes_max


def _iter_numbered_tasks(input_index: int, scan: Scan) -> Iterator[ScanTask]:
    """Apply `scan.retained_parts`."""
    if not (retained := dict(scan.retained_parts)):
        yield from _iter_tasks(input_index, scan)
        return
    bounds = sorted({0, len(scan.parts), *retained, *(index + 1 for index in retained)})
    for start, end in itertools.pairwise(bounds):
        if not retained.get(start):
            estimate = scan.estimate and replace(
                scan.estimate,
                row_counts=scan.estimate.row_counts[start:end],
                proved_terms=scan.estimate.proved_terms[start:end],
            )
            selected = replace(
                scan, parts=scan.parts[start:end], estimate=estimate, retained_parts=()
            )
            for task in _iter_tasks(input_index, selected):
                if task.scan.parts:
                    yield dataclasses.replace(task, part_number=start + 1)


def _iter_tasks(input_index: int, scan: Scan) -> Iterator[ScanTask]:
    if (estimate := scan.estimate) is None:
        byte_count = scan.estimate_output_bytes()
        yield ScanTask(input_index, scan, OUTPUT_COST_FACTOR * byte_count, byte_count)
        return
    thresholds = get_thresholds()
    row_cost = estimate.filter_row_bytes + OUTPUT_COST_FACTOR * estimate.output_row_bytes
    # An aggregate with few groups gains nothing from a long task.
    has_many_groups = scan.spec.is_grouped and estimate.output_row_bytes >= 1
    row_count_max = (
        thresholds.aggregated_row_count_max
        if has_many_groups
        else thresholds.scan_task_cost / row_cost
    )
    if scan.bucket_hash is not None and estimate.output_row_bytes:
        output_bytes = scan.bucket_hash.bucket_count * thresholds.bucket_segment_bytes
        limits = [(BUCKETED_BYTES_MAX, thresholds.aggregated_row_count_max)]
        if not scan.spec.is_grouped:  # A hash table would need that memory.
            limits.append((_BUCKETED_ARROW_BYTES_MAX, BUCKETED_ROW_COUNT_MAX))
        for bytes_max, count_max in limits:
            target = min(min(output_bytes, bytes_max) / estimate.output_row_bytes, count_max)
            row_count_max = max(row_count_max, target)
    proved_terms = estimate.proved_terms or (frozenset(),) * len(scan.parts)
    specs = {indexes: scan.spec.omit_terms(indexes) for indexes in set(proved_terms)}
    are_shared = [not specs[indexes].has_run_inputs for indexes in proved_terms]
    for indexes in _group_parts(estimate.row_counts, are_shared, row_count_max):
        row_count = sum(estimate.row_counts[index] for index in indexes)
        selected = replace(scan, parts=tuple(scan.parts[index] for index in indexes))
        proved = frozenset.intersection(*[proved_terms[i] for i in indexes] or [frozenset()])
        spec = specs.get(proved) or scan.spec.omit_terms(proved)
        yield ScanTask(
            input_index,
            replace(selected, spec=spec, estimate=None),
            row_count * row_cost,
            row_count * estimate.output_row_bytes,
            is_cacheable=bool(indexes and estimate.proved_terms),
        )


def _group_parts(
    row_counts: Sequence[int], are_shared: Sequence[bool], row_count_max: float
) -> Iterator[list[int]]:
    """Omit the parts without candidate rows. Yield at least one group, which may be empty.

    `are_shared` says for each part whether other runs can have its output.
    """
    # Each append changes the last, small parts. They would make the whole group miss the cache.
    small_row_count = max(row_counts, default=0) // 2
    group: list[int] = []
    total = 0
    for index, row_count in enumerate(row_counts):
        if not row_count:
            continue
        is_tail = bool(group and are_shared[group[-1]]) and (
            row_count < small_row_count <= row_counts[group[-1]]
        )
        if is_tail or (group and total + row_count > row_count_max):
            yield group
            group, total = [], 0
        group.append(index)
        total += row_count
    yield group
