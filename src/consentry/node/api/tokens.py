"""Routes for API tokens and the caller's identity."""

from consentry.contracts.validation import USER
from consentry.model.durations import parse_duration
from consentry.model.errors import InvalidRequestError
from consentry.node.api.authenticator import get_bearer_token
from consentry.node.api.routing import Call, Limit, Router, create_page, parse_cursor
from consentry.node.authentication import TOKEN_VALID_SECONDS_MAX, get_token_id
from consentry.wire.api import IssuedToken, Page, TokenInfo, TokenRequest, UserInfo

router = Router()


@router.route("GET", "/v1/user")
async def get_user(call: Call) -> UserInfo:
    """Return the caller's member, name and roles."""
    return UserInfo(
        call.context.environment.member,
        call.user.name,
        tuple(sorted(call.user.roles)),
        call.context.config.api_urls,
    )


@router.route("POST", "/v1/tokens", roles=("admin",))
async def create_token(call: Call, body: TokenRequest) -> IssuedToken:
    """Create an API token. This response is its only copy."""
    USER.check_name("user", body.user)
    valid_seconds = parse_duration(body.valid_for)
    if not 0 < valid_seconds <= TOKEN_VALID_SECONDS_MAX:
        raise InvalidRequestError(
            f"valid_for={body.valid_for!r} must be positive and at most "
            f"{TOKEN_VALID_SECONDS_MAX / 86400:.0f}d"
        )
    tokens = call.authenticator.tokens
    return await tokens.create_token(
        body.user,
        body.roles,
        call.user.name,
        valid_seconds,
        get_bearer_token(call.request),
        call.outcome,
    )


@router.route("GET", "/v1/tokens", roles=("admin", "auditor"))
async def list_tokens(call: Call, cursor: str | None = None, limit: Limit = 100) -> Page[TokenInfo]:
    """List API tokens, newest first."""
    tokens = await call.authenticator.tokens.list_tokens(parse_cursor(cursor), limit)
    return create_page(tokens, limit, lambda info: (info.created_at, info.token_id))


@router.route("DELETE", "/v1/tokens/{token_id}", roles=("admin",), is_rate_limited=False)
async def revoke_token(call: Call, token_id: str) -> TokenInfo:
    """Revoke an API token. The response takes two seconds, after which no node accepts it."""
    info = await call.authenticator.tokens.revoke_token(token_id, call.user.name, call.outcome)
    await call.context.services.witnesses.publish()
    await call.authenticator.report_revocation(info, call.user.name)
    return info


@router.route("POST", "/v1/sign-out")
async def sign_out(call: Call) -> TokenInfo:
    """Revoke the API token that this request carries."""
    token_id = get_token_id(get_bearer_token(call.request))
    return await revoke_token(call, token_id)
