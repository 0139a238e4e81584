"""Routes for the member's policy."""

from typing import Annotated

import msgspec
import yaml

from consentry.model.api import PolicyInfo
from consentry.node.api.routing import Call, Router
from consentry.policy.document import Policy

router = Router()

Version = Annotated[int, msgspec.Meta(ge=0)]


@router.route("GET", "/v1/policy", roles=("officer", "auditor", "admin"))
async def get_policy(call: Call) -> PolicyInfo:
    """Return the current policy. Version 0 is the empty policy of a new member."""
    current = await call.context.services.policies.get_policy()
    return _describe_policy(current.version, current.user, current.policy)


@router.route("PUT", "/v1/policy")
async def apply_policy(
    call: Call, body: Policy, expected_version: Version | None = None
) -> PolicyInfo:
    """Replace the policy. With `expected_version`, only if that version is the current one."""
    version = await call.context.services.policies.apply_policy(call.user, body, expected_version)
    await call.context.services.catalog.announce_change()
    if version > 1:  # The loss of the first version leaves a policy that permits nothing.
        await call.context.services.witnesses.publish()
    return _describe_policy(version, call.user.name, body)


def _describe_policy(version: int, user: str, policy: Policy) -> PolicyInfo:
    document = msgspec.json.decode(msgspec.json.encode(policy))
    text = yaml.safe_dump(document, sort_keys=False, default_flow_style=None, width=100)
    return PolicyInfo(version, user, document, text)
