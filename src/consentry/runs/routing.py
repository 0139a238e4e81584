"""Chooses the node of another member at which a run starts."""

import asyncio
from collections.abc import Iterable

from consentry.consent.resources.peers import PeerResources
from consentry.model.identity import NodeId
from consentry.runs.escrow_levels import EscrowLevels
from consentry.runs.escrow_outages import EscrowOutages
from consentry.runs.unreachable_peers import UnreachablePeerCache
from consentry.transport.hedging import hedge
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Request, ResponseT

_SPREAD_SECONDS = 5.0
# Affinities that all callers share. They select different nodes, so the two roles do not compete.
_APPROVER_AFFINITY = ""
ESCROW_AFFINITY = "attempt"


class Router:
    """Sends every caller to one node of a member, until that node or an escrow reports load.

    Requests that meet on one node share its ledger batches, connections, workers and caches.
    """

    def __init__(self, resources: PeerResources) -> None:
        self._resources = resources
        self._busy_until: dict[str, float] = {}
        self._loaded_until = 0.0
        self.unreachable_peers = UnreachablePeerCache()
        self.escrow_levels = EscrowLevels()
        self.escrow_outages = EscrowOutages(resources)
        self._is_rule_approval: dict[str, bool] = {}  # By approver

    def report_answer(self, member: str, *, is_rule_approval: bool) -> None:
        self._is_rule_approval[member] = is_rule_approval

    def expects_rule_approvals(self, members: Iterable[str]) -> bool:
        """Return False if one of `members` last refused, was unreachable or asked an officer."""
        return all(self._is_rule_approval.get(member, True) for member in members)

    def report_load(self) -> None:
        """Spread over the hosts of every member for a while, since many runs are in progress."""
        self._loaded_until = asyncio.get_running_loop().time() + _SPREAD_SECONDS

    def report_busy(self, member: str) -> None:
        self._busy_until[member] = asyncio.get_running_loop().time() + _SPREAD_SECONDS

    async def call_approver(
        self,
        member: str,
        request: Request[ResponseT],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> ResponseT:
        transport = self._resources.transport
        return await hedge(
            transport,
            self.rank_approver_nodes(member),
            lambda node: transport.call(node, request, timeout_seconds),
        )

    def rank_approver_nodes(self, member: str, affinity: str | None = None) -> list[NodeId]:
        """Under load, the order depends on `affinity`, or else on this node."""
        transport = self._resources.transport
        if member == self._resources.member:
            return transport.rank_nodes(member)
        now = asyncio.get_running_loop().time()
        is_spread = self._busy_until.get(member, 0.0) > now or (
            self._loaded_until > now and self._has_several_hosts(member)
        )
        return transport.rank_nodes(member, affinity if is_spread else _APPROVER_AFFINITY)

    def _has_several_hosts(self, member: str) -> bool:
        """Nodes that share a host add no core or link, only an event loop."""
        nodes = self._resources.environment.roster.get_member(member).nodes
        return len({node.peer_address.rpartition(":")[0] for node in nodes}) > 1
