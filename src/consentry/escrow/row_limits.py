"""Tells a recipient whether a result exceeds a `max_result_rows` that an approver has lowered.

The escrow asks the approvers for their limits itself: a caller that could choose them would find
the row count by bisection. So a recipient learns only what its next fetch would tell it.
"""

from consentry.consent.approval.validity import DeliveryPreview, PreviewDeliveries
from consentry.consent.contracts import Contracts
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.messages import CheckRowLimits
from consentry.escrow.store.objects import StoredResult, get_result_key
from consentry.ledger.interface import CLOSED_PREFIX
from consentry.model.encoding import decode
from consentry.transport.interface import Peer
from consentry.wire.contract import is_recipient

_TIMEOUT_SECONDS = 1.5  # Less than the caller's


class RowLimits:
    def __init__(self, resources: PeerResources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts

    def start(self) -> None:
        self._resources.transport.register(CheckRowLimits, self._check_row_limits)

    async def _check_row_limits(self, peer: Peer, request: CheckRowLimits) -> dict[str, list[str]]:
        results = await self._read_results(request.result_ids, f"{peer.member}/{request.user}")
        previews = await self._preview_deliveries(results)
        exceeded_members: dict[str, list[str]] = {}
        for result_id, result in results.items():
            answers = previews[result_id]
            if answers.keys() == set(result.approvers):
                exceeded_members[result_id] = [
                    member
                    for member, preview in answers.items()
                    if (limit := preview.conditions.max_result_rows) is not None
                    and result.row_count > limit
                ]
        return exceeded_members

    async def _read_results(
        self, result_ids: tuple[str, ...], recipient: str
    ) -> dict[str, StoredResult]:
        """Return those of the results that exist, and all of whose rows are for `recipient`."""
        keys = {get_result_key(result_id): result_id for result_id in result_ids}
        records = await self._resources.ledger.read([*keys, *(CLOSED_PREFIX + key for key in keys)])
        results = {}
        for key, result_id in keys.items():
            if key in records and CLOSED_PREFIX + key not in records:
                result = decode(records[key].value, StoredResult)
                contract = (await self._contracts.get_contract(result.contract_id)).contract
                if result.partition_by is None and is_recipient(recipient, contract.recipients):
                    results[result_id] = result
        return results

    async def _preview_deliveries(
        self, results: dict[str, StoredResult]
    ) -> dict[str, dict[str, DeliveryPreview]]:
        """Return the previews without a refusal, by result id and approver."""
        escrow = self._resources.member
        subjects: dict[str, dict[str, tuple[str, tuple[str, ...], str]]] = {}  # By approver
        for result_id, result in results.items():
            origin_ids = tuple(origin.origin_id for origin in result.origins)
            for member in result.approvers:
                subjects.setdefault(member, {})[result_id] = result.contract_id, origin_ids, escrow
        requests = {name: PreviewDeliveries(tuple(i.values())) for name, i in subjects.items()}
        replies = await self._resources.poll_members(requests, _TIMEOUT_SECONDS)
        previews: dict[str, dict[str, DeliveryPreview]] = {result_id: {} for result_id in results}
        for member, reply in replies.items():
            for index, result_id in enumerate(subjects[member]):
                if index in reply and reply[index].refusal is None:
                    previews[result_id][member] = reply[index]
        return previews
