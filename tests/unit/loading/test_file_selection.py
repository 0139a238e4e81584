"""A directory or glob loads each of its files in one version, with its partitions' exact values."""

import gzip
import json

import boto3
import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet
import pyarrow.parquet as pq
import pytest

from consentry import InvalidRequestError
from consentry.client.loading import file_sets, s3_objects
from tests.unit.loading.conversion import convert
from tests.unit.loading.test_file_sets import write_files

TREE = {"a.csv": 1, "x/b.csv": 2, "x/y/c.csv": 3, "z/d.csv": 4, "z/e.txt": 5, "z/_f.csv": 6}
SELECTIONS = {
    "": "12345",
    "*": "12345",
    "**": "12345",
    "*.csv": "1",
    "*/*.csv": "24",
    "*/y": "3",
    "**/*.csv": "1234",
    "**/y": "3",
    "x/**/*.csv": "23",
    "[^x]/*.csv": "4",
    "**/[^bc].csv": "14",
    "[x^]/[[^b].csv": "2",
    "[xz]/**/[cd].csv": "34",
}


def put_objects(bucket, objects):
    client = boto3.client("s3")
    client.create_bucket(Bucket=bucket)
    for key, number in objects.items():
        client.put_object(Bucket=bucket, Key=key, Body=f"n\n{number}\n")


def read_numbers(source):
    return "".join(convert(source)["n"][1])


def test_globs_select_alike_on_disk_through_links_and_on_s3(tmp_path, s3_endpoint):
    plain = write_files(tmp_path / "plain", {name: f"n\n{n}\n" for name, n in TREE.items()})
    (links := tmp_path / "links").mkdir()
    for path in plain.iterdir():
        (links / path.name).symlink_to(path)
    put_objects("globs", TREE)
    for root in (plain, links, "s3://globs"):
        assert {item: read_numbers(f"{root}/{item}") for item in SELECTIONS} == SELECTIONS


def test_working_directory_is_no_pattern(tmp_path, monkeypatch):
    write_files(tmp_path, {"t[1]/a.csv": "n\n1\n", "t1/a.csv": "n\n2\n"})
    monkeypatch.chdir(tmp_path / "t[1]")
    assert read_numbers("*.csv") == "1"


@pytest.mark.parametrize(
    ("target", "pattern", "message"),
    [
        ("missing", "*", "broken link"),
        ("missing", "*/*.csv", "broken link"),
        ("missing", "**/*.csv", "broken link"),
        (".", "**/*.csv", "contains it"),
    ],
)
def test_unusable_link_is_refused(tmp_path, target, pattern, message):
    write_files(tmp_path, {"x/a.csv": "n\n1\n"})
    (tmp_path / "y").symlink_to(target)
    with pytest.raises(InvalidRequestError, match=message):
        convert(f"{tmp_path}/{pattern}")


def test_s3_glob_omits_no_object(s3_endpoint):
    put_objects("odd", {"b/x": 1, "b/x/late.csv": 2, "a/d=1/p.csv": 3, "a/d=2//p.csv": 4})
    assert read_numbers("s3://odd/b/*") == read_numbers("s3://odd/b/**") == "12"
    for pattern in ("**/*.csv", "*/*.csv", "*"):
        with pytest.raises(InvalidRequestError, match="empty component"):
            convert(f"s3://odd/a/{pattern}")


@pytest.mark.parametrize(("bucket", "key"), [("dot", "./b"), ("dots", "../b"), ("deep", "x/./b")])
def test_s3_key_with_a_dot_component_is_refused(s3_endpoint, bucket, key):
    put_objects(bucket, {"t/a.csv": 1, "t/x/a.csv": 2, f"t/{key}.csv": 3})
    for pattern in ("", "*", "**/*.csv", "*/*.csv"):
        with pytest.raises(InvalidRequestError, match=r"has a \. or \.\. component"):
            convert(f"s3://{bucket}/t/{pattern}")


def test_hidden_name_with_an_equals_sign_is_skipped_unless_it_is_a_partition(tmp_path, s3_endpoint):
    names = [
        "_k=1/d=1.csv",
        "_k=1/.d=1.csv.Ab12",
        "_k=1/._d=1.csv",
        "_k=1/_d=1.csv",
        ".k=2/a.csv",
    ]
    numbers = {name: number for number, name in enumerate(names, 1)}
    write_files(tmp_path, {name: f"n\n{number}\n" for name, number in numbers.items()})
    put_objects("hidden", numbers)
    for root in (tmp_path, "s3://hidden"):
        assert {read_numbers(f"{root}/{item}") for item in ("", "*", "*/*", "**/*.csv")} == {"1"}


@pytest.mark.parametrize(
    "name",
    ["b._COPYING_", "b.filepart", "b.crdownload", "b.csv.6eF2a9B1", "b.csv.gz.x1", "b.csv_.gstmp"],
)
def test_partial_file_is_refused(tmp_path, name):
    write_files(tmp_path, {"a.csv": "n\n1\n", name: "n\n2"})
    with pytest.raises(InvalidRequestError, match="is a backup or unfinished"):
        convert(tmp_path)
    assert read_numbers(f"{tmp_path}/*.csv") == "1"


@pytest.mark.parametrize("names", [["a.csv", "a.csv.1"], ["a.csv.aa", "a.csv.ab"], ["a.csv", "b"]])
def test_numbered_or_uniformly_named_files_are_loaded(tmp_path, names):
    assert read_numbers(write_files(tmp_path, dict.fromkeys(names, "n\n1\n"))) == "11"


@pytest.mark.parametrize("suffix", ["1.gz", "2026-01-01.gz", "2026-01-01T10", "20260101T1000Z.gz"])
def test_rotated_file_is_loaded(tmp_path, suffix):
    write_files(tmp_path, {"a.csv": "n\n1\n"})
    content = gzip.compress(b"n\n1\n") if suffix.endswith(".gz") else b"n\n1\n"
    (tmp_path / f"a.csv.{suffix}").write_bytes(content)
    assert read_numbers(tmp_path) == "11"


@pytest.mark.parametrize("name", ["b.parquet.zstd", "b.parquet.br", "b.parquet.gz.1"])
def test_parquet_file_with_a_codec_suffix_is_loaded(tmp_path, name):
    for file_name in ("a.parquet", name):
        pyarrow.parquet.write_table(pyarrow.table({"n": [1]}), tmp_path / file_name)
    assert read_numbers(tmp_path) == "11"


@pytest.mark.parametrize(
    ("added", "removed", "is_loaded"),
    [([1], [], True), ([1], [0], False), ([], [], False), (None, None, False)],
)
def test_databricks_directory_is_loaded_only_if_each_file_is_committed(
    tmp_path, s3_endpoint, added, removed, is_loaded
):
    names = ["part-0-tid-7-a.csv", "part-0-tid-8-b.csv"]
    files = dict.fromkeys(names, "n\n1\n") | {"_started_8": ""}
    if added is not None:
        commit = {"added": [names[i] for i in added], "removed": [names[i] for i in removed]}
        files["_committed_8"] = json.dumps(commit)
    write_files(tmp_path, files)
    put_objects("databricks", {})
    for name, text in files.items():
        boto3.client("s3").put_object(Bucket="databricks", Key=f"{tmp_path.name}/{name}", Body=text)
    for root in (tmp_path, f"s3://databricks/{tmp_path.name}/"):
        if is_loaded:
            assert read_numbers(root) == "11"
        else:
            with pytest.raises(InvalidRequestError, match="removed or uncommitted"):
                convert(root)


@pytest.mark.parametrize("has_requests", [False, True])
def test_s3_object_that_is_replaced_during_its_download_is_refused(
    tmp_path, s3_endpoint, monkeypatch, has_requests
):
    put_objects("replaced", {"a.csv": 11})
    get_version = s3_objects._get_version

    def replace_object(file):
        put_objects("replaced", {"a.csv": 22})
        return get_version(file)

    monkeypatch.setattr(s3_objects, "_get_version", replace_object)
    monkeypatch.setattr(s3_objects, "_REQUEST_BYTES", 3 if has_requests else 100)
    with pytest.raises(InvalidRequestError, match="changed during the load"):
        convert("s3://replaced/a.csv")


def test_files_that_are_rewritten_between_two_reads_are_refused(tmp_path, monkeypatch):
    write_files(tmp_path, {"a.csv": "n\n1\n", "b.csv": "n\n1\n"})
    iter_pieces = file_sets._FileReader.iter_pieces

    def rewrite_files(reader, name):
        if name.endswith("b.csv"):
            write_files(tmp_path, {"a.csv": "n\n22\n", "b.csv": "n\n22\n"})
        return iter_pieces(reader, name)

    monkeypatch.setattr(file_sets._FileReader, "iter_pieces", rewrite_files)
    with pytest.raises(InvalidRequestError, match=r"a\.csv changed during the load"):
        convert(tmp_path)


@pytest.mark.parametrize("pattern", ["", "*.parquet"])
def test_spark_streaming_output_is_refused(tmp_path, pattern):
    write_files(tmp_path, {"a.parquet": {"n": [1]}, "_spark_metadata/0": "v1"})
    with pytest.raises(InvalidRequestError, match="Spark streaming"):
        convert(f"{tmp_path}/{pattern}")


def test_truncated_file_is_refused(tmp_path):
    name = "a.jsonl.gz"
    write_files(tmp_path, {name: pa.compress(b'{"n": 1}\n' * 99, "gzip", asbytes=True)[:-12]})
    for source in (tmp_path, tmp_path / name):
        with pytest.raises(InvalidRequestError, match="Truncated"):
            convert(source)


def convert_partitions(directory, values, **options):
    rows = pa.table({"id": range(len(values)), "k": values})
    pq.write_to_dataset(rows, directory, partition_cols=["k"])
    columns = convert(directory, **options)
    pairs = sorted(zip(columns["id"][1], columns["k"][1], strict=True))
    return columns["k"][0], [value for _, value in pairs]


@pytest.mark.parametrize("schema", [{}, {"k": "VARCHAR"}])
@pytest.mark.parametrize(
    "values",
    [
        ["AB", "AB  ", " AB", " ", None],
        ["1", " 2"],
        ["a", ""],
        ["1.1", "1.10"],
        ["1", "1.0"],
        ["0", "-0"],
        ["(1)", "2"],
        ["1-", "2"],
        ["1 000", "2"],
        ["1,5", "2"],
        ["+1", "-1"],
        ["true", "TRUE"],
        ["007", "8"],
    ],
)
def test_partition_text_is_kept(tmp_path, values, schema):
    assert convert_partitions(tmp_path, values, schema=schema) == ("VARCHAR", values)


@pytest.mark.parametrize(
    ("values", "options", "expected"),
    [
        (["-1", "2", None], {}, ("BIGINT", ["-1", "2", None])),
        (["1.500", "2"], {"decimal_separator": ","}, ("DECIMAL(18,3)", ["1.500", "2.000"])),
        (["0.5", "N/A"], {"null_values": ["N/A"]}, ("DECIMAL(18,2)", ["0.50", None])),
        (["true", "false"], {}, ("BOOLEAN", ["true", "false"])),
        (["2026-01-13 10:00:00"], {}, ("TIMESTAMP", ["2026-01-13 10:00:00"])),
        (["13.01.2026"], {}, ("DATE", ["2026-01-13"])),
        (
            ["2026.10"],
            {"date_format": "%Y.%m", "schema": {"k": "DATE"}},
            ("DATE", ["2026-10-01"]),
        ),
    ],
)
def test_partition_type_is_inferred(tmp_path, values, options, expected):
    assert convert_partitions(tmp_path, values, **options) == expected


@pytest.mark.parametrize(
    "files",
    [
        {"k=EU/a.parquet": {"n": [1, 2], "k": ["EU", None]}},
        {"k=EU/a.parquet": {"n": [1], "K": ["Texas"]}},
        {"k=EU/a.parquet": {"n": [1], "k": [None]}},
        {"k=2/a.parquet": {"n": [1], "k": [1]}},
        {"k=__HIVE_DEFAULT_PARTITION__/a.parquet": {"n": [1], "k": [1]}},
        {"k=EU/a.csv": "n,k\n1,US\n"},
        {"k=EU/a.jsonl": '{"n": 1, "k": "EU"}\n{"n": 2}\n'},
        {"k=1/k=2/a.parquet": {"n": [1]}},
    ],
)
def test_partition_that_contradicts_a_column_is_refused(tmp_path, files):
    with pytest.raises(InvalidRequestError, match="where its directory's name states"):
        convert(write_files(tmp_path, files))
    assert convert(tmp_path, columns=["n"])["n"][1][0] == "1"


@pytest.mark.parametrize(
    "sql",
    [
        *("1", "1.5::DOUBLE", "1e-7", "1.50", "true", "' a/b '", "''", "DATE '2026-01-13'"),
        *("TIMESTAMP '2026-01-13 10:00:00.5'", "TIMESTAMPTZ '2026-01-13 10:00:00+01'"),
    ],
)
def test_partition_may_repeat_a_column(tmp_path, sql):

    rows = duckdb.sql(f"SELECT 1 AS n, unnest([{sql}, NULL]) AS k").to_arrow_table()
    pq.write_table(rows, tmp_path / "a.parquet")
    polars.from_arrow(rows).write_parquet(tmp_path / "set", partition_by="k")
    values = convert(tmp_path / "set")["k"][1]
    assert set(values) == set(convert(tmp_path / "a.parquet")["k"][1])


def test_partition_may_spell_a_cell_differently(tmp_path):
    write_files(tmp_path, {"m=01/day=2026-01-13/a.csv": "m,day\n1 ,2026-01-13 10:00\n"})
    assert convert(tmp_path) == convert(tmp_path / "m=01/day=2026-01-13/a.csv")
