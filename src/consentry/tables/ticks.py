"""Measures the age of catalog versions in elapsed time, so that no wall clock decides a deletion.

A node proposes tick n + 1 one monotonic hour after it has read tick n. Ticks can be late, as when
the member is down, but never early. Each names a catalog version that was committed before it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NoReturn

from consentry.ledger.interface import CATALOG_PREFIX, Ledger, Record
from consentry.model.encoding import encode
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import retry_while_unavailable
from consentry.tables.records import (
    TICK_PREFIX,
    CatalogVersion,
    Tick,
    ValueT,
    decode_value,
)
from consentry.wire.records import get_sequence_key, get_sequence_number

TICK_INTERVAL_SECONDS = 3600.0


class Ticks:
    def __init__(self, environment: Environment, ledger: Ledger) -> None:
        self._environment = environment
        self._ledger = ledger

    async def commit_periodically(
        self, read_version: Callable[[], Awaitable[CatalogVersion]]
    ) -> NoReturn:
        retry = partial(retry_while_unavailable, self._environment.random)
        while True:
            number = await retry(self.read_last_number)
            await asyncio.sleep(TICK_INTERVAL_SECONDS)
            await retry(partial(self.commit_tick, number + 1, read_version))

    async def commit_tick(
        self, number: int, read_version: Callable[[], Awaitable[CatalogVersion]]
    ) -> None:
        key = get_sequence_key(TICK_PREFIX, number)
        if self._ledger.get_local(key) is None:
            version = await read_version()
            value = encode(Tick(version.number, version.change_id))
            proposal = Record(key, value, self._environment.get_time())
            await self._ledger.append(await self._ledger.decide([proposal]))

    async def read_last_number(self) -> int:
        record = (await self._ledger.read_last([TICK_PREFIX])).get(TICK_PREFIX)
        return 0 if record is None else get_sequence_number(record.key)

    async def find_version_number(self, age_hours: int) -> int:
        """Return the last catalog version that is provably `age_hours` old, or 0 if none is."""
        for number in range(await self.read_last_number() - age_hours, 0, -1):
            if (tick := await self._find_value(TICK_PREFIX, number, Tick)) is not None:
                # After the loss of most disks, a later version can take the number of a lost one.
                named = await self._find_value(CATALOG_PREFIX, tick.catalog_version, CatalogVersion)
                if named is None or named.change_id == tick.change_id:
                    return tick.catalog_version
        return 0

    async def _find_value(
        self, prefix: str, number: int, value_type: type[ValueT]
    ) -> ValueT | None:
        key = get_sequence_key(prefix, number)
        record = self._ledger.get_local(key) or (await self._ledger.read([key])).get(key)
        return None if record is None else decode_value(record, value_type)
