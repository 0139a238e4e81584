"""Regroups the small batches of a DuckDB export, whose row count is fixed, by their size."""

from collections.abc import Iterator

import pyarrow

from consentry.workers.database import BATCH_ROW_COUNT

BATCH_BYTES_MAX = 32 << 20


def merge_batches(reader: pyarrow.RecordBatchReader) -> pyarrow.RecordBatchReader:
    """Only a batch that `reader` returned has more than `BATCH_BYTES_MAX`."""

    def iter_merged_batches() -> Iterator[pyarrow.RecordBatch]:
        pending, row_count, byte_count = list[pyarrow.RecordBatch](), 0, 0
        with reader:
            for batch in reader:
                batch_bytes = batch.get_total_buffer_size()
                row_count, byte_count = row_count + batch.num_rows, byte_count + batch_bytes
                if pending and (row_count > BATCH_ROW_COUNT or byte_count > BATCH_BYTES_MAX):
                    yield _concatenate_batches(pending)
                    pending, row_count, byte_count = [], batch.num_rows, batch_bytes
                pending.append(batch)
        if pending:
            yield _concatenate_batches(pending)

    return pyarrow.RecordBatchReader.from_batches(reader.schema, iter_merged_batches())


def _concatenate_batches(batches: list[pyarrow.RecordBatch]) -> pyarrow.RecordBatch:
    return batches[0] if len(batches) == 1 else pyarrow.concat_batches(batches)
