"""OpenID Connect: verifies the provider's JWTs and runs the authorization-code flow with PKCE."""

import asyncio
import base64
import hashlib
import ssl
import time
from collections.abc import Callable
from typing import Any, TypeVar
from urllib.parse import quote_plus

import aiohttp
import jwt
import msgspec
from yarl import URL

from consentry.contracts.validation import USER
from consentry.model.errors import AuthenticationError, InvalidRequestError, UnavailableError
from consentry.model.identity import User
from consentry.node.authentication_config import HttpsUrl, OidcConfig

ResponseT = TypeVar("ResponseT")

ALGORITHMS = ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "EdDSA")
CLOCK_SKEW_SECONDS = 30
KEYS_AGE_SECONDS_MAX = 600.0  # A key that the provider withdraws is accepted for at most this long
KEYS_AGE_SECONDS_MIN = 5.0  # An unknown key id triggers at most one download in this time
PROVIDER_TIMEOUT_SECONDS = 10.0


class _Discovery(msgspec.Struct, frozen=True):
    issuer: HttpsUrl
    authorization_endpoint: HttpsUrl
    token_endpoint: HttpsUrl
    jwks_uri: HttpsUrl


class _TokenResponse(msgspec.Struct, frozen=True):
    id_token: str


class OidcProvider:
    def __init__(self, config: OidcConfig) -> None:
        self._config = config
        self._ssl_context = ssl.create_default_context(cafile=config.ca_path)
        # Receives the user of each valid token without that role, even if it has no role at all
        self.on_missing_analyst_role: Callable[[str], object] = len
        self._lock = asyncio.Lock()
        self._metadata: tuple[_Discovery, jwt.PyJWKSet] | None = None
        self._downloaded_at = float("-inf")
        self._failure = "", float("-inf")  # The message and the time of the last failed download

    async def authenticate(self, token: str) -> User:
        """Return the user of a bearer JWT."""
        audience = self._config.audience or self._config.client_id
        return self._get_user(await self._verify_token(token, audience))

    async def create_authorization_url(self, secret: str, redirect_uri: str) -> URL:
        """`secret` is a random PKCE code verifier that only the user's browser stores."""
        discovery, _ = await self._get_metadata(KEYS_AGE_SECONDS_MAX)
        return URL(discovery.authorization_endpoint).update_query(
            response_type="code",
            client_id=self._config.client_id,
            redirect_uri=redirect_uri,
            scope=" ".join(dict.fromkeys(("openid", *self._config.scopes))),
            state=_hash_text(f"state {secret}"),
            nonce=_hash_text(f"nonce {secret}"),
            code_challenge=_hash_text(secret),
            code_challenge_method="S256",
        )

    async def redeem_code(self, code: str, state: str, secret: str, redirect_uri: str) -> User:
        if state != _hash_text(f"state {secret}"):
            raise AuthenticationError("the callback belongs to another sign-in: state differs")
        discovery, _ = await self._get_metadata(KEYS_AGE_SECONDS_MAX)
        form = {
            "grant_type": "authorization_code",
            "code": code,
            "redirect_uri": redirect_uri,
            "client_id": self._config.client_id,
            "code_verifier": secret,
        }
        response = await self._request(discovery.token_endpoint, _TokenResponse, form)
        claims = await self._verify_token(response.id_token, self._config.client_id)
        if claims.get("nonce") != _hash_text(f"nonce {secret}"):
            raise AuthenticationError("the ID token belongs to another sign-in: nonce differs")
        return self._get_user(claims)

    async def _verify_token(self, token: str, audience: str) -> dict[str, Any]:
        try:
            claims: dict[str, Any] = jwt.decode(
                token,
                await self._get_key(jwt.get_unverified_header(token).get("kid")),
                algorithms=ALGORITHMS,
                audience=audience,
                issuer=self._config.issuer,
                leeway=CLOCK_SKEW_SECONDS,
                options={"require": ["exp", "iss", "aud", "sub"]},
            )
        except jwt.PyJWTError as error:
            raise AuthenticationError(f"invalid OIDC token: {error}") from None
        # OpenID Connect Core 1.0, section 3.1.3.7. An API's own audience serves any client.
        if audience == self._config.client_id:
            has_one_audience = claims["aud"] in (audience, [audience])
            if claims.get("azp", audience if has_one_audience else None) != audience:
                raise AuthenticationError(f"invalid OIDC token: azp must be {audience!r}")
        return claims

    async def _get_key(self, key_id: str | None) -> jwt.PyJWK:
        for age_seconds_max in (KEYS_AGE_SECONDS_MAX, KEYS_AGE_SECONDS_MIN):
            _, key_set = await self._get_metadata(age_seconds_max)
            for key in key_set.keys:
                if key_id in (key.key_id, None) and key.public_key_use in ("sig", None):
                    return key
        raise AuthenticationError("invalid OIDC token: the provider does not publish its key")

    def _get_user(self, claims: dict[str, Any]) -> User:
        config = self._config
        name = claims.get(config.name_claim)
        if not isinstance(name, str):
            raise AuthenticationError(f"the OIDC token lacks the claim {config.name_claim!r}")
        # Some providers let users edit the address and omit this claim; others send it as text.
        if config.name_claim == "email" and claims.get("email_verified") not in (True, "true"):
            raise AuthenticationError("the provider has not verified the user's email address")
        try:
            USER.check_name(config.name_claim, name)
            groups = msgspec.convert(_get_claim(claims, config.roles_claim), list[str] | str | None)
        except (InvalidRequestError, msgspec.ValidationError) as error:
            raise AuthenticationError(f"invalid OIDC claims: {error}") from None
        groups = [groups] if isinstance(groups, str) else groups or []
        roles = frozenset(role for group, role in config.role_mapping.items() if group in groups)
        # A provider replaces a long list of groups by a reference, which says nothing about them.
        is_distributed = config.roles_claim in (claims.get("_claim_names") or ())
        if "analyst" not in roles and not is_distributed:
            self.on_missing_analyst_role(name)
        if not roles:
            raise AuthenticationError(
                f"no value of the claim {config.roles_claim!r} grants {name} a role at this member"
            )
        return User(name, roles)

    async def _get_metadata(self, age_seconds_max: float) -> tuple[_Discovery, jwt.PyJWKSet]:
        if self._metadata and time.monotonic() - self._downloaded_at < age_seconds_max:
            return self._metadata
        async with self._lock:
            if time.monotonic() - self._downloaded_at >= KEYS_AGE_SECONDS_MIN:
                # Otherwise each request in the queue would wait for a timeout of its own.
                message, failed_at = self._failure
                if time.monotonic() - failed_at < KEYS_AGE_SECONDS_MIN:
                    raise UnavailableError(message)
                try:
                    self._metadata = await self._download_metadata()
                except UnavailableError as error:
                    self._failure = str(error), time.monotonic()
                    raise
                self._downloaded_at = time.monotonic()
        assert self._metadata is not None
        return self._metadata

    async def _download_metadata(self) -> tuple[_Discovery, jwt.PyJWKSet]:
        issuer = self._config.issuer
        url = issuer.rstrip("/") + "/.well-known/openid-configuration"
        discovery = await self._request(url, _Discovery)
        if discovery.issuer != issuer:
            raise AuthenticationError(
                f"the provider reports issuer={discovery.issuer!r}, but {issuer!r} is configured"
            )
        keys = await self._request(discovery.jwks_uri, dict[str, Any])
        return discovery, jwt.PyJWKSet.from_dict(keys)

    async def _request(
        self, url: str, response_type: type[ResponseT], form: dict[str, str] | None = None
    ) -> ResponseT:
        headers = {}
        if form and self._config.client_secret:
            # RFC 6749, section 2.3.1: the only method that every provider must support.
            credentials = map(quote_plus, (self._config.client_id, self._config.client_secret))
            headers["Authorization"] = aiohttp.encode_basic_auth(*credentials)
        try:
            async with (
                aiohttp.ClientSession(
                    timeout=aiohttp.ClientTimeout(PROVIDER_TIMEOUT_SECONDS), trust_env=True
                ) as http,
                http.request(
                    "POST" if form else "GET",
                    url,
                    data=form,
                    headers=headers,
                    ssl=self._ssl_context,
                    allow_redirects=False,
                ) as response,
            ):
                if form and response.status in (400, 401):
                    raise AuthenticationError(
                        "the OIDC provider refused the code, client_id or client_secret"
                    )
                response.raise_for_status()
                return msgspec.json.decode(await response.read(), type=response_type)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise UnavailableError(
                f"request to the OIDC provider at {url} failed: {str(error) or 'no answer'}"
            ) from None


def _hash_text(text: str) -> str:
    """Return the S256 transformation of PKCE (RFC 7636)."""
    digest = hashlib.sha256(text.encode(errors="replace")).digest()
    return base64.urlsafe_b64encode(digest).decode().rstrip("=")


def _get_claim(claims: dict[str, Any], name: str) -> Any:
    """Return the claim `name`, or else the nested claim at the dotted path `name`."""
    if name in claims:
        return claims[name]
    parent_name, _, rest = name.partition(".")
    parent = claims.get(parent_name)
    return _get_claim(parent, rest) if isinstance(parent, dict) else None
