"""Expected failures of `node backup`."""

import asyncio

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.store import Store
from consentry.node import backup
from consentry.node.locking import lock_directory
from tests.unit.node.test_backup import RESULT, directory, member

__all__ = ["directory", "member"]


async def record_deletion(directory, blob_id):
    store = Store(open_database(directory / "ledger.db", 1))
    store.store_records([Record(f"closed/blob/{blob_id}", b"", 1.0)])
    await store.commits.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger's copy lists the result")
def test_online_backup_succeeds_if_a_result_is_deleted_meanwhile(directory, tmp_path, monkeypatch):
    """The result is stored after the first pass over the files, and deleted before the second."""
    (directory / "blobs" / RESULT).unlink()
    copy_running_database = backup.copy_running_database

    def copy_and_delete_result(*arguments):
        has_all_frames = copy_running_database(*arguments)
        asyncio.run(record_deletion(directory, RESULT))
        return has_all_frames

    monkeypatch.setattr(backup, "copy_running_database", copy_and_delete_result)
    monkeypatch.setattr(backup, "_BLOB_TIMEOUT_SECONDS", 0.0)
    with lock_directory(directory):
        assert backup.copy_node_directory(directory, tmp_path / "backup") == []
