"""Completes a committed purge, at the node that took its request or, failing that, at any other."""

import asyncio
import logging
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from consentry.contracts.table_rules import TableChange
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.node.context import NodeContext
from consentry.tables.records import PURGE_GROUP, PURGE_PREFIX
from consentry.wire.records import get_sequence_key, get_sequence_number
from consentry.wire.storage import TableInfo

RESUME_INTERVAL_SECONDS = 10.0
SNAPSHOT_BATCH_SIZE = 20_000  # Their ids fit one ledger record.

_logger = logging.getLogger(__name__)


def _split_into_batches(snapshot_ids: Sequence[str]) -> Iterator[tuple[str, ...]]:
    for offset in range(0, len(snapshot_ids), SNAPSHOT_BATCH_SIZE):
        yield tuple(snapshot_ids[offset : offset + SNAPSHOT_BATCH_SIZE])


async def complete_purge(context: NodeContext, catalog_version: int) -> TableChange:
    """Stop the runs that read the old parts, delete those, and have the escrows delete copies."""

    async def stop_executions(table: TableInfo, snapshot_ids: Sequence[str]) -> None:
        """A missing part refuses a run for good, whereas a stopped one can be pinned again."""
        for batch in _split_into_batches(snapshot_ids):
            await context.services.erasures.stop_executions(TableChange(table, 0), batch)

    upkeep = context.tables.upkeep
    table, history = await upkeep.delete_purged_parts(catalog_version, stop_executions)
    total = TableChange(table, 0, history.part_count)
    for snapshot_ids in _split_into_batches(history.snapshot_ids):
        batch = await context.services.erasures.complete_purge(total, snapshot_ids)
        total = replace(
            total,
            deleted_step_count=total.deleted_step_count + batch.deleted_step_count,
            stored_results=total.stored_results + batch.stored_results,
            pending_escrows=tuple(dict.fromkeys(total.pending_escrows + batch.pending_escrows)),
            waiting_for=tuple(dict.fromkeys(total.waiting_for + batch.waiting_for)),
        )
    key = get_sequence_key(CLOSED_PREFIX + PURGE_PREFIX, catalog_version)
    await context.ledger.append([Record(key, b"", context.environment.get_time())])
    return total


async def resume_purges(context: NodeContext) -> None:
    """Complete each purge that stays open for a whole interval, which differs between nodes."""
    await context.ledger.wait_until_active()
    previous_keys: list[str] = []
    while True:
        await asyncio.sleep(RESUME_INTERVAL_SECONDS * (1 + context.environment.node.index))
        keys = [record.key for record in context.ledger.list_open_local(PURGE_GROUP)]
        for key in filter(previous_keys.__contains__, keys):
            try:
                await complete_purge(context, get_sequence_number(key))
            except Exception as error:
                _logger.warning("%s is not complete, and will be resumed: %r", key, error)
        previous_keys = keys
