"""Finds a replica's records, which are in the redo log, in SQLite or in the archive."""

from bisect import bisect_left, insort
from collections.abc import Iterable, Sequence
from functools import cache
from operator import attrgetter, itemgetter
from typing import cast

from msgspec import Struct

from consentry.ledger.archive.format import MANIFEST_TOPIC
from consentry.ledger.archive.reader import ArchiveFileError, ArchiveReader
from consentry.ledger.archive.rule import is_repeatable
from consentry.ledger.interface import Record
from consentry.ledger.messages import ListTopic
from consentry.ledger.storage.checksums import (
    HEADER_COLUMNS,
    RECORD_CHECKSUM_MASK,
    compute_checksum,
    describe_corrupt_row,
    describe_corruption,
    is_intact_header,
    is_intact_record,
)
from consentry.ledger.storage.group_commit import GroupCommit
from consentry.ledger.storage.key_filter import KeyFilter
from consentry.ledger.storage.locators import (
    KIND_OFFSET,
    compute_locator,
    compute_locator_range,
    compute_short_digest_range,
    decode_locator,
    has_complete_digest,
)
from consentry.ledger.storage.open_cache import OpenCache
from consentry.ledger.storage.schema import (
    KIND_EXPRESSION,
    OPEN_RECORDS_INDEX,
    SHORT_SUBJECT_EXPRESSION,
    Row,
    Table,
)
from consentry.model.errors import UnavailableError

# For the attempts that a busy owner serves at once. See journal/busy-owner-cpu.md.
CACHE_SIZE_MAX = 8192
_CACHED_RECORD_COUNT_MAX = 1024
_CACHED_TOTAL_BYTES_MAX = 4 << 20
_CACHED_VALUE_BYTES_MAX = 64 << 10
_LOOKUP_SIZE_MAX = 32
_LAST_ENTRY_STATEMENT = (
    f"SELECT {HEADER_COLUMNS} FROM records INDEXED BY records_by_locator"
    " WHERE locator >= ? AND locator < ? ORDER BY locator DESC LIMIT 1"
)
# Has a result only if the key index confirms the row's sequence and locator.
_CONFIRMED_ROW_STATEMENT = (
    "SELECT locator, value FROM records AS item WHERE sequence = ?1"
    " AND ?1 = (SELECT sequence FROM records WHERE locator = item.locator)"
)
_OPEN_INDEX = f"open_records INDEXED BY {OPEN_RECORDS_INDEX}"
# A row that was lost since the start fails its checksum.
_OPEN_ROWS = f"{_OPEN_INDEX} LEFT JOIN records USING (sequence)"
_OPEN_ROWS_BY_LOCATOR = (
    f"records INDEXED BY records_by_locator CROSS JOIN {_OPEN_INDEX} USING (sequence)"
)
_LAST_CHARACTER = "\U0010ffff"
_MANIFEST_COUNT_MAX = 1 << 30
# Whether the entry of the key index next to a locator differs from its row
_NEIGHBOR_CHECK = (
    "(SELECT item.locator IS NOT records.locator FROM records AS item"
    " LEFT JOIN records USING (sequence) WHERE item.locator {} column1"
    " ORDER BY item.locator {} LIMIT 1)"
)


class Entry(Struct, frozen=True, gc=False):
    """A stored record without its value."""

    sequence: int
    key: str
    checksum: int
    time: float
    group: str


class _ArchivedEntry(Entry, frozen=True):
    """Its sequence is that of the latest manifest, on whose sync its existence may depend."""

    record: Record


def create_record_row(sequence: int, record: Record, checksum: int) -> Row:
    columns = (sequence, record.key, checksum, record.time, record.group)
    return (*columns, record.topic, record.subject, record.value)


@cache
def _get_lookup_statement(key_count: int) -> str:
    # A join needs no temporary index, unlike `IN`.
    values = ",".join(["(?)"] * key_count)
    return (
        f"SELECT {HEADER_COLUMNS} FROM (VALUES {values})"
        " CROSS JOIN records INDEXED BY records_by_locator ON locator = column1"
    )


@cache
def _get_neighbor_statement(key_count: int) -> str:
    checks = (_NEIGHBOR_CHECK.format(">=", "ASC"), _NEIGHBOR_CHECK.format("<", "DESC"))
    return f"SELECT 1 FROM (VALUES {','.join(['(?)'] * key_count)}) WHERE {' OR '.join(checks)}"


class RecordIndex:
    """Every method is synchronous, and raises `UnavailableError` if the storage fails."""

    def __init__(self, commits: GroupCommit, archive: ArchiveReader) -> None:
        self._archive = archive
        self._manifest_sequence = 0
        self._commits = commits
        self._read = commits.read
        # Rows are deleted through `Table.PRUNED_RECORDS`, and stay visible until its checkpoint.
        self._pending_rows = cast("dict[str, Row]", commits.pending_rows[Table.RECORDS])
        self._recent_keys = sorted(self._pending_rows)  # Includes every pending key
        # Guards and `read_last` mostly repeat lookups of absent keys, so absence is cached too.
        self.cached_entries: dict[str, Entry | None] = {}
        self._last_entries: dict[str, Entry | None] = {}
        self._cached_records: dict[int, Record] = {}  # By sequence, of rows in SQLite
        self._cached_bytes = 0  # Of their values
        self._open_cache = OpenCache()
        self._key_filter = KeyFilter(commits)
        sequences = [row[0] for row in self._pending_rows.values()]
        sequences.append(self._read("SELECT max(sequence) FROM records")[0][0] or 0)
        commits.last_sequence = commits.synced_sequence = max(sequences)
        commits.checkpoint_listeners.append(self._forget_pruned_entries)
        query = ListTopic({}, MANIFEST_TOPIC, None, "", None, _MANIFEST_COUNT_MAX, False)
        for entry in self.find_topic_rows(query):
            archive.add_manifest(self.load_record(entry))

    def add_manifest(self, record: Record) -> None:
        """Make the records of a segment visible. Its manifest `record` was just inserted."""
        self._archive.add_manifest(record)
        self._manifest_sequence = self._commits.last_sequence
        self.clear_caches()

    def _read_rows(
        self, statement: str, parameters: Sequence[object], includes_corrupt_rows: bool = False
    ) -> list[Row]:
        """Verify the `HEADER_COLUMNS` that `statement` selects, and return those of an `Entry`."""
        rows = self._commits.read_indexed(statement, parameters)
        for index, row in enumerate(rows):
            if not is_intact_header(row):
                error = self._commits.report_corruption(describe_corrupt_row(row[0]))
                if not includes_corrupt_rows or (header := self._reconstruct_header(row)) is None:
                    raise error
                rows[index] = header
        return [(row[0], row[1], row[2] & RECORD_CHECKSUM_MASK, row[3], row[4]) for row in rows]

    def _reconstruct_header(self, row: Row) -> Row | None:
        """Restore the key and checksum in the corrupt header `row` from its locator and value."""
        confirmed_rows = self._read(_CONFIRMED_ROW_STATEMENT, (row[0],))
        if not confirmed_rows or not isinstance(row[2], int):
            return None
        ((locator, value),) = confirmed_rows
        key = decode_locator(locator)
        if isinstance(value, bytes) and isinstance(row[3], float):
            checksum = row[2] & ~RECORD_CHECKSUM_MASK | compute_checksum(Record(key, value, row[3]))
            if is_intact_header(header := (row[0], key, checksum, *row[3:])):
                return header
        return (row[0], key, *row[2:])

    def _verify_absence(self, locators: list[bytes]) -> None:
        """A search that a corrupt entry of the key index has misled ends next to that entry."""
        if locators and self._read(_get_neighbor_statement(len(locators)), locators):
            raise self._commits.report_corruption(describe_corruption("its key index is wrong"))

    def _forget_pruned_entries(self) -> None:
        if self._commits.pending_rows[Table.PRUNED_RECORDS]:
            self.clear_caches()

    def _create_archived_entry(self, record: Record) -> Entry:
        columns = (record.key, compute_checksum(record), record.time, record.group)
        return _ArchivedEntry(self._manifest_sequence, *columns, record)

    def _find_archived_entry(self, key: str) -> Entry | None:
        try:
            record = self._archive.find_record(key)
        except ArchiveFileError:
            if not is_repeatable(key):
                raise
            return None
        return None if record is None else self._create_archived_entry(record)

    def clear_caches(self) -> None:
        self.cached_entries.clear()
        self._last_entries.clear()
        self._clear_cached_records()
        self._open_cache.clear()

    def _clear_cached_records(self) -> None:
        self._cached_records.clear()
        self._cached_bytes = 0

    def insert_record(self, record: Record, checksum: int) -> Entry:
        """Insert or replace `record`."""
        key, commits = record.key, self._commits
        commits.last_sequence = sequence = commits.last_sequence + 1
        row = create_record_row(sequence, record, checksum)
        commits.write(Table.RECORDS, key, row)
        self.cached_entries[key] = entry = Entry(*row[:5])
        self._key_filter.add_key(key)
        if len(self._recent_keys) > len(self._pending_rows) + 64:
            self._recent_keys = sorted(self._pending_rows)
        else:
            insort(self._recent_keys, key)
        end = 0
        while end := key.find("/", end) + 1:
            # A new contract's first decision is the common case, and then needs no query.
            was_empty = self._last_entries.pop(prefix := key[:end], entry) is None
            if was_empty and compute_locator(key).startswith(compute_locator(prefix)):
                self._last_entries[prefix] = entry
        return entry

    def open_entry(self, entry: Entry) -> None:
        row = entry.group, entry.sequence
        self._commits.write(Table.OPEN_RECORDS, row, row)
        self._open_cache.add_entry(entry)

    def close_entry(self, entry: Entry) -> None:
        if entry.group:
            self._commits.write(Table.OPEN_RECORDS, (entry.group, entry.sequence), None)
            self._open_cache.remove_entry(entry)

    def cache_entries(self, keys: Sequence[str]) -> None:
        """Make `cached_entries` cover `keys`, until the next call."""
        entries = self.cached_entries
        if len(entries) > CACHE_SIZE_MAX:
            entries.clear()
        unknown = []
        has_archive = bool(self._archive.manifests)
        for key in keys:
            if key not in entries:
                if (row := self._pending_rows.get(key)) is not None:
                    entries[key] = Entry(*row[:5])
                elif self._key_filter.may_contain(key):
                    unknown.append(key)
                else:
                    key.encode()  # The redo log could not encode a key that fails here.
                    entries[key] = self._find_archived_entry(key) if has_archive else None
        for start in range(0, len(unknown), _LOOKUP_SIZE_MAX):
            self._key_filter.load_page()
            chunk = unknown[start : start + _LOOKUP_SIZE_MAX]
            locators = {key: compute_locator(key) for key in chunk}
            for row in self._read_rows(_get_lookup_statement(len(locators)), [*locators.values()]):
                if locators.pop(row[1], None) is not None:
                    entries[row[1]] = Entry(*row)
            self._verify_absence([*locators.values()])
            for key in locators:
                entries[key] = self._find_archived_entry(key) if has_archive else None

    def find_entries(self, keys: Sequence[str]) -> list[Entry]:
        """Return the entries of those `keys` that exist."""
        self.cache_entries(keys)
        return list(filter(None, map(self.cached_entries.__getitem__, keys)))

    def is_row(self, entry: Entry) -> bool:
        """Return False for an entry that is from the archive, which has no sequence of its own."""
        return not isinstance(entry, _ArchivedEntry)

    def find_last_entries(self, prefixes: Iterable[str]) -> list[Entry]:
        """Return the entry with the greatest key under each of those `prefixes` that has one."""
        cached = self._last_entries
        if len(cached) > CACHE_SIZE_MAX:
            cached.clear()
        entries = [cached[name] if name in cached else self._find_last(name) for name in prefixes]
        return [entry for entry in entries if entry is not None]

    def _find_last(self, prefix: str) -> Entry | None:
        may_have_row = self._key_filter.may_contain_prefix(prefix)
        entry = self._find_last_row(prefix) if may_have_row else None
        archived_key = self._archive.find_last_key(prefix)
        if archived_key is not None and (entry is None or archived_key > entry.key):
            (entry,) = self.find_entries((archived_key,))
        if prefix.endswith("/"):  # `insert_record` invalidates only these
            self._last_entries[prefix] = entry
        return entry

    def _find_last_row(self, prefix: str) -> Entry | None:
        locator_range = compute_locator_range(prefix)
        self._verify_absence([locator_range[1]])
        rows = self._read_rows(_LAST_ENTRY_STATEMENT, locator_range)
        entry = Entry(*rows[0]) if rows else None
        keys = self._recent_keys
        start = bisect_left(keys, entry.key if entry else prefix)
        for key in reversed(keys[start : bisect_left(keys, prefix + _LAST_CHARACTER, start)]):
            if compute_locator(key).startswith(compute_locator(prefix)):
                return self.find_entries((key,))[0]
        return entry

    def find_open_entries(self, *groups: str, key_prefix: str = "") -> list[Entry]:
        """Return the open entries of `groups`, in the order of their sequences."""
        if key_prefix:
            return self._read_open_entries(groups, key_prefix)
        cached_groups = self._open_cache.groups
        entries: list[Entry] = []
        listings: dict[str, list[Entry]] = {}  # Of the groups that are not cached
        for group in dict.fromkeys(groups):
            if group in cached_groups:
                entries += cached_groups[group].values()
            else:
                listings[group] = []
        for entry in self._read_open_entries([*listings], "") if listings else ():
            listings[entry.group].append(entry)
        for group, listing in listings.items():
            self._open_cache.add_group(group, listing)
            entries += listing
        return sorted(entries, key=attrgetter("sequence"))

    def _read_open_entries(self, groups: Sequence[str], key_prefix: str) -> list[Entry]:
        source, condition = (
            _OPEN_ROWS,
            f"open_records.group_name IN ({','.join('?' * len(groups))})",
        )
        parameters: list[object] = [*groups]
        if has_complete_digest(key_prefix):
            source, condition = (
                _OPEN_ROWS_BY_LOCATOR,
                f"{condition} AND locator >= ? AND locator < ?",
            )
            parameters += (locator_range := compute_locator_range(key_prefix))
            self._verify_absence([*locator_range])
        rows = self._read_rows(
            f"SELECT {HEADER_COLUMNS} FROM {source} WHERE {condition} ORDER BY sequence", parameters
        )
        entries = self._merge_open_changes(rows, groups)
        return [entry for entry in entries if entry.key.startswith(key_prefix)]

    def find_open_page(
        self, group: str, start_sequence: int, end_sequence: int, limit: int
    ) -> list[Entry]:
        """Return the first `limit` open entries after `start_sequence`, up to `end_sequence`."""
        rows = self._read_rows(
            f"SELECT {HEADER_COLUMNS} FROM {_OPEN_ROWS} WHERE open_records.group_name = ?"
            " AND sequence > ? ORDER BY sequence LIMIT ?",
            # Pending changes hide stored rows, which must not shorten the page.
            (group, start_sequence, limit + len(self._list_open_changes(group))),
        )
        entries = self._merge_open_changes(rows, (group,))
        return [item for item in entries if start_sequence < item.sequence <= end_sequence][:limit]

    def count_open_entries(self, group: str) -> int:
        changes = self._list_open_changes(group)
        ((stored_count,),) = self._commits.read_indexed(
            f"SELECT count(*) FROM {_OPEN_INDEX} WHERE group_name = ?"
            " AND sequence NOT IN (SELECT value FROM json_each(?))",
            (group, str(list(changes))),
        )
        return int(stored_count) + sum(changes.values())

    def _list_open_changes(self, group: str) -> dict[int, bool]:
        """Return whether each sequence of `group` that has a pending change is open."""
        changes = self._commits.pending_rows[Table.OPEN_RECORDS]
        return {key[1]: row is not None for key, row in changes.items() if key[0] == group}

    def _merge_open_changes(self, rows: list[Row], groups: Sequence[str]) -> list[Entry]:
        changes = self._commits.pending_rows[Table.OPEN_RECORDS]
        entries = [Entry(*row) for row in rows if (row[4], row[0]) not in changes]
        names = set(groups)
        opened = [
            row
            for row in self._pending_rows.values()
            if row[4] in names and changes.get((row[4], row[0]))
        ]
        return entries + [Entry(*row[:5]) for row in sorted(opened)]

    def list_open_rows(self) -> list[Entry]:
        """Return the open entries of all groups."""
        rows = self._commits.read_indexed(f"SELECT DISTINCT group_name FROM {_OPEN_INDEX}", ())
        groups = {row[0] for row in [*rows, *self._commits.pending_rows[Table.OPEN_RECORDS]]}
        return [entry for group in sorted(groups) for entry in self.find_open_entries(group)]

    def find_topic_entries(self, query: ListTopic) -> list[Entry]:
        entries = self.find_topic_rows(query)
        if not self._archive.manifests:
            return entries
        end_time = entries[-1].time if entries and len(entries) == query.limit else None
        keys = {entry.key for entry in entries}
        entries += [
            self._create_archived_entry(record)
            for record in self._archive.list_topic_records(query, end_time)
            if record.key not in keys
        ]
        entries.sort(key=attrgetter("time", "key"), reverse=query.is_descending)
        return entries[: query.limit]

    def find_topic_rows(self, query: ListTopic) -> list[Entry]:
        """Like `find_topic_entries`, without the archive."""
        statement, parameters = _create_topic_statement(query)
        pending_rows = self._pending_rows
        limit = query.limit
        while True:  # Pending rows replace stored ones, which must not shorten the page.
            stored_rows = self._read_rows(statement, [*parameters, limit])
            rows = [row for row in stored_rows if row[1] not in pending_rows]
            if len(rows) >= query.limit or len(stored_rows) < limit:
                break
            limit *= 2
        rows += [
            row
            for row in pending_rows.values()
            if row[5] == query.topic and query.is_match(row[1], row[3], row[6])
        ]
        rows.sort(key=itemgetter(3, 1), reverse=query.is_descending)
        return [Entry(*row[:5]) for row in rows[: query.limit]]

    def list_log(
        self, start_sequence: int, limit: int, *, includes_corrupt_rows: bool = False
    ) -> list[Entry]:
        """Return the entries after `start_sequence`. One may precede its replacement.

        The entry of a corrupt row serves only to compare its key and checksum with an intact copy.
        """
        rows = self._read_rows(
            f"SELECT {HEADER_COLUMNS} FROM records NOT INDEXED"
            " WHERE sequence > ? ORDER BY sequence LIMIT ?",
            (start_sequence, limit),
            includes_corrupt_rows,
        )
        end_sequence = rows[-1][0] if rows else start_sequence
        rows += sorted(row for row in self._pending_rows.values() if row[0] > end_sequence)
        return [Entry(*row[:5]) for row in rows[:limit]]

    def load_record(self, entry: Entry) -> Record:
        if isinstance(entry, _ArchivedEntry):
            return entry.record
        if (row := self._pending_rows.get(entry.key)) is not None:
            return _create_record(entry, row)
        if (record := self._open_cache.records.get(entry.sequence)) is not None:
            return record
        if (record := self._cached_records.get(entry.sequence)) is None:
            record = self._read_record(entry)
            if (
                len(self._cached_records) == _CACHED_RECORD_COUNT_MAX
                or self._cached_bytes >= _CACHED_TOTAL_BYTES_MAX
            ):
                self._clear_cached_records()
            if len(record.value) <= _CACHED_VALUE_BYTES_MAX:
                self._cached_records[entry.sequence] = record
                self._cached_bytes += len(record.value)
        self._open_cache.add_record(entry, record)
        return record

    def _read_record(self, entry: Entry) -> Record:
        statement = "SELECT topic, subject, value FROM records WHERE sequence = ?"
        if rows := self._read(statement, (entry.sequence,)):
            if not is_intact_record(record := _create_record(entry, rows[0]), entry.checksum):
                raise self._commits.report_corruption(describe_corrupt_row(entry.sequence))
            return record
        if archived := self._archive.find_record(entry.key):  # A checkpoint just pruned it.
            return archived
        raise UnavailableError(f"the ledger's row for key {entry.key!r} has been replaced")


def _create_record(entry: Entry, row: Row) -> Record:
    """`row` ends with the topic, the subject and the value."""
    return Record(entry.key, row[-1], entry.time, entry.group, row[-3], row[-2])


def _create_topic_statement(query: ListTopic) -> tuple[str, list[object]]:
    # The inequalities let SQLite use the partial indexes.
    index, condition = "records_by_topic", "topic != ''"
    parameters: list[object] = [query.topic, query.key_prefix]
    row_filter = "instr(key, ?2) = 1"
    if query.subject is not None:
        index = "records_by_subject"
        condition = _format_equality(SHORT_SUBJECT_EXPRESSION, "subject", "?3")
        condition += " AND subject != ''"
        # Without the plus, SQLite substitutes the parameter into the index's expression.
        row_filter += " AND +subject = ?3"
        parameters.append(query.subject)
    elif (digest_range := compute_short_digest_range(query.key_prefix)) is not None:
        index = "records_by_locator"
        condition += (
            " AND locator >= ?3 AND locator < ?4"
            f" AND substr(locator, {KIND_OFFSET + 1}, length(?5)) = ?5"
        )
        parameters += digest_range
    elif "/" in query.key_prefix:
        index = "records_by_kind"
        condition += f" AND {_format_equality(KIND_EXPRESSION, 'key', '?2')}"
    row_filter += f" OR NOT is_intact_header({HEADER_COLUMNS})"  # Corruption must not hide a row.
    comparison, direction = ("<", "DESC") if query.is_descending else (">", "ASC")
    if query.cursor is not None:
        condition += f" AND (time, key) {comparison} (?, ?)"
        parameters += query.cursor
    return (
        f"SELECT {HEADER_COLUMNS} FROM records INDEXED BY {index}"
        f" WHERE topic = ?1 AND ({row_filter}) AND {condition}"
        f" ORDER BY time {direction}, key {direction} LIMIT ?",
        parameters,
    )


def _format_equality(expression: str, column: str, parameter: str) -> str:
    return f"{expression.format(column)} = {expression.format(parameter)}"
