"""Under `max_staleness`, an owner pins the snapshots of a recent run that saved a usable step.

Each owner decides from its own ledger, so no contract leaves the requester before its approval.
Owners that choose differently only lose the reuse: the result is that of the pinned snapshots.
"""

from contextlib import suppress

from msgspec import Struct

from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources.data import TableResources
from consentry.contracts.standing import get_window_end
from consentry.ir.plan import ReuseCandidate, ReuseRequest
from consentry.ledger.interface import Record
from consentry.ledger.requests import publish_missing_records
from consentry.model.encoding import decode, encode
from consentry.model.errors import ConsentryError
from consentry.runtime.priority import attribute_work
from consentry.wire.contract import Contract
from consentry.wire.storage import TableInfo

_TOPIC = "saving_pin"
_PIN_COUNT_MAX = 128

_Tables = dict[str, TableInfo]


class _SavingPin(Struct, frozen=True):
    """The pin of a run that saves steps. It was current at its record's time, or later."""

    contract_id: str
    snapshots: dict[str, str]


class StalePins:
    def __init__(self, resources: TableResources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts

    def record_pin(
        self, entry: SignedContract, slot: int, snapshots: dict[str, str], current_at: float
    ) -> None:
        if entry.contract.reuse is not None and snapshots:
            key, pin = (
                f"{_TOPIC}/{entry.contract_id}/{slot}",
                _SavingPin(entry.contract_id, snapshots),
            )
            record = Record(key, encode(pin), current_at, topic=_TOPIC)
            publish_missing_records(self._resources.ledger, [record])

    async def choose_tables(self, contract: Contract, current: _Tables) -> _Tables:
        """Return `current`, with earlier snapshots where these let a run reuse a step."""
        if current and contract.max_staleness_seconds and contract.conditions.allows_single_values:
            with suppress(ConsentryError):  # The current snapshots are always allowed.
                earlier = await self._find_step_tables(contract, current)
                if all(_is_complete(contract, earlier[name], current[name]) for name in earlier):
                    return current | earlier
        return current

    async def _find_step_tables(self, contract: Contract, current: _Tables) -> _Tables:
        resources = self._resources
        if not (candidates := await self._list_candidates(contract, current)):
            return {}
        request = ReuseRequest(
            contract.computation, contract.parameters, tuple(item for item, _ in candidates)
        )
        with attribute_work(contract.requester):
            plan = await resources.engine.create_reuse_plan(request)
        tables: _Tables = {}
        for step in plan.reused_steps if plan else ():
            tables = candidates[step.candidate_index][1] | tables
        for table in tables.values():
            await resources.tables.get_parts(table.snapshot_id)  # Raises unless they are readable
        return tables

    async def _list_candidates(
        self, contract: Contract, current: _Tables
    ) -> list[tuple[ReuseCandidate, _Tables]]:
        resources, pins = self._resources, []
        records = await resources.ledger.list_records(
            _TOPIC, limit=_PIN_COUNT_MAX, is_descending=True
        )
        for record in records:
            if (
                0
                <= resources.environment.get_time() - record.time
                <= (contract.max_staleness_seconds or 0)
            ):
                pin = decode(record.value, _SavingPin)
                entry = await self._contracts.get_contract(pin.contract_id)
                if _may_reuse(contract, entry.contract):
                    pins.append((entry, pin))
        # All owners get the same order, whichever run they pinned first.
        pins.sort(
            key=lambda item: (
                item[0].contract.parameters != contract.parameters,
                -item[0].contract.created_at,
            )
        )
        candidates = []
        for entry, pin in pins:
            origin, tables = entry.contract, {}
            for name in sorted(pin.snapshots.keys() & current.keys()):
                if table := await resources.tables.find_predecessor(
                    current[name], pin.snapshots[name]
                ):
                    tables[name] = table
            plan = await self._contracts.plans.get_plan(entry.contract_id, origin)
            for step in plan.plan.steps:
                names = [name for owner, name in step.tables if owner in (None, resources.member)]
                if all(name in tables for name in names):
                    candidate = ReuseCandidate(
                        step, origin.parameters, origin.owners == contract.owners
                    )
                    candidates.append((candidate, {name: tables[name] for name in names}))
        return candidates[:_PIN_COUNT_MAX]


def _is_complete(contract: Contract, earlier: TableInfo, current: TableInfo) -> bool:
    """Return whether the window of `contract`, if any, may read `earlier` instead of `current`."""
    end = None if contract.parent is None else get_window_end(contract)
    if end is None or current.complete_through is None:
        return True
    return earlier.complete_through is not None and earlier.complete_through.timestamp() >= end


def _may_reuse(contract: Contract, origin: Contract) -> bool:
    """An earlier pin confirms a guess of the origin's parameters, as the reuse itself would."""
    has_union = any(table.owner is None for table in origin.computation.tables)
    return (
        origin.reuse is not None
        and origin.reuse.admits(contract)
        and contract.conditions.implies(origin.conditions)
        and contract.requester in (*origin.approvers, *contract.recipient_members)
        and set(origin.approvers) <= set(contract.approvers)
        and (not has_union or set(origin.owners) == set(contract.owners))
        and not set(origin.escrows).isdisjoint(contract.escrows)
    )
