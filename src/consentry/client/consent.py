"""What officers do: review contracts, revoke and reinstate, and set the policy."""

import secrets
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypedDict, Unpack

from consentry.client.documents import Document, check_policy_base, encode_policy
from consentry.client.endpoint import Endpoint
from consentry.client.session import ClientBase, Deadline, Listing, quote
from consentry.contracts.drafts import parse_conditions
from consentry.model.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    RevocationPendingError,
    UnavailableError,
)
from consentry.model.membership import AbandonRequest, UnconfirmedPermit
from consentry.model.text import convert_to_text
from consentry.wire.api import (
    ApproveRequest,
    PolicyInfo,
    PolicyPreview,
    PolicyProposalInfo,
    ReinstateRequest,
    RejectRequest,
    RevokeRequest,
)
from consentry.wire.consent import Scope, ScopeKind
from consentry.wire.contract import Conditions
from consentry.wire.views import (
    ContractInfo,
    Holding,
    PendingGroup,
    RevocationPreview,
    RevocationStatus,
)

# An impaired node that cannot record a revocation within this time loses it to the next node.
REVOKE_WAIT_SECONDS_MAX = 2.0
# Any other node is only busy, and gets this long, since each further copy adds to the load.
RECORDING_TIMEOUT_SECONDS = 10.0


class ScopeArguments(TypedDict, total=False):
    """Exactly one of these names the scope."""

    contract_id: str | None
    table: str | None
    purpose: str | None
    counterparty: str | None
    escrow: str | None
    rule: str | None
    retention: str | None  # A table, whose retained inputs end. No approval is withdrawn


_SCOPE_KINDS: dict[str, ScopeKind] = {
    "contract_id": "contract",
    "table": "table",
    "purpose": "purpose",
    "counterparty": "counterparty",
    "escrow": "escrow",
    "rule": "rule",
    "retention": "retention",
}


def _create_scope(arguments: ScopeArguments) -> Scope:
    names = [name for name, value in arguments.items() if value is not None]
    if len(names) != 1 or names[0] not in _SCOPE_KINDS:
        raise InvalidRequestError(
            f"pass exactly one of {', '.join(_SCOPE_KINDS)}; got {', '.join(names) or 'none'}"
        )
    return Scope(_SCOPE_KINDS[names[0]], convert_to_text(arguments.get(names[0])))


def _create_query(arguments: ScopeArguments) -> dict[str, str]:
    scope = _create_scope(arguments)
    return {"kind": scope.kind, "name": scope.name}


class ConsentMethods(ClientBase):
    async def list_pending(
        self,
        limit: int | None = None,
        *,
        requester: str | None = None,
        purpose: str | None = None,
        template_hash: str | None = None,
    ) -> list[ContractInfo]:
        """Return the contracts that wait for a decision of this member's officers, oldest first.

        `requester` is a member or `<member>/<user>`, and `template_hash` may be a hash's start.
        """
        query = {"requester": requester, "purpose": purpose, "template_hash": template_hash}
        pages = self._session.iter_pages("/v1/pending", ContractInfo, query=query, limit=limit)
        return [contract async for contract in pages]

    async def group_pending(
        self,
        group_by: Sequence[str] = ("template",),
        limit: int = 1000,
        *,
        requester: str | None = None,
        purpose: str | None = None,
        template_hash: str | None = None,
    ) -> list[PendingGroup]:
        """Count the pending contracts by requester, user, purpose or template, largest first."""
        fields = group_by if isinstance(group_by, str) else ",".join(group_by)
        filters = {"requester": requester, "purpose": purpose, "template_hash": template_hash}
        query = {"group_by": fields, "limit": limit, **filters}
        path = "/v1/pending-groups"
        return await self._session.request("GET", path, list[PendingGroup], query=query)

    async def list_contracts(self, limit: int | None = None) -> list[ContractInfo]:
        """Return the contracts that this member was asked to approve."""
        pages = self._session.iter_pages("/v1/contracts", ContractInfo, limit=limit)
        return [contract async for contract in pages]

    async def get_contract(self, contract_id: str) -> ContractInfo:
        return await self._session.request(
            "GET", f"/v1/contracts/{quote(contract_id)}", ContractInfo
        )

    async def approve(
        self,
        contract_id: str,
        conditions: Conditions | Mapping[str, Any] | None = None,
        *,
        waive_group_size: bool = False,
    ) -> ContractInfo:
        """Approve a contract. `conditions` are added to its own, and the strictest apply.

        Under this member's `min_group_size`, a query that is not in a safe form needs
        `waive_group_size`, and then runs without that limit. A safe form is always checked.
        """
        if not isinstance(conditions, Conditions):
            conditions = parse_conditions(conditions or {})
        path = f"/v1/contracts/{quote(contract_id)}/approve"
        return await self._session.request(
            "POST",
            path,
            ContractInfo,
            body=ApproveRequest(conditions, waive_group_size=waive_group_size),
        )

    async def reject(self, contract_id: str, reason: str = "") -> ContractInfo:
        path = f"/v1/contracts/{quote(contract_id)}/reject"
        return await self._session.request("POST", path, ContractInfo, body=RejectRequest(reason))

    async def revoke(
        self,
        *,
        reason: str = "",
        timeout_seconds: float | None = 30.0,
        in_advance: bool = False,
        **scope: Unpack[ScopeArguments],
    ) -> RevocationStatus:
        """Revoke this member's approvals in a scope, and return once that is acknowledged.

        Otherwise raises `RevocationPendingError`. Calling again continues the wait. The status
        lists what was `covered`. A scope that matches no contract, rule or template raises
        `NotFoundError`, unless `in_advance` is set.
        """
        target = _create_scope(scope)
        key = secrets.token_hex(16)
        deadline = Deadline(timeout_seconds)
        pending = RevocationPendingError(
            recorded=False, waiting_for=(self._session.profile.member,)
        )

        async def revoke_at(endpoint: Endpoint) -> RevocationStatus:
            nonlocal pending
            recording_deadline = Deadline(RECORDING_TIMEOUT_SECONDS)
            while True:
                wait_seconds = min(deadline.get_wait_seconds(), REVOKE_WAIT_SECONDS_MAX)
                body = RevokeRequest(
                    target.kind, target.name, reason, wait_seconds, key, in_advance
                )
                try:
                    return await endpoint.request(
                        "POST", "/v1/revocations", RevocationStatus, body=body
                    )
                except RevocationPendingError as error:
                    if error.recorded or not pending.recorded:
                        pending = error
                    if deadline.is_expired:
                        raise pending from None
                    if not error.recorded and (
                        recording_deadline.is_expired or await endpoint.is_impaired()
                    ):
                        raise UnavailableError(str(error)) from None

        # The first nodes carry the analyses, and the last is the one that failed, if any has.
        first = self._session.endpoints[-2:][0]
        try:
            return await self._session.run(revoke_at, deadline.get_timeout_seconds(), first=first)
        except TimeoutError as error:
            raise pending from error

    async def reinstate(self, **scope: Unpack[ScopeArguments]) -> RevocationStatus:
        """Allow new approvals in a revoked scope. Earlier approvals stay revoked."""
        # Naming the generation keeps a delayed copy of the request from undoing a later revocation.
        current = await self.get_revocation(**scope)
        if current.state == "reinstated":
            return current
        body = ReinstateRequest(current.scope.kind, current.scope.name, current.generation)
        status = await self._session.request(
            "POST", "/v1/reinstatements", RevocationStatus, body=body
        )
        if status.state != "reinstated":
            raise ConflictError(f"{status.scope} stays revoked: {status.user} has revoked it again")
        return status

    async def get_revocation(self, **scope: Unpack[ScopeArguments]) -> RevocationStatus:
        """Return the state of the scope's latest revocation."""
        return await self._session.request(
            "GET", "/v1/revocations/status", RevocationStatus, query=_create_query(scope)
        )

    async def preview_revocation(self, **scope: Unpack[ScopeArguments]) -> RevocationPreview:
        """Return what `revoke` would stop now."""
        return await self._session.request(
            "GET", "/v1/revocations/preview", RevocationPreview, query=_create_query(scope)
        )

    async def list_revocations(self) -> list[RevocationStatus]:
        return await self._session.request("GET", "/v1/revocations", list[RevocationStatus])

    async def list_abandonable_permits(self) -> list[UnconfirmedPermit]:
        """Return the open permits of deliveries to members that were removed from the roster."""
        path = "/v1/abandonable-permits"
        return await self._session.request("GET", path, list[UnconfirmedPermit])

    async def abandon_permits(
        self, attempt_ids: str | Iterable[str], *, reason: str
    ) -> list[UnconfirmedPermit]:
        """Let revocations stop waiting for these deliveries to removed members. Each is audited.

        A member that is only cut off can then finish them after the acknowledgment.
        """
        ids = (attempt_ids,) if isinstance(attempt_ids, str) else tuple(attempt_ids)
        return await self._session.request(
            "POST", "/v1/abandonments", list[UnconfirmedPermit], body=AbandonRequest(ids, reason)
        )

    async def list_holdings(self, limit: int | None = None) -> Listing[Holding]:
        """Return the results and saved steps that escrows store of this member's data."""
        return await self._session.read_listing("/v1/holdings", Holding, None, limit)

    async def get_policy(self) -> PolicyInfo:
        return await self._session.request("GET", "/v1/policy", PolicyInfo)

    async def list_policy_proposals(self) -> list[PolicyProposalInfo]:
        """Return the looser policies that wait for a second officer."""
        return await self._session.request("GET", "/v1/policy/proposals", list[PolicyProposalInfo])

    async def approve_policy(self, proposal_id: str, *, expected_effects: str | None = None) -> int:
        """Apply another officer's proposal, and return the new version."""
        proposal = await self._get_proposal(proposal_id)
        return await self._put_policy(
            proposal.text.encode(), proposal.base_version, expected_effects
        )

    async def reject_policy(self, proposal_id: str) -> int:
        """Reject or withdraw a proposal, by applying the current policy as the returned version.

        That ends every other proposal too. Raises `ConflictError` if one was applied first.
        """
        proposal = await self._get_proposal(proposal_id)
        return await self._put_policy(
            (await self.get_policy()).text.encode(), proposal.base_version, None
        )

    async def _get_proposal(self, proposal_id: str) -> PolicyProposalInfo:
        for proposal in await self.list_policy_proposals():
            if proposal.proposal_id == proposal_id:
                return proposal
        raise NotFoundError(
            f"no proposal {proposal_id!r} waits; it lapses once a version is applied"
        )

    async def preview_policy(self, policy: Document | bytes) -> PolicyPreview:
        """Return the contracts that `policy` would approve, reject and end. Applies nothing."""
        return await self._session.request(
            "POST", "/v1/policy/preview", PolicyPreview, content=encode_policy(policy)
        )

    async def apply_policy(
        self,
        policy: Document | bytes,
        expected_version: int | None = None,
        *,
        expected_effects: str | None = None,
    ) -> int:
        """Replace the policy and return its version.

        Raises `ConflictError` if another policy replaced `expected_version`, by default the current
        one. A delayed copy of the request therefore cannot overwrite a later policy. Raises
        `PolicyPendingError` if the policy is looser and needs a second officer.

        Without `expected_version`, a file whose `# Version` line is outdated is a conflict too.
        So is a change of the affected contracts since the preview whose `effects_digest` is
        `expected_effects`.
        """
        content = encode_policy(policy)
        if expected_version is None:
            current = await self.get_policy()
            check_policy_base(content, current)
            expected_version = current.version
        return await self._put_policy(content, expected_version, expected_effects)

    async def _put_policy(
        self, content: bytes, expected_version: int, expected_effects: str | None
    ) -> int:
        query = {"expected_version": expected_version, "expected_effects": expected_effects}
        info = await self._session.request(
            "PUT", "/v1/policy", PolicyInfo, query=query, content=content
        )
        return info.version
