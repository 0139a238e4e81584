"""`copy_running_database` beside a process that writes, checkpoints and copies its WAL."""

import asyncio
import subprocess
import sys

from consentry.ledger.storage.database import (
    copy_running_database,
    initialize_database,
    open_database,
)
from consentry.ledger.storage.store import Store

WRITER = """
import asyncio, itertools, os, pathlib, sys
from consentry.ledger.interface import Record
from consentry.ledger.storage import database
from consentry.ledger.storage.store import Store

async def write_records():
    database._WAL_BYTES = database.FileDatabase.checkpoint_bytes = 1 << 15
    store = Store(database.open_database(pathlib.Path(sys.argv[1]), 3))
    for index in itertools.count():
        store.store_records([Record(f"key/{index}", os.urandom(500), 0.0)])
        await store.commits.resolve_when_synced()
        if index % 50 == 0:
            print(index, flush=True)

asyncio.run(write_records())
"""


async def list_keys(path):
    database = open_database(path, 3)
    assert database.corruption is None
    store = Store(database)
    keys = [entry.key for entry in store.index.list_log(0, 1 << 30)]
    await store.commits.close()
    return keys


def test_copy_is_a_prefix_of_the_log_with_every_synced_record(tmp_path):
    source = tmp_path / "ledger.db"
    initialize_database(source, 3)
    synced_indexes = []
    with subprocess.Popen([sys.executable, "-c", WRITER, source], stdout=subprocess.PIPE) as writer:
        try:
            for number in range(30):
                synced_indexes.append(int(writer.stdout.readline()))
                copy_running_database(source, tmp_path / f"copy_{number}.db")
        finally:
            writer.kill()
    for number, synced_index in enumerate(synced_indexes):
        keys = asyncio.run(list_keys(tmp_path / f"copy_{number}.db"))
        assert keys == [f"key/{index}" for index in range(len(keys))]
        assert len(keys) > synced_index
