"""Data frames, files and the terminal show every value of a result."""

import asyncio
import datetime
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from pyarrow import csv, parquet
from rich.console import Console

from consentry.cli import common
from consentry.cli.results import print_rows, write_batches
from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.loading.parts import iter_parts
from consentry.client.profile import write_profile
from consentry.model.errors import InvalidRequestError
from tests.support.api.stubs import CONTRACT, wait_until

DATE, TIME = datetime.date(2026, 10, 1), datetime.datetime(2026, 10, 2, 23, 30)


def test_pandas_columns_with_one_name_keep_their_types(member, client):
    member.set_result(pa.table([[TIME], ["000123"], [DATE], [7]], ["a", "b", "a", "b"]), 10)
    frame = client.submit(CONTRACT).fetch_pandas()
    assert list(frame.columns) == ["a", "b", "a", "b"]
    assert list(frame.iloc[0]) == [TIME, "000123", DATE, 7]


def test_empty_result_with_unions_is_one_empty_batch(member, client):
    sql = "SELECT union_value(a := 1) AS u, [u] AS list, {'u': u} AS struct, 'a'::ENUM('a') LIMIT 0"
    member.set_result(duckdb.sql(sql).to_arrow_table(), 10)
    [batch] = client.submit(CONTRACT).iter_batches()
    assert (batch.num_rows, batch.schema) == (0, member.table.schema)


@pytest.mark.parametrize("values", [[None, 1, None, None], [None, 'a"\n\nb', None], [DATE, None]])
def test_csv_file_of_one_column_keeps_its_null_rows(tmp_path, values):
    path = tmp_path / "result.csv"
    write_batches(pa.table({"value": values}).to_batches(2), path)
    options = (
        csv.ParseOptions(newlines_in_values=True),
        csv.ConvertOptions(strings_can_be_null=True),
    )
    assert csv.read_csv(path, None, *options).column(0).to_pylist() == values
    [part] = iter_parts(
        path, ColumnMapping({}, (), {}), CsvOptions(skip_lines=0), None, lambda _: None
    )
    assert parquet.read_table(pa.BufferReader(part.data)).column(0).to_pylist() == values


def test_output_keeps_the_mode_of_the_file_that_it_replaces(tmp_path):
    path = tmp_path / "result.parquet"
    path.touch(0o600)
    write_batches(pa.table({"value": [1]}).to_batches(), path)
    assert path.stat().st_mode & 0o777 == 0o600


def test_terminated_fetch_leaves_no_partial_file(member, tmp_path):
    async def stall_download(fetch):
        while fetch.chunk_index == 3 and process.returncode is None:
            await asyncio.sleep(0.01)

    member.set_result(pa.table({"value": range(100)}), 10)
    member.before_chunk = stall_download
    profile_path, output_directory = tmp_path / "analyst.toml", tmp_path / "output"
    write_profile(profile_path, member.get_profile())
    output_directory.mkdir()
    arguments = ["fetch", "r", "--profile", profile_path, "-o", output_directory / "result.csv"]
    with subprocess.Popen([Path(sys.executable).with_name("consentry"), *arguments]) as process:
        try:
            wait_until(lambda: list(output_directory.glob(".*/*")), 60)
        finally:
            process.terminate()
    assert process.returncode != 0
    assert list(output_directory.iterdir()) == []


@pytest.mark.parametrize("column_count", [5, 11, 12, 20, 30, 200])
def test_narrow_terminal_shows_every_value(monkeypatch, capsys, column_count):
    monkeypatch.setattr(common, "get_console", lambda **_: Console(width=80))
    print_rows(pa.table({f"column_{index}": ["Z界"] for index in range(column_count)}))
    output = capsys.readouterr().out
    assert output.count("Z") == output.count("界") == column_count


def test_polars_has_an_interval_as_a_duration(member, client):
    sql = "SELECT unnest([INTERVAL '2 days 3 microseconds', NULL]) AS span"
    member.set_result(duckdb.sql(sql).to_arrow_table(), 10)
    assert client.submit(CONTRACT).fetch_polars()["span"].to_list() == [
        datetime.timedelta(2, 0, 3),
        None,
    ]


@pytest.mark.parametrize(
    "value",
    [
        "INTERVAL 1 MONTH",
        "'infinity'::TIMESTAMP_S",
        "union_value(a := 1)",
        "['infinity'::TIMESTAMP_S]",
        "{'a': ['-infinity']::TIMESTAMP_S[1]}",
        "MAP {1: 'infinity'::TIMESTAMP_S}",
    ],
)
def test_value_that_polars_cannot_hold_is_refused(member, client, value):
    member.set_result(duckdb.sql(f"SELECT {value} AS value").to_arrow_table(), 10)
    with pytest.raises(InvalidRequestError, match="Polars cannot hold column 'value'"):
        client.submit(CONTRACT).fetch_polars()


@pytest.mark.parametrize("scale", [6, 7, 10])
def test_small_decimal_has_no_exponent(tmp_path, capsys, scale):
    texts = [f"{Decimal(number).scaleb(-scale):f}" for number in (0, -1, 10**12)]
    table = pa.table({"n": pa.array(map(Decimal, texts), pa.decimal128(18, scale))})
    write_batches(table.to_batches(1), path := tmp_path / "result.csv")
    assert path.read_text().replace('"', "").split() == ["n", *texts]
    print_rows(table)
    assert set(texts) <= set(capsys.readouterr().out.split())
