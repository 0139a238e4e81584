"""The holder's side of permits: the attempts in this node's memory."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, NoReturn

from consentry.consent.messages import (
    FinishedAttempt,
    PermitGrant,
    Ping,
    RequestPermit,
    ReturnPermits,
    StopAttempt,
)
from consentry.consent.permits import verify_permit_set
from consentry.consent.resources import Resources
from consentry.model.consent import Attempt, Permit
from consentry.model.encoding import decode
from consentry.model.errors import PermissionDeniedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.records import PermitSet
from consentry.model.signing import Signed
from consentry.model.tasks import gather_or_cancel
from consentry.transport.hedging import call_from_node
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Peer, Request, ResponseT

# A permit request may include counting rows for a precondition.
_PERMIT_TIMEOUT_SECONDS = 120.0
_RETURN_DELAY_SECONDS = 1.0
_HEARTBEAT_INTERVAL_SECONDS = 5.0


class MemberUnavailableError(UnavailableError):
    """No node of `member` answered."""

    def __init__(self, message: str, member: str = "") -> None:
        super().__init__(message)
        self.member = member


@dataclass(slots=True)
class HeldAttempt:
    attempt: Attempt
    attempt_id: str
    approvers: dict[str, NodeId]  # The node to ask first, for each approver
    stop: Callable[[], Awaitable[None]]  # Returns once the attempt can move no more bytes
    grants: dict[str, PermitGrant] = field(default_factory=dict)

    @property
    def permit_set(self) -> PermitSet:
        return PermitSet(self.attempt, tuple(self.grants[name].permit for name in self.approvers))


class Attempts:
    """An attempt is registered before its permits exist, so an unknown attempt has ended."""

    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._attempts: dict[str, HeldAttempt] = {}
        self._heartbeats: dict[str, tuple[float, asyncio.Task[None] | None]] = {}
        self._is_return_scheduled = False
        self._unreturned: dict[NodeId, list[FinishedAttempt]] = {}

    def start(self) -> None:
        self._resources.transport.register(StopAttempt, self._handle_stop)
        self._resources.transport.register(Ping, lambda peer, request: None)

    def register_attempt(
        self, approvers: Sequence[NodeId], stop: Callable[[], Awaitable[None]], **fields: Any
    ) -> HeldAttempt:
        """Create an attempt that this node holds, from the remaining `Attempt` fields."""
        environment = self._resources.environment
        attempt = Attempt(
            holder=environment.node,
            boot_id=environment.boot_id,
            nonce=environment.create_id(),
            **fields,
        )
        held = HeldAttempt(attempt, attempt.attempt_id, {n.member: n for n in approvers}, stop)
        self._attempts[held.attempt_id] = held
        return held

    async def acquire_permits(self, held: HeldAttempt) -> dict[str, Permit]:
        """Ask every approver. The first refusal or unreachable approver ends the wait."""

        async def acquire_permit(approver: NodeId) -> None:
            request = RequestPermit(held.attempt, tuple(self._unreturned.pop(approver, ())))
            held.grants[approver.member] = await self._call_approver(
                approver, request, _PERMIT_TIMEOUT_SECONDS
            )

        await gather_or_cancel(map(acquire_permit, held.approvers.values()))
        return verify_permit_set(self._resources.signer, held.permit_set, list(held.approvers))

    async def watch_approvers(self, held: HeldAttempt) -> NoReturn:
        """Raise once an approver is unreachable, since it may be trying to revoke."""
        while True:
            await asyncio.sleep(_HEARTBEAT_INTERVAL_SECONDS)
            await gather_or_cancel(
                asyncio.shield(self._start_heartbeat(node)) for node in held.approvers.values()
            )

    def _start_heartbeat(self, approver: NodeId) -> asyncio.Task[None]:
        """Return the member's current heartbeat, which all attempts of this node share."""
        now = asyncio.get_running_loop().time()
        started_at, task = self._heartbeats.get(approver.member, (now, None))
        if task is None or (task.done() and now - started_at >= _HEARTBEAT_INTERVAL_SECONDS):
            heartbeat = self._call_approver(approver, Ping(), DEFAULT_TIMEOUT_SECONDS)
            task = self._resources.tasks.start(heartbeat)
            self._heartbeats[approver.member] = now, task
        return task

    async def _call_approver(
        self, approver: NodeId, request: Request[ResponseT], timeout_seconds: float
    ) -> ResponseT:
        transport = self._resources.transport
        try:
            return await call_from_node(transport, approver, request, timeout_seconds)
        except UnavailableError as error:
            raise MemberUnavailableError(str(error), approver.member) from None

    def remove_attempt(self, held: HeldAttempt) -> None:
        """Call this only once the attempt can move no more bytes."""
        self._attempts.pop(held.attempt_id, None)

    def return_permits(self, held: HeldAttempt, fence_receipt: Signed | None = None) -> None:
        """Tell the issuers that a removed attempt has ended. They sweep what this misses."""
        assert held.attempt_id not in self._attempts
        for member, grant in held.grants.items():
            issuer = held.approvers[member]
            variant = decode(grant.permit.payload, Permit).variant
            self._unreturned.setdefault(issuer, []).append(
                FinishedAttempt(held.attempt_id, variant, fence_receipt)
            )
        if not self._is_return_scheduled:
            self._is_return_scheduled = True
            self._resources.tasks.start(self._send_returns())

    async def _send_returns(self) -> None:
        """Send the returns that no permit request has carried meanwhile."""
        await asyncio.sleep(_RETURN_DELAY_SECONDS)
        self._is_return_scheduled = False
        while self._unreturned:
            issuer, attempts = self._unreturned.popitem()
            self._resources.tasks.start(
                call_from_node(self._resources.transport, issuer, ReturnPermits(tuple(attempts)))
            )

    async def _handle_stop(self, peer: Peer, request: StopAttempt) -> bool:
        held = self._attempts.get(request.attempt_id)
        if held is None:
            return True
        if peer.member not in held.approvers:
            raise PermissionDeniedError(f"{peer.member} is not an approver of the attempt")
        if request.is_probe:
            return False
        await held.stop()
        return True
