"""Rebuilds a corrupt SQLite database from its intact rows.

`REINDEX` would not do, because it must traverse the corrupt pages to free them.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from consentry.ledger.checksums import (
    HEADER_COLUMNS,
    describe_corruption,
    has_column_checksums,
    is_intact_row,
    migrate_checksum,
    store_state_checksum,
    verify_state_checksum,
    verify_structure,
)
from consentry.ledger.locators import compute_locator
from consentry.ledger.schema import (
    INDEX_COPY_PREFIX,
    OPEN_RECORDS_INDEX,
    TABLE_LAYOUTS,
    Row,
    Table,
    prepare_schema,
)

_STATE_TABLES = (Table.REPLICA, Table.REGISTERS, Table.BOOTS, Table.CURSORS)
_OPEN_RECORDS_CLAUSES = [
    f"INDEXED BY {prefix}{OPEN_RECORDS_INDEX}" for prefix in ("", INDEX_COPY_PREFIX)
]
# The columns that each index of `records` covers, and its condition.
_INDEX_CONTENTS = {
    "records": ("sequence", "true"),
    "records_by_locator": ("sequence, locator", "true"),
    "records_by_topic": ("sequence, topic, time", "topic != ''"),
    "records_by_kind": ("sequence, topic, time", "topic != ''"),
    "records_by_subject": ("sequence, topic, time", "subject != ''"),
}


def repair_index(connection: sqlite3.Connection, node_count: int, temporary_path: Path) -> bool:
    """Rebuild the database and return True, if that provably loses no record and no vote."""
    try:
        if not _has_all_records(connection):
            return False
        with _replace_database(connection, node_count, temporary_path) as target:
            _copy_state(connection, target)
            _copy_intact_records(connection, target)
    except sqlite3.DatabaseError:
        return False
    return True


def salvage_records(connection: sqlite3.Connection, node_count: int, temporary_path: Path) -> None:
    """Rebuild the database. It may lose records and votes, so it must count as restored.

    Raises `sqlite3.DatabaseError` if the records, or the list of the open ones, are unreadable.
    """
    with _replace_database(connection, node_count, temporary_path) as target:
        target.execute("SAVEPOINT blank_state")
        try:
            _copy_state(connection, target)
        except sqlite3.DatabaseError:
            target.execute("ROLLBACK TO blank_state")
            _copy_state_without_votes(connection, target)
        _copy_intact_records(connection, target)


def _has_all_records(connection: sqlite3.Connection) -> bool:
    """Return whether each row is intact, and all indexes but one confirm that none is missing."""
    sequences = set()
    for row in _iter_rows(connection):
        if not is_intact_row(row) or row[0] in sequences:
            return False
        sequences.add(row[0])
    names = {name for (name,) in connection.execute("SELECT name FROM sqlite_schema")}
    corrupt_count, listed_sequences = 0, set[object]()
    for name, (columns, condition) in _INDEX_CONTENTS.items():
        statement = f"SELECT {columns} FROM records {{}} WHERE {condition}"
        expected = set(connection.execute(statement.format("NOT INDEXED")))
        for index_name in ({name} - {"records"}) | ({INDEX_COPY_PREFIX + name} & names):
            entries = _read_until_error(connection, statement.format(f"INDEXED BY {index_name}"))
            listed_sequences.update(entry[0] for entry in entries)
            corrupt_count += len(entries) != len(expected) or set(entries) != expected
    for clause in _OPEN_RECORDS_CLAUSES:
        entries = _read_until_error(connection, f"SELECT sequence FROM open_records {clause}")
        listed_sequences.update(entry[0] for entry in entries)
    if not listed_sequences <= sequences:
        return False  # Such an entry may be the only evidence of a lost row.
    # Without checksums, a defect that no index accounts for may be in `subject`.
    return corrupt_count == 1 or (corrupt_count == 0 and has_column_checksums(connection))


def _read_until_error(connection: sqlite3.Connection, statement: str) -> list[Row]:
    rows: list[Row] = []
    with suppress(sqlite3.DatabaseError):
        rows.extend(connection.execute(statement))
    return rows


def _iter_rows(connection: sqlite3.Connection) -> Iterator[Row]:
    """Yield `HEADER_COLUMNS` and the value of each record, as schema version 5 stores them."""
    is_migrated = has_column_checksums(connection)
    statement = f"SELECT locator, {HEADER_COLUMNS}, value FROM records NOT INDEXED"
    for locator, *row in connection.execute(statement):
        if not is_migrated and tuple(map(type, row[1:7])) == (str, int, float, str, str, str):
            row[2] = migrate_checksum(locator, *row)
        yield tuple(row)


@contextmanager
def _replace_database(
    connection: sqlite3.Connection, node_count: int, temporary_path: Path
) -> Iterator[sqlite3.Connection]:
    """Yield a blank database, which then overwrites that of `connection` in one transaction."""
    temporary_path.unlink(missing_ok=True)  # Of an interrupted rebuild
    try:
        with closing(sqlite3.connect(temporary_path, isolation_level=None)) as target:
            prepare_schema(target, node_count, 0)
            with target:
                target.execute("BEGIN")
                yield target
            target.backup(connection)
    finally:
        temporary_path.unlink(missing_ok=True)


def _copy_intact_records(source: sqlite3.Connection, target: sqlite3.Connection) -> None:
    rows = ((*row, compute_locator(row[1])) for row in _iter_rows(source) if is_intact_row(row))
    _replace_rows(target, Table.RECORDS, rows)


def _copy_state(source: sqlite3.Connection, target: sqlite3.Connection) -> None:
    def copy_table(table: Table, index_clause: str = "NOT INDEXED") -> None:
        _replace_rows(target, table, _read_rows(source, table, index_clause))

    _copy_frame_id(source, target)
    for table in _STATE_TABLES:
        copy_table(table)
    if not has_column_checksums(source):
        for table in (*_STATE_TABLES, Table.OPEN_RECORDS):
            verify_structure(source, TABLE_LAYOUTS[table][0])
        copy_table(Table.OPEN_RECORDS)
        store_state_checksum(target)
        return
    rows = source.execute("SELECT checksum FROM redo_log")
    target.executemany("UPDATE redo_log SET checksum = ?", rows)
    try:
        copy_table(Table.OPEN_RECORDS, _OPEN_RECORDS_CLAUSES[0])
        verify_state_checksum(target)
    except sqlite3.DatabaseError:
        copy_table(Table.OPEN_RECORDS, _OPEN_RECORDS_CLAUSES[1])
        verify_state_checksum(target)


def _copy_state_without_votes(source: sqlite3.Connection, target: sqlite3.Connection) -> None:
    """Leave the votes, boots and cursors of `target` blank, as they are on an empty disk."""
    rows, copy = (_read_rows(source, Table.OPEN_RECORDS, item) for item in _OPEN_RECORDS_CLAUSES)
    if rows != copy:
        raise sqlite3.DatabaseError(describe_corruption("open_records differs from its copy"))
    _replace_rows(target, Table.OPEN_RECORDS, rows)
    _copy_frame_id(source, target)
    store_state_checksum(target)


def _copy_frame_id(source: sqlite3.Connection, target: sqlite3.Connection) -> None:
    statement = "SELECT frame_id FROM redo_log WHERE typeof(frame_id) = 'integer' AND frame_id >= 0"
    if len(rows := source.execute(statement).fetchall()) != 1:
        raise sqlite3.DatabaseError(describe_corruption("redo_log has no valid frame_id"))
    target.executemany("UPDATE redo_log SET frame_id = ?", rows)


def _read_rows(connection: sqlite3.Connection, table: Table, index_clause: str) -> list[Row]:
    name, _, columns = TABLE_LAYOUTS[table]
    return connection.execute(f"SELECT {columns} FROM {name} {index_clause}").fetchall()


def _replace_rows(connection: sqlite3.Connection, table: Table, rows: Iterable[Row]) -> None:
    name, _, columns = TABLE_LAYOUTS[table]
    placeholders = ",".join("?" * len(columns.split(",")))
    connection.execute(f"DELETE FROM {name}")
    connection.executemany(
        f"INSERT OR REPLACE INTO {name} ({columns}) VALUES ({placeholders})", rows
    )
