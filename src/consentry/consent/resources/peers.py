"""The dependencies of a service that also exchanges messages with other nodes."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial

from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.confirmed_time import ConfirmedTime
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.tasks import gather_or_cancel, retry_while_overloaded
from consentry.transport.background_calls import BackgroundCalls
from consentry.transport.hedging import call_member
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Request, ResponseT, Transport
from consentry.wire.signing import Signer


@dataclass(frozen=True, kw_only=True)
class PeerResources(LedgerResources):
    transport: Transport
    signer: Signer

    @cached_property
    def confirmed_time(self) -> ConfirmedTime:
        return ConfirmedTime(self.environment, self.transport)

    @cached_property
    def background_calls(self) -> BackgroundCalls:
        return BackgroundCalls(self.transport, self.environment.random)

    async def call_member_when_admitted(
        self, member: str, request: Request[ResponseT]
    ) -> ResponseT:
        """Like `call_member`, and repeat for a while if `request` is at its concurrency limit."""
        call = partial(call_member, self.transport, member, request)
        return await retry_while_overloaded(self.environment.random, call, DEFAULT_TIMEOUT_SECONDS)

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
        replies, _ = await self.call_members(
            requests, timeout_seconds, includes_removed=includes_removed
        )
        return replies

    async def call_members(
        self,
        requests: Mapping[str, Request[ResponseT]],
        timeout_seconds: float,
        *,
        includes_removed: bool = False,
    ) -> tuple[dict[str, ResponseT], dict[str, ConsentryError]]:
        """Like `poll_members`, with each other member's error. Silence is `UnavailableError`."""
        replies: dict[str, ResponseT] = {}
        errors: dict[str, ConsentryError] = {}

        async def poll_member(member: str) -> None:
            call = partial(
                self.call_known_member, member, requests[member], DEFAULT_TIMEOUT_SECONDS
            )
            try:
                async with asyncio.timeout(timeout_seconds):
                    replies[member] = await retry_while_overloaded(
                        self.environment.random, call, timeout_seconds
                    )
            except ConsentryError as error:
                errors[member] = error
            except TimeoutError:
                errors[member] = UnavailableError(f"{member} did not answer")

        members = []
        for name in requests:
            if includes_removed or name in self.environment.roster:
                members.append(name)
            else:
                errors[name] = UnavailableError(f"{name} is not in the roster of {self.member}")
        await gather_or_cancel(map(poll_member, members))
        return (
            {member: replies[member] for member in requests if member in replies},
            {member: errors[member] for member in requests if member in errors},
        )
