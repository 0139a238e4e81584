from datetime import datetime
from decimal import Decimal

import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry.model.errors import InvalidRequestError
from consentry.tables.parquet_tasks import describe_part
from tests.unit.loading.conversion import convert

INT96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}
BOOL8_FLAGS = pa.array([0, 2], pa.int8()).cast(pa.bool8())
NANOSECONDS = pa.array([1_768_291_200_123_456_789, None], pa.timestamp("ns"))
END_OF_TIME = pa.array([datetime(9999, 12, 31), None], pa.timestamp("us"))
WIDE_TEXTS = ["12345678901234567.01", "-0.05", "100", "0"]


@pytest.fixture
def write_file(tmp_path):
    def write(columns, **options):
        pq.write_table(pa.table(columns), tmp_path / "data.parquet", **options)
        return tmp_path / "data.parquet"

    return write


@pytest.mark.parametrize("data_type", [pa.decimal256(50, 2), pa.decimal256(76, 38)])
@pytest.mark.parametrize("schema", [None, {"v": "DECIMAL(38,2)"}])
def test_wide_decimal_is_exact(write_file, data_type, schema):
    path = write_file({"v": pa.array([*map(Decimal, WIDE_TEXTS), None], data_type)})
    expected = ["12345678901234567.01", "-0.05", "100.00", "0.00", None]
    assert convert(path, schema=schema) == {"v": ("DECIMAL(38,2)", expected)}


def test_decimal_that_fits_no_type_needs_a_declaration(write_file):
    text = "1" * 45 + ".5"
    path = write_file({"v": pa.array([Decimal(text)], pa.decimal256(50, 2))})
    with pytest.raises(InvalidRequestError, match=r"row 1, column 'v'.* declare another type"):
        convert(path)
    assert convert(path, schema={"v": "VARCHAR"}) == {"v": ("VARCHAR", [text])}


@pytest.mark.parametrize(("unit", "factor"), [("s", 1), ("ms", 10**3), ("ns", 10**9)])
def test_duration_keeps_its_unit(write_file, unit, factor):
    path = write_file({"v": pa.array([3600 * factor], pa.duration(unit))})
    assert convert(path) == {"v": ("INTERVAL", ["01:00:00"])}


def test_column_that_cannot_be_stored_can_be_left_out(write_file):
    path = write_file({"id": [1], "delays": pa.array([[1]], pa.list_(pa.duration("s")))})
    with pytest.raises(InvalidRequestError, match="column 'delays'"):
        convert(path)
    assert convert(path, columns=["id"]) == {"id": ("BIGINT", ["1"])}


def test_int96_timestamps_are_exact_or_refused(write_file):
    expected = ("TIMESTAMP_NS", ["2026-01-13 08:00:00.123456789", None])
    assert convert(write_file({"v": NANOSECONDS}, **INT96))["v"] == expected
    nested = pa.ListArray.from_arrays([0, 1], pa.StructArray.from_arrays([NANOSECONDS], ["t"]))
    assert ".123456789" in convert(write_file({"v": nested}, **INT96))["v"][1][0]
    expected = ("TIMESTAMP", ["9999-12-31 00:00:00", None])
    assert convert(write_file({"v": END_OF_TIME}, **INT96))["v"] == expected
    with pytest.raises(InvalidRequestError, match="both nanoseconds and years"):
        convert(write_file({"v": NANOSECONDS, "w": END_OF_TIME}, **INT96))


@pytest.mark.parametrize("options", [{}, {"use_dictionary": False, "data_page_version": "2.0"}])
def test_page_with_a_failing_checksum_is_refused(write_file, options):
    columns = {"id": [1, 2], "amount": [1_000_001, 1_000_002]}
    path = write_file(
        columns, write_page_checksum=True, compression="none", write_statistics=False, **options
    )
    assert describe_part(str(path)).row_count == 2
    old, new = (value.to_bytes(8, "little") for value in (1_000_002, 9_000_002))
    path.write_bytes(path.read_bytes().replace(old, new))
    with pytest.raises(InvalidRequestError, match="column 'amount' of row group 0 is corrupt"):
        convert(path, columns=["amount"])
    with pytest.raises(InvalidRequestError, match="column 'amount' of row group 0 is corrupt"):
        describe_part(str(path))


@pytest.mark.parametrize(
    "column",
    [
        pa.array([1], pa.duration("s")),
        pa.array([1], pa.decimal256(50, 2)),
        NANOSECONDS,
        BOOL8_FLAGS,
        pa.StructArray.from_arrays([BOOL8_FLAGS], ["flag"]),
    ],
)
def test_node_refuses_a_part_that_it_would_misread(write_file, column):
    with pytest.raises(InvalidRequestError, match=r"column 'v' .* would not be read exactly"):
        describe_part(str(write_file({"v": column}, use_deprecated_int96_timestamps=True)))


def test_node_refuses_a_part_only_if_it_would_drop_a_named_index(tmp_path):
    frame, path = pandas.DataFrame({"amount": [5, 6]}), tmp_path / "part.parquet"
    frame.to_parquet(path)
    assert describe_part(str(path)).row_count == 2
    frame.set_index(pandas.RangeIndex(1001, 1003, name="id")).to_parquet(path)
    with pytest.raises(InvalidRequestError, match=r"column 'id' .* a pandas index"):
        describe_part(str(path))
    assert convert(path)["id"] == ("BIGINT", ["1001", "1002"])
