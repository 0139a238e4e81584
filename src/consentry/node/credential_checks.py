"""Verifies the keys and certificates in a node's directory against each other."""

import io
import ssl
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from nacl.signing import SigningKey

from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import MemberInfo, Roster
from consentry.model.membership import verify_member_document
from consentry.model.tls import create_tls_context
from consentry.node.certificates import check_authority
from consentry.node.config import (
    CERTIFICATE_FILE_NAME,
    ROSTER_FILE_NAME,
    SECRETS_FILE_NAME,
    load_secrets,
)
from consentry.node.roster_store import check_member, read_bootstrap_roster
from consentry.workers.encryption import HEADER, ObjectReader, derive_object_key
from consentry.workers.messages import ObjectFile

CREDENTIAL_FILE_NAMES = (CERTIFICATE_FILE_NAME, ROSTER_FILE_NAME, SECRETS_FILE_NAME)

_FILE_ERRORS = (
    ConsentryError,
    FileNotFoundError,
    InvalidSignature,
    TypeError,
    UnsupportedAlgorithm,
    ValueError,
    ssl.SSLError,
    x509.InvalidVersion,
)


def list_corrupt_credentials(
    directory: Path, member_name: str, blob_paths: Sequence[Path]
) -> set[str]:
    """Return the names of the files that are missing, corrupt, or mutually inconsistent.

    The files at `blob_paths` must have valid checksums.
    """
    try:
        member = _read_verified_member(directory, member_name)
    except _FILE_ERRORS:
        return {ROSTER_FILE_NAME}
    names = set()
    try:
        _verify_certificate(directory / CERTIFICATE_FILE_NAME, member)
    except _FILE_ERRORS:
        names.add(CERTIFICATE_FILE_NAME)
    try:
        keys = load_secrets(directory)
        verify_key = bytes(SigningKey(keys.signing_key).verify_key)
        if all(key.verify_key != verify_key for key in member.list_keys()):
            names |= {ROSTER_FILE_NAME, SECRETS_FILE_NAME}
        if not _can_decrypt_results(keys.storage_key, blob_paths):
            names.add(SECRETS_FILE_NAME)
    except _FILE_ERRORS:
        names.add(SECRETS_FILE_NAME)
    return names


def _read_verified_member(directory: Path, member_name: str) -> MemberInfo:
    members = read_bootstrap_roster(directory)
    for member in members:
        check_member(member)
        check_authority(member.ca_certificate)
        if member.name == member_name and member.version:
            verify_member_document(member, member)
    return Roster(members).get_member(member_name)


def _verify_certificate(path: Path, member: MemberInfo) -> None:
    """An expired certificate passes, since `member renew` replaces it after a restore."""
    data = path.read_bytes()
    authority = x509.load_pem_x509_certificate(member.ca_certificate.encode())
    x509.load_pem_x509_certificate(data).verify_directly_issued_by(authority)
    # The first call compares the private key with its public key, the second with the certificate.
    load_pem_private_key(data, password=None)
    create_tls_context(is_server=True).load_cert_chain(path)


def _can_decrypt_results(storage_key: bytes, blob_paths: Sequence[Path]) -> bool:
    """A key from before release 0.5.0 has no checksum, so only a result can disprove it."""
    has_results = False
    for path in blob_paths:
        with io.FileIO(path) as file, suppress(UnavailableError):
            if file.read(len(HEADER)) == HEADER:
                has_results = True
                key = derive_object_key(storage_key, path.name)
                ObjectReader(ObjectFile(file, key)).read_result_chunk(0)
                return True
    return not has_results
