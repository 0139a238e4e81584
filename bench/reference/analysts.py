"""One analyst, with its own token and connections, for each analysis in flight."""

import asyncio
import math
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import count

from msgspec.structs import replace

from bench.reference.clients import Clients
from bench.reference.dataset import get_bank_number
from consentry import AsyncClient

# Over a bank's share of the requests. Its slow analyses accumulate in a closed loop.
_RESERVE_FACTOR = 3
_RESERVE_COUNT_MIN = 4


class AnalystPool:
    def __init__(self, clients: Clients) -> None:
        self._clients = clients
        self._idle: dict[str, list[AsyncClient]] = defaultdict(list)  # By bank
        self._numbers = count()

    async def create_analysts(self, in_flight_count: int) -> None:
        """Create and connect the analysts that `in_flight_count` analyses are likely to need."""
        weights = {bank: 1 / get_bank_number(bank) for bank in self._clients.banks}

        async def fill_bank(bank: str) -> None:
            expected_count = in_flight_count * weights[bank] / sum(weights.values())
            total = math.ceil(_RESERVE_FACTOR * expected_count) + _RESERVE_COUNT_MIN
            for _ in range(min(total, in_flight_count)):
                self._idle[bank].append(await self._create_analyst(bank))
            await asyncio.gather(*(analyst.get_user() for analyst in self._idle[bank]))

        await asyncio.gather(*map(fill_bank, weights))

    @asynccontextmanager
    async def lease_analyst(self, bank: str) -> AsyncIterator[AsyncClient]:
        idle = self._idle[bank]
        analyst = idle.pop() if idle else await self._create_analyst(bank)
        try:
            yield analyst
        finally:
            idle.append(analyst)

    async def _create_analyst(self, bank: str) -> AsyncClient:
        admin = self._clients.get_client(bank, "admin")
        issued = await admin.create_token(f"analyst_{next(self._numbers)}", ["analyst"], "1d")
        return self._clients.create_client(replace(admin.profile, token=issued.token))
