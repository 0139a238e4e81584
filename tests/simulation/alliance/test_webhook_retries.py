"""Retries of webhook notifications whose posts time out, in virtual time."""

import asyncio
import random
from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

import pytest

from consentry.node import webhook_sender
from tests.support.simulator.runner import run_simulation

RETRY_DELAY_SECONDS_MAX = 60  # docs/http-api.md
BACKLOG_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="five retries a second")


@pytest.mark.parametrize("notification_count", [5, 60, 120, pytest.param(500, marks=BACKLOG_MARK)])
def test_timed_out_notification_is_retried_within_60_seconds(notification_count, monkeypatch):
    failure_times, retry_delays, tasks = {}, [], []

    async def time_out_post(sender, session, record):
        get_time = asyncio.get_running_loop().time
        if record.key in failure_times:
            retry_delays.append(get_time() - failure_times[record.key])
        await asyncio.sleep(15)
        failure_times[record.key] = get_time()
        raise TimeoutError

    def start_task(coroutine):
        tasks.append(asyncio.create_task(coroutine))
        return tasks[-1]

    notification = SimpleNamespace(webhook_id="webhook", events=("revocation_acknowledged",))
    monkeypatch.setattr(webhook_sender, "decode", lambda *_: notification)
    monkeypatch.setattr(webhook_sender.aiohttp, "ClientSession", lambda **_: nullcontext())
    monkeypatch.setattr(webhook_sender.WebhookSender, "_send_record", time_out_post)
    resources = mock.Mock()
    resources.tasks.start = start_task
    resources.environment.random = random.Random(0)
    resources.environment.node.index = 0
    resources.environment.roster.get_member.return_value.nodes = [None]
    resources.ledger.get_local.return_value = None
    resources.ledger.list_open_local.return_value = [
        SimpleNamespace(key=f"{index:08x}", value=b"", time=index)
        for index in range(notification_count)
    ]

    async def run_scenario():
        webhook_sender.WebhookSender(resources).start()
        await asyncio.sleep(600)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    run_simulation(run_scenario())
    assert max(retry_delays) <= RETRY_DELAY_SECONDS_MAX + 2  # One post interval of tolerance
