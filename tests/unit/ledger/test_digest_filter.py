"""The filter that precedes lookups in SQLite never hides a record, and saves most lookups."""

import asyncio
import random

from consentry.ledger.database import FileDatabase
from consentry.ledger.interface import Record
from tests.unit.ledger.test_database import run_with_store


def draw_keys(generator, count):
    return [f"contract/{generator.randbytes(32).hex()}" for _ in range(count)]


def test_stored_keys_are_found_while_the_filter_grows_and_after_a_restart(tmp_path, monkeypatch):
    generator = random.Random(0)
    # These digests are at the edges of the filter's blocks.
    keys = [f"a/{first}{rest * 63}" for first in "0123456789abcdef" for rest in "0f"]
    keys += draw_keys(generator, 3000)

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


def test_few_lookups_of_new_digests_reach_sqlite(tmp_path):
    generator = random.Random(0)

    async def write_records(store):
        keys = draw_keys(generator, 1000)
        store.store_records([Record(f"{key}/{n}", b"", 0.0) for key in keys for n in range(4)])

    async def count_statements(store):
        statements = []
        store.commits._connection.set_trace_callback(statements.append)
        for key in draw_keys(generator, 500):
            assert store.get_record(key) is store.get_last_record(f"{key}/") is None
        return len(statements)

    run_with_store(tmp_path / "ledger.db", write_records)
    assert run_with_store(tmp_path / "ledger.db", count_statements) < 100
