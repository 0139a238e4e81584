"""Thrift's compact protocol, as far as Parquet's page headers and footers need it.

No Parquet library exposes the pages of a column chunk, or writes a file from encoded pages.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

_TRUE, _FALSE, _BYTE, _INT16, _INT32, _INT64, _DOUBLE, _BINARY, _LIST = range(1, 10)
_STRUCT = 12
_LONG_LIST = 15


class Int64(int):
    """A plain `int` is encoded as a 32-bit field."""


class EncodedStruct(NamedTuple):
    data: bytes


class DecodedStruct(NamedTuple):
    fields: dict[int, Any]  # By field id
    start: int
    end: int


def decode_struct(data: bytes | memoryview, start: int) -> DecodedStruct:
    """Raises `IndexError` or `ValueError` for malformed `data`."""
    fields, field_id, offset = {}, 0, start
    while header := data[offset]:
        field_id, kind, offset = field_id + (header >> 4), header & 15, offset + 1
        if not header >> 4:
            field_id, offset = _decode_value(data, offset, _INT16)
        if kind in (_TRUE, _FALSE):
            fields[field_id] = kind == _TRUE
        else:
            fields[field_id], offset = _decode_value(data, offset, kind)
    return DecodedStruct(fields, start, offset + 1)


def encode_struct(fields: Mapping[int, Any]) -> EncodedStruct:
    """The ids must ascend in steps below 16. A list must not be empty."""
    chunks, last_id = [], 0
    for field_id, value in fields.items():
        kind, data = _encode_value(value)
        chunks += [bytes([(field_id - last_id) << 4 | kind]), data]
        last_id = field_id
    return EncodedStruct(b"".join([*chunks, b"\0"]))


def _decode_value(data: bytes | memoryview, offset: int, kind: int) -> tuple[Any, int]:
    if kind in (_INT16, _INT32, _INT64):
        number, offset = _decode_varint(data, offset)
        return (number >> 1) ^ -(number & 1), offset
    if kind in (_TRUE, _FALSE, _BYTE):
        return data[offset], offset + 1
    if kind in (_BINARY, _DOUBLE):
        length, offset = _decode_varint(data, offset) if kind == _BINARY else (8, offset)
        return bytes(data[offset : offset + length]), offset + length
    if kind == _STRUCT:
        struct = decode_struct(data, offset)
        return struct, struct.end
    if kind != _LIST:
        raise ValueError(f"unsupported Thrift type {kind} at offset={offset}")
    count, item_kind, offset = data[offset] >> 4, data[offset] & 15, offset + 1
    if count == _LONG_LIST:
        count, offset = _decode_varint(data, offset)
    items = []
    for _ in range(count):
        item, offset = _decode_value(data, offset, item_kind)
        items.append(item)
    return items, offset


def _decode_varint(data: bytes | memoryview, offset: int) -> tuple[int, int]:
    number = shift = 0
    while (byte := data[offset]) & 0x80:
        number, shift, offset = number | (byte & 0x7F) << shift, shift + 7, offset + 1
    return number | byte << shift, offset + 1


def _encode_value(value: Any) -> tuple[int, bytes]:
    match value:
        case int():
            return _INT64 if isinstance(value, Int64) else _INT32, _encode_varint(value << 1)
        case EncodedStruct():
            return _STRUCT, value.data
        case bytes():
            return _BINARY, _encode_varint(len(value)) + value
        case dict():
            return _STRUCT, encode_struct(value).data
    kinds, items = zip(*map(_encode_value, value), strict=True)
    header = bytes([_LONG_LIST << 4 | kinds[0]]) + _encode_varint(len(items))
    return _LIST, b"".join([header, *items])


def _encode_varint(number: int) -> bytes:
    data = bytearray()
    while number >> 7:
        data.append(number & 0x7F | 0x80)
        number >>= 7
    return bytes([*data, number])
