"""Upserts, `complete_through` and loads that do not fit, through the clients."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import numpy
import pyarrow as pa
import pytest

from consentry import InsufficientStorageError, InvalidRequestError
from consentry.client.loading.methods import TableMethods
from tests.integration.loading.test_cluster_loading import query, run_command
from tests.support.alliances import wait_until


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=2, nodes_per_bank=3, synthetic_row_count=0)


def list_files(alliance):
    nodes = [alliance.get_node("bank_01", index) for index in range(3)]
    return {path.name for node in nodes for path in Path(node.data_directory).glob("blobs/*")}


def test_upsert_of_one_percent_of_two_million_rows_is_atomic(alliance):
    admin, ids = alliance.connect("bank_01", "admin"), numpy.arange(2_000_000)
    admin.load_table("accounts", pa.table({"id": ids, "version": ids * 0}))
    sql = "SELECT count(*) AS n, sum(version)::BIGINT AS total FROM bank_01.accounts"

    def upsert_versions():
        for version in (1, 2, 3):
            rows = pa.table({"id": ids[::100], "version": [version] * 20_000})
            admin.load_table("accounts", rows, mode="upsert", key=["id"])

    with ThreadPoolExecutor() as executor:
        upserts, results = executor.submit(upsert_versions), []
        while not upserts.done():
            results += query(alliance, sql)
        upserts.result()
    assert {(row["n"], row["total"] % 20_000) for row in results} == {(2_000_000, 0)}
    assert query(alliance, sql) == [{"n": 2_000_000, "total": 60_000}]
    admin.undo_load("accounts")
    assert query(alliance, sql) == [{"n": 2_000_000, "total": 40_000}]


def test_command_upserts_a_csv_file(alliance, tmp_path):
    admin, path = alliance.connect("bank_01", "admin"), tmp_path / "cards.csv"
    admin.load_table("cards", pa.table({"id": ["7", "8"], "status": ["open", "open"]}))
    path.write_text("id,status\n8,closed\n9,open\n")
    options = ["--mode", "upsert", "--key", "id", "--complete-through", "2026-10-01T08:00+02:00"]
    result = run_command(alliance, "load", "cards", str(path), *options)
    assert result.returncode == 0, result.stderr
    rows = query(alliance, "SELECT status FROM bank_01.cards ORDER BY id")
    assert [row["status"] for row in rows] == ["open", "closed", "open"]
    [table] = [table for table in admin.list_tables() if table.name == "cards"]
    assert table.complete_through == datetime(2026, 10, 1, 6, tzinfo=UTC)
    assert [load.mode for load in admin.list_loads("cards")] == ["upsert", "append"]


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"mode": "upsert", "key": ["id"]}, "duplicates"),
        ({"mode": "upsert"}, "needs a key"),
        ({"mode": "upsert", "key": [1]}, "column names"),
        ({"key": ["id"]}, "applies only"),
        ({"complete_through": "yesterday"}, "not a datetime"),
        ({"complete_through": 1.5}, "not a datetime"),
    ],
)
def test_invalid_load_leaves_no_file(alliance, options, expected_message):
    expected_files = list_files(alliance)
    with pytest.raises(InvalidRequestError, match=expected_message):
        alliance.connect("bank_01", "admin").load_table("new", pa.table({"id": [1, 1]}), **options)
    wait_until(lambda: list_files(alliance) <= expected_files)


def test_load_whose_last_part_does_not_fit_leaves_no_file(alliance, monkeypatch):
    expected_files, send_part, calls = list_files(alliance), TableMethods._send_part, []

    async def refuse_third_part(*arguments):
        calls.append(arguments)
        if len(calls) == 3:
            raise InsufficientStorageError("the load does not fit")
        return await send_part(*arguments)

    monkeypatch.setattr(TableMethods, "_send_part", refuse_third_part)
    rows = pa.table({"id": numpy.arange(3_000_000)})
    with pytest.raises(InsufficientStorageError):
        alliance.connect("bank_01", "admin").load_table("large", rows)
    wait_until(lambda: list_files(alliance) <= expected_files)
