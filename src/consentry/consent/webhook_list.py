"""The member's webhooks, as a recent majority read found them."""

import asyncio

from consentry.ledger.interface import Ledger
from consentry.model.encoding import decode
from consentry.runtime.tasks import TaskSet
from consentry.wire.operations import Webhook

WEBHOOK_GROUP = "webhook"
# A node trusts a read for this long after its start, and `add_webhook` waits as long.
LEASE_SECONDS = 2.0


class WebhookList:
    def __init__(self, ledger: Ledger, tasks: TaskSet) -> None:
        self._ledger = ledger
        self._tasks = tasks
        self._read: asyncio.Task[list[Webhook]] | None = None
        self._lease_end = 0.0

    async def list_webhooks(self) -> list[Webhook]:
        """Include each webhook whose registration has returned. Concurrent calls share a read."""
        read, now = self._read, asyncio.get_running_loop().time()
        has_failed = read is not None and read.done() and (read.cancelled() or read.exception())
        if read is None or has_failed or now >= self._lease_end:
            read = self._read = self._tasks.start(self._read_webhooks())
            self._lease_end = now + LEASE_SECONDS
        return await asyncio.shield(read)

    async def _read_webhooks(self) -> list[Webhook]:
        records = await self._ledger.list_open(WEBHOOK_GROUP)
        return [decode(record.value, Webhook) for record in records]
