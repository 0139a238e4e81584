"""The product's ledger, called from another member as an escrow requests a permit."""

import asyncio
import contextlib
import multiprocessing
import os
import random
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import uvloop

from bench.alternatives.groups import GUARD, PERMIT, provision_member
from bench.ledger import REPLICA_COUNT
from consentry.ledger.interface import GuardError, Record
from consentry.ledger.replicated import ReplicatedLedger
from consentry.ledger.storage.database import initialize_database, open_database
from consentry.model.identity import MemberInfo, NodeId, Roster
from consentry.runtime.environment import Environment
from consentry.transport.addresses import split_address
from consentry.transport.hedging import call_member
from consentry.transport.interface import Peer, Request
from consentry.transport.network import TlsTransport
from consentry.transport.tls import TlsIdentity


class AppendPermit(Request[bool], frozen=True):
    tag = "AppendPermit"
    key: str


class CountPermits(Request[int], frozen=True):
    tag = "CountPermits"
    keys: Sequence[str]


class LedgerGroup:
    def __init__(self, transport: TlsTransport, pids: list[int]) -> None:
        self.pids = pids
        self._transport = transport

    async def append(self, key: str) -> bool:
        return await call_member(self._transport, "bank", AppendPermit(key))

    async def count_records(self, keys: Sequence[str]) -> int:
        return await call_member(self._transport, "bank", CountPermits(keys))

    async def find_primary(self) -> int:
        return self._transport.rank_nodes("bank")[0].index


@contextlib.asynccontextmanager
async def open_ledger_group(directory: Path) -> AsyncIterator[LedgerGroup]:
    async with contextlib.AsyncExitStack() as stack:
        members = [
            provision_member(directory / name, name, stack).info for name in ("bank", "escrow")
        ]
        context = multiprocessing.get_context("spawn")
        barrier = context.Barrier(REPLICA_COUNT + 1)
        pids = []
        for index in range(REPLICA_COUNT):
            process = context.Process(target=run_node, args=(directory, members, index, barrier))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            pids.append(process.pid)
        await asyncio.to_thread(barrier.wait, 120)
        transport = create_transport(directory, members, NodeId("escrow", 0))
        stack.callback(transport.close)
        yield LedgerGroup(transport, pids)


def create_transport(directory: Path, members: list[MemberInfo], node: NodeId) -> TlsTransport:
    pem = directory / node.member / f"{node.index}.pem"
    return TlsTransport(node, Roster(members), TlsIdentity(node.member, pem, pem, members))


def run_node(directory: Path, members: list[MemberInfo], index: int, barrier) -> None:
    """Serve until killed. Waits at `barrier` once the ledger is active."""

    async def serve() -> None:
        node, path = NodeId("bank", index), directory / f"{index}.db"
        initialize_database(path, REPLICA_COUNT)
        transport = create_transport(directory, members, node)
        transport.listen(*split_address(members[0].nodes[index].peer_address))
        boot_id = os.urandom(16).hex()
        environment = Environment(node, boot_id, Roster(members), time.time, random.Random())
        ledger = ReplicatedLedger(environment, transport, open_database(path, REPLICA_COUNT))

        async def append_permit(_: Peer, request: AppendPermit) -> bool:
            record = Record(request.key, PERMIT, time.time(), "permit", "audit", request.key)
            try:
                await ledger.append([record], GUARD)
            except GuardError:
                return False
            return True

        async def count_permits(_: Peer, request: CountPermits) -> int:
            records = await ledger.read(request.keys)
            return sum(record.value == PERMIT for record in records.values())

        transport.register(AppendPermit, append_permit)
        transport.register(CountPermits, count_permits)
        ledger.start()
        await ledger.wait_until_active()
        await asyncio.to_thread(barrier.wait)
        await asyncio.Event().wait()

    uvloop.run(serve())
