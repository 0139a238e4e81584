"""The outbox of webhooks. A notification is written together with the change that it reports."""

from msgspec import Struct

from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.interface import Record
from consentry.model.encoding import compute_digest
from consentry.wire.operations import WebhookEvent

NOTIFICATION_GROUP = "notification"


class Notification(Struct, frozen=True):
    """With both events of a run, the run's outcome selects one."""

    webhook_id: str
    events: tuple[WebhookEvent, ...]
    data: dict[str, str | int]


async def create_notifications(
    resources: LedgerResources,
    events: tuple[WebhookEvent, ...],
    occurrence_id: str | None = None,
    /,
    **data: str | int,
) -> list[Record]:
    """Return a record for each subscribed webhook. Equal arguments give equal keys.

    `occurrence_id` distinguishes events that have the same `data`.
    """
    records = []
    for webhook in await resources.webhook_list.list_webhooks():
        if not set(events).isdisjoint(webhook.events):
            item = Notification(webhook.webhook_id, events, data)
            digest = compute_digest(item if occurrence_id is None else (item, occurrence_id))
            key = f"{NOTIFICATION_GROUP}/{digest[:32]}"
            records.append(resources.create_record(key, item, group=NOTIFICATION_GROUP))
    return records
