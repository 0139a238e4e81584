"""Merges the replicas of a stopped member, for a change of its node count. See docs/protocol.md."""

from collections.abc import Sequence

from consentry.ledger.replication.history import History
from consentry.ledger.replication.log import PAGE_SIZE
from consentry.ledger.replication.paxos import merge_registers
from consentry.ledger.storage.store import Store
from consentry.model.errors import ConflictError


async def merge_replicas(target: Store, sources: Sequence[Store], node_count: int) -> None:
    """Make `target`, a copy of one of `sources`, the initial replica of each of `node_count` nodes.

    `sources` are the replicas of all current nodes, and must satisfy the rule of a cold start.
    """
    states = [History(store, "", len(sources)).get_state() for store in sources]
    has_majority = 2 * sum(state.is_initialized for state in states) > len(sources)
    if not has_majority or len({state.key for state in states}) > 1:
        raise ConflictError(
            "some of the ledgers are restored, blank or left behind; start all nodes, wait until "
            "they are ready, stop them, and repeat the command"
        )
    for source in sources:
        sequence = 0
        while entries := source.index.list_log(sequence, PAGE_SIZE, includes_corrupt_rows=True):
            stored = target.index.find_entries([entry.key for entry in entries])
            checksums = {entry.key: entry.checksum for entry in stored}
            missing = [entry for entry in entries if checksums.get(entry.key) != entry.checksum]
            target.store_records(list(map(source.index.load_record, missing)))
            await target.commits.resolve_when_synced()
            sequence = entries[-1].sequence
    for key in dict.fromkeys(key for source in sources for key in source.registers):
        if not target.index.find_entries((key,)):
            registers = (source.registers[key] for source in sources if key in source.registers)
            target.store_register(key, merge_registers(registers))
    target.mark_initialized(node_count)
    await target.commits.resolve_when_synced()
