"""What an approver checks and records before it decides the child contract of a standing run."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from consentry.consent.approval.decisions import Assessment
from consentry.consent.approval.renewals import Renewals
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.messages import RequestApproval
from consentry.consent.notifications import notify_requester
from consentry.consent.resources.data import TableResources
from consentry.contracts.standing import PARENT_REFUSAL_SUFFIX, get_window_end
from consentry.ledger.interface import CATALOG_PREFIX, Record
from consentry.model.encoding import decode
from consentry.model.errors import PermissionDeniedError, RefusalReason, RefusedError
from consentry.policy.children import verify_child
from consentry.protocol.approving import check_unrevoked, create_run_limit_error, get_guard_keys
from consentry.runtime.shared_operation import SharedOperation
from consentry.runtime.tasks import retry_while_unavailable
from consentry.wire.records import SlotRecord, get_sequence_key, get_slot_key
from consentry.wire.storage import TableInfo
from consentry.wire.views import WaitReason

_WAITING_COUNT_MAX = 10_000  # Per requester. A run that is not notified still polls.


def _is_complete(end: float, names: Iterable[str], tables: Mapping[str, TableInfo]) -> bool:
    times = (tables[name].complete_through for name in names if name in tables)
    return all(time.timestamp() >= end for time in times if time is not None)


class Children:
    def __init__(self, resources: TableResources, contracts: Contracts, renewals: Renewals) -> None:
        self._resources = resources
        self._contracts = contracts
        self._renewals = renewals
        # The window's end and this member's tables of each waiting run, by requester and contract
        self._waiting: dict[str, dict[str, tuple[float, list[str]]]] = {}
        self._notification = SharedOperation(resources.tasks, self._notify_waiting)

    def start(self) -> None:
        self._resources.ledger.add_listener(CATALOG_PREFIX, self._observe_change)

    async def assess_child(
        self,
        entry: SignedContract,
        request: RequestApproval,
        assessment: Assessment,
        tables: Mapping[str, TableInfo],
    ) -> Assessment | WaitReason:
        """Return `assessment` with what the parent's approval allows, or what the run waits for."""
        member, contract = self._resources.member, entry.contract
        if assessment.decision is not None:
            is_pinned = self._resources.ledger.get_local(get_slot_key(entry.contract_id, 0))
            if assessment.decision.is_approved and not is_pinned:
                return await self._find_wait_reason(entry, tables) or assessment
            return assessment
        parent = await self._contracts.get_parent(contract)
        verify_child(parent.contract_id, parent.contract, contract)
        try:
            version = assessment.proposal.policy_version
            approval = await self._renewals.get_current_approval(parent, version)
            stored = await self._resources.ledger.read(get_guard_keys(approval))
            check_unrevoked(member, approval, list(stored))
        except RefusedError as error:
            raise RefusedError(error.reason, member, f"{error}{PARENT_REFUSAL_SUFFIX}") from None
        proposal = await self._renewals.derive_child_decision(entry, approval)
        if proposal.is_approved:
            if (reason := await self._find_wait_reason(entry, tables)) is not None:
                return reason
            await self._claim_slot(entry, request)
        evaluation = replace(assessment.evaluation, action="approve")
        return Assessment(evaluation, assessment.policy, proposal, None, None)

    async def _find_wait_reason(
        self, entry: SignedContract, tables: Mapping[str, TableInfo]
    ) -> WaitReason | None:
        end = get_window_end(entry.contract)
        return None if end is None else await self.find_window_wait(entry, end, tables)

    async def has_dropped_table(
        self, entry: SignedContract, tables: Mapping[str, TableInfo]
    ) -> bool:
        """Return whether `tables` lacks a table of `entry` that has declared `complete_through`."""
        for name in entry.contract.get_tables(self._resources.member):
            if name not in tables and await self._resources.tables.has_declaration(name):
                return True
        return False

    async def find_window_wait(
        self, entry: SignedContract, end: float, tables: Mapping[str, TableInfo]
    ) -> WaitReason | None:
        """Return what the window up to `end` waits for. `entry` is its contract, or the parent.

        After `complete_through`, the requester is notified once the window is covered.
        """
        if end > self._resources.environment.get_time():
            return "window"
        names = entry.contract.get_tables(self._resources.member)
        if _is_complete(end, names, tables) and not await self.has_dropped_table(entry, tables):
            return None
        waiting = self._waiting.setdefault(entry.contract.requester, {})
        other_end, _ = waiting.pop(entry.contract_id, (end, names))  # A parent has several.
        waiting[entry.contract_id] = min(end, other_end), names
        if len(waiting) > _WAITING_COUNT_MAX:  # The run that has not asked for longest
            del waiting[next(iter(waiting))]
        return "complete_through"

    def _observe_change(self, _: Record) -> None:
        if any(self._waiting.values()):
            self._notification.start_next_run()

    async def _notify_waiting(self) -> None:
        random = self._resources.environment.random
        tables = await retry_while_unavailable(random, self._resources.tables.list_tables)
        for requester, waiting in self._waiting.items():
            contract_ids = [
                key
                for key, (end, names) in waiting.items()
                if tables.keys() >= set(names) and _is_complete(end, names, tables)
            ]
            for contract_id in contract_ids:
                del waiting[contract_id]
            if contract_ids:
                notify_requester(self._resources, requester, contract_ids)

    async def _claim_slot(self, entry: SignedContract, request: RequestApproval) -> None:
        """P1: one of the parent's slots, and its window, are the child's before any decision."""
        resources, parent, slot = self._resources, entry.contract.parent, request.parent_slot
        assert parent is not None
        if slot is None:
            raise PermissionDeniedError("the run of a standing contract names no slot of it")
        if slot >= parent.max_runs:
            raise create_run_limit_error(resources.member, parent.max_runs)
        keys = [get_slot_key(parent.contract_id, slot)]
        if parent.is_scheduled:
            end = get_window_end(entry.contract) or 0
            keys.append(get_sequence_key(f"window/{parent.contract_id}/", end))
        claim = SlotRecord(request.run_id, {}, child_id=entry.contract_id)
        records = [resources.create_record(key, claim) for key in keys]
        resources.charge_records([entry.contract.requester], records)
        chosen = await resources.ledger.decide(records)
        if any(decode(item.value, SlotRecord).child_id != entry.contract_id for item in chosen):
            raise RefusedError(
                RefusalReason.RUN_LIMIT_REACHED,
                resources.member,
                f"another run of the standing contract has its slot {slot} or its window",
            )
