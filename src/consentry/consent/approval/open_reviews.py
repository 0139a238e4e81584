"""The local replica's open reviews in the order of the inbox, so that a page reads no other."""

import asyncio
from bisect import bisect_left, bisect_right, insort

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record

Position = tuple[float, str]  # The time of a contract's earliest open review, and its id


class OpenReviews:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._records: dict[str, dict[str, Record]] = {}  # By contract id and key
        self._positions: list[Position] = []  # Sorted
        self._lock = asyncio.Lock()
        self._is_listening = self._is_loaded = False

    async def ensure_loaded(self) -> None:
        """Read all open reviews at the first call. Listeners keep them current from then on."""
        async with self._lock:
            if not self._is_listening:
                self._ledger.add_listener(f"{REVIEW_GROUP}/", self.add_review)
                self._ledger.add_listener(f"{CLOSED_PREFIX}{REVIEW_GROUP}/", self._remove_review)
                self._is_listening = True
            if not self._is_loaded:
                async for page in self._ledger.iter_open_local(REVIEW_GROUP):
                    for record in page:
                        self.add_review(record)
                self._is_loaded = True

    def list_page(self, cursor: Position | None, limit: int) -> list[tuple[Position, Record]]:
        """Return the earliest review of each of the first `limit` contracts beyond `cursor`."""
        start = 0 if cursor is None else bisect_right(self._positions, cursor)
        positions = self._positions[start : start + limit]
        return [(item, _select_earliest(self._records[item[1]])) for item in positions]

    def add_review(self, record: Record) -> None:
        if record.group == REVIEW_GROUP and not self._ledger.get_local(CLOSED_PREFIX + record.key):
            self._replace_review(record.key, record)

    def _remove_review(self, closure: Record) -> None:
        self._replace_review(closure.key.removeprefix(CLOSED_PREFIX), None)

    def _replace_review(self, key: str, record: Record | None) -> None:
        contract_id = key.split("/")[1]
        if records := self._records.pop(contract_id, {}):
            position = _select_earliest(records).time, contract_id
            del self._positions[bisect_left(self._positions, position)]
        records.pop(key, None)
        if record is not None:
            records[key] = record
        if records:
            self._records[contract_id] = records
            insort(self._positions, (_select_earliest(records).time, contract_id))


def _select_earliest(records: dict[str, Record]) -> Record:
    return min(records.values(), key=lambda record: record.time)
