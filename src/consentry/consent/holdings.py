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
    ESCROW_USE_TOPIC,
    CoverageRecord,
    ScopeGeneration,
)
from consentry.model.tasks import gather_or_cancel, retry_while_unavailable
from consentry.model.views import Holding
from consentry.transport.hedging import call_member

_DELETION_BATCH_SIZE = 100


async def list_covered_contracts(
    resources: Resources, target: ScopeGeneration
) -> list[CoverageRecord]:
    """Return the unexpired approvals that a revocation of `target` withdraws."""
    contract_id = target.scope.name if target.scope.kind == "contract" else None
    cursor = (resources.environment.get_time(), "")
    covered: dict[str, CoverageRecord] = {}
    async for page in resources.iter_pages(COVERAGE_TOPIC, subject=contract_id, cursor=cursor):
        for record in page:
            item = decode(record.value, CoverageRecord)
            if is_covered(item.scopes, target):
                covered[item.contract_id] = item
    return list(covered.values())


class Holdings:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources

    async def list_holdings(
        self, user: User, cursor: tuple[float, str] | None = None, limit: int = 100
    ) -> list[Holding]:
        """Return the holdings before the `Holding.position` in `cursor`, latest expiry first."""
        user.require_role("officer", "auditor")
        resources = self._resources
        pages = resources.iter_pages(
            ESCROW_USE_TOPIC, cursor=(resources.environment.get_time(), "")
        )
        escrows = sorted({decode(record.value, str) async for page in pages for record in page})

        async def ask_escrow(escrow: str) -> Sequence[Holding]:
            try:
                return await call_member(resources.transport, escrow, ListHoldings(cursor, limit))
            except UnavailableError as error:
                raise UnavailableError(f"escrow {escrow} did not answer: {error}") from None

        replies = await gather_or_cancel(
            ask_escrow(escrow) for escrow in escrows if escrow in resources.environment.roster
        )
        holdings = [holding for reply in replies for holding in reply]
        return sorted(holdings, key=lambda holding: holding.position, reverse=True)[:limit]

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
        for start in range(0, len(contract_ids), _DELETION_BATCH_SIZE):
            request = DeleteDerivedData(tuple(contract_ids[start : start + _DELETION_BATCH_SIZE]))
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
