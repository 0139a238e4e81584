"""Old history moves into archive files on running nodes, and stays searchable and binding."""

import json
import shutil
import sqlite3
from contextlib import closing

import pytest
from click.testing import CliRunner

from bench.archive import NODE_INDEXES, erase_ledger, get_node_directory, wait_until_archived
from bench.history import History, write_history
from bench.interfaces import ESCROW, MEMBER, Placeholders
from consentry.cli.main import main
from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.processes import wait_until
from consentry.ledger.archive.files import DIRECTORY_NAME
from consentry.ledger.archive.format import compute_file_digest
from consentry.ledger.interface import Record
from consentry.ledger.storage.checksums import compute_checksum
from consentry.model.errors import ConflictError
from consentry.node.backup import copy_node_directory
from consentry.node.config import LEDGER_FILE_NAME

DAY_COUNT = 200  # With one contract each


def execute_statement(alliance, index, statement, parameters=()):
    path = get_node_directory(alliance, index) / LEDGER_FILE_NAME
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.create_function(
            "compute_checksum", 2, lambda value, time: compute_checksum(Record("", value, time))
        )
        return connection.execute(statement, parameters).fetchall()


def list_intact_files(directory):
    paths = (directory / DIRECTORY_NAME).glob("[!.]*")
    return {path.name for path in paths if compute_file_digest(path.read_bytes()) == path.name}


def export_keys(alliance, path):
    alliance.connect(MEMBER, "auditor").export_audit(path)
    member_files = (alliance.directory / "members").iterdir()
    result = CliRunner().invoke(main, ["audit", "verify", *map(str, [path, *member_files])])
    assert result.exit_code == 0, result.output
    return {json.loads(line).get("key") for line in path.read_text().splitlines()}


def test_archived_history_stays_searchable_and_binding(tmp_path):
    with LocalAlliance.create(tmp_path / "alliance", bank_count=4, nodes_per_bank=3) as alliance:
        placeholders = Placeholders(alliance)
        draft_path = shutil.copy(placeholders.get_draft_path(), tmp_path / "old.yaml")
        run = alliance.connect(MEMBER).submit(draft_path, idempotency_key="old")
        run.fetch_result(60)
        officer = alliance.connect(MEMBER, "officer")
        officer.revoke(contract_id=run.contract_id)  # Its acknowledgment closes the permits.
        contract_id = run.contract_id
    with alliance:
        alliance.start()  # Recovery makes the replicas agree, which `write_history` requires.
    write_history(alliance, History(MEMBER, ESCROW, [contract_id], contract_id, DAY_COUNT, 1, 0))
    for index in NODE_INDEXES:
        execute_statement(
            alliance,
            index,
            "UPDATE records SET time = time - ?1, checksum = compute_checksum(value, time - ?1)"
            " WHERE instr(key, ?2)",
            (100 * 86400, run.run_id),
        )
        execute_statement(alliance, index, "UPDATE redo_log SET checksum = NULL")
    audit_rows = execute_statement(
        alliance, 0, "SELECT key, subject FROM records WHERE topic = 'audit' ORDER BY time"
    )
    audit_keys = {key for key, _ in audit_rows}
    release_subjects = [subject for key, subject in audit_rows if key.startswith("release/")]

    with alliance:
        alliance.start()
        wait_until_archived(alliance, 60)
    for index in NODE_INDEXES:
        keys = [key for (key,) in execute_statement(alliance, index, "SELECT key FROM records")]
        assert sum(key.startswith("contract/") for key in keys) == 31
        assert f"run/{run.run_id}" not in keys
        assert any(key.startswith(f"scope/contract/{contract_id}/") for key in keys)
    digests = list_intact_files(get_node_directory(alliance, 0))
    assert len(digests) > 2
    copy_node_directory(get_node_directory(alliance, 0), tmp_path / "backup")
    assert list_intact_files(tmp_path / "backup") == digests

    for digest in digests:
        (get_node_directory(alliance, 0) / DIRECTORY_NAME / digest).write_bytes(b"corrupt")
    erase_ledger(alliance, 2)
    with alliance:
        alliance.start()
        assert export_keys(alliance, tmp_path / "audit.jsonl") >= audit_keys
        auditor, analyst = alliance.connect(MEMBER, "auditor"), alliance.connect(MEMBER)
        records = auditor.iter_audit_records(kind="release", destination=ESCROW)
        assert {record.contract_id for record in records} == set(release_subjects)
        records = auditor.iter_audit_records(contract_id=release_subjects[0])
        assert {record.kind for record in records} >= {"approval", "permit", "release"}

        assert analyst.submit(draft_path, idempotency_key="old").run_id == run.run_id
        with pytest.raises(ConflictError, match="already used"):
            analyst.submit(placeholders.get_draft_path(max_runs=3), idempotency_key="old")
        placeholders.get_run()
        wait_until(
            lambda: all(
                list_intact_files(get_node_directory(alliance, i)) == digests for i in NODE_INDEXES
            ),
            60,
            lambda: "the repair of the archive files",
        )
    for index in NODE_INDEXES:
        statement = "SELECT count(*) FROM records WHERE topic = 'contract'"
        assert execute_statement(alliance, index, statement)[0][0] <= 33
