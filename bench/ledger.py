"""Measures a five-process ledger on loopback and real disks: `python -m bench.ledger`."""

import asyncio
import contextlib
import multiprocessing
import os
import random
import signal
import socket
import statistics
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import click
import psutil
import uvloop

from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.replicated import ReplicatedLedger
from consentry.ledger.storage.database import initialize_database, open_database
from consentry.model.identity import MemberInfo, NodeId, Roster
from consentry.node.provisioning import Endpoint, create_member, write_node_certificate
from consentry.runtime.environment import Environment
from consentry.transport.addresses import split_address
from consentry.transport.network import TlsTransport
from consentry.transport.tls import TlsIdentity

REPLICA_COUNT = 5
CONTRACT = os.urandom(8000)
SCOPE_PREFIXES = [f"scope/counterparty/bank_{index:02d}/" for index in range(30)]


@contextlib.asynccontextmanager
async def open_ledger(
    directory: Path, member: MemberInfo, index: int
) -> AsyncIterator[ReplicatedLedger]:
    node, roster, pem = NodeId(member.name, index), Roster([member]), directory / f"{index}.pem"
    environment = Environment(node, os.urandom(16).hex(), roster, time.time, random.Random())
    transport = TlsTransport(node, roster, TlsIdentity(member.name, pem, pem, [member]))
    transport.listen(*split_address(member.nodes[index].peer_address))
    database = open_database(directory / f"{index}.db", REPLICA_COUNT)
    ledger = ReplicatedLedger(environment, transport, database)
    ledger.start()
    await ledger.wait_until_active()
    try:
        yield ledger
    finally:
        await ledger.stop()
        transport.close()


def run_replica(directory: Path, member: MemberInfo, index: int) -> None:
    async def serve() -> None:
        async with open_ledger(directory, member, index):
            await asyncio.Event().wait()

    uvloop.run(serve())


def create_record(key: str, byte_count: int, group: str = "", subject: str = "") -> Record:
    return Record(key, CONTRACT[:byte_count], time.time(), group, subject and "audit", subject)


async def run_analysis(ledger: ReplicatedLedger) -> None:
    """Issue the operations of one owner in one analysis: approval, two permits, one release."""
    contract_id = os.urandom(32).hex()
    prefixes = [*SCOPE_PREFIXES, f"scope/contract/{contract_id}/"]
    guard = [f"{prefix}00000000/1" for prefix in prefixes]
    await ledger.read_last([*prefixes, "policy/", f"decision/{contract_id}/"])
    await ledger.decide(
        [
            create_record(f"decision/{contract_id}/00000000", 1200, subject=contract_id),
            create_record(f"slot/{contract_id}/00000000", 120),
        ],
        [
            create_record(f"contract/{contract_id}", len(CONTRACT)),
            create_record(f"coverage/{contract_id}/00000000", 1200, subject=contract_id),
        ],
    )
    for group in ("permit", "release", "permit"):
        key = f"{group}/{os.urandom(32).hex()}"
        await ledger.append([create_record(key, 2500, group, contract_id)], guard)
        ledger.publish([create_record(CLOSED_PREFIX + key, 20)])


def get_usage(processes: list[psutil.Process]) -> tuple[float, int]:
    """Return the CPU seconds and the bytes written to files."""
    return (
        sum(sum(process.cpu_times()[:2]) for process in processes),
        sum(process.io_counters().write_chars for process in processes),
    )


async def measure_load(
    label: str,
    ledger: ReplicatedLedger,
    processes: list[psutil.Process],
    concurrency: int,
    seconds: float,
    gap_seconds: float = 0.0,
) -> None:
    durations: list[float] = []

    async def run_analyses() -> None:
        while (start_time := time.monotonic()) < end_time:
            await run_analysis(ledger)
            durations.append((time.monotonic() - start_time) * 1000)
            await asyncio.sleep(gap_seconds)

    end_time = time.monotonic() + seconds
    start_cpu, start_bytes = get_usage(processes)
    await asyncio.gather(*(run_analyses() for _ in range(concurrency)))
    await asyncio.sleep(1.5)  # Includes the deferred copies
    cpu, written_bytes = get_usage(processes)
    count = len(durations)
    print(
        f"{label:<28}{count / seconds:>7,.0f}/s  p50 {statistics.median(durations):6.1f} ms  "
        f"max {max(durations):6.1f} ms  per analysis: CPU {(cpu - start_cpu) / count * 1000:5.2f}"
        f" ms, written {(written_bytes - start_bytes) / count / 1000:5.0f} kB"
    )


async def run_coordinator(
    directory: Path,
    member: MemberInfo,
    replicas: list[psutil.Process],
    history: int,
    seconds: float,
) -> None:
    processes = [psutil.Process(), *replicas]
    async with open_ledger(directory, member, 0) as ledger:
        for _ in range(history // 100):
            await asyncio.gather(*(run_analysis(ledger) for _ in range(100)))
        await asyncio.sleep(20 if history else 1)
        await measure_load("20 per second", ledger, processes, 1, seconds, gap_seconds=0.04)
        for concurrency in (1, 16, 128):
            await measure_load(f"{concurrency} in flight", ledger, processes, concurrency, seconds)
        asyncio.get_running_loop().call_later(0.2, replicas[0].send_signal, signal.SIGSTOP)
        await measure_load("1 in flight, a peer pauses", ledger, processes, 1, seconds)
        replicas[0].send_signal(signal.SIGCONT)
        await asyncio.sleep(20)  # Anti-entropy settles
        megabytes = [round(process.memory_full_info().uss / 1e6) for process in replicas]
        print(f"private memory of the other replicas: {megabytes} MB")
    for label in ("restart", "empty disk"):
        start_time = time.monotonic()
        async with open_ledger(directory, member, 0):
            print(f"{label} to active: {(time.monotonic() - start_time) * 1000:.0f} ms")
        for path in directory.glob("0.db*"):
            path.unlink()


@click.command(help=__doc__)
@click.option("--history", default=0, help="Analyses to store before measuring.")
@click.option("--seconds", default=3.0, help="Duration of each measurement.")
def main(history: int, seconds: float) -> None:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory = Path(name)
        endpoints = []
        for index in range(REPLICA_COUNT):
            reservation = stack.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            unused_ports = 2 * index + 1, 2 * index + 2  # Only the peer port listens.
            endpoints.append(Endpoint("127.0.0.1", reservation.getsockname()[1], *unused_ports))
        identity = create_member("bank", endpoints)
        replicas = []
        for index in range(REPLICA_COUNT):
            write_node_certificate(directory / f"{index}.pem", identity, index)
            initialize_database(directory / f"{index}.db", REPLICA_COUNT)
        for index in range(1, REPLICA_COUNT):
            arguments = (directory, identity.info, index)
            replica = multiprocessing.Process(target=run_replica, args=arguments)
            replica.start()
            stack.callback(replica.kill)
            replicas.append(psutil.Process(replica.pid))
        uvloop.run(run_coordinator(directory, identity.info, replicas, history, seconds))


if __name__ == "__main__":
    main()
