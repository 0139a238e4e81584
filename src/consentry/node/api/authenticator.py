"""Identifies the user behind a request, by API token or OIDC token."""

from functools import partial
from typing import TYPE_CHECKING

from aiohttp import web

from consentry.model.errors import AuthenticationError
from consentry.model.identity import User
from consentry.node.analyst_tokens import AnalystTokens
from consentry.node.authentication import TOKEN_PREFIX, TokenStore, get_token_id, is_session_token
from consentry.wire.api import TokenInfo

if TYPE_CHECKING:
    from consentry.node.authentication_oidc import OidcProvider
    from consentry.node.context import NodeContext


def get_bearer_token(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not token.isascii():
        raise AuthenticationError("send the header `Authorization: Bearer <token>`")
    return token.strip()


def find_token_id(request: web.Request) -> str | None:
    """Return the id of the request's API token, or None for an OIDC token."""
    token = get_bearer_token(request)
    return get_token_id(token) if token.startswith(TOKEN_PREFIX) else None


class Authenticator:
    def __init__(self, context: "NodeContext") -> None:
        self.tokens = TokenStore(context.environment, context.ledger, context.config.directory)
        self._analyst_tokens = AnalystTokens(context.environment, context.ledger, self.tokens)
        self._schedules = context.services.schedules
        self._schedules.is_analyst = self._analyst_tokens.is_analyst
        self.oidc: OidcProvider | None = None
        if context.config.oidc is not None:
            # A node without a provider does not spend memory on PyJWT.
            from consentry.node import authentication_oidc

            self.oidc = authentication_oidc.OidcProvider(context.config.oidc)
            self.oidc.on_missing_analyst_role = self._report_lost_role

    async def authenticate(self, request: web.Request, *, needs_quorum: bool = True) -> User:
        token = get_bearer_token(request)
        if self.oidc is not None and not token.startswith(TOKEN_PREFIX):
            return await self.oidc.authenticate(token)
        return await self.tokens.authenticate(token, needs_quorum=needs_quorum)

    async def report_revocation(self, info: TokenInfo, revoked_by: str) -> None:
        """Unlike a sign-out, an admin's revocation of a user's last session stops the schedules."""
        if is_session_token(info) and "analyst" in info.roles and revoked_by != info.user:
            end_access = partial(
                self._analyst_tokens.end_oidc_access, info.user, is_role_lost=False
            )
            await self._schedules.stop_user_schedules(info.user, end_access)

    def _report_lost_role(self, user: str) -> None:
        """The roles of an earlier session are outdated, but an API token has its own."""
        end_access = partial(self._analyst_tokens.end_oidc_access, user, is_role_lost=True)
        self._schedules.report_lost_role(user, end_access)
