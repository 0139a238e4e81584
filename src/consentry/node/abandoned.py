"""Keeps the files of a ledger replica that the node has replaced, and applies purges to them."""

import shutil
import tempfile
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from consentry.engine.interface import Engine
from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.interface import Ledger, Record
from consentry.model.errors import UnavailableError
from consentry.model.files import sync_paths, sync_tree, write_file
from consentry.model.records import get_sequence_key
from consentry.model.tasks import TaskSet
from consentry.node.config import ABANDONED_DIRECTORY_NAME, BLOB_DIRECTORY_NAME, LEDGER_FILE_NAME
from consentry.tables.records import (
    BLOB_PREFIX,
    CATALOG_PREFIX,
    SNAPSHOT_PREFIX,
    CatalogVersion,
    Snapshot,
    decode_value,
)

# The table parts that the node had at that time. It exists until `move_unknown_blobs` has run.
_BLOB_LIST_NAME = "blobs.txt"
# The snapshot ids of the purges that the abandoned ledger had, or that were applied since.
_PURGE_LIST_NAME = "purges.txt"
_PURGE_INTERVAL_SECONDS = 1.0
_COLUMN_TASK = "consentry.tables.parquet_tasks:read_column_names"
_PARQUET_MAGIC = b"PAR1"


def abandon_ledger(directory: Path, purge_ids: Iterable[str]) -> Path:
    """Move the closed ledger of the node in `directory` to a new directory, and return that."""
    parent = directory / ABANDONED_DIRECTORY_NAME
    parent.mkdir(exist_ok=True)
    prefix = time.strftime("%Y%m%dT%H%M%SZ-", time.gmtime())
    destination = Path(tempfile.mkdtemp(prefix=prefix, dir=parent))
    paths = (directory / BLOB_DIRECTORY_NAME).iterdir()
    blob_ids = [path.name for path in paths if _is_table_part(path)]
    write_file(destination / _BLOB_LIST_NAME, "\n".join(blob_ids).encode())
    write_file(destination / _PURGE_LIST_NAME, "\n".join(purge_ids).encode())
    sync_tree(parent)
    # The database moves first. Without it, the next start ignores any log that remains.
    for path in sorted(directory.glob(f"{LEDGER_FILE_NAME}*")):
        path.rename(destination / path.name)
        sync_paths([destination, directory])
    return destination


def move_unknown_blobs(directory: Path, ledger: Ledger) -> None:
    """Move each blob that `ledger` has never listed to its abandoned ledger, before any sweep."""
    for list_path in (directory / ABANDONED_DIRECTORY_NAME).glob(f"*/{_BLOB_LIST_NAME}"):
        destination = list_path.with_name(BLOB_DIRECTORY_NAME)
        destination.mkdir(exist_ok=True)
        for blob_id in list_path.read_text().split():
            path = directory / BLOB_DIRECTORY_NAME / blob_id
            if path.exists() and not _is_listed(ledger, blob_id):
                shutil.move(path, destination / blob_id)
        sync_paths([destination])
        list_path.unlink()


def list_purge_ids(ledger: Ledger) -> tuple[list[str], bool]:
    """Return the snapshot ids of the local replica's purges, and whether it could list all."""
    purge_ids: list[str] = []
    with suppress(UnavailableError):
        record = ledger.get_last_local(CATALOG_PREFIX)
        while record is not None:
            if not (purges := decode_value(record, CatalogVersion).purges):
                return purge_ids, True
            purge_ids += [purge.snapshot_id for purge in purges]
            key = get_sequence_key(CATALOG_PREFIX, purges[0].catalog_version - 1)
            record = ledger.get_local(key)
    return purge_ids, False


class AbandonedPartPurger:
    """Deletes the abandoned table parts that may have rows of a purged table."""

    def __init__(self, directory: Path, ledger: Ledger, engine: Engine) -> None:
        self._parent = directory / ABANDONED_DIRECTORY_NAME
        self._ledger = ledger
        self._engine = engine
        self._tasks = TaskSet()
        self._applied_version: Record | None = None  # All purges up to this catalog record

    def start(self) -> None:
        if self._parent.exists():
            self._tasks.start_periodic(_PURGE_INTERVAL_SECONDS, self.apply_purges)

    async def stop(self) -> None:
        await self._tasks.stop()

    async def apply_purges(self) -> None:
        version = self._ledger.get_last_local(CATALOG_PREFIX)
        if version == self._applied_version:
            return
        purge_ids, is_complete = list_purge_ids(self._ledger)
        for list_path in sorted(self._parent.glob(f"*/{_PURGE_LIST_NAME}")):
            applied_ids = set(list_path.read_text().split())
            column_sets: list[frozenset[str]] = []
            for purge_id in set(purge_ids) - applied_ids:
                if (record := self._ledger.get_local(SNAPSHOT_PREFIX + purge_id)) is None:
                    is_complete = False
                elif purge := decode_value(record, Snapshot).purge:
                    column_sets += purge.column_sets
                    applied_ids.add(purge_id)
            if column_sets:
                await self._delete_parts(list_path.with_name(BLOB_DIRECTORY_NAME), column_sets)
                write_file(list_path, "\n".join(sorted(applied_ids)).encode())
        if is_complete:
            self._applied_version = version

    async def _delete_parts(self, directory: Path, column_sets: list[frozenset[str]]) -> None:
        for path in sorted(directory.glob("*")):
            names = await self._engine.run_task(_COLUMN_TASK, (str(path),), frozenset[str])
            # Either history may have added columns to the table.
            if any(names <= item or item <= names for item in column_sets):
                path.unlink(missing_ok=True)
                sync_paths([directory])


def _is_table_part(path: Path) -> bool:
    """A result must stay where the sweep deletes it, since it holds other members' data."""
    with suppress(OSError), path.open("rb") as file:
        return not path.suffix and file.read(len(_PARQUET_MAGIC)) == _PARQUET_MAGIC
    return False


def _is_listed(ledger: Ledger, blob_id: str) -> bool:
    try:
        return ledger.get_local(BLOB_PREFIX + blob_id) is not None
    except ArchiveFileError:
        return True  # An index of the archive has the key.
