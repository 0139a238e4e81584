"""A local table part, with the checksums that let a reader verify any range of it."""

from functools import lru_cache

from blake3 import blake3
from msgspec import Struct

from consentry.model.errors import InvalidRequestError, UnavailableError

BLOCK_BYTES = 256 << 10
BLOCK_CHECKSUM_BYTES = 16
# A key and its value in the metadata of each Parquet file that Consentry writes
PART_MARK, PART_MARK_VALUE = "consentry", "part"
# Up to release 0.6.0 its files had no mark, and this writer. Nodes verify such an upload.
UNMARKED_PART_WRITER = "DuckDB version v2.0.1 "
INDEX_DIRECTORY_SUFFIX = ".indexes"  # After a part's path. The directory has a file per column
INDEXED_ROW_COUNT_MAX = (1 << 24) - 1


class CorruptPartError(UnavailableError):
    """A block of a local part is unreadable, or differs from its checksum."""

    code = "corrupt_part"


class PartTooWideError(InvalidRequestError):
    """A worker cannot write these rows within its memory limit, even in small row groups."""

    code = "part_too_wide"


class PartFile(Struct, frozen=True, array_like=True):
    blob_id: str
    path: str
    byte_count: int
    # Concatenated. The node computed them from the buffers that matched the blob's checksum.
    block_checksums: bytes
    row_count: int | None = None  # `Tables.get_parts` always sets it
    encoded_statistics: bytes = b""  # See `wire.part_statistics`. Bytes are cheap to hash and send


def compute_block_checksum(block: bytes | memoryview) -> bytes:
    return blake3(block).digest(BLOCK_CHECKSUM_BYTES)


def get_index_path(part_path: str, column_name: str, column_type: str) -> str:
    return f"{part_path}{INDEX_DIRECTORY_SUFFIX}/{format_index_name(column_name, column_type)}"


@lru_cache(maxsize=1024)
def format_index_name(column_name: str, column_type: str) -> str:
    return blake3(repr((column_name, column_type)).encode()).hexdigest(16)
