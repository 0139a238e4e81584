"""`consentry webhook`."""

from collections.abc import Sequence
from typing import get_args

import click

from consentry.cli.common import Group, connect, print_fields, print_result, print_table
from consentry.wire.operations import Webhook, WebhookEvent


@click.group(cls=Group)
def webhook() -> None:
    """Add, list and remove webhooks."""


@webhook.command("add")
@click.argument("url")
@click.option(
    "--event",
    "events",
    type=click.Choice(get_args(WebhookEvent)),
    multiple=True,
    required=True,
    help="May be repeated.",
)
def add_webhook(url: str, events: tuple[WebhookEvent, ...]) -> None:
    """Post events to URL, and print the secret that signs them. It cannot be shown again."""
    added = connect().add_webhook(url, events)
    print_result(added, lambda: print_fields({"Id": added.webhook_id, "Secret": added.secret}))


@webhook.command("list")
def list_webhooks() -> None:
    """List webhooks, with the number of notifications that each has not accepted yet."""
    webhooks = connect().list_webhooks()
    print_result(webhooks, lambda: _print_webhooks(webhooks))


@webhook.command("remove")
@click.argument("webhook_id")
def remove_webhook(webhook_id: str) -> None:
    """Remove WEBHOOK_ID, and discard its undelivered notifications."""
    removed = connect().remove_webhook(webhook_id)
    print_result(removed, lambda: _print_webhooks([removed]))


def _print_webhooks(webhooks: Sequence[Webhook]) -> None:
    rows = ((w.webhook_id, w.url, ", ".join(w.events), str(w.undelivered_count)) for w in webhooks)
    print_table(("Id", "URL", "Events", "Undelivered"), rows)
