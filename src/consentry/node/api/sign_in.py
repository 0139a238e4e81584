"""Routes for the console's OIDC sign-in, which ends with a short-lived API token."""

import secrets
from typing import TYPE_CHECKING

from aiohttp import web
from yarl import URL

from consentry.model.errors import AuthenticationError, NotFoundError
from consentry.node.api.routing import Call, Router
from consentry.node.authentication import SESSION_CREATOR, SESSION_SECONDS
from consentry.wire.api import SignInOptions

if TYPE_CHECKING:
    from consentry.node.authentication_oidc import OidcProvider

router = Router()

CALLBACK_PATH = "/v1/sign-in/callback"
CONSOLE_PATH = "/"
SIGN_IN_SECONDS = 600

# The prefix makes a browser refuse this cookie from any other host.
_COOKIE_NAME = "__Host-consentry_sign_in"


@router.route("GET", "/v1/sign-in/options", is_public=True, needs_ledger=False)
async def get_sign_in_options(call: Call) -> SignInOptions:
    """Return the member's name and whether it has an OIDC provider."""
    return SignInOptions(call.context.environment.member, call.authenticator.oidc is not None)


@router.route("GET", "/v1/sign-in", is_public=True, response_media_type="text/html")
async def start_sign_in(call: Call) -> web.Response:
    """Redirect a browser to the OIDC provider."""
    secret = secrets.token_urlsafe(32)
    url = await _get_provider(call).create_authorization_url(secret, _get_redirect_uri(call))
    response = _create_redirect(url)
    response.set_cookie(
        _COOKIE_NAME, secret, max_age=SIGN_IN_SECONDS, secure=True, httponly=True, samesite="Lax"
    )
    return response


@router.route(
    "GET", CALLBACK_PATH, is_public=True, has_open_query=True, response_media_type="text/html"
)
async def finish_sign_in(call: Call, state: str, code: str = "", error: str = "") -> web.Response:
    """Redeem the provider's code, and redirect to the console with `#token=<API token>`."""
    provider = _get_provider(call)
    if error:
        raise AuthenticationError(f"the OIDC provider refused the sign-in: {error[:200]!a}")
    secret = call.request.cookies.get(_COOKIE_NAME)
    if not secret:
        raise AuthenticationError("the sign-in expired or started in another browser; start again")
    user = await provider.redeem_code(code, state, secret, _get_redirect_uri(call))
    tokens = call.authenticator.tokens
    issued = await tokens.create_token(user.name, user.roles, SESSION_CREATOR, SESSION_SECONDS)
    response = _create_redirect(URL(CONSOLE_PATH).with_fragment(f"token={issued.token}"))
    response.del_cookie(_COOKIE_NAME, secure=True)
    return response


def _get_provider(call: Call) -> "OidcProvider":
    if call.authenticator.oidc is None:
        raise NotFoundError("this node has no OIDC provider; sign in with an API token")
    return call.authenticator.oidc


def _get_redirect_uri(call: Call) -> str:
    config = call.context.config
    return config.api_urls[config.index].rstrip("/") + CALLBACK_PATH


def _create_redirect(url: URL) -> web.Response:
    return web.Response(status=303, headers={"Location": str(url), "Cache-Control": "no-store"})
