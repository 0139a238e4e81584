"""The holder's side of permits: the attempts in this node's memory."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NoReturn, TypeVar

from msgspec.structs import replace

from consentry.consent.messages import (
    ATTEMPT_COUNT_MAX,
    ApprovalReply,
    CheckMajority,
    ConfirmOutcome,
    Delegation,
    EvaluatePreconditions,
    FinishedAttempt,
    PermitGrant,
    Ping,
    PreconditionOutcome,
    ProposeAttempt,
    ReadOutcome,
    ReportApprovals,
    ReportAttempts,
    RequestKey,
    RequestPermit,
    ReturnPermits,
    SnapshotComparison,
    StopAttempts,
)
from consentry.consent.resources.peers import PeerResources
from consentry.model.errors import (
    ConsentryError,
    OverloadedError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.protocol.issuing import check_members
from consentry.protocol.leases import LEASE_WAIT_SECONDS
from consentry.runtime.overload import get_confirmation_seconds
from consentry.runtime.tasks import gather_or_cancel, wait_for_first
from consentry.transport.hedging import (
    call_from_node,
    call_until_unreachable,
    hedge,
    rank_from_node,
)
from consentry.transport.interface import Peer, Request, ResponseT
from consentry.wire.consent import Attempt, Permit, Snapshots, get_permitted_snapshots
from consentry.wire.records import PermitSet
from consentry.wire.signing import Signed, decode_document

_PERMIT_TIMEOUT_SECONDS = 120.0  # The approver may have to plan the contract first.
_PROPOSAL_TIMEOUT_SECONDS = 10.0
_WATCH_INTERVAL_SECONDS = 0.1
_RETURN_DELAY_SECONDS = 0.1  # A revocation may have to wait for a node that fails meanwhile.
_HEARTBEAT_INTERVAL_SECONDS = 5.0
_HEARTBEAT_WATCH_DELAY_SECONDS = 5.0
# A delivery's permits return through its escrow. Each issuer's sweep would fence it again.
_DELIVERY_RETURN_SECONDS = 4.0
_LEASE_TIMEOUT_SECONDS = 0.9  # Then the issuer learns what it waits for, and asks again


OutcomeT = TypeVar("OutcomeT", PreconditionOutcome, SnapshotComparison)


class MemberUnavailableError(UnavailableError):
    """No node of `member` answered."""

    def __init__(self, message: str, member: str = "") -> None:
        super().__init__(message)
        self.member = member


class _RepeatedOverloadError(Exception):
    """Ends the wait for a silent node, in which the attempt would keep other members' slots."""


@dataclass(slots=True)
class HeldAttempt:
    attempt: Attempt
    attempt_id: str
    approvers: dict[str, NodeId]  # The node to ask first, for each approver
    stop: Callable[[], Awaitable[None]]  # Returns once this node moves no more of its bytes
    grants: dict[str, PermitGrant] = field(default_factory=dict)
    permits: dict[str, Permit] = field(default_factory=dict)  # Of `grants`
    # Calls of `request_outcome` in flight. `stop` must reset their connections.
    unanswered: Counter[NodeId] = field(default_factory=Counter)
    # Prefetched keys, with the loop time until which each may be used
    request_keys: dict[NodeId, tuple[float, asyncio.Future[RequestKey]]] = field(
        default_factory=dict
    )
    removed: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def permit_set(self) -> PermitSet:
        return PermitSet(self.attempt, tuple(self.grants[name].permit for name in self.approvers))

    def list_variants(self) -> tuple[tuple[NodeId, str], ...]:
        """Return the issuer and variant of each permit obtained so far."""
        return tuple((self.approvers[name], item.variant) for name, item in self.permits.items())

    def get_snapshots(self, owners: Sequence[str]) -> Snapshots:
        return {
            owner: get_permitted_snapshots(self.attempt, owner, self.permits[owner])
            for owner in owners
        }


def get_prober(issuer: str) -> NodeId:
    """Return the node that receives heartbeats, and probes the holders that have sent none.

    No other node of `issuer` then needs a connection to each holder.
    """
    return NodeId(issuer, 0)


async def request_outcome(
    resources: PeerResources,
    held: HeldAttempt,
    node: NodeId,
    request: Request[OutcomeT],
    timeout_seconds: float,
) -> OutcomeT:
    """Call `node` for a reply that is a release, and confirm its arrival."""
    held.unanswered[node] += 1  # A cancelled call still counts, so that `held.stop` resets it.
    try:
        outcome = await resources.transport.call(node, request, timeout_seconds)
    except ConsentryError:
        held.unanswered[node] -= 1
        raise
    held.unanswered[node] -= 1
    resources.send_hint(node, ConfirmOutcome(outcome.release_keys))
    return outcome


class Attempts:
    """An attempt is registered before its permits exist, so an unknown attempt has ended."""

    def __init__(self, resources: PeerResources) -> None:
        self._resources = resources
        self._attempts: dict[str, HeldAttempt] = {}
        self._heartbeats: dict[str, tuple[float, asyncio.Task[None] | None]] = {}  # By member
        self._is_return_scheduled = False
        self._returning_ids: set[str] = set()
        self._unreturned: dict[NodeId, list[FinishedAttempt]] = {}

    def start(self) -> None:
        # An earlier boot may have granted a lease just before it ended.
        self._earlier_leases_expire_at = asyncio.get_running_loop().time() + LEASE_WAIT_SECONDS
        self._resources.transport.register(StopAttempts, self._handle_stop)
        self._resources.transport.register(Ping, lambda peer, request: None)
        self._resources.transport.register(CheckMajority, self._handle_majority_check)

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

    async def acquire_permits(
        self, held: HeldAttempt, members: Iterable[str] | None = None
    ) -> None:
        """Ask `members`, by default all approvers. The first refusal or failure ends the wait."""
        members = held.approvers if members is None else members
        approvers = [held.approvers[name] for name in members]
        await self._ask_approvers(held, approvers, partial(self._acquire_permit, held))

    async def propose_attempt(
        self, held: HeldAttempt, contract: Signed, delegation: Delegation
    ) -> None:
        """Like `acquire_permits`, for a run that only the requester's member has approved.

        Every failure is a `MemberUnavailableError`, after which the driver asks the approvers.
        """
        resources, requester = self._resources, contract.member
        create_proposal = partial(
            ProposeAttempt, contract=contract, requester_approval=delegation.requester_approval
        )
        replies: dict[str, ApprovalReply] = {}

        async def propose_to_approver(approver: NodeId) -> None:
            member = approver.member
            try:
                # The job occupies a slot meanwhile, and the member may have been silent for long.
                async with asyncio.timeout(_PROPOSAL_TIMEOUT_SECONDS):
                    create_request = RequestPermit if member == requester else create_proposal
                    grant = await self._acquire_permit(held, approver, create_request)
            except (ConsentryError, TimeoutError) as error:
                raise MemberUnavailableError(f"no permit of {member}: {error!r}", member) from None
            if grant.approval is not None:
                replies[member] = grant.approval
                held.approvers[member] = NodeId(member, grant.approval.node_index)

        await self._ask_approvers(held, list(held.approvers.values()), propose_to_approver)
        driver = NodeId(requester, delegation.driver_index)
        resources.send_hint(driver, ReportApprovals(held.attempt.run_id, replies))

    async def confirm_preconditions(self, held: HeldAttempt, timeout_seconds: float) -> None:
        """Exchange each provisional permit for a final one, or raise the first refusal."""
        if owners := [name for name, permit in held.permits.items() if permit.is_provisional]:
            exchanges = (self._exchange_permit(held, owner, timeout_seconds) for owner in owners)
            await wait_for_first([gather_or_cancel(exchanges), self.watch_approvers(held)])

    async def _exchange_permit(self, held: HeldAttempt, owner: str, timeout_seconds: float) -> None:
        resources, permit_set = self._resources, held.permit_set

        def read_outcome(node: NodeId) -> Awaitable[PreconditionOutcome]:
            return request_outcome(resources, held, node, ReadOutcome(permit_set), timeout_seconds)

        request = EvaluatePreconditions(permit_set)
        index = await self._call_approver(held.approvers[owner], request, timeout_seconds)
        try:
            nodes = rank_from_node(resources.transport, NodeId(owner, index))
            outcome = await hedge(resources.transport, nodes, read_outcome)
        except UnavailableError as error:
            raise MemberUnavailableError(str(error), owner) from None
        if outcome.permit is None:
            raise RefusedError(
                RefusalReason.PRECONDITION_FAILED,
                owner,
                f"the precondition {outcome.failed_expression!r} does not hold at {owner}. "
                "Widen the query's filters or remove that owner.",
            )
        permit = resources.signer.verify(outcome.permit, Permit)
        expected = replace(held.permits[owner], is_provisional=False)
        if (outcome.permit.member, permit) != (owner, expected):
            raise PermissionDeniedError(f"the permit of {owner} differs from its provisional one")
        held.grants[owner] = replace(held.grants[owner], permit=outcome.permit)
        held.permits[owner] = permit

    def discard_outcomes(self, held: HeldAttempt) -> None:
        """An owner that answers a `ReadOutcome` of `held` later then has nothing to write to."""
        for node in +held.unanswered:
            self._resources.transport.reset_deliveries(node)
        held.unanswered.clear()

    async def _ask_approvers(
        self,
        held: HeldAttempt,
        approvers: Sequence[NodeId],
        ask_approver: Callable[[NodeId], Awaitable[object]],
    ) -> None:
        """Give up on a member of which no node answers, since another holder may reach it."""
        transport = self._resources.transport

        def check_approver(node: NodeId, extra_seconds: float = 0.0) -> None:
            if transport.are_unreachable(rank_from_node(transport, node), extra_seconds):
                raise MemberUnavailableError(f"no node of {node.member} answers", node.member)

        async def watch_approvers() -> NoReturn:
            waited_seconds = 0.0
            while True:
                await asyncio.sleep(_WATCH_INTERVAL_SECONDS)
                waited_seconds += _WATCH_INTERVAL_SECONDS
                for node in approvers:
                    if node.member not in held.grants:
                        check_approver(node, get_confirmation_seconds(waited_seconds))

        # Checked first, so that repeated attempts leave no permits open at the other approvers.
        for node in filter(transport.is_suspected, approvers):
            check_approver(node)
        await wait_for_first([gather_or_cancel(map(ask_approver, approvers)), watch_approvers()])

    async def _acquire_permit(
        self,
        held: HeldAttempt,
        approver: NodeId,
        create_request: Callable[..., RequestPermit] = RequestPermit,
    ) -> PermitGrant:
        member = approver.member
        request = create_request(held.attempt)
        grant = await self._call_approver(approver, request, _PERMIT_TIMEOUT_SECONDS)
        if held.attempt.kind == "execution":  # The escrow acts on the permit's conditions.
            permit = self._resources.signer.verify(grant.permit, Permit)
        else:  # The connection authenticates the issuer, and the escrow verifies the signature.
            permit = decode_document(grant.permit, Permit)
        if (grant.permit.member, permit.attempt_id) != (member, held.attempt_id):
            raise PermissionDeniedError(f"the permit of {member} names another issuer or attempt")
        self._resources.hold.check_permits([grant.permit])
        held.grants[member], held.permits[member] = grant, permit
        return grant

    async def watch_approvers(self, held: HeldAttempt) -> NoReturn:
        """Raise once an approver is unreachable, since it may be trying to revoke."""
        while True:
            await asyncio.sleep(_HEARTBEAT_INTERVAL_SECONDS)
            await gather_or_cancel(
                asyncio.shield(self._start_heartbeat(member)) for member in held.approvers
            )

    def _start_heartbeat(self, member: str) -> asyncio.Task[None]:
        """Return the current heartbeat to `member`, which all attempts of this node share."""
        now = asyncio.get_running_loop().time()
        started_at, task = self._heartbeats.get(member, (now, None))
        if task is None or (task.done() and now - started_at >= _HEARTBEAT_INTERVAL_SECONDS):
            attempt_ids = [key for key, held in self._attempts.items() if member in held.approvers]
            request = ReportAttempts(tuple(attempt_ids[:ATTEMPT_COUNT_MAX]))
            task = self._resources.tasks.start(self._send_heartbeat(get_prober(member), request))
            self._heartbeats[member] = now, task
        return task

    async def _send_heartbeat(self, approver: NodeId, request: ReportAttempts) -> None:
        transport = self._resources.transport

        async def call_node(node: NodeId) -> None:
            with suppress(OverloadedError):  # The member is reachable, so it can revoke.
                await call_until_unreachable(
                    transport, node, request, _HEARTBEAT_WATCH_DELAY_SECONDS
                )

        try:
            await hedge(transport, rank_from_node(transport, approver), call_node)
        except UnavailableError as error:
            raise MemberUnavailableError(str(error), approver.member) from None

    async def _call_approver(
        self, approver: NodeId, request: Request[ResponseT], timeout_seconds: float
    ) -> ResponseT:
        transport, overloaded_nodes = self._resources.transport, set[NodeId]()

        async def call_node(node: NodeId) -> ResponseT:
            try:
                return await transport.call(node, request, timeout_seconds)
            except OverloadedError as error:
                if node in overloaded_nodes:  # Every other node has failed or is silent.
                    raise _RepeatedOverloadError(str(error)) from None
                overloaded_nodes.add(node)
                raise

        try:
            return await hedge(transport, rank_from_node(transport, approver), call_node)
        except (UnavailableError, _RepeatedOverloadError) as error:
            raise MemberUnavailableError(str(error), approver.member) from None

    def remove_attempt(self, held: HeldAttempt) -> None:
        """Call this only once the attempt can move no more bytes."""
        self._attempts.pop(held.attempt_id, None)
        held.removed.set()
        if held.attempt.kind == "delivery":
            self._returning_ids.add(held.attempt_id)
            asyncio.get_running_loop().call_later(
                _DELIVERY_RETURN_SECONDS, self._returning_ids.discard, held.attempt_id
            )

    def return_permits(
        self, attempt_id: str, permits: Iterable[tuple[NodeId, str]], end: Signed | None = None
    ) -> None:
        """Tell each issuer that an attempt has ended for good. They sweep what this misses."""
        if attempt_id in self._attempts:  # A gateway's message names the attempt of a delivery.
            raise PermissionDeniedError(f"this node still holds attempt {attempt_id}")
        for issuer, variant in permits:
            finished = FinishedAttempt(attempt_id, variant, end)
            self._unreturned.setdefault(issuer, []).append(finished)
        if not self._is_return_scheduled:
            self._is_return_scheduled = True
            self._resources.tasks.start(self._send_returns())

    async def _send_returns(self) -> None:
        """Send each issuer the returns of the next `_RETURN_DELAY_SECONDS` in one call."""
        await asyncio.sleep(_RETURN_DELAY_SECONDS)
        self._is_return_scheduled = False
        while self._unreturned:
            issuer, attempts = self._unreturned.popitem()
            self._resources.tasks.start(
                call_from_node(self._resources.transport, issuer, ReturnPermits(tuple(attempts)))
            )

    async def _handle_majority_check(self, peer: Peer, request: CheckMajority) -> None:
        resources = self._resources
        await resources.ledger.check_writable()
        check_members(resources.member, resources.environment.roster, request.required_members)

    async def stop_attempts(self, is_selected: Callable[[HeldAttempt], bool]) -> None:
        selected = list(filter(is_selected, self._attempts.values()))
        await asyncio.gather(*(held.stop() for held in selected))
        await self._wait_for_leases(selected, has_earlier_boot=True)

    async def _wait_for_leases(
        self, stopped: Iterable[HeldAttempt], has_earlier_boot: bool
    ) -> None:
        """P2: return once no client accepts bytes of `stopped`, or of an earlier boot's attempt."""
        while has_earlier_boot and (remaining_seconds := self._get_earlier_lease_seconds()) > 0:
            await asyncio.sleep(remaining_seconds)
        for held in stopped:
            if held.attempt.kind == "delivery":
                await held.removed.wait()

    def _get_earlier_lease_seconds(self) -> float:
        return self._earlier_leases_expire_at - asyncio.get_running_loop().time()

    async def _handle_stop(self, peer: Peer, request: StopAttempts) -> tuple[str, ...]:
        live = [held for key in request.attempt_ids if (held := self._attempts.get(key))]
        if any(peer.member not in held.approvers for held in live):
            raise PermissionDeniedError(f"{peer.member} is not an approver of the attempt")
        if request.is_probe:
            if self._get_earlier_lease_seconds() > 0:
                return request.attempt_ids
            return tuple(
                key
                for key in request.attempt_ids
                if key in self._attempts or key in self._returning_ids
            )
        # Without tasks, which cost loop iterations. The failure of one does not skip the others.
        async with AsyncExitStack() as stops:
            for held in live:
                stops.push_async_callback(held.stop)
        if request.boot_ids:
            has_earlier_boot = request.boot_ids != (self._resources.environment.boot_id,)
            try:
                async with asyncio.timeout(_LEASE_TIMEOUT_SECONDS):
                    await self._wait_for_leases(live, has_earlier_boot)
            except TimeoutError:
                raise UnavailableError("a client's lease on a result has not expired") from None
        return ()
