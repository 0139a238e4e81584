"""Lists and describes the contracts that were proposed to this member."""

from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from msgspec.structs import replace

from consentry.consent.approval.contract_states import ContractStates
from consentry.consent.approval.decisions import Decisions
from consentry.consent.approval.dependencies import list_attached_origins
from consentry.consent.approval.endorsements import (
    list_endorsements,
    list_endorsers,
)
from consentry.consent.approval.inbox import Inbox, PendingFilter
from consentry.consent.approval.validity import Validity
from consentry.consent.contracts import Contracts, SignedContract, get_contract_key
from consentry.consent.resources.data import TableResources
from consentry.contracts.description import (
    describe_flows,
    describe_terms,
    describe_waiver,
    summarize_contract,
)
from consentry.contracts.hashes import get_function_hash, get_template_hash
from consentry.ledger.interface import Record
from consentry.model.errors import (
    NotFoundError,
)
from consentry.model.identity import User
from consentry.runtime.tasks import gather_or_cancel
from consentry.wire.contract import Conditions, Contract, is_recipient
from consentry.wire.records import (
    CONTRACT_TOPIC,
)
from consentry.wire.views import AttachedOrigin, ContractInfo, PendingField, PendingGroup

Cursor = tuple[float, str]

_ALL_PENDING = PendingFilter()
_BATCH_SIZE = 50  # Contracts that share their ledger rounds, and an iteration of the event loop

_ItemT = TypeVar("_ItemT")


async def _describe_in_batches(
    describe: Callable[[_ItemT], Coroutine[Any, Any, ContractInfo]], items: Sequence[_ItemT]
) -> list[ContractInfo]:
    infos: list[ContractInfo] = []
    for start in range(0, len(items), _BATCH_SIZE):
        infos += await gather_or_cancel(map(describe, items[start : start + _BATCH_SIZE]))
    return infos


class ContractListing:
    def __init__(
        self,
        resources: TableResources,
        contracts: Contracts,
        decisions: Decisions,
        validity: Validity,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._inbox = Inbox(resources, contracts)
        self._states = ContractStates(resources, decisions, validity)

    async def list_pending(
        self,
        user: User,
        cursor: Cursor | None = None,
        limit: int = 100,
        selection: PendingFilter = _ALL_PENDING,
    ) -> list[ContractInfo]:
        """Return the contracts that wait for an officer, oldest first."""
        user.require_role("officer", "auditor")
        pending: list[ContractInfo] = []
        page: dict[str, float] = {}

        async def describe_page() -> None:
            infos = await _describe_in_batches(self.describe_contract, list(page))
            selected = (info for info in infos if info.state == "pending")
            pending.extend(replace(info, received_at=page[info.contract_id]) for info in selected)
            page.clear()

        # Lazily, since a resuming backlog is decided faster than its contracts are described.
        async for time, contract_id, _ in self._inbox.select_pending(selection, cursor):
            page[contract_id] = time
            if len(page) == limit:
                await describe_page()
                if len(pending) >= limit:
                    break
        await describe_page()
        return pending[:limit]

    async def group_pending(
        self, user: User, selection: PendingFilter, fields: tuple[PendingField, ...]
    ) -> list[PendingGroup]:
        user.require_role("officer", "auditor")
        return await self._inbox.group_pending(selection, fields)

    async def list_contracts(
        self, user: User, cursor: Cursor | None = None, limit: int = 100
    ) -> list[ContractInfo]:
        """Return the contracts that were proposed to this member, newest first."""
        user.require_role("officer", "auditor")
        records: list[Record] = []
        position = cursor and (cursor[0], get_contract_key(cursor[1]))
        while missing_count := limit - len(records):
            page = await self._resources.ledger.list_records(
                CONTRACT_TOPIC, cursor=position, limit=missing_count, is_descending=True
            )
            discarded_keys = await self._contracts.select_discarded(page)
            records += (record for record in page if record.key not in discarded_keys)
            if len(page) < missing_count:
                break
            position = page[-1].time, page[-1].key
        return await _describe_in_batches(
            lambda item: self._describe_entry(self._contracts.decode_record(item), item.time),
            records,
        )

    async def get_contract(self, user: User, contract_id: str) -> ContractInfo:
        user.require_role("analyst", "officer", "auditor")
        info = await self.describe_contract(contract_id)
        name = f"{self._resources.member}/{user.name}"
        if name != info.requester and not is_recipient(name, info.contract.recipients):
            user.require_role("officer", "auditor")
        is_analyst_only = user.roles.isdisjoint(("officer", "auditor"))
        return replace(info, attached_origins=()) if is_analyst_only else info

    async def find_revocation_key(self, contract_id: str) -> str | None:
        """Return the ledger key of the revocation that has ended the contract, if there is one."""
        try:
            entry = await self._contracts.get_contract(contract_id)
        except NotFoundError:
            return None
        return await self._states.find_ending_revocation_key(entry)

    async def describe_contract(self, contract_id: str) -> ContractInfo:
        entry = await self._contracts.get_contract(contract_id)
        record = await self._resources.find_record(get_contract_key(contract_id))
        if record is None:
            raise NotFoundError(f"contract {contract_id!r} is not stored yet; try again")
        return await self._describe_entry(entry, record.time)

    async def _describe_entry(self, entry: SignedContract, received_at: float) -> ContractInfo:
        contract_id, contract = entry.contract_id, entry.contract
        status = await self._states.get_status(entry)
        decided_by = status.decided_by
        conditions = status.decision.conditions if status.decision else Conditions()
        # The first of two approvals has no effect once the contract has ended undecided.
        if (proposal := status.proposal) is not None and status.state == "pending":
            endorsements = await list_endorsements(self._resources, contract_id, proposal.scopes)
            decided_by = await list_endorsers(self._resources, contract, endorsements, proposal)
            for endorsement in endorsements:
                conditions = conditions.merge(endorsement.conditions)
        member, summary = self._resources.member, list(summarize_contract(contract))
        approval = status.proposal if status.state == "pending" else status.decision
        summary += describe_terms(contract, member, approval.retention if approval else ())
        if waiver := approval.group_size_waiver if approval else None:
            summary.append(describe_waiver(member, waiver, is_given=status.decision is not None))
        return ContractInfo(
            contract_id=contract_id,
            title=contract.title,
            purpose=contract.purpose,
            requester=f"{contract.requester}/{contract.requester_user}",
            received_at=received_at,
            state=status.state,
            decided_by=decided_by,
            revoked_by=status.revoked_by,
            message=status.message,
            conditions=conditions,
            flows=describe_flows(contract),
            summary=tuple(summary),
            group_size_waiver=waiver,
            template_hash=get_template_hash(contract),
            function_hash=get_function_hash(contract),
            contract=contract,
            attached_origins=await self._describe_origins(contract),
        )

    async def _describe_origins(self, contract: Contract) -> tuple[AttachedOrigin, ...]:
        """Return the origins that read a table of this member, by the ids that users see."""
        origins = {}
        for contract_id in await list_attached_origins(self._resources, contract.attachments):
            entry = await self._contracts.get_contract(contract_id)
            if tables := tuple(entry.contract.get_tables(self._resources.member)):
                title = entry.contract.title
                origins[entry.public_id] = AttachedOrigin(entry.public_id, title, tables)
        return tuple(origins.values())
