"""One node's copies of blobs: verification, serving to peers, and repair from peers."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import AsyncIterable, Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any, ClassVar, TypeVar

from consentry.model.errors import DiskWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.part_files import PartFile
from consentry.runtime.environment import Environment
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.tables.blob_files import BlobDirectory, VerifiedCopy, append_bytes
from consentry.transport.hedging import call_until_unreachable, hedge
from consentry.transport.interface import Lane, Peer, Request, Transport
from consentry.wire.storage import DISK_RESERVE_BYTES, Blob

CHUNK_BYTES = 1 << 20
FULL_DISK_BYTES = 64 << 20  # Below this, something other than parts has used up the reserve
# A fingerprint does not reveal a media error, so a verification also expires with time. That bounds
# how long a damaged result fails to decrypt. The readers of a part report its damage themselves.
VERIFICATION_LIFETIME_SECONDS = 15 * 60

_CHUNKS_IN_FLIGHT_MAX = 4
_CHUNK_TIMEOUT_SECONDS = 30.0
# Multi-chunk transfers and verifications each leave threads free for small blobs.
_LARGE_OPERATIONS_MAX = 3

ResultT = TypeVar("ResultT")
SourceT = TypeVar("SourceT")

_logger = logging.getLogger(__name__)


class MissingBlobError(UnavailableError):
    """One node has no copy of a blob with the right checksum."""

    code = "missing_blob"


class LostBlobError(UnavailableError):
    """Every node of the member has answered that it has no good copy of a blob."""

    code = "lost_blob"


class StoreBlob(Request[None], frozen=True):
    """Asks for a synced copy. Without `data`, the callee reads the blob from the caller."""

    tag = "StoreBlob"
    lane: ClassVar[Lane] = Lane.REPLICATION
    is_internal: ClassVar[bool] = True

    blob: Blob
    data: bytes | None
    is_result: bool = False


class ReadBlobChunk(Request[bytes], frozen=True):
    tag = "ReadBlobChunk"
    lane: ClassVar[Lane] = Lane.REPLICATION
    is_internal: ClassVar[bool] = True

    blob: Blob
    offset: int


class GetFreeBytes(Request[int], frozen=True):
    """Returns the free space of the volume that has the callee's blobs."""

    tag = "GetFreeBytes"
    is_internal: ClassVar[bool] = True


class BlobReplica:
    def __init__(
        self,
        environment: Environment,
        transport: Transport,
        directory: Path,
        is_deleted: Callable[[str], bool],
        is_committed_result: Callable[[str], Awaitable[bool]],
    ) -> None:
        self.files = BlobDirectory(directory)
        self._environment = environment
        self._transport = transport
        self._is_deleted = is_deleted
        self._is_committed_result = is_committed_result
        self._verified: dict[str, tuple[Blob, VerifiedCopy, float]] = {}
        self._tasks = TaskSet()
        # Both by blob id
        self._verifications = TaskIndex[None](self._tasks)
        self._repairs = TaskIndex[None](self._tasks)
        self._verification_slots = asyncio.Semaphore(_LARGE_OPERATIONS_MAX)
        self._download_slots = asyncio.Semaphore(_LARGE_OPERATIONS_MAX)
        transport.register(StoreBlob, self._handle_store)
        transport.register(ReadBlobChunk, self._handle_read_chunk)
        transport.register(GetFreeBytes, self._handle_free_bytes)

    async def stop(self) -> None:
        await self._tasks.stop()

    def is_verified(self, blob: Blob, lifetime_seconds: float) -> bool:
        """Whether the file was verified within `lifetime_seconds` and is unchanged since."""
        if (entry := self._verified.get(blob.blob_id)) is None:
            return False
        verified_blob, copy, verified_at = entry
        return (
            verified_blob == blob
            and asyncio.get_running_loop().time() - verified_at < lifetime_seconds
            and self.files.get_fingerprint(blob.blob_id) == copy.fingerprint
        )

    def has_verification(self, blob_id: str) -> bool:
        return blob_id in self._verified

    def get_part_file(self, blob: Blob) -> PartFile | None:
        """Return None unless a verification, of any age, has provided the block checksums."""
        if (entry := self._verified.get(blob.blob_id)) is None:
            return None
        path = f"{self.files.path}/{blob.blob_id}"
        return PartFile(blob.blob_id, path, blob.byte_count, entry[1].block_checksums)

    def discard_verification(self, blob_id: str) -> Blob | None:
        """Return the blob, if it had a verified copy."""
        entry = self._verified.pop(blob_id, None)
        return entry and entry[0]

    async def verify(self, blob: Blob) -> None:
        """Raise `UnavailableError` unless this node has a synced copy with the right checksum."""
        if not self.is_verified(blob, VERIFICATION_LIFETIME_SECONDS):
            hash_file = partial(self._hash_file, blob)
            await asyncio.shield(self._verifications.ensure_task(blob.blob_id, hash_file))

    async def acquire(
        self, blob: Blob, source: NodeId | None = None, *, is_new_result: bool = False
    ) -> None:
        """Verify the local copy, or replace it with a peer's. `source` is tried first.

        Raises `LostBlobError` if no node has a good copy.
        """
        if not self.is_verified(blob, VERIFICATION_LIFETIME_SECONDS):
            repair = partial(self._repair, blob, source, is_new_result)
            await asyncio.shield(self._repairs.ensure_task(blob.blob_id, repair))

    async def can_defer_copy(self, blob: Blob) -> bool:
        """Return whether this disk is full and a majority of the nodes has a verified `blob`.

        That is the durability of an acknowledged write.
        """
        if await self.run_io(self.files.get_free_bytes) >= FULL_DISK_BYTES:
            return False
        local_node = self._environment.node
        nodes = self._environment.roster.get_member(local_node.member).node_ids

        async def has_copy(node: NodeId) -> bool:
            request = ReadBlobChunk(blob, blob.byte_count)  # Verifies the file, returns no bytes
            try:
                await self._transport.call(node, request, _CHUNK_TIMEOUT_SECONDS)
            except UnavailableError:
                return False
            return True

        results = await gather_or_cancel(has_copy(node) for node in nodes if node != local_node)
        return 2 * sum(results) > len(nodes)

    async def receive(self, blob_id: str, chunks: AsyncIterable[bytes]) -> None:
        """Write `chunks` to the file of a new blob."""
        path = self.files.get_path(blob_id)
        await self.run_io(append_bytes, path, b"")
        async for chunk in chunks:
            await self.run_io(append_bytes, path, chunk)

    async def remove(self, file_name: str) -> None:
        self.discard_verification(file_name)
        await self.run_io(self.files.remove, file_name)

    async def run_io(self, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        """Run `function` in a thread. A storage failure, such as a full disk, is retryable."""
        try:
            return await asyncio.to_thread(function, *arguments)
        except OSError as error:
            raise UnavailableError(
                f"blob storage failed on node {self._environment.node}: {error.strerror}"
            ) from error

    async def _handle_store(self, peer: Peer, request: StoreBlob) -> None:
        blob = request.blob
        if request.data is None:
            await self.acquire(blob, peer.node, is_new_result=request.is_result)
        else:
            await self._check_reserve(blob, blob.byte_count, request.is_result)
            await self._install(blob, self.files.write, request.data)

    async def _handle_read_chunk(self, peer: Peer, request: ReadBlobChunk) -> bytes:
        # This never repairs: two nodes that both lack the blob would wait for each other.
        await self.verify(request.blob)
        return await self.run_io(
            self.files.read_range, request.blob.blob_id, request.offset, CHUNK_BYTES
        )

    async def _handle_free_bytes(self, peer: Peer, request: GetFreeBytes) -> int:
        return await self.run_io(self.files.get_free_bytes)

    async def _hash_file(self, blob: Blob) -> None:
        async with _limit_if_large(blob, self._verification_slots):
            await self._record_verification(blob, await self.run_io(self.files.verify, blob))

    async def _install(
        self,
        blob: Blob,
        write_file: Callable[[Blob, SourceT], VerifiedCopy | None],
        source: SourceT,
    ) -> None:
        """A cancellation does not stop the thread, so it must not skip the check that follows."""

        async def write_and_check() -> None:
            await self._record_verification(blob, await self.run_io(write_file, blob, source))

        await asyncio.shield(self._tasks.start(write_and_check()))

    async def _record_verification(self, blob: Blob, copy: VerifiedCopy | None) -> None:
        """Follows every write of a blob's file, which may have ended after the blob's deletion."""
        if self._is_deleted(blob.blob_id):
            await self.remove(blob.blob_id)
            copy = None
        if copy is None:
            self.discard_verification(blob.blob_id)
            raise MissingBlobError(
                f"blob {blob.blob_id} is missing or corrupt on node {self._environment.node}"
            )
        self._verified[blob.blob_id] = (blob, copy, asyncio.get_running_loop().time())

    async def _repair(self, blob: Blob, source: NodeId | None, is_new_result: bool) -> None:
        local_node = self._environment.node
        peers = [
            node for node in self._transport.rank_nodes(local_node.member) if node != local_node
        ]
        peers.sort(key=lambda node: node != source)
        is_present = self.files.get_fingerprint(blob.blob_id) is not None
        unchecked_nodes = {local_node, *peers}

        async def obtain_copy(node: NodeId) -> None:
            try:
                if node == local_node:
                    await self.verify(blob)
                else:
                    await self._download(blob, node, is_new_result)
            except MissingBlobError:
                unchecked_nodes.discard(node)
                if unchecked_nodes:
                    raise
                raise LostBlobError(
                    f"blob {blob.blob_id} is missing or corrupt on every node"
                ) from None

        try:
            return await obtain_copy(local_node)
        except UnavailableError:
            if not peers:
                raise
        if is_present:
            _logger.warning("replacing the corrupt copy of blob %s from a peer", blob.blob_id)
        async with _limit_if_large(blob, self._download_slots):
            await hedge(self._transport, peers, obtain_copy)

    async def _check_reserve(self, blob: Blob, remaining_bytes: int, is_new_result: bool) -> None:
        """A small result may use the reserve, like the job that wrote it.

        So may a part, except on a full disk: small loads continue without that node.
        """
        is_large = blob.byte_count > CHUNK_BYTES
        if is_new_result and not is_large:
            return
        free_bytes, node = await self.run_io(self.files.get_free_bytes), self._environment.node
        if free_bytes >= DISK_RESERVE_BYTES + remaining_bytes:
            return
        if is_new_result or await self._is_committed_result(blob.blob_id):
            if is_large:
                raise DiskWriteError(f"{node} has no free disk space for the result")
        elif free_bytes < FULL_DISK_BYTES:
            raise UnavailableError(f"{node} has no free disk space for part {blob.blob_id}")

    async def _download(self, blob: Blob, node: NodeId, is_new_result: bool) -> None:
        temporary_path = self.files.create_temporary_path()
        offsets = deque(range(0, blob.byte_count or 1, CHUNK_BYTES))
        replies: deque[asyncio.Future[bytes]] = deque()
        try:
            while offsets or replies:
                remaining_bytes = (len(offsets) + len(replies)) * CHUNK_BYTES
                await self._check_reserve(blob, remaining_bytes, is_new_result)
                while offsets and len(replies) < _CHUNKS_IN_FLIGHT_MAX:
                    request = ReadBlobChunk(blob, offsets.popleft())
                    reply = call_until_unreachable(
                        self._transport, node, request, _CHUNK_TIMEOUT_SECONDS
                    )
                    replies.append(asyncio.ensure_future(reply))
                await self.run_io(append_bytes, temporary_path, await replies.popleft())
            await self._install(blob, self.files.install, temporary_path)
        finally:
            await _cancel_all(*replies)
            await self.remove(temporary_path.name)


async def _cancel_all(*futures: asyncio.Future[Any]) -> None:
    """Cancel `futures`, wait for them, and discard their outcomes."""
    for future in futures:
        future.cancel()
    await asyncio.gather(*futures, return_exceptions=True)


def _limit_if_large(
    blob: Blob, slots: asyncio.Semaphore
) -> contextlib.AbstractAsyncContextManager[None]:
    return slots if blob.byte_count > CHUNK_BYTES else contextlib.nullcontext()
