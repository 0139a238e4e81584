"""Finds records in the segments whose manifests the local replica holds."""

import asyncio
import math
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import takewhile
from operator import attrgetter

from consentry.ledger.archive.files import ArchiveFiles
from consentry.ledger.archive.format import (
    DataFile,
    Manifest,
    compute_file_digest,
    compute_term_hash,
    decode_data_file,
    decode_index,
    find_file_numbers,
    get_key_term,
    get_narrow_key_term,
    get_narrow_prefix_term,
    get_narrow_topic_term,
    get_prefix_term,
    get_topic_term,
)
from consentry.ledger.archive.rule import has_archived_kind, is_sequence_prefix
from consentry.ledger.interface import CATALOG_PREFIX, Record, get_precedence
from consentry.ledger.messages import ListTopic
from consentry.ledger.storage.locators import compute_locator
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError

_CACHED_FILE_COUNT = 128  # Concurrent listings and deletions each read their own range of files.
_CACHED_TERM_COUNT = 2048  # The rows of an analysis share a few terms, but are not adjacent.

_get_position = attrgetter("time", "key")


class ArchiveFileError(UnavailableError):
    """The replica cannot tell whether a record exists, so it must not answer."""

    def __init__(self, digest: str) -> None:
        super().__init__(f"the archive file {digest} is missing or corrupt on this node")
        self.digest = digest


class ArchiveReader:
    """Every lookup is synchronous, and raises `ArchiveFileError` if it needs an unreadable file."""

    def __init__(self, files: ArchiveFiles) -> None:
        self.files = files
        self.manifests: dict[str, Manifest] = {}  # By ledger key, without the replaced ones
        self._replaced_keys: set[str] = set()
        self._full_terms: set[str] = set()  # Only their keys have narrow terms.
        self.unreadable_digests: set[str] = set()
        self.needs_repair = asyncio.Event()
        self._indexes: dict[str, Sequence[int]] = {}  # By digest
        self._load_records = lru_cache(_CACHED_FILE_COUNT)(self._read_records)
        self._load_keys = lru_cache(_CACHED_FILE_COUNT)(
            lambda name: sorted(self._load_records(name))
        )
        self._find_files = lru_cache(_CACHED_TERM_COUNT)(self._search_indexes)

    def add_manifest(self, record: Record) -> None:
        self.manifests[record.key] = manifest = decode(record.value, Manifest)
        self._replaced_keys.update(manifest.replaced_keys)
        self._full_terms.update(manifest.full_terms)
        for key in self._replaced_keys.intersection((record.key, *manifest.replaced_keys)):
            if replaced := self.manifests.pop(key, None):
                self._indexes.pop(replaced.index_digest, None)
        self._find_files.cache_clear()
        self.needs_repair.set()

    def list_digests(self) -> list[str]:
        return [digest for item in self.manifests.values() for digest in item.list_digests()]

    def clear_caches(self) -> None:
        self._load_records.cache_clear()
        self._load_keys.cache_clear()
        self._find_files.cache_clear()

    def read_verified_file(self, digest: str) -> bytes:
        try:
            data = self.files.read_file(digest)
        except OSError:
            data = b""
        if compute_file_digest(data) != digest:
            if digest not in self.unreadable_digests:
                self.unreadable_digests.add(digest)
                self.needs_repair.set()
            raise ArchiveFileError(digest)
        self.unreadable_digests.discard(digest)
        return data

    def load_index(self, digest: str) -> Sequence[int]:
        if digest not in self._indexes:
            self._indexes[digest] = decode_index(self.read_verified_file(digest))
        return self._indexes[digest]

    def find_record(self, key: str) -> Record | None:
        if not self.manifests or not has_archived_kind(key):
            return None
        files = self._find_files(term := get_key_term(key))
        if term in self._full_terms:
            files = files + self._find_files(get_narrow_key_term(key))
        versions = [self._load_records(file.digest).get(key) for file in files]
        return min(filter(None, versions), key=get_precedence, default=None)

    def find_last_key(self, prefix: str) -> str | None:
        if not self.manifests or not has_archived_kind(prefix):
            return None
        if prefix == CATALOG_PREFIX:
            return max(item.last_catalog_key for item in self.manifests.values()) or None
        if is_sequence_prefix(prefix):
            last_keys = (key for item in self.manifests.values() for key in item.last_keys)
            return max((key for key in last_keys if key.startswith(prefix)), default=None)
        locator = compute_locator(prefix)
        keys = (
            key
            for file in self._find_files(get_prefix_term(prefix), get_narrow_prefix_term(prefix))
            for key in self._iter_keys(file, prefix)
            if compute_locator(key).startswith(locator)
        )
        return max(keys, default=None)

    def list_topic_records(self, query: ListTopic, end_time: float | None) -> list[Record]:
        """Return the first matches of `query`. Those beyond `end_time` may be left out."""
        sign = -1 if query.is_descending else 1  # Signed times ascend in the order of the query.
        start = -math.inf if query.cursor is None else sign * query.cursor[0]
        end = math.inf if end_time is None else sign * end_time
        term = get_topic_term(query.topic, query.subject, query.key_prefix)
        files = self._find_files(term, get_narrow_topic_term(query.topic, term))
        ranges = (
            (-file.end_time, -file.start_time, file.digest)
            if query.is_descending
            else (file.start_time, file.end_time, file.digest)
            for file in files
        )
        matches: list[Record] = []
        for file_start, _, digest in sorted(r for r in ranges if r[0] <= end and r[1] >= start):
            if file_start > end:
                break
            matches += [
                item
                for item in self._load_records(digest).values()
                if item.topic == query.topic and query.is_match(item.key, item.time, item.subject)
            ]
            matches.sort(key=get_precedence, reverse=True)  # The last version of a key wins.
            matches = list({record.key: record for record in matches}.values())
            matches.sort(key=_get_position, reverse=query.is_descending)
            del matches[query.limit :]
            if matches and len(matches) == query.limit:
                end = min(end, sign * matches[-1].time)
        return matches

    def _iter_keys(self, file: DataFile, prefix: str) -> Iterator[str]:
        keys = self._load_keys(file.digest)
        return takewhile(lambda key: key.startswith(prefix), keys[bisect_left(keys, prefix) :])

    def _search_indexes(self, *terms: str) -> list[DataFile]:
        return [file for term in terms for file in self.list_files(compute_term_hash(term))]

    def list_files(self, term_hash: int) -> list[DataFile]:
        return [
            manifest.files[number]
            for manifest in self.manifests.values()
            for number in find_file_numbers(self.load_index(manifest.index_digest), term_hash)
        ]

    def _read_records(self, digest: str) -> dict[str, Record]:
        return {record.key: record for record in decode_data_file(self.read_verified_file(digest))}
