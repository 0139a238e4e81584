"""The issuer's side of closing permits. No timeout ever closes one."""

import asyncio
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from consentry.consent.contracts import Contracts
from consentry.consent.messages import CheckReceipt, FenceAttempt, StopAttempt
from consentry.consent.permits import PERMIT_GROUP
from consentry.consent.resources import Resources
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.consent import FenceReceipt
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, PermissionDeniedError
from consentry.model.records import (
    ROSTER_PREFIX,
    ClosureRoute,
    PermitClosure,
    PermitRecord,
    RosterVersion,
)
from consentry.model.tasks import Backoff, gather_or_cancel, wait_for_first
from consentry.transport.hedging import call_member

ResultT = TypeVar("ResultT")

# Route 2 costs a ledger write at every owner, so route 1 gets a short head start.
_SECOND_ROUTE_DELAY_SECONDS = 0.15
_CALL_TIMEOUT_SECONDS = 3.0
_SWEEP_INTERVAL_SECONDS = 15.0


class PermitCloser:
    """Closes one permit by whichever route finishes first."""

    def __init__(self, resources: Resources, contracts: Contracts, record: Record) -> None:
        self._resources = resources
        self._contracts = contracts
        self._key = record.key
        self._attempt = decode(record.value, PermitRecord).attempt
        self._attempt_id = self._attempt.attempt_id
        self._is_escrow_removed = False
        self.waiting_for: dict[str, tuple[str, ...]] = {}  # Step -> nodes or members

    async def close_permit(self) -> Record:
        """Return the closure to record, once the attempt can neither release nor deliver."""
        if self._attempt.kind == "execution":
            routes = [self._stop_holder(), self._fence_owners()]
        else:
            routes = [self._stop_gateway(), self._fence_escrow()]
        route = await wait_for_first([*routes, self._watch_ledger()])
        closure = PermitClosure("removal" if self._is_escrow_removed else route)
        return self._resources.create_closure(self._key, closure)

    async def has_ended(self) -> bool:
        request = StopAttempt(self._attempt_id, is_probe=True)
        return await self._resources.transport.call(self._attempt.holder, request)

    async def _poll(self, operation: Callable[[], Awaitable[ResultT | None]]) -> ResultT:
        """Repeat `operation` until it returns a value. A peer's error is never an answer."""
        backoff = Backoff(self._resources.environment.random, initial_seconds=0.05)
        while True:
            with suppress(ConsentryError):
                if result := await operation():
                    return result
            await backoff.sleep()

    async def _watch_ledger(self) -> ClosureRoute:
        async def find_closure() -> Record | None:
            return self._resources.ledger.get_local(CLOSED_PREFIX + self._key)

        return decode((await self._poll(find_closure)).value, PermitClosure).route

    async def _stop_holder(self) -> ClosureRoute:
        holder = self._attempt.holder
        self.waiting_for["holder"] = (str(holder),)
        request = StopAttempt(self._attempt_id)
        await self._poll(
            lambda: self._resources.transport.call(holder, request, _CALL_TIMEOUT_SECONDS)
        )
        del self.waiting_for["holder"]
        return "holder"

    async def _request_fence(self, member: str) -> FenceReceipt:
        if member == self._attempt.escrow and await self._is_removed(member):
            # It can never answer. The gateway, or each other owner, must still confirm.
            self._is_escrow_removed = True
            return FenceReceipt(self._attempt_id, released=True, open_senders=())
        signed = await call_member(
            self._resources.transport,
            member,
            FenceAttempt(self._attempt_id),
            timeout_seconds=_CALL_TIMEOUT_SECONDS,
        )
        receipt = self._resources.signer.verify(signed, FenceReceipt)
        if (signed.member, receipt.attempt_id) != (member, self._attempt_id):
            raise PermissionDeniedError(f"expected a receipt of {member} for {self._attempt_id}")
        return receipt

    async def _fence_member(self, member: str) -> FenceReceipt:
        """Return once `member` has fenced the attempt and each of its senders has stopped."""
        self.waiting_for[member] = (member,)

        async def request_complete_fence() -> FenceReceipt | None:
            receipt = await self._request_fence(member)
            self.waiting_for[member] = tuple(map(str, receipt.open_senders))
            return None if receipt.open_senders else receipt

        return await self._poll(request_complete_fence)

    async def _fence_owners(self) -> ClosureRoute:
        await asyncio.sleep(_SECOND_ROUTE_DELAY_SECONDS)
        entry = await self._poll(lambda: self._contracts.get_contract(self._attempt.contract_id))
        senders = dict.fromkeys(entry.contract.owners)
        if entry.contract.plan.key_flows:  # The holder sends too
            senders[self._attempt.escrow] = None
        await gather_or_cancel(map(self._fence_member, senders))
        return "fence"

    async def _stop_gateway(self) -> ClosureRoute:
        await self._stop_holder()
        # The gateway is not trusted, so the escrow must also refuse further releases. For a sender
        # that does not answer, the gateway's reset of their connection stands in.
        self.waiting_for.setdefault(self._attempt.escrow, (self._attempt.escrow,))
        await self._poll(lambda: self._request_fence(self._attempt.escrow))
        return "holder"

    async def _fence_escrow(self) -> ClosureRoute:
        await asyncio.sleep(_SECOND_ROUTE_DELAY_SECONDS)
        attempt = self._attempt
        if not (await self._fence_member(attempt.escrow)).released:
            return "fence"

        async def check_receipt() -> ClosureRoute | None:
            member = attempt.holder.member
            if await self._is_removed(member):
                return "removal"
            is_confirmed = await call_member(
                self._resources.transport,
                member,
                CheckReceipt(attempt.recipient or "", attempt.fetch_id or ""),
                timeout_seconds=_CALL_TIMEOUT_SECONDS,
            )
            return "receipt" if is_confirmed else None

        return await self._poll(check_receipt)

    async def _is_removed(self, member: str) -> bool:
        """Confirm with a majority, since this node's roster may predate the member."""
        if member in self._resources.environment.roster:
            return False
        record = (await self._resources.ledger.read_last([ROSTER_PREFIX])).get(ROSTER_PREFIX)
        return record is not None and all(
            item.name != member for item in decode(record.value, RosterVersion).members
        )


class IssuedPermits:
    """Closes the permits that no holder returns and no revocation covers."""

    def __init__(self, resources: Resources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts

    def start(self) -> None:
        self._resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._sweep_permits)

    async def stop_executions(self, run_id: str) -> None:
        """Stop the execution attempts of a run that no longer needs them."""
        for record in await self._resources.ledger.list_open(PERMIT_GROUP):
            attempt = decode(record.value, PermitRecord).attempt
            if attempt.run_id == run_id and attempt.kind == "execution":
                self._resources.tasks.start(self._close_permit(record, is_forced=True))

    async def _sweep_permits(self) -> None:
        environment = self._resources.environment
        node_count = len(environment.roster.get_member(environment.member).nodes)
        for record in self._resources.ledger.list_open_local(PERMIT_GROUP):
            # Each node has a turn, in an order that depends on the permit.
            turn = (zlib.crc32(record.key.encode()) + environment.node.index) % node_count
            if environment.get_time() - record.time > (1 + turn) * _SWEEP_INTERVAL_SECONDS:
                self._resources.tasks.start(self._close_permit(record, is_forced=False))

    async def _close_permit(self, record: Record, *, is_forced: bool) -> None:
        closer = PermitCloser(self._resources, self._contracts, record)
        with suppress(TimeoutError):
            async with asyncio.timeout(_SWEEP_INTERVAL_SECONDS):
                if is_forced or await closer.has_ended():
                    self._resources.ledger.publish([await closer.close_permit()])
