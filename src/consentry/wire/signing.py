"""Ed25519 signatures over encoded documents."""

import hashlib
from collections.abc import Callable, Container
from functools import lru_cache
from typing import TypeVar

import msgspec
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

from consentry.model.encoding import Tagged, decode, encode
from consentry.model.errors import PermissionDeniedError, UnavailableError
from consentry.model.identity import KeyState, Roster
from consentry.wire.unknown_fields import find_unknown_field
from consentry.wire.versions import SUPPORTED_VERSIONS

DocumentT = TypeVar("DocumentT", bound=Tagged)

# The states of the keys that a verification accepts
ACTIVE_KEYS: tuple[KeyState, ...] = ("active",)
UNREVOKED_KEYS: tuple[KeyState, ...] = ("active", "retired")
ALL_KEYS: tuple[KeyState, ...] = ("active", "retired", "revoked")

_SIGNATURE_BYTES = 64
_REMEMBERED_BYTES_MAX = 2048
_PATH_LENGTH_MAX = 200


class Signed(msgspec.Struct, frozen=True, array_like=True):
    """An encoded document and the signature of `member` over its tag and encoding."""

    member: str
    payload: bytes
    signature: bytes  # Followed by the id of its key, since release 0.6.0

    @property
    def digest(self) -> str:
        return hashlib.sha256(self.payload).hexdigest()

    @property
    def key_id(self) -> bytes:
        return self.signature[_SIGNATURE_BYTES:]


class UnusableKeyError(UnavailableError):
    """The signer can sign again with its current key, or the verifier can learn of that key."""


def _find_signing_key(signed: Signed, roster: Roster) -> tuple[bytes, KeyState] | None:
    return roster.find_key(signed.member, signed.signature[_SIGNATURE_BYTES:])


def has_revoked_key(signed: Signed, roster: Roster) -> bool:
    key = _find_signing_key(signed, roster) if signed.member in roster else None
    return key is not None and key[1] == "revoked"


def _build_message(document_type: type[Tagged], payload: bytes) -> bytes:
    # The tag prevents a signature on one kind of document from being used as another kind.
    return b"consentry/1/%s/%s" % (document_type.tag.encode(), payload)


class Signer:
    """Signs for the local member and verifies signatures against the roster."""

    def __init__(
        self,
        member: str,
        private_key: bytes,
        roster: Roster,
        data_key: bytes = b"",
        storage_key: bytes = b"",
    ) -> None:
        self.member = member
        self._roster = roster
        self._storage_key = storage_key or private_key
        self.on_unknown_key: Callable[[str], object] = str  # Receives the signer's name
        self.replace_keys(private_key, data_key)

    def replace_keys(self, private_key: bytes, data_key: bytes) -> None:
        """The roster must list the key. Without `data_key`, all nodes share it."""
        self._key = SigningKey(private_key)
        verify_key = bytes(self._key.verify_key)
        keys = (key for item in self._roster if item.name == self.member for key in item.keys)
        self._key_id = next((key.key_id for key in keys if key.verify_key == verify_key), b"")
        self._data_key = data_key or private_key

    def sign(self, document: Tagged) -> Signed:
        payload = encode(document)
        signature = self._key.sign(_build_message(type(document), payload)).signature
        return Signed(self.member, payload, signature + self._key_id)

    def derive_key(self, context: bytes) -> bytes:
        """Return 32 secret bytes that are equal on all nodes, until the next key rotation."""
        key, person = self._data_key, b"consentry/derive"
        return hashlib.blake2b(context, key=key, person=person, digest_size=32).digest()

    def derive_lasting_key(self, context: bytes) -> bytes:
        """Like `derive_key`, for a key that no rotation changes."""
        key, person = self._storage_key, b"consentry/last"
        return hashlib.blake2b(context, key=key, person=person, digest_size=32).digest()

    def verify(
        self,
        signed: Signed,
        document_type: type[DocumentT],
        key_states: Container[KeyState] = ACTIVE_KEYS,
    ) -> DocumentT:
        """Return the document, or raise as `verify_signature` does."""
        try:
            return verify_signature(signed, document_type, self._roster, key_states)
        except UnusableKeyError:
            if _find_signing_key(signed, self._roster) is None:
                self.on_unknown_key(signed.member)
            raise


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


def verify_signature(
    signed: Signed,
    document_type: type[DocumentT],
    roster: Roster,
    key_states: Container[KeyState] = ACTIVE_KEYS,
) -> DocumentT:
    """Return the document, or raise `PermissionDeniedError` unless `signed.member` signed it.

    Raises `UnusableKeyError` if the key is later than the roster, or in none of `key_states`.
    """
    kind = document_type.tag
    if signed.member not in roster:
        raise PermissionDeniedError(f"{kind} signer {signed.member!r} is not in the roster")
    if (entry := _find_signing_key(signed, roster)) is None:
        key_version = int.from_bytes(signed.signature[_SIGNATURE_BYTES:][:4])
        if key_version > roster.get_member(signed.member).version:
            raise UnusableKeyError(f"the key of {signed.member} on {kind} is not known yet")
        raise PermissionDeniedError(f"invalid signature of {signed.member} on {kind}")
    key, state = entry
    if state not in key_states:
        raise UnusableKeyError(f"the key of {signed.member} on {kind} is {state}")
    signature = signed.signature[:_SIGNATURE_BYTES]
    message = _build_message(document_type, signed.payload)
    is_small = len(message) <= _REMEMBERED_BYTES_MAX
    try:
        (_check_recent_signature if is_small else _check_signature)(key, message, signature)
    except CryptoError:
        raise PermissionDeniedError(f"invalid signature of {signed.member} on {kind}") from None
    return decode_document(signed, document_type)
