"""Registers and removes the member's webhooks."""

import asyncio
import base64
import secrets
from collections import Counter
from collections.abc import Awaitable, Callable
from urllib.parse import urlsplit

from msgspec.structs import replace

from consentry.consent.outbox import NOTIFICATION_GROUP, Notification
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.webhook_list import LEASE_SECONDS, WEBHOOK_GROUP
from consentry.ledger.interface import Record
from consentry.ledger.requests import RequestOutcome, add_audit_listener
from consentry.model.encoding import decode, encode
from consentry.model.errors import InvalidRequestError, NotFoundError
from consentry.model.identity import User
from consentry.wire.operations import Webhook, WebhookRequest
from consentry.wire.records import AUDIT_TOPIC, EventRecord

SECRET_PREFIX = "whsec_"
_WEBHOOK_COUNT_MAX = 16
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


def get_webhook_key(webhook_id: str) -> str:
    return f"{WEBHOOK_GROUP}/{webhook_id}"


def _check_url(url: str) -> None:
    try:
        parts = urlsplit(url)
        is_valid = bool(parts.hostname) and parts.port != 0 and url.isprintable() and " " not in url
    except ValueError:
        is_valid = False
    if not is_valid or parts.scheme not in ("http", "https"):
        raise InvalidRequestError(f"url={url!r} is not an https:// address")
    if parts.scheme == "http" and parts.hostname not in _LOOPBACK_HOSTS:
        raise InvalidRequestError("url must use https, unless its host is localhost")
    if parts.username is not None:
        raise InvalidRequestError("url must contain no credentials; verify the signature instead")


def _create_events(record: Record) -> list[Record]:
    """A closure holds the `Webhook` too, with the user who removed it."""
    webhook = decode(record.value, Webhook)
    kind = "webhook_added" if record.group else "webhook_removed"
    details = {"webhook_id": webhook.webhook_id, "url": webhook.url, "events": webhook.events}
    value = encode(EventRecord(kind, webhook.user, details))
    return [Record(f"event/{kind}.{webhook.webhook_id}", value, record.time, topic=AUDIT_TOPIC)]


class Webhooks:
    def __init__(self, resources: LedgerResources) -> None:
        self._resources = resources

    def start(self) -> None:
        for prefix in (f"{WEBHOOK_GROUP}/", f"closed/{WEBHOOK_GROUP}/"):
            add_audit_listener(self._resources.ledger, prefix, _create_events)

    async def list_webhooks(self) -> list[Webhook]:
        ledger = self._resources.ledger
        counts = Counter(
            decode(record.value, Notification).webhook_id
            for record in ledger.list_open_local(NOTIFICATION_GROUP)
        )
        records = sorted(await ledger.list_open(WEBHOOK_GROUP), key=lambda record: record.time)
        return [
            replace(webhook, secret=None, undelivered_count=counts[webhook.webhook_id])
            for webhook in (decode(record.value, Webhook) for record in records)
        ]

    async def add_webhook(
        self, user: User, request: WebhookRequest, outcome: RequestOutcome
    ) -> Webhook:
        """Return once every node's lease on the earlier list has ended."""
        resources = self._resources

        async def create_record() -> Record:
            _check_url(request.url)
            if len(await self.list_webhooks()) >= _WEBHOOK_COUNT_MAX:
                raise InvalidRequestError(f"a member has at most {_WEBHOOK_COUNT_MAX} webhooks")
            secret = SECRET_PREFIX + base64.b64encode(secrets.token_bytes(32)).decode()
            events = tuple(dict.fromkeys(request.events))
            webhook = Webhook(secrets.token_hex(8), request.url, events, user.name, secret)
            key = get_webhook_key(webhook.webhook_id)
            return resources.create_record(key, webhook, group=WEBHOOK_GROUP)

        webhook = await self._commit_change(outcome, create_record)
        await asyncio.sleep(LEASE_SECONDS)
        return webhook

    async def remove_webhook(self, user: User, webhook_id: str, outcome: RequestOutcome) -> Webhook:
        async def create_closure() -> Record:
            for webhook in await self.list_webhooks():
                if webhook.webhook_id == webhook_id:
                    value = replace(webhook, user=user.name)
                    return self._resources.create_closure(get_webhook_key(webhook_id), value)
            raise NotFoundError(f"no webhook has the id {webhook_id!r}")

        return await self._commit_change(outcome, create_closure)

    async def _commit_change(
        self, outcome: RequestOutcome, checks: Callable[[], Awaitable[Record]]
    ) -> Webhook:
        record = await outcome.commit_record(self._resources.ledger, checks)
        await self._resources.ledger.append([record, *_create_events(record)])
        return decode(record.value, Webhook)
