"""A start repairs a corrupt index, and a backup keeps every intact record of a corrupt database."""

import sqlite3
from contextlib import closing

import pytest

from consentry.ledger.interface import Record
from consentry.ledger.storage.database import open_database
from consentry.ledger.storage.schema import TABLE_LAYOUTS, Table
from consentry.model.errors import UnavailableError
from tests.unit.ledger.test_corruption import flip_bit, list_offsets
from tests.unit.ledger.test_database import copy_files, store_record
from tests.unit.ledger.test_only_replica import (
    CELL_COUNT_OFFSET,
    QUERIES,
    RECORDS,
    run_with_store,
    write_records,
)

INTERIOR_TABLE_PAGE_TYPE = 5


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


@pytest.mark.parametrize(
    "statement", ["UPDATE replica SET boot_hash = 7", "INSERT INTO registers VALUES ('key', x'c1')"]
)
def test_corrupt_state_prevents_the_start_and_is_omitted_from_a_backup(path, statement):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)
    with pytest.raises(UnavailableError, match="its state has a wrong checksum"):
        open_database(path, 1)
    with closing(open_database(path, 1, rebuilds_if_corrupt=True)) as database:
        assert "its state has a wrong checksum" in database.corruption
        assert database.connection.execute("SELECT * FROM registers").fetchall() == []
        assert not database.set_initialized(False)
    assert list_rebuilt_records(path) == RECORDS


def test_migration_computes_no_checksum_over_a_corrupt_indexed_column(path):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE redo_log SET checksum = NULL")
    path.write_bytes(path.read_bytes().replace(b"permitsaudits", b"permitsauditz"))
    with pytest.raises(UnavailableError, match="missing from index"):
        open_database(path, 1)
    with closing(open_database(path, 1, rebuilds_if_corrupt=True)) as database:
        assert "missing from index" in database.corruption
        assert database.connection.execute("SELECT * FROM records").fetchall() == []


def corrupt_root_page(path, name, header_offset):
    with closing(sqlite3.connect(path)) as connection:
        statement = "SELECT rootpage FROM sqlite_schema WHERE name = ?"
        (page,) = connection.execute(statement, (name,)).fetchone()
    flip_bit(path, (page - 1) * 4096 + header_offset)


def find_open_error(path, *, rebuilds_if_corrupt):
    try:
        open_database(path, 1, rebuilds_if_corrupt=rebuilds_if_corrupt).close()
    except UnavailableError as error:
        return error
    return None


def downgrade_schema(path, version):
    """Convert the ledger to schema `version`, which is 3 or 4."""
    with closing(sqlite3.connect(path)) as connection:
        statement = "SELECT name FROM sqlite_schema WHERE name GLOB 'copy_of_*'"
        for (name,) in connection.execute(statement).fetchall():
            connection.execute(f"DROP INDEX {name}")
        connection.executescript(
            "UPDATE records SET checksum = checksum & 0xFFFFFFFF;"
            f"ALTER TABLE redo_log DROP COLUMN checksum; PRAGMA user_version = {version};"
        )


@pytest.mark.parametrize("version", [3, 4])
def test_corrupt_ledger_keeps_its_schema_version(path, version):
    downgrade_schema(path, version)
    intact_data = path.read_bytes()
    corrupt_root_page(path, "records", CELL_COUNT_OFFSET)
    assert "is corrupt" in str(find_open_error(path, rebuilds_if_corrupt=False))
    with closing(sqlite3.connect(path)) as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (version,)
    path.write_bytes(intact_data)
    assert list_rebuilt_records(path) == RECORDS


def test_only_replica_starts_with_a_corrupt_index(path):
    corrupt_root_page(path, "records_by_topic", CELL_COUNT_OFFSET)
    assert find_open_error(path, rebuilds_if_corrupt=False) is None


def test_ledger_with_an_unreadable_table_page_is_rebuilt(path):
    async def write_more_records(store):
        store.store_records([Record(f"other/{index}", bytes(1000), 2.0) for index in range(20)])

    async def read_records(store):
        return store.get_records([record.key for record in RECORDS])

    run_with_store(path, write_more_records)
    with closing(sqlite3.connect(path)) as connection:
        statement = "SELECT rootpage FROM sqlite_schema WHERE name = 'records'"
        (root_page,) = connection.execute(statement).fetchone()
    offset = (root_page - 1) * 4096 + 8  # The right-most pointer of an interior page
    last_page = int.from_bytes(path.read_bytes()[offset : offset + 4])
    flip_bit(path, (last_page - 1) * 4096)
    assert find_open_error(path, rebuilds_if_corrupt=True) is None
    assert run_with_store(path, read_records) == RECORDS


def test_schema_4_ledger_with_a_corrupt_index_is_rebuilt(path):
    downgrade_schema(path, 4)
    corrupt_root_page(path, "records_by_topic", CELL_COUNT_OFFSET)
    assert find_open_error(path, rebuilds_if_corrupt=True) is None
    assert list_rebuilt_records(path) == RECORDS


def read_all_rows(path):
    with closing(open_database(path, 1)) as database:
        assert database.corruption is None
        names = ["redo_log", *(layout[0] for layout in TABLE_LAYOUTS.values())]
        return [sorted(database.connection.execute(f"SELECT * FROM {name}")) for name in names]


def list_index_pages(path, table_name="records"):
    with closing(sqlite3.connect(path)) as connection:
        statement = "SELECT rootpage FROM sqlite_schema WHERE (type, tbl_name) = (?, ?)"
        rows = connection.execute(statement, ("index", table_name))
        return [slice((page - 1) * 4096, page * 4096) for (page,) in rows]


@pytest.mark.parametrize("header_offset", [0, CELL_COUNT_OFFSET])
@pytest.mark.parametrize("version", [4, 5])
def test_start_repairs_each_index_and_keeps_all_rows(path, version, header_offset):
    with closing(open_database(path, 1)) as database:
        rows = [{} for _ in Table]
        rows[Table.REGISTERS]["key"] = ("key", b"vote")
        database.write_rows(rows)
        database.set_initialized(True)
    expected = read_all_rows(path)
    if version == 4:
        downgrade_schema(path, version)
    data = path.read_bytes()
    for page in list_index_pages(path):
        path.write_bytes(data)
        flip_bit(path, page.start + header_offset)
        path.with_name("ledger.db.rebuilt").write_text("of an interrupted rebuild")
        assert read_all_rows(path) == expected


@pytest.mark.parametrize("version", [4, 5])
def test_start_fails_if_one_index_lists_a_row_that_the_table_lacks(path, version):
    if version == 4:
        downgrade_schema(path, version)
    complete_data = path.read_bytes()
    with closing(sqlite3.connect(path)) as connection, connection:
        (sequence,) = connection.execute("SELECT max(sequence) FROM records").fetchone()
        for name in ("records", "open_records"):
            connection.execute(f"DELETE FROM {name} WHERE sequence = ?", (sequence,))
    data = path.read_bytes()
    for page in list_index_pages(path) + list_index_pages(path, "open_records"):
        path.write_bytes(data[: page.start] + complete_data[page] + data[page.stop :])
        assert "is corrupt" in str(find_open_error(path, rebuilds_if_corrupt=False))


@pytest.mark.parametrize("columns", [b"auditzcontracts", b"auditscontractz"])
@pytest.mark.parametrize("version", [4, 5])
def test_start_does_not_take_a_corrupt_column_for_a_corrupt_index(path, version, columns):
    if version == 4:
        downgrade_schema(path, version)
    path.write_bytes(path.read_bytes().replace(b"auditscontracts", columns))
    assert "is corrupt" in str(find_open_error(path, rebuilds_if_corrupt=False))


def test_schema_4_ledger_with_a_corrupt_indexed_column_is_rebuilt(path):
    downgrade_schema(path, 4)
    path.write_bytes(path.read_bytes().replace(b"auditscontracts", b"auditscontractz"))
    assert find_open_error(path, rebuilds_if_corrupt=True) is None


@pytest.mark.parametrize("columns", [b"auditzcontracts", b"auditscontractz"])
def test_rebuild_of_schema_4_omits_only_the_record_with_a_corrupt_column(path, columns):
    downgrade_schema(path, 4)
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("VACUUM")  # Leaves one copy of each row
    path.write_bytes(path.read_bytes().replace(b"auditscontracts", columns, 1))
    records = list_rebuilt_records(path)
    assert len(records) == len(RECORDS) - 1
    assert all(record in RECORDS for record in records)


def test_zeroed_page_loses_only_the_records_on_it(path):
    records = [
        Record(f"other/{index}", b"<%d>" % index * (3000 if index == 25 else 200), 2.0)
        for index in range(10, 40)
    ]

    async def write_more_records(store):
        store.store_records(records)

    run_with_store(path, write_more_records)
    files = {item: item.read_bytes() for item in path.parent.glob("ledger.db*")}
    data = files[path]
    for start in range(4096, len(data), 4096):  # The first page holds the schema.
        for file_path, contents in files.items():
            file_path.write_bytes(contents)
        page = data[start : start + 4096]
        path.write_bytes(data[:start] + bytes(4096) + data[start + 4096 :])
        with closing(open_database(path, 1, rebuilds_if_corrupt=True)) as database:
            values = dict(database.connection.execute("SELECT key, value FROM records"))
        lost_records = [record for record in records if values.get(record.key) != record.value]
        assert all(record.value[:4] in page for record in lost_records)
        assert len(lost_records) <= (0 if page[0] == INTERIOR_TABLE_PAGE_TYPE else 5)
        assert database.corruption or not lost_records


def test_rebuild_replays_the_redo_log_without_its_stored_frame_id(path, tmp_path):
    async def write_and_copy(store):
        await store_record(store, "only/in/log")
        return copy_files(path, tmp_path / "crashed")

    copy_path = run_with_store(path, write_and_copy)
    corrupt_root_page(copy_path, "redo_log", 0)
    with closing(open_database(copy_path, 1, rebuilds_if_corrupt=True)) as database:
        assert database.corruption
        database.set_initialized(False)
        keys = {key for (key,) in database.connection.execute("SELECT key FROM records")}
    assert keys == {"only/in/log", *(record.key for record in RECORDS)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a start repairs only one index")
def test_only_replica_starts_with_intact_records_and_two_corrupt_indexes(path):
    for page in list_index_pages(path)[:2]:
        flip_bit(path, page.start)
    assert find_open_error(path, rebuilds_if_corrupt=False) is None
