"""Lets a member's nodes find a replacement at a new address before the roster names it.

A roster change needs the ledger, whose recovery may be waiting for that very node.
"""

import asyncio
import logging
from typing import ClassVar

from consentry.ledger.clock import ReadClock
from consentry.ledger.interface import Ledger
from consentry.model.environment import Environment
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeAddress, NodeId
from consentry.model.tasks import TaskSet
from consentry.node.roster_store import RosterStore
from consentry.transport.interface import Peer, Request, Transport

_INTERVAL_SECONDS = 2.0
_PROBE_TIMEOUT_SECONDS = 2.0

_logger = logging.getLogger(__name__)


class AnnounceAddress(Request[bool], frozen=True):
    """Returns whether the callee reaches the caller only because of this announcement."""

    is_internal: ClassVar[bool] = True
    address: NodeAddress


class AddressAnnouncer:
    def __init__(
        self,
        environment: Environment,
        transport: Transport,
        ledger: Ledger,
        roster_store: RosterStore,
    ) -> None:
        self._environment = environment
        self._transport = transport
        self._ledger = ledger
        self._roster_store = roster_store
        self._tasks = TaskSet()

    def start(self) -> None:
        self._transport.register(AnnounceAddress, self._handle_announcement)
        self._tasks.start(self._announce_address())

    async def stop(self) -> None:
        await self._tasks.stop()

    async def _announce_address(self) -> None:
        """Repeat until the roster has the address, since a peer that restarts forgets it."""
        local_node, roster = self._environment.node, self._environment.roster
        request = AnnounceAddress(self._roster_store.get_provisioned_address())
        peers = [
            node for node in roster.get_member(local_node.member).node_ids if node != local_node
        ]
        has_moved = False
        while True:
            was_active = self._ledger.is_active
            calls = [self._transport.call(node, request) for node in peers]
            replies = await asyncio.gather(*calls, return_exceptions=True)
            if answers := [reply for reply in replies if isinstance(reply, bool)]:
                has_moved = any(answers)
            if was_active and not has_moved:
                return
            await asyncio.sleep(_INTERVAL_SECONDS)

    async def _handle_announcement(self, peer: Peer, request: AnnounceAddress) -> bool:
        """TLS has authenticated the node. Its directory may name an address that it has left."""
        node, store = peer.node, self._roster_store
        current = self._environment.roster.get_member(node.member).nodes[node.index]
        if request.address != current and not await self._is_reachable(node):
            store.override_address(node.index, request.address)
            if await self._is_reachable(node):
                _logger.warning(
                    "node %s has moved to %s; record that with `consentry roster add`",
                    node,
                    request.address.peer_address,
                )
            else:
                store.override_address(node.index, None)
        return store.is_overridden(node.index)

    async def _is_reachable(self, node: NodeId) -> bool:
        try:
            await self._transport.call(node, ReadClock(has_changed=False), _PROBE_TIMEOUT_SECONDS)
        except UnavailableError:
            return False
        return True
