"""Rebuilds a backup's corrupt SQLite database from its intact rows.

`REINDEX` would not do, because it must traverse the corrupt pages to free them.
"""

import sqlite3
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from consentry.ledger.checksums import HEADER_COLUMNS, is_intact_row, verify_state_checksum
from consentry.ledger.locators import compute_locator
from consentry.ledger.schema import (
    INDEX_COPY_PREFIX,
    OPEN_RECORDS_INDEX,
    TABLE_LAYOUTS,
    Row,
    Table,
    prepare_schema,
)


def rebuild_database(connection: sqlite3.Connection, node_count: int, temporary_path: Path) -> None:
    """Overwrite the database of `connection`. It may lose records, so it must count as restored.

    Raises `sqlite3.DatabaseError` if a table is unreadable, or the state fails its checksum.
    """
    try:
        with closing(sqlite3.connect(temporary_path, isolation_level=None)) as target:
            prepare_schema(target, node_count, 0)
            with target:
                target.execute("BEGIN")
                _copy_state(connection, target)
                rows = connection.execute(f"SELECT {HEADER_COLUMNS}, value FROM records")
                intact_rows = (
                    (*row, compute_locator(row[1])) for row in rows if is_intact_row(row)
                )
                _replace_rows(target, Table.RECORDS, intact_rows)
            target.backup(connection)
    finally:
        temporary_path.unlink(missing_ok=True)


def _copy_state(source: sqlite3.Connection, target: sqlite3.Connection) -> None:
    def copy_table(table: Table, index_clause: str) -> None:
        name, _, columns = TABLE_LAYOUTS[table]
        _replace_rows(target, table, source.execute(f"SELECT {columns} FROM {name} {index_clause}"))

    rows = source.execute("SELECT frame_id, checksum FROM redo_log")
    target.executemany("UPDATE redo_log SET frame_id = ?, checksum = ?", rows)
    for table in (Table.REPLICA, Table.REGISTERS, Table.BOOTS, Table.CURSORS):
        copy_table(table, "NOT INDEXED")
    try:
        copy_table(Table.OPEN_RECORDS, f"INDEXED BY {OPEN_RECORDS_INDEX}")
        verify_state_checksum(target)
    except sqlite3.DatabaseError:
        copy_table(Table.OPEN_RECORDS, f"INDEXED BY {INDEX_COPY_PREFIX}{OPEN_RECORDS_INDEX}")
        verify_state_checksum(target)


def _replace_rows(connection: sqlite3.Connection, table: Table, rows: Iterable[Row]) -> None:
    name, _, columns = TABLE_LAYOUTS[table]
    placeholders = ",".join("?" * len(columns.split(",")))
    connection.execute(f"DELETE FROM {name}")
    connection.executemany(
        f"INSERT OR REPLACE INTO {name} ({columns}) VALUES ({placeholders})", rows
    )
