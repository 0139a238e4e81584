"""Recognizes this member's witnesses even if their signing key was revoked or lost."""

import hmac
from contextlib import suppress

from consentry.consent.rollback.witness_keeper import Witness
from consentry.model.encoding import encode
from consentry.model.errors import PermissionDeniedError
from consentry.wire.signing import ALL_KEYS, Signed, Signer, UnusableKeyError, decode_document

_SALT_LENGTH = 16  # In hexadecimal digits, like the length of the MAC
_MAC_LENGTH = 16


def create_witness(signer: Signer, epoch: int, time: int, random_id: str) -> Witness:
    """The nonce ends with a MAC under the storage key, which no restore loses."""
    salt = random_id[:_SALT_LENGTH]
    mac = signer.derive_lasting_key(encode((Witness.tag, epoch, time, salt))).hex()
    return Witness(epoch, time, salt + mac[:_MAC_LENGTH])


def is_own_witness(signer: Signer, signed: Signed) -> bool:
    """Return whether a node of this member, possibly a stolen one, has created `signed`."""
    with suppress(PermissionDeniedError, UnusableKeyError):
        signer.verify(signed, Witness, ALL_KEYS)  # Release 0.6.0 wrote no MAC.
        return True
    witness = decode_document(signed, Witness)
    expected = create_witness(signer, witness.epoch, witness.time, witness.nonce)
    return hmac.compare_digest(witness.nonce.encode(), expected.nonce.encode())
