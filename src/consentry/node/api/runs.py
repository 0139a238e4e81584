"""Routes for analysts: explain, submit, follow and cancel runs."""

from typing import Any

from consentry.contracts.drafts import draft_to_document
from consentry.contracts.repetition import DraftForm, create_form, restore_draft
from consentry.model.encoding import compute_digest
from consentry.node.api.contract_ids import resolve_contract_id
from consentry.node.api.routing import Call, Limit, Router, format_cursor, parse_cursor
from consentry.wire.api import Name, Page, StartRunRequest, WaitSeconds
from consentry.wire.contract import ContractDraft
from consentry.wire.storage import Catalog
from consentry.wire.views import Explanation, RunSequence, RunStatus

router = Router()


@router.route("GET", "/v1/catalogs")
async def list_catalogs(call: Call, members: str | None = None) -> list[Catalog]:
    """List the tables and columns that members publish.

    `members` is a comma-separated list. The default is the whole roster.
    """
    return await call.context.services.gateway.list_catalogs(
        members.split(",") if members else None
    )


@router.route("POST", "/v1/explanations", decides_outcome=False)
async def explain_contract(call: Call, body: ContractDraft) -> Explanation:
    """Return a contract's flows, approvers and expected decisions without proposing it."""
    return await call.context.services.gateway.explain(call.user, body)


@router.route("GET", "/v1/contracts/{contract_id}/draft")
async def get_draft(call: Call, contract_id: str) -> dict[str, Any]:
    """Return a document that proposes the same contract again."""
    contract_id = await resolve_contract_id(call, contract_id)
    info = await call.context.services.listing.get_contract(call.user, contract_id)
    return draft_to_document(restore_draft(info.contract))


@router.route("POST", "/v1/draft-forms", decides_outcome=False)
async def create_draft_form(call: Call, body: ContractDraft) -> DraftForm:
    """Split a contract document into the fields of the console's editor. Stores nothing."""
    return create_form(body)


# `Submissions` decides the outcome of these two operations under the key of the run itself.
@router.route("POST", "/v1/runs", decides_outcome=False)
async def submit_contract(
    call: Call,
    body: ContractDraft,
    idempotency_key: Name | None = None,
    wait_seconds: WaitSeconds = 0,
) -> RunStatus:
    """Propose a contract and start its first run.

    A repeated `idempotency_key` returns the same run. A refused request stays refused under the
    same key and `request_id`. The response waits up to `wait_seconds` for the run to be ready or
    refused.
    """
    gateway = call.context.services.gateway
    key = _get_key(call, idempotency_key, await call.request.read())
    status = await gateway.submit(call.user, body, key, call.request_id, call.outcome)
    if wait_seconds:
        return await gateway.get_status(call.user, status.run_id, wait_seconds)
    return status


@router.route("POST", "/v1/contracts/{contract_id}/runs", decides_outcome=False)
async def start_run(
    call: Call, contract_id: str, body: StartRunRequest, idempotency_key: Name | None = None
) -> RunStatus:
    """Start another run of a contract, within its `max_runs` and its `run_parameters`."""
    key = _get_key(call, idempotency_key, contract_id)
    contract_id = await resolve_contract_id(call, contract_id)
    return await call.context.services.gateway.start_run(
        call.user, contract_id, key, call.request_id, call.outcome, body.parameters
    )


@router.route("GET", "/v1/contracts/{contract_id}/runs")
async def list_contract_runs(
    call: Call,
    contract_id: str,
    after: Name | None = None,
    limit: Limit = 100,
    wait_seconds: WaitSeconds = 0,
) -> RunSequence:
    """List a contract's runs in order, from the one that follows the run id `after`.

    If there is none, the response waits up to `wait_seconds` for it.
    """
    contract_id = await resolve_contract_id(call, contract_id)
    gateway = call.context.services.gateway
    return await gateway.list_contract_runs(call.user, contract_id, after, limit, wait_seconds)


@router.route("GET", "/v1/runs")
async def list_runs(
    call: Call, search: Name = "", cursor: str | None = None, limit: Limit = 100
) -> Page[RunStatus]:
    """List the user's runs and those that name the user as a recipient, newest first.

    `search` is a part of a title, case reference, run id or contract id. A page of a long history
    can have fewer than `limit` runs, or none, and still have a `next_cursor`.
    """
    gateway = call.context.services.gateway
    runs, unavailable, end = await gateway.list_runs(call.user, parse_cursor(cursor), limit, search)
    return Page(runs, None if end is None else format_cursor(end), tuple(unavailable))


@router.route("GET", "/v1/runs/{run_id}")
async def get_run(call: Call, run_id: str, wait_seconds: WaitSeconds | None = None) -> RunStatus:
    """Return a run's status. If its result can no longer be fetched, `fetch_refusal` says why.

    With `wait_seconds`, wait that long for the run's outcome. `fetch_refusal` is then not set.
    """
    gateway = call.context.services.gateway
    if wait_seconds is None:
        return await gateway.get_current_status(call.user, run_id)
    return await gateway.get_status(call.user, run_id, wait_seconds)


@router.route("POST", "/v1/runs/{run_id}/cancel")
async def cancel_run(call: Call, run_id: str) -> RunStatus:
    """Cancel a run."""
    return await call.context.services.gateway.cancel(call.user, run_id, call.outcome)


def _get_key(call: Call, idempotency_key: str | None, argument: bytes | str) -> str:
    """Return `idempotency_key`, or else a key that only the copies of this request have."""
    request_id = call.request_id or call.context.environment.create_id()
    return idempotency_key or compute_digest((request_id, argument))
