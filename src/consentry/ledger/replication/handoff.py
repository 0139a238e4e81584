"""The clean stop: a node leaves its records and votes with its peers. See docs/protocol.md."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

from consentry.ledger.messages import (
    CALL_TIMEOUT_SECONDS,
    Cursor,
    Handoff,
    LedgerHandOff,
    LedgerNotify,
)
from consentry.ledger.replica import Replica
from consentry.ledger.replication.log import LogClient
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.transport.interface import Peer, Transport

_HANDOFF_TIMEOUT_SECONDS = 2.0  # The node serves nothing meanwhile


@dataclass
class _Entry:
    handoff: Handoff
    is_complete: bool = False
    successor_key: str | None = None  # The boot record of the only boot that may use `handoff`


class Handoffs:
    """Sends this boot's handoff, and holds those of the peers, in memory only."""

    def __init__(
        self, boot_id: str, transport: Transport, replica: Replica, clients: list[LogClient]
    ) -> None:
        self._boot_id = boot_id
        self._transport = transport
        self._replica = replica
        self._clients = {client.node: client for client in clients}
        self._entries: dict[NodeId, _Entry] = {}

    async def send_handoff(self) -> tuple[NodeId, ...]:
        """Stop voting for this boot, and return the peers that hold the handoff, if any do."""
        holders = await self._select_holders()
        if not holders or not self._replica.is_active:  # A boot has at most one set of holders.
            return ()
        self._replica.is_active = False
        request = LedgerHandOff(
            Handoff(self._boot_id, holders, dict(self._replica.store.registers))
        )
        with suppress(ConsentryError):
            await gather_or_cancel(
                self._transport.call(node, request, _HANDOFF_TIMEOUT_SECONDS) for node in holders
            )
            return holders
        return ()

    async def _select_holders(self) -> tuple[NodeId, ...]:
        """Return the first active peers that copy the log, if they complete a majority."""
        end_sequence = self._replica.store.commits.last_sequence
        request = LedgerNotify(Cursor(self._boot_id), end_sequence, [])

        async def notify_peer(node: NodeId) -> NodeId:
            await self._transport.call(node, request, CALL_TIMEOUT_SECONDS)
            return node

        holders, tasks = [], TaskSet()
        try:
            for call in asyncio.as_completed([tasks.start(notify_peer(n)) for n in self._clients]):
                with suppress(ConsentryError):
                    holders.append(await call)
                if len(holders) == len(self._clients) // 2:
                    return tuple(holders)
            return ()
        finally:
            tasks.cancel()

    async def handle_handoff(self, peer: Peer, request: LedgerHandOff) -> None:
        self._replica.verify_active()
        # Before the pull, which proves that the sender's boot was still the latest at this point.
        entry = self._entries[peer.node] = _Entry(request.handoff)
        page = await self._clients[peer.node].pull()
        if page.cursor.boot_id != request.handoff.boot_id:
            raise UnavailableError(f"node {peer.node} has restarted since it sent the handoff")
        entry.is_complete = True

    def consume_handoff(self, node: NodeId, boot_key: str) -> Handoff | None:
        """Return the handoff of `node`, unless a boot other than `boot_key` has asked for it."""
        if (entry := self._entries.get(node)) is None:
            return None
        entry.successor_key = entry.successor_key or boot_key
        return entry.handoff if entry.is_complete and entry.successor_key == boot_key else None
