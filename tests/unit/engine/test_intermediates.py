import io
import os
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pyarrow
import pytest

from consentry.engine.messages import ObjectFile
from consentry.engine.worker import relations
from consentry.engine.worker.intermediates import open_intermediate, write_intermediate
from consentry.engine.worker.packing import DICTIONARY_TYPE, pack_column, unpack_column
from consentry.model.errors import UnavailableError


@pytest.mark.parametrize(
    ("values", "column_type", "packed_type"),
    [
        ([-128, None, 127], pyarrow.int64(), pyarrow.int8()),
        ([-129], pyarrow.int64(), pyarrow.int16()),
        ([128], pyarrow.int32(), pyarrow.int16()),
        ([-(2**31), 2**31 - 1], pyarrow.timestamp("us", "UTC"), pyarrow.int32()),
        ([2**31], pyarrow.int64(), pyarrow.int64()),
        ([-(2**63), 0], pyarrow.int64(), pyarrow.int64()),
        ([None], pyarrow.date32(), pyarrow.int8()),
        ([Decimal("-1.29")], pyarrow.decimal64(12, 2), pyarrow.int16()),
        ([Decimal(1)], pyarrow.decimal128(38, 0), pyarrow.decimal128(38, 0)),
        ([1], pyarrow.uint64(), pyarrow.uint64()),
        (list(map(str, range(128))), pyarrow.string(), DICTIONARY_TYPE),
        ([None], pyarrow.string(), DICTIONARY_TYPE),
        (["0"] * 2000 + list(map(str, range(129))), pyarrow.string(), pyarrow.string()),
    ],
)
def test_packing_is_lossless_at_the_limits_of_each_type(values, column_type, packed_type):
    chunk = pyarrow.array(values, column_type)
    column = pyarrow.chunked_array([chunk[:1], chunk[1:], chunk])
    packed = pack_column(column)
    assert packed.type == packed_type
    assert unpack_column(packed, column_type).equals(column)


def create_table(batch_count):
    """`mixed` fits a dictionary only in the first batch, and `number` needs more bits in each."""
    batches = [
        pyarrow.record_batch(
            {
                "number": [row_index << 8 * batch_index for row_index in range(200)],
                "owner": [f"bank_{batch_index}"] * 199 + [None],
                "mixed": [str(row_index * batch_index) for row_index in range(200)],
            }
        )
        for batch_index in range(max(batch_count, 1))
    ]
    return pyarrow.Table.from_batches(batches[:batch_count], batches[0].schema)


def write_stripes(directory, table, stripe_count):
    stripes = [
        ObjectFile(io.FileIO(directory / str(index), "x+"), os.urandom(32))
        for index in range(stripe_count)
    ]
    with ThreadPoolExecutor(2) as executor:
        summaries = write_intermediate(table.to_reader(), stripes, executor, 0)
    assert sum(summary.row_count for summary in summaries) == table.num_rows
    return stripes


@pytest.mark.parametrize("batch_count", [0, 1, 7])
@pytest.mark.parametrize("stripe_count", [1, 3])
@pytest.mark.parametrize("group_bytes", [1, 10_000])
def test_stripes_preserve_the_rows_and_their_order(
    tmp_path, monkeypatch, batch_count, stripe_count, group_bytes
):
    monkeypatch.setattr(relations, "_GROUP_BYTES_MIN", group_bytes)
    table = create_table(batch_count)
    stripes = write_stripes(tmp_path, table, stripe_count)
    actual = pyarrow.table(open_intermediate([stripes], None))
    assert actual.cast(table.schema).equals(table)
    for stripe in stripes:
        stripe.file.close()


def test_missing_stripe_is_detected(tmp_path):
    stripes = write_stripes(tmp_path, create_table(7), 3)
    for stripe_count in (0, 2):
        with pytest.raises(UnavailableError, match="incomplete"):
            open_intermediate([stripes[:stripe_count]], None)
    for stripe in stripes:
        stripe.file.close()
