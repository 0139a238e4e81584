"""The ledger on a real SQLite file."""

import asyncio
import os
import sqlite3

import pytest

from consentry.ledger.database import initialize_database, open_database
from consentry.ledger.interface import Record
from consentry.ledger.messages import ListTopic
from consentry.ledger.store import Store
from consentry.model.errors import ConflictError, InvalidRequestError, UnavailableError


@pytest.fixture
def path(tmp_path):
    initialize_database(tmp_path / "ledger.db", 3)
    return tmp_path / "ledger.db"


def run_with_store(path, function):
    async def run():
        store = Store(open_database(path, 3))
        try:
            return await function(store)
        finally:
            await store.commits.close()

    return asyncio.run(run())


async def store_record(store, key, value=b"value"):
    store.store_records([Record(key, value, 0.0)])
    await store.commits.resolve_when_synced()


def test_only_init_marks_a_replica_initialized(path):
    async def get_is_initialized(store):
        return store.is_initialized

    assert run_with_store(path, get_is_initialized)
    assert not run_with_store(path.with_name("replacement.db"), get_is_initialized)
    with pytest.raises(ConflictError, match="already exists"):
        initialize_database(path, 3)


def test_mismatched_database_is_refused(path):
    with pytest.raises(ConflictError, match="created for 3 nodes"):
        open_database(path, 5)
    with pytest.raises(InvalidRequestError, match="node_count"):
        open_database(path, 2)
    connection = sqlite3.connect(path)
    connection.execute("PRAGMA user_version = 2")
    connection.close()
    with pytest.raises(ConflictError, match="schema version 2"):
        open_database(path, 3)
    path.write_bytes(b"not a database" * 100)
    with pytest.raises(UnavailableError, match="cannot open the ledger"):
        open_database(path, 3)


def test_second_process_cannot_open_the_replica(path):
    database = open_database(path, 3)
    with pytest.raises(UnavailableError, match="locked"):
        open_database(path, 3)
    database.close()


def test_acknowledged_write_is_in_the_synced_files(path, tmp_path, monkeypatch):
    copy_path = tmp_path / "copy"
    copy_path.mkdir()

    def copy_files(descriptor):
        assert os.fstat(descriptor).st_ino == os.stat(f"{path}-wal").st_ino
        for file in tmp_path.glob("ledger.db*"):
            (copy_path / file.name).write_bytes(file.read_bytes())

    async def get_record(store):
        return store.get_record("key")

    monkeypatch.setattr(os, "fdatasync", copy_files)
    run_with_store(path, lambda store: store_record(store, "key"))
    monkeypatch.undo()
    assert run_with_store(copy_path / "ledger.db", get_record).value == b"value"


def test_full_database_rolls_back_and_resumes(path):
    async def fill(store):
        await store_record(store, "durable")
        store.commits.read("PRAGMA max_page_count = 1")  # Clamped to the current size
        store.store_records([Record("uncommitted", b"", 0.0)])
        pending = store.commits.resolve_when_synced()
        with pytest.raises(UnavailableError, match="full"):
            await store_record(store, "large", bytes(100_000))
        with pytest.raises(UnavailableError, match="full"):
            await pending
        store.commits.read("PRAGMA max_page_count = 1000")
        await store_record(store, "later", bytes(100_000))
        return [
            entry.key for entry in store.find_entries(["durable", "uncommitted", "large", "later"])
        ]

    assert run_with_store(path, fill) == ["durable", "later"]


def test_failed_sync_is_permanent_until_restart(path, monkeypatch):
    def fail(descriptor):
        raise OSError("Input/output error")

    async def write_twice(store):
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", fail)
            with pytest.raises(UnavailableError, match="Input/output error"):
                await store_record(store, "first")
        with pytest.raises(UnavailableError, match="Input/output error"):
            await store_record(store, "first")

    run_with_store(path, write_twice)


@pytest.mark.parametrize("subject", [None, "subject"])
def test_queries_use_indexes(path, subject):
    async def collect_plans(store):
        statements = []
        store._connection.set_trace_callback(statements.append)
        store.find_entries(["a", "b"])
        store.find_last_entries(["a/"])
        store.find_open_entries("group")
        store.find_topic_entries(ListTopic({}, "topic", subject, "", (1.0, "a"), 10, True))
        store._connection.set_trace_callback(None)
        return [
            row[3] for sql in statements for row in store.commits.read(f"EXPLAIN QUERY PLAN {sql}")
        ]

    plans = run_with_store(path, collect_plans)
    assert all(plan.startswith("SEARCH") for plan in plans), plans
    assert ("by_subject" if subject else "by_topic") in plans[-1]


def test_rare_and_common_key_prefixes_read_few_rows(path):
    async def count_steps(store):
        records = [Record(f"common/{n:05d}", b"", float(n), topic="topic") for n in range(20_000)]
        store.store_records([*records, Record("rare/0", b"", 30_000.0, topic="topic")])
        steps = []
        store._connection.set_progress_handler(lambda: steps.append(None), 1000)
        queries = [
            ListTopic({}, "topic", None, name, None, 1, False) for name in ("rare/", "common/")
        ]
        return [store.find_topic_entries(query)[0].key for query in queries], len(steps)

    keys, thousands_of_steps = run_with_store(path, count_steps)
    assert keys == ["rare/0", "common/00000"]
    assert thousands_of_steps < 20
