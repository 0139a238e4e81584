"""Validation of Arrow data from another member. The node process must not import this module."""

import pyarrow


def validate_batch(batch: pyarrow.RecordBatch) -> None:
    """Raise `ValueError` unless `batch` can be read without leaving its buffers.

    Arrow's IPC reader does not check offsets, dictionary indexes or UTF-8.
    """
    batch.validate()
    for column in batch.columns:
        validate_column(column)


def validate_column(column: pyarrow.Array) -> None:
    """Check the values of a column whose batch has passed `RecordBatch.validate`."""
    # Every bit pattern of a fixed-width value is safe to read.
    if not (pyarrow.types.is_primitive(column.type) or pyarrow.types.is_decimal(column.type)):
        column.validate(full=True)
