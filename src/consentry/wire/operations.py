"""API types for an escrow's stored objects, usage reports and webhooks."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from consentry.wire.api import Name

EVICTION_COUNT_MAX = 1000

UsageField = Literal["requester", "user", "purpose", "table", "destination", "day", "month"]
WebhookEvent = Literal["review_pending", "run_ready", "run_refused", "revocation_acknowledged"]


class HostedObject(Struct, frozen=True):
    """What this member stores as an escrow. `byte_count` is the size of one copy."""

    object_id: str
    kind: Literal["result", "intermediate", "retained_input"]
    requester: str  # "<member>/<user>". Empty if a release before 0.6.0 stored the object
    contract_id: str
    byte_count: int
    expires_at: float


class EvictionRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Selects objects by id, or the largest 1,000 of a requester: a member or `<member>/<user>`."""

    object_ids: Annotated[tuple[Name, ...], Meta(max_length=EVICTION_COUNT_MAX)] = ()
    requester: Name | None = None


class Usage(Struct):
    """Totals of the audit records that have the values in `group`."""

    group: dict[str, str]
    approval_count: int = 0
    rejection_count: int = 0
    release_count: int = 0
    released_bytes: int = 0  # Of this member's tables
    delivered_bytes: int = 0  # Of the results that this member sent as an escrow

    def add_usage(self, other: "Usage") -> None:
        for name in self.__struct_fields__[1:]:
            setattr(self, name, getattr(self, name) + getattr(other, name))


class WebhookRequest(Struct, frozen=True, forbid_unknown_fields=True):
    url: Annotated[str, Meta(max_length=2000)]
    events: Annotated[tuple[WebhookEvent, ...], Meta(min_length=1)]


class Webhook(Struct, frozen=True, omit_defaults=True):
    webhook_id: str
    url: str
    events: tuple[WebhookEvent, ...]
    user: str  # Who added it
    secret: str | None = None  # Only in the response that adds the webhook
    undelivered_count: int = 0
