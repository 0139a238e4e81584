"""Confirms by another member's clock that a time has passed, before something is deleted for good.

All clocks of a member can be ahead at once: they share a time source, or there is only one.
"""

import asyncio
import math
from contextlib import suppress

from consentry.model.errors import ConsentryError
from consentry.runtime.environment import Environment
from consentry.transport.hedging import call_member
from consentry.transport.interface import Request, Transport

CLOCK_SKEW_SECONDS_MAX = 3600.0  # Between members

_SAMPLE_SIZE = 3
_SAMPLE_INTERVAL_SECONDS = 5.0
_CALL_TIMEOUT_SECONDS = 3.0


class ReadMemberTime(Request[float], frozen=True):
    """Returns the time of the callee's member."""

    tag = "ReadMemberTime"


class ConfirmedTime:
    def __init__(self, environment: Environment, transport: Transport) -> None:
        self._environment = environment
        self._transport = transport
        self._lock = asyncio.Lock()
        self._offset_seconds = -math.inf  # The latest of the sampled times, minus the loop's time
        self._sampled_at = -math.inf

    def start(self) -> None:
        """Answer other members. One instance per node does this."""
        self._transport.register(ReadMemberTime, lambda *_: self._environment.get_time())

    async def has_passed(self, time: float) -> bool:
        """Return whether `time` has passed at this member and, if the roster has one, another."""
        environment, get_loop_time = self._environment, asyncio.get_running_loop().time
        if environment.get_time() < time:
            return False
        if not (peers := self._list_peers()):
            return True
        async with self._lock:
            if get_loop_time() - self._sampled_at > _SAMPLE_INTERVAL_SECONDS:
                self._offset_seconds = max(await self._sample_offsets(peers))
                self._sampled_at = get_loop_time()
        return get_loop_time() + self._offset_seconds >= time

    def _list_peers(self) -> list[str]:
        environment = self._environment
        return [item.name for item in environment.roster if item.name != environment.member]

    async def _sample_offsets(self, peers: list[str]) -> list[float]:
        sample = self._environment.random.sample(peers, min(len(peers), _SAMPLE_SIZE))
        return await asyncio.gather(*map(self._read_offset, sample))

    async def _read_offset(self, member: str) -> float:
        with suppress(ConsentryError, TimeoutError):
            async with asyncio.timeout(_CALL_TIMEOUT_SECONDS):
                time = await call_member(self._transport, member, ReadMemberTime())
            return time - asyncio.get_running_loop().time()
        return -math.inf
