"""The dependencies of a service that uses only its own member's ledger."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass, field
from functools import cached_property

from consentry.consent.rollback.hold import Hold
from consentry.consent.webhook_list import WebhookList
from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.membership.versions import MemberVersions
from consentry.model.encoding import decode, encode
from consentry.runtime.environment import Environment
from consentry.runtime.rate_limit import RateLimiter
from consentry.runtime.tasks import TaskSet
from consentry.wire.records import ROSTER_PREFIX, RosterVersion

# A page occupies the event loop for a few milliseconds.
_PAGE_SIZE = 250
# About 1 GB a day, which a member may also use at once. See journal/overload.md.
LEDGER_BYTES_PER_SECOND = 12_000
_RECORD_OVERHEAD_BYTES = 300  # The key, and its index entries


def _create_ledger_quota() -> RateLimiter:
    return RateLimiter(
        LEDGER_BYTES_PER_SECOND, lambda: asyncio.get_running_loop().time(), 86400.0, "ledger bytes"
    )


@dataclass(frozen=True, kw_only=True)
class LedgerResources:
    environment: Environment
    ledger: Ledger
    tasks: TaskSet = field(default_factory=TaskSet)
    _ledger_quota: RateLimiter = field(default_factory=_create_ledger_quota)

    @property
    def member(self) -> str:
        return self.environment.member

    @cached_property
    def hold(self) -> Hold:
        return Hold(self.environment, self.ledger)

    @cached_property
    def versions(self) -> MemberVersions:
        return MemberVersions(self.environment, self.ledger)

    @cached_property
    def webhook_list(self) -> WebhookList:
        return WebhookList(self.ledger, self.tasks)

    def create_record(
        self, key: str, value: object, *, group: str = "", topic: str = "", subject: str = ""
    ) -> Record:
        return Record(key, encode(value), self.environment.get_time(), group, topic, subject)

    def charge_records(
        self,
        members: Iterable[str],
        records: Iterable[Record],
        quota_name: str = "records",
        *,
        is_forced: bool = False,
    ) -> None:
        """Count `records` against the joint quota of `members`, or raise `OverloadedError`.

        An escrow has one quota with each requester, so neither can use up the other's.
        `is_forced` is for work that an earlier call has admitted, and never raises.
        """
        if others := sorted(set(members) - {self.member}):
            byte_count = sum(len(record.value) + _RECORD_OVERHEAD_BYTES for record in records)
            self._ledger_quota.acquire(
                f"{quota_name} of {' with '.join(others)}", byte_count, is_forced=is_forced
            )

    def create_closure(self, key: str, value: object = None) -> Record:
        """Return the record that closes the open record `key`."""
        return self.create_record(CLOSED_PREFIX + key, value)

    async def read_member_names(self) -> set[str]:
        """Return the names in a majority's latest roster, which this node's may predate."""
        record = (await self.ledger.read_last([ROSTER_PREFIX])).get(ROSTER_PREFIX)
        roster = self.environment.roster
        members = roster if record is None else decode(record.value, RosterVersion).members
        return {member.name for member in members}

    async def find_record(self, key: str) -> Record | None:
        """Return an immutable record from the local replica or, failing that, from a majority."""
        return self.ledger.get_local(key) or (await self.ledger.read([key])).get(key)

    async def find_decided_record(self, key: str) -> Record | None:
        """Like `find_record`, even if the node that decided the record was then paused."""
        if self.ledger.get_local(key) is None:
            await self.ledger.complete_decisions(key)
        return await self.find_record(key)

    async def iter_pages(
        self,
        topic: str,
        *,
        subject: str | None = None,
        cursor: tuple[float, str] | None = None,
        is_descending: bool = False,
    ) -> AsyncIterator[list[Record]]:
        """Yield all records of `topic` beyond `cursor`, in pages between which other tasks run."""
        while True:
            page = await self.ledger.list_records(
                topic, subject=subject, cursor=cursor, limit=_PAGE_SIZE, is_descending=is_descending
            )
            yield page
            if len(page) < _PAGE_SIZE:
                return
            cursor = (page[-1].time, page[-1].key)
            await asyncio.sleep(0)  # The reads of a single node do not yield to the event loop.
