"""Chooses the node of another member at which a run starts."""

import asyncio

from consentry.consent.resources import Resources
from consentry.transport.hedging import call_member
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Request, ResponseT

_SPREAD_SECONDS = 5.0
# Affinities that all callers share. They select different nodes, so the two roles do not compete.
_APPROVER_AFFINITY = ""
ESCROW_AFFINITY = "attempt"


class Router:
    """Sends every caller to one node of a member, until that node reports that it is busy.

    Requests that meet on one node share its ledger batches, connections, workers and caches.
    """

    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._busy_until: dict[str, float] = {}

    def report_busy(self, member: str) -> None:
        self._busy_until[member] = asyncio.get_running_loop().time() + _SPREAD_SECONDS

    async def call_approver(
        self,
        member: str,
        request: Request[ResponseT],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> ResponseT:
        is_spread = (
            member == self._resources.member
            or self._busy_until.get(member, 0.0) > asyncio.get_running_loop().time()
        )
        return await call_member(
            self._resources.transport,
            member,
            request,
            timeout_seconds=timeout_seconds,
            affinity=None if is_spread else _APPROVER_AFFINITY,
        )
