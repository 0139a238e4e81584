"""Mutual TLS 1.3 between nodes, with one certificate authority per member.

A context trusts a member's root from the first connection with that member. OpenSSL finds issuers
by name, so a root whose subject is not derived from its member's name gets contexts of its own,
where it cannot shadow another. A client names its own root's fingerprint as the server name. That
claim is not trusted: `authenticate` identifies the member by the root that verified the chain.
"""

import hashlib
import socket
import ssl
import struct
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from typing import Any, cast

from cryptography import x509

from consentry.model.errors import AuthenticationError
from consentry.model.identity import MemberInfo, NodeId
from consentry.model.tls import create_tls_context, parse_node_certificate

_TCP_THIN_LINEAR_TIMEOUTS = 16  # From linux/tcp.h
_SHARED_ROOTS = ""
_LINGER_ZERO = struct.pack("ii", 1, 0)

TlsConnection = ssl.SSLObject | ssl.SSLSocket


def compute_fingerprint(certificate_pem: str) -> str:
    """Return the SHA-256 of the certificate's DER encoding, in hexadecimal."""
    return hashlib.sha256(ssl.PEM_cert_to_DER_cert(certificate_pem)).hexdigest()


def set_linear_timeouts(tcp_socket: socket.socket) -> None:
    """Retransmit a few packets in flight without backoff, so that losses cause no long silence."""
    tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)


def set_abortive_close(tcp_socket: socket.socket) -> None:
    """Make `close` and process exit discard unsent bytes and reset the connection."""
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER_ZERO)


def create_certificate_name(member: str, common_name: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(x509.NameOID.ORGANIZATION_NAME, member),
            x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name),
        ]
    )


def create_authority_name(member: str) -> x509.Name:
    return create_certificate_name(member, "Consentry member authority")


def _create_context(*, is_server: bool) -> ssl.SSLContext:
    context = create_tls_context(is_server=is_server)
    context.check_hostname = False  # `authenticate` checks the node identity instead
    context.verify_mode = ssl.CERT_REQUIRED
    if is_server:
        context.num_tickets = 0  # A resumed session has no verified chain
    return context


def _format_server_name(fingerprint: str) -> str:
    return f"{fingerprint[:32]}.{fingerprint[32:]}.invalid"  # A DNS label has at most 63 bytes


class TlsIdentity:
    """The TLS contexts of one node of `member`, created on first use."""

    def __init__(
        self, member: str, certificate_path: Path, key_path: Path, members: Iterable[MemberInfo]
    ) -> None:
        self._member = member
        self._certificate_path = certificate_path
        self._key_path = key_path
        self._contexts: dict[tuple[str, bool], ssl.SSLContext] = {}  # By root, and `is_server`
        self._fingerprints: dict[str, str] = {}
        self.replace_members(members)

    @property
    def server_name(self) -> str:
        """The `server_hostname` that this node must send when it connects as a client."""
        return _format_server_name(self._fingerprints[self._member])

    @cached_property
    def _accept_context(self) -> ssl.SSLContext:
        context = _create_context(is_server=True)
        context.sni_callback = self._select_context
        return context

    def replace_members(self, members: Iterable[MemberInfo]) -> None:
        members = list(members)
        fingerprints = {item.name: compute_fingerprint(item.ca_certificate) for item in members}
        if not self._fingerprints.items() <= fingerprints.items():
            self._contexts.clear()  # A root cannot be unloaded.
        self._fingerprints = fingerprints
        self._members_by_server_name = {
            _format_server_name(self._fingerprints[member.name]): member for member in members
        }

    def copy_with_members(self, members: Iterable[MemberInfo]) -> "TlsIdentity":
        return TlsIdentity(self._member, self._certificate_path, self._key_path, members)

    def reload_certificate(self) -> None:
        """Use the current content of the certificate and key files for new connections."""
        self._contexts.clear()

    def get_client_context(self, member: str) -> ssl.SSLContext:
        """Return a context that trusts `member`, among others. `authenticate` checks the peer."""
        if member not in self._fingerprints:
            raise AuthenticationError(f"member {member!r} is not in the roster")
        info = self._members_by_server_name[_format_server_name(self._fingerprints[member])]
        return self._get_context(info, is_server=False)

    def get_server_context(self) -> ssl.SSLContext:
        """Return the context for accepted connections. It trusts no root until one is selected."""
        return self._accept_context

    def authenticate(self, connection: TlsConnection, expected: NodeId | None = None) -> NodeId:
        """Return the peer of a completed handshake, which must be `expected` if that is given."""
        # `get_verified_chain` is public from Python 3.13, and on the wrapped object from 3.10.
        chain = cast("Any", connection)._sslobj.get_verified_chain()
        if not chain:
            raise AuthenticationError("the peer presented no verified certificate chain")
        fingerprint = compute_fingerprint(chain[-1].public_bytes())
        member = self._members_by_server_name.get(_format_server_name(fingerprint))
        if member is None:
            raise AuthenticationError(f"root certificate {fingerprint} is not in the roster")
        indexes, version = parse_node_certificate(chain[0].get_info())
        if len(indexes) != 1 or indexes[0] >= len(member.nodes):
            raise AuthenticationError(
                f"the certificate must name one of the {len(member.nodes)} nodes of "
                f"{member.name}, but names indexes {indexes}"
            )
        node = NodeId(member.name, indexes[0])
        if version < member.get_certificate_floor(node.index):
            raise AuthenticationError(f"this certificate of {node} was retired or revoked")
        if expected is not None and node != expected:
            raise AuthenticationError(f"expected node {expected}, but reached {node}")
        return node

    def _get_context(self, member: MemberInfo, *, is_server: bool) -> ssl.SSLContext:
        root = member.ca_certificate
        context = self._contexts.get((root, is_server))
        if context is not None:
            return context
        # Loading the node's key costs four times as much as adding a root.
        shared_key = _SHARED_ROOTS if self._can_share_context(member) else root
        context = self._contexts.get((shared_key, is_server))
        if context is None:
            context = _create_context(is_server=is_server)
            context.load_cert_chain(self._certificate_path, self._key_path)
        context.load_verify_locations(cadata=root)
        self._contexts[root, is_server] = self._contexts[shared_key, is_server] = context
        return context

    def _can_share_context(self, member: MemberInfo) -> bool:
        # In every handshake of a context that trusts the node's own root, OpenSSL verifies the
        # node's certificate and appends that root, which the peer then has to parse.
        if member.name == self._member:
            return False
        subject = x509.load_pem_x509_certificate(member.ca_certificate.encode()).subject
        return subject == create_authority_name(member.name)

    def _select_context(
        self, connection: TlsConnection, server_name: str | None, _context: object
    ) -> int | None:
        member = self._members_by_server_name.get(server_name or "")
        if member is None:
            return ssl.ALERT_DESCRIPTION_UNKNOWN_CA
        # OpenSSL verifies the client against the store of the context that is set here.
        connection.context = self._get_context(member, is_server=True)
        return None
