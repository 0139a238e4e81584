"""After a failed sync, pages stay readable but are written only if they are modified again."""

import asyncio
import errno
import os
import subprocess

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.storage.database import initialize_database, open_database
from consentry.ledger.storage.store import Store
from consentry.model.errors import UnavailableError
from consentry.tables.blob_files import BlobDirectory


def fail_sync(descriptor):
    raise OSError(errno.EIO, "Input/output error")


def record_rewrites(monkeypatch, paths):
    """Return a set that collects each of `paths` that is synced after a new write."""
    rewritten_paths, fsync = set(), os.fsync
    for path in paths:
        os.utime(path, ns=(0, 0))

    def observe_sync(descriptor):
        if os.fstat(descriptor).st_mtime_ns:
            rewritten_paths.add(os.readlink(f"/dev/fd/{descriptor}"))
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", observe_sync)
    return rewritten_paths


@pytest.mark.parametrize("suffix", ["-redo0", "-wal"])
def test_start_rewrites_the_logs_that_it_replays(tmp_path, monkeypatch, suffix):
    path, copy_path = tmp_path / "ledger.db", tmp_path / "copy" / "ledger.db"
    initialize_database(path, 1)
    copy_path.parent.mkdir()

    async def write_failed_frame():
        database = open_database(path, 1)
        database.set_initialized(False)  # A commit in the WAL
        store = Store(database)
        store.store_records([Record("key", b"value", 0.0)])
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", fail_sync)
            with pytest.raises(UnavailableError):
                await store.commits.resolve_when_synced()
        subprocess.run(["cp", *tmp_path.glob("ledger.db*"), copy_path.parent], check=True)
        await store.commits.close()

    async def restart():
        log_path = copy_path.with_name(copy_path.name + suffix)
        contents = log_path.read_bytes()
        rewritten_paths = record_rewrites(monkeypatch, [log_path])
        store = Store(open_database(copy_path, 1))
        try:
            assert store.get_record("key") is not None
            assert log_path.read_bytes() == contents != b""
            assert str(log_path) in rewritten_paths
        finally:
            await store.commits.close()

    asyncio.run(write_failed_frame())
    asyncio.run(restart())


def test_blob_whose_sync_failed_counts_only_after_it_is_written_again(tmp_path, monkeypatch):
    files = BlobDirectory(tmp_path)
    path = files.get_path("0" * 32)
    path.write_bytes(b"result")
    blob, failed_inode = files.describe(path.name), path.stat().st_ino
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_sync)
        for _ in range(2):
            with pytest.raises(OSError, match="Input/output error"):
                files.verify(blob)
    copy = BlobDirectory(tmp_path).verify(blob)  # As after a restart
    assert copy.fingerprint.inode != failed_inode
    assert files.verify(blob) == copy
    assert (list(tmp_path.iterdir()), path.read_bytes()) == ([path], b"result")
