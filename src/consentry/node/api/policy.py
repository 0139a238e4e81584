"""Routes for the member's policy."""

from functools import partial
from typing import Annotated, Any

import msgspec

from consentry.consent.approval.policies import PolicyProposal, PolicyVersion
from consentry.model.policy_version_line import remove_version_lines
from consentry.node.api.routing import Call, Router
from consentry.policy.document import VERSION_COMMENT, Policy, format_policy
from consentry.wire.api import PolicyInfo, PolicyPreview, PolicyProposalInfo

router = Router()

Version = Annotated[int, msgspec.Meta(ge=0)]


@router.route("GET", "/v1/policy", roles=("officer", "auditor", "admin"))
async def get_policy(call: Call) -> PolicyInfo:
    """Return the current policy. Version 0 is the empty policy of a new member."""
    current = await call.context.services.policies.get_policy()
    return _describe_version(current)


@router.route("PUT", "/v1/policy")
async def apply_policy(
    call: Call,
    body: Policy,
    expected_version: Version | None = None,
    expected_effects: str | None = None,
) -> PolicyInfo:
    """Replace the policy. With `expected_version`, only if that version is the current one.

    With `expected_effects`, only if a preview would still have that `effects_digest`.
    Under `required_officers: 2` a looser policy fails with the code `policy_pending`, and waits as
    a proposal until another officer sends the same policy.
    """
    source = VERSION_COMMENT.sub(b"", await call.request.read()).decode("utf-8-sig")
    text = None if source.lstrip().startswith("{") else source  # JSON has no comments to keep
    services, check_effects = call.context.services, None
    if expected_effects is not None:
        check_effects = partial(
            services.policy_previews.check_effects, call.user, body, expected_effects
        )
    applied = await services.policies.apply_policy(
        call.user, body, expected_version, text, call.outcome, check_effects
    )
    await call.context.services.catalog.announce_change()
    if applied.version > 1:  # The loss of the first version leaves a policy that permits nothing.
        await call.context.services.witnesses.publish()
    return _describe_version(applied)


@router.route(
    "POST",
    "/v1/policy/preview",
    roles=("officer", "auditor"),
    decides_outcome=False,
    is_long_read=True,
)
async def preview_policy(call: Call, body: Policy) -> PolicyPreview:
    """Return the contracts that a policy would approve, reject and end, without applying it."""
    return await call.context.services.policy_previews.preview_policy(call.user, body)


@router.route("GET", "/v1/policy/proposals", roles=("officer", "auditor", "admin"))
async def list_policy_proposals(
    call: Call, base_version: Version | None = None
) -> list[PolicyProposalInfo]:
    """List the looser policies that wait for a second officer, or did so under `base_version`."""
    policies = call.context.services.policies
    if base_version is None:
        base_version = (await policies.get_policy()).version
    return [
        PolicyProposalInfo(
            item.proposal_id,
            item.base_version,
            item.user,
            item.proposed_at,
            item.loosenings,
            *_format_policy(item),
        )
        for item in await policies.list_proposals(base_version)
    ]


def _describe_version(item: PolicyVersion) -> PolicyInfo:
    return PolicyInfo(item.version, item.user, *_format_policy(item), item.proposed_by)


def _format_policy(item: PolicyVersion | PolicyProposal) -> tuple[dict[str, Any], str]:
    document = msgspec.json.decode(msgspec.json.encode(item.policy))
    return document, remove_version_lines(item.text or format_policy(document))
