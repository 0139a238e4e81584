"""Shares among the runs of a node which escrows do not answer."""

import asyncio
import math

from consentry.consent.resources.peers import PeerResources

_MEMORY_SECONDS = 30.0  # Each run that waits for the escrow renews its entry sooner.


class EscrowOutages:
    def __init__(self, resources: PeerResources) -> None:
        self._resources = resources
        self._outage_times: dict[str, float] = {}
        self._suspected_escrows: set[str] = set()  # A probe or call has failed since their answer

    def record_outage(self, escrow: str) -> None:
        self._outage_times[escrow] = asyncio.get_running_loop().time()
        self._suspected_escrows.add(escrow)

    def record_failed_probe(self, escrow: str) -> None:
        """This is no outage yet, since the probe of a loaded escrow can time out too."""
        self._suspected_escrows.add(escrow)

    def record_answer(self, escrow: str) -> None:
        self._outage_times.pop(escrow, None)
        self._suspected_escrows.discard(escrow)

    def has_outage(self, escrow: str) -> bool:
        age_seconds = asyncio.get_running_loop().time() - self._outage_times.get(escrow, -math.inf)
        return age_seconds < _MEMORY_SECONDS

    def is_unreachable(self, escrow: str) -> bool:
        """Return whether `escrow` has failed, and none of its nodes has answered a ping since."""
        roster = self._resources.environment.roster
        return (
            escrow in self._suspected_escrows
            and escrow in roster
            and self._resources.transport.are_unreachable(roster.get_member(escrow).node_ids)
        )
