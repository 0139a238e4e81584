"""The permits that this member has issued and not closed, as the local replica knows them."""

import asyncio
from dataclasses import dataclass

from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.model.consent import Attempt
from consentry.model.encoding import decode
from consentry.model.identity import NodeId
from consentry.model.records import PermitRecord, ScopeGeneration

PERMIT_GROUP = "permit"
_PERMIT_PREFIX = "permit/"


def get_permit_key(attempt_id: str, variant: str) -> str:
    return f"{_PERMIT_PREFIX}{attempt_id}/{variant}"


@dataclass(frozen=True, slots=True)
class OpenPermit:
    key: str
    attempt: Attempt
    scopes: tuple[ScopeGeneration, ...]
    attempt_id: str


def decode_permit(record: Record) -> OpenPermit:
    value = decode(record.value, PermitRecord)
    attempt_id = record.key.split("/")[1]  # Spares computing the digest
    return OpenPermit(record.key, value.attempt, value.scopes, attempt_id)


class OpenPermitIndex:
    """Serves the sweep and the limit per run. A revocation asks a majority instead."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._entries: dict[str, tuple[float, tuple[str, NodeId]]] = {}  # Oldest first
        self._keys_by_run: dict[tuple[str, NodeId], set[str]] = {}  # By run id and holder

    def start(self) -> None:
        self._ledger.add_listener(_PERMIT_PREFIX, self._observe_permit)
        self._ledger.add_listener(
            CLOSED_PREFIX + _PERMIT_PREFIX,
            lambda record: self.remove_permit(record.key.removeprefix(CLOSED_PREFIX)),
        )
        for record in self._ledger.list_open_local(PERMIT_GROUP):
            self.add_permit(record.key, decode_permit(record).attempt)

    def add_permit(self, key: str, attempt: Attempt) -> None:
        run = attempt.run_id, attempt.holder
        self._entries.setdefault(key, (asyncio.get_running_loop().time(), run))
        self._keys_by_run.setdefault(run, set()).add(key)

    def remove_permit(self, key: str) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            keys = self._keys_by_run[entry[1]]
            keys.remove(key)
            if not keys:
                del self._keys_by_run[entry[1]]

    def count_other_permits(self, attempt: Attempt) -> int:
        """Count the open permits of the holder's other attempts of the same run."""
        keys = self._keys_by_run.get((attempt.run_id, attempt.holder))
        if not keys:
            return 0
        prefix = get_permit_key(attempt.attempt_id, "")
        return sum(not key.startswith(prefix) for key in keys)

    def list_ages(self) -> list[tuple[str, float]]:
        """Return each permit's key, and the seconds since this node learned of it."""
        now = asyncio.get_running_loop().time()
        return [(key, now - added_at) for key, (added_at, _) in self._entries.items()]

    def _observe_permit(self, record: Record) -> None:
        key = record.key
        if key not in self._entries and self._ledger.get_local(CLOSED_PREFIX + key) is None:
            self.add_permit(key, decode_permit(record).attempt)
