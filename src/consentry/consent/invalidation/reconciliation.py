"""Has escrows delete whatever they store under an approval that this member has withdrawn.

It starts from what an escrow stores, since this member's indexes omit expired approvals, and those
that a restore has lost.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from consentry.consent.approval.validity import find_local_decision, is_in_force, is_void
from consentry.consent.contracts import Contracts
from consentry.consent.invalidation.holdings import Holdings, list_escrows_for_deletion
from consentry.consent.messages import ListStoredContracts
from consentry.consent.resources import Resources
from consentry.contracts.validation import DURATION_SECONDS_MAX
from consentry.ledger.holds import HOLD_PREFIX
from consentry.model.errors import ConsentryError
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import Backoff, gather_or_cancel, retry_while_unavailable
from consentry.transport.hedging import call_member

_RETRY_SECONDS_MAX = 30.0
_TURN_SECONDS = 10.0  # Per node index, so that usually one node collects the receipts


class Reconciliation:
    def __init__(self, resources: Resources, contracts: Contracts, holdings: Holdings) -> None:
        self._resources = resources
        self._contracts = contracts
        self._holdings = holdings
        self._passes = TaskIndex[None](resources.tasks)  # By escrow

    def start(self) -> None:
        resources = self._resources
        self._holdings.reconcile_escrows = self.reconcile_escrows
        resources.ledger.add_listener(HOLD_PREFIX, lambda _: self._schedule_after_hold())
        resources.environment.roster.add_listener(self._schedule_after_hold)
        self._schedule_after_hold()

    async def reconcile_escrows(self) -> None:
        """Return once each escrow has been compared with the records that precede this call."""

        async def reconcile_escrow(escrow: str) -> None:
            if (earlier := self._passes.get_task(escrow)) is not None:
                await asyncio.wait([earlier])
            await asyncio.shield(self._passes.ensure_task(escrow, lambda: self._run_pass(escrow)))

        random = self._resources.environment.random
        escrows = await retry_while_unavailable(random, self._list_escrows)
        await gather_or_cancel(map(reconcile_escrow, escrows))

    def _schedule_after_hold(self) -> None:
        async def reconcile_in_turn() -> None:
            await asyncio.sleep(_TURN_SECONDS * self._resources.environment.node.index)
            await self.reconcile_escrows()

        if self._resources.hold.may_have_lost_objects:
            self._resources.tasks.start(reconcile_in_turn())

    async def _list_escrows(self) -> list[str]:
        """Another owner's cells can outlast this member's approval by their retention."""
        return await list_escrows_for_deletion(self._resources, DURATION_SECONDS_MAX)

    async def _run_pass(self, escrow: str) -> None:
        """Also waits for an escrow that is out of the roster, while it may store anything."""
        resources = self._resources
        backoff = Backoff(resources.environment.random, 1.0, _RETRY_SECONDS_MAX)
        while True:
            with suppress(ConsentryError):
                if escrow not in await self._list_escrows():
                    return
                stored_ids = await call_member(resources.transport, escrow, ListStoredContracts())
                withdrawn_ids = await self._select_withdrawn(stored_ids)
                return await self._holdings.collect_receipts(escrow, withdrawn_ids)
            await backoff.sleep()

    async def _select_withdrawn(self, contract_ids: Sequence[str]) -> list[str]:
        ledger, withdrawn_ids = self._resources.ledger, []
        for contract_id in contract_ids:
            if (decision := find_local_decision(ledger, contract_id)) is not None:
                is_withdrawn = not is_in_force(ledger, decision)
            else:
                is_withdrawn = await is_void(self._resources, self._contracts, contract_id)
            if is_withdrawn:
                withdrawn_ids.append(contract_id)
            await asyncio.sleep(0)  # Local reads do not yield to the event loop
        return withdrawn_ids
