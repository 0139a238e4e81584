"""A lookup finds a record both in the redo log and in SQLite."""

import asyncio
import random
from unittest import mock

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.storage import key_filter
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


def load_key_filter(store, key):
    """Each lookup that reaches SQLite loads one page of the filter."""
    for _ in range(200):
        store.index.clear_caches()
        store.index.find_entries([key])


@pytest.mark.parametrize("key_count", [100, 30_000])
def test_lookups_of_absent_keys_and_prefixes_rarely_reach_sqlite(tmp_path, key_count):
    generator = random.Random(0)
    keys = [f"{key}/0" for key in draw_keys(generator, key_count)]

    async def write_records(store):
        store.store_records([Record(key, b"", 0.0) for key in keys])

    async def count_statements(store):
        load_key_filter(store, keys[0])
        assert len(store.index.find_entries(keys)) == key_count
        assert len(store.index.find_last_entries(key[:-1] for key in keys[:100])) == 100
        with mock.patch.object(store.commits, "read_indexed", wraps=store.commits.read_indexed):
            for key in draw_keys(generator, 1000):
                assert store.get_record(key) is store.get_last_record(f"{key}/") is None
            return store.commits.read_indexed.call_count

    run_with_store(tmp_path / "ledger.db", write_records)
    assert run_with_store(tmp_path / "ledger.db", count_statements) < 50


def test_no_key_is_missed_while_the_filter_grows(tmp_path, monkeypatch):
    keys = draw_keys(random.Random(0), 600)

    async def write_records(store):
        for end in range(5, len(keys) + 5, 5):
            store.store_records([Record(key, b"", 0.0) for key in keys[end - 5 : end]])
            store.index.clear_caches()
            store.index.find_entries(keys[:1])
            await store.commits.resolve_when_synced()
            await store.commits._wait_for_checkpoint()
            assert all(map(store.index._key_filter.may_contain, keys[:end]))
        assert store.index._key_filter._word_count > 100

    monkeypatch.setattr(FileDatabase, "checkpoint_bytes", 1)
    monkeypatch.setattr(key_filter, "_WORD_COUNT_MIN", 4)
    monkeypatch.setattr(key_filter, "_PAGE_SIZE", 16)
    run_with_store(tmp_path / "ledger.db", write_records)


@pytest.mark.parametrize(("value_bytes", "is_cached"), [(4000, True), (20_000, False)])
def test_repeated_reads_are_cached_up_to_a_byte_limit(tmp_path, value_bytes, is_cached):
    keys = draw_keys(random.Random(0), 2000)

    async def write_records(store):
        values = [bytes(value_bytes)] * 300
        store.store_records([Record(*item, 0.0) for item in zip(keys, values, strict=False)])

    async def count_statements(store):
        store.get_records(keys)
        with mock.patch.object(store.commits, "_connection", wraps=store.commits._connection) as db:
            assert len(store.get_records(keys)) == 300
        assert (db.execute.call_count == 0) == is_cached

    run_with_store(tmp_path / "ledger.db", write_records)
    run_with_store(tmp_path / "ledger.db", count_statements)
