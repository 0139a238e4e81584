"""Records the receipts for saved steps that an escrow deleted without this member's request."""

from consentry.consent.contracts import Contracts
from consentry.consent.invalidation.holdings import create_receipt_record
from consentry.consent.resources import Resources
from consentry.model.errors import PermissionDeniedError
from consentry.transport.interface import Peer, Request
from consentry.wire.consent import DeletionReceipt
from consentry.wire.signing import Signed


class ReportDeletion(Request[None], frozen=True):
    """Escrow to approver, after a step has expired, was evicted or was lost."""

    tag = "ReportDeletion"
    receipt: Signed


class DeletionReports:
    def __init__(self, resources: Resources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts

    def start(self) -> None:
        self._resources.transport.register(ReportDeletion, self._handle_report)

    async def _handle_report(self, peer: Peer, request: ReportDeletion) -> None:
        resources, signed = self._resources, request.receipt
        contract_id = resources.signer.verify(signed, DeletionReceipt).contract_id
        contract = (await self._contracts.get_contract(contract_id)).contract
        if signed.member != peer.member or peer.member not in contract.escrows:
            raise PermissionDeniedError(f"{peer.member} is not an escrow of {contract_id}")
        records = [create_receipt_record(resources, contract_id, signed)]
        resources.charge_records([peer.member, contract.requester], records)
        await resources.ledger.append(records, is_urgent=False)
