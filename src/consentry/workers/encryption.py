"""The stored format of results and saved steps.

An object is a header followed by AES-256-GCM records. Its key is derived from the member's storage
key, the object's random id and, for a saved step, the step's key. A record's nonce is its file
offset and whether it is the last, so a moved, truncated or exchanged record fails authentication.
"""

import io
import os
import struct

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from consentry.model.errors import UnavailableError
from consentry.wire.storage import RESULT_CHUNK_BYTES, ResultPartition
from consentry.workers.messages import ObjectFile, ObjectSummary

FORMAT_VERSION = 1
HEADER = b"CONSENTRY-OBJECT" + struct.pack("<Q", FORMAT_VERSION)
TAG_BYTES = 16

_NONCE = struct.Struct("<QI")

Bytes = bytes | bytearray | memoryview


def derive_object_key(storage_key: bytes, object_name: str) -> bytes:
    return blake3(HEADER + object_name.encode(), key=storage_key).digest()


class ObjectWriter:
    def __init__(self, target: ObjectFile, *, has_checksum: bool = True) -> None:
        self._file = target.file
        self._cipher = AESGCM(target.key)
        self._hasher = blake3() if has_checksum else None
        self._buffer = bytearray()
        self.offset = 0
        self._write(HEADER)

    def write_record(self, plaintext: Bytes, *, is_last: bool = False) -> None:
        # `encrypt` would allocate and clear its output while it holds the GIL.
        byte_count = len(plaintext) + TAG_BYTES
        if len(self._buffer) < byte_count:
            self._buffer = bytearray(byte_count)
        ciphertext = memoryview(self._buffer)[:byte_count]
        self._cipher.encrypt_into(_NONCE.pack(self.offset, is_last), plaintext, None, ciphertext)
        self._write(ciphertext)

    def get_summary(self, row_count: int) -> ObjectSummary:
        checksum = "" if self._hasher is None else self._hasher.hexdigest()
        return ObjectSummary(self.offset, checksum, row_count)

    def _write(self, data: Bytes) -> None:
        if self._hasher is not None:
            self._hasher.update(data)
        write_fully(self._file, data)
        self.offset += len(data)


class ObjectReader:
    """Thread-safe."""

    def __init__(self, source: ObjectFile) -> None:
        self._cipher = AESGCM(source.key)
        if _read_range(source.file, 0, len(HEADER)) != HEADER:
            raise UnavailableError(f"the object does not have format version {FORMAT_VERSION}")
        self._file = source.file
        self.byte_count = source.byte_count or os.fstat(source.file.fileno()).st_size

    def read_record(self, offset: int, plaintext_size: int) -> bytearray:
        plaintext = bytearray(plaintext_size)
        self.read_record_into(offset, memoryview(plaintext))
        return plaintext

    def read_record_into(self, offset: int, plaintext: memoryview) -> None:
        end = offset + len(plaintext) + TAG_BYTES
        try:
            nonce = _NONCE.pack(offset, end == self.byte_count)
            ciphertext = _read_range(self._file, offset, min(end, self.byte_count))
            self._cipher.decrypt_into(nonce, ciphertext, None, plaintext)
        except (InvalidTag, ValueError, struct.error):
            raise UnavailableError(f"the stored object is corrupt at offset={offset}") from None

    def read_result_chunk(self, chunk_index: int) -> tuple[bytes, bool]:
        """Return the chunk and whether it is the last."""
        offset = len(HEADER) + chunk_index * (RESULT_CHUNK_BYTES + TAG_BYTES)
        remaining_bytes = self.byte_count - offset - TAG_BYTES
        if chunk_index < 0 or remaining_bytes < 0:
            raise IndexError(chunk_index)
        chunk = self.read_record(offset, min(remaining_bytes, RESULT_CHUNK_BYTES))
        return bytes(chunk), remaining_bytes <= RESULT_CHUNK_BYTES

    def read_chunk(self, chunk_index: int, partition: ResultPartition | None) -> tuple[bytes, bool]:
        """Chunks start at the partition's offset, so their sizes disclose no other partition's."""
        if partition is None:
            return self.read_result_chunk(chunk_index)
        remaining_bytes = partition.byte_count - chunk_index * RESULT_CHUNK_BYTES
        if chunk_index < 0 or remaining_bytes <= 0:
            raise IndexError(chunk_index)
        record_index, start = divmod(partition.offset, RESULT_CHUNK_BYTES)
        end = start + min(remaining_bytes, RESULT_CHUNK_BYTES)
        data, _ = self.read_result_chunk(record_index + chunk_index)
        if end > RESULT_CHUNK_BYTES:
            data += self.read_result_chunk(record_index + chunk_index + 1)[0]
        return data[start:end], remaining_bytes <= RESULT_CHUNK_BYTES


def _read_range(file: io.FileIO, start: int, end: int) -> bytes:
    """In a mapped file, an unreadable sector would kill the process with SIGBUS."""
    try:
        return os.pread(file.fileno(), end - start, start)
    except OSError as error:
        raise UnavailableError(f"cannot read the stored object: {error.strerror}") from None


def write_fully(file: io.FileIO, data: Bytes) -> None:
    view = memoryview(data)
    while view:
        view = view[file.write(view) :]
