"""A lookup finds a record both in the redo log and in SQLite."""

import asyncio
import random

from consentry.ledger.interface import Record
from consentry.ledger.storage.database import FileDatabase
from tests.unit.ledger.test_database import run_with_store


def draw_keys(generator, count):
    return [f"contract/{generator.randbytes(32).hex()}" for _ in range(count)]


def test_stored_keys_are_found_during_checkpoints_and_after_a_restart(tmp_path, monkeypatch):
    generator = random.Random(0)
    keys = draw_keys(generator, 3000)

    def count_found(store, some_keys):
        store.index.clear_caches()
        return len(store.index.find_entries(some_keys))

    async def write_records(store):
        for end in range(100, len(keys) + 100, 100):
            store.store_records([Record(key, b"", 0.0) for key in keys[end - 100 : end]])
            await store.commits.resolve_when_synced()
            await asyncio.sleep(0.005)
            assert count_found(store, keys) == len(keys[:end])

    async def read_records(store):
        assert count_found(store, keys) == len(keys)

    monkeypatch.setattr(FileDatabase, "checkpoint_bytes", 1)
    run_with_store(tmp_path / "ledger.db", write_records)
    run_with_store(tmp_path / "ledger.db", read_records)
