"""Ed25519 signatures over canonically encoded documents, and MACs that stand in for them."""

import hashlib
import hmac
from collections.abc import Iterable
from typing import TypeVar

import msgspec
from nacl.exceptions import CryptoError
from nacl.public import Box
from nacl.signing import SigningKey, VerifyKey

from consentry.model.encoding import decode, encode
from consentry.model.errors import PermissionDeniedError
from consentry.model.identity import Roster

DocumentT = TypeVar("DocumentT", bound=msgspec.Struct)

_TAG_BYTES = 16


class Signed(msgspec.Struct, frozen=True, array_like=True):
    """An encoded document and the signature of `member` over its type name and encoding."""

    member: str
    payload: bytes
    signature: bytes

    @property
    def digest(self) -> str:
        return hashlib.sha256(self.payload).hexdigest()


def _build_message(document_type: type, payload: bytes) -> bytes:
    # The type name prevents a signature on one kind of document from being used as another kind.
    return b"consentry/1/%s/%s" % (document_type.__name__.encode(), payload)


def _derive_shared_key(signing_key: SigningKey, verify_key: bytes) -> bytes:
    """Return the X25519 secret that only the owners of these two key pairs can compute."""
    public_key = VerifyKey(verify_key).to_curve25519_public_key()
    return Box(signing_key.to_curve25519_private_key(), public_key).shared_key()


class Signer:
    """Signs for the local member and verifies signatures against the roster."""

    def __init__(self, member: str, private_key: bytes, roster: Roster) -> None:
        self._member = member
        self._key = SigningKey(private_key)
        self._roster = roster
        self._shared_keys: dict[bytes, bytes] = {}  # By the other member's `verify_key`

    def sign(self, document: msgspec.Struct) -> Signed:
        payload = encode(document)
        signature = self._key.sign(_build_message(type(document), payload)).signature
        return Signed(self._member, payload, signature)

    def derive_key(self, context: bytes) -> bytes:
        """Return 32 secret bytes that are equal on all nodes of the member."""
        key, person = bytes(self._key), b"consentry/derive"
        return hashlib.blake2b(context, key=key, person=person, digest_size=32).digest()

    def create_tags(
        self, signed: Signed, document_type: type, members: Iterable[str]
    ) -> dict[str, bytes]:
        """Return a MAC of the local member's `signed` for each of `members` in the roster."""
        message = _build_tag_message(signed, document_type)
        return {member: tag for member in members if (tag := self._compute_tag(message, member))}

    def verify(
        self, signed: Signed, document_type: type[DocumentT], tag: bytes | None = None
    ) -> DocumentT:
        """Return the document, or raise `PermissionDeniedError` unless `signed.member` issued it.

        A valid `tag` from `create_tags` proves that to the local member at 4% of the cost.
        It does not prove that the signature would convince a third party.
        """
        if tag:
            expected = self._compute_tag(_build_tag_message(signed, document_type), signed.member)
            if hmac.compare_digest(tag, expected):
                return decode_document(signed, document_type)
        return verify_signature(signed, document_type, self._roster)

    def _compute_tag(self, message: bytes, member: str) -> bytes:
        """Return b"" if `member` has no valid key in the roster."""
        if member not in self._roster:
            return b""
        verify_key = self._roster.get_member(member).verify_key
        if verify_key not in self._shared_keys:
            try:
                self._shared_keys[verify_key] = _derive_shared_key(self._key, verify_key)
            except CryptoError:
                return b""
        key = self._shared_keys[verify_key]
        return hashlib.blake2b(message, key=key, digest_size=_TAG_BYTES).digest()


def _build_tag_message(signed: Signed, document_type: type) -> bytes:
    # Both members hold the key, so the message names the issuer.
    return _build_message(document_type, encode(signed))


def decode_document(signed: Signed, document_type: type[DocumentT]) -> DocumentT:
    """Return the document without verifying its signature."""
    try:
        return decode(signed.payload, document_type)
    except msgspec.DecodeError as error:
        kind = document_type.__name__
        raise PermissionDeniedError(f"malformed {kind} from {signed.member}: {error}") from None


def verify_signature(signed: Signed, document_type: type[DocumentT], roster: Roster) -> DocumentT:
    """Return the document, or raise `PermissionDeniedError` unless `signed.member` signed it."""
    kind = document_type.__name__
    if signed.member not in roster:
        raise PermissionDeniedError(f"{kind} signer {signed.member!r} is not in the roster")
    try:
        key = VerifyKey(roster.get_member(signed.member).verify_key)
        key.verify(_build_message(document_type, signed.payload), signed.signature)
    except CryptoError:
        raise PermissionDeniedError(f"invalid signature of {signed.member} on {kind}") from None
    return decode_document(signed, document_type)
