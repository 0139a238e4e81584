"""A ledger disk: the production SQL runs on an in-memory database, and only syncs persist."""

import asyncio
import sqlite3
from functools import cache

from consentry.ledger.database import mark_initialized, prepare_schema


@cache
def create_image(node_count, is_initialized):
    connection = sqlite3.connect(":memory:", isolation_level=None)
    connection.execute("PRAGMA page_size = 1024")
    prepare_schema(connection, node_count)
    if is_initialized:
        mark_initialized(connection)
    return connection.serialize()


class _Connection(sqlite3.Connection):
    """Fails commits as SQLite does when the write-ahead log cannot grow."""

    def execute(self, statement, parameters=(), /):
        if self.disk.is_full and statement == "COMMIT":
            raise sqlite3.OperationalError("database or disk is full")
        return sqlite3.Connection.execute(self, statement, parameters)


class SimulatedDisk:
    def __init__(self, node_count, get_sync_delay):
        self.image = create_image(node_count, True)
        self.is_full = False
        self.get_sync_delay = get_sync_delay
        self._node_count = node_count

    def wipe(self):
        self.image = create_image(self._node_count, False)


class SimulatedDatabase:
    """Implements `Database`. A killed process never runs the callback that completes a sync."""

    def __init__(self, disk):
        self.connection = sqlite3.connect(":memory:", isolation_level=None, factory=_Connection)
        self.connection.disk = disk
        self.connection.deserialize(disk.image)
        self._disk = disk

    def sync(self, callback):
        image, delay = self.connection.serialize(), self._disk.get_sync_delay()
        asyncio.get_running_loop().call_later(delay, self._persist, image, callback)

    def close(self):
        self.connection.close()

    def _persist(self, image, callback):
        self._disk.image = image
        callback(None)
