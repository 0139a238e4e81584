"""`node backup` succeeds only if the copy has what its ledger lists."""

import asyncio
import base64
import errno
import io
import json
import os
import sqlite3
from contextlib import closing
from datetime import timedelta

import pytest
from click.testing import CliRunner

from consentry.cli.main import main
from consentry.ledger.archive.format import Manifest, compute_file_digest, encode_index
from consentry.ledger.interface import Record
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.store import Store
from consentry.model.encoding import encode
from consentry.model.files import write_versioned_file
from consentry.node import backup
from consentry.node.certificates import create_authority, issue_node_certificate
from consentry.node.config import load_secrets
from consentry.node.credential_checks import CREDENTIAL_FILE_NAMES
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import Endpoint
from consentry.tables.blob_files import BlobDirectory
from consentry.tables.records import CatalogVersion, LiveBlob, Part, Snapshot
from consentry.wire.storage import TableInfo
from consentry.workers.encryption import ObjectWriter, derive_object_key
from consentry.workers.messages import ObjectFile

PART, UNUSED_PART, RESULT, EXPIRED_RESULT, LOST_RESULT = (str(digit) * 32 for digit in range(5))
EXPIRY_TIMES = {PART: None, UNUSED_PART: None, RESULT: 1e11, EXPIRED_RESULT: 1.0, LOST_RESULT: 1e11}
INDEX = encode_index([1])
INDEX_DIGEST = compute_file_digest(INDEX)


@pytest.fixture
def member(tmp_path):
    member = MemberDirectory(tmp_path / "member")
    member.initialize("bank_01", [Endpoint("127.0.0.1", 7400, 7401, 7402)])
    return member


@pytest.fixture
def directory(member):
    directory = member.get_node_directory(0)
    files = BlobDirectory(directory / "blobs")
    records = [Record(f"lost/{item}", b"", 0.0) for item in (PART, UNUSED_PART, LOST_RESULT)]
    for blob_id, expires_at in EXPIRY_TIMES.items():
        files.get_path(blob_id).write_text(blob_id)
        value = encode(LiveBlob(files.describe(blob_id), expires_at))
        records.append(Record(f"blob/{blob_id}", value, 0.0, "blobs"))
    table = TableInfo("payments", (), "s", 1, 32, 0.0, "admin")
    records += [
        Record("snapshot/r", encode(Snapshot(table, (Part(files.describe(UNUSED_PART), 1),))), 0.0),
        Record("catalog/0", encode(CatalogVersion(0, {"payments": "r"})), 0.0, topic="catalog"),
        Record("snapshot/s", encode(Snapshot(table, (Part(files.describe(PART), 1),))), 0.0),
        Record("catalog/1", encode(CatalogVersion(1, {"payments": "s"})), 0.0, topic="catalog"),
        Record(f"part/{PART}", b"", 0.0, "parts"),
        Record("policy/1", b"the policy", 0.0),
        Manifest(INDEX_DIGEST, ()).create_record(0.0),
    ]

    async def store_records():
        store = Store(open_database(directory / "ledger.db", 1))
        await store.archive.files.write_file(INDEX_DIGEST, INDEX)
        store.store_records(records)
        await store.commits.close()

    asyncio.run(store_records())
    return directory


def run_node_command(*arguments):
    return CliRunner().invoke(main, ["node", *map(str, arguments)])


@pytest.mark.parametrize("is_corrupt", [False, True])
@pytest.mark.parametrize("name", [f"blobs/{PART}", f"blobs/{RESULT}", f"archive/{INDEX_DIGEST}"])
def test_incomplete_backup_fails_and_can_still_be_restored(directory, tmp_path, name, is_corrupt):
    path = directory / name
    if is_corrupt:
        path.write_bytes(b"x" + path.read_bytes()[1:])
    else:
        path.unlink()
    result = run_node_command("backup", directory, tmp_path / "backup")
    assert (result.exit_code, name in result.output) == (1, True), result.output
    result = run_node_command("restore", tmp_path / "backup", tmp_path / "restored")
    assert (result.exit_code, name in result.output) == (0, True), result.output


def test_backup_needs_no_file_that_nothing_uses(directory, tmp_path):
    for blob_id in (UNUSED_PART, EXPIRED_RESULT, LOST_RESULT):
        (directory / "blobs" / blob_id).unlink()
    assert run_node_command("backup", directory, tmp_path / "backup").exit_code == 0


@pytest.mark.parametrize("key", ["snapshot/s", f"blob/{PART}", f"part/{PART}"])
def test_backup_of_a_ledger_with_a_gap_fails(directory, tmp_path, key):
    with closing(sqlite3.connect(directory / "ledger.db")) as connection, connection:
        connection.execute("DELETE FROM records WHERE key = ?", (key,))
    result = run_node_command("backup", directory, tmp_path / "backup")
    assert (result.exit_code, "ledger.db" in result.output) == (1, True), result.output
    assert "table payments" in result.output


def test_backup_of_a_corrupt_record_fails(directory, tmp_path):
    path = directory / "ledger.db"
    path.write_bytes(path.read_bytes().replace(b"the policy", b"the police"))
    result = run_node_command("backup", directory, tmp_path / "backup")
    assert (result.exit_code, "ledger.db" in result.output) == (1, True), result.output
    with closing(open_database(tmp_path / "backup" / "ledger.db", 1)) as database:
        assert database.corruption is None  # So peers can copy its other records.


def test_backup_keeps_the_other_records_if_an_indexed_column_is_corrupt(directory, tmp_path):
    path = directory / "ledger.db"
    path.write_bytes(path.read_bytes().replace(b"policy/1the policy", b"policy/3the policy"))
    result = run_node_command("backup", directory, tmp_path / "backup")
    assert (result.exit_code, "ledger.db" in result.output) == (1, True), result.output
    assert run_node_command("restore", tmp_path / "backup", tmp_path / "restored").exit_code == 0


def test_failed_write_is_reported_before_sqlite_can_discard_it(directory, tmp_path, monkeypatch):
    """Linux reports the error to the first sync of the file only."""
    errors = [OSError(errno.EIO, "Input/output error")]

    def sync_file(descriptor):
        if errors and os.readlink(f"/dev/fd/{descriptor}").endswith("ledger.db"):
            raise errors.pop()

    def open_and_discard_error(*arguments):
        errors.clear()
        return open_database(*arguments)

    monkeypatch.setattr(os, "fsync", sync_file)
    monkeypatch.setattr(backup, "open_database", open_and_discard_error)
    assert run_node_command("backup", directory, tmp_path / "backup").exit_code == 1
    assert not (tmp_path / "backup" / "node.toml").exists()


def test_snapshot_on_read_only_storage_can_be_restored(directory, tmp_path, monkeypatch):
    def open_for_reading(path, mode):
        if mode != "r":
            raise OSError(errno.EROFS, "Read-only file system")
        return open(path)

    (directory / "node.lock").touch()
    monkeypatch.setattr("consentry.node.locking.open", open_for_reading, raising=False)
    assert run_node_command("restore", directory, tmp_path / "restored").exit_code == 0


def test_backup_of_a_new_member_succeeds(member, tmp_path):
    assert (
        run_node_command("backup", member.get_node_directory(0), tmp_path / "copy").exit_code == 0
    )


@pytest.mark.parametrize(
    ("keys", "expected_exit_code"),
    [
        ([], 1),
        (["history/1/a", "policy/1"], 1),
        (["history/1/a", "policy/1", "complete/history/1/a"], 0),
    ],
)
def test_backup_of_a_replacement_needs_the_whole_ledger(member, tmp_path, keys, expected_exit_code):
    directory = tmp_path / "replacement"
    member.replace_node(0, directory, None)

    async def store_records():
        store = Store(open_database(directory / "ledger.db", 1))
        store.store_records([Record(key, encode(()), 0.0) for key in keys])
        await store.commits.close()

    asyncio.run(store_records())
    result = run_node_command("backup", directory, tmp_path / "backup")
    assert result.exit_code == expected_exit_code, result.output
    assert ("ledger.db" in result.output) == bool(expected_exit_code)


def test_sqlite_error_of_a_backup_names_the_ledger(directory, tmp_path, monkeypatch):
    def fail_write(*arguments):
        raise sqlite3.OperationalError("disk I/O error")

    monkeypatch.setattr("consentry.ledger.storage.database.apply_changes", fail_write)
    result = run_node_command("backup", directory, tmp_path / "backup")
    assert (result.exit_code, "ledger.db: disk I/O error" in result.output) == (1, True)
    assert not (tmp_path / "backup" / "node.toml").exists()


def assert_backup_fails(directory, tmp_path, name):
    result = run_node_command("backup", directory, tmp_path / "backup")
    assert (result.exit_code, name in result.output) == (1, True), result.output


@pytest.mark.parametrize("byte_count", [None, 0, 100])
@pytest.mark.parametrize("name", CREDENTIAL_FILE_NAMES)
def test_missing_or_truncated_credential_fails_both_commands(directory, tmp_path, name, byte_count):
    data = (directory / name).read_bytes()
    if byte_count is None:
        (directory / name).unlink()
    else:
        os.truncate(directory / name, byte_count)
    assert_backup_fails(directory, tmp_path, name)
    result = run_node_command("restore", tmp_path / "backup", tmp_path / "unusable")
    assert (result.exit_code, name in result.output) == (1, True), result.output
    (tmp_path / "backup" / name).write_bytes(data)
    assert run_node_command("restore", tmp_path / "backup", tmp_path / "restored").exit_code == 0


def flip_base64_bit(text, offset):
    data = bytearray(base64.b64decode(text))
    data[offset] ^= 1
    return base64.b64encode(data).decode()


def corrupt_secret(directory, field_name):
    path = directory / "secrets.json"
    document = json.loads(path.read_text())
    path.write_text(json.dumps(document | {field_name: flip_base64_bit(document[field_name], 0)}))


def remove_secrets_checksum(directory):
    """Write `secrets.json` as release 0.4.0 did."""
    write_versioned_file(directory / "secrets.json", load_secrets(directory))


@pytest.mark.parametrize(
    ("field_name", "has_checksum"),
    [
        ("signing_key", True),
        ("storage_key", True),
        ("signing_key", False),
        pytest.param(
            "storage_key",
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the directory has no copy of the key"
            ),
        ),
    ],
)
def test_backup_of_a_corrupt_secret_fails(directory, tmp_path, field_name, has_checksum):
    if not has_checksum:
        remove_secrets_checksum(directory)
    corrupt_secret(directory, field_name)
    assert_backup_fails(directory, tmp_path, "secrets.json")


def test_storage_key_without_a_checksum_must_decrypt_a_result(directory, tmp_path):
    blob_id, files = "a" * 32, BlobDirectory(directory / "blobs")
    with io.FileIO(files.get_path(blob_id), "x") as file:
        key = derive_object_key(load_secrets(directory).storage_key, blob_id)
        ObjectWriter(ObjectFile(file, key)).write_record(b"rows", is_last=True)

    async def store_record():
        store = Store(open_database(directory / "ledger.db", 1))
        value = encode(LiveBlob(files.describe(blob_id), 1e11))
        store.store_records([Record(f"blob/{blob_id}", value, 0.0, "blobs")])
        await store.commits.close()

    asyncio.run(store_record())
    remove_secrets_checksum(directory)
    assert run_node_command("backup", directory, tmp_path / "intact").exit_code == 0
    corrupt_secret(directory, "storage_key")
    assert_backup_fails(directory, tmp_path, "secrets.json")


@pytest.mark.parametrize("defect", ["other_authority", "other_key", "private_scalar"])
def test_backup_of_an_unusable_certificate_fails(member, directory, tmp_path, defect):
    pair = issue_node_certificate(member.load_identity().authority, 0, [])
    other_pair = issue_node_certificate(create_authority("bank_01"), 0, [])
    lines = pair.key_pem.split("\n")
    lines[1] = flip_base64_bit(lines[1], 47)  # PKCS #8 has the scalar at offsets 36 to 67.
    texts = {
        "other_authority": other_pair.certificate_pem + other_pair.key_pem,
        "other_key": pair.certificate_pem + other_pair.key_pem,
        "private_scalar": pair.certificate_pem + "\n".join(lines),
    }
    (directory / "node.pem").write_text(texts[defect])
    assert_backup_fails(directory, tmp_path, "node.pem")


@pytest.mark.parametrize("validity_hours", [-1, 1])
def test_renewed_or_expired_certificate_is_restored(member, directory, tmp_path, validity_hours):
    authority = member.load_identity().authority
    pair = issue_node_certificate(authority, 0, [], timedelta(hours=validity_hours))
    (directory / "node.pem").write_text(pair.certificate_pem + pair.key_pem)
    assert run_node_command("restore", directory, tmp_path / "restored").exit_code == 0
