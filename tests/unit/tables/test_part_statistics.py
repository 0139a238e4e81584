"""The statistics in a part's record are those of its rows."""

import pyarrow
import pyarrow.parquet
import pytest

from consentry.ir.columns import Column
from consentry.model.part_files import PartFile
from consentry.tables.parquet_tasks import describe_part
from consentry.wire.part_statistics import ColumnStatistics, encode_statistics, get_statistics


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (pyarrow.array([3, None, -7]), ColumnStatistics(1, "-7", "3")),
        (pyarrow.array([None, None], pyarrow.int32()), ColumnStatistics(2)),
        (pyarrow.array([1, 0], pyarrow.date32()), ColumnStatistics(0, "1970-01-01", "1970-01-02")),
        (pyarrow.array(["é", None, "abc"]), ColumnStatistics(1, value_bytes=5)),
        (pyarrow.array([float("nan"), 1.0]), ColumnStatistics(0)),
        (pyarrow.array([[1], None]), ColumnStatistics(1)),
    ],
)
def test_describe_part_returns_column_statistics(tmp_path, values, expected):
    pyarrow.parquet.write_table(pyarrow.table({"v": values}), tmp_path / "part")
    assert describe_part(str(tmp_path / "part")).statistics == (expected,)


def test_wrong_footer_does_not_affect_the_bounds(tmp_path):
    path, values = tmp_path / "part", [0x1122334455, 0x1122334466]
    pyarrow.parquet.write_table(pyarrow.table({"v": values}), path)
    data = path.read_bytes()
    offset = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    low, high = (value.to_bytes(8, "little") for value in values)
    path.write_bytes(data[:offset] + data[offset:].replace(high, low))
    assert pyarrow.parquet.read_metadata(path).row_group(0).column(0).statistics.max == values[0]
    assert describe_part(str(path)).statistics == (ColumnStatistics(0, *map(str, values)),)


def test_statistics_apply_only_to_a_column_of_the_same_name_and_type():
    column, statistics = Column("v", "BIGINT"), ColumnStatistics(0, "1", "2")
    part = PartFile("id", "path", 0, b"", 2, encode_statistics({column: statistics}))
    assert get_statistics(part, column) == statistics
    assert get_statistics(part, Column("v", "DATE")) is None
    assert get_statistics(PartFile("id", "path", 0, b""), column) is None
