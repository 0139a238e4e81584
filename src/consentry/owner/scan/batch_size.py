"""Chooses the row count of the Arrow batches that a scan exports, from its parts' footers."""

from consentry.workers.database import BATCH_ROW_COUNT
from consentry.workers.interface import Scan
from consentry.workers.part_file_system import read_footer

_BATCH_BYTES_MAX = 64 << 20  # A full batch of rows of up to 546 bytes


def compute_batch_row_count(scan: Scan) -> int:
    """Return `BATCH_ROW_COUNT`, or a power of two if the widest rows exceed `_BATCH_BYTES_MAX`.

    A footer omits the size of computed values, and counts each value of a dictionary once.
    """
    names = {name.lower() for name in scan.spec.source_columns}
    part_sizes = [
        (sum(footer.uncompressed_bytes[name] for name in names) / row_count, row_count)
        for footer in map(read_footer, scan.parts if names else ())
        if (row_count := footer.row_count)
    ]
    batch_row_count, available_bytes = 0, float(_BATCH_BYTES_MAX)
    for row_bytes, row_count in sorted(part_sizes, reverse=True):
        if row_bytes * row_count > available_bytes:
            batch_row_count += int(available_bytes / row_bytes)
            if batch_row_count < BATCH_ROW_COUNT:
                return 1 << (max(batch_row_count, 1).bit_length() - 1)
            break
        batch_row_count += row_count
        available_bytes -= row_bytes * row_count
    return BATCH_ROW_COUNT
