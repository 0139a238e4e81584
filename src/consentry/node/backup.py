"""Copies the directory of a stopped node, as a backup or from one."""

import asyncio
import shutil
import sys
import time
from contextlib import closing, nullcontext, suppress
from pathlib import Path

from consentry.ledger.archive.files import DIRECTORY_NAME as ARCHIVE_DIRECTORY_NAME
from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.database import open_database
from consentry.ledger.messages import ListTopic
from consentry.ledger.store import Store
from consentry.model.errors import InvalidRequestError
from consentry.model.files import sync_tree
from consentry.model.storage import Blob
from consentry.node.config import (
    ABANDONED_DIRECTORY_NAME,
    BLOB_DIRECTORY_NAME,
    CONFIG_FILE_NAME,
    ENGINE_DIRECTORY_NAME,
    LEDGER_FILE_NAME,
    LOCK_FILE_NAME,
    load_config,
)
from consentry.node.locking import lock_directory
from consentry.node.provisioning import create_empty_directory
from consentry.tables.blob_files import compute_checksums
from consentry.tables.records import (
    BLOB_GROUP,
    BLOB_PREFIX,
    CATALOG_PREFIX,
    CATALOG_TOPIC,
    LOST_BLOB_PREFIX,
    PART_GROUP,
    PART_PREFIX,
    SNAPSHOT_PREFIX,
    CatalogVersion,
    LiveBlob,
    Snapshot,
    decode_value,
)


def copy_node_directory(source: Path, destination: Path) -> list[Path]:
    """Copy everything durable, and mark the copy of the ledger as possibly out of date.

    A node that starts from the copy catches up from its peers. If most nodes start from copies,
    later revocations may be lost, so they wait for an operator, and the member is then on hold.

    Returns the relative paths of the files that the ledger lists, and that are missing or corrupt.
    """
    config = load_config(source)
    if destination.resolve().is_relative_to(config.directory):
        raise InvalidRequestError(f"{destination} is inside {source}")
    has_run = (source / LOCK_FILE_NAME).exists()  # A backup has no lock file.
    with lock_directory(source, is_shared=True) if has_run else nullcontext():
        create_empty_directory(destination)
        excluded = shutil.ignore_patterns(
            ABANDONED_DIRECTORY_NAME, CONFIG_FILE_NAME, ENGINE_DIRECTORY_NAME, LOCK_FILE_NAME
        )
        shutil.copytree(source, destination, ignore=excluded, dirs_exist_ok=True)
    destination.chmod(0o700)
    sync_tree(destination)  # Linux reports a failed write to one sync only.
    node_count = len(config.api_urls)
    with closing(open_database(destination / LEDGER_FILE_NAME, node_count)) as database:
        database.set_initialized(False)
    missing_paths = asyncio.run(_list_missing_files(destination, node_count))
    sync_tree(destination)
    # Last, so that an interrupted copy is not a node directory.
    shutil.copy(source / CONFIG_FILE_NAME, destination)
    sync_tree(destination)
    return missing_paths


async def _list_missing_files(directory: Path, node_count: int) -> list[Path]:
    store = Store(open_database(directory / LEDGER_FILE_NAME, node_count))
    try:
        blob_ids = _list_missing_blobs(store, directory / BLOB_DIRECTORY_NAME)
        has_current_tables = _has_table_records(store)
        for digest in store.archive.list_digests():
            with suppress(ArchiveFileError):
                store.archive.read_verified_file(digest)
        paths = [Path(BLOB_DIRECTORY_NAME, blob_id) for blob_id in blob_ids]
        paths += [Path(ARCHIVE_DIRECTORY_NAME, name) for name in store.archive.unreadable_digests]
        if store.commits.error is not None or not has_current_tables:
            paths.append(Path(LEDGER_FILE_NAME))
        return sorted(paths)
    finally:
        await store.commits.close()


def _has_table_records(store: Store) -> bool:
    """A replica that has missed some writes may hold later ones that refer to them."""
    if (last := store.get_last_record(CATALOG_PREFIX)) is None:
        return True
    entries = store.index.find_open_entries(BLOB_GROUP, PART_GROUP)
    open_keys = {entry.key for entry in entries}
    for snapshot_id in decode_value(last, CatalogVersion).snapshot_ids.values():
        record = store.get_record(SNAPSHOT_PREFIX + snapshot_id)
        if record is None or not open_keys.issuperset(
            prefix + part.blob.blob_id
            for part in decode_value(record, Snapshot).parts
            for prefix in (BLOB_PREFIX, PART_PREFIX)
        ):
            return False
    return True


def _list_missing_blobs(store: Store, directory: Path) -> set[str]:
    """An interrupted upload or job can leave a record without any file, which does not count."""
    result_ids, part_ids = set(), set()
    for entry in store.index.find_open_entries(BLOB_GROUP):
        live = decode_value(store.index.load_record(entry), LiveBlob)
        blob_id = live.blob.blob_id
        if _has_intact_file(directory, live.blob):
            continue
        if live.expires_at is None:
            part_ids.add(blob_id)
        elif live.expires_at > time.time() and not store.get_record(LOST_BLOB_PREFIX + blob_id):
            result_ids.add(blob_id)
    return result_ids | (part_ids - _exclude_loaded_parts(store, part_ids))


def _has_intact_file(directory: Path, blob: Blob) -> bool:
    path = directory / blob.blob_id
    return path.exists() and compute_checksums(path)[0] == blob.checksum


def _exclude_loaded_parts(store: Store, part_ids: set[str]) -> set[str]:
    """Return those `part_ids` that no version of any table has."""
    unused_ids, snapshot_ids = set(part_ids), set[str]()
    query = ListTopic({}, CATALOG_TOPIC, None, "", None, sys.maxsize, is_descending=True)
    for entry in store.index.find_topic_rows(query):
        if not unused_ids:
            break
        version = decode_value(store.index.load_record(entry), CatalogVersion)
        new_ids = set(version.snapshot_ids.values()) - snapshot_ids
        snapshot_ids |= new_ids
        for record in store.get_records([SNAPSHOT_PREFIX + item for item in new_ids]):
            unused_ids -= {part.blob.blob_id for part in decode_value(record, Snapshot).parts}
    return unused_ids
