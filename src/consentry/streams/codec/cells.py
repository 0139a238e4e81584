"""The format in which an owner sends a selection of cells, and in which an escrow keeps them.

A set of rows of one part is an integer whose bit `i` stands for the row with index `i`. Values are
encoded and encrypted by *chunk*, a fixed range of rows. So a run reads only the chunks that it
selects from, and one that selects all the stored rows of a chunk does not decode it.
"""

from collections.abc import Iterator

import msgspec
import pyarrow
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Struct

from consentry.model.encoding import decode
from consentry.streams.codec.columns import STRING_DICTIONARY_TYPE
from consentry.streams.codec.segments import (
    EncodedSegment,
    clear_unencodable_null_slots,
    decode_checked_segment,
    encode_segment,
    split_batch,
)
from consentry.wire.retention import CellSet
from consentry.workers.messages import Segment

ROW_COUNT_MAX = 1 << 27  # Of a part. It bounds the size of a decompressed bitmap
CHUNK_ROW_COUNT = 122_880  # Part of the stored format

_CODEC = pyarrow.Codec("zstd", compression_level=3)
_NONCE_BYTES = 12
_BLOCK_BYTES = 4 << 20

EncodedValues = list[EncodedSegment]  # Of one column in one chunk
ChunkValues = dict[int, EncodedValues]  # By the index of the chunk


class SetKey(Struct, frozen=True, array_like=True):
    """The key of one column of one `CellSet`."""

    set_index: int
    key: bytes


class ColumnCells(Struct, frozen=True, array_like=True):
    sources: list[SetKey]  # Of sets in the request. A row is read from the first that has it
    values: ChunkValues  # Of the selected rows that no source has
    # Of the set in `PartCells.new_sets` that keeps either those values or all the selected ones
    target: SetKey | None


class PartCells(Struct, frozen=True, array_like=True):
    """An owner's answer for one part."""

    selection: bytes
    new_sets: list[CellSet]
    columns: list[ColumnCells]


def encode_rows(rows: int) -> bytes:
    byte_count = -(-rows.bit_length() // 8)
    data = _CODEC.compress(rows.to_bytes(byte_count, "little"), asbytes=True)
    return bytes(byte_count.to_bytes(4, "little") + data)


def decode_rows(data: bytes) -> int:
    """Raises `ValueError` or `OSError` if `data` is malformed."""
    byte_count = int.from_bytes(data[:4], "little")
    if not 0 < byte_count <= ROW_COUNT_MAX // 8:
        raise ValueError(f"a bitmap has byte_count={byte_count}")
    return int.from_bytes(_CODEC.decompress(data[4:], byte_count, asbytes=True), "little")


def split_rows(rows: int) -> dict[int, int]:
    """Return the rows of each chunk that has any, by its index and counted from its start."""
    data, size = rows.to_bytes(-(-rows.bit_length() // 8), "little"), CHUNK_ROW_COUNT // 8
    return {
        offset // size: chunk_rows
        for offset in range(0, len(data), size)
        if (chunk_rows := int.from_bytes(data[offset : offset + size], "little"))
    }


def create_mask(rows: int, row_count: int) -> pyarrow.Array:
    data = pyarrow.py_buffer(rows.to_bytes(-(-row_count // 8), "little"))
    return pyarrow.Array.from_buffers(pyarrow.bool_(), row_count, [None, data])


def encode_values(values: pyarrow.Array, is_compressed: bool = True) -> EncodedValues:
    batch = clear_unencodable_null_slots(pyarrow.RecordBatch.from_arrays([values], ["value"]))
    return [encode_segment(piece, is_compressed) for piece in split_batch(batch)]


def decode_values(
    values: EncodedValues, column_type: pyarrow.DataType, mask: pyarrow.Array | None = None
) -> pyarrow.Array:
    """Return the values that `mask` selects. Raises `ValueError` or `OSError` if malformed."""
    arrays, offset = [], 0
    for segment, data in values:
        parsed = decode_checked_segment(segment, data, [column_type])
        is_dictionary = parsed.has_string_dictionary(0)  # Its codes are cheaper to filter
        array = parsed.read_column(0, STRING_DICTIONARY_TYPE if is_dictionary else column_type)
        if mask is not None:
            array = array.filter(mask.slice(offset, segment.row_count))
        arrays.append(array.dictionary_decode() if is_dictionary else array)
        offset += segment.row_count
    return arrays[0] if len(arrays) == 1 else pyarrow.concat_arrays(arrays)


def encrypt_values(key: bytes, chunk_index: int, values: EncodedValues) -> bytes:
    """Each key encrypts one message for each chunk."""
    nonce = chunk_index.to_bytes(_NONCE_BYTES, "little")
    return AESGCM(key).encrypt(nonce, msgspec.msgpack.encode(values), None)


def decrypt_values(key: bytes, chunk_index: int, ciphertext: bytes) -> EncodedValues:
    """Raises `InvalidTag` for damaged cells."""
    nonce = chunk_index.to_bytes(_NONCE_BYTES, "little")
    return decode(AESGCM(key).decrypt(nonce, ciphertext, None), EncodedValues)


def split_message(message: PartCells | dict[str, ChunkValues]) -> Iterator[EncodedSegment]:
    data = memoryview(msgspec.msgpack.encode(message))
    offsets = range(0, len(data), _BLOCK_BYTES)
    for index, offset in enumerate(offsets):
        piece = data[offset : offset + _BLOCK_BYTES]
        yield Segment(1, len(piece), piece_count=len(offsets) - index), piece
