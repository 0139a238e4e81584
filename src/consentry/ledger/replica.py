"""The atomic steps of a replica: guarded append, queries, and the Paxos acceptor."""

from msgspec.structs import replace

from consentry.ledger.interface import DECISION_PREFIX
from consentry.ledger.messages import (
    FAST_ROUND_NUMBER,
    REPLY_BYTES_MAX,
    Accept,
    Append,
    Difference,
    ListOpen,
    Operation,
    Outcome,
    Prepare,
    Promise,
    Query,
    ReadKeys,
    ReadLast,
    Register,
    Rejection,
    estimate_bytes,
)
from consentry.ledger.storage.index import Entry
from consentry.ledger.storage.store import Store
from consentry.model.errors import UnavailableError


class Replica:
    def __init__(self, store: Store, node_index: int) -> None:
        self.store = store
        self.node_index = node_index
        self.generation: int | None = None  # Set once this boot may cast fast votes
        self.is_active = False

    def verify_active(self) -> None:
        if not self.is_active:
            raise UnavailableError("the ledger replica is recovering or stopped")

    def execute(
        self, operation: Operation, reply_bytes_max: int = REPLY_BYTES_MAX
    ) -> tuple[Outcome, bool]:
        """Return the outcome, and whether it must not be reported before the next sync."""
        if isinstance(operation, Append):
            if not operation.records and not operation.guard:  # From `check_writable`
                self.store.commits.verify_durability()
                return None, False
            return self._append(operation), True
        if isinstance(operation, Prepare):
            return self._prepare(operation), True
        if isinstance(operation, Accept):
            return self._accept(operation), True
        entries, needs_sync = self.select_entries(operation)
        return self._compare(entries, operation, reply_bytes_max), needs_sync

    def select_entries(self, query: Query) -> tuple[list[Entry], bool]:
        """Return the matches of `query`, and whether they depend on an unsynced write."""
        store = self.store
        if isinstance(query, ListOpen):
            if query.revocations:
                store.store_records(query.revocations)
            return store.index.find_open_entries(*query.groups, key_prefix=query.key_prefix), True
        if isinstance(query, ReadKeys):
            entries = store.index.find_entries(query.keys)
        elif isinstance(query, ReadLast):
            entries = store.index.find_last_entries(query.prefixes)
        else:
            entries = store.index.find_topic_entries(query)
        synced_sequence = store.commits.synced_sequence
        return entries, any(entry.sequence > synced_sequence for entry in entries)

    def list_voted_keys(self, query: Query, entries: list[Entry]) -> list[str]:
        """Return the keys whose record may be chosen, and would then join the matches `entries`."""
        if isinstance(query, ListOpen) or not self.store.registers:
            return []
        votes = [
            register.proposal
            for key, register in self.store.registers.items()
            if register.proposal and key.startswith(DECISION_PREFIX) and key not in query.known
        ]
        if isinstance(query, ReadKeys):
            return [vote.key for vote in votes if vote.key in query.keys]
        if isinstance(query, ReadLast):
            prefixes = tuple(query.prefixes)
            return [vote.key for vote in votes if vote.key.startswith(prefixes)]
        votes = [
            v for v in votes if v.topic == query.topic and query.is_match(v.key, v.time, v.subject)
        ]
        if entries and len(entries) == query.limit:  # Later votes belong to the next page.
            end = (entries[-1].time, entries[-1].key)
            votes = [vote for vote in votes if ((vote.time, vote.key) > end) == query.is_descending]
        return [vote.key for vote in votes]

    def _compare(
        self, entries: list[Entry], query: Query, remaining_bytes: int
    ) -> Difference | None:
        known, voted_keys = query.known, self.list_voted_keys(query, entries)
        checksums = {entry.key: entry.checksum for entry in entries}
        if checksums == known and not voted_keys:
            return None
        missing_keys = [key for key in known if key not in checksums]
        difference = Difference([], missing_keys, voted_keys=voted_keys)
        for entry in entries:
            if known.get(entry.key) != entry.checksum:
                if remaining_bytes <= 0:
                    difference.is_partial = True
                    break
                difference.records.append(record := self.store.index.load_record(entry))
                remaining_bytes -= estimate_bytes([record])
        return difference

    def _append(self, operation: Append) -> Rejection | None:
        # The guard comes before the duplicate check: anti-entropy copies records past the guard.
        if operation.guard and (records := self.store.get_records(operation.guard)):
            return Rejection(records)
        self.store.store_records(operation.records)
        return None

    def _prepare(self, operation: Prepare) -> Promise | Rejection:
        if (chosen := self.store.get_record(operation.key)) is not None:
            return Rejection([chosen])
        register = self.store.registers.get(operation.key, Register())
        if operation.ballot < register.promised:
            return Rejection([], register.promised)
        register = replace(register, promised=operation.ballot)
        self.store.store_register(operation.key, register)
        return Promise(register, self.store.get_records(register.dependency_keys))

    def _accept(self, operation: Accept) -> Rejection | None:
        proposal, ballot = operation.proposal, operation.ballot
        if (chosen := self.store.get_record(proposal.key)) is not None:
            return Rejection([chosen])
        register = self.store.registers.get(proposal.key, Register())
        if ballot < register.promised:
            return Rejection([], register.promised)
        if ballot[0] == FAST_ROUND_NUMBER:
            is_second_vote = register.proposal not in (None, proposal)
            if is_second_vote or operation.generations[self.node_index] != self.generation:
                return Rejection([], register.promised)
        keys = operation.dependency_keys
        if keys and len(self.store.index.find_entries(keys)) < len(keys):
            return Rejection([], register.promised)
        self.store.store_register(proposal.key, Register(ballot, ballot, proposal, keys))
        return None
