"""The format in which an owner sends a selection of cells, and in which an escrow keeps them.

A set of rows of one part is an integer whose bit `i` stands for the row with index `i`.
"""

from collections.abc import Iterator

import msgspec
import pyarrow
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Struct

from consentry.engine.messages import Segment
from consentry.engine.worker.segments import (
    EncodedSegment,
    decode_checked_segment,
    encode_segment,
    read_columns,
    split_batch,
)
from consentry.model.encoding import decode
from consentry.model.retention import CellSet

ROW_COUNT_MAX = 1 << 27  # Of a part. It bounds the size of a decompressed bitmap

_CODEC = pyarrow.Codec("zstd", compression_level=3)
_NONCE = bytes(12)  # Each key encrypts one message
_SEGMENT_BYTES = 4 << 20

EncodedValues = list[tuple[Segment, bytes]]


class ColumnSource(Struct, frozen=True, array_like=True):
    """The cells of one column in one `CellSet`."""

    set_index: int  # In `PartCells.new_sets` if there is a `ciphertext`, else in the request
    key: bytes
    ciphertext: bytes = b""


class PartCells(Struct, frozen=True, array_like=True):
    """An owner's answer for one part."""

    selection: bytes
    new_sets: list[CellSet]
    sources: list[list[ColumnSource]]  # By column. A row is read from the first that has it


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


def create_mask(rows: int, row_count: int) -> pyarrow.Array:
    data = pyarrow.py_buffer(rows.to_bytes(-(-row_count // 8), "little"))
    return pyarrow.Array.from_buffers(pyarrow.bool_(), row_count, [None, data])


def encode_values(values: pyarrow.Array) -> EncodedValues:
    pieces = split_batch(pyarrow.RecordBatch.from_arrays([values], ["value"]))
    return [(segment, bytes(data)) for segment, data in (encode_segment(p, True) for p in pieces)]


def encrypt_values(key: bytes, values: EncodedValues) -> bytes:
    return AESGCM(key).encrypt(_NONCE, msgspec.msgpack.encode(values), None)


def decrypt_values(
    key: bytes, ciphertext: bytes, column_type: pyarrow.DataType
) -> pyarrow.ChunkedArray:
    """Raises `InvalidTag` for damaged cells, and `ValueError` or `OSError` for malformed ones."""
    values = decode(AESGCM(key).decrypt(_NONCE, ciphertext, None), EncodedValues)
    batches = [decode_checked_segment(segment, data, [column_type]) for segment, data in values]
    return read_columns(batches, [0], [column_type])[0]


def split_message(message: PartCells) -> Iterator[EncodedSegment]:
    """The `row_count` of each segment is the number of the message's remaining segments."""
    data = memoryview(msgspec.msgpack.encode(message))
    offsets = range(0, len(data), _SEGMENT_BYTES)
    for index, offset in enumerate(offsets):
        piece = data[offset : offset + _SEGMENT_BYTES]
        yield Segment(len(offsets) - index, len(piece)), piece
