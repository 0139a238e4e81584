import asyncio
import socket
import uuid
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from consentry.model.errors import AuthenticationError, UnavailableError
from consentry.node import authentication_oidc
from consentry.node.authentication_config import OidcConfig
from tests.support.api.http_client import send_request
from tests.support.api.oidc_provider import run_provider
from tests.support.api.stubs import StubMember


@pytest.fixture
def provider(tmp_path):
    with run_provider(tmp_path) as provider:
        yield provider


@pytest.fixture
def member(tmp_path, provider):
    config = OidcConfig(
        issuer=provider.issuer,
        client_id="console",
        client_secret="a:b c",
        scopes=("groups",),
        audience="consentry",
        name_claim="email",
        roles_claim="realm.groups",
        role_mapping={"compliance": "officer"},
        ca_path=str(provider.ca_path),
    )
    member = StubMember(tmp_path / "member", node_count=1, oidc=config)
    yield member
    member.stop()


def get_user(member, token):
    return send_request(member.get_profile(token=token), "GET", "/v1/user")


def test_bearer_token_gets_only_mapped_roles(member, provider):
    user = get_user(member, provider.create_token()).json
    assert (user["name"], user["roles"]) == ("officer_2@bank.example", ["officer"])
    assert get_user(member, member.tokens["analyst"]).status == 200


@pytest.mark.parametrize(
    "overrides",
    [
        {"exp": 1},
        {"exp": None},
        {"aud": "other"},
        {"iss": "https://other.example"},
        {"email": None},
        {"email": "officer\n"},
        {"email_verified": False},
        {"email_verified": "false"},
        {"email_verified": None},
        {"realm": {"groups": ["sales"]}},
        {"realm": {"groups": 1}},
        {"algorithm": "none"},
        {"algorithm": "HS256", "key": "k" * 32},
        {"key": ec.generate_private_key(ec.SECP256R1())},
    ],
    ids=lambda overrides: "_".join(overrides),
)
def test_invalid_bearer_token_is_refused(member, provider, overrides):
    assert get_user(member, provider.create_token(**overrides)).status == 401


def test_rotated_key_is_downloaded(member, provider, monkeypatch):
    monkeypatch.setattr(authentication_oidc, "KEYS_AGE_SECONDS_MIN", 0)
    old_token = provider.create_token()
    assert get_user(member, old_token).status == 200
    provider.replace_key("key_2")
    assert get_user(member, provider.create_token()).status == 200
    assert get_user(member, old_token).status == 401


def start_sign_in(member, provider):
    """Return the browser's cookie and the query with which the provider redirects back."""
    response = send_request(member.get_profile(), "GET", "/v1/sign-in", headers={})
    assert response.headers["Location"].startswith(f"{provider.issuer}/authorization_endpoint?")
    request = dict(parse_qsl(urlsplit(response.headers["Location"]).query))
    assert (request["code_challenge_method"], request["scope"]) == ("S256", "openid groups")
    provider.authorizations["code_1"] = request
    query = {"code": "code_1", "state": request["state"], "iss": provider.issuer}
    return response.headers["Set-Cookie"].partition(";")[0], query


def finish_sign_in(member, cookie, query):
    path = f"/v1/sign-in/callback?{urlencode(query)}"
    return send_request(member.get_profile(), "GET", path, headers={"Cookie": cookie})


def test_sign_in_ends_with_an_api_token(member, provider):
    cookie, query = start_sign_in(member, provider)
    location = finish_sign_in(member, cookie, query).headers["Location"]
    assert get_user(member, location.removeprefix("/#token=")).json["roles"] == ["officer"]
    assert finish_sign_in(member, cookie, query).status == 401


@pytest.mark.parametrize("fault", ["no_cookie", "state", "nonce", "code_challenge"])
def test_sign_in_of_another_browser_is_refused(member, provider, fault):
    cookie, query = start_sign_in(member, provider)
    if fault == "no_cookie":
        cookie = ""
    elif fault == "state":
        query["state"] = "other"
    else:
        provider.authorizations["code_1"][fault] = "other"
    assert finish_sign_in(member, cookie, query).status == 401


def create_client(issuer, **fields):
    config = OidcConfig(issuer=issuer, client_id="console", role_mapping={"x": "officer"}, **fields)
    return authentication_oidc.OidcProvider(config)


@pytest.mark.parametrize(
    "claims", [{"aud": ["console", "other"]}, {"aud": "console", "azp": "other"}]
)
def test_token_issued_to_another_client_is_refused(provider, claims):
    client = create_client(provider.issuer, ca_path=str(provider.ca_path))
    with pytest.raises(AuthenticationError, match="azp"):
        asyncio.run(client.authenticate(provider.create_token(groups=["x"], **claims)))
    token = provider.create_token(groups=["x"], **claims | {"azp": "console"})
    assert asyncio.run(client.authenticate(token)).roles == {"officer"}


def test_silent_proxy_is_used_and_asked_once(provider, monkeypatch):
    monkeypatch.setattr(authentication_oidc, "PROVIDER_TIMEOUT_SECONDS", 0.5)
    client = create_client(provider.issuer, ca_path=str(provider.ca_path))

    async def send_requests():
        calls = [client.authenticate(provider.create_token()) for _ in range(4)]
        return await asyncio.gather(*calls, return_exceptions=True)

    with socket.create_server(("127.0.0.1", 0)) as proxy:
        monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{proxy.getsockname()[1]}")
        for name in ("https_proxy", "no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        assert [type(error) for error in asyncio.run(send_requests())] == [UnavailableError] * 4
        proxy.setblocking(False)
        with proxy.accept()[0] as connection:
            assert connection.recv(1000).startswith(
                f"CONNECT 127.0.0.1:{provider.server_port}".encode()
            )
        with pytest.raises(BlockingIOError):
            proxy.accept()


@pytest.mark.parametrize("groups", [["compliance"], ["sales"], None])
def test_valid_token_without_the_analyst_role_reports_its_user(member, provider, groups):
    get_user(member, provider.create_token(realm={"groups": groups}, exp=1))
    assert member.nodes[0].former_analysts == []
    get_user(member, provider.create_token(realm={"groups": groups}))
    assert member.nodes[0].former_analysts == ["officer_2@bank.example"]


@pytest.mark.parametrize(("group_count", "expected_status"), [(200, 200), (1000, 200), (2000, 400)])
def test_token_may_list_many_groups(member, provider, group_count, expected_status):
    groups = ["compliance", *(str(uuid.UUID(int=number)) for number in range(group_count - 1))]
    token = provider.create_token(realm={"groups": groups})
    assert get_user(member, token).status == expected_status
