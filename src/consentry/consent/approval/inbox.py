"""Filters and groups the open reviews. It reads no contract, so it is fast with thousands."""

import asyncio
import sys
from collections import defaultdict
from collections.abc import AsyncIterator
from functools import cache, lru_cache

from msgspec import Struct

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.approval.open_reviews import OpenReviews
from consentry.consent.contracts import Contracts
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.scopes import summarize_review
from consentry.ledger.interface import Ledger, Record
from consentry.model.encoding import decode
from consentry.wire.records import ReviewRecord, ReviewSummary, get_sequence_key
from consentry.wire.views import PendingField, PendingGroup

_REVIEWS_PER_STEP = 500  # Between two yields to the event loop
# Each replica would send all its open reviews. For a longer inbox, the local one catches up.
_MAJORITY_READ_COUNT_MAX = 1000
_CACHED_REVIEW_COUNT = 20_000  # About 30 MB


class PendingFilter(Struct, frozen=True):
    requester: str | None = None  # A member, or `<member>/<user>`
    purpose: str | None = None
    template_hash: str | None = None  # Or its start

    def matches_summary(self, summary: ReviewSummary) -> bool:
        return (
            self.requester in (None, summary.requester, summary.requester.partition("/")[0])
            and (self.purpose or summary.purpose).lower() == summary.purpose.lower()
            and summary.template_hash.startswith((self.template_hash or "").lower())
        )


@lru_cache(maxsize=_CACHED_REVIEW_COUNT)
def _decode_review(record: Record) -> tuple[float, ReviewSummary | None, tuple[str, ...]]:
    """Return its expiry and summary, and the keys of the records that would end it."""
    review = decode(record.value, ReviewRecord)
    decision_key = get_sequence_key(get_decision_prefix(record.key.split("/")[1]), 0)
    revocation_keys = (sys.intern(item.revocation_key) for item in review.scopes)
    return review.expires_at, review.summary, (decision_key, *revocation_keys)


async def _needs_majority_read(ledger: Ledger, group: str) -> bool:
    """Return False if `group` is long, and the local replica now has each acknowledged record."""
    return ledger.count_open_local(group) <= _MAJORITY_READ_COUNT_MAX or not await ledger.catch_up()


async def iter_review_pages(
    ledger: Ledger, group: str = REVIEW_GROUP
) -> AsyncIterator[list[Record]]:
    """Yield all open reviews, without blocking the event loop of any node."""
    if await _needs_majority_read(ledger, group):
        yield await ledger.list_open(group)
    else:
        async for page in ledger.iter_open_local(group):
            yield page


class Inbox:
    def __init__(self, resources: LedgerResources, contracts: Contracts) -> None:
        self._resources = resources
        self._contracts = contracts
        self._reviews = OpenReviews(resources.ledger)

    async def select_pending(
        self, selection: PendingFilter, cursor: tuple[float, str] | None = None
    ) -> AsyncIterator[tuple[float, str, ReviewSummary]]:
        """Yield the time, id and summary of each contract that is pending by the local replica."""
        ledger, now = self._resources.ledger, self._resources.environment.get_time()
        await self._reviews.ensure_loaded()
        open_ids: set[str] | None = None  # By a majority, since the local replica may lack closures
        if await _needs_majority_read(ledger, REVIEW_GROUP):
            open_ids = set()
            for record in await ledger.list_open(REVIEW_GROUP):
                self._reviews.add_review(record)
                open_ids.add(record.key.split("/")[1])
        has_record = cache(lambda key: ledger.get_local(key) is not None)
        while page := self._reviews.list_page(cursor, _REVIEWS_PER_STEP):
            for (time, contract_id), record in page:
                if open_ids is not None and contract_id not in open_ids:
                    continue
                expires_at, summary, ending_keys = _decode_review(record)
                summary = summary or summarize_review(
                    (await self._contracts.get_contract(contract_id)).contract
                )
                if (
                    selection.matches_summary(summary)
                    and now < expires_at
                    and not any(map(has_record, ending_keys))
                ):
                    yield time, contract_id, summary
            cursor = page[-1][0]
            await asyncio.sleep(0)

    async def group_pending(
        self, selection: PendingFilter, fields: tuple[PendingField, ...]
    ) -> list[PendingGroup]:
        """Return the largest group first, each with its oldest contract."""
        groups: defaultdict[tuple[str, ...], list[tuple[float, str, str]]] = defaultdict(list)
        async for time, contract_id, summary in self.select_pending(selection):
            values = {
                "requester": summary.requester.partition("/")[0],
                "user": summary.requester,
                "purpose": summary.purpose,
                "template": summary.template_hash,
            }
            groups[tuple(map(values.__getitem__, fields))].append(
                (time, contract_id, summary.title)
            )
        return [
            PendingGroup(dict(zip(fields, values, strict=True)), len(items), *items[0])
            for values, items in sorted(groups.items(), key=lambda item: -len(item[1]))
        ]
