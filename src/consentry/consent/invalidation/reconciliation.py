"""Has escrows delete each object that depends on something which this member has ended.

It starts from what an escrow stores, since this member's indexes omit expired approvals, and those
that a restore has lost. Such an object is already unusable, so safety does not depend on this.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from consentry.consent.approval.dependencies import (
    are_in_force,
    find_local_decisions,
    list_approval_dependencies,
)
from consentry.consent.approval.policies import Policies
from consentry.consent.approval.validity import is_void
from consentry.consent.contracts import Contracts
from consentry.consent.invalidation.holdings import (
    Holdings,
    delete_dependents,
    list_escrows_for_deletion,
)
from consentry.consent.messages import ListDependencies, ObjectCoverage
from consentry.consent.resources.data import TableResources
from consentry.contracts.validation import DURATION_SECONDS_MAX
from consentry.ledger.holds import HOLD_PREFIX
from consentry.ledger.interface import CLOSED_PREFIX
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.runtime.shared_operation import SharedOperation
from consentry.runtime.tasks import Backoff, gather_or_cancel, retry_while_unavailable
from consentry.transport.background_calls import RETRY_SECONDS_MAX
from consentry.wire.consent import Scope
from consentry.wire.dependencies import Dependency
from consentry.wire.records import (
    POLICY_PREFIX,
    RETENTION_USE_TOPIC,
    VOID_PREFIX,
    ScopeGeneration,
    get_scope_kind_prefix,
)

# These are per node index, so that one node usually suffices.
_HOLD_DELAY_SECONDS = 10.0
_TERM_DELAY_SECONDS = 2.0
_SWEEP_INTERVAL_SECONDS = 60.0


class Reconciliation:
    def __init__(
        self,
        resources: TableResources,
        contracts: Contracts,
        policies: Policies,
        holdings: Holdings,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._holdings = holdings
        self._passes: dict[tuple[str, ObjectCoverage], SharedOperation[None]] = {}  # By escrow

    def start(self) -> None:
        resources = self._resources
        self._holdings.reconcile_escrows = self.reconcile_escrows
        resources.ledger.add_listener(HOLD_PREFIX, lambda _: self._schedule_after_hold())
        resources.environment.roster.add_listener(self._schedule_after_hold)
        self._schedule_after_hold()
        revocations = CLOSED_PREFIX + get_scope_kind_prefix("retention")
        for prefix in (POLICY_PREFIX, VOID_PREFIX, revocations):
            resources.ledger.add_listener(prefix, lambda _: self._schedule_after_term())
        interval_seconds = (1 + resources.environment.node.index) * _SWEEP_INTERVAL_SECONDS
        resources.tasks.start_periodic(interval_seconds, self._start_sweeps)

    async def reconcile_escrows(self) -> None:
        """Return once each escrow has been compared with the records that precede this call."""
        random = self._resources.environment.random
        escrows = await retry_while_unavailable(random, self._list_escrows)
        await gather_or_cancel(asyncio.shield(self.start_pass(name, "all")) for name in escrows)

    def start_pass(self, escrow: str, coverage: ObjectCoverage) -> asyncio.Task[None]:
        """Return the next comparison with `escrow`, which all callers share until it starts."""
        key, run_pass = (escrow, coverage), partial(self._run_pass, escrow, coverage)
        operation = self._passes.setdefault(key, SharedOperation(self._resources.tasks, run_pass))
        return operation.start_next_run()

    async def _reconcile_escrow(self, escrow: str, coverage: ObjectCoverage) -> None:
        resources, calls = self._resources, self._resources.background_calls

        async def list_dependencies() -> list[Dependency]:
            if coverage == "all" and escrow not in await self._list_escrows():
                return []
            return await calls.call_member(escrow, ListDependencies(coverage))

        dependencies = await calls.retry_operation(escrow, list_dependencies)
        # Read after the listing, so that it has the parts of each concurrent load.
        parts = await self._list_current_parts(dependencies)
        ended = [item for item in dependencies if await self._has_ended(item, parts)]
        await delete_dependents(resources, escrow, ended)

    async def _has_ended(self, item: Dependency, current_parts: set[str]) -> bool:
        await asyncio.sleep(0)  # Local reads do not yield to the event loop
        ledger = self._resources.ledger
        match item.kind:
            case "contract":
                contract_ids = await list_approval_dependencies(self._resources, item.name)
                decisions = find_local_decisions(ledger, contract_ids)
                if not are_in_force(ledger, decisions.values()):
                    return True
                return item.name not in decisions and await is_void(
                    self._resources, self._contracts, item.name
                )
            case "retention":
                target = ScopeGeneration(Scope(item.kind, item.name), item.generation)
                return ledger.get_local(target.revocation_key) is not None
            case "policy":
                policy = self._policies.get_known_policy(ledger.get_last_local(POLICY_PREFIX))
                return item.generation < policy.retention_generation
        return item.kind == "part" and item.name not in current_parts

    async def _list_current_parts(self, dependencies: Sequence[Dependency]) -> set[str]:
        tables = self._resources.tables
        names = {item.name.partition("/")[0] for item in dependencies if item.kind == "part"}
        infos = await tables.list_tables() if names else {}
        return {
            f"{name}/{part.blob_id}"
            for name in sorted(names & infos.keys())
            for part in await tables.get_parts(infos[name].snapshot_id)
        }

    def _schedule_after_hold(self) -> None:
        async def reconcile_in_turn() -> None:
            await asyncio.sleep(_HOLD_DELAY_SECONDS * self._resources.environment.node.index)
            await self.reconcile_escrows()

        if self._resources.hold.may_have_lost_objects:
            self._resources.tasks.start(reconcile_in_turn())

    async def _list_escrows(self) -> list[str]:
        """Another owner's inputs can outlast this member's approval by their retention."""
        return await list_escrows_for_deletion(self._resources, DURATION_SECONDS_MAX)

    async def _run_pass(self, escrow: str, coverage: ObjectCoverage) -> None:
        """One of all objects also waits for an escrow that is out of the roster."""
        backoff = Backoff(self._resources.environment.random, 1.0, RETRY_SECONDS_MAX)
        while True:
            with suppress(ConsentryError if coverage == "all" else UnavailableError):
                return await self._reconcile_escrow(escrow, coverage)
            await backoff.sleep()

    def _schedule_after_term(self) -> None:
        async def sweep_in_turn() -> None:
            await asyncio.sleep(_TERM_DELAY_SECONDS * self._resources.environment.node.index)
            for escrow in await self._list_retaining_escrows():
                self.start_pass(escrow, "retained")

        if self._has_used_retention():
            self._resources.tasks.start(sweep_in_turn())

    async def _start_sweeps(self) -> None:
        """Finds the inputs of replaced parts, and those that were stored during a deletion."""
        for escrow in await self._list_retaining_escrows():
            self.start_pass(escrow, "known_retained")

    def _has_used_retention(self) -> bool:
        record = self._resources.ledger.get_last_local(f"{RETENTION_USE_TOPIC}/")
        return record is not None and record.time > self._resources.environment.get_time()

    async def _list_retaining_escrows(self) -> list[str]:
        if not self._has_used_retention():
            return []
        environment = self._resources.environment
        pages = self._resources.iter_pages(RETENTION_USE_TOPIC, cursor=(environment.get_time(), ""))
        escrows = {decode(record.value, str) async for page in pages for record in page}
        return sorted(escrow for escrow in escrows if escrow in environment.roster)
