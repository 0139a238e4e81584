"""Rebuilds a corrupt SQLite database from its intact rows.

`REINDEX` would not do, because it must traverse the corrupt pages to free them.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from consentry.ledger.readable_rows import iter_all_rows, iter_intact_rows, read_until_error
from consentry.ledger.storage.checksums import (
    describe_corruption,
    has_column_checksums,
    is_intact_row,
    store_state_checksum,
    verify_state_checksum,
    verify_structure,
)
from consentry.ledger.storage.locators import compute_locator
from consentry.ledger.storage.redo_log import RedoLog, list_first_frame_ids
from consentry.ledger.storage.schema import (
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
            _copy_records(iter_all_rows(connection), target)
    except sqlite3.DatabaseError:
        return False
    return True


def salvage_records(
    connection: sqlite3.Connection, node_count: int, temporary_path: Path, log_paths: list[Path]
) -> None:
    """Rebuild the database. It may lose records and votes, so it must count as restored.

    Raises `sqlite3.DatabaseError` if the schema or the list of open records is unreadable.
    """
    with _replace_database(connection, node_count, temporary_path) as target:
        target.execute("SAVEPOINT blank_state")
        try:
            _copy_state(connection, target)
        except sqlite3.DatabaseError:
            target.execute("ROLLBACK TO blank_state")
            _copy_state_without_votes(connection, target, log_paths)
        _copy_records(iter_intact_rows(connection, Path(f"{temporary_path}-source")), target)


def _has_all_records(connection: sqlite3.Connection) -> bool:
    """Return whether each row is intact, and all indexes but one confirm that none is missing."""
    sequences = set()
    for row in iter_all_rows(connection):
        if not is_intact_row(row) or row[0] in sequences:
            return False
        sequences.add(row[0])
    names = {name for (name,) in connection.execute("SELECT name FROM sqlite_schema")}
    corrupt_count, listed_sequences = 0, set[object]()
    for name, (columns, condition) in _INDEX_CONTENTS.items():
        statement = f"SELECT {columns} FROM records {{}} WHERE {condition}"
        expected = set(connection.execute(statement.format("NOT INDEXED")))
        for index_name in ({name} - {"records"}) | ({INDEX_COPY_PREFIX + name} & names):
            entries = read_until_error(connection, statement.format(f"INDEXED BY {index_name}"))
            listed_sequences.update(entry[0] for entry in entries)
            corrupt_count += len(entries) != len(expected) or set(entries) != expected
    for clause in _OPEN_RECORDS_CLAUSES:
        entries = read_until_error(connection, f"SELECT sequence FROM open_records {clause}")
        listed_sequences.update(entry[0] for entry in entries)
    if not listed_sequences <= sequences:
        return False  # Such an entry may be the only evidence of a lost row.
    # Without checksums, a defect that no index accounts for may be in `subject`.
    return corrupt_count == 1 or (corrupt_count == 0 and has_column_checksums(connection))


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


def _copy_records(rows: Iterable[Row], target: sqlite3.Connection) -> None:
    _replace_rows(target, Table.RECORDS, ((*row, compute_locator(row[1])) for row in rows))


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


def _copy_state_without_votes(
    source: sqlite3.Connection, target: sqlite3.Connection, log_paths: list[Path]
) -> None:
    """Leave the votes, boots and cursors of `target` blank, as they are on an empty disk."""
    copies = []
    for index_clause in _OPEN_RECORDS_CLAUSES:
        with suppress(sqlite3.OperationalError):  # Before schema version 5, there is one copy.
            copies.append(_read_rows(source, Table.OPEN_RECORDS, index_clause))
    if not copies or copies[0] != copies[-1]:
        raise sqlite3.DatabaseError(describe_corruption("open_records differs from its copy"))
    _replace_rows(target, Table.OPEN_RECORDS, copies[0])
    try:
        _copy_frame_id(source, target)
    except sqlite3.DatabaseError:
        _recover_frame_id(target, [path.read_bytes() for path in log_paths])
    store_state_checksum(target)


def _recover_frame_id(target: sqlite3.Connection, log_files: list[bytes]) -> None:
    """Start the replay at the earliest frame that leads to the latest. A replay is idempotent."""
    for frame_id in list_first_frame_ids(log_files):
        target.execute("UPDATE redo_log SET frame_id = ?", (frame_id,))
        log = RedoLog(target, log_files)
        if not any(map(log.has_later_frame, log_files)):
            return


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
