"""Another member's segment cannot pass DuckDB a value that it would read out of bounds."""

import duckdb
import pyarrow
import pytest

from consentry.streams.codec.segments import decode_segment, encode_segment

VALUES = {
    "BIT": (["'101'", "'00000000'"], [b"", b"\xff\xff", b"\x03"]),
    "BIGNUM": (["0", "-5", "300", f"'-{10**80}'"], [b"", b"\x80\0\0", b"\x80\xff\xff\x01"]),
    "TIME": (["'00:00:00'", "'24:00:00'"], [-1, 2**63 - 1]),
    "TIMETZ": (["'00:00:00+15:59:59'", "'24:00:00-15:59:59'"], [b"\xff" * 8]),
}


def transfer_column(column):
    segment, data = encode_segment(pyarrow.record_batch({"value": column}), is_compressed=True)
    return decode_segment(segment, bytes(data)).column(0)


@pytest.mark.parametrize("repeat_count", [1, 5000])
@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("type_name", VALUES)
def test_only_well_formed_values_are_read(type_name, is_nested, repeat_count):
    def create_column(values):
        column = pyarrow.concat_arrays([values] * repeat_count)
        items = pyarrow.StructArray.from_arrays([column], ["item"])
        return pyarrow.ListArray.from_arrays([0, len(items)], items) if is_nested else column

    literals, malformed_values = VALUES[type_name]
    rows = ", ".join(f"(CAST({literal} AS {type_name}))" for literal in [*literals, "NULL"])
    if (
        is_nested and type_name == "TIME"
    ):  # There, Arrow's own validation refuses the end of the day
        rows = rows.replace("24:00:00", "23:59:59")
    with duckdb.connect(config={"arrow_lossless_conversion": True, "threads": 1}) as connection:
        (valid,) = connection.sql(f"VALUES {rows}").to_arrow_table().column(0).chunks
    assert transfer_column(create_column(valid)).equals(create_column(valid))
    storage_type = getattr(valid.type, "storage_type", valid.type)
    for value in malformed_values:
        with pytest.raises(ValueError, match=r"malformed|range"):
            transfer_column(create_column(pyarrow.array([value], storage_type).cast(valid.type)))
