"""Lets the oldest table change win, if changes at several nodes compete for each catalog version.

A change that keeps losing publishes a hint, and renews it while it works. Each attempt first waits
for the hints of older changes. Hints affect only the order of changes, never their outcome.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from msgspec.structs import replace

from consentry.ledger.interface import CATALOG_PREFIX, Ledger, Record
from consentry.model.encoding import encode
from consentry.model.errors import StaleRequestError, UnavailableError
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet
from consentry.tables.change_lock import RESERVATION_SECONDS
from consentry.tables.records import CONTENTION_PREFIX, CatalogVersion, Contention, decode_value

# An attempt that hangs delays others for this long, which is below the default timeout of a client.
# The limit doubles after each attempt that has exceeded it and lost.
FIRST_DELAY_SECONDS_MAX = 20.0

_UNCONTENDED_ATTEMPTS_MAX = 3


class ContentionHints:
    def __init__(self, environment: Environment, ledger: Ledger) -> None:
        self._environment = environment
        self._ledger = ledger
        self._hints: dict[str, tuple[Contention, float]] = {}  # By change id, with its deadline
        self._has_changed = asyncio.Event()
        ledger.add_listener(CONTENTION_PREFIX, self._handle_hint)
        ledger.add_listener(CATALOG_PREFIX, self._handle_version)

    def create_contender(self, expected_snapshot_id: str | None) -> "Contender":
        """The retry of a stale request takes over its hint."""
        is_retry = "." in (expected_snapshot_id or "")  # An earlier refusal returned this id.
        for hint, _ in self._list_hints() if is_retry else ():
            if hint.retry_snapshot_id == expected_snapshot_id:
                return Contender(self, replace(hint, retry_snapshot_id=None), is_retry, True)
        hint = Contention(self._environment.create_id(), self._environment.get_time())
        return Contender(self, hint, is_retry, False)

    async def publish_hint(self, hint: Contention) -> None:
        key, now = CONTENTION_PREFIX + self._environment.create_id(), self._environment.get_time()
        with suppress(UnavailableError), self._ledger.expedite_operations():  # Reaches all nodes
            await self._ledger.append([Record(key, encode(hint), now)])

    async def wait_for_older_changes(self, own: Contention) -> None:
        while deadlines := [
            deadline
            for hint, deadline in self._list_hints()
            if (hint.start_time, hint.change_id) < (own.start_time, own.change_id)
        ]:
            with suppress(TimeoutError):
                async with asyncio.timeout_at(max(deadlines)):
                    await self._has_changed.wait()

    def _list_hints(self) -> list[tuple[Contention, float]]:
        now = asyncio.get_running_loop().time()
        self._hints = {key: item for key, item in self._hints.items() if item[1] > now}
        return list(self._hints.values())

    def _handle_hint(self, record: Record) -> None:
        hint = decode_value(record, Contention) if record.value else Contention()
        if hint.has_ended:
            self._remove_hint(hint.change_id)
        else:
            deadline = asyncio.get_running_loop().time() + RESERVATION_SECONDS
            self._hints[hint.change_id] = hint, deadline

    def _handle_version(self, record: Record) -> None:
        """A hint of release 0.6.0 has no id, and ends with any change but an append."""
        if "" in self._hints:
            event = decode_value(record, CatalogVersion).event
            if event is not None and event.details.get("mode") != "append":
                self._remove_hint("")

    def _remove_hint(self, change_id: str) -> None:
        self._hints.pop(change_id, None)
        self._has_changed.set()
        self._has_changed = asyncio.Event()


class Contender:
    """The attempts of one request."""

    def __init__(
        self, hints: ContentionHints, hint: Contention, is_retry: bool, has_hint: bool
    ) -> None:
        self._hints = hints
        self._hint = hint
        self._is_retry = is_retry
        self._has_hint = has_hint
        self._attempt_count = 0
        self._lost_seconds = 0.0
        self._delay_seconds_max = FIRST_DELAY_SECONDS_MAX

    @asynccontextmanager
    async def enclose_request(self) -> AsyncIterator[None]:
        try:
            yield
        except StaleRequestError as error:
            if self._is_retry or self._has_hint:
                hint = replace(self._hint, retry_snapshot_id=error.snapshot_id)
                await self._hints.publish_hint(hint)
            raise
        if self._has_hint:  # After any other error, the hint expires.
            await self._hints.publish_hint(replace(self._hint, has_ended=True))

    @asynccontextmanager
    async def enclose_attempt(self) -> AsyncIterator[None]:
        self._attempt_count += 1
        self._has_hint |= (
            self._attempt_count > _UNCONTENDED_ATTEMPTS_MAX
            or self._lost_seconds > RESERVATION_SECONDS
        )
        await self._hints.wait_for_older_changes(self._hint)
        loop, renewals = asyncio.get_running_loop(), TaskSet()
        if self._has_hint:
            await self._hints.publish_hint(self._hint)
            renewals.start(self._renew_hint())
        start_time = loop.time()
        try:
            yield
        finally:
            renewals.cancel()
            self._lost_seconds += loop.time() - start_time

    async def _renew_hint(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(self._delay_seconds_max - RESERVATION_SECONDS / 2):
                while True:
                    await asyncio.sleep(RESERVATION_SECONDS / 2)
                    await self._hints.publish_hint(self._hint)
        self._delay_seconds_max *= 2
