"""Damage to the ledger's files is reported, and never changes an answer."""

import sqlite3
import subprocess
import sys
import threading
from contextlib import closing, suppress

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.messages import ListTopic, Register
from consentry.ledger.storage import database as database_module
from consentry.ledger.storage.database import initialize_database, open_database
from consentry.ledger.storage.redo_log import BLOCK_BYTES
from consentry.ledger.storage.schema import Table
from consentry.model.errors import UnavailableError
from tests.unit.ledger.test_database import copy_files, run_with_store, store_record

RECORDS = [
    Record(f"policy/{number}", b"value%d" % number, 1.5, "permits", "audits", "contracts")
    for number in range(3)
]
REGISTER = Register(proposal=Record("undecided", b"proposal", 0.0))


@pytest.fixture
def path(tmp_path):
    async def write_records(store):
        store.store_records(RECORDS)
        store.store_register("undecided", REGISTER)

    initialize_database(tmp_path / "ledger.db", 3)
    run_with_store(tmp_path / "ledger.db", write_records)
    return tmp_path / "ledger.db"


def list_offsets(data, text):
    """Return the offset of the last byte of each occurrence of `text`."""
    offsets = [index + len(text) - 1 for index in range(len(data)) if data.startswith(text, index)]
    assert offsets
    return offsets


def flip_bit(path, offset, mask=4):
    # Closing a descriptor of the database in this process would release SQLite's lock.
    script = (
        f"import os; file = os.open({str(path)!r}, os.O_RDWR);"
        f"os.pwrite(file, bytes([os.pread(file, 1, {offset})[0] ^ {mask}]), {offset})"
    )
    subprocess.run([sys.executable, "-Sc", script], check=True)


def verify_lookups(store):
    for record in RECORDS:
        with suppress(UnavailableError):
            assert store.get_record(record.key) == record
    with suppress(UnavailableError):
        assert store.get_last_record("policy/") == RECORDS[-1]
    with suppress(UnavailableError):
        assert list(map(store.index.load_record, store.index.list_log(0, 9))) == RECORDS


@pytest.mark.parametrize(
    "text", [b"value1", b"policy/1", b"permits", b"audits", b"contracts", b"proposal", b"\x3f\xf8"]
)
def test_start_reports_a_flipped_bit(path, text):
    async def get_error(store):
        verify_lookups(store)
        if store.commits.error is None:  # The bit was in free space.
            query = ListTopic({}, "audits", "contracts", "", None, 9, False)
            assert len(store.index.find_topic_entries(query)) == len(RECORDS)
            assert len(store.index.find_open_entries("permits")) == len(RECORDS)
            assert store.registers == {"undecided": REGISTER}
        return store.commits.error

    data, errors = path.read_bytes(), []
    for offset in list_offsets(data, text):
        path.write_bytes(data)
        flip_bit(path, offset)
        try:
            errors.append(run_with_store(path, get_error))
        except UnavailableError as error:
            errors.append(str(error))
    assert any("the ledger is corrupt" in error for error in filter(None, errors))


@pytest.mark.parametrize("text", [b"value2", b"policy/1", b"policy/2"])
def test_running_replica_answers_nothing_from_a_flipped_bit(path, text):
    data, errors = path.read_bytes(), []
    for offset in list_offsets(data, text):

        async def get_error(store, offset=offset):
            flip_bit(path, offset)
            store.commits.read("PRAGMA shrink_memory")
            verify_lookups(store)
            return store.commits.error

        path.write_bytes(data)
        errors.append(run_with_store(path, get_error))
    assert any("the ledger is corrupt" in error for error in filter(None, errors))


@pytest.mark.parametrize("offset", [0, 9, 17, 30])
@pytest.mark.parametrize(("frame_index", "is_initialized"), [(0, False), (1, False), (3, True)])
def test_corrupt_frame_marks_the_replica_as_old(tmp_path, frame_index, offset, is_initialized):
    async def write_frames(store):
        for key in "abc":
            await store_record(store, key)
        return copy_files(tmp_path / "ledger.db", tmp_path / "copy")

    async def get_is_initialized(store):
        return store.is_initialized

    initialize_database(tmp_path / "ledger.db", 3)
    path = run_with_store(tmp_path / "ledger.db", write_frames)
    flip_bit(f"{path}-redo0", frame_index * BLOCK_BYTES + offset)
    assert [run_with_store(path, get_is_initialized) for _ in range(2)] == [is_initialized] * 2


def test_running_replica_omits_no_record_from_a_corrupt_topic_index(path):
    data = path.read_bytes()
    for offset in list_offsets(data, b"audits"):

        async def verify_listing(store, offset=offset):
            flip_bit(path, offset)
            store.commits.read("PRAGMA shrink_memory")
            with suppress(UnavailableError):
                query = ListTopic({}, "audits", None, "", None, 9, False)
                assert len(store.index.find_topic_entries(query)) == len(RECORDS)

        path.write_bytes(data)
        run_with_store(path, verify_listing)


def test_search_by_a_partial_key_component_omits_no_corrupt_row(path):
    async def verify_listing(store):
        flip_bit(path, offset)
        store.commits.read("PRAGMA shrink_memory")
        with pytest.raises(UnavailableError, match="wrong checksum"):
            store.index.find_topic_entries(ListTopic({}, "audits", None, "poli", None, 9, False))

    with closing(sqlite3.connect(path)) as connection:
        statement = "SELECT rootpage FROM sqlite_schema WHERE name = 'records'"
        (page,) = connection.execute(statement).fetchone()
    offset = path.read_bytes().index(b"policy/1", (page - 1) * 4096)
    run_with_store(path, verify_listing)


async def fill_wal(store):
    for number in range(40):
        await store_record(store, f"large/{number}", bytes(500_000))
        await store.commits._wait_for_checkpoint()


def test_failed_sync_of_the_database_stops_all_writes(path, monkeypatch):
    class FailingConnection(sqlite3.Connection):
        def execute(self, statement, *parameters):
            if "wal_checkpoint" in statement:
                error = sqlite3.OperationalError("disk I/O error")
                error.sqlite_errorcode = sqlite3.SQLITE_IOERR_FSYNC
                raise error
            return super().execute(statement, *parameters)

    monkeypatch.setattr(sqlite3, "connect", FailingConnection)
    with pytest.raises(UnavailableError, match="a sync failed"):
        run_with_store(path, fill_wal)


def test_running_read_causes_no_partial_copy_of_the_wal(path):
    def write_value(sequence, byte_count):
        rows = [{} for _ in Table]
        rows[Table.RECORDS]["k"] = (sequence, str(sequence), 0, 0.0, "", "", "", bytes(byte_count))
        database_module.apply_changes(database._writer, rows, 1)

    with closing(open_database(path, 3)) as database:
        initial_bytes = path.stat().st_size
        write_value(10, 1 << 20)
        cursor = database.connection.execute("SELECT key FROM records")
        write_value(11, 9 << 20)
        assert path.stat().st_size == initial_bytes
        thread = threading.Thread(target=database._copy_wal)
        thread.start()
        thread.join(0.2)
        byte_count = path.stat().st_size
        cursor.close()
        thread.join()
        assert byte_count == initial_bytes
        assert path.stat().st_size > 10 << 20
