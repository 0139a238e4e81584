"""A pruned scan returns the rows of the unpruned one, and reads only the parts that can match."""

import datetime
import random

import duckdb
import polars
import pyarrow
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.model.errors import InvalidContractError
from consentry.model.part_files import BLOCK_BYTES, CorruptPartError
from consentry.owner.scan.estimates import estimate_scan
from consentry.owner.scan.pruning import match_parts
from consentry.owner.scan.tasks import list_scan_tasks
from consentry.workers import database, part_file_system
from consentry.workers.interface import BucketHash, ScanEstimate
from tests.support.engine import describe_part, plan_scan, read_scan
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
    if generator.random() < 0.15:
        items = f"{constant}, {generator.choice([*constants, 'NULL'])}"
        return f"{column} IN " + generator.choice(["({})", "[{}]"]).format(items)
    if generator.random() < 0.1:
        return f"({constant} IS NULL OR {column} = {constant})"
    if generator.random() < 0.1:
        return f"{column} BETWEEN {constant} AND {generator.choice(constants)}"
    return f" {generator.choice(OPERATORS)} ".join(generator.sample([column, constant], 2))


def create_filtered_scan(paths, predicate, **options):
    scan = plan_scan(f"SELECT id FROM alliance.t WHERE {predicate}", *paths, **options)
    return replace(scan, estimate=estimate_scan(scan, "bank_01"))


def read_ids(scan):
    tables = (read_scan(task.scan) for task in list_scan_tasks([scan]))
    return [value for table in tables if table is not None for value in table["id"].to_pylist()]


@pytest.mark.parametrize(("seed", "writer"), list(enumerate(WRITERS)))
def test_excluded_part_has_no_matching_row_and_proved_term_has_no_other(tmp_path, seed, writer):
    generator = random.Random(seed)
    paths = write_random_parts(generator, tmp_path, WRITERS[writer])
    options = {"parameters": PARAMETERS, "columns": describe_part(paths[0])}
    values = database.get_parameter_values(create_parameters(PARAMETERS))
    pruned_count = proved_count = 0
    with database.open_cursor() as cursor:

        def find_parts(condition):
            sql = f"SELECT DISTINCT id // 10 FROM source WHERE {condition}"
            rows = cursor.execute(sql, database.select_parameters(sql, values)).fetchall()
            return [index for (index,) in rows]

        cursor.execute(f"CREATE TEMP TABLE source AS FROM read_parquet({paths})")
        for _ in range(600):
            predicate = create_random_predicate(generator)
            try:
                indexes = find_parts(predicate)
                scan = create_filtered_scan(paths, predicate, **options)
            except (duckdb.Error, InvalidContractError):
                continue  # A contract has no such statement, or the run is refused
            assert all(scan.estimate.row_counts[index] for index in indexes), predicate
            pruned_count += not all(scan.estimate.row_counts)
            proved_terms = scan.estimate.proved_terms
            for term_index in frozenset().union(*proved_terms):
                indexes = find_parts(f"({scan.spec.terms[term_index].expression.sql}) IS NOT TRUE")
                assert all(term_index not in proved_terms[index] for index in indexes), predicate
                proved_count += 1
    assert pruned_count > 100
    assert proved_count > 50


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
        "day IN ('2025-01-01', '2026-02-08', '2026-02-09', '2027-01-01')",
        "day IN [DATE '2026-02-08', DATE '2026-02-09', NULL]",
        "day = '2026-02-08' OR '2026-02-08' < day",
    ],
)
def test_excluded_parts_are_not_read(daily_paths, predicate):
    scan = create_filtered_scan(daily_paths, predicate)
    for path in daily_paths[:-2]:
        path.unlink()
    assert len(read_ids(scan)) == 4000


def test_part_that_lacks_an_added_column_is_excluded_by_a_comparison(daily_paths, tmp_path):
    duckdb.sql("SELECT 7 AS id").write_parquet(str(old_path := tmp_path / "old"))
    paths = daily_paths[0], old_path
    assert create_filtered_scan(paths, "day > '2000-01-01'").estimate.row_counts == (2000, 0)
    assert read_ids(create_filtered_scan(paths, "day IS NULL OR day < '2000-01-01'")) == [7]


def test_estimate_of_the_output_follows_the_selectivity_of_the_filter(tmp_path):
    paths = [str(tmp_path / str(index)) for index in range(3)]
    for path in paths:
        duckdb.sql("SELECT range AS id FROM range(1000000)").write_parquet(path)
    scan = create_filtered_scan(paths, "id % 10 = 3")
    assert scan.estimate_output_bytes() == pytest.approx(300_000 * 8, rel=0.05)


def test_failure_in_the_sample_leaves_the_estimate_at_its_upper_bound(tmp_path):
    paths = [str(tmp_path / str(index)) for index in range(3)]
    for path in paths:
        duckdb.sql("SELECT range AS id FROM range(1000000)").write_parquet(path)
    scan = create_filtered_scan(paths, "CAST(id AS TINYINT) % 2 = 1")
    assert scan.estimate_output_bytes() == 3_000_000 * 8


def test_bounds_are_not_taken_from_a_corrupt_footer(daily_paths):
    scan = plan_scan("SELECT id FROM alliance.t WHERE day = '2026-01-01'", *daily_paths)
    day, other_day = ((20454 + offset).to_bytes(4, "little") for offset in (0, 1))
    data = daily_paths[0].read_bytes()
    assert day in data
    daily_paths[0].write_bytes(data.replace(day, other_day))
    with pytest.raises(CorruptPartError):
        estimate_scan(scan, "bank_01")
    daily_paths[0].write_bytes(data)
    assert len(read_ids(create_filtered_scan(daily_paths, "day = '2026-01-01'"))) == 2000


@pytest.mark.parametrize(("bucket_count", "expected_part_count"), [(5, 1), (160, 4)])
def test_task_with_more_buckets_scans_more_parts(daily_paths, bucket_count, expected_part_count):
    scan = replace(
        plan_scan("FROM alliance.t", *daily_paths),
        bucket_hash=BucketHash("hash(id)", bucket_count, duckdb.__version__),
        estimate=ScanEstimate((1 << 20,) * len(daily_paths), 8, 32),
    )
    assert {len(task.scan.parts) for task in list_scan_tasks([scan])} == {expected_part_count}


def test_bound_inferred_from_a_join_excludes_parts(daily_paths):
    sql = """SELECT a.id, b.id FROM alliance.t a JOIN alliance.t b
        ON b.day >= a.day + INTERVAL 1 DAY AND b.id > 5 AND b.id <> 7 WHERE a.day >= $since"""
    scan = plan_scan(sql, *daily_paths, parameters={"since": datetime.date(2026, 2, 7)})
    assert scan.spec.inferred_terms
    assert estimate_scan(scan, "bank_01").row_counts == (0,) * 38 + (2000,) * 2


def test_matching_reads_only_footers(tmp_path, monkeypatch):
    paths = [str(tmp_path / str(index)) for index in range(3)]
    for index, path in enumerate(paths):
        duckdb.sql(f"""
            SELECT ({index}::BIGINT << 50) + (hash(range) >> 14)::BIGINT AS id,
                make_timestamp((hash(range, 1) >> 14)::BIGINT) AS booked,
                if(range = 999999, NULL, hash(range, 2)) AS payee
            FROM range(1000000)""").write_parquet(path)
    condition = f"id >= {1 << 50} AND booked >= '1970-01-01' AND payee IS NOT NULL AND payee >= 0"
    scan = plan_scan(f"SELECT id FROM alliance.t WHERE {condition}", *paths)
    read_blocks, byte_counts = part_file_system._read_blocks, []

    def record_read(part, start, end):
        byte_counts.append(end - start)
        return read_blocks(part, start, end)

    monkeypatch.setattr(part_file_system, "_read_blocks", record_read)
    matches = match_parts(scan, {})
    assert [match.is_candidate for match in matches] == [False, True, True]
    proved = {scan.spec.terms[index].expression.columns for index in matches[1].proved_terms}
    assert proved == {("id",), ("booked",)}
    assert sum(byte_counts) <= 8 * BLOCK_BYTES * len(paths)  # One column of a part has 27 blocks
