"""MessagePack encoding of documents and ledger values.

The encoder sorts dicts and sets, but writes a struct's fields in declaration order. Reordering the
fields of a hashed struct therefore changes its digest.
"""

import hashlib
from functools import cache
from typing import Any, ClassVar, TypeVar, cast

import msgspec

ValueT = TypeVar("ValueT")

encode = msgspec.msgpack.Encoder(order="deterministic").encode


class Tagged(msgspec.Struct, frozen=True):
    """Base class of peer requests and signed documents.

    `tag` is a request's method name and a signature's domain. It never changes, even if the class
    is renamed, because other releases and stored signatures depend on it.
    """

    tag: ClassVar[str]

    @property
    def has_retired_fields(self) -> bool:
        """Whether this document's format has fields that its class no longer declares."""
        return False


@cache
def _get_decoder(value_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(value_type)


def decode(data: bytes, value_type: type[ValueT]) -> ValueT:
    return cast("ValueT", _get_decoder(cast("Any", value_type)).decode(data))


def compute_digest(value: object) -> str:
    """Return the SHA-256 of the encoding of `value`, in hexadecimal."""
    return hashlib.sha256(encode(value)).hexdigest()
