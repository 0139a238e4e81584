"""Faults of single nodes on this host. The network faults need `nft` and the right to use it.

The schedule is a function of a seed, so hosts that start it together need no coordinator.
"""

import asyncio
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

import psutil

from consentry.devtools.alliance import LocalAlliance, signal_node
from consentry.devtools.layout import NodeEntry
from consentry.devtools.processes import send_signal

FAULT_KINDS = {
    "paused": "the node and its workers are stopped",
    "slow": "they run for 10 ms in every 100",
    "hung_worker": "the node runs, and the workers that it has are stopped",
    "dropped_data_port": "packets from and to its data port are dropped",
    "cut_off": "all its packets are dropped",
    "half_connected": "it answers calls, and its own calls to other members are dropped",
}
FAULT_SECONDS = 10
_SOCKET_POLL_SECONDS = 0.25
_BUSY_POLL_SECONDS, _BUSY_POLL_COUNT = 0.1, 5
_BUSY_ROLES = ("scanner", "sender", "compute")

active_faults: list[tuple[str, str]] = []  # The node and kind of each that this process injects


async def inject_faults(
    nodes: Sequence[NodeEntry], share: float, kinds: Sequence[str], seed: int
) -> None:
    """Until cancelled, keep `share` of `nodes` faulty on average. Skips other hosts' nodes."""
    generator = random.Random(seed)
    started_at = asyncio.get_running_loop().time()
    for number in count(1):
        faulty_nodes = generator.sample(nodes, int(share * len(nodes) + generator.random()))
        faults = [(node, generator.choice(kinds)) for node in faulty_nodes]
        deadline = started_at + number * FAULT_SECONDS
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline), asyncio.TaskGroup() as group:
                for node, kind in faults:
                    if node.is_running:
                        group.create_task(inject_fault(nodes, node, kind))
                await asyncio.Future()


async def inject_fault(nodes: Sequence[NodeEntry], node: NodeEntry, kind: str) -> None:
    """Keep the fault in force until cancelled. A `killed` node stays down."""
    print(f"{time.time():.1f} {node} {kind}", flush=True)
    active_faults.append((str(node), kind))
    try:
        await _apply_fault(nodes, node, kind)
    finally:
        active_faults.remove((str(node), kind))


async def crash_busy_node(alliance: LocalAlliance, bank: str, index: int) -> None:
    """Until cancelled, kill the node whenever it has begun to work, and restart it."""
    while True:
        node, busy_count = alliance.get_node(bank, index), 0
        while busy_count < _BUSY_POLL_COUNT:
            await asyncio.sleep(_BUSY_POLL_SECONDS)
            busy_count += await asyncio.to_thread(_is_busy, node)
        print(f"{time.time():.1f} {node} crashing", flush=True)
        await asyncio.to_thread(alliance.restart_node, bank, index)


def _is_busy(node: NodeEntry) -> bool:
    for process in list_node_processes(node):
        with suppress(psutil.NoSuchProcess):
            if process.name() in _BUSY_ROLES and process.status() == "running":
                return True
    return False


async def _apply_fault(nodes: Sequence[NodeEntry], node: NodeEntry, kind: str) -> None:
    match kind:
        case "killed":
            signal_node(node, signal.SIGKILL)
            await asyncio.Future()
        case "paused":
            with _stop_node(node):
                await asyncio.Future()
        case "slow":
            while True:
                with _stop_node(node):
                    await asyncio.sleep(0.09)
                await asyncio.sleep(0.01)
        case "hung_worker":
            workers = [process for process in list_node_processes(node) if process.pid != node.pid]
            send_signal(workers, signal.SIGSTOP)
            try:
                await asyncio.Future()
            finally:
                send_signal(workers, signal.SIGCONT)
        case "dropped_data_port":
            await _drop_packets(node, [int(node.data_address.rpartition(":")[2])], set())
        case "cut_off":
            await _drop_packets(node, node.ports, {port for item in nodes for port in item.ports})
        case "half_connected":
            # Hosts reuse port numbers, so a few other members stay reachable on several hosts.
            own_ports = {p for item in nodes if item.member == node.member for p in item.ports}
            await _drop_packets(node, [], {p for item in nodes for p in item.ports} - own_ports)


@contextmanager
def _stop_node(node: NodeEntry) -> Iterator[None]:
    signal_node(node, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_node(node, signal.SIGCONT)


def list_node_processes(node: NodeEntry) -> list[psutil.Process]:
    processes = []
    for pid in psutil.pids():
        with suppress(ProcessLookupError, psutil.NoSuchProcess):
            if os.getpgid(pid) == node.pid:
                processes.append(psutil.Process(pid))
    return processes


async def _drop_packets(node: NodeEntry, local_ports: list[int], remote_ports: set[int]) -> None:
    """Drop the traffic of `local_ports`, and of the node's own connections to `remote_ports`.

    Packets do not name their process, so a new connection works until the next poll finds it.
    """
    table = f"inet consentry_fault_{node.pid}"
    elements = f"elements = {{ {', '.join(map(str, local_ports))} }};" if local_ports else ""
    _run_nft(f"""table {table} {{
        set ports {{ type inet_service; {elements} }}
        set connections {{ type inet_service . inet_service; }}
        chain input {{
            type filter hook input priority 0;
            tcp dport @ports drop; tcp dport . tcp sport @connections drop;
            iif lo tcp sport @ports drop; iif lo tcp sport . tcp dport @connections drop;
        }}
        chain output {{
            type filter hook output priority 0;
            oif != lo tcp sport @ports drop; oif != lo tcp sport . tcp dport @connections drop;
        }}
    }}""")
    try:
        while remote_ports:
            pairs = await asyncio.to_thread(_list_connections, node)
            if added := [
                f"{local} . {remote}" for local, remote in pairs if remote in remote_ports
            ]:
                _run_nft(f"add element {table} connections {{ {', '.join(added)} }}")
            await asyncio.sleep(_SOCKET_POLL_SECONDS)
        await asyncio.Future()
    finally:
        _run_nft(f"delete table {table}")


def _list_connections(node: NodeEntry) -> set[tuple[int, int]]:
    """Return the local and remote port of each TCP connection of the node and its workers."""
    targets = set()
    for process in list_node_processes(node):
        with suppress(OSError):
            for entry in os.scandir(f"/proc/{process.pid}/fd"):
                with suppress(OSError):
                    targets.add(os.readlink(entry.path))
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {
        (int(row[1][-4:], 16), int(row[2][-4:], 16))
        for row in rows
        if f"socket:[{row[9]}]" in targets
    }


def _run_nft(script: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)
