"""An owner's nodes run each other's scan tasks. Each table here has only one part range."""

import re
from pathlib import Path

import duckdb
import pytest
from msgspec.structs import replace

from consentry.client.profile import load_profile
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import AllianceOptions, prepare_alliance
from consentry.node.config import BLOB_DIRECTORY_NAME, CONFIG_FILE_NAME
from tests.support.alliances import (
    TIMEOUT_SECONDS,
    create_contract,
    create_policy,
    list_releases,
    wait_until,
)
from tests.support.api.http_client import send_request

OWNER, ESCROW = "bank_01", "bank_02"
PART_COUNT, PART_ROW_COUNT = 7, 200_000  # More parts would be merged
SETTINGS = """
[limits]
thread_count = 2
partition_bytes = 2_000_000
[thresholds]
estimated_bytes_min = 1
sampled_output_bytes_min = 1
sample_row_count = 1000
scan_task_cost = 10_000
parallel_scan_cost_min = 1
bucket_segment_bytes = 100
"""
# The hashes make each task take several polling intervals.
ROWS_SQL = """SELECT id, amount FROM {table}
    WHERE sha256(sha256(sha256(sha256(sha256(sha256(id::VARCHAR || $salt)))))) < $bound"""
JOIN_SQL = f"SELECT count(*), sum(a.amount) FROM ({ROWS_SQL}) a JOIN ({ROWS_SQL}) b USING (id)"
SOURCE_SQL = f"SELECT range AS id, range % 977 AS amount FROM range({PART_COUNT * PART_ROW_COUNT})"


@pytest.fixture(scope="module")
def alliance(tmp_path_factory):
    directory = tmp_path_factory.mktemp("alliance")
    options = AllianceOptions(bank_count=2, synthetic_row_count=0, policy=create_policy())
    prepare_alliance(directory, options)
    with LocalAlliance(directory) as alliance:
        for node in alliance.nodes:
            with Path(node.data_directory, CONFIG_FILE_NAME).open("a") as file:
                file.write(SETTINGS)
        alliance.start()
        for index in range(PART_COUNT):
            part = duckdb.sql(f"FROM ({SOURCE_SQL}) WHERE id // {PART_ROW_COUNT} = {index}")
            alliance.connect(OWNER, "admin").load_table("payments", part.to_arrow_table())
        yield alliance


def count_offloaded_tasks(alliance):
    """Return the count of each of the owner's nodes."""
    profile = load_profile(alliance.get_profile_path(OWNER, "admin"))
    urls = [node.api_url for node in alliance.nodes if node.member == OWNER]
    texts = (send_request(replace(profile, urls=(url,)), "GET", "/v1/metrics").data for url in urls)
    pattern = rb"\nconsentry_offloaded_scan_tasks_total (.+)"
    return [float(re.search(pattern, text)[1]) for text in texts]


def submit_run(alliance, sql, parameters):
    sql = sql.format(table=f"{OWNER}.payments")
    contract = create_contract(owners=[OWNER], escrows=[ESCROW], sql=sql, parameters=parameters)
    return alliance.connect(ESCROW).submit(contract)


def assert_result(run, sql, parameters):
    """The rows must also be in the table's order."""
    expected = duckdb.execute(sql.format(table=f"({SOURCE_SQL})"), parameters).fetchall()
    rows = run.fetch_result(timeout_seconds=TIMEOUT_SECONDS).to_pylist()
    assert [tuple(row.values()) for row in rows] == expected


@pytest.mark.parametrize(
    ("sql", "bound"), [(ROWS_SQL, "04"), (JOIN_SQL, "c")], ids=["job", "stages"]
)
def test_idle_replicas_scan_and_rows_leave_once(alliance, sql, bound):
    initial_count, parameters = sum(count_offloaded_tasks(alliance)), {"salt": "a", "bound": bound}

    run = submit_run(alliance, sql, parameters)

    assert_result(run, sql, parameters)
    assert sum(count_offloaded_tasks(alliance)) > initial_count
    wait_until(
        lambda: all("is_complete" in r.details for r in list_releases(alliance, run, [OWNER]))
    )
    details = [record.details for record in list_releases(alliance, run, [OWNER])]
    assert all(item["is_complete"] for item in details)
    assert len({item.get("buckets") for item in details}) == len(details)
    assert any("buckets" in item for item in details) == (sql == JOIN_SQL)


def start_offloading_run(alliance, parameters):
    """Return the run, and the indexes of the nodes other than the one that serves it."""
    initial_counts = count_offloaded_tasks(alliance)

    def list_offloading_indexes():
        counts = enumerate(count_offloaded_tasks(alliance))
        return [index for index, count in counts if count > initial_counts[index]]

    run = submit_run(alliance, ROWS_SQL, parameters)
    return run, sorted({0, 1, 2} - {wait_until(list_offloading_indexes)[0]})


def test_task_of_a_paused_replica_runs_locally(alliance):
    parameters = {"salt": "b", "bound": "04"}
    run, (paused_index, _) = start_offloading_run(alliance, parameters)

    alliance.pause_node(OWNER, paused_index)
    try:
        assert_result(run, ROWS_SQL, parameters)
    finally:
        alliance.resume_node(OWNER, paused_index)


def test_task_runs_locally_if_the_replicas_have_damaged_parts(alliance):
    run, indexes = start_offloading_run(alliance, {"salt": "c", "bound": "04"})
    run.fetch_result(timeout_seconds=TIMEOUT_SECONDS)
    for index in indexes:
        directory = Path(alliance.get_node(OWNER, index).data_directory, BLOB_DIRECTORY_NAME)
        paths = [p for p in directory.iterdir() if p.is_file() and p.stat().st_size > 10_000]
        assert len(paths) >= PART_COUNT
        for path in paths:
            if index == indexes[0]:
                path.unlink()
            else:
                path.write_bytes(bytes(path.stat().st_size))

    parameters = {"salt": "d", "bound": "04"}
    assert_result(submit_run(alliance, ROWS_SQL, parameters), ROWS_SQL, parameters)
