"""A node's new keys, on their way from the member's root to its directory."""

from collections.abc import Iterable
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace
from nacl.exceptions import CryptoError
from nacl.public import SealedBox
from nacl.signing import SigningKey, VerifyKey

from consentry.model.encoding import decode, encode
from consentry.model.errors import ConflictError, PermissionDeniedError
from consentry.model.files import write_file
from consentry.model.identity import MemberInfo
from consentry.model.membership import SealedCredentials, verify_successor
from consentry.node.config import MemberSecrets, NodeConfig, load_secrets, write_secrets
from consentry.node.roster_store import read_bootstrap_roster, write_bootstrap_roster
from consentry.transport.dispatch import DECODE_ERRORS


class NodeCredentials(Struct, frozen=True):
    document: MemberInfo
    certificate: str  # PEM, with its private key
    signing_key: bytes
    data_key: bytes

    def __repr__(self) -> str:
        return "NodeCredentials(...)"


def seal_credentials(
    credentials: NodeCredentials, verify_keys: Iterable[bytes]
) -> SealedCredentials:
    """Encrypt for each of `verify_keys`, since a client accepts a revoked node's certificate."""
    boxes = (SealedBox(VerifyKey(key).to_curve25519_public_key()) for key in verify_keys)
    return SealedCredentials(tuple(box.encrypt(encode(credentials)) for box in boxes))


def install_credentials(
    config: NodeConfig, sealed: SealedCredentials, current: MemberInfo
) -> tuple[MemberInfo, MemberSecrets]:
    """Verify the credentials against the member's `current` document, and write their files."""
    member_secrets = load_secrets(config.directory)
    credentials = _open_credentials(sealed, member_secrets.signing_key)
    document = credentials.document
    verify_successor(document, current)
    # Only the root and this node have that private key, which so authenticates the other fields.
    key = document.get_latest_key(config.index)
    if not key.first_version or key.verify_key != bytes(
        SigningKey(credentials.signing_key).verify_key
    ):
        raise PermissionDeniedError(f"these are not the latest credentials of {config.node}")
    if key != current.get_latest_key(config.index) and document.version <= current.version:
        raise ConflictError(f"{config.node} already has version {current.version} of its document")
    document = max(current, document, key=lambda item: item.version)
    # In this order, a crash leaves keys that the document lists.
    members = read_bootstrap_roster(config.directory)
    write_bootstrap_roster(
        config.directory, [document if item.name == config.member else item for item in members]
    )
    member_secrets = replace(
        member_secrets, signing_key=credentials.signing_key, data_key=credentials.data_key
    )
    write_secrets(config.directory, member_secrets)
    write_file(config.certificate_path, credentials.certificate.encode())
    return document, member_secrets


def _open_credentials(sealed: SealedCredentials, signing_key: bytes) -> NodeCredentials:
    box = SealedBox(SigningKey(signing_key).to_curve25519_private_key())
    for ciphertext in sealed.ciphertexts:
        with suppress(CryptoError, *DECODE_ERRORS):
            return decode(box.decrypt(ciphertext), NodeCredentials)
    raise PermissionDeniedError(
        "the credentials are not encrypted for this node's key, which may be revoked; "
        "use `consentry member replace-node`"
    )
