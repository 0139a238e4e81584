"""The sources of time and randomness that protocol code receives as arguments."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from consentry.model.identity import NodeId, Roster
from consentry.wire.versions import SUPPORTED_VERSIONS, VersionRange


@dataclass(frozen=True)
class Environment:
    """One boot of one node.

    Timers and monotonic time come from the running asyncio loop, which the simulator replaces.
    """

    node: NodeId
    boot_id: str
    roster: Roster
    get_time: Callable[[], float]  # Wall clock, Unix seconds
    random: Random  # `random.SystemRandom` in production
    get_cpu_time: Callable[[], float] = lambda: 0.0  # Seconds in which the event loop was runnable
    is_host_saturated: Callable[[], bool] = lambda: False
    versions: VersionRange = SUPPORTED_VERSIONS

    @property
    def member(self) -> str:
        return self.node.member

    def create_id(self) -> str:
        """Return 128 random bits in hexadecimal."""
        return self.random.randbytes(16).hex()
