"""Replaces the archive files in which release 0.6.0 stored column bounds.

A manifest is replaced under its own key, so that no replica's log names a deleted file. Its index
stays valid, since the files keep their keys and their order.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from consentry.ledger.archive.format import (
    MANIFEST_TOPIC,
    Manifest,
    compute_file_digest,
    decode_data_file,
    encode_data_file,
    is_data_file,
)
from consentry.ledger.archive.replication import ArchiveReplication
from consentry.ledger.interface import Record
from consentry.ledger.messages import ListTopic
from consentry.ledger.redaction import create_replacement, redact_record
from consentry.ledger.storage.store import Store
from consentry.model.encoding import decode, encode
from consentry.model.errors import UnavailableError

_MANIFEST_COUNT_MAX = 1 << 30
_PAUSE_SECONDS = 0.01  # After each file
_RETRY_SECONDS = 5.0

_ResultT = TypeVar("_ResultT")
_logger = logging.getLogger(__name__)


def list_manifest_records(store: Store) -> list[Record]:
    """Return the local manifests, oldest first, including those that a combined one replaces."""
    query = ListTopic({}, MANIFEST_TOPIC, None, "", None, _MANIFEST_COUNT_MAX, False)
    return list(map(store.index.load_record, store.index.find_topic_rows(query)))


class ArchiveRedaction:
    def __init__(
        self,
        store: Store,
        replication: ArchiveReplication,
        append: Callable[[Sequence[Record]], Awaitable[None]],
    ) -> None:
        self._store = store
        self._replication = replication
        self._append = append

    async def replace_manifests(self) -> None:
        """Write the redacted files to every node, and publish the manifests that name them."""
        digests: dict[str, str] = {}  # Of the redacted file, by that of the original
        for record in list_manifest_records(self._store):
            if (manifest := decode(record.value, Manifest)).is_redacted:
                continue
            for file in manifest.files:
                if file.digest not in digests:
                    digests[file.digest] = await self._redact_file(file.digest)
            files = tuple(replace(file, digest=digests[file.digest]) for file in manifest.files)
            value = encode(replace(manifest, files=files, is_redacted=True))
            await _retry_write(partial(self._append, [create_replacement(record, value)]))

    async def delete_replaced_files(self) -> None:
        """Delete each local file that has bounds and that no local manifest names."""
        files = self._store.archive.files
        try:
            digests = await files.list_digests()
            unnamed_digests = digests - self._list_named_digests()
            for digest in sorted(filter(str.isalnum, unnamed_digests)):
                await asyncio.sleep(_PAUSE_SECONDS)
                data = files.read_file(digest)
                is_intact = compute_file_digest(data) == digest and is_data_file(data)
                if is_intact and (redacted := _redact_data(data)) is not None:
                    # An abandoned history, or an interrupted pass, leaves a file without a copy.
                    if (redacted_digest := compute_file_digest(redacted)) not in digests:
                        await files.write_file(redacted_digest, redacted)
                    await self._store.commits.resolve_when_synced()  # The replaced manifest
                    await files.delete_file(digest)
        except OSError as error:
            raise UnavailableError(f"cannot delete replaced archive files: {error}") from error

    def _list_named_digests(self) -> set[str]:
        manifests = (decode(item.value, Manifest) for item in list_manifest_records(self._store))
        return {digest for manifest in manifests for digest in manifest.list_digests()}

    async def _redact_file(self, digest: str) -> str:
        await asyncio.sleep(_PAUSE_SECONDS)
        data = _redact_data(self._store.archive.read_verified_file(digest))
        if data is None:
            return digest
        return await _retry_write(partial(self._replication.distribute_file, data))


async def _retry_write(write: Callable[[], Awaitable[_ResultT]]) -> _ResultT:
    """A rolling upgrade stops each node in turn, and a new backup has the bounds until the end."""
    is_logged = False
    while True:
        try:
            return await write()
        except UnavailableError as error:
            if not is_logged:
                _logger.warning("the redaction of the archive waits: %s", error)
            is_logged = True
        await asyncio.sleep(_RETRY_SECONDS)


def _redact_data(data: bytes) -> bytes | None:
    """Return None if the data file has no bounds."""
    records = decode_data_file(data)
    redacted_records = list(map(redact_record, records))
    return None if redacted_records == records else encode_data_file(redacted_records)
