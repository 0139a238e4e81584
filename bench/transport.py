"""Measures the transport between two processes on loopback: `python -m bench.transport`."""

import asyncio
import multiprocessing
import os
import random
import signal
import socket
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from multiprocessing.synchronize import Event
from pathlib import Path

import click
import psutil
import uvloop

from consentry.model.identity import MemberInfo, NodeId, Roster
from consentry.node.provisioning import Endpoint, create_member, write_node_certificate
from consentry.transport.addresses import split_address
from consentry.transport.hedging import call_member
from consentry.transport.interface import Lane, Peer, Request
from consentry.transport.network import TlsTransport
from consentry.transport.tls import TlsIdentity

CLIENT, SERVER = NodeId("client", 0), NodeId("server", 0)
DURATION_SECONDS = 1.0


class Echo(Request[bytes], frozen=True):
    data: bytes


class Download(Request[bytes], frozen=True):
    lane = Lane.DELIVERY
    byte_count: int


class Stall(Request[None], frozen=True):
    """Occupies the server's event loop, as CPU-bound handlers or a busy machine do."""

    seconds: float


def create_transport(directory: Path, node: NodeId, members: list[MemberInfo]) -> TlsTransport:
    path = directory / f"{node.member}.pem"
    return TlsTransport(node, Roster(members), TlsIdentity(node.member, path, path, members))


def stall_loop(peer: Peer, request: Stall) -> None:
    time.sleep(request.seconds)


def run_server(directory: Path, members: list[MemberInfo], ready: Event) -> None:
    async def serve() -> None:
        transport = create_transport(directory, SERVER, members)
        transport.register(Echo, lambda peer, request: request.data)
        transport.register(Download, lambda peer, request: bytes(request.byte_count))
        transport.register(Stall, stall_loop)
        transport.listen(*split_address(members[1].nodes[0].peer_address))
        ready.set()
        await asyncio.Event().wait()

    uvloop.run(serve())


async def measure_rate(
    label: str, server: psutil.Process, concurrency: int, call: Callable[[], Awaitable[object]]
) -> None:
    async def run_calls() -> int:
        count = 0
        while time.monotonic() < end_time:
            await call()
            count += 1
        return count

    await call()
    end_time = time.monotonic() + DURATION_SECONDS
    client_start, server_start = time.process_time(), sum(server.cpu_times()[:2])
    count = sum(await asyncio.gather(*(run_calls() for _ in range(concurrency))))
    client_seconds = time.process_time() - client_start
    server_seconds = sum(server.cpu_times()[:2]) - server_start
    print(
        f"{label:<34}{count / DURATION_SECONDS:>10,.0f}/s   CPU microseconds per call: "
        f"client {client_seconds / count * 1e6:.1f}, server {server_seconds / count * 1e6:.1f}"
    )


async def wait_until_trusted(transport: TlsTransport) -> None:
    while transport.is_suspected(SERVER):
        await asyncio.sleep(0.001)


async def measure_detection(transport: TlsTransport, server: psutil.Process) -> None:
    durations = []
    for _ in range(5):
        watch = asyncio.create_task(transport.wait_until_silent(SERVER))
        await asyncio.sleep(random.uniform(0.02, 0.1))
        server.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        await watch
        durations.append((time.monotonic() - start_time) * 1000)
        await asyncio.sleep(1.1)
        server.send_signal(signal.SIGCONT)
        await wait_until_trusted(transport)
        await asyncio.sleep(0.5)  # A peer that has just resumed is not probed.
    print(
        f"SIGSTOP detected: median {statistics.median(durations):.0f}, max {max(durations):.0f} ms"
    )


async def measure_false_alarms(transport: TlsTransport, mean_stall_seconds: float) -> None:
    call_count = alarm_count = 0
    end_time = time.monotonic() + 8 * DURATION_SECONDS
    while time.monotonic() < end_time:
        call = transport.call(SERVER, Stall(random.expovariate(1 / mean_stall_seconds)))
        await asyncio.sleep(0)
        watch = asyncio.create_task(transport.wait_until_silent(SERVER))
        await call
        call_count += 1
        alarm_count += not watch.cancel()
    print(
        f"stalls of mean {mean_stall_seconds * 1000:.0f} ms: {alarm_count} alarms in {call_count}"
    )


async def run_client(directory: Path, members: list[MemberInfo], server: psutil.Process) -> None:
    transport = create_transport(directory, CLIENT, members)
    request = Echo(os.urandom(200))

    def reconnect() -> Awaitable[bytes]:
        transport.reset_deliveries(SERVER)
        return transport.call(SERVER, Download(0))

    for concurrency in (1, 16, 256):
        label = f"200 B, {concurrency} in flight"
        await measure_rate(label, server, concurrency, lambda: transport.call(SERVER, request))
    affinity = next(
        key for key in map(str, range(100)) if transport.rank_nodes("server", key)[0] == SERVER
    )
    await measure_rate(
        "200 B, 256 in flight, hedged",
        server,
        256,
        lambda: call_member(transport, "server", request, affinity=affinity),
    )
    download = Download(2**20)
    await measure_rate("1 MiB, 4 in flight", server, 4, lambda: transport.call(SERVER, download))
    await measure_rate("handshake and call", server, 1, reconnect)
    await measure_detection(transport, server)
    for mean_stall_seconds in (0.02, 0.1):
        await measure_false_alarms(transport, mean_stall_seconds)
    transport.close()


@click.command(help=__doc__)
def main() -> None:
    with tempfile.TemporaryDirectory() as name, socket.socket() as reservation:
        directory = Path(name)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        # Only the first endpoint listens. The others are distinct loopback addresses.
        endpoints = [Endpoint(f"127.0.0.{index}", port, 1, 2) for index in (1, 2, 3)]
        identities = [create_member(node.member, endpoints) for node in (CLIENT, SERVER)]
        for identity in identities:
            write_node_certificate(directory / f"{identity.name}.pem", identity, 0)
        members = [identity.info for identity in identities]
        ready = multiprocessing.Event()
        server = multiprocessing.Process(target=run_server, args=(directory, members, ready))
        server.start()
        try:
            ready.wait()
            uvloop.run(run_client(directory, members, psutil.Process(server.pid)))
        finally:
            server.kill()


if __name__ == "__main__":
    main()
