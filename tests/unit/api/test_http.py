import asyncio
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import consentry
from consentry.model.errors import OverloadedError
from consentry.node.api.server import ROUTES
from consentry.runtime.rate_limit import RateLimiter
from tests.support.api.http_client import send_request


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status", "expected_text"),
    [
        ("GET", "/v1/nothing", None, 404, "openapi.json"),
        ("GET", "/v1/runs/r?wait_second=1", None, 400, "did you mean 'wait_seconds'"),
        ("GET", "/v1/runs/r?wait_seconds=61", None, 400, "wait_seconds"),
        ("GET", "/v1/runs/r?wait_seconds=nan", None, 400, "wait_seconds"),
        ("GET", "/v1/runs/r/result?fetch_id=1", None, 400, "fetch_id"),
        ("GET", "/v1/revocations/status?kind=table", None, 400, "missing query parameter 'name'"),
        ("POST", "/v1/runs", "purpose: [", 400, "line"),
        ("POST", "/v1/runs", "purpos: x", 400, "did you mean 'purpose'"),
        ("POST", "/v1/runs", b"\xff", 400, "UTF-8"),
        ("POST", "/v1/runs", "[" * 100_000, 400, "nesting"),
        ("POST", "/v1/runs", "x" * 300_000, 413, "256 KB"),
        ("POST", "/v1/revocations", "{kind: tabel, name: t}", 400, "did you mean 'table'"),
        (
            "POST",
            "/v1/revocations",
            "{kind: table, name: t, wait_seconds: -1}",
            400,
            "wait_seconds",
        ),
        ("POST", "/v1/tokens", "{user: u, roles: [admin]}", 403, "needs the role admin"),
    ],
    ids=lambda value: str(value)[:40],
)
def test_bad_request_names_the_cause(member, method, path, body, expected_status, expected_text):
    response = send_request(member.get_profile(), method, path, body)
    assert response.status == expected_status
    assert expected_text in response.json["error"]["message"]


def test_every_route_that_is_not_public_needs_a_token(member):
    for route in ROUTES:
        if not route.is_public:
            path = re.sub(r"\{.*?\}", "x", route.path)
            for headers in ({}, {"Authorization": "Bearer cst_wrong"}):
                response = send_request(member.get_profile(), route.method, path, headers=headers)
                assert (response.status, response.error_code) == (401, "unauthenticated"), path


@pytest.mark.parametrize("key", ["null", "1", "a b/ü?"])
def test_idempotency_key_arrives_unchanged(member, client, key):
    assert client.submit({"purpose": "p", "owners": ["a"], "sql": "SELECT 1"}, key).run_id == key


def test_recovering_node_is_live_but_not_ready(member):
    member.nodes[0].ledger.is_active = False
    paths = ("/v1/health/live", "/v1/health/ready", "/v1/runs/r", "/v1/health")
    statuses = [send_request(member.get_profile(), "GET", path).status for path in paths]
    assert statuses == [200, 503, 503, 200]


def test_internal_error_hides_its_text(member):
    async def fail(node):
        raise ValueError("account 12345")

    member.before_submit = fail
    body = "{purpose: p, owners: [a], sql: SELECT 1}"
    response = send_request(member.get_profile(), "POST", "/v1/runs", body)
    assert response.status == 500
    assert b"12345" not in response.data


def test_description_covers_every_route_and_resolves(member):
    response = send_request(member.get_profile(), "GET", "/v1/openapi.json", headers={})
    description = response.json
    operations = [description["paths"][route.path][route.method.lower()] for route in ROUTES]
    assert all(operation["summary"] for operation in operations)
    assert len({operation["operationId"] for operation in operations}) == len(ROUTES)
    references = set(re.findall(r'"#/components/schemas/([^"]+)"', response.data.decode()))
    assert references <= set(description["components"]["schemas"])


def test_revoked_token_fails_at_every_node(member):
    admin = consentry.connect(member.get_profile("admin"))
    issued = admin.create_token("analyst_2", ["analyst"])
    profiles = [member.get_profile(token=issued.token, nodes=[node]) for node in member.nodes]
    for profile in profiles:
        assert send_request(profile, "GET", "/v1/user").json["roles"] == ["analyst"]
    admin.revoke_token(issued.info.token_id)
    for profile in profiles:
        assert "revoked" in send_request(profile, "GET", "/v1/user").json["error"]["message"]
    assert not any(issued.token.encode() in record.value for record in member.records.values())


def test_revocation_completes_the_write_that_a_stalled_node_has_authorized(member):
    stalled, *others = member.nodes
    admin = consentry.connect(member.get_profile("admin", nodes=others))
    issued = admin.create_token("former", ["admin"])
    assert not asyncio.run(stalled.ledger.list_open("intent"))
    has_stalled, may_resume = threading.Event(), threading.Event()

    async def append_late(records):
        if records[0].key.startswith("token/"):
            has_stalled.set()
            await asyncio.to_thread(may_resume.wait, 60)
        stalled.ledger.publish(records)

    def list_token_keys():
        return [key for key in list(member.records) if key.startswith("token/")]

    stalled.ledger.append = append_late
    profile = member.get_profile(token=issued.token, nodes=[stalled])
    with ThreadPoolExecutor() as executor:
        body = "{user: successor, roles: [admin]}"
        response = executor.submit(send_request, profile, "POST", "/v1/tokens", body)
        assert has_stalled.wait(60)
        admin.revoke_token(issued.info.token_id)
        expected = list_token_keys()
        may_resume.set()
    assert (response.result().status, list_token_keys()) == (200, expected)


def test_token_expires(member):
    issued = consentry.connect(member.get_profile("admin")).create_token("u", ["analyst"], "1h")
    client = consentry.connect(member.get_profile(token=issued.token))
    assert client.get_user().name == "u"
    member.clock_offset_seconds = 3601
    with pytest.raises(consentry.AuthenticationError, match="expired"):
        client.get_user()


def test_token_check_shares_one_ledger_read_between_requests(member):
    with consentry.connect(member.get_profile(nodes=member.nodes[:1])) as client:
        for _ in range(50):
            client.get_user()
    assert member.nodes[0].ledger.read_count < 25


def test_rate_limiter_allows_a_burst_and_then_the_rate():
    now = 0.0
    limiter = RateLimiter(4, lambda: now)
    for _ in range(8):
        limiter.acquire("a")
    with pytest.raises(OverloadedError, match="4 requests per second"):
        limiter.acquire("a")
    limiter.acquire("b")
    now = 0.25
    limiter.acquire("a")
    with pytest.raises(OverloadedError):
        limiter.acquire("a")
