"""A rule reads the same time from text as DuckDB does."""

from itertools import product

import duckdb
import pytest

from consentry.policy.time_readings import list_time_readings

DATES = ["2026-02-01", " 002026/2/1", "2026 03 29", "2026\\10\\25", "26-2-1"]
TIMES = [
    "",
    "T",
    " 10",
    " 0:0",
    "T002:30:00",
    "  9:",
    "\t1:2:",
    " 24:00:00",
    " 1:2:3.",
    "T 1:2:3.1234567",
]
ZONES = ["", " ", "Z", " utc", "+14", "-0530", "+01:02:03", "+99:99", " +01", " Europe/Berlin"]
UNKNOWN_ZONES = [" PST", " europe/berlin", " UTC+3", " GMT-05:30", "x"]


@pytest.mark.parametrize("cast", ["DATE", "TIMESTAMP", "TIMESTAMPTZ::TIMESTAMP"])
def test_readings_include_the_value_that_duckdb_casts(cast):
    texts = ["epoch", *map("".join, product(DATES, TIMES, ZONES + UNKNOWN_ZONES))]
    valid_count, missed = 0, []
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET TimeZone = 'UTC'")
        for text in texts:
            try:
                (value,) = connection.execute(f"SELECT $1::{cast}", [text]).fetchone()
            except duckdb.Error:
                continue
            valid_count += 1
            literal = value.isoformat()
            if literal not in [item.get(text) for item in list_time_readings([text], [literal])]:
                missed.append((text, literal))
    assert not missed
    assert valid_count > 100
