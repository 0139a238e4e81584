"""Records the receipts for the objects that an escrow has deleted."""

from contextlib import suppress
from typing import Annotated

from msgspec import Meta

from consentry.consent.contracts import Contracts, is_contract_id
from consentry.consent.resources.peers import PeerResources
from consentry.ledger.interface import Record
from consentry.model.errors import NotFoundError, OverloadedError, PermissionDeniedError
from consentry.transport.interface import ConcurrencyLimit, Peer, Request
from consentry.wire.consent import DeletionReceipt
from consentry.wire.records import AUDIT_TOPIC
from consentry.wire.signing import ALL_KEYS, Signed

RECEIPT_COUNT_MAX = 100


class ReportDeletion(Request[list[int]], frozen=True):
    """Escrow to approver. Returns the indexes of the receipts that it must send again later."""

    tag = "ReportDeletion"
    receipts: Annotated[tuple[Signed, ...], Meta(max_length=RECEIPT_COUNT_MAX)]

    def get_concurrency_limit(self) -> ConcurrencyLimit:
        return ConcurrencyLimit("reports of deletions", 16)


class DeletionReports:
    def __init__(self, resources: PeerResources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts

    def start(self) -> None:
        self._resources.transport.register(ReportDeletion, self._handle_report)

    async def _handle_report(self, peer: Peer, request: ReportDeletion) -> list[int]:
        records, deferred_indexes = [], []
        for index, signed in enumerate(request.receipts):
            try:
                with suppress(NotFoundError):
                    records.append(await self._admit_receipt(peer.member, signed))
            except OverloadedError:
                deferred_indexes.append(index)
        await self._resources.ledger.append(records, is_urgent=False)
        return deferred_indexes

    async def _admit_receipt(self, escrow: str, signed: Signed) -> Record:
        resources, members = self._resources, [escrow]
        contract_id = resources.signer.verify(signed, DeletionReceipt, ALL_KEYS).contract_id
        try:
            contract = (await self._contracts.get_contract(contract_id)).contract
            members.append(contract.requester)
            is_escrow = escrow in contract.escrows
        except NotFoundError:
            if not resources.hold.may_have_lost_objects:
                raise
            is_escrow = is_contract_id(contract_id)
        if signed.member != escrow or not is_escrow:
            raise PermissionDeniedError(f"{escrow} is not an escrow of {contract_id}")
        key = f"deletion/{contract_id}/{escrow}/{signed.digest[:16]}"
        subject = self._contracts.find_public_id(contract_id)
        record = resources.create_record(key, signed, topic=AUDIT_TOPIC, subject=subject)
        resources.charge_records(members, [record])
        return record
