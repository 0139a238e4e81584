"""A ledger disk. The production SQL and log format run in memory, and only syncs persist."""

import asyncio
import errno
import sqlite3
from collections.abc import Mapping
from contextlib import closing
from functools import cache, reduce
from types import MappingProxyType
from typing import NamedTuple

from consentry.ledger.storage.checksums import store_state_checksum
from consentry.ledger.storage.database import SyncError
from consentry.ledger.storage.redo_log import BLOCK_BYTES, RedoLog
from consentry.ledger.storage.schema import Table, apply_changes, prepare_schema

_SECTOR_BYTES = 512
_CHECKPOINT_SYNC_COUNT = 4  # A checkpoint takes this many times as long as a sync


class DiskImage(NamedTuple):
    database: bytes
    log_files: tuple[bytes, bytes] = (b"", b"")
    archive_files: Mapping[str, bytes] = MappingProxyType({})

    def connect(self):
        connection = sqlite3.connect(":memory:", isolation_level=None)
        connection.deserialize(self.database)
        return connection

    def list_keys(self, prefix):
        """Return the record keys under `prefix` that a boot from this image would find."""
        with closing(self.connect()) as connection:
            keys = {key for (key,) in connection.execute("SELECT key FROM records")}
            keys.update(RedoLog(connection, self.log_files).pending_rows[Table.RECORDS])
        return sorted(key for key in keys if key.startswith(prefix))


@cache
def create_image(node_count, is_initialized):
    connection = sqlite3.connect(":memory:", isolation_level=None)
    connection.execute("PRAGMA page_size = 1024")
    prepare_schema(connection, node_count, first_frame_id=1)
    connection.execute("UPDATE replica SET is_initialized = ?", (is_initialized,))
    store_state_checksum(connection)
    return DiskImage(connection.serialize())


class SimulatedDisk:
    def __init__(self, node_count, random, get_sync_delay):
        self.image = create_image(node_count, True)
        self.is_full = False
        self.fails_next_sync = False
        # Writes whose sync has failed. Reads see them until a power loss, and no sync repeats them.
        self.cached_writes = []
        self.get_sync_delay = get_sync_delay
        self.checkpoint_bytes = random.choice([1, 4, 16]) * BLOCK_BYTES
        self.unsynced_writes = []  # (file index, offset, frame)
        self._node_count = node_count
        self._random = random

    def replace_image(self, image=None):
        """Without `image`, the disk becomes empty."""
        self.image = image or create_image(self._node_count, False)
        self.cached_writes.clear()

    def replace_ledger(self, initial_rows):
        with closing(create_image(self._node_count, False).connect()) as connection:
            apply_changes(connection, initial_rows, frame_id=1)
            database = connection.serialize()
        self.replace_image(DiskImage(database, archive_files=self.image.archive_files))

    def read_log_files(self):
        return reduce(_apply_write, self.cached_writes, self.image).log_files

    def set_archive_file(self, digest, data):
        self.image = self.image._replace(archive_files={**self.image.archive_files, digest: data})

    def sync_writes(self):
        while self.unsynced_writes:
            self._write_bytes(*self.unsynced_writes.pop(0))

    def fail_sync(self):
        self.fails_next_sync = False
        self.cached_writes += self.unsynced_writes
        self.interrupt_writes()

    def interrupt_writes(self):
        """Persist none, some or all sectors of each unsynced write."""
        while self.unsynced_writes:
            file_index, offset, frame = self.unsynced_writes.pop(0)
            probability = self._random.choice([0, 0, 0.5, 1, 1])
            for start in range(0, len(frame), _SECTOR_BYTES):
                if self._random.random() < probability:
                    sector = frame[start : start + _SECTOR_BYTES]
                    self._write_bytes(file_index, offset + start, sector)

    def _write_bytes(self, file_index, offset, data):
        self.image = _apply_write(self.image, (file_index, offset, data))


def _apply_write(image, write):
    file_index, offset, data = write
    files = list(image.log_files)
    old = files[file_index]
    files[file_index] = old[:offset].ljust(offset, b"\0") + data + old[offset + len(data) :]
    return image._replace(log_files=tuple(files))


class SimulatedArchiveFiles:
    """Implements `ArchiveFiles`."""

    def __init__(self, disk):
        self._disk = disk

    def read_file(self, digest):
        if digest not in self._disk.image.archive_files:
            raise FileNotFoundError(digest)
        return self._disk.image.archive_files[digest]

    async def write_file(self, digest, data):
        if self._disk.is_full:
            raise OSError(errno.ENOSPC, "the disk is full")
        await asyncio.sleep(self._disk.get_sync_delay())
        self._disk.set_archive_file(digest, data)

    async def delete_file(self, digest):
        files = {key: data for key, data in self._disk.image.archive_files.items() if key != digest}
        self._disk.image = self._disk.image._replace(archive_files=files)

    async def list_digests(self):
        return set(self._disk.image.archive_files)


class SimulatedDatabase:
    """Implements `Database`. A killed process never runs the callback that completes a write."""

    corruption = None

    def __init__(self, disk):
        self.connection = disk.image.connect()
        self.checkpoint_bytes = disk.checkpoint_bytes
        self.archive_files = SimulatedArchiveFiles(disk)
        self.is_only_replica = disk._node_count == 1
        self._disk = disk

    def read_log(self):
        return RedoLog(self.connection, self._disk.read_log_files())

    def rewrite_log(self):
        self._disk.image = self._disk.image._replace(log_files=self._disk.read_log_files())
        self._disk.cached_writes.clear()

    def write_log(self, file_index, offset, frame, callback):
        self._disk.unsynced_writes.append((file_index, offset, frame))
        delay = self._disk.get_sync_delay()
        asyncio.get_running_loop().call_later(delay, self._finish_log_write, callback)

    def write_checkpoint(self, checkpoint, callback):
        delay = _CHECKPOINT_SYNC_COUNT * self._disk.get_sync_delay()
        asyncio.get_running_loop().call_later(delay, self._commit, checkpoint, callback)

    def close(self):
        self.connection.close()

    def _finish_log_write(self, callback):
        if self._disk.is_full:
            self._disk.interrupt_writes()
            callback(OSError(errno.ENOSPC, "the disk is full"))
        elif self._disk.fails_next_sync:
            self._disk.fail_sync()
            callback(SyncError(errno.EIO, "the sync failed"))
        else:
            self._disk.sync_writes()
            callback(None)

    def _commit(self, checkpoint, callback):
        if self._disk.is_full:
            callback(sqlite3.OperationalError("database or disk is full"))
            return
        apply_changes(self.connection, checkpoint.changed_rows, checkpoint.frame_id)
        self._disk.image = self._disk.image._replace(database=self.connection.serialize())
        # Reads see the commit before the checkpoint's thread reports it.
        asyncio.get_running_loop().call_later(self._disk.get_sync_delay(), callback, None)
