"""Decodes the syntax tree of a compiled CEL expression.

The library exposes the tree only as a serialized `cel.expr.CheckedExpr` protocol buffer.
"""

import struct
from collections import defaultdict
from dataclasses import dataclass
from typing import Literal

_VARINT, _FIXED_64, _LENGTH_DELIMITED = 0, 1, 2


@dataclass(frozen=True, slots=True)
class Node:
    """By `kind`, the meaning of `text` and of `children`:

    - `string`: the value. Any other literal is a `constant`, with a `value` if it is a number or
      a Boolean.
    - `identifier`: the qualified name.
    - `call`: the function or operator, such as `_==_`; the receiver, if any, and the arguments.
      The field selection `a.b` is the call `_[_]` of `a` and the string `b`.
    - `list`: the items. `map`: each key, followed by its value.
    - `comprehension`: the iteration variable; the range and the loop step.
    """

    kind: Literal["string", "constant", "identifier", "call", "list", "map", "comprehension"]
    text: str = ""
    children: tuple["Node", ...] = ()
    value: int | float | bool | None = None


def decode_syntax(serialized: bytes) -> Node:
    """`serialized` is a `google.protobuf.Any` that contains a `CheckedExpr`."""
    (checked,) = _decode_fields(serialized)[2]
    (expression,) = _decode_fields(checked)[4]
    return _decode_node(expression)


def _decode_node(message: bytes) -> Node:
    """The field numbers are those of `Expr` in cel/expr/syntax.proto."""
    ((number, (body,)),) = _decode_fields(message).items()
    fields = _decode_fields(body)

    def decode_children(*numbers: int) -> tuple[Node, ...]:
        return tuple(_decode_node(item) for number in numbers for item in fields[number])

    def decode_text(number: int) -> str:
        return b"".join(fields[number]).decode()

    match number:
        case 3:
            return Node("string", decode_text(6)) if fields[6] else _decode_constant(body)
        case 4:
            return Node("identifier", decode_text(1))
        case 5:
            return Node("call", "_[_]", (*decode_children(1), Node("string", decode_text(2))))
        case 6:
            return Node("call", decode_text(2), decode_children(1, 3))
        case 7:
            return Node("list", children=decode_children(1))
        case 8:
            entries = map(_decode_fields, fields[2])
            items = (item for entry in entries for item in (*entry[3], *entry[4]))
            return Node("map", children=tuple(map(_decode_node, items)))
    return Node("comprehension", decode_text(1), decode_children(2, 6))


def _decode_constant(message: bytes) -> Node:
    """The field numbers are those of `Constant`, which has exactly one field."""
    tag, offset = _decode_varint(message, 0)
    value: int | float | None = None
    match tag // 8:
        case 2:
            value = bool(message[offset])
        case 3 | 4 as number:
            value, _ = _decode_varint(message, offset)
            value -= 2**64 if number == 3 and value >= 2**63 else 0
        case 5:
            (value,) = struct.unpack_from("<d", message, offset)
    return Node("constant", value=value)


def _decode_fields(message: bytes) -> defaultdict[int, list[bytes]]:
    """Return the length-delimited fields of `message`, by field number."""
    fields, offset = defaultdict(list), 0
    while offset < len(message):
        tag, offset = _decode_varint(message, offset)
        number, wire_type = divmod(tag, 8)
        if wire_type in (_VARINT, _LENGTH_DELIMITED):
            value, offset = _decode_varint(message, offset)
            if wire_type == _LENGTH_DELIMITED:
                fields[number].append(message[offset : offset + value])
                offset += value
        else:
            offset += 8 if wire_type == _FIXED_64 else 4
    return fields


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    """Return the integer at `offset`, and the offset that follows it."""
    value = shift = 0
    while True:
        byte = message[offset]
        value, shift, offset = value | (byte & 0x7F) << shift, shift + 7, offset + 1
        if byte < 0x80:
            return value, offset
