import io
import os
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pyarrow
import pytest

from consentry.escrow.compute import relations
from consentry.escrow.compute.session import open_session
from consentry.escrow.store import step_format as saved_steps
from consentry.escrow.store.packing import DICTIONARY_TYPE, pack_column, unpack_column
from consentry.escrow.store.step_format import open_saved_step, write_saved_step
from consentry.wire.saved_steps import DamagedStepError
from consentry.workers.messages import ObjectFile
from tests.support.thresholds import override_thresholds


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
        ([Decimal("-9999999.99")], pyarrow.decimal64(12, 2), pyarrow.int32()),
        ([Decimal("-10000000")], pyarrow.decimal64(12, 2), pyarrow.decimal64(12, 2)),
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


def write_step_files(directory, table, step_file_count):
    step_files = [
        ObjectFile(io.FileIO(directory / str(index), "x+"), os.urandom(32))
        for index in range(step_file_count)
    ]
    with ThreadPoolExecutor(2) as executor:
        summaries = write_saved_step(table.to_reader(), step_files, executor, 0)
    assert sum(summary.row_count for summary in summaries) == table.num_rows
    return step_files


@pytest.mark.parametrize("batch_count", [0, 1, 7])
@pytest.mark.parametrize("step_file_count", [1, 3])
@pytest.mark.parametrize("group_bytes", [1, 10_000])
def test_step_files_preserve_the_rows_and_their_order(
    tmp_path, batch_count, step_file_count, group_bytes
):
    override_thresholds(decoded_group_bytes_min=group_bytes)
    table = create_table(batch_count)
    step_files = write_step_files(tmp_path, table, step_file_count)
    actual = pyarrow.table(open_saved_step([step_files], None))
    assert actual.cast(table.schema).equals(table)
    for step_file in step_files:
        step_file.file.close()


def test_missing_step_file_is_detected(tmp_path):
    step_files = write_step_files(tmp_path, create_table(7), 3)
    for step_file_count in (0, 2):
        with pytest.raises(DamagedStepError, match="incomplete"):
            open_saved_step([step_files[:step_file_count]], None)
    for step_file in step_files:
        step_file.file.close()


@pytest.mark.parametrize(
    ("first_values", "second_values", "column_type"),
    [
        ([-128, None, 127], [None, None, -129], pyarrow.int64()),
        ([1, 2, 3], [2**31, None, 0], pyarrow.int64()),
        ([1, None, 3], [4, 5, 6], pyarrow.int16()),
        ([1, 2, 3], [2**64 - 1, None, 0], pyarrow.uint64()),
        ([0.5, None, 1e300], [0.0, 1.0, 2.0], pyarrow.float64()),
        ([1, None, -1], [0, Decimal("9999999.99"), None], pyarrow.decimal64(12, 2)),
        ([1, None, -1], [0, Decimal("10000000"), None], pyarrow.decimal64(12, 2)),
        ([0, None, 0], [0, Decimal("1e-12"), None], pyarrow.decimal64(18, 12)),
        ([1, None, -1], [0, 1, 2], pyarrow.decimal32(4, 1)),
        ([1, None, -1], [0, 10**30, 2], pyarrow.decimal128(38, 2)),
        ([1, None, 2], [0, 20_000, 1], pyarrow.date32()),
        ([1, None, 2], [0, 2**50, 1], pyarrow.timestamp("us", "UTC")),
        ([(1, 2, 3000), None, None], [None] * 3, pyarrow.month_day_nano_interval()),
        ([True, None, False], [None] * 3, pyarrow.bool_()),
        (["a", None, ""], ["", "", ""], pyarrow.string()),
        (["a", "b", "a"], [None] * 3, pyarrow.string()),
        (["a", "b", "a"], ["long" * 5000, None, "b"], pyarrow.string()),
        ([[1], None, []], [[2, None], [3], None], pyarrow.list_(pyarrow.int64())),
    ],
)
def test_step_has_the_same_type_and_values_in_sql(
    tmp_path, monkeypatch, first_values, second_values, column_type
):
    """Each group has a sliced batch and a whole one, and the groups are packed differently."""
    monkeypatch.setattr(saved_steps, "group_by_size", lambda items, *_: zip(items, items))  # noqa: B905
    arrays = [pyarrow.array(values * 5, column_type) for values in (first_values, second_values)]
    table = pyarrow.table({"value": pyarrow.chunked_array(c for a in arrays for c in (a[4:], a))})
    step_files = write_step_files(tmp_path, table, 2)
    with open_session({}, 1, 1 << 30) as session:
        session.add_source("actual", open_saved_step([step_files], None))
        session.add_source("expected", relations.create_table_source(table))
        actual, expected = (
            session.open_reader(f"SELECT value, typeof(value) FROM {name}").read_all()
            for name in ("actual", "expected")
        )
    assert actual.equals(expected)
    for step_file in step_files:
        step_file.file.close()
