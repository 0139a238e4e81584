"""Reserves TCP ports for the local alliances of one user on one machine.

A bind test alone cannot tell that a port belongs to a stopped node, or to an alliance that is
still starting. So reservations are kept in one locked file, keyed by the alliance's directory.
"""

import fcntl
import os
import socket
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

import msgspec

from consentry.model.errors import ConflictError

# Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
_FIRST_EPHEMERAL_PORT = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
_END_PORT = min(max(_FIRST_EPHEMERAL_PORT, 16384), 32768)
AUTOMATIC_PORTS = range(_END_PORT // 2, _END_PORT)


class _Registry(msgspec.Struct):
    # Allocation continues from here, so the ports of a stopped alliance are the last to be reused.
    next_index: int = 0
    reservations: dict[str, list[int]] = {}


def allocate_ports(directory: Path, port_count: int) -> list[int]:
    """Reserve unused ports until `release_ports` is called or `directory` is deleted."""
    with _open_registry() as registry:
        reserved_ports = {port for ports in registry.reservations.values() for port in ports}
        candidates = (
            *AUTOMATIC_PORTS[registry.next_index :],
            *AUTOMATIC_PORTS[: registry.next_index],
        )
        free_ports = (port for port in candidates if port not in reserved_ports and _can_bind(port))
        ports = list(islice(free_ports, port_count))
        if len(ports) < port_count:
            raise ConflictError(
                f"{port_count} ports are needed, but only {len(ports)} are free between "
                f"{AUTOMATIC_PORTS[0]} and {AUTOMATIC_PORTS[-1]}; stop another local alliance"
            )
        registry.next_index = AUTOMATIC_PORTS.index(ports[-1]) + 1
        registry.reservations[str(directory)] = ports
        return ports


def reserve_ports(directory: Path, ports: list[int]) -> None:
    """Reserve the ports that the alliance in `directory` is already configured with."""
    with _open_registry() as registry:
        registry.reservations.pop(str(directory), None)
        for other_directory, other_ports in registry.reservations.items():
            if shared_ports := set(ports).intersection(other_ports):
                raise ConflictError(
                    f"port {min(shared_ports)} now belongs to the alliance in {other_directory}; "
                    "stop that alliance first"
                )
        registry.reservations[str(directory)] = ports


def release_ports(directory: Path) -> None:
    with _open_registry() as registry:
        registry.reservations.pop(str(directory), None)


@contextmanager
def _open_registry() -> Iterator[_Registry]:
    path = Path(tempfile.gettempdir(), f"consentry-ports-v1-{os.getuid()}.json")
    with open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        registry = msgspec.json.decode(file.read().rstrip() or b"{}", type=_Registry)
        registry.reservations = {
            directory: ports
            for directory, ports in registry.reservations.items()
            if os.path.isdir(directory)
        }
        yield registry
        # One padded write instead of a truncation: a killed process leaves the file valid.
        os.pwrite(file.fileno(), msgspec.json.encode(registry).ljust(file.tell()), 0)


def _can_bind(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
        return True
