"""A stored part with wrong Parquet statistics, as earlier releases accepted it, loses no row."""

import struct

import duckdb
import polars
import pyarrow.parquet
import pytest

from consentry.client.loading.options import ColumnMapping, CsvOptions
from consentry.client.loading.parts import iter_parts
from consentry.model.errors import InvalidRequestError
from consentry.owner.scan.part_statistics import read_bounds
from consentry.tables.mutation_tasks import count_matches
from consentry.tables.parquet_tasks import describe_part
from consentry.workers.database import open_cursor
from consentry.workers.part_file_system import format_relation, mount_parts, read_footer
from tests.support.engine import create_part_files, plan_scan, read_scan
from tests.support.misleading_parquet import write_arrow_10_file, write_half_float_file


@pytest.fixture
def paths(tmp_path):
    path, other_path = tmp_path / "wrong", tmp_path / "correct"
    polars.DataFrame({"risk": ["high", "tiny"], "n": [1001, 9009]}).write_parquet(path)
    minimums = {b"high": b"mild", struct.pack("<q", 1001): struct.pack("<q", 5005)}
    for actual, stated in minimums.items():
        head, _, tail = path.read_bytes().rpartition(actual)  # In the footer
        path.write_bytes(head + stated + tail)
    duckdb.sql("SELECT 'zero' AS risk, 7007::BIGINT AS n").write_parquet(str(other_path))
    return other_path, path


@pytest.mark.parametrize(
    ("condition", "expected"),
    [
        ("risk = 'high'", [1001]),
        ("risk IN ('high', 'zero')", [7007, 1001]),
        ("risk >= 'mild'", [7007, 9009]),
        ("n < 2000", [1001]),
        ("n > 2000", [7007, 9009]),
        ("n = 1001 OR risk = 'absent'", [1001]),
    ],
)
def test_filter_selects_the_matching_rows(paths, condition, expected):
    scan = plan_scan(f"SELECT n FROM alliance.t WHERE {condition}", *paths)
    table = read_scan(scan)
    assert (table["n"].to_pylist() if table else []) == expected
    assert sum(count_matches(scan.parts, scan.table_columns, condition, 0.0)) == len(expected)


def test_virtual_columns_locate_the_matching_row(paths):
    scan, names = (
        plan_scan("SELECT n FROM alliance.t", *paths),
        ["file_index", "file_row_number"],
    )
    with mount_parts(scan.parts), open_cursor() as cursor:
        relation = format_relation(scan.parts, scan.table_columns, names)
        sql = f"SELECT {', '.join(names)} FROM {relation} WHERE n = 1001"
        assert cursor.execute(sql).fetchall() == [(1, 0)]


def test_bounds_are_those_of_the_values(paths):
    scan = plan_scan("SELECT n FROM alliance.t", paths[1])
    assert read_bounds(scan.parts, scan.table_columns) == [[("high", "tiny"), ("1001", "9009")]]


@pytest.mark.parametrize(
    ("write_file", "condition", "expected_ids"),
    [
        (write_arrow_10_file, "country = 'SE'", [5, 7]),
        (write_arrow_10_file, "country IN ('DE', 'SE')", [4, 5, 7]),
        (write_arrow_10_file, "country IS NULL", [6]),
        (write_half_float_file, "score = 0.5 AND id < 6", [1, 3, 5]),
    ],
)
def test_stored_file_of_arrow_loses_no_row(tmp_path, write_file, condition, expected_ids):
    scan = plan_scan(f"SELECT id FROM alliance.t WHERE {condition}", write_file(tmp_path / "part"))
    assert read_scan(scan)["id"].to_pylist() == expected_ids


def test_upload_that_names_the_trusted_writer_is_verified(tmp_path):
    path = tmp_path / "part"
    duckdb.sql("SELECT unnest(['high', 'tiny']) AS risk").write_parquet(str(path))
    assert describe_part(str(path)).row_count == 2
    head, _, footer = path.read_bytes().partition(b"duckdb_schema")
    path.write_bytes(head + b"duckdb_schema" + footer.replace(b"high", b"mild"))
    with pytest.raises(InvalidRequestError, match=r"'risk'.*contradict the file's statistics"):
        describe_part(str(path))


@pytest.mark.parametrize("expression", ["NULL", "[NULL]", "[]", "{'a': NULL, 'b': 1}"])
def test_upload_may_have_a_column_of_the_null_type(tmp_path, expression):
    path = tmp_path / "part"
    sql = f"SELECT {expression} AS note, unnest(['high', 'tiny']) AS risk"
    duckdb.execute(f"COPY ({sql}) TO '{path}' (FORMAT parquet)")
    assert describe_part(str(path)).row_count == 2
    head, _, footer = path.read_bytes().partition(b"duckdb_schema")
    path.write_bytes(head + b"duckdb_schema" + footer.replace(b"high", b"mild"))
    with pytest.raises(InvalidRequestError, match=r"'risk'.*contradict the file's statistics"):
        describe_part(str(path))


@pytest.mark.parametrize("write_file", [write_arrow_10_file, write_half_float_file])
def test_loaded_file_gets_statistics_that_scans_use(tmp_path, write_file):
    source = write_file(tmp_path / "source.parquet")
    assert not read_footer(*create_part_files(source)).has_trusted_statistics
    (part,) = iter_parts(source, ColumnMapping({}, (), {}), CsvOptions(), None, lambda _: None)
    (tmp_path / "part").write_bytes(part.data)
    assert read_footer(*create_part_files(tmp_path / "part")).has_trusted_statistics


@pytest.mark.parametrize("value", ["part", "nightly export"])
def test_mark_in_a_file_of_another_writer_is_not_trusted(tmp_path, value):
    table = pyarrow.table({"n": [1]}, metadata={"consentry": value})
    pyarrow.parquet.write_table(table, tmp_path / "part")
    assert not read_footer(*create_part_files(tmp_path / "part")).has_trusted_statistics
