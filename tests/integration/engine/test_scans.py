import json

import duckdb
import pytest
from msgspec.structs import replace

from consentry.ir.plan import JOIN_KEY_COUNT_MAX
from consentry.ir.scan_sql import format_scan
from consentry.ir.scans import KeyMatch, ScanExpression
from consentry.model.errors import InvalidRequestError
from consentry.owner.scan.evaluation import iter_segments
from consentry.owner.scan.sources import open_source
from consentry.workers.interface import JoinKeys
from tests.support.engine import create_scan, plan_scan, read_scan, select_value

REDUCED_SCAN = create_scan("SELECT range AS n FROM range(10) WHERE n IN (FROM join_keys)")


def add_keys(scan, keys, key_type="BIGINT"):
    key_match = KeyMatch(ScanExpression("id", key_type, ("id",), is_column=True), key_type)
    return replace(scan, spec=replace(scan.spec, key_match=key_match), join_keys=keys)


def read_values(scan):
    table = read_scan(scan)
    return [] if table is None else table[0].to_pylist()


def test_join_keys_of_one_scan_do_not_reach_the_next():
    for expected in ([3, 7], [], [5]):
        keys = JoinKeys(json.dumps(list(map(str, expected))).encode(), len(expected))
        scan = add_keys(REDUCED_SCAN, keys)
        assert sorted(read_values(scan)) == expected


def test_hash_table_of_a_reduced_scan_holds_the_keys(tmp_path):
    paths = [tmp_path / f"{index}.parquet" for index in range(3)]
    for path in paths:
        duckdb.sql("SELECT range AS id FROM range(9000)").to_parquet(str(path))
    keys = JoinKeys(json.dumps(list(map(str, range(500)))).encode(), 500)
    scan = add_keys(plan_scan("SELECT id FROM alliance.t WHERE id IS NOT NULL", *paths), keys)
    with open_source(scan) as (cursor, source):
        [(_, plan)] = cursor.execute(f"EXPLAIN {format_scan(scan.spec, source)}").fetchall()
    assert "Join Type: SEMI" in plan


@pytest.mark.parametrize(
    ("key_type", "value"),
    [
        ("UBIGINT", "18446744073709551615"),
        ("VARCHAR", """e' "null", \\\\ \\n é'"""),
        ("BLOB", r"'\x00\xFFa\x5C'"),
        ("DATE", "'infinity'"),
        ("TIMESTAMP_NS", "'2026-10-01 01:02:03.123456789'"),
        ("TIMESTAMPTZ", "'2026-10-01 01:02:03+02'"),
        ("DECIMAL(38,10)", "'-1234567890123456789012345678.0123456789'"),
    ],
)
def test_join_key_keeps_its_value_as_text(key_type, value):
    key = f"CAST({value} AS {key_type})"
    [(data,)] = duckdb.sql(f"SELECT to_json([{key}::VARCHAR])").fetchall()
    scan = create_scan(f"SELECT 1 AS n WHERE {key} IN (FROM join_keys)")
    assert read_values(add_keys(scan, JoinKeys(data.encode(), 1), key_type)) == [1]


@pytest.mark.parametrize(
    ("data", "count"),
    [
        (b"", 0),
        (b"\xff", 1),
        (b'{"a": 1}', 1),
        (b'["1", "2"]', 1),
        (b'["one"]', 1),
        (b'["99999999999999999999"]', 1),
        (b"[" * 1_000_000 + b"]" * 1_000_000, 1),
        (b"[]", JOIN_KEY_COUNT_MAX + 1),
    ],
    ids=["empty", "encoding", "object", "count", "type", "range", "nesting", "limit"],
)
def test_malformed_join_keys_are_refused(data, count):
    scan = add_keys(REDUCED_SCAN, JoinKeys(data, count))
    with pytest.raises(InvalidRequestError, match="join keys"):
        read_values(scan)


@pytest.mark.parametrize(
    "expression",
    [
        "n",
        "n::HUGEINT",
        "n::DECIMAL(18,0)",
        "make_timestamp(n)",
        "from_hex(lpad(hex(n), 16, '0'))",
        "{'a': n::VARCHAR::BLOB, 'b': n}",
        "[n, n]",
        "array_value(n, n)",
        "{'a': n, 'b': [{'c': n}]}",
        "MAP {1: n}",
        "union_value(a := n)::UNION(a BIGINT, b VARCHAR)",
    ],
)
def test_null_slots_do_not_disclose_excluded_rows(tmp_path, expression):
    secret, path = 0x0102030405060000, str(tmp_path / "part")
    value = f"range + CASE WHEN range < 1000 THEN {secret} WHEN range % 2500 < 2048 THEN 0 END"
    duckdb.sql(
        f"COPY (SELECT range AS id, {value} AS n FROM range(6000)) TO '{path}' (FORMAT parquet)"
    )
    scan = select_value(plan_scan("FROM alliance.t WHERE id >= 1000", path), expression)
    [(_, data)] = iter_segments(scan, "bank_01", is_compressed=False)
    assert secret.to_bytes(8, "little")[2:] not in bytes(data)
    assert secret.to_bytes(8, "big")[:6] not in bytes(data)
    assert len(read_values(scan)) == 5000


@pytest.mark.parametrize("row_count", [30, 30_000], ids=["plain", "packed"])
def test_stream_holds_no_byte_of_an_excluded_row(tmp_path, row_count):
    marker, path = b"SECRET", str(tmp_path / "part")
    number = f"if(is_excluded, {int.from_bytes(marker, 'little')}, range)"
    text = "if(is_excluded, 'SECRET', 'public')"
    values = [number, f"{number}::DECIMAL(18,0)", f"make_timestamp({number})", text]
    values.append(f"{text} || range")
    items = (f"if(range % 3 > 0, {value}, NULL) AS c{index}" for index, value in enumerate(values))
    duckdb.sql(
        f"SELECT is_excluded::INTEGER AS id, {', '.join(items)} "
        f"FROM (SELECT range, range % 5 = 1 AS is_excluded FROM range({row_count}))"
    ).write_parquet(path)

    def read_bytes(excluded_value):
        sql = f"SELECT c0, c1, c2, c3, c4 FROM alliance.t WHERE id <> {excluded_value}"
        segments = iter_segments(plan_scan(sql, path), "bank_01", is_compressed=False)
        return b"".join(data for _, data in segments)

    assert marker in read_bytes(0)
    assert marker not in read_bytes(1)
