"""Orders each write of a user before the revocation of its token.

A node can pause between a check of the token and its write. So it first stores an *intent*, then
checks the token, and then commits the intent under a write-once key. Once no check can pass any
more, a revocation settles the token's open intents: it aborts each one that is not committed, and
does the write of each other one. Whatever the paused node then writes has no further effect.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec import Struct

from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.model.encoding import decode, encode
from consentry.model.errors import UnavailableError
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import gather_or_cancel

INTENT_GROUP = "intent"
SETTLEMENT_INTERVAL_SECONDS = 10.0


class Write(Struct, frozen=True, array_like=True):
    """Decisions that any node can repeat."""

    records: tuple[Record, ...]  # Each is proposed only if its predecessor was chosen.
    appends: tuple[Record, ...] = ()  # See `Ledger.decide`
    # Whether `records` take the keys of the user's write in order to prevent it. That is always
    # safe, so it needs no commit.
    is_barrier: bool = False


class _Intent(Struct, frozen=True, array_like=True):
    token_id: str
    write: Write


class Intents:
    def __init__(self, environment: Environment, ledger: Ledger) -> None:
        self._environment = environment
        self._ledger = ledger

    async def store_intent(self, token_id: str, write: Write) -> str:
        """Return the intent's key. Only a barrier can take effect without a commit."""
        key = f"{INTENT_GROUP}/{self._environment.create_id()}"
        value = encode(_Intent(token_id, write))
        await self._ledger.append([Record(key, value, self._environment.get_time(), INTENT_GROUP)])
        return key

    def discard_intent(self, key: str) -> None:
        """Close a stored intent that this node will not commit."""
        with suppress(UnavailableError):
            self._ledger.publish([self._create_closure(key)])

    async def open_intent(
        self,
        token_id: str,
        write: Write,
        check_token: Callable[[], Awaitable[None]],
        stored_key: str | None = None,
    ) -> Record:
        """Return the intent's closure, which may be stored once the write is on a majority.

        `stored_key` is what `store_intent` has returned for the same `token_id` and `write`.
        """
        key = stored_key or await self.store_intent(token_id, write)
        await check_token()
        if not write.is_barrier and not await self._decide_commit(key, True):
            await check_token()
            raise UnavailableError(f"node {self._environment.node} was too slow to start its write")
        return self._create_closure(key)

    async def settle_token_intents(self, token_id: str) -> None:
        """No node may accept the token any more."""
        await gather_or_cancel(
            self._settle_intent(record)
            for record in await self._ledger.list_open(INTENT_GROUP)
            if decode(record.value, _Intent).token_id == token_id
        )

    async def settle_abandoned_intents(self) -> None:
        """Settle each intent that stays open for a whole interval, which differs between nodes.

        Otherwise a revocation could complete the write of a node that had crashed long before.
        """
        await self._ledger.wait_until_active()
        previous: set[Record] = set()
        while True:
            await asyncio.sleep(SETTLEMENT_INTERVAL_SECONDS * (1 + self._environment.node.index))
            with suppress(UnavailableError):
                records = self._ledger.list_open_local(INTENT_GROUP)
                await gather_or_cancel(
                    self._settle_intent(record) for record in records if record in previous
                )
                previous = set(records)

    async def _settle_intent(self, intent: Record) -> None:
        write = decode(intent.value, _Intent).write
        if write.is_barrier or await self._decide_commit(intent.key, False):
            for record in write.records:
                chosen = await self._ledger.decide([record], write.appends)
                await self._ledger.append(chosen)
                if chosen != [record]:
                    break
        await self._ledger.append([self._create_closure(intent.key)])

    async def _decide_commit(self, key: str, is_committed: bool) -> bool:
        proposal = Record(f"{key}/commit", encode(is_committed), self._environment.get_time())
        (chosen,) = await self._ledger.decide([proposal])
        return decode(chosen.value, bool)

    def _create_closure(self, key: str) -> Record:
        return Record(CLOSED_PREFIX + key, b"", self._environment.get_time())
