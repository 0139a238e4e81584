"""Stops the execution attempts that read purged snapshots."""

import asyncio
from collections.abc import Sequence

from consentry.consent.invalidation.invalidator import (
    REPORT_TIMEOUT_SECONDS,
    Invalidation,
    Invalidator,
)
from consentry.consent.resources.ledger import LedgerResources
from consentry.model.encoding import compute_digest
from consentry.protocol.issuing import get_purge_key
from consentry.wire.dependencies import Dependency

_PAGE_SIZE = 250  # A page occupies the event loop for a few milliseconds.


class Purges:
    def __init__(self, resources: LedgerResources, invalidator: Invalidator) -> None:
        self._resources = resources
        self._invalidator = invalidator

    async def select_unpurged(self, snapshot_ids: Sequence[str]) -> list[str]:
        """Return those of `snapshot_ids` whose purge the local replica has not recorded."""
        get_local, selected_ids = self._resources.ledger.get_local, []
        for offset in range(0, len(snapshot_ids), _PAGE_SIZE):
            page = snapshot_ids[offset : offset + _PAGE_SIZE]
            selected_ids += [item for item in page if get_local(get_purge_key(item)) is None]
            await asyncio.sleep(0)
        return selected_ids

    async def stop_executions(self, snapshot_ids: Sequence[str]) -> tuple[str, ...]:
        """Return whose answers are missing. Without any, no row of `snapshot_ids` can leave."""
        resources, key = self._resources, f"purge_acknowledged/{compute_digest(snapshot_ids)}"
        if resources.ledger.get_local(key) is not None:
            return ()
        invalidation = self._invalidator.invalidate_dependency(
            Invalidation(
                "a purge",
                [Dependency("snapshot", item) for item in snapshot_ids],
                [resources.create_record(get_purge_key(item), None) for item in snapshot_ids],
                lambda: [resources.create_record(key, None)],
            )
        )
        await asyncio.wait([invalidation.task], timeout=REPORT_TIMEOUT_SECONDS)
        if not invalidation.task.done():
            return self._invalidator.describe_wait(invalidation)[0] or (resources.member,)
        invalidation.task.result()
        return ()
