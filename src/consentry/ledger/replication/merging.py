"""Merges the replicas of a stopped member, for a change of its node count. See docs/protocol.md."""

from collections.abc import Iterator, Sequence

from consentry.ledger.interface import Record
from consentry.ledger.replication.history import History
from consentry.ledger.replication.log import PAGE_SIZE
from consentry.ledger.replication.paxos import merge_registers
from consentry.ledger.storage.index import Entry
from consentry.ledger.storage.store import Store
from consentry.model.errors import ConflictError, UnavailableError


async def merge_replicas(target: Store, sources: Sequence[Store], node_count: int) -> None:
    """Make `target`, a copy of one of `sources`, the initial replica of each of `node_count` nodes.

    `sources` are the replicas of all current nodes, and must satisfy the rule of a cold start.
    `target` must have no corrupt record.
    """
    states = [History(store, "", len(sources)).get_state() for store in sources]
    has_majority = 2 * sum(state.is_initialized for state in states) > len(sources)
    if not has_majority or len({state.key for state in states}) > 1:
        raise ConflictError(
            "some of the ledgers are restored, blank or left behind; start all nodes, wait until "
            "they are ready, stop them, and repeat the command"
        )
    corrupt_entries: list[list[Entry]] = [[] for _ in sources]
    for source, skipped_entries in zip(sources, corrupt_entries, strict=True):
        sequence = 0
        while entries := source.index.list_log(sequence, PAGE_SIZE, includes_corrupt_rows=True):
            missing = _list_missing_entries(target, entries)
            target.store_records(list(_iter_intact_records(source, missing, skipped_entries)))
            await target.commits.resolve_when_synced()
            sequence = entries[-1].sequence
    # A replica that had the only copy of a corrupt record counts as restored from a backup.
    intact_count = sum(
        state.is_initialized and not _list_missing_entries(target, entries)
        for state, entries in zip(states, corrupt_entries, strict=True)
    )
    if 2 * intact_count <= len(sources):
        raise ConflictError(
            "a ledger has a corrupt record of which no other node has a copy; start the nodes, and "
            "replace or restore those for which `consentry health` reports storage_error"
        )
    for key in dict.fromkeys(key for source in sources for key in source.registers):
        if not target.index.find_entries((key,)):
            registers = (source.registers[key] for source in sources if key in source.registers)
            target.store_register(key, merge_registers(registers))
    target.mark_initialized(node_count)
    await target.commits.resolve_when_synced()


def _list_missing_entries(target: Store, entries: Sequence[Entry]) -> list[Entry]:
    stored = target.index.find_entries([entry.key for entry in entries])
    checksums = {entry.key: entry.checksum for entry in stored}
    return [entry for entry in entries if checksums.get(entry.key) != entry.checksum]


def _iter_intact_records(
    source: Store, entries: Sequence[Entry], skipped_entries: list[Entry]
) -> Iterator[Record]:
    """Append each of `entries` whose row is corrupt to `skipped_entries`."""
    for entry in entries:
        try:
            source.index.find_entries((entry.key,))  # Unlike `list_log`, it verifies the header.
            yield source.index.load_record(entry)
        except UnavailableError:
            skipped_entries.append(entry)
