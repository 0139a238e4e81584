"""What admins do: manage API tokens, webhooks and hosted objects, and check the nodes' health."""

import asyncio
from collections.abc import Iterable

from consentry.client.endpoint import Endpoint
from consentry.client.session import ClientBase, quote
from consentry.model.errors import UnavailableError
from consentry.model.identity import Role
from consentry.wire.api import IssuedToken, NodeHealth, TokenInfo, TokenRequest, UserInfo
from consentry.wire.operations import (
    EvictionRequest,
    HostedObject,
    Webhook,
    WebhookEvent,
    WebhookRequest,
)
from consentry.wire.upgrades import FinalizeRequest, UpgradeStatus

HEALTH_TIMEOUT_SECONDS = 4.0


class AdministrationMethods(ClientBase):
    async def get_user(self) -> UserInfo:
        """Return the member, name and roles of the profile's user."""
        return await self._session.request("GET", "/v1/user", UserInfo)

    async def create_token(
        self, user: str, roles: Iterable[Role], valid_for: str = "90d"
    ) -> IssuedToken:
        body = TokenRequest(user, tuple(roles), valid_for)
        return await self._session.request("POST", "/v1/tokens", IssuedToken, body=body)

    async def list_tokens(self, limit: int | None = None) -> list[TokenInfo]:
        """Return API tokens, newest first."""
        pages = self._session.iter_pages("/v1/tokens", TokenInfo, limit=limit)
        return [info async for info in pages]

    async def revoke_token(self, token_id: str) -> TokenInfo:
        """Return once no node accepts the token."""
        return await self._session.request("DELETE", f"/v1/tokens/{quote(token_id)}", TokenInfo)

    async def add_webhook(self, url: str, events: Iterable[WebhookEvent]) -> Webhook:
        """Post later `events` to `url`. Only the returned object has the `secret`."""
        body = WebhookRequest(url, tuple(events))
        return await self._session.request("POST", "/v1/webhooks", Webhook, body=body)

    async def list_webhooks(self) -> list[Webhook]:
        return await self._session.request("GET", "/v1/webhooks", list[Webhook])

    async def remove_webhook(self, webhook_id: str) -> Webhook:
        return await self._session.request("DELETE", f"/v1/webhooks/{quote(webhook_id)}", Webhook)

    async def list_hosted_objects(
        self, *, requester: str | None = None, limit: int | None = None
    ) -> list[HostedObject]:
        """Return what this member stores as an escrow, largest first."""
        query = {"requester": requester}
        pages = self._session.iter_pages("/v1/hosted", HostedObject, query=query, limit=limit)
        return [item async for item in pages]

    async def evict_hosted_objects(
        self, object_ids: Iterable[str] = (), *, requester: str | None = None
    ) -> list[HostedObject]:
        """Delete and return up to 1,000 objects by id, or all of a member or `<member>/<user>`."""
        body, evicted = EvictionRequest(tuple(object_ids), requester), []
        while True:
            evicted += await self._session.request(
                "POST", "/v1/hosted/evict", list[HostedObject], body=body
            )
            if not (requester and await self.list_hosted_objects(requester=requester, limit=1)):
                return evicted

    async def get_upgrade_status(self) -> UpgradeStatus:
        """Return the active protocol version, each node's release, and the operator's next step."""
        return await self._session.request("GET", "/v1/upgrade", UpgradeStatus)

    async def finalize_upgrade(self, version: int | None = None) -> UpgradeStatus:
        """Activate `version`, by default the status's `target_version`. This can be repeated.

        No node can return to the previous release afterwards. Raises `ConflictError` unless every
        node answers and supports `version`.
        """
        if version is None:
            version = (await self.get_upgrade_status()).target_version
        body = FinalizeRequest(version)
        return await self._session.request("POST", "/v1/upgrade/finalize", UpgradeStatus, body=body)

    async def get_health(self, probe_peers: bool = False) -> list[NodeHealth]:
        """Ask each node of the profile for its health. `probe_peers` also tests other members."""

        async def get_node_health(endpoint: Endpoint) -> NodeHealth:
            try:
                async with asyncio.timeout(HEALTH_TIMEOUT_SECONDS):
                    query = {"probe_peers": probe_peers}
                    return await endpoint.request("GET", "/v1/health", NodeHealth, query=query)
            except (UnavailableError, TimeoutError) as error:
                message = str(error) or f"no response within {HEALTH_TIMEOUT_SECONDS:g} s"
                return NodeHealth(node="", url=endpoint.url, state="unreachable", message=message)

        endpoints = sorted(self._session.endpoints, key=lambda endpoint: endpoint.url)
        return await asyncio.gather(*map(get_node_health, endpoints))
