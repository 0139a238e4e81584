"""Ed25519 signatures over encoded documents."""

import hashlib
from functools import lru_cache
from typing import TypeVar

import msgspec
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

from consentry.model.encoding import Tagged, decode, encode
from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import Roster
from consentry.wire.unknown_fields import find_unknown_field
from consentry.wire.versions import SUPPORTED_VERSIONS

DocumentT = TypeVar("DocumentT", bound=Tagged)

_REMEMBERED_BYTES_MAX = 2048
_PATH_LENGTH_MAX = 200


class Signed(msgspec.Struct, frozen=True, array_like=True):
    """An encoded document and the signature of `member` over its tag and encoding."""

    member: str
    payload: bytes
    signature: bytes

    @property
    def digest(self) -> str:
        return hashlib.sha256(self.payload).hexdigest()


def _build_message(document_type: type[Tagged], payload: bytes) -> bytes:
    # The tag prevents a signature on one kind of document from being used as another kind.
    return b"consentry/1/%s/%s" % (document_type.tag.encode(), payload)


class Signer:
    """Signs for the local member and verifies signatures against the roster."""

    def __init__(self, member: str, private_key: bytes, roster: Roster) -> None:
        self._member = member
        self._key = SigningKey(private_key)
        self._roster = roster

    def sign(self, document: Tagged) -> Signed:
        payload = encode(document)
        signature = self._key.sign(_build_message(type(document), payload)).signature
        return Signed(self._member, payload, signature)

    def derive_key(self, context: bytes) -> bytes:
        """Return 32 secret bytes that are equal on all nodes of the member."""
        key, person = bytes(self._key), b"consentry/derive"
        return hashlib.blake2b(context, key=key, person=person, digest_size=32).digest()

    def verify(self, signed: Signed, document_type: type[DocumentT]) -> DocumentT:
        """Return the document, or raise `PermissionDeniedError` for an invalid signature."""
        return verify_signature(signed, document_type, self._roster)


def decode_document(signed: Signed, document_type: type[DocumentT]) -> DocumentT:
    """Return the document without verifying its signature.

    An unknown field at any depth raises `PermissionDeniedError`, since it may be a restriction.
    """
    kind = document_type.tag
    try:
        document = decode(signed.payload, document_type)
        if encode(document) == signed.payload or document.has_retired_fields:
            return document
        path = find_unknown_field(msgspec.msgpack.decode(signed.payload), document)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, TypeError) as error:
        raise PermissionDeniedError(f"malformed {kind} from {signed.member}: {error}") from None
    if path is not None:
        raise PermissionDeniedError(
            f"the {kind} from {signed.member} has the field {path[:_PATH_LENGTH_MAX]!r}, which "
            f"protocol version {SUPPORTED_VERSIONS.highest} lacks. Upgrade the member that reads it"
        )
    return document


def _check_signature(key: bytes, message: bytes, signature: bytes) -> None:
    VerifyKey(key).verify(message, signature)


# Each request for a bucket carries all permits of its attempt again. An error is not cached.
_check_recent_signature = lru_cache(maxsize=2048)(_check_signature)


def verify_signature(signed: Signed, document_type: type[DocumentT], roster: Roster) -> DocumentT:
    """Return the document, or raise `PermissionDeniedError` unless `signed.member` signed it."""
    kind = document_type.tag
    if signed.member not in roster:
        raise PermissionDeniedError(f"{kind} signer {signed.member!r} is not in the roster")
    key = roster.get_member(signed.member).verify_key
    message = _build_message(document_type, signed.payload)
    is_small = len(message) <= _REMEMBERED_BYTES_MAX
    try:
        (_check_recent_signature if is_small else _check_signature)(key, message, signed.signature)
    except CryptoError:
        raise PermissionDeniedError(f"invalid signature of {signed.member} on {kind}") from None
    return decode_document(signed, document_type)
