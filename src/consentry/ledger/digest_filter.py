"""Saves most lookups in SQLite: they concern a new contract or attempt, of which it has no key."""

from collections.abc import Iterable

from consentry.ledger.group_commit import GroupCommit
from consentry.ledger.locators import TAG_BITS, compute_tag_range, find_tag

_BITS_PER_RECORD_MIN = 4  # A digest has about four records, so at most 6% of the bits are set.
_POSITION_BITS_MAX = 25  # 4 MiB
_BLOCK_POSITION_BITS = 11  # A block covers at most 512 records on average.


class DigestFilter:
    """A Bloom filter of the digests in SQLite, whose one hash is a digest's leading bits.

    A block of the filter is thus a range of the key index. It is loaded on first use, so that a
    restart takes no longer with a large ledger.
    """

    def __init__(self, commits: GroupCommit) -> None:
        self._commits = commits
        self._shift = TAG_BITS
        self._resize()

    def may_contain(self, key: str) -> bool:
        """Return False only if every record with the first digest of `key` is a pending row."""
        if (tag := find_tag(key)) is None:
            return True
        position = tag >> self._shift
        if not self._loaded_blocks[block := position >> _BLOCK_POSITION_BITS]:
            self._load_block(block)
        return self._bits[position >> 3] & 1 << (position & 7) != 0

    def add_keys(self, keys: Iterable[str]) -> None:
        """Must be called before the rows of `keys` cease to be pending."""
        self._resize()
        self._add_tags({tag for tag in map(find_tag, keys) if tag is not None})

    def _resize(self) -> None:
        """Start with unloaded blocks if the ledger has outgrown the filter."""
        position_bits = (self._commits.last_sequence * _BITS_PER_RECORD_MIN).bit_length()
        position_bits = min(max(position_bits, _BLOCK_POSITION_BITS), _POSITION_BITS_MAX)
        if TAG_BITS - position_bits != self._shift:
            self._shift = TAG_BITS - position_bits
            self._bits = bytearray(1 << position_bits - 3)
            self._loaded_blocks = bytearray(1 << position_bits - _BLOCK_POSITION_BITS)

    def _load_block(self, block: int) -> None:
        shift = self._shift + _BLOCK_POSITION_BITS
        rows = self._commits.read(
            f"SELECT DISTINCT substr(locator, 2, {TAG_BITS // 8}) FROM records"
            " WHERE locator >= ? AND locator < ?",
            compute_tag_range(block << shift, (block + 1 << shift) - 1),
        )
        self._add_tags([int.from_bytes(tag) for (tag,) in rows])
        self._loaded_blocks[block] = True

    def _add_tags(self, tags: Iterable[int]) -> None:
        bits, shift = self._bits, self._shift
        for tag in tags:
            position = tag >> shift
            bits[position >> 3] |= 1 << (position & 7)
