"""Finds nodes of this member that run, but that their certificates keep out of a recovery."""

import asyncio
import ssl
from contextlib import closing
from typing import Literal

from consentry.ledger.replication.history import HISTORY_PREFIX
from consentry.model.errors import ConflictError
from consentry.model.identity import MemberInfo, NodeId
from consentry.model.tls import parse_node_certificate
from consentry.node.context import NodeContext
from consentry.transport.addresses import split_address
from consentry.transport.tls import TlsIdentity

_HANDSHAKE_TIMEOUT_SECONDS = 2.0
_CERTIFICATE_HAS_EXPIRED = 10  # X509_V_ERR_CERT_HAS_EXPIRED


async def check_no_excluded_node(context: NodeContext) -> None:
    """Raise `ConflictError` if an unreached node runs with other keys.

    The end of the recovery would abandon its ledger, which may be the only one with any records.
    A thief may run a revoked node, so that one counts only while the reachable ledgers are blank.
    """
    config = context.config
    member = context.environment.roster.get_member(config.member)
    identity = TlsIdentity(config.member, config.certificate_path, config.key_path, [member])
    nodes = context.ledger.get_status().waiting_for
    results = await asyncio.gather(*(_probe_certificate(identity, member, node) for node in nodes))
    states = dict(zip(map(str, nodes), results, strict=True))
    if names := [name for name, state in states.items() if state == "outdated"]:
        raise ConflictError(
            f"{' and '.join(names)} runs, but a certificate keeps it from connecting to "
            f"{config.node}. Run `consentry member rotate-keys` first (`renew` for an expired "
            "one), or stop the node whose records are to be discarded"
        )
    names = [name for name, state in states.items() if state == "revoked"]
    if names and context.ledger.get_last_local(HISTORY_PREFIX) is None:
        raise ConflictError(
            f"every reachable ledger is blank, and {' and '.join(names)} runs with a revoked key. "
            "If it is from a backup that precedes the theft, stop it, copy node.pem, roster.json "
            "and secrets.json from the output of `consentry member replace-node` into its "
            "directory, and start it. Otherwise replace it"
        )


async def _probe_certificate(
    identity: TlsIdentity, member: MemberInfo, node: NodeId
) -> Literal["outdated", "revoked"] | None:
    """In TLS 1.3, a client completes the handshake even if the server refuses its certificate."""
    host, port = split_address(member.nodes[node.index].peer_address)
    tls_context = identity.get_client_context(member.name)
    try:
        async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
            transport, _ = await asyncio.get_running_loop().create_connection(
                asyncio.Protocol, host, port, ssl=tls_context, server_hostname=identity.server_name
            )
    except ssl.SSLCertVerificationError as error:
        return "outdated" if error.verify_code == _CERTIFICATE_HAS_EXPIRED else None
    except OSError:
        return None
    with closing(transport):
        indexes, version = parse_node_certificate(transport.get_extra_info("peercert") or {})
    keys = [k for k in member.list_keys() if (k.index, k.first_version) == (node.index, version)]
    if indexes != [node.index]:
        return None
    if any(key.is_revoked for key in keys):
        return "revoked"
    return "outdated" if all(key.end_version is not None for key in keys) else None
