"""Moves records from SQLite into the archive, in three steps. A crash may follow any of them.

1. The member's first node writes a segment's files to every node.
2. It appends the manifest. A replica that holds a manifest holds all records of that segment.
3. Each replica, by itself, deletes the rows that it finds in its own verified copy of the files.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial

from consentry.ledger.archive.format import (
    MANIFEST_PREFIX,
    DataFile,
    Manifest,
    compute_index_items,
    encode_data_file,
    encode_index,
)
from consentry.ledger.archive.reader import ArchiveFileError
from consentry.ledger.archive.replication import SCRUB_INTERVAL_SECONDS, ArchiveReplication
from consentry.ledger.archive.rule import AGE_SECONDS_MIN, has_archived_kind, is_archivable
from consentry.ledger.interface import Record, get_precedence
from consentry.ledger.messages import ListTopic
from consentry.ledger.storage.index import Entry
from consentry.ledger.storage.store import Store
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.runtime.environment import Environment
from consentry.runtime.tasks import TaskSet
from consentry.wire.records import CONTRACT_TOPIC

CHECK_INTERVAL_SECONDS = 3600.0
# Each lookup of an absent key searches every segment's index, so segments should be few.
SEGMENT_PERIOD_SECONDS = 7 * 86400.0
SEGMENT_FILE_COUNT_MAX = 512
FILE_BYTES = 1 << 20  # Before compression. A lookup decodes a whole file.

_RECORD_OVERHEAD_BYTES = 150
_PAGE_SIZE = 128  # A page occupies the event loop for a few milliseconds.
_PAUSE_SECONDS = 0.002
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
        self._has_new_manifest = asyncio.Event()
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
            self._has_new_manifest.set()

    async def _run(self) -> None:
        needs_pruning = False
        while True:
            needs_pruning |= self._has_new_manifest.is_set()
            self._has_new_manifest.clear()
            try:
                if needs_pruning or self._is_oldest_contract_archived():
                    await self._replication.run_with_repair(self._prune_rows)
                    needs_pruning = False
                if self._environment.node.index == 0 and self._is_segment_due():
                    await self._write_segments()
            except ConsentryError as error:
                _logger.warning("archiving is postponed: %s", error)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CHECK_INTERVAL_SECONDS):
                    await self._has_new_manifest.wait()

    def _find_oldest_contract(self) -> list[Entry]:
        """Return at most one entry. It spares a ledger without old rows the scan."""
        query = ListTopic({}, CONTRACT_TOPIC, None, "", None, 1, False)
        return self._store.index.find_topic_rows(query)

    def _is_oldest_contract_archived(self) -> bool:
        return any(map(self._is_archived, self._find_oldest_contract()))

    def _is_segment_due(self) -> bool:
        due_time = self._environment.get_time() - AGE_SECONDS_MIN - SEGMENT_PERIOD_SECONDS
        is_old = any(entry.time < due_time for entry in self._find_oldest_contract())
        return is_old and not self._is_oldest_contract_archived()

    async def _iter_rows(self, includes_oldest_contract: bool) -> AsyncIterator[Entry]:
        """Yield the rows of the archived kinds in log order, but the oldest contract last.

        That row is what starts a pass, so an interrupted pass starts again.
        """
        oldest_entries = self._find_oldest_contract()
        index, commits = self._store.index, self._store.commits
        sequence, end_sequence = 0, commits.last_sequence
        while sequence < end_sequence and (entries := index.list_log(sequence, _PAGE_SIZE)):
            sequence = entries[-1].sequence
            for entry in entries:
                if has_archived_kind(entry.key) and entry not in oldest_entries:
                    yield entry
            await asyncio.sleep(_PAUSE_SECONDS)
        for entry in oldest_entries if includes_oldest_contract else ():
            yield entry

    async def _write_segments(self) -> None:
        now = self._environment.get_time()
        files: list[DataFile] = []
        index_items: list[int] = []
        async for records in self._iter_file_contents(now):
            digest = await self._replication.distribute_file(encode_data_file(records))
            index_items += compute_index_items(records, len(files))
            times = [record.time for record in records]
            files.append(DataFile(digest, min(times), max(times)))
            if len(files) == SEGMENT_FILE_COUNT_MAX:
                await self._publish_segment(files, index_items)
                files, index_items = [], []
        if files:
            await self._publish_segment(files, index_items)
        _logger.info("finished archiving")

    async def _iter_file_contents(self, now: float) -> AsyncIterator[list[Record]]:
        records: dict[str, Record] = {}
        byte_count = 0
        get_record = self._store.get_record
        async for entry in self._iter_rows(includes_oldest_contract=True):
            if entry.time >= now - AGE_SECONDS_MIN or self._is_archived(entry):
                continue
            if (record := get_record(entry.key)) and is_archivable(record, now, get_record):
                records[record.key] = record
                byte_count += len(record.value) + _RECORD_OVERHEAD_BYTES
            if byte_count >= FILE_BYTES:
                yield list(records.values())
                records, byte_count = {}, 0
        if records:
            yield list(records.values())

    async def _publish_segment(self, files: list[DataFile], index_items: list[int]) -> None:
        index_digest = await self._replication.distribute_file(encode_index(index_items))
        manifest = Manifest(index_digest, tuple(files))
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

    async def _prune_rows(self) -> None:
        store = self._store
        # A row may be a later version of an archived record, so its time sets no bound.
        await self._discard_superseded_state()
        row_count, segment_count = 0, len(store.archive.manifests)
        async for entry in self._iter_rows(self._is_oldest_contract_archived()):
            if self._is_archived(entry):
                store.prune_row(entry)
                if (row_count := row_count + 1) % _PAGE_SIZE == 0:
                    await store.commits.resolve_when_synced()  # Must not outrun the disk
        store.archive.clear_caches()
        _logger.info(
            "deleted archived rows", extra={"row_count": row_count, "segment_count": segment_count}
        )
