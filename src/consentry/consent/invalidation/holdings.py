"""What escrows hold of this member's data, and its deletion after a revocation."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import nullcontext
from functools import partial
from itertools import chain

from msgspec.structs import replace

from consentry.consent.approval.dependencies import (
    find_local_decisions,
    list_approval_dependencies,
    list_attaching_ids,
    read_decisions,
)
from consentry.consent.contracts import Contracts, get_contract_key
from consentry.consent.messages import DeleteDerivedData, ListHoldings
from consentry.consent.notifications import notify_requester
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.resources.peers import PeerResources
from consentry.ledger.confirmed_time import CLOCK_SKEW_SECONDS_MAX
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.model.identity import User
from consentry.protocol.approving import is_covered
from consentry.runtime.tasks import gather_or_cancel, retry_while_unavailable
from consentry.wire.consent import Scope
from consentry.wire.dependencies import Dependency
from consentry.wire.records import (
    COVERAGE_TOPIC,
    ESCROW_USE_TOPIC,
    CoverageRecord,
    DecisionRecord,
    ScopeGeneration,
)
from consentry.wire.views import Holding

_DELETION_BATCH_SIZE = 100
_DELETION_CONCURRENCY = 3  # A batch spends most of its time waiting for writes that are not urgent.
_DELETION_GROUP = "pending_deletion"
_LISTING_TIMEOUT_SECONDS = 5.0
_SCAN_COUNT_MAX = 2  # Of all approvals at once, so that their pages delay no other revocation
_SWEEP_INTERVAL_SECONDS = 60.0


async def list_covered_contracts(
    resources: LedgerResources, target: ScopeGeneration, on_page: Callable[[], object] = bool
) -> dict[str, list[CoverageRecord]]:
    """Return the unexpired approvals with the scope `target`, and their children, by public id.

    Unless `target` is one contract, this reads all of the member's unexpired approvals.
    """
    families: defaultdict[str, dict[str, CoverageRecord]] = defaultdict(dict)
    covered_ids = set()
    async for page in _iter_coverage_pages(resources, target.scope):
        on_page()
        for record in page:
            item = decode(record.value, CoverageRecord)
            if is_covered(item.scopes, target):
                covered_ids.add(item.contract_id)
            elif not item.is_child:  # A child lacks the scopes that its parent has gained since.
                continue
            family = families[record.subject]
            # A renewal keeps the scopes of the escrows that are no longer trusted.
            escrows = family.get(item.contract_id, item).escrows
            escrows += tuple(s.scope.name for s in item.scopes if s.scope.kind == "escrow")
            family[item.contract_id] = replace(
                item, escrows=tuple(dict.fromkeys(escrows)), scopes=()
            )
    return {
        public_id: items
        for public_id, family in families.items()
        if (items := [family[key] for key in family if {key, public_id} & covered_ids])
    }


async def _iter_coverage_pages(
    resources: LedgerResources, scope: Scope
) -> AsyncIterator[list[Record]]:
    contract_id, now = None, resources.environment.get_time()
    if scope.kind == "contract":
        contract_id = scope.name
        record = await resources.find_record(get_contract_key(contract_id))
        if record is not None and not record.topic:  # A child, whose subject is its parent
            records = await resources.ledger.read_last([f"{COVERAGE_TOPIC}/{contract_id}/"])
            yield [item for item in records.values() if item.time >= now]
            return
    async for page in resources.iter_pages(COVERAGE_TOPIC, subject=contract_id, cursor=(now, "")):
        yield page


async def _read_use_ends(resources: LedgerResources) -> dict[str, float]:
    """Return the time until which an approval names each escrow. It reads one record of each."""
    roster = resources.environment.roster
    names = await resources.read_member_names()
    names.update(roster.former_members, (member.name for member in roster))
    records = await resources.ledger.read_last([f"{ESCROW_USE_TOPIC}/{n}/" for n in sorted(names)])
    return {decode(record.value, str): record.time for record in records.values()}


async def list_escrows_for_deletion(
    resources: PeerResources, extra_seconds: float = 0.0
) -> list[str]:
    """Return the members that may still store objects under this member's approvals.

    Includes those that have left the roster, those of `extra_seconds` ago, and every earlier one
    in the roster if the clock may be ahead.
    """
    ends, environment = await _read_use_ends(resources), resources.environment
    now = environment.get_time()
    escrows = {name for name, end in ends.items() if end >= now - extra_seconds}
    if resources.hold.may_have_lost_objects:
        escrows.update(member.name for member in environment.roster)
    earlier = {name for name in ends if name in environment.roster}
    if earlier - escrows and not await resources.confirmed_time.has_passed(
        now - CLOCK_SKEW_SECONDS_MAX
    ):
        escrows |= earlier
    return sorted(escrows)


async def delete_dependents(
    resources: PeerResources, escrow: str, dependencies: Sequence[Dependency]
) -> None:
    """Send `DeleteDerivedData` until `escrow` answers, or leaves the roster."""
    starts = iter(range(0, len(dependencies), _DELETION_BATCH_SIZE))

    async def delete_batches() -> None:
        for start in starts:
            request = DeleteDerivedData(tuple(dependencies[start : start + _DELETION_BATCH_SIZE]))
            # Not hedged: concurrent deletions of an object can delay its receipt.
            await resources.background_calls.call_until_answered(escrow, request)

    await gather_or_cancel(delete_batches() for _ in range(_DELETION_CONCURRENCY))


class Holdings:
    def __init__(self, resources: PeerResources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts
        self._repeated_keys: set[str] = set()  # Pending deletions that this node is repeating
        # By escrow. A slow one makes repeats accumulate, which must not delay new deletions.
        self._repeat_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._scan_slots = asyncio.Semaphore(_SCAN_COUNT_MAX)
        self.reconcile_escrows: Callable[[], Awaitable[None]] | None = None

    def start(self) -> None:
        self._resources.tasks.start_periodic(_SWEEP_INTERVAL_SECONDS, self._sweep_deletions)

    def create_pending_deletion(self, target: ScopeGeneration) -> Record:
        """Return the record that makes some node repeat `request_deletions` later.

        The first request is lost if its node fails, and misses an object that is being stored.
        """
        key = f"{_DELETION_GROUP}/{target.revocation_key}"
        return self._resources.create_record(key, target, group=_DELETION_GROUP)

    async def list_holdings(
        self, user: User, cursor: tuple[float, str] | None = None, limit: int = 100
    ) -> tuple[list[Holding], list[str]]:
        """Return the holdings before the `Holding.position` in `cursor`, latest expiry first.

        Also returns the escrows that did not answer.
        """
        user.require_role("officer", "auditor")
        resources = self._resources
        request = ListHoldings(cursor, limit, owner_time=resources.environment.get_time())
        requests = dict.fromkeys(await list_escrows_for_deletion(resources), request)
        replies = await resources.poll_members(requests, _LISTING_TIMEOUT_SECONDS)
        holdings = [holding for reply in replies.values() for holding in reply]
        holdings.sort(key=lambda holding: holding.position, reverse=True)
        unavailable = [escrow for escrow in requests if escrow not in replies]
        return list(map(self.name_parent, holdings[:limit])), unavailable

    def name_parent(self, holding: Holding) -> Holding:
        """Return `holding` with the ids that users see, if it belongs to a child."""
        if (
            public_id := self._contracts.find_public_id(holding.contract_id)
        ) == holding.contract_id:
            return holding
        return replace(holding, contract_id=public_id, child_contract_id=holding.contract_id)

    async def request_deletions(self, target: ScopeGeneration, is_repeat: bool = False) -> None:
        """Tell requesters and escrows of a revocation. Safety does not depend on this."""
        resources = self._resources
        async with nullcontext() if target.scope.kind == "contract" else self._scan_slots:
            covered = await retry_while_unavailable(
                resources.environment.random, lambda: list_covered_contracts(resources, target)
            )
        by_requester: dict[str, list[str]] = {}
        by_escrow: dict[str, list[Dependency]] = {}
        for item in chain.from_iterable(covered.values()):
            by_requester.setdefault(item.requester, []).append(item.contract_id)
            for escrow in (
                item.escrows if await self._is_withdrawn(item.contract_id, target) else ()
            ):
                by_escrow.setdefault(escrow, []).append(Dependency("contract", item.contract_id))
        for requester, contract_ids in by_requester.items():
            notify_requester(resources, requester, contract_ids)
        if by_requester and not is_repeat:
            resources.tasks.start(self._notify_attaching(chain(*by_requester.values())))

        async def delete_at_escrow(escrow: str, dependencies: list[Dependency]) -> None:
            async with self._repeat_locks[escrow] if is_repeat else nullcontext():
                await delete_dependents(resources, escrow, dependencies)

        # An escrow's error is its final answer, and must not cancel the other requests.
        tasks = [resources.tasks.start(delete_at_escrow(*item)) for item in by_escrow.items()]
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _notify_attaching(self, origins: Iterable[str]) -> None:
        """An escrow deletes the results of these contracts by their origins."""
        for contract_id in await list_attaching_ids(self._resources, origins):
            requester = (await self._contracts.get_contract(contract_id)).contract.requester
            notify_requester(self._resources, requester, [contract_id])

    async def _is_withdrawn(self, contract_id: str, target: ScopeGeneration) -> bool:
        """A deletion is final, and a coverage record may be of a proposal that was not chosen."""
        ledger, random = self._resources.ledger, self._resources.environment.random
        contract_ids = await retry_while_unavailable(
            random, partial(list_approval_dependencies, self._resources, contract_id)
        )

        def has_withdrawal(decisions: Mapping[str, DecisionRecord]) -> bool:
            return any(
                not item.is_approved or is_covered(item.scopes, target)
                for item in decisions.values()
            )

        await asyncio.sleep(0)  # Local reads do not yield to the event loop
        if has_withdrawal(find_local_decisions(ledger, contract_ids)):
            return True
        read = partial(read_decisions, ledger, contract_ids)
        return has_withdrawal(await retry_while_unavailable(random, read))

    async def _sweep_deletions(self) -> None:
        environment, tasks = self._resources.environment, self._resources.tasks
        delay_seconds = (1 + environment.node.index) * _SWEEP_INTERVAL_SECONDS
        requests: dict[str, asyncio.Task[None]] = {}
        for record in self._resources.ledger.list_open_local(_DELETION_GROUP):
            # A record from the future was written under a clock that was ahead.
            is_due = abs(environment.get_time() - record.time) > delay_seconds
            if is_due and record.key not in self._repeated_keys:
                target = decode(record.value, ScopeGeneration)
                requests[record.key] = tasks.start(self.request_deletions(target, is_repeat=True))
        if requests:
            self._repeated_keys.update(requests)
            # A reconciliation reads every stored object, so all records of a sweep share one.
            reconciliation = tasks.start(self._reconcile_after(requests.values()))
            for key, request in requests.items():
                tasks.start(self._close_deletion(key, (reconciliation, request)))

    async def _reconcile_after(self, requests: Iterable[asyncio.Task[None]]) -> None:
        assert self.reconcile_escrows is not None
        # Concurrent requests would obtain two receipts for one object.
        await asyncio.wait(requests, timeout=_SWEEP_INTERVAL_SECONDS)
        await self.reconcile_escrows()

    async def _close_deletion(self, key: str, steps: Iterable[asyncio.Task[None]]) -> None:
        try:
            for step in steps:
                await step
            self._resources.ledger.publish([self._resources.create_closure(key)])
        finally:
            self._repeated_keys.remove(key)
