"""Replicated blobs and table snapshots, as the protocol packages use them."""

from collections.abc import AsyncIterable, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

from consentry.model.part_files import PartFile
from consentry.wire.storage import Blob, TableInfo
from consentry.workers.interface import Scan


class BlobStore(Protocol):
    """Files at `<blob directory>/<blob_id>`, replicated to every node of the member."""

    async def check_space(self, byte_count: int) -> None:
        """Raise `InsufficientStorageError` if `byte_count` would take a node's reserve."""

    async def receive(self, blob_id: str, chunks: AsyncIterable[bytes]) -> None:
        """Write `chunks` to a new, uncommitted file."""

    async def describe(self, blob_id: str) -> Blob:
        """Compute the size and checksum of an uncommitted file."""

    async def discard(self, blob_id: str) -> None:
        """Remove an uncommitted file."""

    async def commit(self, blob: Blob, expires_at: float | None = None) -> None:
        """Sync the local file, and return once a majority of nodes has synced it.

        The blob is deleted within an hour after `expires_at`, which only a result has. Raises
        `DiskWriteError` if too few nodes have the disk space for a result.
        """

    async def ensure_local(self, blob: Blob) -> Path:
        """Return the path of a verified local copy, fetched from a peer if necessary.

        Raises `NotFoundError` for a deleted blob, and `UnavailableError` if no copy is reachable.
        """

    def report_corruption(self, blob_id: str) -> None:
        """Verify the local file again before its next use, and repair it if necessary."""

    async def delete(self, blob: Blob) -> None:
        """Record the deletion in the ledger. Each node removes its copy when it learns of it."""


class Tables(Protocol):
    async def list_tables(self) -> dict[str, TableInfo]:
        """Return snapshots that are no older than any acknowledged load."""

    async def has_declaration(self, name: str) -> bool:
        """Return whether a dropped table `name` had declared `complete_through`."""

    async def get_parts(self, snapshot_id: str) -> tuple[PartFile, ...]:
        """Return the local files of the snapshot's parts, in the same order on every node.

        Raises `RefusedError(input_unavailable)` if retention removed the snapshot, or
        if every node has answered that it has no good copy of a part.
        """

    async def find_predecessor(self, table: TableInfo, earlier_id: str) -> TableInfo | None:
        """Return the snapshot `earlier_id` if only appends and upserts separate it from `table`."""

    async def find_tails(
        self, earlier_id: str, later_id: str
    ) -> tuple[tuple[PartFile, ...], tuple[PartFile, ...]] | None:
        """Return each snapshot's parts after the common ones, if only appends lead to the later."""

    def request_indexes(self, snapshot_id: str, scan: Scan) -> None:
        """Have every node index the columns that `scan` looks up. It has the snapshot's parts."""

    def repair_on_corruption(self, parts: Sequence[PartFile]) -> AbstractContextManager[None]:
        """Enclose each scan of `parts`, so that its `CorruptPartError` starts their repair.

        Temporary copies among them are not deleted meanwhile.
        """
