"""The open records of large groups, in memory, since each revocation lists all open permits."""

from typing import TYPE_CHECKING

from consentry.ledger.interface import Record

if TYPE_CHECKING:
    from consentry.ledger.storage.index import Entry

# A smaller group is cheap to read from SQLite, and most groups are listed only once.
GROUP_SIZE_MIN = 32
GROUP_SIZE_MAX = 16_384
_VALUE_BYTES_MAX = 16 << 20  # Of all cached records


class OpenCache:
    """Has all open entries of a group or none, so it must see every opening and closure."""

    def __init__(self) -> None:
        self.groups: dict[str, dict[int, Entry]] = {}  # Each in the order of its sequences
        self.records: dict[int, Record] = {}  # By sequence, of entries in `groups`
        self._value_bytes = 0

    def add_group(self, group: str, entries: "list[Entry]") -> None:
        if GROUP_SIZE_MIN <= len(entries) <= GROUP_SIZE_MAX:
            self.groups[group] = {entry.sequence: entry for entry in entries}

    def add_entry(self, entry: "Entry") -> None:
        if (entries := self.groups.get(entry.group)) is not None:
            entries[entry.sequence] = entry
            if len(entries) > GROUP_SIZE_MAX:
                self._remove_group(entry.group)

    def add_record(self, entry: "Entry", record: Record) -> None:
        """`records` must lack `entry`. Does nothing unless `groups` has it."""
        value_bytes = self._value_bytes + len(record.value)
        if entry.sequence in self.groups.get(entry.group, ()) and value_bytes <= _VALUE_BYTES_MAX:
            self.records[entry.sequence], self._value_bytes = record, value_bytes

    def remove_entry(self, entry: "Entry") -> None:
        if (entries := self.groups.get(entry.group)) is not None:
            entries.pop(entry.sequence, None)
            self._remove_record(entry.sequence)
            if len(entries) < GROUP_SIZE_MIN // 2:
                self._remove_group(entry.group)

    def clear(self) -> None:
        for group in list(self.groups):
            self._remove_group(group)

    def _remove_group(self, group: str) -> None:
        for sequence in self.groups.pop(group):
            self._remove_record(sequence)

    def _remove_record(self, sequence: int) -> None:
        if (record := self.records.pop(sequence, None)) is not None:
            self._value_bytes -= len(record.value)
