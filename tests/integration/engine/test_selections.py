"""The scans that bypass DuckDB must return exactly what DuckDB returns."""

import random
from decimal import Decimal

import duckdb
import pyarrow
import pytest
from msgspec.structs import replace

from consentry.engine import database
from consentry.engine.worker import scans
from consentry.engine.worker.column_cache import ColumnCache
from consentry.engine.worker.scans import ScanReader
from consentry.engine.worker.segments import decode_checked_segment, decode_segment, read_columns
from consentry.engine.worker.selections import create_selection
from consentry.model.errors import RefusedError
from consentry.model.parameters import create_parameters
from tests.integration.engine.extreme_values import COLUMN_VALUES, CONSTANTS, OPERATORS, PARAMETERS
from tests.integration.engine.harness import (
    create_part_files,
    create_part_scan,
    create_scan,
    describe_part,
)


@pytest.fixture(scope="module")
def table_scan(tmp_path_factory):
    """A scan of two parts, in which each column has all of its `COLUMN_VALUES` and NULLs."""
    database.set_lossless_export(True)
    directory = tmp_path_factory.mktemp("parts")
    items = ", ".join(
        f"[{', '.join(f'CAST({value} AS {type_name})' for value in values)}]"
        f"[1 + (hash(range, {index}) % {len(values) + 1})::INTEGER] AS c{index}"
        for index, (type_name, values) in enumerate(COLUMN_VALUES.items())
    )
    paths = (str(directory / "first"), str(directory / "second"))
    with database.open_cursor() as cursor:
        for path, rows in zip(paths, ("range(100)", "range(100, 110)"), strict=True):
            cursor.execute(
                f"COPY (SELECT range AS id, {items} FROM {rows}) TO '{path}' (FORMAT parquet)"
            )
    return replace(
        create_scan(""),
        parameters=create_parameters(PARAMETERS),
        table_columns=describe_part(paths[0]),
        parts=create_part_files(*paths),
    )


def replace_sql(scan, sql):
    return replace(scan, fragment=replace(scan.fragment, sql=sql))


def read_batches(scan, cache):
    reader, batches = ScanReader(scan, "bank_01", cache, is_compressed=False), []
    while not reader.is_finished:
        batches += [decode_segment(item, bytes(data)) for item, data in reader.read_segments()]
    return batches


def read_ids(scan, cache):
    return [value for batch in read_batches(scan, cache) for value in batch["id"].to_pylist()]


def is_selection(scan):
    values = database.get_parameter_values(scan.parameters)
    return create_selection(scan.fragment.sql, scan.table_columns, values) is not None


def check_predicates(table_scan, predicates):
    """Compare the supported predicates with DuckDB's evaluation. Return how many there are."""
    cache, count = ColumnCache(1 << 20), 0
    for predicate in predicates:
        scan = replace_sql(table_scan, f"SELECT id FROM source WHERE {predicate}")
        if not is_selection(scan):
            continue
        try:
            expected = read_ids(scan, ColumnCache(0))
        except RefusedError:
            # A contract has no statement that DuckDB cannot bind.
            with pytest.raises(duckdb.BinderException):
                duckdb.sql(
                    scan.fragment.sql.replace("source", f"read_parquet('{scan.parts[0].path}')"),
                    params=database.select_parameters(scan.fragment.sql, PARAMETERS),
                ).fetchall()
            continue
        assert read_ids(scan, cache) == expected, predicate
        count += 1
    return count


def test_comparisons_with_every_constant_equal_duckdb(table_scan):
    generator = random.Random(1)
    predicates = [
        f" {operator} ".join(generator.sample([f"c{index}", constant], 2))
        for index in range(len(COLUMN_VALUES))
        for constant in CONSTANTS
        for operator in generator.sample(OPERATORS, 3)
    ]
    assert check_predicates(table_scan, predicates) > 300


def test_comparisons_with_cast_constants_equal_duckdb(table_scan):
    generator = random.Random(2)
    type_names = [*COLUMN_VALUES, "TIMESTAMP WITH TIME ZONE", "DECIMAL", "DECIMAL(18,17)"]
    predicates = [
        f"c{generator.randrange(len(COLUMN_VALUES))} {generator.choice(OPERATORS)} "
        f"CAST({generator.choice(CONSTANTS)} AS {generator.choice(type_names)})"
        for _ in range(6000)
    ]
    assert check_predicates(table_scan, predicates) > 100


@pytest.mark.parametrize(
    "predicate",
    [
        "c1 >= CAST($small AS INTEGER) AND c11 < CAST(CAST($iso AS VARCHAR) AS TIMESTAMP)",
        "(c1 > 0 OR c9 = 'a') AND c5 <> 1.5",
        "c5 <= CAST($exact AS DECIMAL(3,2)) OR c15 IS NULL",
        "NOT (c1 IN (1, 2)) AND NOT (c7 > 0.1 AND c14)",
        "NOT c14 OR 1 < c2",
        "c9 IN ('a', 'é') AND c14 IS NOT NULL",
        "c12 >= CAST($zoned AS TIMESTAMP WITH TIME ZONE)",
        "c7 > 1 OR c10 = DATE '2026-10-01'",
    ],
)
def test_compound_predicate_is_supported_and_equals_duckdb(table_scan, predicate):
    assert check_predicates(table_scan, [predicate]) == 1


@pytest.mark.parametrize("scale", [2, 6])
def test_comparisons_of_decimals_with_doubles_equal_duckdb(tmp_path, scale):
    generator = random.Random(scale)
    values = [
        Decimal(generator.randrange(-(10**digit_count), 10**digit_count)).scaleb(-scale)
        for digit_count in list(range(1, 19)) * 3
    ]
    scan = write_id_scan(
        tmp_path / "part",
        f"SELECT row_number() OVER () AS id, "
        f"(value::DECIMAL(18,{scale}) + step)::DECIMAL(18,{scale}) AS exact, "
        f"exact::DOUBLE AS real FROM unnest({[f'{value:f}' for value in values]}) a(value), "
        f"unnest([0, {Decimal(1).scaleb(-scale):f}]) b(step)",
    )
    database.set_lossless_export(True)
    scan = replace(scan, table_columns=describe_part(scan.parts[0].path))
    count = 0
    for value in values:
        parameters = create_parameters({"exact": value, "real": float(value)})
        predicates = ["exact = $real", "exact > $real", "real = $exact", f"real > {value:f}"]
        count += check_predicates(replace(scan, parameters=parameters), predicates)
    assert count > 150


@pytest.mark.parametrize("is_mixed", [False, True])
def test_output_has_the_types_and_values_of_duckdb(table_scan, monkeypatch, is_mixed):
    if is_mixed:  # DuckDB scans the first part, and Arrow the second
        byte_count = table_scan.parts[1].byte_count
        monkeypatch.setattr(scans, "_SMALL_PART_BYTES_MAX", byte_count)
    names = ", ".join(column.name for column in table_scan.table_columns)
    scan = replace_sql(table_scan, f"SELECT {names} FROM source WHERE id > 2")
    assert is_selection(scan)
    actual, expected = (
        pyarrow.concat_batches(read_batches(scan, ColumnCache(size))) for size in (1 << 20, 0)
    )
    assert actual.schema.types == expected.schema.types
    assert list(map(str, actual.columns)) == list(map(str, expected.columns))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT c1 FROM source",
        "SELECT c1 FROM source LIMIT 1",
        "SELECT c1 FROM source GROUP BY c1",
        "SELECT c1 FROM source GROUP BY ALL",
        "SELECT c1 FROM source USING SAMPLE 1",
        "SELECT c1 FROM source AS source(c1)",
        "SELECT c1 FROM others",
        "SELECT c1 AS c2 FROM source",
        "SELECT c1 FROM source UNION SELECT c1 FROM source",
        "WITH source AS (SELECT 1 AS c1) SELECT c1 FROM source",
        "SELECT c1 FROM source; SELECT 1",
        "SELECT c1 FROM source WHERE c1 IN (FROM join_keys)",
        "SELECT c1 FROM source WHERE c1",
        "SELECT c1 FROM source WHERE c1 IN (1, NULL)",
        "SELECT c1 FROM source WHERE c1 = c2",
        "SELECT c1 FROM source WHERE c9 = 'a' COLLATE nocase",
    ],
)
def test_other_statements_are_left_to_duckdb(table_scan, sql):
    assert not is_selection(replace_sql(table_scan, sql))


def write_id_scan(path, sql):
    duckdb.sql(f"COPY ({sql}) TO '{path}' (FORMAT parquet)")
    scan = create_scan("SELECT id FROM source WHERE id >= 1", (("id", "BIGINT"),))
    return replace(scan, parts=create_part_files(path))


def test_cached_columns_are_not_read_again(tmp_path):
    cache, path = ColumnCache(1 << 20), tmp_path / "part"
    scan = write_id_scan(path, "FROM range(3) t(id)")
    assert not ScanReader(scan, "bank_01", cache, is_compressed=False).is_quick
    assert read_ids(scan, cache) == [1, 2]
    assert ScanReader(scan, "bank_01", cache, is_compressed=False).is_quick
    assert read_ids(write_id_scan(path, "FROM range(5, 8) t(id)"), cache) == [5, 6, 7]
    assert read_ids(scan, cache) == [1, 2]


def test_cache_is_bounded_and_evicts_idle_columns(tmp_path):
    cache = ColumnCache(100_000)
    for index in range(10):
        scan = write_id_scan(tmp_path / str(index), "FROM range(2000) t(id)")
        assert len(read_ids(scan, cache)) == 1999
    cache.evict_idle(60)
    assert 80_000 < cache.byte_count <= 100_000
    cache.evict_idle(0)
    assert cache.byte_count == 0


def test_part_that_decodes_to_more_than_the_limit_is_not_cached(tmp_path):
    cache = ColumnCache(100_000)
    scan = write_id_scan(tmp_path / "part", "SELECT 1::BIGINT AS id FROM range(300000)")
    assert len(read_ids(scan, cache)) == 300_000
    assert cache.byte_count == 0


def test_large_part_is_cached_in_the_background_after_its_second_scan(tmp_path, monkeypatch):
    monkeypatch.setattr(scans, "_SMALL_PART_BYTES_MAX", 0)
    cache = ColumnCache(1 << 20)
    scan = write_id_scan(tmp_path / "part", "FROM range(3) t(id)")
    for is_cached in (False, True, True):
        assert read_ids(scan, cache) == [1, 2]
        cache._loader.submit(lambda: None).result()
        assert ScanReader(scan, "bank_01", cache, is_compressed=False).is_quick == is_cached


@pytest.mark.parametrize("cache_bytes", [0, 1 << 30], ids=["duckdb", "arrow"])
@pytest.mark.parametrize("row_count", [30, 30_000], ids=["plain", "packed"])
def test_stream_holds_no_byte_of_an_excluded_row(tmp_path, cache_bytes, row_count):
    marker, path = b"SECRET", tmp_path / "part"
    number = f"if(is_excluded, {int.from_bytes(marker, 'little')}, range)"
    text = "if(is_excluded, 'SECRET', 'public')"
    values = [
        number,
        f"{number}::DECIMAL(18,0)",
        f"make_timestamp({number})",
        text,
        f"{text} || range",
    ]
    items = (f"if(range % 3 > 0, {value}, NULL) AS c{index}" for index, value in enumerate(values))
    scan = write_id_scan(
        path,
        f"SELECT is_excluded::INTEGER AS id, {', '.join(items)} "
        f"FROM (SELECT range, range % 5 = 1 AS is_excluded FROM range({row_count}))",
    )
    scan = replace(scan, table_columns=describe_part(str(path)))

    def read_bytes(excluded_value):
        sql = f"SELECT c0, c1, c2, c3, c4 FROM source WHERE id <> {excluded_value}"
        assert is_selection(replace_sql(scan, sql))
        reader = ScanReader(replace_sql(scan, sql), "bank_01", cache, is_compressed=False)
        return b"".join(data for _, data in reader.read_segments())

    cache = ColumnCache(cache_bytes)
    assert marker in read_bytes(0)
    assert marker not in read_bytes(1)


def test_large_part_is_sent_in_bounded_batches(tmp_path):
    scan = write_id_scan(tmp_path / "part", "FROM range(300001) t(id)")
    batches = read_batches(scan, ColumnCache(1 << 30))
    assert [len(batch) for batch in batches] == [122_880, 122_880, 54_240]
    assert read_ids(scan, ColumnCache(1 << 30)) == list(range(1, 300_001))


def write_string_scan(directory):
    """Parts whose `text` is cached as different dictionaries, or as plain strings."""
    database.set_lossless_export(True)
    choices = ["['z', 'é', 'SECRET', '', NULL]", "['a', 'z', NULL, 'b', 'a']", "['z', range::TEXT]"]
    paths = [str(directory / str(index)) for index in range(len(choices))]
    for index, (path, choice) in enumerate(zip(paths, choices, strict=True)):
        duckdb.sql(
            f"SELECT range AS id, {choice}[1 + range % 5] AS text "
            f"FROM range({index * 100_000}, {index * 100_000 + 70_000})"
        ).write_parquet(path)
    return create_part_scan("", *paths)


@pytest.mark.parametrize(
    "predicate",
    [
        "id >= 0",
        "id < 3",
        "id > 50000 AND id < 120000",
        "text <> 'SECRET'",
        "text = 'z'",
        "text = 'absent' OR text IS NULL",
        "NOT (text >= 'b')",
        "text > 'z' OR text <= ''",
    ],
)
def test_cached_dictionary_equals_duckdb_and_holds_no_excluded_value(tmp_path, predicate):
    scan = replace_sql(
        write_string_scan(tmp_path), f"SELECT id, text FROM source WHERE {predicate}"
    )
    reader = ScanReader(scan, "bank_01", ColumnCache(1 << 30), is_compressed=False)
    segments = reader.read_segments() + reader.read_segments()
    assert reader.is_finished
    types = [pyarrow.int64(), pyarrow.string()]
    batches = [decode_checked_segment(item, bytes(data), types) for item, data in segments]
    actual = pyarrow.table(read_columns(batches, [0, 1], types), ["id", "text"])
    paths = [part.path for part in scan.parts]
    expected = duckdb.read_parquet(paths).filter(predicate).to_arrow_table()
    assert actual.equals(expected)
    has_secret = "SECRET" in expected["text"].to_pylist()
    assert any(b"SECRET" in bytes(data) for _, data in segments) == has_secret
    byte_count = sum(item.arrow_byte_count for item, _ in segments)
    assert byte_count == pytest.approx(expected.nbytes, rel=0.05, abs=2000)


def test_order_of_a_cached_dictionary_does_not_depend_on_excluded_rows(tmp_path):
    def read_bytes(first_text):
        path = str(tmp_path / first_text)
        text = f"if(range = 0, '{first_text}', ['a', 'b', NULL][1 + range % 3])"
        duckdb.sql(f"SELECT range AS id, {text} AS text FROM range(70000)").write_parquet(path)
        scan, cache = (
            create_part_scan("SELECT text FROM source WHERE id > 0", path),
            ColumnCache(1 << 30),
        )
        [(_, data)] = ScanReader(scan, "bank_01", cache, is_compressed=False).read_segments()
        assert cache.byte_count < 70000 * 10
        return bytes(data)

    assert read_bytes("a") == read_bytes("b") == read_bytes("other")
