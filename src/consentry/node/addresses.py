"""Lets a member's nodes find a replacement at a new address before the roster names it.

A roster change needs the ledger, whose recovery may be waiting for that very node.
"""

import asyncio
import logging
from collections import defaultdict
from typing import ClassVar

from msgspec import Struct

from consentry.ledger.clock import ReadClock
from consentry.ledger.interface import Ledger
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeAddress, NodeId
from consentry.node.roster_store import RosterStore
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.transport.interface import Peer, Request, Transport

_INTERVAL_SECONDS = 2.0
_IDLE_INTERVAL_SECONDS = 20.0
_PROBE_TIMEOUT_SECONDS = 2.0
_CALL_TIMEOUT_SECONDS = 5 * _PROBE_TIMEOUT_SECONDS

_logger = logging.getLogger(__name__)


class KnownAddresses(Struct, frozen=True):
    addresses: tuple[NodeAddress, ...]  # At which the callee reaches the member's nodes
    has_moved: bool  # Whether it reaches the caller only because of an announcement


class AnnounceAddress(Request[KnownAddresses], frozen=True):
    tag = "AnnounceAddress"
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
        self._probe_locks: defaultdict[NodeId, asyncio.Lock] = defaultdict(asyncio.Lock)

    def start(self) -> None:
        self._transport.register(AnnounceAddress, self._handle_announcement)
        self._tasks.start(self._announce_address())

    async def stop(self) -> None:
        await self._tasks.stop()

    async def _announce_address(self) -> None:
        """Repeat forever, since a peer may at any time be restored with an old roster."""
        local_node, roster = self._environment.node, self._environment.roster
        provisioned = self._roster_store.get_provisioned_addresses()
        request = AnnounceAddress(provisioned[local_node.index])
        peers = [
            node for node in roster.get_member(local_node.member).node_ids if node != local_node
        ]
        has_moved = False
        while peers:
            calls = [self._transport.call(node, request, _CALL_TIMEOUT_SECONDS) for node in peers]
            outcomes = await asyncio.gather(*calls, return_exceptions=True)
            if replies := [item for item in outcomes if isinstance(item, KnownAddresses)]:
                has_moved = any(reply.has_moved for reply in replies)
            # Two nodes that have both moved cannot announce that to each other.
            for addresses in dict.fromkeys([*(item.addresses for item in replies), provisioned]):
                if not self._ledger.is_active:
                    await gather_or_cancel(self._try_address(n, addresses[n.index]) for n in peers)
            is_idle = self._ledger.is_active and not has_moved
            await asyncio.sleep(_IDLE_INTERVAL_SECONDS if is_idle else _INTERVAL_SECONDS)

    async def _handle_announcement(self, peer: Peer, request: AnnounceAddress) -> KnownAddresses:
        """TLS has authenticated the node. Its directory may name an address that it has left."""
        await self._try_address(peer.node, request.address)
        has_moved = self._roster_store.is_overridden(peer.node.index)
        return KnownAddresses(self._get_addresses(), has_moved)

    def _get_addresses(self) -> tuple[NodeAddress, ...]:
        return self._environment.roster.get_member(self._environment.member).nodes

    async def _try_address(self, node: NodeId, address: NodeAddress) -> None:
        """Use `address` if `node` answers there, and not at its current one."""
        async with self._probe_locks[node]:
            current = self._get_addresses()[node.index]
            if address == current or await self._is_reachable(node):
                return
            self._roster_store.override_address(node.index, address)
            if await self._is_reachable(node):
                _logger.warning(
                    "node %s has moved to %s; record that with `consentry roster add`",
                    node,
                    address.peer_address,
                )
            elif self._get_addresses()[node.index] == address:  # No later roster has arrived.
                self._roster_store.override_address(node.index, current)

    async def _is_reachable(self, node: NodeId) -> bool:
        try:
            await self._transport.call(node, ReadClock(has_changed=False), _PROBE_TIMEOUT_SECONDS)
        except UnavailableError:
            return False
        return True
