"""A listing ends with its client's connection, and a request that may write does not."""

import asyncio
import json

import pytest

from tests.support.api.http_client import get_headers, open_connection
from tests.support.api.stubs import wait_until


def abandon_request(member, events, method, path, body=None):
    profile = member.get_profile()
    connection = open_connection(profile)
    connection.request(method, path, body, get_headers(profile))
    wait_until(lambda: events)
    connection.close()
    wait_until(lambda: len(events) == 2)


def create_slow_operation(events, seconds):
    async def run_operation(*arguments):
        events.append("started")
        try:
            await asyncio.sleep(seconds)
        except asyncio.CancelledError:
            events.append("cancelled")
            raise
        events.append("finished")

    return run_operation


@pytest.mark.parametrize(
    ("name", "path"),
    [
        ("list_runs", "/v1/runs"),
        ("list_revocations", "/v1/revocations"),
        ("preview", "/v1/revocations/preview?kind=purpose&name=fraud"),
    ],
)
def test_listing_is_cancelled_when_its_client_disconnects(member, name, path):
    events = []
    setattr(member.nodes[0], name, create_slow_operation(events, 10))
    abandon_request(member, events, "GET", path)
    assert events == ["started", "cancelled"]


def test_submission_outlives_its_client(member):
    events = []
    member.before_submit = create_slow_operation(events, 0.5)
    draft = {"purpose": "fraud", "owners": ["bank_02"], "sql": "SELECT 1"}
    abandon_request(member, events, "POST", "/v1/runs", json.dumps(draft))
    assert events == ["started", "finished"]
