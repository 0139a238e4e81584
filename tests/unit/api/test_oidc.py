import base64
import hashlib
import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlencode, urlsplit

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from consentry.node import authentication_oidc
from consentry.node.authentication_config import OidcConfig
from consentry.node.certificates import create_authority, issue_node_certificate
from tests.unit.api.http_client import send_request
from tests.unit.api.stubs import StubMember


class ProviderHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        provider = self.server
        if self.path == "/.well-known/openid-configuration":
            endpoints = ("authorization_endpoint", "token_endpoint", "jwks_uri")
            urls = {name: f"{provider.issuer}/{name}" for name in endpoints}
            self.send_json(200, {"issuer": provider.issuer, **urls})
        else:
            key = jwt.algorithms.ECAlgorithm.to_jwk(provider.key.public_key(), as_dict=True)
            self.send_json(200, {"keys": [{**key, "kid": provider.key_id}]})

    def do_POST(self):
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        request = self.server.authorizations.pop(form["code"], {})
        digest = hashlib.sha256(form["code_verifier"].encode()).digest()
        challenge = base64.urlsafe_b64encode(digest).decode().rstrip("=")
        credentials = base64.b64encode(b"console:a%3Ab+c").decode()
        if self.headers["Authorization"] != f"Basic {credentials}" or "client_secret" in form:
            self.send_json(401, {"error": "invalid_client"})
        elif (challenge, form["redirect_uri"]) != (
            request.get("code_challenge"),
            request.get("redirect_uri"),
        ):
            self.send_json(400, {"error": "invalid_grant"})
        else:
            id_token = self.server.create_token(aud="console", nonce=request["nonce"])
            self.send_json(200, {"id_token": id_token})

    def send_json(self, status, value):
        data = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *arguments):
        pass


class MockProvider(ThreadingHTTPServer):
    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), ProviderHandler)
        authority = create_authority("provider")
        key_pair = issue_node_certificate(authority, 0, ["127.0.0.1"])
        self.ca_path = directory / "provider_ca.pem"
        self.ca_path.write_text(authority.certificate_pem)
        (directory / "provider.pem").write_text(key_pair.certificate_pem + key_pair.key_pem)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / "provider.pem")
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.issuer = f"https://127.0.0.1:{self.server_port}"
        self.authorizations = {}
        self.replace_key("key_1")

    def replace_key(self, key_id):
        self.key_id, self.key = key_id, ec.generate_private_key(ec.SECP256R1())

    def create_token(self, key=None, algorithm="ES256", **overrides):
        claims = {
            "iss": self.issuer,
            "aud": "consentry",
            "sub": "17",
            "exp": time.time() + 600,
            "email": "officer_2@bank.example",
            "email_verified": True,
            "realm": {"groups": ["compliance", "admin"]},
            **overrides,
        }
        claims = {name: value for name, value in claims.items() if value is not None}
        key = None if algorithm == "none" else jwt.Key.load(key or self.key, algorithm)
        return jwt.encode(claims, key, algorithm, headers={"kid": self.key_id})


@pytest.fixture
def provider(tmp_path):
    with MockProvider(tmp_path) as provider:
        threading.Thread(target=provider.serve_forever, args=(0.01,), daemon=True).start()
        yield provider
        provider.shutdown()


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
