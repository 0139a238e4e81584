"""Two scans may share a part's output only if they compute the same rows from it."""

import random

import duckdb
import pytest
from msgspec.structs import replace

from consentry.owner.scan.cache import compute_task_key
from consentry.owner.scan.estimates import estimate_scan
from consentry.owner.scan.tasks import list_scan_tasks
from consentry.workers.interface import BucketHash
from tests.support.engine import plan_scan, read_scan

WINDOW_SQL = "SELECT n FROM alliance.t WHERE n >= $low AND n < $high"


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    """Three parts with `n` from 0 to 299. `m` equals `n`, but for one NULL in the middle part."""
    directory = tmp_path_factory.mktemp("parts")
    for index in range(3):
        rows = f"SELECT range n, nullif(range, 150) m FROM range({index}00, {index + 1}00)"
        duckdb.sql(f"COPY ({rows}) TO '{directory}/{index}' (FORMAT parquet)")
    return sorted(directory.iterdir())


def create_window_scan(paths, sql, low, high):
    return plan_scan(sql, *paths, parameters={"low": low, "high": high})


def list_keys(scan):
    """Return the key of a task for each part."""
    scans = [replace(scan, parts=(part,)) for part in scan.parts]
    tasks = list_scan_tasks([replace(s, estimate=estimate_scan(s, "bank_01")) for s in scans])
    return [compute_task_key(task, is_compressed=False) for task in tasks]


def test_part_inside_a_window_has_the_key_of_the_unfiltered_scan(paths):
    keys = list_keys(plan_scan("SELECT n FROM alliance.t", *paths))
    assert len(set(keys) - {None}) == 3
    assert list_keys(create_window_scan(paths, WINDOW_SQL, 50, 250)) == [None, keys[1], None]
    assert list_keys(create_window_scan(paths, WINDOW_SQL, 100, 300)) == [None, *keys[1:]]
    assert list_keys(create_window_scan(paths, WINDOW_SQL, 101, 299)) == [None, None, None]


def test_only_a_parameter_of_the_hash_prevents_a_key(paths):
    scan = plan_scan("SELECT n FROM alliance.t", *paths)
    assert all(list_keys(replace(scan, bucket_hash=BucketHash("hash(n, '$low')", 5, ""))))
    bucket_hash = BucketHash("hash(n, $low)", 5, "", frozenset(["low"]))
    assert not any(list_keys(replace(scan, bucket_hash=bucket_hash)))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n FROM alliance.t WHERE m >= $low",
        "SELECT max(n + $low) FROM alliance.t WHERE n >= $low",
        "SELECT n FROM alliance.t WHERE m >= $low OR m < $high",
        "WITH source AS (SELECT -n AS n FROM alliance.t) SELECT n FROM source WHERE n >= $low",
        "WITH source AS (SELECT * REPLACE (-n AS n) FROM alliance.t) FROM source WHERE n >= $low",
        "SELECT n FROM alliance.t AS renamed(m, n) WHERE n >= $low",
        "SELECT DISTINCT n > $high FROM alliance.t",
        "SELECT n FROM alliance.t LIMIT $high",
        "SELECT n FROM alliance.t ORDER BY n > $high LIMIT 5",
    ],
)
def test_output_that_may_depend_on_a_parameter_has_no_key(paths, sql):
    assert list_keys(create_window_scan(paths, sql, 0, 1000))[1] is None


def test_scans_with_equal_keys_output_equal_rows(paths):
    generator, outputs, hit_count = random.Random(1), {}, 0
    terms = [
        "n >= $low",
        "m < $high",
        "n BETWEEN $low AND $high",
        "(n >= $low OR m < $high)",
        "m IS NOT NULL",
        "n > 120",
        "m <= 250",
        "n % 2 = 0",
    ]
    for _ in range(80):
        condition = " AND ".join(generator.sample(terms, generator.choice([2, 2, 3])))
        sql = f"SELECT n FROM alliance.t WHERE {condition}"
        low, high = generator.choice([0, 99, 100, 101]), generator.choice([199, 200, 299, 300])
        scan = create_window_scan(paths, sql, low, high)
        for part, key in zip(scan.parts, list_keys(scan), strict=True):
            if key:
                rows = read_scan(replace(scan, parts=(part,)))
                hit_count += (part.blob_id, key) in outputs
                assert outputs.setdefault((part.blob_id, key), rows) == rows, (sql, low, high)
    assert hit_count > 50
