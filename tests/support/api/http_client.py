"""Plain HTTPS requests, as curl would send them, independent of the product's client."""

import http.client
import json
import ssl
from dataclasses import dataclass
from urllib.parse import urlsplit


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    data: bytes

    @property
    def json(self):
        return json.loads(self.data)

    @property
    def error_code(self):
        return self.json["error"]["code"]


def open_connection(profile):
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    return http.client.HTTPSConnection(
        urlsplit(profile.urls[0]).netloc, context=context, timeout=60
    )


def get_headers(profile):
    return {"Authorization": f"Bearer {profile.token}"}


def send_request(profile, method, path, body=None, headers=None):
    """Send one request to the profile's first node. `headers` replaces the default headers."""
    connection = open_connection(profile)
    try:
        connection.request(method, path, body, get_headers(profile) if headers is None else headers)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    finally:
        connection.close()
