"""Compares the product's column encoding with Parquet, pcodec and Blosc2, on the reference data."""

import time
from collections.abc import Callable, Iterator
from typing import Any, get_args

import blosc2
import click
import msgspec
import numpy
import pcodec
import pyarrow
import pyarrow.parquet

from bench.reference.dataset import Dataset, IdForm
from consentry.streams.codec.column_buffer import encode_array
from consentry.streams.codec.columns import EncodedColumn, decode_column
from consentry.streams.codec.integers import view_array
from consentry.workers.database import BATCH_ROW_COUNT

_FIRST_ROW = 1_000_000
# A name, an encoder, a decoder, and the values that the decoder must return
Codec = tuple[str, Callable[[], Any], Callable[[Any], Any], Any]


def _iter_codecs(column: pyarrow.Array) -> Iterator[Codec]:
    yield (
        "product",
        lambda: msgspec.msgpack.encode(encode_array(column, True)),
        lambda data: decode_column(
            msgspec.msgpack.decode(data, type=EncodedColumn), len(column), column.type
        ),
        column,
    )
    is_integer = column.type != pyarrow.string() and column.type.byte_width <= 8

    def write_parquet() -> pyarrow.Buffer:
        sink = pyarrow.BufferOutputStream()
        pyarrow.parquet.write_table(
            pyarrow.table({"value": column}),
            sink,
            compression="zstd",
            compression_level=1,
            use_dictionary=False,
            column_encoding="DELTA_BINARY_PACKED" if is_integer else "DELTA_BYTE_ARRAY",
            store_decimal_as_integer=True,
        )
        return sink.getvalue()

    def read_parquet(data: pyarrow.Buffer) -> pyarrow.Array:
        file = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(data))
        return file.read(use_threads=False)[0].chunk(0)

    yield "parquet", write_parquet, read_parquet, column
    if is_integer:  # These two get only the values that are not NULL, and send no bitmap.
        values = view_array(column.drop_null(), f"<i{column.type.byte_width}")
        yield (
            "pcodec",
            lambda: pcodec.standalone.simple_compress(values, pcodec.ChunkConfig()),
            pcodec.standalone.simple_decompress,
            values,
        )
        yield (
            "blosc2",
            lambda: blosc2.compress2(values, typesize=values.itemsize, clevel=1, nthreads=1),
            lambda data: numpy.frombuffer(blosc2.decompress2(data, nthreads=1), values.dtype),
            values,
        )


def _measure_call(function: Callable[..., Any], *arguments: Any) -> tuple[Any, float]:
    """Return the result, and the least CPU time of five calls in nanoseconds."""
    durations = []
    for _ in range(5):
        started_at = time.process_time_ns()
        result = function(*arguments)
        durations.append(time.process_time_ns() - started_at)
    return result, min(durations)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--id-form", type=click.Choice(get_args(IdForm)), default="integer")
@click.option("--table", default="transactions")
@click.option("--rows", "row_count", default=BATCH_ROW_COUNT)
def main(id_form: IdForm, table: str, row_count: int) -> None:
    dataset = Dataset(id_form=id_form)
    connection = dataset.connect()
    connection.execute("SET GLOBAL arrow_output_version = '1.5'")
    rows = f"range({_FIRST_ROW}, {_FIRST_ROW + row_count})"
    result = connection.sql(dataset.get_table_sql("bank_01", table, rows)).to_arrow_table()
    click.echo("Per row: bytes, then nanoseconds to encode/decode")
    for name in result.column_names:
        column, cells = result[name].combine_chunks(), []
        if column.type == pyarrow.bool8():
            continue
        for codec, encode, decode, expected in _iter_codecs(column):
            data, encode_time = _measure_call(encode)
            decoded, decode_time = _measure_call(decode, data)
            assert decoded.tolist() == expected.tolist(), (name, codec)
            times = f"{encode_time / row_count:.0f}/{decode_time / row_count:.0f}"
            cells.append(f"{codec} {len(data) / row_count:5.2f} {times:7}")
        click.echo(f"{name:24} {' '.join(cells)}")


if __name__ == "__main__":
    main()
