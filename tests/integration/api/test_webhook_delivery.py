"""No event is omitted, and none waits for the notifications that the receiver rejects."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow
import pytest
from msgspec.structs import replace

import consentry
from tests.support.alliances import wait_until

BANK = "bank_01"
CONTRACT = {
    "purpose": "testing",
    "owners": [BANK],
    "escrows": [BANK],
    "sql": f"FROM {BANK}.numbers",
}


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.messages[self.headers["webhook-id"]] = message
        if message["type"] in self.server.hanging_types:
            self.server.is_resumed.wait()
        self.send_response(422 if message["type"] in self.server.rejected_types else 204)
        self.end_headers()

    def log_message(self, *arguments):
        pass


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    policy = {"trusted_escrows": [BANK], "host_for": [BANK]}
    alliance = create_module_alliance(bank_count=1, synthetic_row_count=0, policy=policy)
    alliance.connect(BANK, "admin").load_table("numbers", pyarrow.table({"id": [1]}))
    return alliance


@pytest.fixture
def receiver(alliance):
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.messages, server.rejected_types = {}, ()
        server.hanging_types, server.is_resumed = (), threading.Event()
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.is_resumed.set()
        server.shutdown()
    admin = alliance.connect(BANK, "admin")
    for webhook in admin.list_webhooks():
        admin.remove_webhook(webhook.webhook_id)


def connect_to_node(alliance, role, index):
    profile = alliance.connect(BANK, role).profile
    return consentry.connect(replace(profile, urls=profile.urls[index : index + 1]))


def count_messages(receiver, event):
    return sum(message["type"] == event for message in list(receiver.messages.values()))


def test_event_right_after_the_registration_is_posted_by_every_node(alliance, receiver):
    officers = [connect_to_node(alliance, "officer", index) for index in range(3)]
    for index, officer in enumerate(officers):  # Each node takes a lease on the empty list.
        officer.revoke(purpose=f"before_{index}", in_advance=True)
    connect_to_node(alliance, "admin", 0).add_webhook(receiver.url, ["revocation_acknowledged"])
    for index in (2, 1, 0):
        officers[index].revoke(purpose=f"after_{index}", in_advance=True)
    wait_until(lambda: count_messages(receiver, "revocation_acknowledged") == 3)


def test_contract_that_returns_to_review_is_posted_again(alliance, receiver):
    analyst = alliance.connect(BANK)
    alliance.connect(BANK, "admin").add_webhook(receiver.url, ["review_pending"])
    run = analyst.submit({**CONTRACT, "max_runs": 2})
    wait_until(lambda: count_messages(receiver, "review_pending") == 1)
    run.cancel()
    analyst.start_run(run.contract_id)
    wait_until(lambda: count_messages(receiver, "review_pending") == 2)


def test_rejected_notifications_delay_no_other(alliance, receiver):
    receiver.rejected_types, admin = ("run_refused",), alliance.connect(BANK, "admin")
    admin.add_webhook(receiver.url, ["run_refused", "revocation_acknowledged"])
    for _ in range(40):
        alliance.connect(BANK).submit(CONTRACT).cancel()
    wait_until(lambda: count_messages(receiver, "run_refused") == 40)
    alliance.connect(BANK, "officer").revoke(purpose="other", in_advance=True)
    wait_until(lambda: count_messages(receiver, "revocation_acknowledged") == 1)
    receiver.rejected_types = ()
    wait_until(lambda: admin.list_webhooks()[0].undelivered_count == 0)


def test_unanswered_notifications_delay_no_other(alliance, receiver):
    receiver.hanging_types, admin = ("run_refused",), alliance.connect(BANK, "admin")
    admin.add_webhook(receiver.url, ["run_refused", "revocation_acknowledged"])
    for _ in range(90):
        alliance.connect(BANK).submit(CONTRACT).cancel()
    wait_until(lambda: count_messages(receiver, "run_refused") >= 12)
    alliance.connect(BANK, "officer").revoke(purpose="hanging", in_advance=True)
    wait_until(lambda: count_messages(receiver, "revocation_acknowledged") == 1)
    receiver.is_resumed.set()
    wait_until(lambda: admin.list_webhooks()[0].undelivered_count == 0)
