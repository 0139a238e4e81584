"""Keeps a verified copy of every archive file on every node of the member."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Sequence
from typing import ClassVar

from consentry.ledger.archive.format import (
    Manifest,
    compute_file_digest,
    compute_index_items,
    decode_data_file,
    encode_index,
)
from consentry.ledger.archive.reader import ArchiveFileError, ArchiveReader
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.tasks import gather_or_cancel
from consentry.transport.interface import Lane, Peer, Request, ResponseT, Transport

SCRUB_INTERVAL_SECONDS = 86400.0
RETRY_SECONDS = 30.0
_TRANSFER_TIMEOUT_SECONDS = 10.0
_SCRUB_PAUSE_SECONDS = 0.01  # After each file

_logger = logging.getLogger(__name__)


class _ArchiveRequest(Request[ResponseT], frozen=True):
    lane: ClassVar[Lane] = Lane.REPLICATION
    is_internal: ClassVar[bool] = True


class StoreArchiveFile(_ArchiveRequest[None], frozen=True):
    """Reply once `data` is synced."""

    tag = "StoreArchiveFile"
    digest: str
    data: bytes


class FetchArchiveFile(_ArchiveRequest[bytes | None], frozen=True):
    """Returns None if the callee has no intact copy."""

    tag = "FetchArchiveFile"
    digest: str


class _LostFileError(UnavailableError):
    """Every node has answered that it has no intact copy of an archive file."""


class ArchiveReplication:
    """Serves peers during recovery too, since a file's digest proves that it is current."""

    def __init__(
        self, transport: Transport, peers: Sequence[NodeId], reader: ArchiveReader
    ) -> None:
        self._transport = transport
        self._peers = list(peers)
        self._reader = reader
        # Until this is False, the loss of other nodes' disks may lose the last copy of a file.
        self.is_restoring = True
        self.restore_error: str | None = None  # Why a file that may exist was not restored
        self.has_replaced_files = False  # From a manifest's replacement until their deletion

    def register_handlers(self) -> None:
        self._transport.register(StoreArchiveFile, self._handle_store)
        self._transport.register(FetchArchiveFile, self._handle_fetch)

    @property
    def is_redacted(self) -> bool:
        """Whether no file remains in which release 0.6.0 may have stored column bounds."""
        manifests = self._reader.manifests.values()
        return not self.has_replaced_files and all(item.is_redacted for item in manifests)

    async def distribute_file(self, data: bytes) -> str:
        """Return the digest of `data` once every node has synced it."""
        request = StoreArchiveFile(compute_file_digest(data), data)
        await gather_or_cancel(
            self._transport.call(peer, request, _TRANSFER_TIMEOUT_SECONDS) for peer in self._peers
        )
        await self._write_file(request.digest, data)
        return request.digest

    async def run_with_repair(self, operation: Callable[[], Awaitable[None]]) -> None:
        """Repeat `operation` after restoring each file that it lacks."""
        repaired_digests = set()
        while True:
            try:
                return await operation()
            except ArchiveFileError as error:
                if error.digest in repaired_digests:
                    raise
                repaired_digests.add(error.digest)
                await self.restore_file(error.digest)

    async def repair_files(self) -> None:
        """Restore missing and corrupt files, forever. Without any, no timer runs."""
        reader = self._reader
        while True:
            reader.needs_repair.clear()
            is_complete = not reader.manifests or await self._restore_files()
            self.is_restoring &= self.restore_error is not None
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if is_complete else RETRY_SECONDS):
                    await reader.needs_repair.wait()

    async def scrub_files(self) -> None:
        """Verify every file. `repair_files` then restores the corrupt ones."""
        for digest in self._reader.list_digests():
            with contextlib.suppress(ArchiveFileError):
                self._reader.read_verified_file(digest)
            await asyncio.sleep(_SCRUB_PAUSE_SECONDS)

    async def _restore_files(self) -> bool:
        """Try each file once, and return whether none is left."""
        unreadable, digests = self._reader.unreadable_digests, self._reader.list_digests()
        unreadable.intersection_update(digests)  # A peer may have asked for any file.
        try:
            remaining = unreadable | (set(digests) - await self._reader.files.list_digests())
        except OSError as error:
            _logger.error("cannot list the archive: %s", error)
            self.restore_error = str(error)
            return False
        errors = []
        queue = sorted(remaining)
        while remaining:
            # Files that a lookup has needed come first.
            digest = min(needed) if (needed := unreadable & remaining) else queue.pop()
            if digest not in remaining:
                continue
            remaining.remove(digest)
            try:
                await self.restore_file(digest)
            except UnavailableError as error:
                errors.append(error)
        if errors:
            _logger.error("cannot restore %d archive files: %s", len(errors), errors[-1])
        causes = (str(error) for error in errors if not isinstance(error, _LostFileError))
        self.restore_error = next(causes, None)
        return not errors

    async def restore_file(self, digest: str) -> None:
        """Copy the file from a peer. An index can also be rebuilt from its data files."""
        has_every_answer = True
        for peer in list(self._peers):
            try:
                request = FetchArchiveFile(digest)
                data = await self._transport.call(peer, request, _TRANSFER_TIMEOUT_SECONDS)
            except ConsentryError:
                self._peers.remove(peer)  # A silent peer must not delay every file.
                self._peers.append(peer)
                has_every_answer = False
                continue
            if data is not None:
                return await self._write_file(digest, data)
        for manifest in list(self._reader.manifests.values()):
            if manifest.index_digest == digest:
                return await self._write_file(digest, await self._rebuild_index(manifest))
        if has_every_answer:
            raise _LostFileError(f"no node has an intact archive file {digest}")
        raise UnavailableError(f"no reachable node has an intact archive file {digest}")

    async def _rebuild_index(self, manifest: Manifest) -> bytes:
        items = []
        for number, file in enumerate(manifest.files):
            records = decode_data_file(self._reader.read_verified_file(file.digest))
            items += compute_index_items(records, number, manifest.full_terms)
            await asyncio.sleep(0)
        return encode_index(items)

    async def _write_file(self, digest: str, data: bytes) -> None:
        if compute_file_digest(data) != digest:
            raise UnavailableError(f"the received archive file does not have the digest {digest}")
        try:
            await self._reader.files.write_file(digest, data)
        except OSError as error:
            raise UnavailableError(f"cannot write the archive file {digest}: {error}") from error
        self._reader.unreadable_digests.discard(digest)

    async def _handle_store(self, peer: Peer, request: StoreArchiveFile) -> None:
        await self._write_file(request.digest, request.data)

    def _handle_fetch(self, peer: Peer, request: FetchArchiveFile) -> bytes | None:
        if not request.digest.isalnum():
            raise ArchiveFileError(request.digest)
        try:
            return self._reader.read_verified_file(request.digest)
        except ArchiveFileError:
            return None
