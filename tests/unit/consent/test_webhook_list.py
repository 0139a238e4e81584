"""A node uses no list of webhooks that is older than its lease."""

import asyncio
from types import SimpleNamespace

import pytest

from consentry.consent.webhook_list import LEASE_SECONDS, WebhookList
from consentry.model.errors import UnavailableError
from consentry.runtime.tasks import TaskSet
from tests.support.simulator.runner import run_simulation


class FakeLedger(SimpleNamespace):
    read_count, delay_seconds, has_majority = 0, 0.0, True

    async def list_open(self, group):
        self.read_count += 1
        await asyncio.sleep(self.delay_seconds)
        if not self.has_majority:
            raise UnavailableError("no majority")
        return []


def test_lease_counts_from_the_start_of_a_shared_read():
    async def run_scenario():
        ledger = FakeLedger(delay_seconds=LEASE_SECONDS * 0.75)
        webhooks = WebhookList(ledger, TaskSet())
        await asyncio.gather(*(webhooks.list_webhooks() for _ in range(9)))
        await webhooks.list_webhooks()
        assert ledger.read_count == 1
        await asyncio.sleep(LEASE_SECONDS * 0.3)
        await webhooks.list_webhooks()
        assert ledger.read_count == 2

    run_simulation(run_scenario())


def test_node_without_a_majority_uses_no_expired_list():
    async def run_scenario():
        webhooks = WebhookList(ledger := FakeLedger(), TaskSet())
        await webhooks.list_webhooks()
        ledger.has_majority = False
        await asyncio.sleep(LEASE_SECONDS)
        with pytest.raises(UnavailableError):
            await webhooks.list_webhooks()
        ledger.has_majority = True
        assert await webhooks.list_webhooks() == []

    run_simulation(run_scenario())
