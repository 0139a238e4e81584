"""Routes for the member's document and a node's keys."""

from typing import Annotated

from msgspec import Meta

from consentry.model.identity import MemberInfo
from consentry.model.membership import KeyStatus, SealedCredentials
from consentry.node.api.routing import Call, Router

router = Router()


@router.route("GET", "/v1/keys", needs_ledger=False)
async def get_key_status(call: Call) -> KeyStatus:
    """Return the member's document as this node knows it, and who has yet to confirm it."""
    return call.context.documents.get_status()


@router.route("POST", "/v1/keys", roles=("admin",))
async def publish_member_document(
    call: Call, body: MemberInfo, wait_seconds: Annotated[float, Meta(ge=0, le=10)] = 0
) -> KeyStatus:
    """Record a later document that the member's root has signed, and announce it to all members."""
    return await call.context.documents.publish_document(
        call.user, body, wait_seconds, call.outcome
    )


@router.route("PUT", "/v1/keys/node", roles=("admin",), needs_ledger=False, decides_outcome=False)
async def install_node_credentials(call: Call, body: SealedCredentials) -> None:
    """Replace the keys and the certificate of the node that receives this request."""
    from consentry.node.credentials import install_credentials

    context = call.context
    current = context.roster_store.get_own_document()
    document, keys = install_credentials(context.config, body, current)
    context.roster_store.set_provisioned_document(document)
    context.signer.replace_keys(keys.signing_key, keys.data_key)
    for reload_certificate in context.certificate_listeners:
        reload_certificate()
