"""The records of the retained inputs of this escrow."""

from consentry.consent.invalidation.retained_inputs import ListRetainedInputs
from consentry.consent.resources import Resources
from consentry.escrow.store.objects import RETAINED_GROUP, RetainedCells
from consentry.model.encoding import decode
from consentry.transport.interface import Peer
from consentry.wire.retention import RetainedInput


class RetainedInputs:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources

    def start(self) -> None:
        self._resources.transport.register(ListRetainedInputs, self._handle_listing)

    async def _handle_listing(
        self, peer: Peer, request: ListRetainedInputs
    ) -> tuple[RetainedInput, ...]:
        ledger = self._resources.ledger
        if request.may_be_stale:
            records = ledger.list_open_local(RETAINED_GROUP)
        else:
            records = await ledger.list_open(RETAINED_GROUP)
        return tuple(
            RetainedInput(
                item.blob.blob_id, item.contract_id, item.terms, item.part_ids, item.expires_at
            )
            for item in (decode(record.value, RetainedCells) for record in records)
            if item.owner == peer.member
        )
