"""Sends a member's reservations under quotas to one of its nodes, which keeps them in memory.

A failover forgets the open reservations, which no safety property depends on. See
journal/quota-reservations.md.
"""

from consentry.consent.resources.peers import PeerResources
from consentry.model.errors import UnavailableError
from consentry.transport.hedging import hedge
from consentry.transport.interface import Request, ResponseT

_SILENCE_SECONDS = 1.0  # A busy node must stay the only one that grants reservations.


def verify_replica_writable(resources: PeerResources) -> None:
    """Pass a reservation on to the next node if the local replica cannot store closures."""
    if (error := resources.ledger.get_status().storage_error) is not None:
        raise UnavailableError(f"node {resources.environment.node} grants no reservation: {error}")


async def call_quota_node(resources: PeerResources, request: Request[ResponseT]) -> ResponseT:
    """Call the first node that answers. A node of version 6 does not, so the next one is called."""
    transport = resources.transport
    nodes = resources.environment.roster.get_member(resources.member).node_ids
    ranked = sorted(nodes, key=lambda node: transport.are_unreachable([node]))
    return await hedge(
        transport, ranked, lambda node: transport.call(node, request), None, _SILENCE_SECONDS
    )
