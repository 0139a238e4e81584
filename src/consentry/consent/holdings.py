"""What escrows hold of this member's data, and its deletion after a revocation."""

from collections.abc import Sequence
from functools import partial

from consentry.consent.messages import DeleteDerivedData, ListHoldings
from consentry.consent.notifications import notify_requester
from consentry.consent.resources import Resources
from consentry.consent.scopes import is_covered
from consentry.model.consent import DeletionReceipt
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.model.identity import User
from consentry.model.records import (
    AUDIT_TOPIC,
    COVERAGE_TOPIC,
    CoverageRecord,
    ScopeGeneration,
)
from consentry.model.tasks import gather_or_cancel, retry_while_unavailable
from consentry.model.views import Holding
from consentry.transport.hedging import call_member

_PAGE_SIZE = 1000


async def _list_coverage(resources: Resources, contract_id: str | None) -> list[CoverageRecord]:
    """Return the unexpired approvals of one contract, or of all."""
    cursor = (resources.environment.get_time(), "")
    approvals: list[CoverageRecord] = []
    while True:
        records = await resources.ledger.list_records(
            COVERAGE_TOPIC, subject=contract_id, cursor=cursor, limit=_PAGE_SIZE
        )
        approvals += [decode(record.value, CoverageRecord) for record in records]
        if len(records) < _PAGE_SIZE:
            return approvals
        cursor = (records[-1].time, records[-1].key)


async def list_covered_contracts(
    resources: Resources, target: ScopeGeneration
) -> list[CoverageRecord]:
    contract_id = target.scope.name if target.scope.kind == "contract" else None
    approvals = await _list_coverage(resources, contract_id)
    covered = {item.contract_id: item for item in approvals if is_covered(item.scopes, target)}
    return list(covered.values())


class Holdings:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources

    async def list_holdings(self, user: User) -> list[Holding]:
        user.require_role("officer", "auditor")
        resources = self._resources
        approvals = await _list_coverage(resources, None)
        escrows = sorted({escrow for item in approvals for escrow in item.escrows})

        async def ask_escrow(escrow: str) -> Sequence[Holding]:
            try:
                return await call_member(resources.transport, escrow, ListHoldings())
            except UnavailableError as error:
                raise UnavailableError(f"escrow {escrow} did not answer: {error}") from None

        replies = await gather_or_cancel(
            ask_escrow(escrow) for escrow in escrows if escrow in resources.environment.roster
        )
        return [holding for reply in replies for holding in reply]

    async def request_deletions(self, target: ScopeGeneration) -> None:
        """Tell requesters and escrows of a revocation. Safety does not depend on this."""
        resources = self._resources
        covered = await retry_while_unavailable(
            resources.environment.random, lambda: list_covered_contracts(resources, target)
        )
        by_requester: dict[str, list[str]] = {}
        by_escrow: dict[str, list[str]] = {}
        for item in covered:
            by_requester.setdefault(item.requester, []).append(item.contract_id)
            for escrow in item.escrows:
                by_escrow.setdefault(escrow, []).append(item.contract_id)
        for requester, contract_ids in by_requester.items():
            notify_requester(resources, requester, contract_ids)
        for escrow, contract_ids in by_escrow.items():
            resources.tasks.start(self._collect_receipts(escrow, contract_ids))

    async def _collect_receipts(self, escrow: str, contract_ids: Sequence[str]) -> None:
        resources = self._resources
        random = resources.environment.random
        for start in range(0, len(contract_ids), _PAGE_SIZE):
            request = DeleteDerivedData(tuple(contract_ids[start : start + _PAGE_SIZE]))
            receipts = await retry_while_unavailable(
                random, partial(call_member, resources.transport, escrow, request)
            )
            records = []
            for signed in receipts:
                contract_id = resources.signer.verify(signed, DeletionReceipt).contract_id
                if signed.member == escrow and contract_id in request.contract_ids:
                    key = f"deletion/{contract_id}/{escrow}/{signed.digest[:16]}"
                    records.append(
                        resources.create_record(key, signed, topic=AUDIT_TOPIC, subject=contract_id)
                    )
            await retry_while_unavailable(
                random, partial(resources.ledger.append, records, is_urgent=False)
            )
