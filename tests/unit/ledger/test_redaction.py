"""No file of a replica keeps the column bounds that release 0.6.0 has written."""

import asyncio
import shutil
import subprocess
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from consentry.ir.columns import Column
from consentry.ledger.interface import Record, get_precedence
from consentry.ledger.redaction import redact_record
from consentry.ledger.storage import database, redaction, schema
from consentry.ledger.storage import store as store_module
from consentry.model.encoding import encode
from consentry.tables.records import PART_GROUP, Part, Upload, decode_value
from consentry.wire.part_statistics import ColumnStatistics
from consentry.wire.storage import Blob
from tests.unit.ledger.test_database import copy_files, run_with_store

CARD_NUMBER = "4929173650281947"


def create_part_record(index):
    upload = Upload(
        Part(Blob(f"{index:032x}", 1, "checksum"), 1),
        (Column("card_number", "BIGINT"), Column("name", "VARCHAR")),
        1.0,
        statistics=(
            ColumnStatistics(0, CARD_NUMBER, CARD_NUMBER),
            ColumnStatistics(0, value_bytes=7),
        ),
    )
    return Record(f"part/{index:032x}", encode(upload), 1.0, PART_GROUP)


@contextmanager
def disable_redaction():
    with (
        patch.object(store_module, "redact_record", lambda record: record),
        patch.object(database, "redact_files", lambda *arguments: True),
        patch.object(schema, "has_redaction_marker", lambda connection: False),
    ):
        yield


def has_card_number(path):
    # Closing a descriptor of the database in this process would release SQLite's lock.
    return subprocess.run(["grep", "-rq", CARD_NUMBER, path.parent]).returncode == 0


@pytest.fixture
def path(tmp_path):
    (tmp_path / "node").mkdir()
    database.initialize_database(tmp_path / "node" / "ledger.db", 3)
    return tmp_path / "node" / "ledger.db"


def test_redacted_record_replaces_the_original_and_keeps_its_other_fields():
    record = create_part_record(0)
    redacted = redact_record(record)
    assert get_precedence(redacted) < get_precedence(record)
    assert redact_record(redacted) == redacted
    statistics = (ColumnStatistics(0), ColumnStatistics(0, value_bytes=7))
    expected = decode_value(record, Upload).__replace__(statistics=statistics)
    assert decode_value(redacted, Upload) == expected


def test_record_from_a_peer_of_the_previous_release_is_stored_without_bounds(path):
    async def store_parts(store):
        store.store_records([create_part_record(0)])

    run_with_store(path, store_parts)
    assert not has_card_number(path)


@pytest.mark.parametrize("location", ["redo_log", "rows", "free_pages"])
def test_start_erases_the_bounds_that_the_previous_release_has_written(path, tmp_path, location):
    records = list(map(create_part_record, range(200)))

    async def store_parts(store):
        store.store_records([*records, Record("other/0", b"value", 0.0)])
        await store.commits.resolve_when_synced()
        return copy_files(path, tmp_path / "killed") if location == "redo_log" else path

    async def prune_parts(store):
        for entry in store.index.find_entries([record.key for record in records]):
            store.prune_row(entry)

    async def read_parts(store):
        assert not has_card_number(written_path)
        assert store.get_record("other/0").value == b"value"
        return list(map(store.index.load_record, store.index.find_open_entries(PART_GROUP)))

    with disable_redaction():
        written_path = run_with_store(path, store_parts)
        if location == "free_pages":
            run_with_store(path, prune_parts)
    assert has_card_number(written_path)
    expected = [] if location == "free_pages" else list(map(redact_record, records))
    assert run_with_store(written_path, read_parts) == expected


def test_start_erases_bounds_from_a_frame_whose_row_a_later_frame_has_redacted(path, tmp_path):
    """A node has received the redacted record from its peers while it was rolled back."""
    record = create_part_record(0)

    async def store_parts(store):
        with patch.object(store_module, "redact_record", lambda record: record):
            for item in (record, redact_record(record)):
                store.store_records([item])
                await store.commits.resolve_when_synced()
        return copy_files(path, tmp_path / "killed")

    async def read_part(store):
        return store.get_record(record.key)

    written_path = run_with_store(path, store_parts)
    assert has_card_number(written_path)
    assert run_with_store(written_path, read_part) == redact_record(record)
    assert not has_card_number(written_path)


@pytest.mark.parametrize("is_copied_by_previous_release", [False, True])
def test_copy_of_a_corrupt_log_loses_its_bounds_and_keeps_its_other_records(
    path, tmp_path, is_copied_by_previous_release
):
    async def store_parts(store):
        for index in range(3):
            records = [create_part_record(index * 100 + offset) for offset in range(30)]
            store.store_records([*records, Record(f"other/{index}", b"value %d" % index, 0.0)])
            await store.commits.resolve_when_synced()
        return copy_files(path, tmp_path / "killed")

    with disable_redaction():
        written_path = run_with_store(path, store_parts)
        log_path = written_path.with_name("ledger.db-redo0")
        log_path.write_bytes(log_path.read_bytes().replace(b"value 1", b"damaged"))
        if is_copied_by_previous_release:
            database.open_database(written_path, 3).close()
    assert has_card_number(written_path)
    database.open_database(written_path, 3).close()
    assert not has_card_number(written_path)
    copy_path = log_path.with_suffix(".db-redo0.corrupt")
    data = copy_path.read_bytes()
    assert all(value in data for value in (b"value 0", b"damaged", b"value 2"))
    database.open_database(written_path, 3).close()
    assert copy_path.read_bytes() == data


def test_start_on_a_full_disk_keeps_the_redo_log_and_redacts_at_the_next_start(path, caplog):
    async def store_parts(store):
        store.store_records([create_part_record(0)])

    with disable_redaction():
        run_with_store(path, store_parts)
    log_path, usage = path.with_name("ledger.db-redo0"), shutil.disk_usage(path)
    log_bytes = log_path.stat().st_size
    with patch.object(shutil, "disk_usage", lambda path: usage._replace(free=3 << 20)):
        database.open_database(path, 3).close()
    assert log_path.stat().st_size == log_bytes > 0
    assert "may keep values of purged rows" in caplog.text
    database.open_database(path, 3).close()
    assert not has_card_number(path)


def test_later_starts_do_not_vacuum_again(path):
    async def store_record(store):
        store.store_records([Record(f"other/{store.commits.last_sequence}", b"", 0.0)])
        await asyncio.sleep(0)

    with patch.object(redaction, "_vacuum_database") as vacuum:
        for _ in range(3):
            run_with_store(path, store_record)
    vacuum.assert_not_called()


def test_abandoned_replica_is_redacted(path):
    async def store_parts(store):
        store.store_records([create_part_record(0)])

    with disable_redaction():
        run_with_store(path, store_parts)
    database.redact_database(path)
    assert not has_card_number(path)
