"""The stored format of the archive. No I/O.

A segment consists of data files, one index file, and a `Manifest` in the ledger that names them
all by their SHA-256. A data file is a zstd frame of a MessagePack array of records. The index file
is a sorted array of little-endian 64-bit integers: 48 bits of a term's hash, then the number of a
data file that has the term. Each file starts with `_HEADER`, whose last byte is the version.

The keys of one contract share a term, which keeps the index small. A standing contract has records
in every file, so a term names only its first files, and narrower terms name the later ones.
"""

import hashlib
import re
import sys
from array import array
from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
import zstandard
from msgspec import Struct

from consentry.ledger.archive.rule import get_kind
from consentry.ledger.interface import Record
from consentry.ledger.storage.locators import find_tag
from consentry.model.encoding import encode

MANIFEST_TOPIC = "archive"
MANIFEST_PREFIX = "archive/"

_HEADER = b"CSYARCH\x01"
_FILE_NUMBER_BITS = 16
_FILES_PER_TERM = 2  # The records of a single analysis often span two files.
_match_short_id = re.compile(r"[^/]+/([0-9a-f]{8})").match
_decode_records = msgspec.msgpack.Decoder(list[Record]).decode

assert sys.byteorder == "little"  # The index is searched in place.


class DataFile(Struct, frozen=True, array_like=True, gc=False):
    digest: str
    start_time: float
    end_time: float  # Inclusive


class Manifest(Struct, frozen=True, omit_defaults=True):
    index_digest: str
    files: tuple[DataFile, ...]
    last_catalog_key: str = ""  # Every table read needs it, so finding it must load no file.
    replaced_keys: tuple[str, ...] = ()  # Of the manifests whose files this one lists together
    full_terms: dict[str, int] = {}  # The first file that each does not name, to rebuild the index
    is_redacted: bool = False  # No record of its files has plaintext bounds
    last_keys: tuple[str, ...] = ()  # Of each other sequence. Most files have some of its records.

    def list_digests(self) -> list[str]:
        return [*(file.digest for file in self.files), self.index_digest]

    def create_record(self, now: float) -> Record:
        """The key depends only on the contents, so no two segments can compete for one key."""
        value = encode(self)
        return Record(MANIFEST_PREFIX + compute_file_digest(value), value, now, "", MANIFEST_TOPIC)


def compute_file_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def encode_data_file(records: Sequence[Record]) -> bytes:
    return _HEADER + zstandard.compress(msgspec.msgpack.encode(records))


def is_data_file(data: bytes) -> bool:
    return data.startswith(_HEADER + zstandard.FRAME_HEADER)


def decode_data_file(data: bytes) -> list[Record]:
    return _decode_records(zstandard.decompress(data.removeprefix(_HEADER)))


def get_key_term(key: str) -> str:
    """Keys whose first digests start with the same 8 digits share a term."""
    tag = find_tag(key)
    return f"key {key}" if tag is None else f"digest {tag:08x}"


def get_prefix_term(prefix: str) -> str:
    return f"kind {get_kind(prefix)}" if find_tag(prefix) is None else get_key_term(prefix)


def get_topic_term(topic: str, subject: str | None, key_prefix: str) -> str:
    if subject is not None:
        return f"subject {topic} {subject}"
    if match := _match_short_id(key_prefix):
        return f"digest {match[1]}"
    kind, separator, _ = key_prefix.partition("/")
    return f"topic {topic} {kind}" if separator else f"topic {topic}"


def get_narrow_key_term(key: str) -> str:
    return f"key {key}"


def get_narrow_prefix_term(prefix: str) -> str:
    return f"prefix {prefix[: prefix.rfind('/') + 1]}"


def get_narrow_topic_term(topic: str, term: str) -> str:
    return f"narrow {topic} {term}"


def find_full_terms(records: Iterable[Record], count_files: Callable[[int], int]) -> list[str]:
    """`count_files` returns the number of earlier files that have a term's hash."""
    terms = sorted({get_key_term(item.key) for item in records if find_tag(item.key) is not None})
    return [term for term in terms if count_files(compute_term_hash(term)) >= _FILES_PER_TERM]


def compute_index_items(
    records: Iterable[Record], file_number: int, full_terms: Mapping[str, int]
) -> list[int]:
    def is_full(term: str) -> bool:
        return term in full_terms and full_terms[term] <= file_number

    terms: set[str] = set()
    for record in records:
        key, topic = record.key, record.topic
        if is_full(get_key_term(key)):
            terms.add(get_narrow_key_term(key))
            terms.update(get_narrow_prefix_term(key[: end.end()]) for end in re.finditer("/", key))
        else:
            terms.update((get_key_term(key), get_prefix_term(key)))
        for prefix in ("", key[: key.find("/") + 1], key) if topic else ():
            term = get_topic_term(topic, None, prefix)
            terms.add(get_narrow_topic_term(topic, term) if is_full(term) else term)
        if record.subject:
            terms.add(get_topic_term(topic, record.subject, ""))
    return [compute_term_hash(term) | file_number for term in terms]


def get_term_hash(item: int) -> int:
    return item >> _FILE_NUMBER_BITS << _FILE_NUMBER_BITS


def compute_term_hash(term: str) -> int:
    digest = hashlib.blake2b(term.encode(), digest_size=6).digest()
    return int.from_bytes(digest) << _FILE_NUMBER_BITS


def encode_index(items: Iterable[int]) -> bytes:
    return _HEADER + array("Q", sorted(items)).tobytes()


def combine_indexes(indexes: Iterable[tuple[Sequence[int], int]]) -> list[int]:
    """Return the items for the concatenated files of (index, file count) pairs."""
    items, offset = [], 0
    for index, file_count in indexes:
        items += [item + offset for item in index]
        offset += file_count
    return items


def decode_index(data: bytes) -> Sequence[int]:
    return memoryview(data)[len(_HEADER) :].cast("Q")


def find_file_numbers(index: Sequence[int], term_hash: int) -> list[int]:
    numbers = []
    position, end_item = bisect_left(index, term_hash), term_hash + (1 << _FILE_NUMBER_BITS)
    while position < len(index) and index[position] < end_item:
        numbers.append(index[position] - term_hash)
        position += 1
    return numbers
