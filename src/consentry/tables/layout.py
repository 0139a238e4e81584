"""Which of a snapshot's parts are merged."""

from collections.abc import Sequence

from consentry.contracts.table_rules import PART_BYTES_TARGET, PART_ROWS_TARGET
from consentry.tables.records import Part

MERGE_PART_COUNT_MIN = 8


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
