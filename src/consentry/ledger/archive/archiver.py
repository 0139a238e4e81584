"""Moves records from SQLite into the archive, in three steps. A crash may follow any of them.

1. The member's first node writes a segment's files to every node.
2. It appends the manifest. A replica that holds a manifest holds all records of that segment.
3. Each replica, by itself, deletes the rows that it finds in its own verified copy of the files.
"""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial

from consentry.ledger.archive.format import (
    MANIFEST_PREFIX,
    DataFile,
    Manifest,
    combine_indexes,
    compute_index_items,
    encode_data_file,
    encode_index,
    find_full_terms,
    get_term_hash,
)
from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.archive.redaction import ArchiveRedaction
from consentry.ledger.archive.replication import SCRUB_INTERVAL_SECONDS, ArchiveReplication
from consentry.ledger.archive.rule import (
    AGE_SECONDS_MIN,
    WITNESS_TOPIC,
    has_archived_kind,
    has_table_kind,
    is_archivable,
    is_searched_by_version,
    is_table_history,
    select_last_keys,
)
from consentry.ledger.interface import (
    CATALOG_PREFIX,
    CATALOG_TOPIC,
    CLOSED_PREFIX,
    Record,
    get_precedence,
)
from consentry.ledger.messages import ListTopic
from consentry.ledger.redaction import redact_record
from consentry.ledger.storage.index import Entry
from consentry.ledger.storage.store import Store
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet
from consentry.wire.records import CONTRACT_TOPIC, get_sequence_key, get_sequence_number
from consentry.wire.versions import ACTIVE_VERSION_PREFIX

CHECK_INTERVAL_SECONDS = 3600.0
# Each lookup of an absent key searches every segment's index, so segments should be few.
SEGMENT_PERIOD_SECONDS = 7 * 86400.0
SEGMENT_FILE_COUNT_MAX = 512
FILE_BYTES = 1 << 20  # Before compression. A lookup decodes a whole file.
# Table history moves once it has this many catalog versions before those that are kept.
SEGMENT_VERSION_COUNT = 1000
KEPT_VERSION_COUNT = 250
COMBINED_FILE_COUNTS = (48, 512)  # Its small segments are combined into these sizes, in turn.

_FULL_TERM_COUNT_MAX = 10_000  # Each adds 20 bytes to the manifest.
_RECORD_OVERHEAD_BYTES = 150
_PAGE_SIZE = 128  # A page occupies the event loop for a few milliseconds.
# A pause is as long as its page took. With longer ones, a busy node's passes fall behind.
_PAUSE_SECONDS_MIN, _PAUSE_SECONDS_MAX = 0.002, 0.05
_REORDERED_ROW_COUNT = 2000  # Replicas store records in different orders.
_OPEN_RETRY_SECONDS = 2.0

_logger = logging.getLogger(__name__)


class Archiver:
    def __init__(
        self,
        environment: Environment,
        store: Store,
        replication: ArchiveReplication,
        append: Callable[[Sequence[Record]], Awaitable[None]],
    ) -> None:
        self._environment = environment
        self._store = store
        self._replication = replication
        self._append = append
        self._tasks = TaskSet()
        self._is_check_due = asyncio.Event()
        self._needs_pruning = False
        self._redaction = ArchiveRedaction(store, replication, append)
        self._may_have_replaced_files = True
        store.listeners.append(self._handle_record)

    async def prepare_replica(self) -> None:
        """Load every index, and update an old disk's state. It precedes the first vote."""
        archive = self._store.archive

        async def load_indexes() -> None:
            for manifest in archive.manifests.values():
                archive.load_index(manifest.index_digest)

        while archive.manifests:
            try:
                await self._replication.run_with_repair(load_indexes)
                return await self._discard_superseded_state()
            except ConsentryError as error:
                _logger.error("cannot open the archive: %s", error)
                await asyncio.sleep(_OPEN_RETRY_SECONDS)

    def start(self) -> None:
        """The ledger must be active."""
        self._tasks.start(self._run())
        # A node that restarts for a nightly backup never reaches the end of the interval.
        self._tasks.start(self._replication.scrub_files())
        self._tasks.start_periodic(SCRUB_INTERVAL_SECONDS, self._replication.scrub_files)

    async def stop(self) -> None:
        await self._tasks.stop()

    def _handle_record(self, record: Record, is_new_key: bool) -> None:
        if record.key.startswith(MANIFEST_PREFIX):
            manifest = decode(record.value, Manifest)
            self._needs_pruning |= not (manifest.last_catalog_key or manifest.replaced_keys)
            self._may_have_replaced_files |= not is_new_key
            self._replication.has_replaced_files |= not is_new_key
            self._is_check_due.set()
        elif (
            record.topic == CATALOG_TOPIC
            and not get_sequence_number(record.key) % KEPT_VERSION_COUNT
        ):
            self._is_check_due.set()

    async def _run(self) -> None:
        while True:
            self._is_check_due.clear()
            try:
                await self._redact_files()
            except ConsentryError as error:
                _logger.warning("the redaction of the archive is postponed: %s", error)
            try:
                await self._check_topic(CONTRACT_TOPIC)
                if is_searched_by_version(WITNESS_TOPIC, self._get_active_version()):
                    await self._check_topic(WITNESS_TOPIC)  # A member may have no contract.
                await self._check_topic(CATALOG_TOPIC)
            except ConsentryError as error:
                _logger.warning("archiving is postponed: %s", error)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CHECK_INTERVAL_SECONDS):
                    await self._is_check_due.wait()

    async def _redact_files(self) -> None:
        if self._may_have_replaced_files:
            self._may_have_replaced_files = False
            try:
                await self._redaction.delete_replaced_files()
            except ConsentryError:
                self._may_have_replaced_files = True
                raise
            self._replication.has_replaced_files = self._may_have_replaced_files
        manifests = self._store.archive.manifests.values()
        if self._environment.node.index == 0 and not all(item.is_redacted for item in manifests):
            await self._replication.run_with_repair(self._redaction.replace_manifests)

    async def _check_topic(self, topic: str) -> None:
        """The oldest contract or witness starts a pass over all rows, and the oldest catalog
        version one over the table history since."""
        needs_pruning = self._needs_pruning and topic == CONTRACT_TOPIC
        # A pruned row stays visible until a checkpoint, and must not start the same pass again.
        is_pruned = any(map(self._store.is_pruned, self._find_oldest(topic)))
        if needs_pruning or (not is_pruned and self._is_oldest_archived(topic)):
            self._needs_pruning &= not needs_pruning
            try:
                await self._replication.run_with_repair(partial(self._prune_rows, topic))
            except ConsentryError:
                self._needs_pruning |= needs_pruning
                raise
        if self._environment.node.index == 0 and self._is_segment_due(topic):
            await self._write_segments(topic)
            for file_count in COMBINED_FILE_COUNTS if topic == CATALOG_TOPIC else ():
                await self._combine_segments(file_count)

    def _find_oldest(self, topic: str) -> list[Entry]:
        """Return at most one entry. It spares a ledger without old rows the scan."""
        query = ListTopic({}, topic, None, "", None, 1, False)
        return self._store.index.find_topic_rows(query)

    def _is_oldest_archived(self, topic: str) -> bool:
        return any(map(self._is_archived, self._find_oldest(topic)))

    def _get_last_version_number(self) -> int:
        entries = self._store.index.find_last_entries([CATALOG_PREFIX])
        return get_sequence_number(entries[0].key) if entries else 0

    def _get_active_version(self) -> int:
        entries = self._store.index.find_last_entries([ACTIVE_VERSION_PREFIX])
        return get_sequence_number(entries[0].key) if entries else 0

    def _is_segment_due(self, topic: str) -> bool:
        oldest_entries = self._find_oldest(topic)
        if topic == CATALOG_TOPIC:
            due_number = (
                self._get_last_version_number() - SEGMENT_VERSION_COUNT - KEPT_VERSION_COUNT
            )
            is_old = any(get_sequence_number(entry.key) <= due_number for entry in oldest_entries)
        else:
            due_time = self._environment.get_time() - AGE_SECONDS_MIN - SEGMENT_PERIOD_SECONDS
            is_old = any(entry.time < due_time for entry in oldest_entries)
        return is_old and not self._is_oldest_archived(topic)

    async def _iter_rows(
        self, topic: str, end_sequence: int, includes_oldest: bool
    ) -> AsyncIterator[Entry]:
        """Yield the rows that a pass for `topic` may move, in log order, but its oldest last.

        That row is what starts a pass, so an interrupted pass starts again.
        """
        oldest_entries, index, start_sequence = self._find_oldest(topic), self._store.index, 0
        if topic == CATALOG_TOPIC and oldest_entries:
            start_sequence = max(oldest_entries[0].sequence - _REORDERED_ROW_COUNT, 0)
        sequence = start_sequence
        has_kind = has_table_kind if topic == CATALOG_TOPIC else has_archived_kind
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        while sequence < end_sequence and (entries := index.list_log(sequence, _PAGE_SIZE)):
            sequence = entries[-1].sequence
            closed_keys = [
                e.key.removeprefix(CLOSED_PREFIX)
                for e in entries
                if start_sequence and e.key.startswith(CLOSED_PREFIX) and has_kind(e.key)
            ]
            # These were still open during an earlier pass.
            entries += [
                e
                for e in index.find_entries(closed_keys)
                if e.sequence <= start_sequence and index.is_row(e)
            ]
            for entry in entries:
                is_candidate = has_kind(entry.key) and not self._store.is_pruned(entry)
                if is_candidate and entry not in oldest_entries:
                    yield entry
            pause_seconds = get_time() - started_at
            await asyncio.sleep(min(max(pause_seconds, _PAUSE_SECONDS_MIN), _PAUSE_SECONDS_MAX))
            started_at = get_time()
        for entry in oldest_entries if includes_oldest else ():
            yield entry

    async def _write_segments(self, topic: str = CONTRACT_TOPIC) -> None:
        files: list[DataFile] = []
        index_items: list[int] = []
        last_key = ""
        last_keys: tuple[str, ...] = ()
        full_terms: dict[str, int] = {}
        unpublished_counts: Counter[int] = Counter()

        def count_files(term_hash: int) -> int:
            return unpublished_counts[term_hash] + len(self._store.archive.list_files(term_hash))

        async for records in self._iter_file_contents(topic):
            digest = await self._replication.distribute_file(encode_data_file(records))
            if topic != CATALOG_TOPIC:  # Combined segments could not keep their `full_terms`.
                full_terms = (
                    dict.fromkeys(find_full_terms(records, count_files), len(files)) | full_terms
                )
            items = compute_index_items(records, len(files), full_terms)
            index_items += items
            unpublished_counts.update(map(get_term_hash, items))
            times = [record.time for record in records]
            files.append(DataFile(digest, min(times), max(times)))
            last_key = max(
                [last_key, *(r.key for r in records if r.key.startswith(CATALOG_PREFIX))]
            )
            last_keys = select_last_keys([*last_keys, *(record.key for record in records)])
            if len(files) == SEGMENT_FILE_COUNT_MAX or len(full_terms) > _FULL_TERM_COUNT_MAX:
                await self._publish_segment(files, index_items, last_key, full_terms, last_keys)
                files, index_items, full_terms, last_keys = [], [], {}, ()
                unpublished_counts.clear()
        if files:
            await self._publish_segment(files, index_items, last_key, full_terms, last_keys)
        _logger.info("finished archiving")

    async def _iter_file_contents(self, topic: str) -> AsyncIterator[list[Record]]:
        records: dict[str, Record] = {}
        byte_count, now = 0, self._environment.get_time()
        get_record, end_sequence = self._store.get_record, self._store.commits.last_sequence
        cutoff_time, is_selected = now - AGE_SECONDS_MIN, partial(is_archivable, now=now)
        if topic == CATALOG_TOPIC:
            cutoff_time, is_selected = math.inf, partial(is_table_history)
            number = self._get_last_version_number() - KEPT_VERSION_COUNT
            for entry in self._store.index.find_entries([get_sequence_key(CATALOG_PREFIX, number)]):
                end_sequence = entry.sequence
        version = self._get_active_version()
        async for entry in self._iter_rows(topic, end_sequence, includes_oldest=True):
            if not is_searched_by_version(entry.key, version):
                continue
            if entry.time >= cutoff_time or self._is_archived(entry):
                continue
            if (record := get_record(entry.key)) and is_selected(record, get_record=get_record):
                records[record.key] = redact_record(record)
                byte_count += len(record.value) + _RECORD_OVERHEAD_BYTES
            if byte_count >= FILE_BYTES:
                yield list(records.values())
                records, byte_count = {}, 0
        if records:
            yield list(records.values())

    async def _combine_segments(self, file_count: int) -> None:
        """Give one index to the smaller segments of table history, once they have `file_count`."""
        archive = self._store.archive
        segments = {
            key: item
            for key, item in archive.manifests.items()
            if item.last_catalog_key and len(item.files) < file_count
        }
        files = [file for item in segments.values() for file in item.files]
        if len(files) >= file_count:
            items = combine_indexes(
                (archive.load_index(item.index_digest), len(item.files))
                for item in segments.values()
            )
            last_key = max(item.last_catalog_key for item in segments.values())
            await self._publish_segment(files, items, last_key, {}, (), tuple(segments))

    async def _publish_segment(
        self,
        files: list[DataFile],
        index_items: list[int],
        last_catalog_key: str,
        full_terms: dict[str, int],
        last_keys: tuple[str, ...],
        replaced_keys: tuple[str, ...] = (),
    ) -> None:
        index_digest = await self._replication.distribute_file(encode_index(index_items))
        manifests = self._store.archive.manifests
        manifest = Manifest(
            index_digest,
            tuple(files),
            last_catalog_key,
            replaced_keys,
            full_terms,
            is_redacted=all(manifests[key].is_redacted for key in replaced_keys),
            last_keys=last_keys,
        )
        await self._append([manifest.create_record(self._environment.get_time())])
        _logger.info("archived a segment", extra={"file_count": len(files)})

    def _is_archived(self, entry: Entry) -> bool:
        """Return whether the archive has the current record of `entry`, or one that precedes it."""
        archived = self._store.archive.find_record(entry.key)
        if archived is None or (record := self._store.get_record(entry.key)) is None:
            return False
        return get_precedence(archived) <= get_precedence(record)

    async def _discard_superseded_state(self) -> None:
        """Close the rows and drop the votes that archived records supersede, as on an old disk."""
        store = self._store
        steps = [partial(store.close_if_archived, entry) for entry in store.index.list_open_rows()]
        steps += [partial(store.drop_register_if_archived, key) for key in store.registers]

        async def run_step(step: Callable[[], None]) -> None:
            step()

        for count, step in enumerate(steps, 1):
            try:
                step()
            except ArchiveFileError:
                # Keeping the state is safe, so a lost file must not keep the replica from voting.
                with contextlib.suppress(UnavailableError):
                    await self._replication.run_with_repair(partial(run_step, step))
            if count % _PAGE_SIZE == 0:
                await asyncio.sleep(0)

    async def _prune_rows(self, topic: str) -> None:
        store = self._store
        # A row may be a later version of an archived record, so its time sets no bound.
        await self._discard_superseded_state()
        row_count, segment_count = 0, len(store.archive.manifests)
        async for entry in self._iter_rows(
            topic, store.commits.last_sequence, self._is_oldest_archived(topic)
        ):
            if self._is_archived(entry):
                store.prune_row(entry)
                if (row_count := row_count + 1) % _PAGE_SIZE == 0:
                    await store.commits.resolve_when_synced()  # Must not outrun the disk
        store.archive.clear_caches()
        _logger.info(
            "deleted archived rows", extra={"row_count": row_count, "segment_count": segment_count}
        )
