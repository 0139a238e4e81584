"""Finds a run's slot without reading those of all earlier runs again."""

import asyncio
from dataclasses import dataclass, field

from consentry.ledger.interface import Ledger
from consentry.model.encoding import decode
from consentry.runtime.cache import LruCache
from consentry.wire.records import SlotRecord, get_slot_key

_CACHED_CONTRACT_COUNT = 128
_CACHED_SLOT_COUNT_MIN = 8  # Contracts with fewer runs would only evict the others.
_SLOTS_PER_STEP = 250  # Between two yields to the event loop


@dataclass(slots=True)
class _Slots:
    count: int = 0  # Each lower slot has been read. A slot's record never changes.
    by_run_id: dict[str, int] = field(default_factory=dict)


class SlotIndex:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._contracts: LruCache[str, _Slots] = LruCache(_CACHED_CONTRACT_COUNT)

    async def find_first_candidate(self, contract_id: str, run_id: str) -> int:
        """Return the slot of `run_id`, or else the first one that the local replica lacks."""
        slots = self._contracts.get(contract_id) or _Slots()
        while run_id not in slots.by_run_id:
            if (record := self._ledger.get_local(get_slot_key(contract_id, slots.count))) is None:
                return slots.count
            slots.by_run_id.setdefault(decode(record.value, SlotRecord).run_id, slots.count)
            slots.count += 1
            if slots.count == _CACHED_SLOT_COUNT_MIN:
                self._contracts.put(contract_id, slots)
            if slots.count % _SLOTS_PER_STEP == 0:
                await asyncio.sleep(0)
        return slots.by_run_id[run_id]

    async def is_pinned(self, contract_id: str, run_id: str, slots: range) -> bool:
        """Return whether a majority knows `run_id` in one of `slots`, which have no gap."""
        for slot in slots:
            key = get_slot_key(contract_id, slot)
            record = self._ledger.get_local(key) or (await self._ledger.read([key])).get(key)
            if record is None:
                break
            if decode(record.value, SlotRecord).run_id == run_id:
                return True
        return False
