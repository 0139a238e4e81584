"""Directories, globs, JSON Lines, S3, and Delta and Iceberg tables."""

import gzip
import json
from decimal import Decimal

import boto3
import deltalake
import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog

from consentry import InvalidRequestError
from tests.unit.loading.conversion import convert

ROWS = pa.table(
    {
        "id": [1, 2, 3],
        "amount": [Decimal("1.50"), Decimal("-2.25"), None],
        "branch": ["007", "a/b c", None],
    }
)
EXPECTED = [("1", "1.50", "007"), ("2", "-2.25", "a/b c"), ("3", None, None)]


def read_rows(source, **options):
    columns = convert(str(source), **options)
    return sorted(zip(*(columns[name][1] for name in ROWS.column_names), strict=True))


def write_files(directory, files):
    for name, content in files.items():
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        if isinstance(content, dict):
            pq.write_table(pa.table(content), path)
        else:
            path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return directory


def write_with_duckdb(path, file_format):
    duckdb.execute(f"COPY (FROM ROWS) TO '{path}' (FORMAT {file_format}, PARTITION_BY (branch))")


@pytest.mark.parametrize(
    "write_partitions",
    [
        lambda path: pq.write_to_dataset(ROWS, path, partition_cols=["branch"]),
        lambda path: polars.from_arrow(ROWS).write_parquet(path, partition_by="branch"),
        lambda path: write_with_duckdb(path, "parquet"),
        lambda path: write_with_duckdb(path, "csv"),
    ],
    ids=["arrow", "polars", "duckdb", "duckdb_csv"],
)
def test_hive_partitions_load_like_one_file(tmp_path, write_partitions):
    write_partitions(path := tmp_path / "t[1]")
    write_files(path, {"_SUCCESS": "", ".part.crc": "x", "_temporary/0/part.csv": "other\n1\n"})
    assert read_rows(path) == EXPECTED
    assert read_rows(path / "branch=007") == EXPECTED[:1]


def test_glob_selects_files_and_directories(tmp_path):
    files = {f"day=2026-01-0{n}/p.csv.gz": gzip.compress(b"n\n%d\n" % n) for n in (1, 2, 3)}
    write_files(tmp_path, files | {"notes.txt": "text"})
    expected = {"n": ("BIGINT", ["1", "2"]), "day": ("DATE", ["2026-01-01", "2026-01-02"])}
    assert convert(f"{tmp_path}/day=*0[12]") == expected
    assert convert(f"{tmp_path}/**/*.csv.gz")["n"][1] == ["1", "2", "3"]


def test_partition_applies_below_a_plain_directory(tmp_path):
    write_files(tmp_path, {"b=1/sub/a.parquet": {"n": [1]}, "b=2/a.parquet": {"n": [2]}})
    assert convert(tmp_path)["b"][1] == ["1", "2"]


def test_types_are_inferred_from_all_files(tmp_path):
    write_files(tmp_path, {"a.csv": "n,code\n1,10\n", "b.csv": "code,n\n007,2.5\n"})
    columns = convert(tmp_path)
    assert (columns["code"][1], list(map(Decimal, columns["n"][1]))) == (["10", "007"], [1, 2.5])


def test_files_may_widen_a_type_and_add_a_column(tmp_path):
    old = {"n": pa.array([1], pa.int32()), "s": pa.array(["a"]).dictionary_encode()}
    write_files(tmp_path, {"a.parquet": old, "b.parquet": {"n": [2**40], "s": ["b"], "x": [True]}})
    values = {name: values for name, (_, values) in convert(tmp_path).items()}
    assert values == {"n": ["1", str(2**40)], "s": ["a", "b"], "x": [None, "true"]}


@pytest.mark.parametrize(
    ("files", "message"),
    [
        ({"_SUCCESS": ""}, "no data file"),
        (
            {"a.parquet": {"n": [2**60 + 1]}, "b.parquet": {"n": [0.5]}},
            "integer at .*a.parquet.*float",
        ),
        ({"a.parquet": {"n": [1]}, "b.parquet": {"m": [1]}}, "the other lacks"),
        ({"a.parquet": {"n": [1]}, "b.csv": "n\n1\n"}, "Select some with a glob"),
        ({"a.parquet": {"n": [1]}, "b.parquet": "PAR1"}, "b.parquet: "),
        ({"a.csv": "n,m\n1,2\n", "b.csv": "n,m\n1,2\n1,2,3\n"}, "b.csv: line 3"),
        ({"t/a.parquet": {"n": [1]}, "t/_delta_log/0.json": "{}"}, "Delta, Iceberg or Hudi"),
        ({"a.jsonl": '{"n": 1}\n', "b.jsonl": '{"n": "1"}\n'}, "number at .* but string"),
        ({"a.jsonl": '{"n": 1}\n{"n": "1"}\n'}, "numbers and strings"),
        ({"a.jsonl": '{"n": 1}\n\n{"n": 1, "n": 2}\n'}, "line 3: an object repeats a key"),
        ({"a.jsonl": '{"n": NaN}\n'}, "line 1: NaN"),
        ({"a.jsonl": '{"n": 1}\n{"n": '}, "line 2"),
        ({"a.json": '[{"n": 1}]'}, "one object on each line"),
        ({"a.csv": "n\n1\n", "a.csv.bak": "n\n1\n"}, "a.csv.bak is a backup"),
        ({"a.csv": "Fee (%),Fee ($)\n1,2\n", "b.csv": "Fee ($),Fee (%)\n2,1\n"}, "earlier file"),
        ({"a.jsonl": ""}, "neither rows"),
    ],
)
def test_inconsistent_files_are_refused(tmp_path, files, message):
    with pytest.raises(InvalidRequestError, match=message):
        convert(write_files(tmp_path, files))


def test_bad_value_is_located_in_its_file(tmp_path):
    write_files(tmp_path, {"a.csv": "n,m\n1,1\n2,1\n", "b.csv": "n,m\n3,1\n3.5,1\n"})
    with pytest.raises(InvalidRequestError, match=r"b.csv, line 3, column 'n'"):
        convert(tmp_path, schema={"n": "BIGINT"})


def test_file_behind_two_names_is_refused(tmp_path):
    write_files(tmp_path, {"2026/a.csv": "n\n1\n"})
    (tmp_path / "latest").symlink_to("2026")
    with pytest.raises(InvalidRequestError, match="the same file"):
        convert(tmp_path)


def test_json_lines_keep_their_values(tmp_path):
    lines = [
        '{"id": 9007199254740993, "amount": 12345678901234567.89, "code": "007", "note": " a "}',
        '{"id": 2, "amount": 1, "code": "8", "note": "", "at": "2026-01-02T03:04:05+01:00"}',
        "",
        '{"id": 3, "tags": [0.10, {"k": "\\u00e4"}], "is_new": true, "amount": null}',
    ]
    (path := tmp_path / "rows.jsonl.gz").write_bytes(
        gzip.compress("\r\n".join(lines).encode("utf-8-sig"))
    )
    assert {name: values for name, (_, values) in convert(path).items()} == {
        "id": ["9007199254740993", "2", "3"],
        "amount": ["12345678901234567.89", "1.00", None],
        "code": ["007", "8", None],
        "note": [" a ", "", None],
        "at": [None, "2026-01-02 02:04:05+00", None],
        "tags": [None, None, '[0.10,{"k":"ä"}]'],
        "is_new": [None, None, "true"],
    }


def test_json_floats_load_as_python_wrote_them(tmp_path):
    values = [0.1 + 0.2, 1e-7, 1e300, -5.0]
    write_files(tmp_path, {"a.jsonl": "".join(json.dumps({"x": x}) + "\n" for x in values)})
    assert list(map(float, convert(tmp_path / "a.jsonl")["x"][1])) == values


def write_delta_table(uri):
    extra_row = ROWS.slice(0, 1).set_column(0, "id", [[4]])
    deltalake.write_deltalake(uri, pa.concat_tables([ROWS, extra_row]), partition_by=["branch"])
    deltalake.DeltaTable(uri).delete("id = 4")


def write_iceberg_table(directory, warehouse, **properties):
    catalog = SqlCatalog("c", uri=f"sqlite:///{directory}/c.db", warehouse=warehouse, **properties)
    catalog.create_namespace("n")
    table = catalog.create_table("n.t", ROWS.schema)
    table.append(pa.concat_tables([ROWS, ROWS.slice(0, 1).set_column(0, "id", [[4]])]))
    table.delete("id = 4")
    catalog.close()
    return table.metadata_location


def test_lake_tables_omit_deleted_rows(tmp_path):
    write_delta_table(tmp_path / "delta")
    assert read_rows(tmp_path / "delta") == EXPECTED
    assert read_rows(write_iceberg_table(tmp_path, str(tmp_path))) == EXPECTED
    for name in ("n/t", "n/t/data", "delta/branch=007", "delta/branch=*", "delta/**/*.parquet"):
        with pytest.raises(InvalidRequestError, match="whose files are not its rows"):
            convert(tmp_path / name)


@pytest.mark.parametrize("hint", ["9", "10", "10\n"])
def test_iceberg_directory_has_its_latest_version_whatever_the_hint(tmp_path, hint):
    write_iceberg_table(tmp_path, str(tmp_path))
    directory = tmp_path / "n/t/metadata"
    for version, path in enumerate(sorted(directory.glob("*.metadata.json")), 8):
        path.rename(directory / f"v{version}.metadata.json")
    (directory / "version-hint.text").write_text(hint)
    assert read_rows(directory / "v9.metadata.json") != EXPECTED
    assert read_rows(tmp_path / "n/t") == EXPECTED


def test_s3_has_every_kind_of_source(tmp_path, s3_endpoint):
    client = boto3.client("s3")
    client.create_bucket(Bucket="lake")
    pq.write_to_dataset(ROWS, tmp_path / "hive", partition_cols=["branch"])
    pq.write_table(ROWS, tmp_path / "one.parquet")
    write_files(tmp_path, {"one.csv.gz": gzip.compress(b"n\n1\n")})
    for path in filter(lambda path: path.is_file(), tmp_path.rglob("*")):
        client.upload_file(path, "lake", str(path.relative_to(tmp_path)))
    write_delta_table("s3://lake/delta")
    properties = {"s3.endpoint": s3_endpoint, "s3.region": "us-east-1"}
    iceberg = write_iceberg_table(tmp_path, "s3://lake/iceberg", **properties)
    for name in ("hive", "hive/", "hive/*/*.parquet", "one.parquet", "delta"):
        assert read_rows(f"s3://lake/{name}") == EXPECTED
    assert read_rows(iceberg) == EXPECTED
    assert convert("s3://lake/one.csv.gz")["n"][1] == ["1"]
    with pytest.raises(InvalidRequestError, match="names no data file"):
        convert("s3://lake/missing")


def put_objects(objects):
    client = boto3.client("s3")
    client.create_bucket(Bucket="keys")
    for key, content in objects.items():
        client.put_object(Bucket="keys", Key=key, Body=content)


def test_s3_name_can_be_both_an_object_and_a_prefix(s3_endpoint):
    put_objects({"both/x": "n\n1\n", "both/x/a.csv": "n\n2\n", "both/y/a.csv": "n\n3\n"})
    put_objects({"both/y": "", "both/z_$folder$": ""})
    for name, expected in [("both", "123"), ("both/x", "1"), ("both/x/", "2")]:
        assert convert(f"s3://keys/{name}")["n"][1] == list(expected)


def test_s3_key_with_an_empty_component_is_refused(s3_endpoint):
    put_objects({"slashes/a.csv": "n\n1\n", "slashes//b.csv": "n\n2\n"})
    with pytest.raises(InvalidRequestError, match=r"slashes//b\.csv: its key has an empty"):
        convert("s3://keys/slashes")


@pytest.mark.parametrize(
    "number", ["1e3", "12E+2", "1.5e20", "-0.25E-02", "0e0", "1E+15", "123.456e3"]
)
def test_json_number_may_have_any_exponent(tmp_path, number):
    write_files(tmp_path, {"a.jsonl": f'{{"x": {number}}}\n'})
    assert float(convert(tmp_path)["x"][1][0]) == float(number)


@pytest.mark.parametrize(
    ("number", "sql_type", "expected"),
    [
        ("1e3", "BIGINT", "1000"),
        ("1.25E+15", "BIGINT", "1250000000000000"),
        ("125e-2", "DECIMAL(18,2)", "1.25"),
        ("1e3", "VARCHAR", "1e3"),
        ("125e-2", "BIGINT", None),
        ("1e-50", "DECIMAL(18,2)", None),
        ("1e30", "BIGINT", None),
        ("1e999", None, None),
        ("12345678901234567891e0", None, None),
    ],
)
def test_json_number_with_an_exponent_is_exact_or_refused(tmp_path, number, sql_type, expected):
    write_files(tmp_path, {"a.jsonl": f'{{"x": {number}}}\n{{"x": 7}}\n'})
    schema = {"x": sql_type} if sql_type else {}
    if expected is None:
        with pytest.raises(InvalidRequestError, match="line 1, column 'x'"):
            convert(tmp_path, schema=schema)
    else:
        assert convert(tmp_path, schema=schema)["x"][1][0] == expected
