"""A file loads with the same types and values however it is named, or the load is refused."""

import datetime
from decimal import Decimal

import boto3
import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry import InvalidRequestError
from consentry.client.attachments import _encode_frame
from consentry.tables.frame_tasks import convert_frame
from consentry.wire.attachments import FRAME_SALT_BYTES
from tests.unit.loading.conversion import convert
from tests.unit.loading.lake_tables import register_in_delta, register_in_iceberg

# A SchemaElement's converted_type and logicalType, in Thrift's compact protocol
STRING_ANNOTATION, ENUM_ANNOTATION = bytes.fromhex("25004c1c0000"), bytes.fromhex("25084c4c0000")


def create_duckdb_writer(expression, options="FORMAT parquet"):
    sql = f"SELECT {expression} AS v FROM range(3000) AS t(i)"
    return lambda path: duckdb.execute(f"COPY ({sql}) TO '{path}' ({options})")


def create_arrow_writer(values, data_type=None, metadata=None, **options):
    table = pa.table({"v": pa.array(values, data_type)}, metadata=metadata)
    return lambda path: pq.write_table(table, path, **options)


def write_enum(path):
    pq.write_table(pa.table({"v": ["ZURÜCK"]}), path, store_schema=False)
    path.write_bytes(path.read_bytes().replace(STRING_ANNOTATION, ENUM_ANNOTATION))


def write_enum_beside_inexact_columns(path):
    columns = {"wait": [datetime.timedelta(seconds=1)], "v": ["ZURÜCK"], "wait.b": [True]}
    columns["wide"] = pa.array([Decimal("1.5")], pa.decimal256(50, 1))
    pq.write_table(pa.table(columns), path, store_schema=False)
    path.write_bytes(path.read_bytes().replace(STRING_ANNOTATION, ENUM_ANNOTATION))


INT96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}
LEGACY_METADATA = {"org.apache.spark.version": "3.5.1", "org.apache.spark.legacyDateTime": ""}
# The writer of a column `v`, and the text of its first value
PARQUET_CASES = {
    "interval": (create_duckdb_writer("INTERVAL 30 DAY"), "30 days"),
    "variant": (create_duckdb_writer("42::VARIANT"), "42"),
    "geometry": (create_duckdb_writer("'POINT(1 2)'::GEOMETRY"), "POINT (1 2)"),
    "timetz": (create_duckdb_writer("TIMETZ '10:00:00+00'"), "10:00:00+00"),
    "json": (create_duckdb_writer("'[1]'::JSON"), "[1]"),
    "nested_interval": (create_duckdb_writer("{'a': [INTERVAL 1 DAY]}"), "{'a': [1 day]}"),
    "wide_deltas": (
        create_duckdb_writer("(i * 2654435761 % 4294967296)::UINTEGER", "PARQUET_VERSION v2"),
        "0",
    ),
    "enum": (write_enum, "ZURÜCK"),
    "enum_beside_inexact_columns": (write_enum_beside_inexact_columns, "ZURÜCK"),
    "boolean": (create_arrow_writer([True, None]), "true"),
    "padded_text": (create_arrow_writer([" a ", "", None]), " a "),
    "duration": (create_arrow_writer([1500], pa.duration("ms")), "00:00:01.5"),
    "nanoseconds": (create_arrow_writer([1], pa.timestamp("ns")), "1970-01-01 00:00:00.000000001"),
    "int96_nanoseconds": (
        create_arrow_writer([1], pa.timestamp("ns"), **INT96),
        "1970-01-01 00:00:00.000000001",
    ),
    "int96_year_9999": (
        create_arrow_writer([datetime.datetime(9999, 12, 31)], **INT96),
        "9999-12-31 00:00:00",
    ),
    "legacy_date": (create_arrow_writer([-719_164], pa.date32(), LEGACY_METADATA), "0001-01-01"),
    "null_list_of_structs": (create_arrow_writer([None, [], [{"a": 1}]]), None),
    "null_map_of_structs": (
        create_arrow_writer([None, []], pa.map_(pa.string(), pa.struct([("a", "int64")]))),
        None,
    ),
}


@pytest.fixture(params=PARQUET_CASES)
def parquet_path(request, tmp_path):
    write_file, first_text = PARQUET_CASES[request.param]
    (path := tmp_path / "files" / "a.parquet").parent.mkdir()
    write_file(path)
    assert convert(path)["v"][1][0] == first_text
    return path


def test_parquet_file_loads_alike_in_a_set(parquet_path):
    expected = convert(parquet_path)
    assert convert(parquet_path.parent) == expected
    parquet_path.with_name("b.parquet").write_bytes(parquet_path.read_bytes())
    doubled = {name: (sql_type, values * 2) for name, (sql_type, values) in expected.items()}
    assert convert(f"{parquet_path.parent}/*.parquet") == doubled


@pytest.mark.parametrize("absent_column", ["", ", NULL AS v"])
def test_parquet_file_may_lack_a_column_of_any_type(parquet_path, absent_column):
    write_rows = f"COPY (SELECT 1 AS id{{}} FROM '{parquet_path}' LIMIT 1) TO '{{}}'"
    (directory := parquet_path.parent / "set").mkdir()
    duckdb.execute(write_rows.format(absent_column, directory / "a.parquet"))
    duckdb.execute(write_rows.format(", v", directory / "b.parquet"))
    sql_type, values = convert(directory / "b.parquet")["v"]
    assert convert(directory)["v"] == (sql_type, [None, *values])


def test_geometries_of_two_coordinate_systems_are_refused(tmp_path):
    system = '{"type": "ProjectedCRS", "name": "x", "id": {"authority": "EPSG", "code": 3857}}'
    create_duckdb_writer("'POINT(1 2)'::GEOMETRY")(tmp_path / "a.parquet")
    create_duckdb_writer(f"'POINT(1 2)'::GEOMETRY('{system}')")(tmp_path / "b.parquet")
    with pytest.raises(InvalidRequestError, match="Export it with one type"):
        convert(tmp_path)


def upload_file(path):
    client = boto3.client("s3")
    client.create_bucket(Bucket="equivalence")
    client.upload_file(path, "equivalence", key := str(path).lstrip("/"))
    return f"s3://equivalence/{key}"


def test_parquet_file_loads_alike_from_s3(parquet_path, s3_endpoint):
    url = upload_file(parquet_path)
    assert convert(url) == convert(url.rpartition("/")[0]) == convert(parquet_path)


INEXACT_LAKE_CASES = {"nanoseconds", "int96_nanoseconds", "legacy_date"}
NESTED_NULL_CASES = {"null_list_of_structs", "null_map_of_structs"}


@pytest.mark.parametrize(
    ("register_file", "refused_cases"),
    [
        (register_in_delta, INEXACT_LAKE_CASES),
        (register_in_iceberg, INEXACT_LAKE_CASES | NESTED_NULL_CASES | {"int96_year_9999"}),
    ],
    ids=["delta", "iceberg"],
)
@pytest.mark.parametrize(
    "case",
    sorted({"boolean", "padded_text", "int96_year_9999"} | INEXACT_LAKE_CASES | NESTED_NULL_CASES),
)
def test_lake_table_loads_like_its_file_or_is_refused(tmp_path, register_file, refused_cases, case):
    PARQUET_CASES[case][0](path := tmp_path / "a.parquet")
    if case in refused_cases:
        with pytest.raises(InvalidRequestError, match=r"a\.parquet: .* would not read exactly"):
            convert(register_file(path))
    else:
        assert convert(register_file(path)) == convert(path)


CSV_CASES = {
    "padded": b"account\nNO01 \n NO02\n",
    "blank_last_line": b"account\nNO01\nNO02\n\n",
    "decimals": b"name,amount\na,900.50\nb,10000.00\nc,95.00\n",
    "semicolons": b"Name;Amount (EUR)\na;1.234,50\nb;2,00\n",
    "line_ends": b"account,n\r\nNO01,1\nNO02,2\r\n",
    "leading_zeros": b"account\n0047\n48\n",
    "rounded": b"account,n\n1.23457E+22,1\n",
    "cp1252": "name,n\nMüller,1\n".encode("cp1252"),
    "no_header": b"47110815\n47110816\n",
    "camel_case_date_name": b"n,BookingDate\n1,13-01-26\n",
}


@pytest.mark.parametrize("line", [b"sep=,\n", b"sep=;\r\n", b'"sep=,"\n'])
def test_line_above_a_single_column_is_not_its_header(line):
    assert convert(line + b"account\n0047\n48\n") == {"account": ("VARCHAR", ["0047", "48"])}
    with pytest.raises(InvalidRequestError, match="looks like Markdown"):
        convert(b"```csv\naccount\n0047\n48\n```\n")


def convert_or_refuse(source):
    try:
        return convert(source)
    except InvalidRequestError:
        return None


@pytest.mark.parametrize("case", CSV_CASES)
def test_csv_file_loads_alike_from_every_source(tmp_path, s3_endpoint, case):
    (path := tmp_path / "a.csv").write_bytes(CSV_CASES[case])
    expected = convert_or_refuse(path)
    for source in (tmp_path, f"{tmp_path}/*.csv", upload_file(path)):
        assert convert_or_refuse(source) == expected


def read_frame(directory, get_upload):
    """Return the columns and rows that a node stores for an upload, or None if it is refused."""
    try:
        (path := directory / "upload").write_bytes(get_upload())
        description, *_ = convert_frame(str(path), str(directory))
    except InvalidRequestError:
        return None
    return description.columns, pa.ipc.open_stream(path.read_bytes()[FRAME_SALT_BYTES:]).read_all()


@pytest.mark.parametrize("case", CSV_CASES)
def test_uploaded_csv_frame_equals_the_clients_frame_and_a_load(tmp_path, case):
    (path := tmp_path / "a.csv").write_bytes(CSV_CASES[case])
    frame = read_frame(tmp_path, path.read_bytes)
    assert frame == read_frame(tmp_path, lambda: _encode_frame(path))
    assert convert_or_refuse(path) == (frame and convert(frame[1]))
    assert sorted(item.name for item in tmp_path.iterdir()) == ["a.csv", "upload"]


def test_uploaded_parquet_frame_equals_the_clients_frame_or_is_refused(tmp_path, parquet_path):
    expected = read_frame(tmp_path, lambda: _encode_frame(parquet_path))
    assert expected is not None
    assert read_frame(tmp_path, lambda: _encode_frame(parquet_path.parent)) == expected
    assert read_frame(tmp_path, parquet_path.read_bytes) in (expected, None)
