"""Keeps the files of a ledger replica that the node has replaced, and applies purges to them."""

import asyncio
import logging
import shutil
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.interface import CATALOG_PREFIX, Ledger, Record
from consentry.ledger.storage.database import redact_database
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.files import sync_paths, sync_tree, write_file
from consentry.node.config import ABANDONED_DIRECTORY_NAME, BLOB_DIRECTORY_NAME, LEDGER_FILE_NAME
from consentry.runtime.tasks import TaskSet
from consentry.tables.manifests import decode_manifest
from consentry.tables.records import (
    BLOB_PREFIX,
    PART_GROUP,
    SNAPSHOT_PREFIX,
    CatalogVersion,
    Snapshot,
    Upload,
    ValueT,
    decode_value,
)
from consentry.wire.records import get_sequence_key

# The table parts that the node had at that time. It exists until `move_unknown_blobs` has run.
_BLOB_LIST_NAME = "blobs.txt"
_TABLES_FILE_NAME = "tables.json"  # An `AbandonedTables`
_PURGE_LIST_NAME = "purges.txt"  # Its earlier form, with only the `purge_ids`
_PURGE_INTERVAL_SECONDS = 1.0
_PARQUET_MAGIC = b"PAR1"

_logger = logging.getLogger(__name__)


class AbandonedTable(msgspec.Struct):
    blob_ids: set[str] = set()


class AbandonedTables(msgspec.Struct):
    """What the snapshots of an abandoned ledger contain."""

    purge_ids: set[str]  # The snapshot ids of its purges, and of those that were applied since
    tables: dict[str, AbandonedTable]  # By name, until a purge of that table is applied


def describe_tables(ledger: Ledger) -> AbandonedTables:
    """Read what the local replica has, skipping corrupt records."""
    last_number = 0
    with suppress(UnavailableError):
        if (record := ledger.get_last_local(CATALOG_PREFIX)) is not None:
            last_number = decode_value(record, CatalogVersion).number
    names: dict[str, str] = {}  # By snapshot id
    for number in range(1, last_number + 1):
        if version := _find_value(ledger, get_sequence_key(CATALOG_PREFIX, number), CatalogVersion):
            names |= {snapshot_id: name for name, snapshot_id in version.snapshot_ids.items()}
    tables: dict[str, AbandonedTable] = {}
    for snapshot_id, name in names.items():
        with suppress(UnavailableError):
            if record := ledger.get_local(SNAPSHOT_PREFIX + snapshot_id):
                manifest = decode_manifest(record)
                items = (manifest,) if isinstance(manifest, Snapshot) else manifest.appends
                table = tables.setdefault(name, AbandonedTable())
                table.blob_ids.update(part.blob.blob_id for item in items for part in item.parts)
    with suppress(UnavailableError):
        for record in ledger.list_open_local(PART_GROUP):
            if (upload := decode_value(record, Upload)).table is not None:
                table = tables.setdefault(upload.table, AbandonedTable())
                table.blob_ids.add(upload.part.blob.blob_id)
    return AbandonedTables(set(list_purge_ids(ledger)[0]), tables)


def abandon_ledger(directory: Path, tables: AbandonedTables) -> Path:
    """Move the closed ledger of the node in `directory` to a new directory, and return that."""
    parent = directory / ABANDONED_DIRECTORY_NAME
    parent.mkdir(exist_ok=True)
    prefix = time.strftime("%Y%m%dT%H%M%SZ-", time.gmtime())
    destination = Path(tempfile.mkdtemp(prefix=prefix, dir=parent))
    paths = (directory / BLOB_DIRECTORY_NAME).iterdir()
    blob_ids = [path.name for path in paths if _is_table_part(path)]
    write_file(destination / _BLOB_LIST_NAME, "\n".join(blob_ids).encode())
    write_file(destination / _TABLES_FILE_NAME, msgspec.json.encode(tables))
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

    def __init__(self, directory: Path, ledger: Ledger) -> None:
        self._parent = directory / ABANDONED_DIRECTORY_NAME
        self._ledger = ledger
        self._tasks = TaskSet()
        self._applied_version: Record | None = None  # All purges up to this catalog record

    def start(self) -> None:
        if self._parent.exists():
            self._tasks.start_periodic(_PURGE_INTERVAL_SECONDS, self.apply_purges)
            self._tasks.start(self._redact_ledgers())

    async def stop(self) -> None:
        await self._tasks.stop()

    async def _redact_ledgers(self) -> None:
        for path in sorted(self._parent.glob(f"*/{LEDGER_FILE_NAME}")):
            try:
                await asyncio.to_thread(redact_database, path)
            except ConsentryError as error:
                _logger.warning("%s may keep values of purged rows: %s", path, error)

    async def apply_purges(self) -> None:
        version = self._ledger.get_last_local(CATALOG_PREFIX)
        if version == self._applied_version:
            return
        purge_ids, is_complete = list_purge_ids(self._ledger)
        for path in self._parent.glob(f"*/{_PURGE_LIST_NAME}"):
            state = AbandonedTables(set(path.read_text().split()), {})
            write_file(path.with_name(_TABLES_FILE_NAME), msgspec.json.encode(state))
            path.unlink()
        for path in sorted(self._parent.glob(f"*/{_TABLES_FILE_NAME}")):
            state = msgspec.json.decode(path.read_bytes(), type=AbandonedTables)
            for purge_id in sorted(set(purge_ids) - state.purge_ids):
                if snapshot := _find_value(self._ledger, SNAPSHOT_PREFIX + purge_id, Snapshot):
                    await _delete_parts(
                        path.with_name(BLOB_DIRECTORY_NAME), state, snapshot.table.name
                    )
                    state.purge_ids.add(purge_id)
                    write_file(path, msgspec.json.encode(state))
                else:
                    is_complete = False
        if is_complete:
            self._applied_version = version


async def _delete_parts(directory: Path, state: AbandonedTables, name: str) -> None:
    """Remove the table `name` from `state`, and delete each part that no other table has."""
    state.tables.pop(name, None)
    for path in sorted(directory.glob("*")):
        if all(path.name not in other.blob_ids for other in state.tables.values()):
            await asyncio.to_thread(path.unlink, missing_ok=True)
            await asyncio.to_thread(sync_paths, [directory])


def _find_value(ledger: Ledger, key: str, value_type: type[ValueT]) -> ValueT | None:
    """Return None if the local replica has no intact record under `key`."""
    with suppress(UnavailableError):
        if (record := ledger.get_local(key)) is not None:
            return decode_value(record, value_type)
    return None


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
