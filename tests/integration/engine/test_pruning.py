"""A pruned scan returns the rows of the unpruned one, and reads only the parts that can match."""

import random

import duckdb
import polars
import pyarrow
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.model.part_files import CorruptPartError
from consentry.owner.scan.estimates import estimate_scan
from consentry.owner.scan.proofs import prove_filter
from consentry.owner.scan.tasks import list_scan_tasks
from consentry.workers import database
from consentry.workers.interface import BucketHash, ScanEstimate
from tests.support.engine import create_part_scan, read_scan
from tests.support.extreme_values import COLUMN_VALUES, OPERATORS, PARAMETERS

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
def export_losslessly():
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
    column = f"c{index}"
    if generator.random() < 0.2:
        cast_type = generator.choice(["DATE", "TIMESTAMP", "TIMESTAMPTZ", "VARCHAR", "TIME"])
        column, constant = (f"CAST({item} AS {cast_type})" for item in (column, constant))
    if generator.random() < 0.1:
        return f"{column} BETWEEN {constant} AND {generator.choice(constants)}"
    return f" {generator.choice(OPERATORS)} ".join(generator.sample([column, constant], 2))


def create_filtered_scan(scan, predicate):
    source = f"FROM source WHERE {predicate}"
    fragment = replace(
        scan.fragment, sql=f"SELECT id {source}", count_sql=f"SELECT count(*) {source}"
    )
    scan = replace(scan, fragment=fragment)
    return replace(scan, estimate=estimate_scan(scan, "bank_01"))


def read_ids(scan):
    tables = (read_scan(task.scan) for task in list_scan_tasks([scan]))
    return [value for table in tables if table is not None for value in table["id"].to_pylist()]


@pytest.mark.parametrize(("seed", "writer"), list(enumerate(WRITERS)))
def test_pruned_scan_equals_a_filter_over_all_rows(tmp_path, seed, writer):
    generator = random.Random(seed)
    paths = write_random_parts(generator, tmp_path, WRITERS[writer])
    values = database.get_parameter_values(create_parameters(PARAMETERS))
    pruned_count = 0
    with database.open_cursor() as cursor:
        cursor.execute(f"CREATE TEMP TABLE source AS FROM read_parquet({paths})")
        base_scan = replace(create_part_scan("", *paths), parameters=create_parameters(PARAMETERS))
        for _ in range(600):
            predicate = create_random_predicate(generator)
            sql = f"SELECT id FROM source WHERE {predicate}"
            try:
                rows = cursor.execute(sql, database.select_parameters(sql, values)).fetchall()
            except duckdb.Error:
                continue  # A contract has no such statement, or the run is refused
            scan = create_filtered_scan(base_scan, predicate)
            is_kept = scan.estimate.row_counts
            assert all(is_kept[row[0] // 10] for row in rows), predicate
            pruned_count += not all(is_kept)
    assert pruned_count > 100


@pytest.fixture
def daily_paths(tmp_path):
    paths = [tmp_path / str(day) for day in range(40)]
    for day, path in enumerate(paths):
        sql = f"SELECT range AS id, DATE '2026-01-01' + {day} AS day FROM range(2000)"
        duckdb.sql(sql).write_parquet(str(path))
    return paths


@pytest.mark.parametrize(
    "predicate",
    [
        "day >= '2026-02-08'",
        "day > DATE '2026-02-10' - INTERVAL 3 DAY AND abs(id) >= 0",
        "CAST(day AS TIMESTAMP) BETWEEN '2026-02-07 12:00' AND '2027-01-01'",
        "day = '2026-02-08' OR '2026-02-08' < day",
    ],
)
def test_excluded_parts_are_not_read(daily_paths, predicate):
    scan = create_filtered_scan(create_part_scan("", *daily_paths), predicate)
    for path in daily_paths[:-2]:
        path.unlink()
    assert len(read_ids(scan)) == 4000


def test_part_that_lacks_an_added_column_is_excluded_by_a_comparison(daily_paths, tmp_path):
    duckdb.sql("SELECT 7 AS id").write_parquet(str(old_path := tmp_path / "old"))
    scan = create_part_scan("", daily_paths[0], old_path)
    assert create_filtered_scan(scan, "day > '2000-01-01'").estimate.row_counts == (2000, 0)
    assert read_ids(create_filtered_scan(scan, "day IS NULL OR day < '2000-01-01'")) == [7]


def test_estimate_of_the_output_follows_the_selectivity_of_the_filter(tmp_path):
    paths = [str(tmp_path / str(index)) for index in range(3)]
    for path in paths:
        duckdb.sql("SELECT range AS id FROM range(1000000)").write_parquet(path)
    scan = create_filtered_scan(create_part_scan("", *paths), "id % 10 = 3")
    assert scan.estimate_output_bytes() == pytest.approx(300_000 * 8, rel=0.05)


def test_failure_in_the_sample_leaves_the_estimate_at_its_upper_bound(tmp_path):
    paths = [str(tmp_path / str(index)) for index in range(3)]
    for path in paths:
        duckdb.sql("SELECT range AS id FROM range(1000000)").write_parquet(path)
    scan = create_filtered_scan(create_part_scan("", *paths), "CAST(id AS TINYINT) % 2 = 1")
    assert scan.estimate_output_bytes() == 3_000_000 * 8


def test_bounds_are_not_taken_from_a_corrupt_footer(daily_paths):
    scan = create_part_scan("", *daily_paths)
    day, other_day = ((20454 + offset).to_bytes(4, "little") for offset in (0, 1))
    data = daily_paths[0].read_bytes()
    assert day in data
    daily_paths[0].write_bytes(data.replace(day, other_day))
    with pytest.raises(CorruptPartError):
        create_filtered_scan(scan, "day = '2026-01-01'")
    daily_paths[0].write_bytes(data)
    assert len(read_ids(create_filtered_scan(scan, "day = '2026-01-01'"))) == 2000


@pytest.mark.parametrize(("bucket_count", "expected_part_count"), [(5, 1), (160, 4)])
def test_task_with_more_buckets_scans_more_parts(daily_paths, bucket_count, expected_part_count):
    scan = replace(
        create_part_scan("FROM source", *daily_paths),
        bucket_hash=BucketHash("hash(id)", bucket_count, duckdb.__version__),
        estimate=ScanEstimate((1 << 20,) * len(daily_paths), 8, 32),
    )
    assert {len(task.scan.parts) for task in list_scan_tasks([scan])} == {expected_part_count}


@pytest.mark.parametrize(("seed", "writer"), list(enumerate(WRITERS)))
def test_proved_term_holds_for_every_row_of_its_part(tmp_path, seed, writer):
    generator = random.Random(seed)
    paths = write_random_parts(generator, tmp_path, WRITERS[writer])
    values = database.get_parameter_values(create_parameters(PARAMETERS))
    scan, proved_count = create_part_scan("", *paths), 0
    with database.open_cursor() as cursor:
        cursor.execute(f"CREATE TEMP TABLE source AS FROM read_parquet({paths})")
        for _ in range(400):
            source = f"FROM source WHERE {create_random_predicate(generator, depth=1)}"
            sql = f"SELECT id // 10, count(*) {source} GROUP BY 1"
            try:
                counts = dict(
                    cursor.execute(sql, database.select_parameters(sql, values)).fetchall()
                )
            except duckdb.Error:
                continue
            for index, proof in enumerate(prove_filter(f"SELECT count(*) {source}", scan, values)):
                if not proof.unproved_terms:
                    proved_count += 1
                    assert counts.get(index) == proof.row_count, source
    assert proved_count > 50
