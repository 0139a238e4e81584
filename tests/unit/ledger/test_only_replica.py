"""A replica without peers survives damage to a redo frame, and detects damage to an index."""

import asyncio
import sqlite3
from contextlib import closing
from unittest import mock

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.messages import ListTopic
from consentry.ledger.storage.database import initialize_database, open_database
from consentry.ledger.storage.locators import compute_locator, decode_locator
from consentry.ledger.storage.redo_log import BLOCK_BYTES, RedoLog, encode_frame
from consentry.ledger.storage.schema import Table
from consentry.ledger.storage.store import Store
from consentry.model.errors import ConsentryError, UnavailableError
from tests.unit.ledger.test_corruption import flip_bit, list_offsets
from tests.unit.ledger.test_database import copy_files, list_keys, store_record

RECORDS = [
    Record(f"policy/{number}", b"value", 1.5, "permits", "audits", "contracts")
    for number in range(5)
]
CELL_COUNT_OFFSET = 4  # Its low byte, in the header of a SQLite page


def run_with_store(path, function):
    async def run_function():
        store = Store(open_database(path, 1))
        try:
            return await function(store)
        finally:
            await store.commits.close()

    return asyncio.run(run_function())


@pytest.fixture
def path(tmp_path):
    initialize_database(tmp_path / "ledger.db", 1)
    return tmp_path / "ledger.db"


async def write_records(store):
    store.store_records(RECORDS)


@pytest.mark.parametrize("offset", [0, 9, 17, 30, None])
def test_damage_to_any_block_of_the_redo_log_loses_no_write(path, tmp_path, offset):
    async def write_first_frame(store):
        await store_record(store, "a")
        return copy_files(path, tmp_path / "restarted")

    async def write_frames(store):
        await store_record(store, "b")
        await store_record(store, "c", b"x" * 5000)
        return [copy_files(restarted_path, tmp_path / str(index)) for index in range(8)]

    async def get_state(store):
        return await list_keys(store), store.is_initialized

    restarted_path = run_with_store(path, write_first_frame)
    for block_index, copy_path in enumerate(run_with_store(restarted_path, write_frames)):
        if offset is None:
            with open(f"{copy_path}-redo0", "r+b") as file:
                file.seek(block_index * BLOCK_BYTES)
                file.write(bytes(BLOCK_BYTES))
        else:
            flip_bit(f"{copy_path}-redo0", block_index * BLOCK_BYTES + offset)
        assert run_with_store(copy_path, get_state) == (["a", "b", "c"], True)


@pytest.mark.parametrize("corrupt_file_index", [0, 1])
@pytest.mark.parametrize("first_file_index", [0, 1])
def test_replay_uses_the_second_copy_of_a_first_frame(path, first_file_index, corrupt_file_index):
    with closing(open_database(path, 1)) as database:
        frame_id, files = database.read_log().frame_id, [bytearray(), bytearray()]
        for key, file_index in (("a", first_file_index), ("b", 1 - first_file_index)):
            frame, frame_id = encode_frame(frame_id, [(Table.REGISTERS, key, None)])
            files[file_index] += frame * 2
        files[corrupt_file_index][0] ^= 4
        log = RedoLog(database.connection, files)
    assert (list(log.pending_rows[Table.REGISTERS]), log.frame_id) == (["a", "b"], frame_id)


QUERIES = {
    "topic": lambda index: index.find_topic_entries(create_query(None, "")),
    "kind": lambda index: index.find_topic_entries(create_query(None, "policy/")),
    "subject": lambda index: index.find_topic_entries(create_query("contracts", "")),
    "group": lambda index: index.find_open_entries("permits"),
    "all_groups": lambda index: index.list_open_rows(),
    "log": lambda index: index.list_log(0, 9),
    "key": lambda index: index.find_entries([record.key for record in RECORDS]),
}


def create_query(subject, key_prefix):
    return ListTopic({}, "audits", subject, key_prefix, None, 9, False)


@pytest.mark.parametrize("name", QUERIES)
def test_running_replica_omits_no_record_from_a_corrupt_index(path, name):
    run_with_store(path, write_records)
    with closing(sqlite3.connect(path)) as connection:
        statement = "SELECT rootpage FROM sqlite_schema WHERE tbl_name LIKE '%records'"
        page_offsets = [(page - 1) * 4096 for (page,) in connection.execute(statement)]
    data = path.read_bytes()
    offsets = [offset + CELL_COUNT_OFFSET for offset in page_offsets]
    for text in (b"audits", b"permits", b"contracts", b"policy/"):
        offsets += list_offsets(data, text)
    for offset in offsets:

        async def verify_query(store, offset=offset):
            flip_bit(path, offset)
            store.commits.read("PRAGMA shrink_memory")
            try:
                assert len(QUERIES[name](store.index)) == len(RECORDS)
            except UnavailableError:
                assert store.commits.error

        path.write_bytes(data)
        run_with_store(path, verify_query)


def test_index_that_lacks_its_last_entries_yields_no_earlier_record(path):
    async def verify_last_record(store):
        statement = "SELECT rootpage FROM sqlite_schema WHERE name = 'records_by_locator'"
        ((page,),) = store.commits.read(statement)
        flip_bit(path, (page - 1) * 4096 + CELL_COUNT_OFFSET)
        store.commits.read("PRAGMA shrink_memory")
        with pytest.raises(UnavailableError, match="differs from its copy"):
            store.get_last_record("policy/")

    run_with_store(path, write_records)
    run_with_store(path, verify_last_record)


def test_group_name_of_a_corrupt_type_is_reported_as_corruption(path):
    async def verify_open_rows(store):
        ((page,),) = store.commits.read(
            "SELECT rootpage FROM sqlite_schema WHERE name = 'open_records'"
        )
        # The serial type of the first column changes from TEXT to BLOB.
        flip_bit(path, data.rindex(b"permits", (page - 1) * 4096, page * 4096) - 2, mask=1)
        store.commits.read("PRAGMA shrink_memory")
        with pytest.raises(UnavailableError, match="differs from its copy"):
            store.index.list_open_rows()

    run_with_store(path, write_records)
    data = path.read_bytes()
    run_with_store(path, verify_open_rows)


def test_gap_in_an_intact_database_is_no_corruption(path):
    async def count_entries(store):
        return {len(query(store.index)) for query in QUERIES.values()}, store.commits.error

    run_with_store(path, write_records)
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("DELETE FROM records WHERE key = 'policy/2'")
    assert run_with_store(path, count_entries) == ({len(RECORDS) - 1}, None)
    run_with_store(path, write_records)
    assert run_with_store(path, count_entries) == ({len(RECORDS)}, None)


def test_checkpoint_between_the_reads_of_both_indexes_is_no_corruption(path):
    async def count_entries(store):
        def delete_records(statement):
            if "copy_of_" in statement:
                store.commits._database._writer.execute("DELETE FROM records")

        store.commits._connection.set_trace_callback(delete_records)
        return [len(QUERIES["topic"](store.index)) for _ in range(2)]

    run_with_store(path, write_records)
    assert run_with_store(path, count_entries) == [len(RECORDS), 0]


@pytest.mark.parametrize("key", ["policy/é", f"a/{'fe' * 32}", f"closed/a/{'fe' * 32}/{'0' * 64}"])
def test_key_with_invalid_utf8_is_restored_from_its_locator(path, key):
    async def list_entries(store):
        store.commits._database._writer.execute("UPDATE records SET key = CAST(x'ff' AS TEXT)")
        return store.index.list_log(0, 9, includes_corrupt_rows=True)

    assert decode_locator(compute_locator(key)) == key
    run_with_store(path, lambda store: store_record(store, key))
    assert [entry.key for entry in run_with_store(path, list_entries)] == [key]


def test_identical_damage_to_both_copies_of_an_index_is_detected_only_at_the_next_start(path):
    async def verify_listing(store):
        statement = "SELECT rootpage FROM sqlite_schema WHERE name GLOB '*records_by_topic'"
        for (page,) in store.commits.read(statement):
            flip_bit(path, (page - 1) * 4096 + CELL_COUNT_OFFSET)
        store.commits.read("PRAGMA shrink_memory")
        assert len(QUERIES["topic"](store.index)) == 1  # The cell count was 5.

    run_with_store(path, write_records)
    run_with_store(path, verify_listing)
    with pytest.raises(ConsentryError, match="the ledger is corrupt"):
        run_with_store(path, list_keys)


def test_damage_to_both_copies_of_the_last_frame_counts_as_an_interrupted_write(path, tmp_path):
    async def write_frame(store):
        await store_record(store, "earlier", b"intact")
        await store_record(store, "a", b"acknowledged")
        return copy_files(path, tmp_path / "crashed")

    async def verify_state(store):
        assert await list_keys(store) == ["earlier"]
        assert store.is_initialized

    copy_path = run_with_store(path, write_frame)
    log_path = copy_path.with_name("ledger.db-redo0")
    first_offset, second_offset = list_offsets(log_path.read_bytes(), b"acknowledged")
    flip_bit(log_path, first_offset)
    flip_bit(log_path, second_offset)
    run_with_store(copy_path, verify_state)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a start verifies every record")
def test_start_executes_as_many_instructions_at_ten_times_the_history(tmp_path, monkeypatch):
    connect, progress_handler = sqlite3.connect, mock.Mock(return_value=0)

    def connect_with_handler(*arguments, **options):
        connection = connect(*arguments, **options)
        connection.set_progress_handler(progress_handler, 100)
        return connection

    def count_instructions(record_count):
        async def write_history(store):
            store.store_records([Record(f"event/{n}", b"value", 1.5) for n in range(record_count)])

        initialize_database(path := tmp_path / f"{record_count}.db", 1)
        run_with_store(path, write_history)
        progress_handler.reset_mock()
        with closing(open_database(path, 1)):
            return 100 * progress_handler.call_count

    monkeypatch.setattr(sqlite3, "connect", connect_with_handler)
    assert count_instructions(2000) <= 2 * count_instructions(200)
