"""The issuer's sweep: closes, in the background, the permits whose work has ended or moved."""

import asyncio
import zlib
from collections import defaultdict
from collections.abc import Sequence

from consentry.consent.closing import PermitCloser
from consentry.consent.contracts import Contracts
from consentry.consent.messages import ATTEMPT_COUNT_MAX, ProbeHolder, StopAttempts
from consentry.consent.open_permits import PERMIT_GROUP, OpenPermit, OpenPermitIndex, decode_permit
from consentry.consent.resources import Resources
from consentry.ledger.interface import CLOSED_PREFIX
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.protocol.closing import Evidence
from consentry.transport.hedging import call_member
from consentry.transport.interface import Peer

SWEEP_INTERVAL_SECONDS = 5.0
_PROBE_TIMEOUT_SECONDS = 3.0


class IssuedPermits:
    """Closes the permits that no holder returns and no revocation covers."""

    def __init__(self, resources: Resources, contracts: Contracts, index: OpenPermitIndex) -> None:
        self._resources = resources
        self._contracts = contracts
        self._index = index
        self._busy_keys: set[str] = set()  # Of the permits that are being probed or closed

    def start(self) -> None:
        self._index.start()
        self._resources.transport.register(ProbeHolder, self._handle_probe)
        self._resources.tasks.start_periodic(SWEEP_INTERVAL_SECONDS, self._sweep_permits)

    async def stop_executions(self, run_id: str) -> None:
        """Stop the execution attempts of a run that no longer needs them."""
        records = await self._resources.ledger.list_open(PERMIT_GROUP)
        await self._close_permits(
            [
                permit
                for permit in map(decode_permit, records)
                if permit.attempt.run_id == run_id and permit.attempt.kind == "execution"
            ]
        )

    async def _sweep_permits(self) -> None:
        ledger = self._resources.ledger
        by_holder: defaultdict[NodeId, list[OpenPermit]] = defaultdict(list)
        for index, key in enumerate(self._list_due_keys(), 1):
            record = ledger.get_local(key)
            if record is None or ledger.get_local(CLOSED_PREFIX + key) is not None:
                self._index.remove_permit(key)  # For example, the guard refused its append.
            else:
                permit = decode_permit(record)
                by_holder[permit.attempt.holder].append(permit)
            if index % ATTEMPT_COUNT_MAX == 0:
                await asyncio.sleep(0)
        for holder, permits in by_holder.items():
            self._resources.tasks.start(self._sweep_holder(holder, permits))

    def _list_due_keys(self) -> list[str]:
        """Each node has a turn, in an order that depends on the permit."""
        environment = self._resources.environment
        node_count = len(environment.roster.get_member(environment.member).nodes)
        return [
            key
            for key, age_seconds in self._index.list_ages()
            if key not in self._busy_keys
            and age_seconds / SWEEP_INTERVAL_SECONDS
            > 1 + (zlib.crc32(key.encode()) + environment.node.index) % node_count
        ]

    async def _sweep_holder(self, holder: NodeId, permits: list[OpenPermit]) -> None:
        keys = {permit.key for permit in permits}
        self._busy_keys |= keys
        try:
            live_ids = await self._find_live_attempts(holder, permits)
            if live_ids is None:
                # The run or fetch has moved to another node. Silence is no evidence, but it is a
                # reason to seek some: at worst, a fence makes a live attempt start again.
                await self._close_permits(permits)
            else:
                keys -= (live_keys := {item.key for item in permits if item.attempt_id in live_ids})
                self._busy_keys -= live_keys
                ended = [permit for permit in permits if permit.key in keys]
                await self._close_permits(ended, [Evidence.HOLDER_STOPPED])
        finally:
            self._busy_keys -= keys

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
                    await call_member(
                        resources.transport,
                        resources.member,
                        ProbeHolder(holder, ids),
                        timeout_seconds=2 * _PROBE_TIMEOUT_SECONDS,
                    )
                )
            except ConsentryError:
                return None
        return live_ids

    async def _handle_probe(self, peer: Peer, request: ProbeHolder) -> tuple[str, ...]:
        probe = StopAttempts(request.attempt_ids, is_probe=True)
        return await self._resources.transport.call(request.holder, probe, _PROBE_TIMEOUT_SECONDS)

    async def _close_permits(
        self, permits: Sequence[OpenPermit], evidence: Sequence[Evidence] = ()
    ) -> None:
        closer = PermitCloser(
            self._resources,
            self._contracts,
            permits,
            purpose="the closing of ended attempts",
            evidence=evidence,
            retry_seconds_max=SWEEP_INTERVAL_SECONDS,
        )
        await self._resources.ledger.append(await closer.close_permits(), is_urgent=False)
