"""Finds the open permits that depend on a scope, a snapshot, a member or a node."""

from collections.abc import Mapping, Sequence
from contextlib import suppress

from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.approval.renewals import RENEWAL_GROUP
from consentry.consent.contracts import Contracts
from consentry.consent.permits.open_permits import PERMIT_GROUP, OpenPermit
from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import decode
from consentry.model.errors import NotFoundError
from consentry.protocol.approving import depends_on
from consentry.protocol.issuing import list_participants
from consentry.wire.consent import MEMBER_SCOPE_KINDS, Attempt
from consentry.wire.dependencies import Dependency, InvalidatedSet
from consentry.wire.records import (
    DecisionRecord,
    PermitRecord,
    ScopeGeneration,
    SlotRecord,
    get_slot_key,
)

_RENEWED_SCOPE_KINDS = {"rule", *MEMBER_SCOPE_KINDS}  # The others depend only on the contract


def _is_executed_by(attempt: Attempt, invalidated: InvalidatedSet) -> bool:
    """A delivery needs no closure: each of its chunks reads the next roster version."""
    holder = Dependency("node", str(attempt.holder))
    return attempt.kind == "execution" and invalidated.contains_any([holder])


class DependentPermits:
    """An unknown pin or contract counts, since stopping another attempt only restarts it."""

    def __init__(self, ledger: Ledger, contracts: Contracts) -> None:
        self._ledger = ledger
        self._contracts = contracts

    async def select_permits(
        self, records: Sequence[Record], invalidated: InvalidatedSet
    ) -> list[OpenPermit]:
        """`records` are the open ones of `PERMIT_GROUP` and `RENEWAL_GROUP`."""
        if invalidated.kinds == {"contract"} and len(names := invalidated.list_names()) == 1:
            # The encoding of a dependent permit contains the id, so no other one needs decoding.
            contract_id = names[0].encode()
            records = [record for record in records if contract_id in record.value]
        permits = {r.key: decode(r.value, PermitRecord) for r in records if r.group == PERMIT_GROUP}
        others = {
            key: item
            for key, item in permits.items()
            if not (
                depends_on(item.scopes, invalidated)
                or ("snapshot" in invalidated.kinds and self._may_read(item.attempt, invalidated))
                or ("node" in invalidated.kinds and _is_executed_by(item.attempt, invalidated))
                or (
                    "member" in invalidated.kinds
                    and await self._involves(item.attempt, invalidated)
                )
            )
        }
        if others and invalidated.kinds & _RENEWED_SCOPE_KINDS:
            renewed_ids = await self._list_renewed_contracts(others, records, invalidated)
            others = {
                key: item
                for key, item in others.items()
                if renewed_ids.isdisjoint(item.list_contract_ids())
            }
        return [OpenPermit(key, item.attempt) for key, item in permits.items() if key not in others]

    async def _list_renewed_contracts(
        self,
        permits: Mapping[str, PermitRecord],
        records: Sequence[Record],
        invalidated: InvalidatedSet,
    ) -> set[str]:
        """A renewal may add a rule or an escrow to an approval while its permit is open."""
        contract_ids = (name for item in permits.values() for name in item.list_contract_ids())
        prefixes = list(map(get_decision_prefix, dict.fromkeys(contract_ids)))
        decisions = await self._ledger.read_last(prefixes)
        scopes = [(r.key, decode(r.value, DecisionRecord).scopes) for r in decisions.values()]
        scopes += [
            (record.key, decode(record.value, tuple[ScopeGeneration, ...]))
            for record in records
            if record.group == RENEWAL_GROUP
        ]
        return {key.split("/")[1] for key, items in scopes if depends_on(items, invalidated)}

    def _may_read(self, attempt: Attempt, invalidated: InvalidatedSet) -> bool:
        if attempt.kind != "execution":
            return False
        pin = self._ledger.get_local(get_slot_key(attempt.contract_id, attempt.slot))
        return pin is None or invalidated.contains_any(
            Dependency("snapshot", name)
            # An attempt names the snapshots of any pin but the first.
            for snapshots in (decode(pin.value, SlotRecord).snapshots, *attempt.snapshots.values())
            for name in snapshots.values()
        )

    async def _involves(self, attempt: Attempt, invalidated: InvalidatedSet) -> bool:
        with suppress(NotFoundError):
            contract = (await self._contracts.get_contract(attempt.contract_id)).contract
            names = list_participants(attempt, contract)
            return invalidated.contains_any(Dependency("member", name) for name in names)
        return True
