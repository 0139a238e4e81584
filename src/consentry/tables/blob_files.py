"""Blocking file operations on one node's blob directory. The blob store runs them in threads."""

import errno
import os
import re
import secrets
import shutil
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from consentry.model.errors import InvalidRequestError
from consentry.model.part_files import BLOCK_BYTES, INDEX_DIRECTORY_SUFFIX, compute_block_checksum
from consentry.wire.storage import Blob

_BLOB_ID_PATTERN = re.compile(r"[0-9a-f]{32}")
# A file's modification time is this from the start of its first sync until that has succeeded,
# and then 0. A sync takes 50 times as long as hashing a small file, so none is repeated.
_SYNC_STARTED_NS = 2_000_000_000


class Fingerprint(NamedTuple):
    """One version of a file. A write changes it, and a media error does not."""

    inode: int
    byte_count: int
    modified_at_ns: int
    changed_at_ns: int


class VerifiedCopy(NamedTuple):
    fingerprint: Fingerprint
    block_checksums: bytes


class BlobDirectory:
    def __init__(self, path: Path) -> None:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.path = path
        self._has_synced_entries = False  # Those of earlier boots
        self._unsynced_ids: set[str] = set()  # Of the files whose entry may not be synced

    def get_path(self, blob_id: str) -> Path:
        if not _BLOB_ID_PATTERN.fullmatch(blob_id):
            raise InvalidRequestError(f"blob_id={blob_id!r} is not 32 hexadecimal digits")
        return self.path / blob_id

    def get_fingerprint(self, blob_id: str) -> Fingerprint | None:
        """Return None if the file is missing. This reads only the inode."""
        try:
            return _read_fingerprint(self.get_path(blob_id))
        except FileNotFoundError:
            return None

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.path).free

    def list_missing(self, blobs: list[Blob]) -> list[Blob]:
        """Return those `blobs` that have no file of their size."""
        return [
            blob
            for blob in blobs
            if not (file := self.get_fingerprint(blob.blob_id))
            or file.byte_count != blob.byte_count
        ]

    def describe(self, blob_id: str) -> Blob:
        path = self.get_path(blob_id)
        return Blob(blob_id, path.stat().st_size, compute_checksums(path)[0])

    def verify(self, blob: Blob) -> VerifiedCopy | None:
        """Hash the file, and sync it unless it is synced. Return None if missing or corrupt."""
        path = self.get_path(blob.blob_id)
        try:
            fingerprint = _read_fingerprint(path)
            if fingerprint.modified_at_ns == _SYNC_STARTED_NS:
                return self._rewrite(blob)
            if fingerprint.modified_at_ns:
                self._unsynced_ids.add(blob.blob_id)
                _sync_file(path)
                fingerprint = _read_fingerprint(path)
        except FileNotFoundError:
            return None
        try:
            checksum, block_checksums = compute_checksums(path)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EIO):
                raise
            return None
        if checksum != blob.checksum:
            return None
        if blob.blob_id in self._unsynced_ids or not self._has_synced_entries:
            self._sync_entry(blob.blob_id)
        return VerifiedCopy(fingerprint, block_checksums)

    def read_range(self, blob_id: str, offset: int, byte_count: int) -> bytes:
        with self.get_path(blob_id).open("rb") as file:
            file.seek(offset)
            return file.read(byte_count)

    def create_temporary_path(self) -> Path:
        return self.path / f"{secrets.token_hex(16)}.tmp"

    def install(self, blob: Blob, temporary_path: Path) -> VerifiedCopy | None:
        """Durably store `temporary_path` as the blob. Return None if its checksum is wrong."""
        checksum, block_checksums = compute_checksums(temporary_path)
        if checksum != blob.checksum:
            return None
        _sync_file(temporary_path)
        self._unsynced_ids.add(blob.blob_id)
        path = temporary_path.replace(self.get_path(blob.blob_id))
        self._sync_entry(blob.blob_id)
        return VerifiedCopy(_read_fingerprint(path), block_checksums)

    def write(self, blob: Blob, data: bytes) -> VerifiedCopy | None:
        """Durably store `data` as `blob`. Return None if its checksum is wrong."""
        temporary_path = self.create_temporary_path()
        try:
            append_bytes(temporary_path, data)
            return self.install(blob, temporary_path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _rewrite(self, blob: Blob) -> VerifiedCopy | None:
        """Replace the file by a copy: a second sync would skip the pages of a failed one."""
        temporary_path = self.create_temporary_path()
        try:
            temporary_path.touch(0o600)
            with (
                self.get_path(blob.blob_id).open("rb") as source,
                temporary_path.open("wb") as file,
            ):
                shutil.copyfileobj(source, file)
            return self.install(blob, temporary_path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def list_change_times(self) -> dict[str, float]:
        """Return the name and last change time of every file, by the uncorrected local clock."""
        change_times = {}
        with os.scandir(self.path) as entries:
            for entry in entries:
                try:
                    if entry.is_file():
                        change_times[entry.name] = entry.stat().st_ctime
                except FileNotFoundError:
                    continue  # A temporary file was renamed during the listing.
        return change_times

    def list_unsynced(self) -> list[str]:
        """Return the names of temporary files, and of those that `verify` has not synced."""
        with os.scandir(self.path) as entries:
            return [
                entry.name
                for entry in entries
                if entry.is_file() and (entry.name.endswith(".tmp") or entry.stat().st_mtime_ns)
            ]

    def remove(self, file_name: str) -> None:
        (self.path / file_name).unlink(missing_ok=True)
        self._unsynced_ids.discard(file_name)
        self.remove_orphaned_indexes(file_name)

    def remove_orphaned_indexes(self, blob_id: str) -> None:
        """Follows each deletion of a part and each build, which can overlap."""
        directory = self.path / (blob_id + INDEX_DIRECTORY_SUFFIX)
        if directory.exists() and not (self.path / blob_id).exists():
            with suppress(FileNotFoundError):
                shutil.rmtree(directory)

    def remove_unused_indexes(self, cutoff_time: float) -> set[str]:
        """Remove orphaned indexes, and those that no lookup has requested since `cutoff_time`.

        Returns the ids of the remaining blobs that have lost an index.
        """
        blob_ids = set()
        for directory in self.path.glob(f"*{INDEX_DIRECTORY_SUFFIX}"):
            self.remove_orphaned_indexes(directory.stem)
            with suppress(FileNotFoundError):
                for path in directory.iterdir():
                    if path.stat().st_mtime < cutoff_time:
                        path.unlink()
                        blob_ids.add(directory.stem)
        return blob_ids

    def list_index_sizes(self, blob_ids: Iterable[str]) -> dict[str, dict[str, int]]:
        """Return the size of each index file, by blob id and file name."""
        sizes: dict[str, dict[str, int]] = {blob_id: {} for blob_id in blob_ids}
        for blob_id, file_sizes in sizes.items():
            directory = f"{self.path}/{blob_id}{INDEX_DIRECTORY_SUFFIX}"
            with suppress(FileNotFoundError):
                for name in os.listdir(directory):
                    with suppress(FileNotFoundError):
                        file_sizes[name] = os.path.getsize(f"{directory}/{name}")
        return sizes

    def _sync_entry(self, blob_id: str) -> None:
        descriptor = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
        self._has_synced_entries = True
        self._unsynced_ids.discard(blob_id)


def append_bytes(path: Path, data: bytes) -> None:
    """Append `data` to `path`, which is created with mode 0600 if it is missing."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), "wb") as file:
        file.write(data)


def _sync_file(path: Path) -> None:
    with path.open("rb", buffering=0) as file:
        is_modified = os.fstat(file.fileno()).st_mtime_ns != 0
        if is_modified:
            os.utime(file.fileno(), ns=(0, _SYNC_STARTED_NS))
        os.fsync(file.fileno())
        if is_modified:
            # File times have the resolution of a kernel tick. With the modification time at zero,
            # even a write within the current tick changes the fingerprint.
            os.utime(file.fileno(), ns=(0, 0))


def _read_fingerprint(path: Path) -> Fingerprint:
    status = path.stat()
    return Fingerprint(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def compute_checksums(path: Path) -> tuple[str, bytes]:
    """Return the checksum of the file and those of its blocks, from the same buffers."""
    hasher, block_checksums = blake3(), []
    with path.open("rb") as file:
        while block := file.read(BLOCK_BYTES):
            hasher.update(block)
            block_checksums.append(compute_block_checksum(block))
    return hasher.hexdigest(), b"".join(block_checksums)
