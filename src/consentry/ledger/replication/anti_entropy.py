"""Background repair: after the local log has grown, every peer is asked to pull it."""

import asyncio
import contextlib

from consentry.ledger.interface import Record
from consentry.ledger.messages import CALL_TIMEOUT_SECONDS, Cursor, LedgerNotify
from consentry.ledger.replica import Replica
from consentry.ledger.replication.log import LogClient
from consentry.ledger.replication.quorum import COPY_DELAY_SECONDS
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.runtime.tasks import TaskSet
from consentry.transport.interface import Peer, Transport

# Coordinators send every record to every replica, so this delay matters only after a fault.
NOTIFY_DELAY_SECONDS = 15.0
# A notification leaves out the records of this last period, whose copies are still under way.
_COPY_SECONDS = 2 * COPY_DELAY_SECONDS


class AntiEntropy:
    """Has no task or timer while every peer has pulled the whole local log."""

    def __init__(
        self, boot_id: str, transport: Transport, replica: Replica, clients: list[LogClient]
    ) -> None:
        self._transport = transport
        self._replica = replica
        self._store = replica.store
        self._clients = {client.node: client for client in clients}
        self._boot_id = boot_id
        self._pulled_sequences = dict.fromkeys(self._clients, 0)  # As each peer last confirmed
        self._notifiers: dict[NodeId, asyncio.Task[None]] = {}
        self._pulls: dict[NodeId, asyncio.Task[None]] = {}

    def start(self) -> None:
        self._store.listeners.append(self._handle_record)
        self._start_notifiers()
        for node in self._clients:  # Recovery may have finished without some of them.
            self.start_pull(node)

    def get_tasks(self) -> list["asyncio.Task[None]"]:
        return [*self._notifiers.values(), *self._pulls.values()]

    def start_pull(self, node: NodeId) -> None:
        if node not in self._pulls and self._replica.is_active:
            self._pulls[node] = asyncio.create_task(self._pull(node))

    async def catch_up(self) -> bool:
        """Pull from enough peers to have every acknowledged record. Return False if too few do."""
        remaining_count = len(self._clients) // 2
        tasks = TaskSet()
        try:
            for pull in asyncio.as_completed(
                [tasks.start(c.pull()) for c in self._clients.values()]
            ):
                with contextlib.suppress(ConsentryError):
                    await pull
                    if not (remaining_count := remaining_count - 1):
                        break
        finally:
            tasks.cancel()
        return remaining_count <= 0

    async def handle_notify(self, peer: Peer, request: LedgerNotify) -> None:
        self._replica.verify_active()
        await self._clients[peer.node].catch_up(request)
        # The caller stops notifying after this reply, so a full disk must fail it.
        await self._store.commits.resolve_when_synced()

    def _handle_record(self, record: Record, is_new_key: bool) -> None:
        if len(self._notifiers) < len(self._clients):
            self._start_notifiers()

    def _start_notifiers(self) -> None:
        for node in self._clients:
            if node not in self._notifiers and self._replica.is_active:
                self._notifiers[node] = asyncio.create_task(self._notify(node))

    async def _pull(self, node: NodeId) -> None:
        try:
            with contextlib.suppress(ConsentryError):
                await self._clients[node].pull()
        finally:
            del self._pulls[node]

    async def _notify(self, node: NodeId) -> None:
        commits = self._store.commits
        pulled_sequence = self._pulled_sequences[node]
        try:
            while pulled_sequence != commits.last_sequence:
                await asyncio.sleep(NOTIFY_DELAY_SECONDS - _COPY_SECONDS)
                sequence = commits.last_sequence
                await asyncio.sleep(_COPY_SECONDS)
                fingerprints = self._store.fingerprints.list_range(pulled_sequence, sequence)
                request = LedgerNotify(
                    Cursor(self._boot_id, pulled_sequence), sequence, fingerprints
                )
                try:
                    await self._transport.call(node, request, CALL_TIMEOUT_SECONDS)
                except ConsentryError:
                    continue
                pulled_sequence = sequence
        finally:
            self._pulled_sequences[node] = pulled_sequence
            del self._notifiers[node]
