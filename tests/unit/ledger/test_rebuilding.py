"""A backup's copy of a corrupt database keeps every intact record."""

import sqlite3
from contextlib import closing

import pytest

from consentry.ledger.database import open_database
from consentry.model.errors import UnavailableError
from tests.unit.ledger.test_corruption import flip_bit, list_offsets
from tests.unit.ledger.test_only_replica import (
    CELL_COUNT_OFFSET,
    QUERIES,
    RECORDS,
    run_with_store,
    write_records,
)


@pytest.fixture
def path(tmp_path):
    run_with_store(tmp_path / "ledger.db", write_records)
    return tmp_path / "ledger.db"


def list_rebuilt_records(path):
    async def list_records(store):
        first, *others = (query(store.index) for query in QUERIES.values())
        assert all(entries == first for entries in others)
        assert store.commits.error is None
        return list(map(store.index.load_record, first))

    with closing(open_database(path, 1, rebuilds_if_corrupt=True)) as database:
        database.delete_corrupt_records()
    records = run_with_store(path, list_records)
    assert records == RECORDS or database.corruption
    return records


@pytest.mark.parametrize("header_offset", [0, CELL_COUNT_OFFSET])
def test_corrupt_index_page_loses_no_record(path, header_offset):
    with closing(sqlite3.connect(path)) as connection:
        pages = connection.execute(
            "SELECT rootpage FROM sqlite_schema WHERE type = 'index' OR name = 'open_records'"
        ).fetchall()
    data = path.read_bytes()
    for (page,) in pages:
        path.write_bytes(data)
        flip_bit(path, (page - 1) * 4096 + header_offset)
        assert list_rebuilt_records(path) == RECORDS


@pytest.mark.parametrize("text", [b"policy/1", b"permits", b"audits", b"\x3f\xf8"])
def test_corrupt_column_loses_at_most_its_record(path, text):
    data = path.read_bytes()
    for offset in list_offsets(data, text):
        path.write_bytes(data)
        flip_bit(path, offset)
        records = list_rebuilt_records(path)
        assert len(records) >= len(RECORDS) - 1
        assert all(record in RECORDS for record in records)


def test_corrupt_state_is_not_rebuilt(path):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE replica SET boot_hash = 7")
    with pytest.raises(UnavailableError, match="its state has a wrong checksum"):
        open_database(path, 1, rebuilds_if_corrupt=True)


def test_migration_computes_no_checksum_over_a_corrupt_indexed_column(path):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE redo_log SET checksum = NULL")
    path.write_bytes(path.read_bytes().replace(b"permitsaudits", b"permitsauditz"))
    with pytest.raises(UnavailableError, match="missing from index"):
        open_database(path, 1, rebuilds_if_corrupt=True)
