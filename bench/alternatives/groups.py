"""What the ledger and etcd have in common: a replica group that stores guarded records."""

import random
import socket
from collections.abc import Sequence
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Protocol

from bench.ledger import REPLICA_COUNT, SCOPE_PREFIXES
from consentry.node.provisioning import (
    Endpoint,
    MemberIdentity,
    create_member,
    write_node_certificate,
)

PERMIT = random.Random(0).randbytes(2500)  # Seeded, so that it is equal in all processes
GUARD = [f"{prefix}00000000/1" for prefix in SCOPE_PREFIXES]


class Group(Protocol):
    """A client of one member's five replica processes."""

    pids: list[int]

    async def append(self, key: str) -> bool:
        """Store `PERMIT` under `key`, with failover. Return False if a key of `GUARD` exists."""

    async def count_records(self, keys: Sequence[str]) -> int:
        """Return how many of `keys` hold `PERMIT`, by a consistent read."""

    async def find_primary(self) -> int:
        """Return the index of the node that coordinates this client's next append."""


def provision_member(directory: Path, name: str, stack: AsyncExitStack) -> MemberIdentity:
    """Write `<index>.pem` for each node, and reserve its loopback ports until `stack` closes."""

    def reserve_port() -> int:
        reservation = stack.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return reservation.getsockname()[1]

    endpoints = [
        Endpoint("127.0.0.1", reserve_port(), reserve_port(), reserve_port())
        for _ in range(REPLICA_COUNT)
    ]
    identity = create_member(name, endpoints)
    directory.mkdir(parents=True)
    for index in range(REPLICA_COUNT):
        write_node_certificate(directory / f"{index}.pem", identity, index)
    return identity
