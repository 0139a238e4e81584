"""Routes for officers: list, approve and reject contracts."""

from consentry.contracts.validation import check_conditions
from consentry.node.api.contract_ids import resolve_contract_id
from consentry.node.api.routing import Call, Limit, Router, create_page, parse_cursor
from consentry.wire.api import ApproveRequest, Page, RejectRequest
from consentry.wire.views import ContractInfo

router = Router()


@router.route("GET", "/v1/pending")
async def list_pending(
    call: Call, cursor: str | None = None, limit: Limit = 100
) -> Page[ContractInfo]:
    """List the contracts that wait for a decision of this member's officers."""
    reviews = call.context.services.reviews
    contracts = await reviews.list_pending(call.user, parse_cursor(cursor), limit)
    return create_page(contracts, limit, _get_position)


@router.route("GET", "/v1/contracts")
async def list_contracts(
    call: Call, cursor: str | None = None, limit: Limit = 100
) -> Page[ContractInfo]:
    """List the contracts that this member was asked to approve."""
    reviews = call.context.services.reviews
    contracts = await reviews.list_contracts(call.user, parse_cursor(cursor), limit)
    return create_page(contracts, limit, _get_position)


@router.route("GET", "/v1/contracts/{contract_id}")
async def get_contract(call: Call, contract_id: str) -> ContractInfo:
    """Return a contract, its flows and this member's decision."""
    contract_id = await resolve_contract_id(call, contract_id)
    return await call.context.services.reviews.get_contract(call.user, contract_id)


@router.route("POST", "/v1/contracts/{contract_id}/approve")
async def approve_contract(call: Call, contract_id: str, body: ApproveRequest) -> ContractInfo:
    """Approve a contract, optionally with additional conditions or a waiver of min_group_size."""
    contract_id = await resolve_contract_id(call, contract_id)
    check_conditions("conditions", body.conditions)
    return await call.context.services.reviews.approve(
        call.user,
        contract_id,
        body.conditions,
        call.outcome,
        waive_group_size=body.waive_group_size,
    )


@router.route("POST", "/v1/contracts/{contract_id}/reject")
async def reject_contract(call: Call, contract_id: str, body: RejectRequest) -> ContractInfo:
    """Reject a contract. The requester sees `reason`."""
    contract_id = await resolve_contract_id(call, contract_id)
    return await call.context.services.reviews.reject(
        call.user, contract_id, body.reason, call.outcome
    )


def _get_position(contract: ContractInfo) -> tuple[float, str]:
    return contract.received_at, contract.contract_id
