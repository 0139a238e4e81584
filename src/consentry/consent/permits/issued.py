"""The issuer's sweep: closes the permits whose work has ended, moved or expired."""

import asyncio
import zlib
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

from consentry.consent.contracts import Contracts
from consentry.consent.messages import ATTEMPT_COUNT_MAX, ProbeHolder, ReportAttempts, StopAttempts
from consentry.consent.permits.attempts import get_prober
from consentry.consent.permits.closing import PermitCloser
from consentry.consent.permits.open_permits import PERMIT_GROUP, OpenPermit, OpenPermitIndex
from consentry.consent.resources.peers import PeerResources
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.protocol.closing import Evidence
from consentry.transport.hedging import call_from_node, call_until_unreachable
from consentry.transport.interface import Peer

SWEEP_INTERVAL_SECONDS = 5.0
_HEARTBEAT_AGE_SECONDS_MAX = 2 * SWEEP_INTERVAL_SECONDS  # A holder skips at most one
_WATCH_DELAY_SECONDS = 0.5
# A slow answer is no reason to fence a live attempt, or to repeat a call. Silence is.
_CALL_TIMEOUT_SECONDS = 30.0


class IssuedPermits:
    """Closes the permits that no holder returns and no revocation covers."""

    def __init__(
        self, resources: PeerResources, contracts: Contracts, index: OpenPermitIndex
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._index = index
        self._ended_run_ids: set[str] = set()  # Their permits have not been listed yet
        self._listing_lock = asyncio.Lock()
        self._heartbeats: dict[NodeId, tuple[float, tuple[str, ...]]] = {}  # Time and attempt ids

    def start(self) -> None:
        self._index.start()
        self._resources.transport.register(ProbeHolder, self._handle_probe)
        self._resources.transport.register(ReportAttempts, self._handle_heartbeat)
        self._resources.tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self._sweep_permits)

    async def stop_executions(self, run_id: str) -> None:
        """Stop the execution attempts of a run that no longer needs them.

        One revocation ends many runs, which share a listing of the open permits.
        """
        self._ended_run_ids.add(run_id)
        async with self._listing_lock:
            run_ids, self._ended_run_ids = self._ended_run_ids, set()
            if not run_ids:
                return
            records = await self._resources.ledger.list_open(PERMIT_GROUP)
        await self._close_permits(
            [
                permit
                for permit in map(self._index.get_permit, records)
                if permit.attempt.run_id in run_ids and permit.attempt.kind == "execution"
            ]
        )

    async def _sweep_permits(self) -> None:
        environment = self._resources.environment
        node_count = len(environment.roster.get_member(environment.member).nodes)
        interval_index = int(environment.get_time() / SWEEP_INTERVAL_SECONDS)

        def is_due(permit: OpenPermit, age_seconds: float) -> bool:
            """One node has the turn in each interval. A holder's older permits share one call."""
            interval_count = int(age_seconds / SWEEP_INTERVAL_SECONDS)
            if interval_count > 1:
                turn = zlib.crc32(str(permit.attempt.holder).encode()) + interval_index
            else:
                turn = zlib.crc32(permit.key.encode()) + interval_count
            return interval_count > 0 and turn % node_count == environment.node.index

        by_holder: defaultdict[NodeId, list[OpenPermit]] = defaultdict(list)
        for permit in self._index.list_unattended(is_due):
            by_holder[permit.attempt.holder].append(permit)
        for holder, permits in by_holder.items():
            self._resources.tasks.start(self._sweep_holder(holder, permits))

    async def _sweep_holder(self, holder: NodeId, permits: list[OpenPermit]) -> None:
        with self._index.attend_permits(permits):
            live_ids = await self._find_live_attempts(holder, permits)
        if live_ids is None:
            # The run or fetch has moved to another node. Silence is no evidence, but it is a
            # reason to seek some: at worst, a fence makes a live attempt start again.
            await self._close_permits(permits)
        else:
            ended = [permit for permit in permits if permit.attempt_id not in live_ids]
            live = [permit for permit in permits if permit.attempt_id in live_ids]
            if expired := [permit for permit in live if await self._has_expired(permit)]:
                self._resources.tasks.start(self._close_permits(expired))
            await self._close_permits(ended, [Evidence.HOLDER_STOPPED])

    async def _has_expired(self, permit: OpenPermit) -> bool:
        with suppress(ConsentryError):  # The next sweep reads the contract again.
            entry = await self._contracts.get_contract(permit.attempt.contract_id)
            return self._resources.environment.get_time() >= entry.contract.expires_at
        return False

    async def _find_live_attempts(
        self, holder: NodeId, permits: list[OpenPermit]
    ) -> set[str] | None:
        """Return None if no node of this member gets an answer from `holder`."""
        resources = self._resources
        live_ids: set[str] = set()
        for start in range(0, len(permits), ATTEMPT_COUNT_MAX):
            ids = tuple(item.attempt_id for item in permits[start : start + ATTEMPT_COUNT_MAX])
            try:
                live_ids.update(
                    await call_from_node(
                        resources.transport,
                        get_prober(resources.member),
                        ProbeHolder(holder, ids),
                        timeout_seconds=2 * _CALL_TIMEOUT_SECONDS,
                    )
                )
            except ConsentryError:
                return None
        return live_ids

    def _handle_heartbeat(self, peer: Peer, request: ReportAttempts) -> None:
        self._heartbeats[peer.node] = asyncio.get_running_loop().time(), request.attempt_ids

    async def _handle_probe(self, peer: Peer, request: ProbeHolder) -> tuple[str, ...]:
        transport = self._resources.transport
        received_at, live_ids = self._heartbeats.get(request.holder, (0.0, ()))
        is_recent = asyncio.get_running_loop().time() - received_at < _HEARTBEAT_AGE_SECONDS_MAX
        if is_recent and set(live_ids).issuperset(request.attempt_ids):
            return request.attempt_ids
        probe = StopAttempts(request.attempt_ids, is_probe=True)
        return await call_until_unreachable(transport, request.holder, probe, _WATCH_DELAY_SECONDS)

    async def _close_permits(
        self, permits: Sequence[OpenPermit], evidence: Sequence[Evidence] = ()
    ) -> None:
        closer = PermitCloser(
            self._resources,
            self._contracts,
            self._index,
            permits,
            purpose="the closing of ended attempts",
            evidence=evidence,
            retry_seconds_max=SWEEP_INTERVAL_SECONDS,
            call_timeout_seconds=_CALL_TIMEOUT_SECONDS,
        )
        await self._resources.ledger.append(await closer.close_permits(), is_urgent=False)
