"""Encrypts the column bounds in a part's record, so that deleting the part's file erases them.

The key is derived from the bytes of the file. Each part has its own key, which encrypts one value.
"""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from consentry.model.encoding import decode, encode
from consentry.tables.records import Upload
from consentry.wire.part_statistics import ColumnStatistics, remove_bounds

_KEY_CONTEXT = "consentry part bounds 1"
_KEY_SOURCE_BYTES = 16 << 10  # From each end of the file
_NONCE = bytes(12)


def encrypt_bounds(path: Path, statistics: tuple[ColumnStatistics, ...]) -> bytes:
    """Return `Upload.encrypted_statistics` for the part at `path`."""
    if statistics == remove_bounds(statistics):
        return b""
    return _create_cipher(path).encrypt(_NONCE, encode(statistics), None)


def decrypt_bounds(
    directory: Path, uploads: Sequence[Upload]
) -> list[tuple[ColumnStatistics, ...] | None]:
    """Return the statistics of each upload, or None if its file is missing or corrupt."""
    results: list[tuple[ColumnStatistics, ...] | None] = []
    for upload in uploads:
        results.append(None if upload.encrypted_statistics else upload.statistics)
        if upload.encrypted_statistics:
            with suppress(OSError, InvalidTag):
                cipher = _create_cipher(directory / upload.part.blob.blob_id)
                data = cipher.decrypt(_NONCE, upload.encrypted_statistics, None)
                results[-1] = decode(data, tuple[ColumnStatistics, ...])
    return results


def _create_cipher(path: Path) -> ChaCha20Poly1305:
    hasher = blake3(path.name.encode(), derive_key_context=_KEY_CONTEXT)
    with path.open("rb") as file:
        hasher.update(file.read(_KEY_SOURCE_BYTES))
        file.seek(max(path.stat().st_size - _KEY_SOURCE_BYTES, 0))
        hasher.update(file.read(_KEY_SOURCE_BYTES))
    return ChaCha20Poly1305(hasher.digest())
