"""Lists the runs of one contract in the order of their slots, and waits for the next."""

import asyncio
from contextlib import suppress
from itertools import takewhile
from typing import Annotated

from msgspec import Meta, Struct

from consentry.consent.approval.slot_index import SlotIndex
from consentry.consent.contracts import Contracts
from consentry.consent.resources.data import EngineResources
from consentry.contracts.standing import get_windows
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.model.errors import InvalidRequestError, NotFoundError, UnavailableError
from consentry.runs.children import register_child
from consentry.runs.coordination import Coordinator, create_not_recipient_error
from consentry.transport.hedging import call_member
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Peer, Request
from consentry.wire.api import PAGE_SIZE_MAX, WaitSeconds
from consentry.wire.contract import Contract, is_recipient
from consentry.wire.records import SlotRecord, get_slot_key, get_slot_prefix
from consentry.wire.runs import get_requester, get_schedule_key

_SEARCH_TIMEOUT_SECONDS = 3.0
_RECHECK_SECONDS = 1.0  # For the end of a schedule, and a slot that this replica has missed


class RunIds(Struct, frozen=True):
    run_ids: list[str]
    is_complete: bool


class ListContractRuns(Request[RunIds], frozen=True):
    """Gateway to requester: the runs that follow the run `after`, for `user` of the caller."""

    tag = "ListContractRuns"
    contract_id: str
    user: str
    after: str | None
    limit: Annotated[int, Meta(ge=1, le=PAGE_SIZE_MAX)]
    wait_seconds: WaitSeconds


class RunSequences:
    def __init__(
        self, resources: EngineResources, contracts: Contracts, coordinator: Coordinator
    ) -> None:
        self._resources = resources
        self._slots = SlotIndex(resources.ledger)
        self._contracts = contracts
        self._coordinator = coordinator
        self._waiters: dict[asyncio.Event, str] = {}  # The awaited slot's key

    def start(self) -> None:
        self._resources.transport.register(ListContractRuns, self._handle_request)
        self._resources.ledger.add_listener(get_slot_prefix("")[:-1], self._observe_slot)

    async def list_run_ids(self, request: ListContractRuns, *, is_supervisor: bool) -> RunIds:
        resources = self._resources
        requester = await self._find_requester(request)
        if requester == resources.member:
            return await self._list_own(request, None if is_supervisor else resources.member)
        timeout_seconds = request.wait_seconds + DEFAULT_TIMEOUT_SECONDS
        return await call_member(
            resources.transport, requester, request, timeout_seconds=timeout_seconds
        )

    async def _find_requester(self, request: ListContractRuns) -> str:
        """A member that is only a recipient does not have the contract, and asks every member."""
        resources = self._resources
        if (
            request.after is not None
            and get_requester(request.after) in resources.environment.roster
        ):
            return get_requester(request.after)
        try:
            return (await self._contracts.get_contract(request.contract_id)).contract.requester
        except NotFoundError:
            probe = ListContractRuns(request.contract_id, request.user, None, 1, 0.0)
            requests = {member.name: probe for member in resources.environment.roster}
            replies, errors = await resources.call_members(requests, _SEARCH_TIMEOUT_SECONDS)
            for member in replies:
                return member
            if silent := [name for name, e in errors.items() if isinstance(e, UnavailableError)]:
                raise UnavailableError(
                    f"no member that answers has contract {request.contract_id!r}, and "
                    f"{', '.join(silent)} did not answer"
                ) from None
            raise

    async def _handle_request(self, peer: Peer, request: ListContractRuns) -> RunIds:
        return await self._list_own(request, peer.member)

    async def _list_own(self, request: ListContractRuns, user_member: str | None) -> RunIds:
        member, contract_id = self._resources.member, request.contract_id
        contract = (await self._contracts.get_contract(contract_id)).contract
        if contract.requester != member:
            raise NotFoundError(f"contract {contract_id!r} was not submitted at {member}")
        name, allowed = f"{user_member}/{request.user}", f"{member}/{contract.requester_user}"
        if user_member is not None and not is_recipient(name, (allowed, *contract.recipients)):
            raise create_not_recipient_error(member, name)
        start = 0 if request.after is None else await self._find_slot(request, contract) + 1
        get_time, changed = asyncio.get_running_loop().time, asyncio.Event()
        deadline = get_time() + request.wait_seconds
        self._waiters[changed] = get_slot_key(contract_id, start)
        try:
            while True:
                changed.clear()
                reply = await self._read_slots(contract_id, contract, start, request.limit)
                if reply.run_ids or reply.is_complete or get_time() >= deadline:
                    return reply
                with suppress(TimeoutError):
                    async with asyncio.timeout_at(min(deadline, get_time() + _RECHECK_SECONDS)):
                        await changed.wait()
        finally:
            del self._waiters[changed]

    async def _find_slot(self, request: ListContractRuns, contract: Contract) -> int:
        assert request.after is not None
        run = await self._coordinator.get_run(request.after)
        if run.public_contract_id == request.contract_id:
            if run.child is not None:
                return await register_child(self._resources, run)
            first_slot = await self._slots.find_first_candidate(run.contract_id, run.run_id)
            for slot in range(first_slot, contract.max_runs):
                record = await self._resources.find_record(get_slot_key(run.contract_id, slot))
                if record is None:
                    break
                if decode(record.value, SlotRecord).run_id == run.run_id:
                    return slot
        raise InvalidRequestError(f"after={request.after!r} is not among the runs of the contract")

    async def _read_slots(
        self, contract_id: str, contract: Contract, start: int, limit: int
    ) -> RunIds:
        resources = self._resources
        if contract.schedule is not None:  # First, since its closure follows its last slot.
            has_ended = bool(
                await resources.find_record(CLOSED_PREFIX + get_schedule_key(contract_id))
            )
            # The run of an only window precedes the end of its schedule, and no window follows.
            has_ended |= start > 0 and len(get_windows(contract).ends[: contract.max_runs]) == 1
        else:
            has_ended = resources.environment.get_time() >= contract.expires_at
        run_ids: list[str] = []
        # Few absent keys, since each is sought in every archive file that names the contract.
        while len(run_ids) < limit:
            first, count = start + len(run_ids), min(len(run_ids) + 1, limit - len(run_ids))
            keys = [get_slot_key(contract_id, slot) for slot in range(first, first + count)]
            records = await resources.ledger.read(keys)
            present = list(takewhile(records.__contains__, keys))
            run_ids += (decode(records[key].value, SlotRecord).run_id for key in present)
            if len(present) < count:
                break
        is_used_up = contract.schedule is None and start + len(run_ids) >= contract.max_runs
        return RunIds(run_ids, (has_ended or is_used_up) and len(run_ids) < limit)

    def _observe_slot(self, record: Record) -> None:
        for changed, key in self._waiters.items():
            if key == record.key:
                changed.set()
