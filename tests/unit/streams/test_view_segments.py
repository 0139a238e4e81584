import duckdb
import pyarrow as pa
import pytest

from consentry.streams.codec.segments import split_batch


@pytest.mark.parametrize(
    "expression",
    ["v", "[v, NULL]", "{a: v}", "MAP {1: v}", "[v]::BLOB[1]", "union_value(a := v)", "v::BIT"],
)
def test_each_piece_of_a_batch_has_only_its_own_blobs(expression):
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET arrow_lossless_conversion = true; SET arrow_output_version = '1.5'")
        values = (
            "SELECT if(range = 7, NULL, repeat(range::VARCHAR, 400)::BLOB) AS v FROM range(200)"
        )
        table = connection.sql(f"SELECT {expression} FROM ({values})").to_arrow_table()
    (batch,) = table.to_batches()
    pieces = list(split_batch(batch, target_bytes=50_000))
    assert sum(piece.serialize().size for piece in pieces) < 2 * batch.serialize().size
    assert pa.Table.from_batches(pieces).to_pylist() == table.to_pylist()
