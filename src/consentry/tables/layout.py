"""How a snapshot's parts are divided into slices, and which parts are merged."""

from collections.abc import Sequence

from consentry.model.tables import PART_BYTES_TARGET, PART_ROWS_TARGET
from consentry.tables.records import Part

MERGE_PART_COUNT_MIN = 8


def select_slice(parts: Sequence[Part], slice_index: int, slice_count: int) -> list[Part]:
    """Return the parts whose middle row lies in the slice's equal share of the rows."""
    doubled_row_count = 2 * sum(part.row_count for part in parts)
    selected_parts = []
    offset = 0
    for part in parts:
        doubled_middle = 2 * offset + part.row_count
        if part.row_count and doubled_middle * slice_count // doubled_row_count == slice_index:
            selected_parts.append(part)
        offset += part.row_count
    return selected_parts


def find_merge_start(parts: Sequence[Part]) -> int | None:
    """Return the index from which the trailing parts should become one part, or None.

    The first merged part is never larger than the others together. A row is therefore rewritten
    only a logarithmic number of times, and the unmerged parts shrink geometrically.
    """
    start_index = None
    row_count = byte_count = 0
    for index in reversed(range(len(parts))):
        part = parts[index]
        if (
            row_count + part.row_count > PART_ROWS_TARGET
            or byte_count + part.blob.byte_count > PART_BYTES_TARGET
        ):
            break
        if len(parts) - index >= MERGE_PART_COUNT_MIN and part.row_count <= row_count:
            start_index = index
        row_count += part.row_count
        byte_count += part.blob.byte_count
    return start_index
