"""Two scans may share a part's output only if they compute the same rows from it."""

import random

import duckdb
import pytest
from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters
from consentry.ir.plan import format_filtered_sql
from consentry.owner.scan.content_keys import list_content_keys
from consentry.owner.scan.evaluation import get_parameter_values
from tests.support.engine import create_part_scan, read_scan

WINDOW_SQL = "SELECT n FROM source WHERE n >= $low AND n < $high"


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    """Three parts with `n` from 0 to 299. `m` equals `n`, but for one NULL in the middle part."""
    directory = tmp_path_factory.mktemp("parts")
    for index in range(3):
        rows = f"SELECT range n, nullif(range, 150) m FROM range({index}00, {index + 1}00)"
        duckdb.sql(f"COPY ({rows}) TO '{directory}/{index}' (FORMAT parquet)")
    return sorted(directory.iterdir())


def create_window_scan(paths, sql, low, high):
    parameters = create_parameters({"low": low, "high": high})
    return replace(create_part_scan(sql, *paths), parameters=parameters)


def list_keys(scan):
    return list_content_keys(scan, get_parameter_values(scan, "bank_01"))


def test_part_inside_a_window_has_the_key_of_the_unfiltered_scan(paths):
    (key,) = set(list_keys(create_part_scan("SELECT n FROM source", *paths)))
    assert key
    assert list_keys(create_window_scan(paths, WINDOW_SQL, 50, 250)) == ["", key, ""]
    assert list_keys(create_window_scan(paths, WINDOW_SQL, 100, 300)) == ["", key, key]
    assert list_keys(create_window_scan(paths, WINDOW_SQL, 101, 299)) == ["", "", ""]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n FROM source WHERE m >= $low",
        "SELECT n + $low AS n FROM source WHERE n >= $low",
        "SELECT n FROM source WHERE n >= $low OR n < $high",
        "WITH source AS (SELECT -n AS n FROM source) SELECT n FROM source WHERE n >= $low",
        "WITH source AS (SELECT * REPLACE (-n AS n) FROM source) FROM source WHERE n >= $low",
        "SELECT n FROM source AS renamed(m, n) WHERE n >= $low",
    ],
)
def test_output_that_may_depend_on_a_parameter_has_no_key(paths, sql):
    assert list_keys(create_window_scan(paths, sql, 0, 1000))[1] == ""


def test_scans_with_equal_keys_output_equal_rows(paths):
    generator, outputs, hit_count = random.Random(1), {}, 0
    terms = [
        "n >= $low",
        "m < $high",
        "n BETWEEN $low AND $high",
        "n > 120",
        "m <= 250",
        "n % 2 = 0",
    ]
    for _ in range(80):
        sql = f"SELECT n FROM source WHERE {' AND '.join(generator.sample(terms, 2))}"
        if generator.random() < 0.3:
            sql = format_filtered_sql(sql, generator.choice(terms))
        low, high = generator.choice([0, 99, 100, 101]), generator.choice([199, 200, 299, 300])
        scan = create_window_scan(paths, sql, low, high)
        for part, key in zip(scan.parts, list_keys(scan), strict=True):
            if key:
                rows = read_scan(replace(scan, parts=(part,)))
                hit_count += (part.blob_id, key) in outputs
                assert outputs.setdefault((part.blob_id, key), rows) == rows, (sql, low, high)
    assert hit_count > 50
