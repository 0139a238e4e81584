"""Webhooks reach a real HTTP server, and verify with the reference library."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa
import pytest
from standardwebhooks import Webhook

from consentry import InvalidRequestError, NotFoundError, PermissionDeniedError
from tests.support.alliances import wait_until
from tests.support.production import run_command

BANK = "bank_01"
EVENTS = ["review_pending", "run_ready", "run_refused", "revocation_acknowledged"]
CONTRACT = {
    "purpose": "testing",
    "owners": [BANK],
    "escrows": [BANK],
    "sql": f"SELECT * FROM {BANK}.numbers WHERE name = $name",
    "parameters": {"name": "confidential"},
}


class Receiver(ThreadingHTTPServer):
    status = 204

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url, self.requests = f"http://127.0.0.1:{self.server_port}/events", []

    def list_events(self, secret):
        """Return (type, data) once for each accepted id."""
        messages = {
            headers["webhook-id"]: Webhook(secret).verify(body, headers)
            for status, headers, body in list(self.requests)
            if status == 204
        }
        return [(message["type"], message["data"]) for message in messages.values()]


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        status, body = self.server.status, self.rfile.read(int(self.headers["Content-Length"]))
        assert self.path == "/events"
        self.server.requests.append((status, dict(self.headers), body))
        self.send_response(status)
        self.send_header("Location", "/elsewhere")
        self.end_headers()


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = {"trusted_escrows": [BANK], "host_for": [BANK]}
    alliance = create_module_alliance(bank_count=1, synthetic_row_count=0, policy=policy)
    alliance.connect(BANK, "admin").load_table("numbers", pa.table({"name": ["confidential"]}))
    return alliance


@pytest.fixture
def admin(alliance):
    yield alliance.connect(BANK, "admin")
    admin = alliance.connect(BANK, "admin")
    for webhook in admin.list_webhooks():
        admin.remove_webhook(webhook.webhook_id)


@pytest.fixture
def receiver():
    with Receiver() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def submit_pending_run(alliance):
    run, officer = alliance.connect(BANK).submit(CONTRACT), alliance.connect(BANK, "officer")
    wait_until(lambda: run.contract_id in [item.contract_id for item in officer.list_pending()])
    return run


def test_each_event_has_ids_and_states_but_no_values(alliance, admin, receiver):
    secret, officer = (
        admin.add_webhook(receiver.url, EVENTS).secret,
        alliance.connect(BANK, "officer"),
    )
    approved, rejected = submit_pending_run(alliance), submit_pending_run(alliance)
    officer.approve(approved.contract_id)
    officer.reject(rejected.contract_id, "confidential")
    approved.fetch_result()
    officer.revoke(contract_id=approved.contract_id)
    expected = [
        ("review_pending", {"contract_id": approved.contract_id, "requester": BANK}),
        ("review_pending", {"contract_id": rejected.contract_id, "requester": BANK}),
        ("run_ready", {"run_id": approved.run_id}),
        ("run_refused", {"run_id": rejected.run_id, "reason": "rejected"}),
        (
            "revocation_acknowledged",
            {"kind": "contract", "name": approved.contract_id, "generation": 0},
        ),
    ]
    wait_until(lambda: len(receiver.list_events(secret)) >= len(expected))
    assert sorted(receiver.list_events(secret), key=str) == sorted(
        ((name, {"member": BANK, **data}) for name, data in expected), key=str
    )
    wait_until(lambda: admin.list_webhooks()[0].undelivered_count == 0)


@pytest.mark.parametrize("status", [500, 307])
def test_undelivered_event_survives_a_crash_of_all_nodes(alliance, admin, receiver, status):
    secret, receiver.status = admin.add_webhook(receiver.url, ["run_refused"]).secret, status
    run = submit_pending_run(alliance)
    run.cancel()
    wait_until(lambda: receiver.requests)
    nodes = [(node.member, node.index) for node in alliance.nodes]
    for node in nodes:
        alliance.kill_node(*node)
    receiver.status = 204
    alliance.start_nodes(nodes)
    wait_until(lambda: receiver.list_events(secret))
    data = {"member": BANK, "run_id": run.run_id, "reason": "cancelled"}
    assert receiver.list_events(secret) == [("run_refused", data)]
    assert len({headers["webhook-id"] for _, headers, _ in receiver.requests}) == 1


def test_other_node_sends_the_events_of_a_dead_one(alliance, admin, receiver):
    secret = admin.add_webhook(receiver.url, ["review_pending"]).secret
    alliance.kill_node(BANK, 2)
    contract_ids = {submit_pending_run(alliance).contract_id for _ in range(12)}
    wait_until(lambda: {d["contract_id"] for _, d in receiver.list_events(secret)} == contract_ids)
    alliance.start_nodes([(BANK, 2)])


def test_commands_add_list_and_remove(alliance, admin, receiver):
    profile = ("--profile", alliance.get_profile_path(BANK, "admin"))
    added = run_command(*profile, "webhook", "add", receiver.url, "--event", "run_ready")
    assert added.pop("secret").startswith("whsec_")
    assert run_command(*profile, "webhook", "list") == [added]
    run_command(*profile, "webhook", "remove", added["webhook_id"])
    assert admin.list_webhooks() == []
    with pytest.raises(NotFoundError):
        admin.remove_webhook(added["webhook_id"])
    records = list(alliance.connect(BANK, "auditor").iter_audit_records(kind="webhook_added"))
    assert records[-1].details == {name: added[name] for name in ("webhook_id", "url", "events")}


@pytest.mark.parametrize(
    "url",
    ["", "ftp://a.invalid", "http://a.invalid", "https://u:p@a.invalid", "https://a.invalid:x"],
)
def test_invalid_url_is_refused(admin, url):
    with pytest.raises(InvalidRequestError, match="url"):
        admin.add_webhook(url, EVENTS)


def test_only_an_admin_adds_a_webhook(alliance, receiver):
    with pytest.raises(PermissionDeniedError):
        alliance.connect(BANK, "officer").add_webhook(receiver.url, EVENTS)
