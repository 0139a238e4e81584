"""A pruned scan returns the rows of the unpruned one, and reads only the parts that can match."""

import random

import duckdb
import polars
import pyarrow
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from consentry.engine import database
from consentry.engine.worker import scans
from consentry.engine.worker.column_cache import ColumnCache
from consentry.engine.worker.pruning import PartFilter
from consentry.engine.worker.scans import ScanReader
from consentry.engine.worker.selections import create_selection
from consentry.model.parameters import create_parameters
from consentry.model.part_files import CorruptPartError
from tests.integration.engine.extreme_values import COLUMN_VALUES, OPERATORS, PARAMETERS
from tests.integration.engine.harness import create_part_scan, read_scan

# Longer than the bounds that writers and the sender keep. One has a character across byte 64.
LONG_STRINGS = [f"'{'z' * length}{end}'" for length in (63, 300, 5000) for end in ("a", "é")]
VALUES = {name: values for name, values in COLUMN_VALUES.items() if name != "UUID"} | {
    "VARCHAR": [*COLUMN_VALUES["VARCHAR"], "'\U0001f600'", "'\uffff'", *LONG_STRINGS],
    "TIMESTAMPTZ": [*COLUMN_VALUES["TIMESTAMPTZ"], "'2026-10-01 23:00:00-08'"],
}
WRITERS = {
    "duckdb": lambda table, path: duckdb.from_arrow(table).write_parquet(path),
    "arrow": lambda table, path: pyarrow.parquet.write_table(table, path, row_group_size=2),
    "no_statistics": lambda table, path: pyarrow.parquet.write_table(
        table, path, write_statistics=False
    ),
    "polars": lambda table, path: polars.from_arrow(table).write_parquet(path),
}


@pytest.fixture(autouse=True)
def prune_small_scans(monkeypatch):
    monkeypatch.setattr(scans, "_PRUNED_SCAN_BYTES_MIN", 0)
    database.set_lossless_export(True)


def write_random_parts(generator, directory, write_table):
    """Write parts of 1 to 4 rows, so that their bounds are narrow and often NULL or NaN."""
    paths = [str(directory / str(index)) for index in range(12)]
    for part_index, path in enumerate(paths):
        rows = [
            f"SELECT {part_index * 10 + row_index} AS id, "
            + ", ".join(
                f"CAST({generator.choice([*values, 'NULL', 'NULL'])} AS {type_name}) AS c{index}"
                for index, (type_name, values) in enumerate(VALUES.items())
            )
            for row_index in range(generator.randint(1, 4))
        ]
        with duckdb.connect(config={"threads": 1}) as connection:
            connection.execute("SET TimeZone = 'America/Juneau'")
            write_table(connection.sql(" UNION ALL ".join(rows)).to_arrow_table(), path)
    return paths


def create_random_predicate(generator, depth=0):
    if depth < 2 and generator.random() < 0.4:
        left, right = (create_random_predicate(generator, depth + 1) for _ in range(2))
        return generator.choice([f"({left} AND {right})", f"({left} OR {right})", f"NOT ({left})"])
    index = generator.randrange(len(VALUES))
    type_name, values = list(VALUES.items())[index]
    if generator.random() < 0.1:
        return f"c{index} IS {generator.choice(['', 'NOT '])}NULL"
    constants = [*values, *generator.sample([f"${name}" for name in PARAMETERS], 1)]
    constant = generator.choice(constants)
    constant = generator.choice([constant, f"CAST({constant} AS {type_name})"])
    return f" {generator.choice(OPERATORS)} ".join(generator.sample([f"c{index}", constant], 2))


def read_ids(scan, cache):
    table = read_scan(scan, cache)
    return [] if table is None else table["id"].to_pylist()


@pytest.mark.parametrize(("seed", "writer"), list(enumerate(WRITERS)))
def test_pruned_scan_equals_a_filter_over_all_rows(tmp_path, seed, writer):
    generator = random.Random(seed)
    paths = write_random_parts(generator, tmp_path, WRITERS[writer])
    values = database.get_parameter_values(create_parameters(PARAMETERS))
    cache, pruned_count = ColumnCache(1 << 30), 0
    with database.open_cursor() as cursor:
        cursor.execute(f"CREATE TEMP TABLE source AS FROM read_parquet({paths})")
        base_scan = replace(create_part_scan("", *paths), parameters=create_parameters(PARAMETERS))
        for _ in range(1200):
            predicate = create_random_predicate(generator)
            sql = f"SELECT id FROM source WHERE {predicate}"
            if (selection := create_selection(sql, base_scan.table_columns, values)) is None:
                continue
            try:
                rows = cursor.execute(sql, database.select_parameters(sql, values)).fetchall()
            except duckdb.BinderException:
                continue  # A contract has no such statement
            scan = replace(base_scan, fragment=replace(base_scan.fragment, sql=sql))
            assert read_ids(scan, cache) == [row[0] for row in rows], predicate
            parts = PartFilter(selection.predicate, values).select_parts(scan.parts)
            pruned_count += len(parts) < len(paths)
    assert pruned_count > 200


@pytest.fixture
def daily_paths(tmp_path):
    paths = [tmp_path / str(day) for day in range(40)]
    for day, path in enumerate(paths):
        sql = f"SELECT range AS id, DATE '2026-01-01' + {day} AS day FROM range(2000)"
        duckdb.sql(sql).write_parquet(str(path))
    return paths


@pytest.mark.parametrize("cache_bytes", [0, 1 << 30], ids=["duckdb", "column_cache"])
def test_excluded_parts_are_neither_read_nor_cached(daily_paths, cache_bytes):
    cache = ColumnCache(cache_bytes)
    empty_scan = create_part_scan("SELECT id FROM source WHERE day < '2026-01-01'", *daily_paths)
    scan = create_part_scan("SELECT id FROM source WHERE day >= '2026-02-08'", *daily_paths)
    assert (read_ids(empty_scan, cache), cache.byte_count) == ([], 0)
    for path in daily_paths[:-2]:
        path.unlink()
    assert len(read_ids(scan, cache)) == 4000
    assert cache.byte_count < 60_000
    assert ScanReader(scan, "bank_01", cache, is_compressed=False).is_quick == bool(cache_bytes)


def test_bounds_are_not_taken_from_a_corrupt_footer(daily_paths):
    scan = create_part_scan("SELECT id FROM source WHERE day = '2026-01-01'", *daily_paths)
    day, other_day = ((20454 + offset).to_bytes(4, "little") for offset in (0, 1))
    data = daily_paths[0].read_bytes()
    assert day in data
    daily_paths[0].write_bytes(data.replace(day, other_day))
    with pytest.raises(CorruptPartError):
        read_scan(scan)
    daily_paths[0].write_bytes(data)
    assert len(read_scan(scan)) == 2000
