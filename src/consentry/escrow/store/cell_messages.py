"""Arguments and results of a loader's calls, and the index that ends an object of cells."""

import io
import os
import struct
from collections.abc import Sequence

import msgspec
from msgspec import Struct

from consentry.ir.plan import Column
from consentry.wire.retention import StoredCellSet
from consentry.workers.interface import SetRead
from consentry.workers.messages import Segment, SegmentFile

_FORMAT_VERSION = 2
_FOOTER = struct.Struct("<II")  # Size of the index, format version


class LoadRequest(Struct, frozen=True, kw_only=True):
    data: SegmentFile  # The owner's answer
    columns: tuple[Column, ...]
    retained: list[tuple[str, StoredCellSet]]  # As in `CellLoad`
    files: dict[str, io.FileIO]  # This node's objects, by id
    copies: list[tuple[list[int], SegmentFile]]  # As in `CellLoad`
    output: io.FileIO  # An empty file for the selected rows
    target: io.FileIO  # An empty file for the cells to retain
    target_bytes_max: int


class CopyRequest(Struct, frozen=True):
    """Asks for the selected cells of this node's sets, for another node."""

    columns: tuple[Column, ...]
    reads: list[SetRead]
    files: dict[str, io.FileIO]  # By object id
    output: io.FileIO


class LoadOutput(Struct, frozen=True):
    """Its fields are those of `LoadedCells`."""

    segments: list[Segment] | None = None
    object_ids: list[str] = []
    reads: list[SetRead] = []
    stored: list[StoredCellSet] = []
    object_bytes: int = 0


def encode_index(stored: Sequence[StoredCellSet]) -> bytes:
    data = msgspec.msgpack.encode(stored)
    return data + _FOOTER.pack(len(data), _FORMAT_VERSION)


def read_index(file: io.FileIO) -> list[StoredCellSet]:
    """Raises `ValueError` or `OSError` if the index is damaged or has another format version."""
    file.seek(-_FOOTER.size, os.SEEK_END)
    if len(footer := file.read(_FOOTER.size)) < _FOOTER.size:
        raise ValueError("the object has no footer")
    byte_count, version = _FOOTER.unpack(footer)
    if version != _FORMAT_VERSION:
        raise ValueError(f"the object has format version {version}, not {_FORMAT_VERSION}")
    file.seek(-_FOOTER.size - byte_count, os.SEEK_END)
    try:
        return msgspec.msgpack.decode(file.read(byte_count), type=list[StoredCellSet])
    except msgspec.DecodeError as error:
        raise ValueError(f"malformed index: {error}") from None
