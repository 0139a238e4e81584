"""`node backup` of a node that stores and deletes blobs meanwhile."""

import asyncio
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.store import Store
from consentry.model.encoding import encode
from consentry.model.errors import ConflictError
from consentry.node import backup
from consentry.tables.blob_files import BlobDirectory
from consentry.tables.records import LiveBlob
from tests.unit.node.test_backup import RESULT, directory, member

__all__ = ["directory", "member"]

NEW_PART = "9" * 32


async def store_record(directory, record):
    store = Store(open_database(directory / "ledger.db", 1))
    store.store_records([record])
    await store.commits.close()
    (directory / "ledger.db-wal").touch()


@pytest.fixture(autouse=True)
def running_node(directory, monkeypatch):
    """A lock in this process would not conflict with the backup's."""
    (directory / backup.LOCK_FILE_NAME).touch()
    monkeypatch.setattr(backup, "lock_directory", mock.Mock(side_effect=ConflictError("in use")))
    (directory / "ledger.db-wal").touch()
    monkeypatch.setattr(backup, "_BLOB_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(backup, "_POLL_SECONDS", 0.0)


@pytest.mark.parametrize("is_partly_copied", [False, True])
@pytest.mark.parametrize("blob_id", [RESULT, NEW_PART], ids=["result", "part"])
def test_online_backup_succeeds_if_a_blob_is_deleted_meanwhile(
    directory, tmp_path, monkeypatch, blob_id, is_partly_copied
):
    """The blob is stored after the first pass over the files, and deleted before the second."""
    if blob_id == NEW_PART:
        (directory / "blobs" / NEW_PART).write_text(NEW_PART)
        value = encode(LiveBlob(BlobDirectory(directory / "blobs").describe(NEW_PART), None))
        asyncio.run(store_record(directory, Record(f"blob/{NEW_PART}", value, 0.0, "blobs")))
    (directory / "blobs" / blob_id).unlink()
    if is_partly_copied:
        (directory / "blobs" / blob_id).write_text("9")
    copy_running_database = backup.copy_running_database

    def copy_and_delete_blob(*arguments):
        has_all_frames = copy_running_database(*arguments)
        (directory / "blobs" / blob_id).unlink(missing_ok=True)
        with ThreadPoolExecutor() as executor:  # The backup may be running an event loop.
            deletion = store_record(directory, Record(f"closed/blob/{blob_id}", b"", 1.0))
            executor.submit(asyncio.run, deletion).result()
        return has_all_frames

    monkeypatch.setattr(backup, "copy_running_database", copy_and_delete_blob)
    assert backup.copy_node_directory(directory, tmp_path / "backup") == []
    assert backup.copy_node_directory(tmp_path / "backup", tmp_path / "restored") == []
    assert not list((tmp_path / "backup").glob("*.tmp"))


@pytest.mark.parametrize("is_in_transit", [False, True])
def test_online_backup_waits_for_a_missing_blob(directory, tmp_path, monkeypatch, is_in_transit):
    (directory / "blobs" / RESULT).rename(tmp_path / RESULT)
    read_deletions = backup._read_deletions

    def receive_and_read_deletions(*arguments):
        if is_in_transit:
            shutil.copy(tmp_path / RESULT, directory / "blobs")
        return read_deletions(*arguments)

    monkeypatch.setattr(backup, "_BLOB_TIMEOUT_SECONDS", 60.0 if is_in_transit else 0.0)
    monkeypatch.setattr(backup, "_read_deletions", receive_and_read_deletions)
    missing_paths = backup.copy_node_directory(directory, tmp_path / "backup")
    assert missing_paths == ([] if is_in_transit else [f"blobs/{RESULT}"])
