"""Chooses the row count of the Arrow batches that a scan exports, from its parts' footers."""

import itertools
from collections.abc import Iterable

from msgspec.structs import replace

from consentry.model.part_files import PartFile
from consentry.workers.database import BATCH_ROW_COUNT
from consentry.workers.interface import Scan
from consentry.workers.part_file_system import read_footer

_BATCH_BYTES_MAX = 64 << 20  # A full batch of rows of up to 546 bytes


def split_by_row_width(scan: Scan) -> list[tuple[Scan, int]]:
    """Return scans whose outputs, in order, are that of `scan`, each with its batches' row count.

    One row count for all parts would export narrow rows in the small batches of the widest.
    """
    names = {name.lower() for name in scan.spec.source_columns}
    if _compute_batch_row_count(scan.parts, names) == BATCH_ROW_COUNT:
        return [(scan, BATCH_ROW_COUNT)]
    groups = itertools.groupby(
        scan.parts, lambda part: _round_row_count(_BATCH_BYTES_MAX / _get_row_bytes(part, names))
    )
    return [
        (replace(scan, parts=parts), _compute_batch_row_count(parts, names))
        for parts in (tuple(group) for _, group in groups)
    ]


def _compute_batch_row_count(parts: Iterable[PartFile], names: set[str]) -> int:
    """Return `BATCH_ROW_COUNT`, or a power of two if the widest rows exceed `_BATCH_BYTES_MAX`."""
    part_sizes = [
        (_get_row_bytes(part, names), read_footer(part).row_count) for part in parts if names
    ]
    batch_row_count, available_bytes = 0, float(_BATCH_BYTES_MAX)
    for row_bytes, row_count in sorted(part_sizes, reverse=True):
        if row_bytes * row_count > available_bytes:
            return _round_row_count(batch_row_count + available_bytes / row_bytes)
        batch_row_count += row_count
        available_bytes -= row_bytes * row_count
    return BATCH_ROW_COUNT


def _get_row_bytes(part: PartFile, names: set[str]) -> float:
    """A footer omits the size of computed values, and counts each value of a dictionary once."""
    footer = read_footer(part)
    return max(sum(footer.uncompressed_bytes[name] for name in names) / max(footer.row_count, 1), 1)


def _round_row_count(row_count: float) -> int:
    if row_count >= BATCH_ROW_COUNT:
        return BATCH_ROW_COUNT
    return 1 << (max(int(row_count), 1).bit_length() - 1)
