"""The dependencies of the protocol services, which the simulator replaces."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property

from consentry.consent.rollback.hold import Hold
from consentry.consent.streams import StreamRouter
from consentry.ledger.confirmed_time import ConfirmedTime
from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.membership.versions import MemberVersions
from consentry.model.encoding import decode, encode
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.environment import Environment
from consentry.runtime.rate_limit import RateLimiter
from consentry.runtime.tasks import TaskSet, gather_or_cancel
from consentry.tables.interface import BlobStore, Tables
from consentry.transport.hedging import call_member
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Request, ResponseT, Transport
from consentry.wire.records import ROSTER_PREFIX, RosterVersion
from consentry.wire.signing import Signer
from consentry.workers.interface import Engine

# A page occupies the event loop for a few milliseconds.
_PAGE_SIZE = 250
# About 1 GB a day, which a member may also use at once. See journal/overload.md.
LEDGER_BYTES_PER_SECOND = 12_000
_RECORD_OVERHEAD_BYTES = 300  # The key, and its index entries


def _create_ledger_quota() -> RateLimiter:
    return RateLimiter(
        LEDGER_BYTES_PER_SECOND, lambda: asyncio.get_running_loop().time(), 86400.0, "ledger bytes"
    )


@dataclass(frozen=True)
class Resources:
    environment: Environment
    transport: Transport
    ledger: Ledger
    signer: Signer
    engine: Engine
    blobs: BlobStore
    tables: Tables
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
    def confirmed_time(self) -> ConfirmedTime:
        return ConfirmedTime(self.environment, self.transport)

    @cached_property
    def streams(self) -> StreamRouter:
        return StreamRouter(self.engine)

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

    def send_hint(self, node: NodeId, request: Request[None]) -> None:
        """Call `node` in the background, and ignore a failure."""

        async def call_node() -> None:
            await self.transport.call(node, request)

        self.tasks.start(call_node())

    async def call_known_node(
        self, node: NodeId, request: Request[ResponseT], timeout_seconds: float
    ) -> ResponseT:
        """Call `node`, or its successor, even if its member has been removed from the roster."""
        node = self.environment.roster.get_successor(node)
        former = self.environment.roster.former_members.get(node.member)
        if former is None or node not in former.node_ids:
            return await self.transport.call(node, request, timeout_seconds)
        return await self.transport.call_former_member(former, node.index, request, timeout_seconds)

    async def call_known_member(
        self, member: str, request: Request[ResponseT], timeout_seconds: float
    ) -> ResponseT:
        """Call any node of `member`, even if it has been removed from the roster."""
        if (former := self.environment.roster.former_members.get(member)) is None:
            return await call_member(
                self.transport, member, request, timeout_seconds=timeout_seconds
            )
        # No failure detector watches the nodes of a removed member, so all are called at once.
        calls = (self.call_known_node(node, request, timeout_seconds) for node in former.node_ids)
        for call in asyncio.as_completed(list(map(self.tasks.start, calls))):
            with suppress(UnavailableError):
                return await call
        raise UnavailableError(f"no node of the removed member {member} answers")

    async def poll_members(
        self,
        requests: Mapping[str, Request[ResponseT]],
        timeout_seconds: float,
        *,
        includes_removed: bool = False,
    ) -> dict[str, ResponseT]:
        """Send each member its request, and return the replies of those that answer in time."""
        replies: dict[str, ResponseT] = {}

        async def poll_member(member: str) -> None:
            with suppress(ConsentryError, TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    replies[member] = await self.call_known_member(
                        member, requests[member], DEFAULT_TIMEOUT_SECONDS
                    )

        await gather_or_cancel(
            poll_member(name)
            for name in requests
            if includes_removed or name in self.environment.roster
        )
        return {member: replies[member] for member in requests if member in replies}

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
        """Yield all records of `topic` beyond `cursor`, in pages."""
        while True:
            page = await self.ledger.list_records(
                topic, subject=subject, cursor=cursor, limit=_PAGE_SIZE, is_descending=is_descending
            )
            yield page
            if len(page) < _PAGE_SIZE:
                return
            cursor = (page[-1].time, page[-1].key)
