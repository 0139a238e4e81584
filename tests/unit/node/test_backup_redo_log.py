"""`node backup` fails if the copy of the ledger lacks records that the node has acknowledged."""

import asyncio
from contextlib import ExitStack, closing

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.replication.history import History
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.redo_log import BLOCK_BYTES
from consentry.ledger.storage.store import Store
from consentry.model.errors import ConflictError
from consentry.node import backup
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import Endpoint


@pytest.fixture
def directory(tmp_path):
    member = MemberDirectory(tmp_path / "member")
    member.initialize("bank_01", [Endpoint(f"10.0.0.{index}", 1, 2, 3) for index in range(3)])
    directory = member.get_node_directory(0)
    (directory / backup.LOCK_FILE_NAME).touch()

    async def store_frames():
        store = Store(open_database(directory / "ledger.db", 3))
        for index in range(10):
            store.store_records([Record(f"key/{index}", b"", 0.0)])
            History(store, "", 3)
            await store.commits.resolve_when_synced()
        return store

    async def copy_open_ledger():
        """Keep the files of a crash, since a clean stop would move the frames into SQLite."""
        store = await store_frames()
        files = {path: path.read_bytes() for path in directory.glob("ledger.db*")}
        await store.commits.close()
        return files

    for path, data in asyncio.run(copy_open_ledger()).items():
        path.write_bytes(data)
    return directory


@pytest.mark.parametrize("is_corrupt", [False, True])
@pytest.mark.parametrize("is_running", [False, True])
def test_corrupt_frame_fails_the_backup(directory, tmp_path, monkeypatch, is_running, is_corrupt):
    def lock_directory(*_, **__):
        if is_running:
            raise ConflictError("the directory is in use")
        return ExitStack()

    monkeypatch.setattr(backup, "lock_directory", lock_directory)
    monkeypatch.setattr(backup, "_POLL_SECONDS", 0)
    if is_corrupt:
        with (directory / "ledger.db-redo0").open("r+b") as file:
            file.seek(5 * BLOCK_BYTES)
            file.write(bytes(BLOCK_BYTES))
    assert backup.copy_node_directory(directory, tmp_path / "backup") == ["ledger.db"] * is_corrupt


def test_backup_of_an_unfinished_recovery_fails(directory, tmp_path):
    """A replacement has the completion record of the history after its first page of a log."""
    with closing(open_database(directory / "ledger.db", 3)) as database:
        database.set_initialized(False)
    assert backup.copy_node_directory(directory, tmp_path / "backup") == ["ledger.db"]
