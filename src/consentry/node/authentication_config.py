"""The `[oidc]` section of a node's configuration."""

from typing import Annotated

from msgspec import Meta, Struct

from consentry.model.identity import Role

HttpsUrl = Annotated[str, Meta(pattern="^https://")]


class OidcConfig(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    issuer: HttpsUrl
    client_id: str
    client_secret: str | None = None
    scopes: tuple[str, ...] = ("profile", "email")  # Requested at sign-in, besides `openid`
    audience: str | None = None  # Of bearer tokens. Default: `client_id`
    # Users can often edit claims such as `preferred_username`, and so could take another's name.
    name_claim: str = "sub"
    roles_claim: str = "groups"
    role_mapping: dict[str, Role]  # Value of `roles_claim` -> role. Other values grant nothing
    ca_path: str | None = None  # Default: the system's trust store
