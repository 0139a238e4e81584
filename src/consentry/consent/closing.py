"""The issuer's side of closing permits. No timeout ever closes one."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TypeVar

from consentry.consent.contracts import Contracts
from consentry.consent.messages import ATTEMPT_COUNT_MAX, CheckReceipt, FenceAttempts, StopAttempts
from consentry.consent.resources import Resources
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.consent import Attempt, FenceReceipt
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, PermissionDeniedError
from consentry.model.identity import NodeId
from consentry.model.records import (
    ROSTER_PREFIX,
    ClosureRoute,
    PermitClosure,
    PermitRecord,
    RosterVersion,
    ScopeGeneration,
)
from consentry.model.tasks import Backoff, gather_or_cancel, wait_for_first
from consentry.transport.hedging import call_member

KeyT = TypeVar("KeyT")

# Route 2 costs a ledger write at every owner, so route 1 gets a short head start.
_SECOND_ROUTE_DELAY_SECONDS = 0.15
_CALL_TIMEOUT_SECONDS = 3.0


@dataclass(slots=True, eq=False)
class OpenPermit:
    """A permit record, with the progress of its closing."""

    key: str
    attempt: Attempt
    scopes: tuple[ScopeGeneration, ...]
    attempt_id: str
    route: ClosureRoute | None = None  # Set once it is closed
    is_escrow_removed: bool = False
    waiting_for: dict[str, tuple[str, ...]] = field(default_factory=dict)  # Step -> peers
    # Route 2: the receipt of each member that may send, once all its senders have stopped
    fences: dict[str, asyncio.Future[FenceReceipt]] = field(default_factory=dict)


def decode_permit(record: Record) -> OpenPermit:
    value = decode(record.value, PermitRecord)
    attempt_id = record.key.split("/")[1]  # Spares computing the digest
    return OpenPermit(record.key, value.attempt, value.scopes, attempt_id)


def _select_open(permits: Sequence[OpenPermit]) -> list[OpenPermit]:
    return [permit for permit in permits if permit.route is None]


def _iter_batches(
    groups: Mapping[KeyT, list[OpenPermit]],
) -> Iterator[tuple[KeyT, list[OpenPermit]]]:
    for key, permits in groups.items():
        for start in range(0, len(permits), ATTEMPT_COUNT_MAX):
            yield key, permits[start : start + ATTEMPT_COUNT_MAX]


def iter_holder_batches(permits: Iterable[OpenPermit]) -> Iterator[list[OpenPermit]]:
    """Yield groups of one holder, kind and escrow, which route 1 closes together."""
    groups: dict[tuple[NodeId, str, str], list[OpenPermit]] = {}
    for permit in permits:
        attempt = permit.attempt
        groups.setdefault((attempt.holder, attempt.kind, attempt.escrow), []).append(permit)
    return (batch for _, batch in _iter_batches(groups))


class PermitCloser:
    """Closes each permit by whichever route finishes first. Permits share their calls to a peer."""

    def __init__(
        self, resources: Resources, contracts: Contracts, permits: Sequence[OpenPermit]
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._permits = permits
        self.open_count = len(permits)
        self._all_closed: asyncio.Future[object] = asyncio.get_running_loop().create_future()

    @property
    def waiting_for(self) -> tuple[str, ...]:
        steps = [step for item in _select_open(self._permits) for step in item.waiting_for.values()]
        return tuple(sorted({name for step in steps for name in step}))

    async def close_permits(self) -> list[Record]:
        """Return the closures to record, once no attempt can release or deliver."""
        if self.open_count:
            routes = [self._poll_open(self._permits, self._find_closures)]
            routes += [self._close_by_holder(batch) for batch in iter_holder_batches(self._permits)]
            routes.append(self._close_by_fences())
            await wait_for_first([self._all_closed, gather_or_cancel(routes)])
        return [self._create_closure(permit) for permit in self._permits]

    def _create_closure(self, permit: OpenPermit) -> Record:
        assert permit.route is not None
        route = "removal" if permit.is_escrow_removed else permit.route
        return self._resources.create_closure(permit.key, PermitClosure(route))

    def _mark_closed(self, permit: OpenPermit, route: ClosureRoute) -> None:
        if permit.route is None:
            permit.route = route
            self.open_count -= 1
            if not self.open_count and not self._all_closed.done():
                self._all_closed.set_result(None)

    async def _poll_open(
        self,
        permits: Sequence[OpenPermit],
        operation: Callable[[list[OpenPermit]], Awaitable[bool]],
    ) -> None:
        """Repeat `operation` on the `permits` that are still open, until it returns True.

        A peer's error is never an answer.
        """
        backoff = Backoff(self._resources.environment.random, initial_seconds=0.05)
        while permits := _select_open(permits):
            with suppress(ConsentryError):
                if await operation(permits):
                    return
            await backoff.sleep()

    async def _find_closures(self, permits: list[OpenPermit]) -> bool:
        for permit in permits:
            if record := self._resources.ledger.get_local(CLOSED_PREFIX + permit.key):
                self._mark_closed(permit, decode(record.value, PermitClosure).route)
        return False

    async def _close_by_holder(self, permits: list[OpenPermit]) -> None:
        """Route 1, for `permits` of one holder, kind and escrow."""
        if permits[0].attempt.kind == "execution":
            await self._poll_open(permits, self._stop_holder)
        else:
            # The gateway is not trusted, so the escrow must also refuse further releases. For a
            # sender that does not answer, the gateway's reset of their connection stands in.
            steps = [self._stop_holder, self._fence_escrow]
            await gather_or_cancel(self._poll_open(permits, step) for step in steps)
        for permit in permits:
            self._mark_closed(permit, "holder")

    async def _stop_holder(self, permits: list[OpenPermit]) -> bool:
        holder = permits[0].attempt.holder
        for permit in permits:
            permit.waiting_for["holder"] = (str(holder),)
        request = StopAttempts(tuple(permit.attempt_id for permit in permits))
        if await self._resources.transport.call(holder, request, _CALL_TIMEOUT_SECONDS):
            return False
        for permit in permits:
            del permit.waiting_for["holder"]
        return True

    async def _fence_escrow(self, permits: list[OpenPermit]) -> bool:
        await self._request_fences(permits[0].attempt.escrow, permits)
        return True

    async def _request_fences(self, member: str, permits: list[OpenPermit]) -> list[FenceReceipt]:
        """Return one receipt for each of `permits`."""
        for permit in permits:
            permit.waiting_for.setdefault(member, (member,))
        ids = tuple(permit.attempt_id for permit in permits)
        if member == permits[0].attempt.escrow and await self._is_removed(member):
            # It can never answer. The gateway, or each other owner, must still confirm.
            for permit in permits:
                permit.is_escrow_removed = True
            receipts = [FenceReceipt(key, released=True, open_senders=()) for key in ids]
        else:
            receipts = await call_member(
                self._resources.transport,
                member,
                FenceAttempts(ids),
                timeout_seconds=_CALL_TIMEOUT_SECONDS,
            )
        if tuple(receipt.attempt_id for receipt in receipts) != ids:
            raise PermissionDeniedError(f"{member} returned fence receipts of other attempts")
        for permit, receipt in zip(permits, receipts, strict=True):
            permit.waiting_for[member] = tuple(map(str, receipt.open_senders))
        return receipts

    async def _close_by_fences(self) -> None:
        """Route 2, for the permits that are still open after the head start of route 1."""
        await asyncio.sleep(_SECOND_ROUTE_DELAY_SECONDS)
        await gather_or_cancel(
            self._poll_open([item], self._find_senders) for item in self._permits
        )
        permits = _select_open(self._permits)
        groups: dict[tuple[str, bool], list[OpenPermit]] = {}
        for permit in permits:
            for member in permit.fences:
                groups.setdefault((member, member == permit.attempt.escrow), []).append(permit)
        fences = [self._fence_member(member, batch) for (member, _), batch in _iter_batches(groups)]
        await gather_or_cancel([*fences, *map(self._close_when_fenced, permits)])

    async def _find_senders(self, permits: list[OpenPermit]) -> bool:
        for permit in permits:
            senders = [permit.attempt.escrow]
            if permit.attempt.kind == "execution":
                contract = (await self._contracts.get_contract(permit.attempt.contract_id)).contract
                # With join keys, the holder sends too.
                senders = [*contract.owners, *(senders if contract.plan.key_flows else ())]
            permit.fences = {member: asyncio.Future() for member in senders}
        return True

    async def _fence_member(self, member: str, permits: list[OpenPermit]) -> None:
        """Return once `member` has fenced the attempts and each of its senders has stopped."""

        async def request_missing_fences(permits: list[OpenPermit]) -> bool:
            if missing := [permit for permit in permits if not permit.fences[member].done()]:
                receipts = await self._request_fences(member, missing)
                for permit, receipt in zip(missing, receipts, strict=True):
                    if not receipt.open_senders and not permit.fences[member].done():
                        permit.fences[member].set_result(receipt)
            return all(permit.fences[member].done() for permit in permits)

        await self._poll_open(permits, request_missing_fences)

    async def _close_when_fenced(self, permit: OpenPermit) -> None:
        receipts = await asyncio.gather(*permit.fences.values())
        if permit.attempt.kind == "delivery" and receipts[0].released:
            await self._poll_open([permit], self._check_receipts)
        else:
            self._mark_closed(permit, "fence")

    async def _check_receipts(self, permits: list[OpenPermit]) -> bool:
        for permit in permits:
            attempt, member = permit.attempt, permit.attempt.holder.member
            if await self._is_removed(member):
                self._mark_closed(permit, "removal")
            elif await call_member(
                self._resources.transport,
                member,
                CheckReceipt(attempt.recipient or "", attempt.fetch_id or ""),
                timeout_seconds=_CALL_TIMEOUT_SECONDS,
            ):
                self._mark_closed(permit, "receipt")
        return not _select_open(permits)

    async def _is_removed(self, member: str) -> bool:
        """Confirm with a majority, since this node's roster may predate the member."""
        if member in self._resources.environment.roster:
            return False
        record = (await self._resources.ledger.read_last([ROSTER_PREFIX])).get(ROSTER_PREFIX)
        return record is not None and all(
            item.name != member for item in decode(record.value, RosterVersion).members
        )
