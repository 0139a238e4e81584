"""The archive files on one node's disk. Each is named by its SHA-256."""

import asyncio
import os
import tempfile
from pathlib import Path
from typing import Protocol

from consentry.model.files import sync_paths

DIRECTORY_NAME = "archive"


class ArchiveFiles(Protocol):
    """Every method may raise `OSError`."""

    def read_file(self, digest: str) -> bytes: ...

    async def write_file(self, digest: str, data: bytes) -> None:
        """Replace the file atomically and durably."""

    async def delete_file(self, digest: str) -> None: ...

    async def list_digests(self) -> set[str]: ...


class ArchiveDirectory:
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def read_file(self, digest: str) -> bytes:
        return (self._directory / digest).read_bytes()

    async def write_file(self, digest: str, data: bytes) -> None:
        def write() -> None:
            self._directory.mkdir(mode=0o700, exist_ok=True)
            # Synced before its rename, so that a crash cannot damage an intact copy.
            with tempfile.TemporaryDirectory(dir=self._directory, prefix=".") as name:
                path = Path(name) / digest
                path.write_bytes(data)
                sync_paths([path])
                path.replace(self._directory / digest)
            sync_paths([self._directory, self._directory.parent])

        await asyncio.to_thread(write)

    async def delete_file(self, digest: str) -> None:
        await asyncio.to_thread((self._directory / digest).unlink, missing_ok=True)

    async def list_digests(self) -> set[str]:
        if not self._directory.exists():
            return set()
        return set(await asyncio.to_thread(os.listdir, self._directory))
