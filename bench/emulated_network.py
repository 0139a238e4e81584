"""Hosts in network namespaces, joined by rate-limited links with tail-drop queues.

A process forwards the packets between TUN devices, so the kernel needs no netem. As with a switch,
the senders get no backpressure from the queues. Creating the namespaces needs root.
"""

import ctypes
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

_CLONE_NEWNET = 0x40000000
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_TUN_FLAGS = 0x0001 | 0x1000 | 0x4000  # IFF_TUN, IFF_NO_PI, IFF_VNET_HDR
_OFFLOAD_FLAGS = 0x01 | 0x02  # TUN_F_CSUM, TUN_F_TSO4
_DESTINATION_BYTES = slice(26, 30)  # After the 10 bytes of `virtio_net_hdr`
_LOCAL_ROUND_TRIP_SECONDS = 0.001
_PAUSE_INTERVAL_SECONDS = 0.05

_libc = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Host:
    address: str  # In 10.0.0.0/8
    site: str
    megabits_per_second: float  # In each direction


@dataclass(frozen=True, kw_only=True)
class NetworkOptions:
    round_trip_seconds: float = 0.03  # Between sites
    queue_seconds: float = 0.1
    mtu: int = 1500
    congestion_control: str = "reno"  # The hosts' default. Every kernel allows Reno
    # The mean length of the forwarder's pauses, which imitate a tunnel that lacks CPU time
    pause_seconds: float = 0.0


@dataclass
class LinkStatistics:
    byte_count: int = 0
    drop_count: int = 0
    queue_delays: list[float] = field(default_factory=list)  # In seconds, of each packet


@dataclass
class _Queue:
    bytes_per_second: float
    capacity_seconds: float
    idle_time: float = 0.0  # When its last packet will have left
    statistics: LinkStatistics = field(default_factory=LinkStatistics)

    def add_packet(self, now: float, byte_count: int) -> float | None:
        """Return the packet's departure time, or None if it is dropped."""
        delay_seconds = max(0.0, self.idle_time - now)
        if delay_seconds > self.capacity_seconds:
            self.statistics.drop_count += 1
            return None
        self.statistics.byte_count += byte_count
        self.statistics.queue_delays.append(delay_seconds)
        self.idle_time = now + delay_seconds + byte_count / self.bytes_per_second
        return self.idle_time


class EmulatedNetwork(ExitStack):
    def __init__(self, hosts: Sequence[Host], options: NetworkOptions) -> None:
        """Raises `OSError` if namespaces or TUN devices are not permitted."""
        super().__init__()
        self._namespaces: dict[str, int] = {}
        devices = {self._create_host(host, options): host for host in hosts}
        self._pipe, child_pipe = multiprocessing.Pipe()
        process = multiprocessing.get_context("fork").Process(
            target=_forward_packets, args=(devices, options, child_pipe), daemon=True
        )
        process.start()
        self.callback(process.join)
        self.callback(process.kill)

    @contextmanager
    def enter_host(self, address: str) -> Iterator[None]:
        """Move this thread, and so the threads and processes that it starts, to the host."""
        with _restore_namespace():
            _check_result(_libc.setns(self._namespaces[address], _CLONE_NEWNET))
            yield

    def collect_statistics(self) -> dict[tuple[str, str], LinkStatistics]:
        """Return those since the last call, by address and direction ("out" or "in")."""
        self._pipe.send(None)
        statistics: dict[tuple[str, str], LinkStatistics] = self._pipe.recv()
        return statistics

    def _create_host(self, host: Host, options: NetworkOptions) -> int:
        with _restore_namespace():
            _check_result(_libc.unshare(_CLONE_NEWNET))
            self._namespaces[host.address] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            self.callback(os.close, self._namespaces[host.address])
            device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            self.callback(os.close, device)
            fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", b"eth0", _TUN_FLAGS))
            fcntl.ioctl(device, _TUNSETOFFLOAD, _OFFLOAD_FLAGS)
            # Segments are forwarded in groups of up to 1 ms of the link's time.
            group_bytes = min(max(int(host.megabits_per_second * 125), options.mtu + 500), 65536)
            commands = (
                "link set lo up\n"
                f"link set eth0 up mtu {options.mtu} gso_max_size {group_bytes} txqueuelen 10000\n"
                f"address add {host.address}/8 dev eth0\n"
            )
            subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
            with open("/proc/sys/net/ipv4/tcp_congestion_control", "w") as file:
                file.write(options.congestion_control)
        return device


@contextmanager
def _restore_namespace() -> Iterator[None]:
    with open("/proc/thread-self/ns/net") as namespace:
        try:
            yield
        finally:
            _check_result(_libc.setns(namespace.fileno(), _CLONE_NEWNET))


def _check_result(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), "cannot change the network namespace")


def _forward_packets(hosts: dict[int, Host], options: NetworkOptions, pipe: Connection) -> None:
    os.nice(-20)  # A switch does not compete with the hosts for their cores.
    devices = {socket.inet_aton(host.address): device for device, host in hosts.items()}
    queues = {
        (host.address, direction): _Queue(host.megabits_per_second * 125_000, options.queue_seconds)
        for host in hosts.values()
        for direction in ("out", "in")
    }
    # The time, a serial number, the target's device, the packet, and whether it left the last queue
    events: list[tuple[float, int, int, bytes, bool]] = []
    serial_numbers, pauses = itertools.count(), random.Random(0)
    pause_time = 0.0
    while True:
        timeout_seconds = max(0.0, events[0][0] - time.monotonic()) if events else None
        for device in select.select([*hosts, pipe.fileno()], [], [], timeout_seconds)[0]:
            if device not in hosts:
                pipe.recv()
                pipe.send({key: queue.statistics for key, queue in queues.items()})
                for queue in queues.values():
                    queue.statistics = LinkStatistics()
                continue
            for packet in _read_packets(device):
                if (target := devices.get(packet[_DESTINATION_BYTES])) is None:
                    continue
                queue = queues[hosts[device].address, "out"]
                if (departure_time := queue.add_packet(time.monotonic(), len(packet))) is not None:
                    is_local = hosts[device].site == hosts[target].site
                    seconds = _LOCAL_ROUND_TRIP_SECONDS if is_local else options.round_trip_seconds
                    arrival_time = departure_time + seconds / 2
                    heapq.heappush(
                        events, (arrival_time, next(serial_numbers), target, packet, False)
                    )
        if options.pause_seconds and time.monotonic() > pause_time:
            time.sleep(pauses.expovariate(1 / options.pause_seconds))
            pause_time = time.monotonic() + pauses.expovariate(1 / _PAUSE_INTERVAL_SECONDS)
        now = time.monotonic()
        while events and events[0][0] <= now:
            event_time, _, target, packet, has_arrived = heapq.heappop(events)
            if has_arrived:
                os.write(target, packet)
            elif end := queues[hosts[target].address, "in"].add_packet(event_time, len(packet)):
                heapq.heappush(events, (end, next(serial_numbers), target, packet, True))


def _read_packets(device: int) -> Iterator[bytes]:
    try:
        while True:
            yield os.read(device, 1 << 17)
    except BlockingIOError:
        return
