import contextlib
import io
import json
from pathlib import Path
from secrets import token_hex

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from consentry import InvalidRequestError, PermissionDeniedError
from consentry.client.loading import methods
from consentry.client.session import Endpoint
from tests.integration.loading.test_cluster_loading import query, run_command
from tests.support.alliances import wait_until
from tests.support.api.http_client import get_headers, send_request


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=3, nodes_per_bank=3, synthetic_row_count=0)


def run_json_command(alliance, *arguments):
    result = run_command(alliance, *arguments, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def list_ids(alliance, table, condition="true"):
    rows = query(alliance, f"SELECT id FROM bank_01.{table} WHERE {condition} ORDER BY id")
    return [row["id"] for row in rows]


def test_earlier_load_is_undone(alliance):
    admin = alliance.connect("bank_01", "admin")
    tables = [admin.load_table("days", pa.table({"id": [day]})) for day in range(10)]
    loads = run_json_command(alliance, "history", "days")
    assert [load["load_id"] for load in loads] == [table.snapshot_id for table in tables[::-1]]
    result = run_command(alliance, "undo", "days", tables[3].snapshot_id, "--yes")
    assert "Removed 1 rows. days now has 9 rows" in result.stdout, result.stderr
    admin.load_table("days", pa.table({"id": [-1]}), "replace")
    assert admin.undo_load("days").table.row_count == 9
    assert list_ids(alliance, "days") == [0, 1, 2, 4, 5, 6, 7, 8, 9]


def test_copy_of_an_upload_that_arrives_after_a_purge_is_refused(alliance, monkeypatch):
    admin, rows = alliance.connect("bank_01", "admin"), pa.table({"late_id": [1, 7]})
    send, uploads = Endpoint.request, []

    def record_upload(endpoint, method, path, *arguments, **options):
        if path == "/v1/table-parts":
            uploads.append(options.get("headers") or {})
        return send(endpoint, method, path, *arguments, **options)

    monkeypatch.setattr(Endpoint, "request", record_upload)
    admin.load_table("late", rows)
    admin.delete_rows("late", "late_id = 7", purge=True)
    pq.write_table(rows, buffer := io.BytesIO())
    headers = get_headers(admin.profile) | uploads[0]
    response = send_request(
        admin.profile, "POST", "/v1/table-parts?table=late", buffer.getvalue(), headers
    )
    assert response.status == 409

    # The client's own upload gets that refusal if a purge overtakes it, and is then repeated.
    request_ids = iter(uploads[0].values())
    monkeypatch.setattr(methods, "token_hex", lambda size: next(request_ids, token_hex(size)))
    assert admin.load_table("late", rows).row_count == 3


def test_purge_deletes_the_upload_of_a_failed_first_load(alliance):
    def fail_after_upload(progress):
        if progress.stage == "uploading":
            raise InterruptedError

    admin, rows = alliance.connect("bank_01", "admin"), pa.table({"id": [1, 7]})
    with pytest.raises(InterruptedError):
        admin.load_table("unfinished", rows, on_progress=fail_after_upload)
    result = run_command(
        alliance, "delete-rows", "unfinished", "--where=id = 7", "--purge", "--yes"
    )
    assert "Purged 1 old parts" in result.stdout, result.stderr
    assert admin.load_table("unfinished", rows).row_count == 2


def test_added_column_can_be_filtered_in_old_and_new_parts(alliance):
    admin = alliance.connect("bank_01", "admin")
    admin.load_table("scores", pa.table({"id": [1, 2]}))
    assert list_ids(alliance, "scores") == [1, 2]
    run_json_command(alliance, "add-column", "scores", "score", "bigint")
    assert list_ids(alliance, "scores", "score > 0") == []
    admin.load_table("scores", pa.table({"id": [3], "score": [5]}))
    for _ in range(3):  # Repeated scans use the cached columns.
        assert list_ids(alliance, "scores", "score > 0") == [3]
        assert list_ids(alliance, "scores", "score IS NULL") == [1, 2]
    admin.add_column("scores", "note", "VARCHAR")
    assert query(alliance, "FROM bank_01.scores WHERE id = 3") == [
        {"id": 3, "score": 5, "note": None}
    ]


def test_old_rows_are_deleted_and_audited(alliance):
    admin = alliance.connect("bank_01", "admin")
    derive = {"booked_on": "current_date - id::INTEGER"}
    admin.load_table("bookings", pa.table({"id": [200, 100, 10]}), derive=derive)
    with pytest.raises(PermissionDeniedError):
        alliance.connect("bank_01").delete_rows("bookings", where="true")
    where = "booked_on < current_date - INTERVAL 90 DAY"
    assert admin.delete_rows("bookings", where=where).removed_row_count == 2
    assert list_ids(alliance, "bookings") == [10]
    records = alliance.connect("bank_01", "auditor").iter_audit_records(table="bookings")
    assert [r.details["where"] for r in records if r.kind == "table_delete"] == [where]
    run_json_command(alliance, "delete-rows", "bookings", "--where", "true", "--yes")
    assert list_ids(alliance, "bookings") == []


def test_erasure_purges_parts_ends_saved_steps_and_lists_results(alliance):
    admin, analyst = alliance.connect("bank_01", "admin"), alliance.connect("bank_02")
    officer = alliance.connect("bank_01", "officer")
    admin.load_table("customers", pa.table({"id": [1, 2], "name": ["Anna", "Zacharias"]}))
    admin.load_table("branches", pa.table({"name": ["North"]}))

    def create_contract(table, **fields):
        return {
            "title": table,
            "purpose": "fraud_investigation",
            "owners": ["bank_01"],
            "escrows": ["bank_03"],
            "sql": f"WITH names AS (SELECT name FROM bank_01.{table}) SELECT name FROM names",
            **fields,
        }

    def list_step_tables():
        return sorted(item.tables for item in officer.list_holdings() if item.kind != "result")

    def count_copies():
        directories = [alliance.get_node("bank_01", index).data_directory for index in range(3)]
        paths = [path for directory in directories for path in Path(directory, "blobs").iterdir()]
        with contextlib.suppress(FileNotFoundError):
            return sum(b"Zacharias" in path.read_bytes() for path in paths)

    saving_runs = [
        analyst.submit(create_contract(table, reuse={"save": ["names"]}))
        for table in ("customers", "branches")
    ]
    assert [run.wait(60).state for run in saving_runs] == ["ready", "ready"]
    assert list_step_tables() == [("branches",), ("customers",)]
    # bank_01 approves and pins this run, which then waits for the other approver.
    other_officer = alliance.connect("bank_03", "officer")
    policy = {"trusted_escrows": ["*"], "host_for": ["*"], "rules": []}
    other_officer.apply_policy(policy)
    pinned_run = analyst.submit(create_contract("customers", approvers=["bank_03"]))
    wait_until(lambda: list(pinned_run.get_status().waiting_for) == ["bank_03"])
    wait_until(other_officer.list_pending)
    assert count_copies() >= 2

    arguments = ["delete-rows", "customers", "--where", "id = 2", "--purge", "--yes"]
    change = run_json_command(alliance, *arguments)
    assert (change["removed_row_count"], change["deleted_step_count"]) == (1, 1)
    assert [item["contract_id"] for item in change["stored_results"]] == [
        saving_runs[0].contract_id
    ]
    assert list_step_tables() == [("branches",)]
    wait_until(lambda: count_copies() == 0)
    other_officer.approve(pinned_run.contract_id)
    assert pinned_run.fetch_result(60)["name"].to_pylist() == ["Anna"]
    assert analyst.submit(create_contract("customers")).fetch_result(60)["name"].to_pylist() == [
        "Anna"
    ]

    for index in range(3):
        alliance.kill_node("bank_03", index)
    assert "bank_03" in admin.delete_rows("customers", "id = 1", purge=True).pending_escrows


@pytest.mark.parametrize("is_nested", [False, True])
def test_parquet_map_with_a_repeated_key_is_refused(alliance, tmp_path, is_nested):
    admin, path = alliance.connect("bank_01", "admin"), tmp_path / "maps.parquet"

    def load_map(keys):
        value, data_type = [(key, 1) for key in keys], pa.map_(pa.string(), pa.int8())
        if is_nested:
            value = [{"a b": [("key", value)]}]
            data_type = pa.list_(pa.struct({"a b": pa.map_(pa.string(), data_type)}))
        pq.write_table(pa.table({"v": pa.array([None, [], value], data_type)}), path)
        return admin.load_table("maps", path, "replace")

    assert load_map("aA").row_count == 3
    with pytest.raises(InvalidRequestError, match=r"column 'v' .* repeated key"):
        load_map("aa")
