"""Copies the directory of a node, as a backup or from one."""

import asyncio
import os
import shutil
import sqlite3
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from pathlib import Path

from consentry.ledger.archive.files import DIRECTORY_NAME as ARCHIVE_DIRECTORY_NAME
from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.interface import CATALOG_PREFIX, CLOSED_PREFIX, Record
from consentry.ledger.replication.history import History
from consentry.ledger.storage.database import copy_running_database, open_database
from consentry.ledger.storage.store import Store
from consentry.model.errors import ConflictError, InvalidRequestError, UnavailableError
from consentry.model.files import sync_tree
from consentry.model.part_files import INDEX_DIRECTORY_SUFFIX
from consentry.node.config import (
    ABANDONED_DIRECTORY_NAME,
    BLOB_DIRECTORY_NAME,
    CONFIG_FILE_NAME,
    ENGINE_DIRECTORY_NAME,
    LEDGER_FILE_NAME,
    LOCK_FILE_NAME,
    NodeConfig,
    load_config,
)
from consentry.node.credential_checks import list_corrupt_credentials
from consentry.node.locking import lock_directory
from consentry.node.provisioning import create_empty_directory
from consentry.tables.blob_files import compute_checksums
from consentry.tables.manifests import Manifest, decode_manifest, resolve_snapshot
from consentry.tables.records import (
    BLOB_GROUP,
    BLOB_PREFIX,
    LOST_BLOB_PREFIX,
    PART_GROUP,
    PART_PREFIX,
    SNAPSHOT_PREFIX,
    CatalogVersion,
    LiveBlob,
    decode_value,
)

# A running node stores the record of a blob before it has copied the file from a peer.
_BLOB_TIMEOUT_SECONDS = 10.0
_POLL_SECONDS = 0.5
# It also receives the records of a table change in any order.
_LEDGER_COPY_COUNT_MAX = 20


def copy_node_directory(source: Path, destination: Path) -> list[str]:
    """Copy everything durable, and mark the copy of the ledger as possibly out of date.

    A node that starts from the copy catches up from its peers. If most nodes start from copies,
    later revocations may be lost, so they wait for an operator, and the member is then on hold.

    Returns the relative paths of the missing or corrupt files: keys, certificates, and those that
    the ledger lists. The ledger's path is followed by any table that it lacks records of.
    """
    config = load_config(source)
    if destination.resolve().is_relative_to(config.directory):
        raise InvalidRequestError(f"{destination} is inside {source}")
    create_empty_directory(destination)
    try:
        has_all_frames = _copy_files(source, destination, len(config.api_urls))
        destination.chmod(0o700)
        sync_tree(destination)  # Linux reports a failed write to one sync only.
        missing_paths = _mark_and_verify_copy(destination, config)
        if not has_all_frames:
            missing_paths.add(LEDGER_FILE_NAME)
    except sqlite3.Error as error:
        path = destination / LEDGER_FILE_NAME
        raise UnavailableError(f"cannot copy the ledger to {path}: {error}") from error
    sync_tree(destination)
    # Last, so that an interrupted copy is not a node directory.
    shutil.copy(source / CONFIG_FILE_NAME, destination)
    sync_tree(destination)
    return sorted(missing_paths)


def _copy_files(source: Path, destination: Path, node_count: int) -> bool:
    """Return whether the whole redo log was copied."""
    excluded = [ABANDONED_DIRECTORY_NAME, CONFIG_FILE_NAME, ENGINE_DIRECTORY_NAME, LOCK_FILE_NAME]
    excluded.append(f"*{INDEX_DIRECTORY_SUFFIX}")  # Key indexes, which a node builds again

    def copy_tree() -> None:
        ignore = shutil.ignore_patterns(*excluded)
        shutil.copytree(
            source, destination, ignore=ignore, copy_function=_copy_file, dirs_exist_ok=True
        )

    with ExitStack() as stack:
        try:
            if (source / LOCK_FILE_NAME).exists():  # A backup has no lock file.
                stack.enter_context(lock_directory(source, is_shared=True))
        except ConflictError:
            # The first pass has the files that the node deletes meanwhile, the second the new ones.
            excluded += [f"{LEDGER_FILE_NAME}*", "*.tmp"]
            copy_tree()
            for _ in range(_LEDGER_COPY_COUNT_MAX):
                for path in destination.glob(f"{LEDGER_FILE_NAME}*"):
                    path.unlink()
                has_all_frames = copy_running_database(
                    source / LEDGER_FILE_NAME, destination / LEDGER_FILE_NAME
                )
                copy_tree()
                if has_all_frames and asyncio.run(_complete_copy(source, destination, node_count)):
                    break
                time.sleep(_POLL_SECONDS)
            return has_all_frames
        copy_tree()
    return True


@asynccontextmanager
async def _open_store(directory: Path, node_count: int) -> AsyncIterator[Store]:
    store = Store(open_database(directory / LEDGER_FILE_NAME, node_count))
    try:
        yield store
    finally:
        await store.commits.close()


async def _complete_copy(source: Path, destination: Path, node_count: int) -> bool:
    """Add the blobs that were in transit, and the deletion records of the results that are gone.

    Returns False if the tables need a later copy of the ledger.
    """

    def copy_blobs(blobs: list[LiveBlob]) -> list[LiveBlob]:
        """Return the `blobs` that are still missing."""
        missing_blobs = []
        for live in blobs:
            name = f"{BLOB_DIRECTORY_NAME}/{live.blob.blob_id}"
            if not _has_size(destination / name, live.blob.byte_count):
                _copy_file(source / name, destination / name)
                if not _has_size(destination / name, live.blob.byte_count):
                    (destination / name).unlink(missing_ok=True)  # Copied while it was written
                    missing_blobs.append(live)
        return missing_blobs

    with suppress(UnavailableError):  # The verification reports a corrupt ledger.
        async with _open_store(destination, node_count) as store:
            part_ids, incomplete_tables = _list_current_parts(store)
            if incomplete_tables:
                return False
            blobs = copy_blobs(list(_iter_required_blobs(store, part_ids)))
            for timeout_seconds in (0.0, _BLOB_TIMEOUT_SECONDS):
                deadline = time.monotonic() + timeout_seconds
                while blobs and time.monotonic() < deadline:
                    await asyncio.sleep(_POLL_SECONDS)
                    blobs = copy_blobs(blobs)
                if not blobs:
                    break
                deletions = await _read_deletions(source, destination, node_count, blobs)
                if any(live.expires_at is None for live in deletions):
                    return False
                store.store_records(list(deletions.values()))
                blobs = [live for live in blobs if live not in deletions]
    return True


async def _read_deletions(
    source: Path, destination: Path, node_count: int, blobs: list[LiveBlob]
) -> dict[LiveBlob, Record]:
    """Return the deletion records that the running node has of `blobs`."""
    with tempfile.TemporaryDirectory(".tmp", dir=destination) as directory:
        copy_running_database(source / LEDGER_FILE_NAME, Path(directory, LEDGER_FILE_NAME))
        async with _open_store(Path(directory), node_count) as store:
            deletions = {}
            for live in blobs:
                with suppress(ArchiveFileError):  # This copy has no archive, nor needs one.
                    if record := store.get_record(CLOSED_PREFIX + BLOB_PREFIX + live.blob.blob_id):
                        deletions[live] = record
            return deletions


def _copy_file(source: str | Path, destination: str | Path) -> None:
    """Copy `source`, unless it has been deleted, or `destination` has its size and time."""
    with suppress(FileNotFoundError):
        if not (os.path.exists(destination) and _get_version(source) == _get_version(destination)):
            status = os.stat(source)  # Before the copy, so that a concurrent write changes it
            shutil.copy(source, destination)
            os.utime(destination, ns=(status.st_atime_ns, status.st_mtime_ns))


def _has_size(path: Path, byte_count: int) -> bool:
    return path.exists() and path.stat().st_size == byte_count


def _get_version(path: str | Path) -> tuple[int, int]:
    status = os.stat(path)
    return status.st_size, status.st_mtime_ns


def _mark_and_verify_copy(directory: Path, config: NodeConfig) -> set[str]:
    path, node_count = directory / LEDGER_FILE_NAME, len(config.api_urls)
    with closing(open_database(path, node_count, rebuilds_if_corrupt=True)) as database:
        was_initialized = database.set_initialized(False)
        if database.corruption is not None:
            database.delete_corrupt_records()
    missing_paths = asyncio.run(list_missing_files(directory, config, was_initialized))
    # A node, unlike a backup, has a lock file. It is uninitialized from the loss of a frame, a
    # restore or its replacement until the end of its recovery.
    is_recovering = not was_initialized and (config.directory / LOCK_FILE_NAME).exists()
    if database.corruption is not None or is_recovering:
        missing_paths.add(LEDGER_FILE_NAME)
    return missing_paths


async def list_missing_files(
    directory: Path,
    config: NodeConfig,
    was_initialized: bool = True,
    *,
    is_current_only: bool = False,
) -> set[str]:
    """With `is_current_only`, the only required blobs are the parts of the current tables."""
    node_count = len(config.api_urls)
    async with _open_store(directory, node_count) as store:
        for digest in store.archive.list_digests():
            with suppress(ArchiveFileError):
                store.archive.read_verified_file(digest)
        paths = {f"{ARCHIVE_DIRECTORY_NAME}/{name}" for name in store.archive.unreadable_digests}
        if not (was_initialized or History(store, "", node_count).get_state().is_complete):
            paths.add(LEDGER_FILE_NAME)  # A replacement that has not finished its recovery
        part_ids, incomplete_tables = _list_current_parts(store)
        for name in incomplete_tables:
            paths.add(f"{LEDGER_FILE_NAME} (table {name}: replace or drop it if this persists)")
        intact_paths = []
        for blob in (live.blob for live in _iter_required_blobs(store, part_ids)):
            if is_current_only and blob.blob_id not in part_ids:
                continue
            name = f"{BLOB_DIRECTORY_NAME}/{blob.blob_id}"
            path = directory / name
            if not path.exists() or compute_checksums(path)[0] != blob.checksum:
                paths.add(name)
            else:
                intact_paths.append(path)
        return paths | list_corrupt_credentials(directory, config.member, intact_paths)


def _list_current_parts(store: Store) -> tuple[set[str], list[str]]:
    """Also return the current tables that lack a record, as after a missed write."""

    def find_manifest(snapshot_id: str) -> Manifest | None:
        with suppress(ArchiveFileError):
            if record := store.get_record(SNAPSHOT_PREFIX + snapshot_id):
                return decode_manifest(record)
        return None

    last = store.get_last_record(CATALOG_PREFIX)
    open_keys = {entry.key for entry in store.index.find_open_entries(BLOB_GROUP, PART_GROUP)}
    part_ids, incomplete_tables = set(), []
    for name, snapshot_id in (
        decode_value(last, CatalogVersion).snapshot_ids.items() if last else ()
    ):
        snapshot = resolve_snapshot(snapshot_id, find_manifest)
        parts = snapshot.parts if snapshot else ()
        part_ids |= {part.blob.blob_id for part in parts}
        keys = {
            prefix + part.blob.blob_id for part in parts for prefix in (BLOB_PREFIX, PART_PREFIX)
        }
        if snapshot is None or not keys <= open_keys:
            incomplete_tables.append(name)
    return part_ids, incomplete_tables


def _iter_required_blobs(store: Store, current_part_ids: set[str]) -> Iterator[LiveBlob]:
    """A blob that no node has counts only while a current table needs it."""
    for entry in store.index.find_open_entries(BLOB_GROUP):
        live = decode_value(store.index.load_record(entry), LiveBlob)
        is_expired = live.expires_at is not None and live.expires_at <= time.time()
        is_lost = store.get_record(LOST_BLOB_PREFIX + live.blob.blob_id) is not None
        if live.blob.blob_id in current_part_ids or not (is_expired or is_lost):
            yield live
