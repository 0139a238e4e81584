"""Canonical MessagePack encoding of documents and ledger values."""

import hashlib
from functools import cache
from typing import Any, TypeVar, cast

import msgspec

ValueT = TypeVar("ValueT")

encode = msgspec.msgpack.Encoder(order="deterministic").encode


@cache
def _get_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type)


def decode(data: bytes, value_type: type[ValueT]) -> ValueT:
    return cast("ValueT", _get_decoder(cast("Any", value_type)).decode(data))


def compute_digest(value: object) -> str:
    """Return the SHA-256 of the canonical encoding of `value`, in hexadecimal."""
    return hashlib.sha256(encode(value)).hexdigest()
