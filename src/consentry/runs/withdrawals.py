"""Removes refused runs from the officers' pending lists, and their jobs from the escrows."""

import asyncio
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from functools import partial

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.contracts import Contracts
from consentry.consent.messages import WithdrawReview
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.messages import LISTED_RUN_COUNT_MAX, CancelRun, ListFinishedRuns
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.runs.routing import Router
from consentry.runtime.tasks import gather_or_cancel, retry_while_unavailable
from consentry.transport.hedging import call_member
from consentry.transport.interface import Peer
from consentry.wire.records import DecisionRecord, get_sequence_key
from consentry.wire.runs import RunRecord, get_outcome_key, get_requester

_CANCELLATION_SECONDS = 10.0
_SWEEP_INTERVAL_SECONDS = 120.0


class Withdrawals:
    def __init__(self, resources: PeerResources, contracts: Contracts, router: Router) -> None:
        self._resources = resources
        self._contracts = contracts
        self._router = router

    def start(self) -> None:
        self._resources.transport.register(ListFinishedRuns, self._handle_request)
        self._resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._sweep_reviews)

    async def withdraw_reviews(self, run: RunRecord, decided_members: Collection[str]) -> None:
        """Notify every other approver, since any driver may have asked it."""
        resources = self._resources
        contract_id = run.public_contract_id  # No officer reviews a child.
        approvers = (await self._contracts.get_contract(contract_id)).contract.approvers
        if resources.member not in decided_members and not await self._is_approved(contract_id):
            approvers = (resources.member,)  # No other member knows of the contract.
        request = WithdrawReview(contract_id, run.run_id)
        members = (member for member in approvers if member not in decided_members)
        calls = (self._router.call_approver(member, request) for member in members)
        await asyncio.gather(*calls, return_exceptions=True)

    async def cancel_jobs(self, run: RunRecord, escrows: Collection[str] = ()) -> None:
        """Tell every node of `escrows`, by default of each that any driver may have called."""
        if not await self._is_approved(run.contract_id):
            return
        escrows = escrows or (await self._contracts.get_contract(run.contract_id)).contract.escrows
        resources, request = self._resources, CancelRun(run.run_id, run.contract_id)

        async def notify_node(node: NodeId) -> None:
            call_node = partial(resources.transport.call, node, request)
            with suppress(TimeoutError):
                async with asyncio.timeout(_CANCELLATION_SECONDS):
                    await retry_while_unavailable(resources.environment.random, call_node)

        for escrow in escrows:
            if escrow in resources.environment.roster:
                for node in resources.transport.rank_nodes(escrow):
                    resources.tasks.start(notify_node(node))

    async def _is_approved(self, contract_id: str) -> bool:
        key = get_sequence_key(get_decision_prefix(contract_id), 0)
        record = await self._resources.find_decided_record(key)
        return record is not None and decode(record.value, DecisionRecord).is_approved

    def _handle_request(self, peer: Peer, request: ListFinishedRuns) -> list[str]:
        ledger = self._resources.ledger
        return [run_id for run_id in request.run_ids if ledger.get_local(get_outcome_key(run_id))]

    async def _sweep_reviews(self) -> None:
        """Close the reviews whose `WithdrawReview` was lost."""
        keys: defaultdict[str, dict[str, str]] = defaultdict(dict)  # By requester and run id
        async for page in self._resources.ledger.iter_open_local(REVIEW_GROUP):
            for record in page:
                run_id = record.key.rpartition("/")[2]
                keys[get_requester(run_id)][run_id] = record.key
        roster = self._resources.environment.roster
        await gather_or_cancel(
            self._close_reviews(*item) for item in keys.items() if item[0] in roster
        )

    async def _close_reviews(self, requester: str, keys: dict[str, str]) -> None:
        resources, run_ids = self._resources, tuple(keys)
        with suppress(ConsentryError):  # The next sweep asks again.
            for start in range(0, len(run_ids), LISTED_RUN_COUNT_MAX):
                request = ListFinishedRuns(run_ids[start : start + LISTED_RUN_COUNT_MAX])
                reply = await call_member(resources.transport, requester, request)
                if closures := [resources.create_closure(keys[i]) for i in reply if i in keys]:
                    await resources.ledger.append(closures, is_urgent=False)
