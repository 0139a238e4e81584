"""The checks of table changes, second runs and erasure, on scripted histories."""

import pyarrow.parquet
import pytest

from tests.faults.checker.availability import measure_availability
from tests.faults.checker.dataset import (
    CASE_BATCH_ROW_COUNT,
    PooledTables,
    create_marker,
    create_rows,
)
from tests.faults.checker.history import History
from tests.faults.harness.disk_scan import index_files
from tests.faults.script import Script

SEED = 1
PIECE_ID = f"{'a' * 24}-{'b' * 32}"


def summarize_batches(*batches):
    fields = {"table": "cases", "bank": "b", "row_count": CASE_BATCH_ROW_COUNT, "seed": SEED}
    pooled = PooledTables([{**fields, "batch": batch} for batch in batches])
    return pooled.compute_summary("cases", 0, {"b": 0})


class TableScript(Script):
    """One run reads batches 0 and 1. Batch 0 is then purged, and a second run reads the rest."""

    def __init__(self):
        super().__init__()
        self.add_change("replace", 80, [0])
        self.add_change("append", 90, [0, 1])
        self.cases = self.add_analysis("cases", 100, template="cases", max_runs=2)
        self.remove_record("b", "release", 100.5)
        self.set_snapshot(self.cases["release"], "append")
        self.cases["fetch"]["result"] = summarize_batches(0, 1)
        self.purge = self.add_change("purge", 110, [1], purged_batches=[0])
        self.rerun = self.add_call("rerun", 120, key="cases")
        self.set_snapshot(self.add_release("cases", 121), "purge").update(run_id="second")
        self.second_fetch = self.add_fetch("cases", 125, is_rerun=True)
        self.second_fetch["result"] = summarize_batches(1)
        self.add_change("drop", 130, [])
        self.add_change("replace", 140, [2])
        self.add_record(
            "b", "deletion", 60, details={"escrow": "e", "object_ids": ["result", "step"]}
        )
        self.add_event("saved_step", 12, object_id="step", piece_ids=[PIECE_ID])
        self.add_call("list_holdings", 200, bank="b", contract_ids=[], object_ids=["stored"])
        self.paths = {"stored": ["e/0/file"], create_marker("b", 2, SEED): ["b/0/file"]}
        self.add_call("scan_disks", 1002, paths=self.paths)

    def add_change(self, kind, start, batches, **fields):
        fields.update(snapshot_id=kind, row_count=len(batches) * CASE_BATCH_ROW_COUNT, seed=SEED)
        return self.add_call("change_table", start, bank="b", kind=kind, batches=batches, **fields)

    def set_snapshot(self, release, snapshot_id):
        release.update(table="cases", columns=["batch"])
        release["details"]["snapshot_id"] = snapshot_id
        return release

    def add_file(self, name):
        self.paths[name] = ["e/4/file"]


VIOLATIONS = {
    "P4": {
        "lost_append": lambda s: s.cases["fetch"].update(result=summarize_batches(0)),
        "deletion_from_the_future": lambda s: s.cases["fetch"].update(result=summarize_batches(1)),
        "changed_value": lambda s: s.cases["fetch"]["result"].update(digest="1"),
        "second_run_reads_purged_rows": lambda s: s.second_fetch.update(
            result=summarize_batches(0, 1)
        ),
        "second_run_reads_a_dropped_table": lambda s: (
            s.rerun.update(start=132, end=133),
            s.second_fetch.update(end=135),
        ),
        "wrong_row_count": lambda s: s.purge.update(row_count=0),
        "release_after_a_purge": lambda s: s.set_snapshot(s.add_release("cases", 115), "append"),
    },
    "P2": {
        "second_result_after_a_revocation": lambda s: s.add_revocation(
            123, {"bank": "b", "kind": "contract", "name": "contract_cases"}
        ),
    },
    "terms": {
        "second_run_past_the_limit": lambda s: s.cases["terms"].update(max_runs=1),
        "third_run": lambda s: s.set_snapshot(s.add_release("cases", 122), "purge").update(
            run_id="third"
        ),
    },
    "erasure": {
        "result": lambda s: s.add_file("result"),
        "piece_of_a_step": lambda s: s.add_file(PIECE_ID),
        "piece_of_an_earlier_attempt": lambda s: (
            s.add_file(PIECE_ID),
            s.add_event("saved_step", 13, object_id="step", piece_ids=["later_piece"]),
        ),
        "purged_rows": lambda s: s.add_file(create_marker("b", 0, SEED)),
    },
}


def test_unchanged_history_is_valid():
    assert set(TableScript().get_states().values()) == {"valid"}


@pytest.mark.parametrize(
    ("promise", "change"),
    [
        pytest.param(promise, change, id=f"{promise}_{name}")
        for promise, changes in VIOLATIONS.items()
        for name, change in changes.items()
    ],
)
def test_violation_is_invalid(promise, change):
    script = TableScript()
    change(script)
    assert script.get_states()[promise] == "invalid"


@pytest.mark.parametrize(
    ("byte_count", "closed_at", "expected_state"),
    [(0, 111, "valid"), (1, 111, "invalid"), (None, 111, "invalid"), (0, 109, "invalid")],
)
def test_run_has_a_second_pin_only_if_a_purge_kept_all_rows_of_the_first(
    byte_count, closed_at, expected_state
):
    script = TableScript()
    release = script.set_snapshot(script.add_release("cases", 108), "append")
    release.update(run_id="second", byte_count=byte_count)
    release["details"].update(is_complete=False, closed_at=closed_at)
    assert script.get_states()["P4"] == expected_state


@pytest.mark.parametrize(
    ("snapshot_id", "start", "is_first_run", "overhead_byte_count"),
    [
        pytest.param("replace", 108, True, 0, id="after_a_complete_release"),
        pytest.param("replace", 99, True, 0, id="before_the_purge"),
        pytest.param("append", 108, False, 59, id="after_headers_have_left"),
    ],
)
def test_empty_release_allows_no_other_second_pin(
    snapshot_id, start, is_first_run, overhead_byte_count
):
    script = TableScript()
    release = script.set_snapshot(script.add_release("cases", start), snapshot_id)
    release.update(run_id=script.cases["release"]["run_id"] if is_first_run else "second")
    release.update(byte_count=0)
    details = {"is_complete": False, "closed_at": 111, "overhead_byte_count": overhead_byte_count}
    release["details"].update(details)
    assert script.get_states()["P4"] == "invalid"


@pytest.mark.parametrize(("byte_count", "expected_state"), [(2000, "valid"), (9000, "invalid")])
def test_empty_release_explains_no_rows(byte_count, expected_state):
    script = TableScript()
    release = script.set_snapshot(script.add_release("cases", 108), "append")
    release.update(run_id="second", byte_count=0)
    release["details"].update(is_complete=False, closed_at=111)
    script.add_transfer(108.1, 108.2)
    script.transfers[-1]["byte_count"] = byte_count
    assert script.get_states()["P1"] == expected_state


def test_receipt_does_not_cover_the_same_step_at_another_escrow():
    script = TableScript()
    script.add_event("saved_step", 13, object_id="step", piece_ids=["later_piece"])
    script.paths["later_piece"] = ["a/0/file"]
    assert script.get_states()["erasure"] == "valid"


@pytest.mark.parametrize("name", ["stored", create_marker("b", 2, SEED)])
def test_scan_that_misses_existing_data_is_unknown(name):
    script = TableScript()
    del script.paths[name]
    assert script.get_states()["erasure"] == "unknown"


def test_undelivered_second_run_lowers_the_availability():
    script = Script()
    script.add_analysis("twice", 100, max_runs=2)
    script.add_call("rerun", 120, key="twice")
    (failure,) = measure_availability(History(script.entries)).failures
    assert failure.startswith("twice at 120")


def test_delivered_second_run_does_not_raise_the_availability():
    script = Script()
    script.add_analysis("twice", 100, max_runs=2)
    expected = measure_availability(History(script.entries))
    script.add_call("rerun", 120, key="twice")
    script.add_call("fetch", 121, key="twice", is_rerun=True)
    assert measure_availability(History(script.entries)) == expected


def test_scan_finds_compressed_rows_plain_rows_and_file_ids(tmp_path):
    rows = pyarrow.concat_tables(create_rows("cases", "b", batch, 100, SEED) for batch in range(9))
    options = {"compression": "gzip", "write_statistics": False}
    pyarrow.parquet.write_table(rows.select(["marker"]), tmp_path / "part", **options)
    marker = create_marker("b", 4, SEED)
    assert marker.encode() not in (tmp_path / "part").read_bytes()
    (tmp_path / f"{PIECE_ID}.0").write_text(f"PAR1 truncated {marker}")
    paths = index_files(tmp_path)
    assert sorted(paths[marker]) == [f"{PIECE_ID}.0", "part"]
    assert paths[PIECE_ID] == [f"{PIECE_ID}.0"]
