"""A Bloom filter of a replica's keys, since most lookups are for keys that do not exist."""

from array import array
from random import Random

from consentry.ledger.storage.group_commit import GroupCommit
from consentry.ledger.storage.locators import decode_locator
from consentry.ledger.storage.schema import Table
from consentry.model.errors import UnavailableError

# The filter also has this many leading characters of each key, which include most of its digest.
PREFIX_LENGTH = 64

_KEYS_PER_WORD_MAX = 3  # With their prefixes. Up to about 2% of absent keys then pass.
_WORD_COUNT_MIN = 4096
_MASK_BITS = 10
_MASK_INDEX = (1 << _MASK_BITS) - 1
_random = Random(0)
_MASKS = [sum(1 << bit for bit in _random.sample(range(64), 4)) for _ in range(1 << _MASK_BITS)]
_PAGE_SIZE = 256  # Loading one occupies the event loop for about a millisecond.
_PAGE_STATEMENT = (
    "SELECT locator FROM records INDEXED BY records_by_locator"
    " WHERE locator >= ? ORDER BY locator LIMIT ?"
)


class KeyFilter:
    """Covers the keys in SQLite and in the redo log. Each sets four bits of one word.

    It excludes no key until `load_page` has read the whole key index, so a start does not wait.
    """

    def __init__(self, commits: GroupCommit) -> None:
        self._commits = commits
        self._reset(_WORD_COUNT_MIN)

    def _reset(self, word_count: int) -> None:
        self._word_count = word_count
        self._words = array("Q", [0]) * word_count
        self._key_count = 0
        self._next_locator: bytes | None = b""  # None once the load has ended
        self._is_complete = False
        # A checkpoint may move these behind `_next_locator`.
        for key in self._commits.pending_rows[Table.RECORDS]:
            self.add_key(key)

    def load_page(self) -> None:
        """Add the next keys of the index, if any. A full filter starts again with more words."""
        if self._is_complete and self._key_count > _KEYS_PER_WORD_MAX * self._word_count:
            self._reset(self._key_count)
        start, self._next_locator = self._next_locator, None
        if start is None:
            return
        try:
            rows = self._commits.read_indexed(_PAGE_STATEMENT, (start, _PAGE_SIZE))
        except UnavailableError:  # Until the next boot, every lookup reads and verifies the index.
            return
        for (locator,) in rows:
            self.add_key(decode_locator(locator))
        self._is_complete = len(rows) < _PAGE_SIZE
        if not self._is_complete:
            self._next_locator = rows[-1][0] + b"\0"

    def add_key(self, key: str) -> None:
        self._key_count += 1
        for code in (hash(key), hash(key[:PREFIX_LENGTH])):
            self._words[(code >> _MASK_BITS) % self._word_count] |= _MASKS[code & _MASK_INDEX]

    def may_contain(self, key: str) -> bool:
        code = hash(key)
        mask = _MASKS[code & _MASK_INDEX]
        word = self._words[(code >> _MASK_BITS) % self._word_count]
        return word & mask == mask or not self._is_complete

    def may_contain_prefix(self, prefix: str) -> bool:
        return len(prefix) < PREFIX_LENGTH or self.may_contain(prefix[:PREFIX_LENGTH])
