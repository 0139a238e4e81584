"""Routes for webhooks."""

from consentry.node.api.routing import Call, Router
from consentry.wire.operations import Webhook, WebhookRequest

router = Router()


@router.route("GET", "/v1/webhooks", roles=("admin", "auditor"))
async def list_webhooks(call: Call) -> list[Webhook]:
    """List the webhooks, without their secrets."""
    return await call.context.services.webhooks.list_webhooks()


@router.route("POST", "/v1/webhooks", roles=("admin",))
async def add_webhook(call: Call, body: WebhookRequest) -> Webhook:
    """Post later `events` to `url`. Only this response has the secret that signs them."""
    return await call.context.services.webhooks.add_webhook(call.user, body, call.outcome)


@router.route("DELETE", "/v1/webhooks/{webhook_id}", roles=("admin",))
async def remove_webhook(call: Call, webhook_id: str) -> Webhook:
    """Remove a webhook, and discard its undelivered notifications."""
    return await call.context.services.webhooks.remove_webhook(call.user, webhook_id, call.outcome)
