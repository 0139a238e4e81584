"""The permits that this member has issued and not closed, as the local replica knows them."""

import asyncio
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.model.encoding import decode
from consentry.model.identity import NodeId
from consentry.wire.consent import Attempt
from consentry.wire.records import PermitRecord
from consentry.wire.runs import get_requester

PERMIT_GROUP = "permit"
_PERMIT_PREFIX = "permit/"


def get_permit_key(attempt_id: str, variant: str) -> str:
    return f"{_PERMIT_PREFIX}{attempt_id}/{variant}"


def get_abandonment_prefix(attempt_id: str) -> str:
    return f"event/abandonment/{attempt_id}/"


@dataclass(frozen=True, slots=True)
class OpenPermit:
    key: str
    attempt: Attempt

    @property
    def attempt_id(self) -> str:
        return self.key.split("/")[1]  # Spares computing the digest


def decode_permit(record: Record) -> OpenPermit:
    return OpenPermit(record.key, decode(record.value, PermitRecord).attempt)


@dataclass(slots=True)
class _Entry:
    permit: OpenPermit
    added_at: float  # By the event loop's clock
    is_stored: bool = False  # Otherwise its append is running, or was refused
    closer_count: int = 0


class OpenPermitIndex:
    """Serves the sweep and the limit per run. A revocation asks a majority for its permits."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._entries: dict[str, _Entry] = {}
        self._keys_by_run: dict[tuple[str, NodeId], set[str]] = {}  # By run id and holder

    def start(self) -> None:
        self._ledger.add_listener(_PERMIT_PREFIX, self._observe_permit)
        self._ledger.add_listener(
            CLOSED_PREFIX + _PERMIT_PREFIX,
            lambda record: self._remove_permit(record.key.removeprefix(CLOSED_PREFIX)),
        )
        for record in self._ledger.list_open_local(PERMIT_GROUP):
            self.add_permit(record.key, decode_permit(record).attempt)
            self._entries[record.key].is_stored = True

    def add_permit(self, key: str, attempt: Attempt) -> None:
        if key not in self._entries:
            self._entries[key] = _Entry(OpenPermit(key, attempt), asyncio.get_running_loop().time())
            self._keys_by_run.setdefault((attempt.run_id, attempt.holder), set()).add(key)

    def discard_unstored_permit(self, key: str) -> None:
        """Stop counting a permit whose append was refused. A concurrent one adds it again."""
        if (entry := self._entries.get(key)) is not None and not entry.is_stored:
            self._remove_permit(key)

    def get_permit(self, record: Record) -> OpenPermit:
        """Like `decode_permit`. A key contains the digest of its attempt, so an entry suffices."""
        entry = self._entries.get(record.key)
        return decode_permit(record) if entry is None else entry.permit

    def is_closed(self, key: str) -> bool:
        """Return whether the local replica has the permit's closure."""
        return key not in self._entries and self._ledger.get_local(CLOSED_PREFIX + key) is not None

    def count_other_permits(self, attempt: Attempt) -> int:
        """Count the open permits of the holder's other attempts of the same run."""
        keys = self._keys_by_run.get((attempt.run_id, attempt.holder))
        if not keys:
            return 0
        prefix = get_permit_key(attempt.attempt_id, "")
        return sum(not key.startswith(prefix) for key in keys)

    def list_running_ids(self, requester: str) -> set[str]:
        """Return the runs of `requester` that have an open execution permit."""
        attempts = (entry.permit.attempt for entry in self._entries.values())
        return {
            item.run_id
            for item in attempts
            if item.kind == "execution" and get_requester(item.run_id) == requester
        }

    def list_unattended(self, is_due: Callable[[OpenPermit, float], bool]) -> list[OpenPermit]:
        """Return the permits that no task attends, if `is_due(permit, age_seconds)`."""
        now = asyncio.get_running_loop().time()
        due = [
            entry
            for entry in self._entries.values()
            if not entry.closer_count and is_due(entry.permit, now - entry.added_at)
        ]
        for entry in due:
            if not entry.is_stored:
                self._remove_permit(entry.permit.key)
        return [entry.permit for entry in due if entry.is_stored]

    @contextmanager
    def attend_permits(self, permits: Iterable[OpenPermit]) -> Iterator[None]:
        """Keep the sweep from repeating the caller's work on `permits`."""
        entries = [entry for item in permits if (entry := self._entries.get(item.key))]
        for entry in entries:
            entry.closer_count += 1
        try:
            yield
        finally:
            for entry in entries:
                entry.closer_count -= 1

    def _observe_permit(self, record: Record) -> None:
        key = record.key
        if self._ledger.get_local(CLOSED_PREFIX + key) is None:  # A closure can arrive first.
            if key not in self._entries:
                self.add_permit(key, decode_permit(record).attempt)
            self._entries[key].is_stored = True

    def _remove_permit(self, key: str) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            run = entry.permit.attempt.run_id, entry.permit.attempt.holder
            self._keys_by_run[run].remove(key)
            if not self._keys_by_run[run]:
                del self._keys_by_run[run]
