"""Posts the outbox's notifications in the Standard Webhooks format, each at least once.

One node sends a notification at once. Each other node sends it too if it is still open later.
"""

import asyncio
import base64
import hmac
import logging
from collections import deque
from dataclasses import dataclass, field
from datetime import UTC, datetime

import aiohttp
import msgspec

from consentry.consent.outbox import NOTIFICATION_GROUP, Notification
from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.node.webhooks import SECRET_PREFIX, get_webhook_key
from consentry.runs.driver import read_outcome
from consentry.runtime.tasks import Backoff
from consentry.wire.operations import Webhook
from consentry.wire.runs import Outcome, get_outcome_key

_TIMEOUT_SECONDS = 15.0
_TAKEOVER_SECONDS = 5.0  # For each node that precedes this one
_RETRY_SECONDS_MAX = 60.0
_FAILURE_INTERVAL_SECONDS = 0.2  # Limits the retries that a failing receiver gets from one node
_FIRST_POST_COUNT_MAX = 4  # At once, per webhook
_SILENCE_SECONDS = 2.0  # Without any response for so long, a worker starts its next post.
_DECISION_SECONDS = 0.2  # Reading an outcome earlier would compete with its decision.

_logger = logging.getLogger(__name__)


def create_headers(secret: str, message_id: str, timestamp: int, body: bytes) -> dict[str, str]:
    key = base64.b64decode(secret.removeprefix(SECRET_PREFIX))
    signature = hmac.digest(key, f"{message_id}.{timestamp}.".encode() + body, "sha256")
    return {
        "Content-Type": "application/json",
        "webhook-id": message_id,
        "webhook-timestamp": str(timestamp),
        "webhook-signature": f"v1,{base64.b64encode(signature).decode()}",
    }


@dataclass(order=True)
class _Delivery:
    """Those that have failed least come first, since a receiver may reject some for good."""

    failure_count: int
    record: Record = field(compare=False)
    backoff: Backoff = field(compare=False)


@dataclass
class _Queues:
    """Separate, so that no retry delays a new notification."""

    first_posts: deque[_Delivery] = field(default_factory=deque)
    first_post_count: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(0))
    retries: asyncio.Queue[_Delivery] = field(default_factory=asyncio.PriorityQueue)
    response_time: float = 0.0  # Of the receiver's last response, by the event loop's clock
    is_unresponsive: bool = False  # A post has timed out, and none has had a response meanwhile

    def add_first_post(self, delivery: _Delivery) -> None:
        self.first_posts.append(delivery)
        self.first_post_count.release()


class WebhookSender:
    def __init__(self, resources: LedgerResources) -> None:
        self._resources = resources
        self._queues: dict[str, _Queues] = {}  # By webhook id

    def start(self) -> None:
        ledger = self._resources.ledger
        ledger.add_listener(f"{NOTIFICATION_GROUP}/", self._schedule_record)
        for record in sorted(ledger.list_open_local(NOTIFICATION_GROUP), key=lambda r: r.time):
            self._schedule_record(record)

    def _schedule_record(self, record: Record) -> None:
        environment, notification = self._resources.environment, decode(record.value, Notification)
        if (queues := self._queues.get(notification.webhook_id)) is None:
            queues = self._queues[notification.webhook_id] = _Queues()
            for is_retry in [True, *[False] * _FIRST_POST_COUNT_MAX]:
                self._resources.tasks.start(self._send_queue(queues, is_retry))
        node_count = len(environment.roster.get_member(environment.member).nodes)
        rank = (int(record.key[-8:], 16) + environment.node.index) % node_count
        delay_seconds = rank * _TAKEOVER_SECONDS + _DECISION_SECONDS * (
            "run_ready" in notification.events
        )
        delivery = _Delivery(0, record, Backoff(environment.random, 0.5, _RETRY_SECONDS_MAX))
        asyncio.get_running_loop().call_later(delay_seconds, queues.add_first_post, delivery)

    async def _send_queue(self, queues: _Queues, is_retry: bool) -> None:
        """Post one at a time while the receiver responds, so that a slow one is not overloaded."""
        get_time = asyncio.get_running_loop().time
        posts: set[asyncio.Task[bool]] = set()  # Those that are running
        async with aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(_TIMEOUT_SECONDS), cookie_jar=aiohttp.DummyCookieJar()
        ) as session:
            while True:
                if is_retry:
                    delivery = await queues.retries.get()
                else:
                    await queues.first_post_count.acquire()
                    # While a post hangs, the newest comes first, since the backlog may hang too.
                    is_hanging = any(not post.done() for post in posts)
                    delivery = (deque.pop if is_hanging else deque.popleft)(queues.first_posts)
                post = self._resources.tasks.start(self._send_delivery(session, delivery, queues))
                posts.add(post)
                post.add_done_callback(posts.discard)
                # Slower retries would exceed `_RETRY_SECONDS_MAX` from 30 notifications on.
                is_paced = is_retry and queues.is_unresponsive
                timeout_seconds = _FAILURE_INTERVAL_SECONDS if is_paced else _SILENCE_SECONDS
                while timeout_seconds > 0 and not post.done():
                    await asyncio.wait([post], timeout=timeout_seconds)
                    timeout_seconds = queues.response_time + _SILENCE_SECONDS - get_time()
                if is_retry and post.done() and not post.result():
                    await asyncio.sleep(_FAILURE_INTERVAL_SECONDS)

    async def _send_delivery(
        self, session: aiohttp.ClientSession, delivery: _Delivery, queues: _Queues
    ) -> bool:
        """Return False after a failure, for which a retry is scheduled."""
        resources, record, response_time = self._resources, delivery.record, queues.response_time
        try:
            if resources.ledger.get_local(CLOSED_PREFIX + record.key) is None:
                await self._send_record(session, record)
                resources.ledger.publish([resources.create_closure(record.key)])
        except (UnavailableError, aiohttp.ClientError, TimeoutError, UnicodeError) as error:
            _logger.warning("%s was not delivered: %r", record.key, error)
            if isinstance(error, TimeoutError) and queues.response_time == response_time:
                queues.is_unresponsive = True
            delivery.failure_count += 1
            delay_seconds = delivery.backoff.get_next_delay()
            asyncio.get_running_loop().call_later(
                delay_seconds, queues.retries.put_nowait, delivery
            )
            return False
        return True

    async def _send_record(self, session: aiohttp.ClientSession, record: Record) -> None:
        resources, notification = self._resources, decode(record.value, Notification)
        key = get_webhook_key(notification.webhook_id)
        records = await resources.ledger.read([key, CLOSED_PREFIX + key])
        if list(records) != [key]:
            return
        webhook, data = decode(records[key].value, Webhook), notification.data
        event = notification.events[0]
        if event == "run_ready":
            run_id = str(data["run_id"])
            stored = resources.ledger.get_local(get_outcome_key(run_id))
            outcome = (
                decode(stored.value, Outcome) if stored else await read_outcome(resources, run_id)
            )
            if outcome is None:
                raise UnavailableError(f"run {run_id} has no outcome yet")
            if outcome.refusal is not None:
                event, data = "run_refused", data | {"reason": outcome.refusal.reason or ""}
        if event not in webhook.events:
            return
        time = datetime.fromtimestamp(record.time, UTC)
        data = {"member": resources.member, **data}
        body = msgspec.json.encode({"type": event, "timestamp": time, "data": data})
        assert webhook.secret is not None
        message_id, now = f"msg_{record.key.partition('/')[2]}", resources.environment.get_time()
        headers = create_headers(webhook.secret, message_id, int(now), body)
        async with session.post(
            webhook.url, data=body, headers=headers, allow_redirects=False
        ) as response:
            queues = self._queues[notification.webhook_id]
            queues.response_time, queues.is_unresponsive = asyncio.get_running_loop().time(), False
            if not 200 <= response.status < 300:
                raise UnavailableError(f"webhook {webhook.webhook_id} answered {response.status}")
