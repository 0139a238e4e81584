"""What a revocation scope matches, so that a misspelled one is not acknowledged."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable
from contextlib import nullcontext

from msgspec.structs import replace

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.approval.dependencies import (
    are_in_force,
    find_local_decisions,
    list_approval_dependencies,
    list_attaching_ids,
    list_guard_keys,
    read_decisions,
)
from consentry.consent.approval.inbox import iter_review_pages
from consentry.consent.approval.index_records import INDEXED_SCOPE_KINDS
from consentry.consent.approval.policies import Policies
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.invalidation.holdings import list_covered_contracts
from consentry.consent.invalidation.scope_index import ScopeIndex
from consentry.consent.resources.data import TableResources
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.scopes import (
    DEFERRED_REVIEW_GROUP,
    get_generation,
    get_pending_generation,
    get_review_prefix,
    is_omitted_escrow,
    list_escrow_scopes,
    list_reviewed_scopes,
    list_scopes,
)
from consentry.ledger.interface import Record
from consentry.model.conversion import suggest_name
from consentry.model.encoding import decode
from consentry.model.errors import InvalidRequestError, NotFoundError
from consentry.policy.document import Policy
from consentry.policy.evaluation import evaluate_limits
from consentry.policy.expressions import list_string_literals, remove_comments
from consentry.protocol.approving import get_coverage_end, is_covered
from consentry.runtime.tasks import gather_or_cancel, wait_for_first
from consentry.wire.consent import MEMBER_SCOPE_KINDS, Scope
from consentry.wire.records import (
    ReviewRecord,
    ScopeGeneration,
    get_scope_prefix,
)
from consentry.wire.views import RevocationPreview

_LISTED_CONTRACT_COUNT_MAX = 100
# How long the report may delay an acknowledgment, if it reads one page of approvals or several
_REPORT_TIMEOUT_SECONDS = 1.0
_LONG_REPORT_TIMEOUT_SECONDS = 0.05
_REPORTED_REVIEW_COUNT_MAX = 1000  # With more, only the revocation of a contract has a report
_SCANNING_REPORT_COUNT_MAX = 4  # At once, so that their pages delay no other revocation
# `submit` returns before the proposal reaches the approvers. The sum is below the time after which
# a client repeats an unrecorded revocation at another node.
_ARRIVAL_DELAYS_SECONDS = (0.05, 0.1, 0.25, 0.6)


class Coverage:
    def __init__(self, resources: TableResources, contracts: Contracts, policies: Policies) -> None:
        self._resources = resources
        self._contracts = contracts
        self._policies = policies
        self._index = ScopeIndex(resources, contracts)
        self._report_slots = asyncio.Semaphore(_SCANNING_REPORT_COUNT_MAX)

    def start(self) -> None:
        self._index.start()

    async def check_scope(self, scope: Scope, *, is_in_advance: bool) -> None:
        """Raise `NotFoundError` if `scope` matches nothing, unless `is_in_advance` is set."""
        member = self._resources.member
        if scope == Scope("counterparty", member):
            raise InvalidRequestError(f"{member} is not a counterparty of itself")
        if is_in_advance or await self._is_known(scope):
            return
        if scope.kind in ("contract", "purpose"):
            for delay_seconds in _ARRIVAL_DELAYS_SECONDS:
                await asyncio.sleep(delay_seconds)
                if await self._is_known(scope):
                    return
        if scope.kind in (*INDEXED_SCOPE_KINDS, "retention"):
            await self._index.add_missing_records()
            if await self._is_known(scope):
                return
        names = await self._list_declared_names(scope)
        hint = f" ({suggest_name(scope.name, names)})" if names else ""
        raise NotFoundError(
            f"{scope} matches no contract, rule or template of {member}{hint}; nothing was "
            "revoked. To block its future use, revoke it in advance (in_advance, --in-advance)"
        )

    async def create_report(
        self, target: ScopeGeneration, on_page: Callable[[], object]
    ) -> RevocationPreview | None:
        """Like `describe_coverage`, but return None instead of reading a long inbox."""
        ledger, is_scan = self._resources.ledger, target.scope.kind != "contract"
        if is_scan and ledger.count_open_local(REVIEW_GROUP) > _REPORTED_REVIEW_COUNT_MAX:
            return None
        async with self._report_slots if is_scan else nullcontext():
            with ledger.expedite_operations():
                return await self.describe_coverage(target, on_page=on_page)

    async def describe_coverage(
        self,
        target: ScopeGeneration,
        open_permit_count: int = 0,
        on_page: Callable[[], object] = bool,
    ) -> RevocationPreview:
        """Return the approved and the pending contracts that a revocation of `target` ends."""

        async def list_pending_titles() -> dict[str, str]:
            entries = self.iter_pending(target.scope)
            return {entry.contract_id: entry.contract.title async for entry in entries}

        pending_task = asyncio.create_task(list_pending_titles())
        try:
            families = await list_covered_contracts(self._resources, target, on_page)
            pending = await pending_task
        finally:
            pending_task.cancel()
        titles: dict[str, str] = {}
        for items in families.values():  # A standing contract stands for its children.
            listed = [item for item in items if not item.is_child] or items
            titles |= {item.contract_id: item.title for item in listed}
        approved = {
            contract_id: title
            for contract_id, title in titles.items()
            if await self._is_ended_by(contract_id, target)
        }
        covered_ids = {item.contract_id for items in families.values() for item in items}
        if target.scope.kind == "contract":  # A result can outlast a step that it has read.
            covered_ids.add(target.scope.name)
        for contract_id in await list_attaching_ids(self._resources, covered_ids):
            if contract_id in titles or contract_id in pending:
                continue
            contract = (await self._contracts.get_contract(contract_id)).contract
            is_expired = get_coverage_end(contract) < self._resources.environment.get_time()
            if is_expired or not await self._is_ended_by(contract_id, target):
                continue
            if await read_decisions(self._resources.ledger, [contract_id]):
                approved[contract_id] = contract.title
            elif await anext(self.iter_pending(Scope("contract", contract_id)), None):
                pending[contract_id] = contract.title
        limit = _LISTED_CONTRACT_COUNT_MAX
        return RevocationPreview(
            len(approved),
            tuple(approved.items())[:limit],
            open_permit_count,
            len(pending),
            tuple(pending.items())[:limit],
        )

    async def _is_ended_by(self, contract_id: str, target: ScopeGeneration) -> bool:
        """A coverage record may belong to a proposal that was not chosen."""
        ledger = self._resources.ledger
        contract_ids = await list_approval_dependencies(self._resources, contract_id)
        decisions = find_local_decisions(ledger, contract_ids)

        def has_scope() -> bool:
            return any(is_covered(item.scopes, target) for item in decisions.values())

        await asyncio.sleep(0)  # Local reads do not yield to the event loop
        if contract_id not in decisions or not has_scope():
            decisions = await read_decisions(ledger, contract_ids)
            stored = await ledger.read(list_guard_keys(decisions.values()))
            if set(stored) - {target.revocation_key}:
                return False
        return not decisions or (
            has_scope() and are_in_force(ledger, decisions.values(), target.revocation_key)
        )

    async def _is_known(self, scope: Scope) -> bool:
        resources = self._resources
        if scope.name in _list_policy_names(self._policies.get_known_policy().policy, scope):
            return True
        if scope.kind == "contract" and await self._is_approver(scope.name):
            return True
        if scope.name in await self._list_declared_names(scope):
            return True
        prefix = get_scope_prefix(scope)
        record = (await resources.ledger.read_last([prefix])).get(prefix)
        if get_generation(scope, record)[1]:  # A repeated request continues the wait
            return True
        if scope.kind in MEMBER_SCOPE_KINDS:
            return scope.name in resources.environment.roster.former_members
        if scope.kind == "retention":  # Escrows may still hold the outputs of a dropped table.
            scope = Scope("table", scope.name)
        return scope.kind in INDEXED_SCOPE_KINDS and await self._index.is_used(scope)

    async def _is_approver(self, contract_id: str) -> bool:
        """A member that only hosts a contract issues no permit that a revocation could stop."""
        try:
            entry = await self._contracts.get_contract(contract_id)
        except NotFoundError:
            return False
        return self._resources.member in entry.contract.approvers

    async def _list_declared_names(self, scope: Scope) -> Collection[str]:
        """Return the names of the kind of `scope` in the roster, the catalog or the policy."""
        if scope.kind == "contract":
            return ()
        if scope.kind in MEMBER_SCOPE_KINDS:
            return [member.name for member in self._resources.environment.roster]
        if scope.kind in ("table", "retention"):
            return await self._resources.tables.list_tables()
        return _list_policy_names((await self._policies.get_policy()).policy, scope)

    async def iter_pending(self, scope: Scope | None = None) -> AsyncIterator[SignedContract]:
        """Yield the contracts in `scope`, or in any, that an officer can still decide."""
        resources, policy = self._resources, self._policies.get_known_policy().policy
        for contract_id, review in (await self._list_reviews(scope)).items():
            await asyncio.sleep(0)  # Local reads do not yield to the event loop
            if resources.ledger.get_last_local(get_decision_prefix(contract_id)) is not None:
                continue
            entry = await self._contracts.get_contract(contract_id)
            contract = entry.contract
            evaluation = evaluate_limits(contract, resources.member, policy)
            omitted = {
                item.name
                for item in list_escrow_scopes(contract, resources.member)
                if is_omitted_escrow(item, evaluation, review)
                and self._has_ended(review, item, None)
            }
            if escrows := tuple(name for name in evaluation.escrows if name not in omitted):
                evaluation = replace(evaluation, escrows=escrows)
            scopes = list_scopes(contract_id, contract, resources.member, evaluation)
            scopes += list_reviewed_scopes(review, contract, resources.member)
            if (
                scope in (None, *scopes)
                and contract.expires_at > resources.environment.get_time()
                and not any(self._has_ended(review, item, scope) for item in scopes)
            ):
                yield entry

    async def _list_reviews(self, scope: Scope | None) -> dict[str, Record]:
        """Return, by contract id, an open review of each contract that may have `scope`."""
        ledger = self._resources.ledger
        reviews: dict[str, Record] = {}

        def add_reviews(records: Iterable[Record]) -> None:
            reviews.update((record.key.split("/")[1], record) for record in records)

        def may_have_scope(record: Record) -> bool:
            if scope is None or scope.kind in MEMBER_SCOPE_KINDS:  # A policy may add an escrow.
                return True
            reviewed = decode(record.value, ReviewRecord).scopes
            return not reviewed or any(item.scope == scope for item in reviewed)

        groups = (DEFERRED_REVIEW_GROUP, REVIEW_GROUP)
        if scope is not None and scope.kind == "contract":
            prefix = get_review_prefix(scope.name)
            for records in await gather_or_cancel(ledger.list_open(g, prefix) for g in groups):
                add_reviews(records)
        else:
            for group in groups:
                async for page in iter_review_pages(ledger, group):
                    add_reviews(filter(may_have_scope, page))
        return reviews

    def _has_ended(self, review: Record, scope: Scope, ignored_scope: Scope | None) -> bool:
        """A revocation of `ignored_scope` counts only once it has been reinstated."""
        record = self._resources.ledger.get_last_local(get_scope_prefix(scope))
        is_ignored = scope == ignored_scope and get_generation(scope, record)[1]
        return not is_ignored and get_pending_generation(scope, record, review)[1]


class CoverageReport:
    """Describes what a revocation covers, while its permits are being closed."""

    def __init__(
        self, resources: LedgerResources, coverage: Coverage, target: ScopeGeneration
    ) -> None:
        self._page_count = 0
        self._is_long = asyncio.Event()
        self._task = resources.tasks.start(coverage.create_report(target, self._count_page))

    def _count_page(self) -> None:
        self._page_count += 1
        if self._page_count > 1:
            self._is_long.set()

    async def wait_for_result(self) -> RevocationPreview | None:
        """Return None instead of delaying the acknowledgment by a scan of many approvals."""
        task = self._task
        await asyncio.wait([task], timeout=_LONG_REPORT_TIMEOUT_SECONDS)
        if not task.done():
            completion = asyncio.wait([task], timeout=_REPORT_TIMEOUT_SECONDS)
            waits: list[Awaitable[object]] = [completion, self._is_long.wait()]
            await wait_for_first(waits)
        return None if task.cancel() or task.exception() is not None else task.result()


def _list_policy_names(policy: Policy, scope: Scope) -> list[str]:
    if scope.kind == "rule":
        return [entry.name for entry in policy.entries]
    if scope.kind != "purpose":
        return []
    expressions = (remove_comments(entry.when or "") for entry in policy.entries)
    return [
        Scope("purpose", literal).fold_case().name
        for expression in expressions
        if "purpose" in expression
        for literal in list_string_literals(expression)
    ]
