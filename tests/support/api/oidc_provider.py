"""An OpenID Connect provider on loopback."""

import base64
import hashlib
import json
import ssl
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlencode, urlsplit

import jwt
from cryptography.hazmat.primitives.asymmetric import ec

from consentry.node.certificates import create_authority, issue_node_certificate


class ProviderHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        provider = self.server
        if self.path == "/.well-known/openid-configuration":
            endpoints = ("authorization_endpoint", "token_endpoint", "jwks_uri")
            urls = {name: f"{provider.issuer}/{name}" for name in endpoints}
            self.send_json(200, {"issuer": provider.issuer, **urls})
        elif self.path.startswith("/authorization_endpoint?"):
            request = provider.authorizations["code_1"] = dict(parse_qsl(urlsplit(self.path).query))
            query = urlencode({"code": "code_1", "state": request["state"]})
            self.send_response(303)
            self.send_header("Location", f"{request['redirect_uri']}?{query}")
            self.end_headers()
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
        self.socket = context.wrap_socket(
            self.socket, server_side=True, do_handshake_on_connect=False
        )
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


@contextmanager
def run_provider(directory):
    with MockProvider(directory) as provider:
        threading.Thread(target=provider.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield provider
        finally:
            provider.shutdown()
