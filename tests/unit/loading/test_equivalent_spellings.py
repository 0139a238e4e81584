"""A source that names one file or value in two ways is loaded, and only a conflict is refused."""

from datetime import date, datetime
from pathlib import Path

import boto3
import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry import InvalidRequestError
from consentry.client.loading import partitions
from consentry.client.loading.time_zones import convert_complete_through
from tests.unit.loading.conversion import convert
from tests.unit.loading.test_file_sets import write_files

OSLO_MIDNIGHT = pa.array([datetime(2026, 1, 12, 23)], pa.timestamp("us", "Europe/Oslo"))


@pytest.mark.parametrize(
    ("column", "agreeing_value", "other_value"),
    [
        ([date(2026, 1, 13)], "20260113", "20260114"),
        ([date(2026, 1, 13)], "13.01.2026", "12.01.2026"),
        ([date(2026, 1, 13)], "2026-01", "2026-02"),
        ([date(2026, 1, 13)], "13", "14"),
        ([20260113], "2026-01-13", "2026-01-14"),
        ([datetime(2026, 1, 13, 10, 30)], "2026011310", "2026011311"),
        (OSLO_MIDNIGHT, "2026-01-13", "2026-01-14"),
        (OSLO_MIDNIGHT, "2026-01-13 00%3A00%3A00", "2026-01-13 00%3A01%3A00"),
        ("2026-01-12T23:00:00Z", "2026-01-13", "2026-01-11"),
        ("13.01.2026", "2026-01-13", "2026-01-14"),
        ("02.01.2026", "2026-01-02", "2026-02-01"),
        ("01/13/2026", "2026-01-13", "2026-01-14"),
        ("13-Jan-2026", "20260113", "20260114"),
        ("2026-01-13", "20260113", "EU"),
        ("2026-01-13T10:00:00", "2026-01-13 10%3A00%3A00", "2026-01-13 11%3A00%3A00"),
        ("true", "True", "False"),
        ("1,5", "1.5", "1.6"),
        ([datetime(2026, 1, 13, 10, 5)], "2026-01-13-10", "2026-01-13-11"),
        (OSLO_MIDNIGHT, "2026-01-13-00", "2026-01-14-00"),
        ([date(2026, 1, 13)], "2026", "2025"),
        ([date(2026, 1, 13)], "2026-W03", "2026-W04"),
        ([date(2025, 12, 29)], "2026-W01", "2025-W01"),
        ("2026-01-13 10:00 PM", "2026011322", "2026011310"),
        (["DE"], "de", "dk"),
        (["01"], "1", "10"),
        (["New York"], "New+York", "York"),
        (pa.array([None], pa.string()), "NULL", "EU"),
        (pa.array([None], pa.int64()), "None", "0"),
    ],
)
def test_partition_is_compared_by_value(tmp_path, column, agreeing_value, other_value):
    name, content = "a.parquet", {"id": [1], "day": column}
    if isinstance(column, str):
        name, content = "a.csv", f"id;day\n1;{column}\n"
    write_files(tmp_path / "agreeing", {f"day={agreeing_value}/{name}": content})
    assert convert(tmp_path / "agreeing") == convert(next(tmp_path.rglob(name)))
    with pytest.raises(InvalidRequestError, match="where its directory's name states"):
        convert(write_files(tmp_path / "other", {f"day={other_value}/{name}": content}))


@pytest.mark.parametrize("value", ["20260113", "13", "13.01.2026"])
def test_partition_is_compared_with_one_time_per_minute(tmp_path, monkeypatch, value):
    compared_texts = []
    format_test = partitions._format_equivalence_test
    compare_column = partitions._compare_column

    def record_text(text: str) -> bool:
        compared_texts.append(text)
        return True

    def compare_and_record(connection, *arguments):
        connection.create_function("record_text", record_text, side_effects=True)
        return compare_column(connection, *arguments)

    monkeypatch.setattr(partitions, "_compare_column", compare_and_record)
    monkeypatch.setattr(
        partitions,
        "_format_equivalence_test",
        lambda *a, **k: f"CASE WHEN record_text(text) THEN {format_test(*a, **k)} END",
    )
    times = [datetime(2026, 1, 12, 23, 59, second) for second in range(60)]
    content = {"day": pa.array(times, pa.timestamp("us", "UTC"))}
    assert len(convert(write_files(tmp_path, {f"day={value}/a.parquet": content}))["day"][1]) == 60
    assert len(compared_texts) == 1


@pytest.mark.parametrize("link_name", ["0-latest", "latest"])
@pytest.mark.parametrize("pattern", ["*/*.csv", "**/*.csv"])
def test_glob_ignores_a_link_to_a_matched_partition(tmp_path, pattern, link_name):
    write_files(tmp_path, {"day=12/a.csv": "n\n1\n", "day=13/a.csv": "n\n2\n"})
    expected = convert(f"{tmp_path}/{pattern}")
    (tmp_path / link_name).symlink_to("day=13")
    (tmp_path / f"day=12/{link_name}.csv").symlink_to("a.csv")
    assert convert(f"{tmp_path}/{pattern}") == expected
    (tmp_path / "day=12/b.csv").symlink_to("../day=13/a.csv")
    with pytest.raises(InvalidRequestError, match="the same file"):
        convert(f"{tmp_path}/{pattern}")


@pytest.mark.parametrize("link_name", ["0-latest", "latest"])
def test_glob_ignores_a_link_to_a_matched_link(tmp_path, link_name):
    write_files(tmp_path, {"root/day=12/a.csv": "n\n1\n", "volume/day=13/a.csv": "n\n2\n"})
    root = tmp_path / "root"
    (root / "day=13").symlink_to(tmp_path / "volume/day=13")
    (root / "13.csv").symlink_to(tmp_path / "volume/day=13/a.csv")
    expected = {pattern: convert(f"{root}/{pattern}") for pattern in ("*/*.csv", "*.csv")}
    (root / link_name).symlink_to("day=13")
    (root / f"{link_name}.csv").symlink_to("13.csv")
    assert {pattern: convert(f"{root}/{pattern}") for pattern in expected} == expected
    (root / "day=14").symlink_to("day=13")
    with pytest.raises(InvalidRequestError, match="the same file"):
        convert(f"{root}/*/*.csv")


@pytest.mark.parametrize("pattern", ["*/*.csv", "**/*.csv"])
def test_glob_loads_a_linked_directory_once(tmp_path, pattern):
    write_files(tmp_path, {"2025/a.csv": "n\n1\n", "2026/a.csv": "n\n2\n"})
    (tmp_path / "latest").symlink_to("2026")
    assert convert(f"{tmp_path}/{pattern}")["n"][1] == ["1", "2"]
    (tmp_path / "year=2027").symlink_to("2026")
    with pytest.raises(InvalidRequestError, match="the same file"):
        convert(f"{tmp_path}/{pattern}")


@pytest.mark.parametrize("pattern", ["*/*.csv", "**/*.csv"])
@pytest.mark.parametrize("name", ["2026.Q2", "part_2.parquet", "notes.txt"])
def test_glob_refuses_a_broken_link_that_may_be_a_directory(tmp_path, pattern, name):
    write_files(tmp_path, {"2026.Q1/a.csv": "n\n1\n", "b.csv": "n\n2\n"})
    (tmp_path / name).symlink_to("missing")
    with pytest.raises(InvalidRequestError, match=f"{name} is a broken link"):
        convert(f"{tmp_path}/{pattern}")
    assert convert(f"{tmp_path}/*.csv")["n"][1] == ["2"]
    assert convert(f"{tmp_path}/*.Q1/*.csv")["n"][1] == ["1"]


@pytest.mark.parametrize("pattern", ["**.csv", "x**/a.csv"])
def test_double_star_within_a_component_is_refused(tmp_path, pattern):
    write_files(tmp_path, {"a.csv": "n\n1\n", "x/a.csv": "n\n2\n"})
    with pytest.raises(InvalidRequestError, match="whole component"):
        convert(f"{tmp_path}/{pattern}")


def test_bool8_is_boolean_alone_and_in_a_set(tmp_path):
    values = pa.bool8().wrap_array(pa.array([1, 0, None, 2], pa.int8()))
    pq.write_table(pa.table({"v": values}), tmp_path / "a.parquet")
    expected = ["true", "false", None, "true"]
    assert convert(tmp_path / "a.parquet") == convert(tmp_path) == {"v": ("BOOLEAN", expected)}
    pq.write_table(pa.table({"v": [False]}), tmp_path / "b.parquet")
    assert convert(tmp_path) == {"v": ("BOOLEAN", [*expected, "false"])}


@pytest.mark.parametrize("has_spark_layout", [False, True])
@pytest.mark.parametrize("name", ["payments", "fraud data", "beløp"])
def test_delta_table_on_s3_may_have_encoded_names(tmp_path, s3_endpoint, name, has_spark_layout):
    rows = pa.table({"id": [1], "city": ["New York"]})
    deltalake.write_deltalake(tmp_path, rows, partition_by=["city"])
    if has_spark_layout:
        next(tmp_path.glob("city=*")).rename(tmp_path / "city=New York")
        log_path = next(tmp_path.glob("_delta_log/*.json"))
        log_path.write_text(log_path.read_text().replace("%2520", "%20"))
    client, bucket = boto3.client("s3"), f"encoded-{int(has_spark_layout)}"
    client.create_bucket(Bucket=bucket)
    for path in filter(Path.is_file, tmp_path.rglob("*")):
        client.upload_file(path, bucket, f"{name}/{path.relative_to(tmp_path)}")
    assert convert(f"s3://{bucket}/{name}") == convert(rows)


@pytest.mark.parametrize(
    ("time", "time_zone"),
    [(datetime(9999, 12, 31, 23, 59), "America/New_York"), (datetime(1, 1, 1), "Asia/Tokyo")],
)
def test_complete_through_beyond_the_range_of_years_is_refused(time, time_zone):
    with pytest.raises(InvalidRequestError, match="outside the years"):
        convert_complete_through(time, time_zone)


@pytest.mark.xfail(strict=True, raises=InvalidRequestError, reason="the spelling is not recognized")
@pytest.mark.parametrize("value", ["2026-W3", "2026-1", "2026-Q1", "2026-01-13T10"])
def test_partition_agrees_in_other_spellings_of_a_period(tmp_path, value):
    content = {"day": [datetime(2026, 1, 13, 10, 5)]}
    assert convert(write_files(tmp_path, {f"day={value}/a.parquet": content}))
