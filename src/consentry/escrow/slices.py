"""Divides an attempt's inputs into streams, and estimates their total size from the first ones."""

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from random import Random

from consentry.escrow.attempts import Execution
from consentry.model.plan import Fragment, Plan

_SLICE_BYTES = 64 << 20
_OWN_RECEIVER_BYTES = 16 << 20
_SLICES_PER_FRAGMENT_MAX = 32
_SLICES_PER_PARTITION_INPUT_MAX = 10
_REDUCED_SLICES_MAX = 5
_STORED_BYTES_PER_KEY_BYTE = 100
_SAMPLE_SHARE_MIN = 1 / 32


@dataclass(frozen=True, slots=True)
class Slice:
    """One stream: a part of one owner's rows of a fragment."""

    fragment: Fragment
    owner: str
    index: int
    count: int
    table_bytes: int  # The size class of the owner's whole table

    @property
    def is_large(self) -> bool:
        return self.table_bytes >= _SLICE_BYTES

    @property
    def needs_own_receiver(self) -> bool:
        return self.table_bytes >= _OWN_RECEIVER_BYTES

    @property
    def stored_bytes(self) -> int:
        return max(1, self.table_bytes // self.count)


def list_slices(execution: Execution, plan: Plan, split_names: Collection[str] = ()) -> list[Slice]:
    """Return the streams of `plan`. A partition reads only its share of `split_names`."""
    held, slices = execution.held, []
    partition = held.attempt.partition
    count_max = _SLICES_PER_PARTITION_INPUT_MAX if partition else _SLICES_PER_FRAGMENT_MAX
    for owner in execution.entry.contract.owners:
        for fragment in plan.get_fragments(owner):
            table_bytes = max(0, held.grants[owner].size_classes.get(fragment.table, 0))
            count = table_bytes // _SLICE_BYTES
            if partition and fragment.name in split_names:
                count //= partition.scheme.count
            count = min(max(count, 1), count_max)
            slices += [Slice(fragment, owner, index, count, table_bytes) for index in range(count)]
    return slices


def list_reduced_slices(slices: Sequence[Slice], key_bytes: int) -> list[Slice]:
    """Return the same rows of one fragment in fewer streams, since each stream carries the keys."""
    reduced = []
    for first in (item for item in slices if item.index == 0):
        count = first.table_bytes // (_STORED_BYTES_PER_KEY_BYTE * key_bytes)
        count = min(max(count, 1), first.count, _REDUCED_SLICES_MAX)
        reduced += [replace(first, index=index, count=count) for index in range(count)]
    return reduced


def shuffle_slices(slices: Sequence[Slice], random: Random) -> list[Slice]:
    """Return an order in which every prefix has a like share of each fragment, from any owner."""
    counts = Counter(item.fragment.name for item in slices)
    ranks: Counter[str] = Counter()

    def assign_position(item: Slice) -> float:
        name = item.fragment.name
        ranks[name] += 1
        return (ranks[name] - 1) / counts[name]

    return sorted(random.sample(slices, len(slices)), key=assign_position)


def estimate_stored_bytes(execution: Execution, slices: Sequence[Slice]) -> int:
    """Return the stored size of the columns that `slices` read, before any row filter."""
    tables = execution.entry.contract.computation.tables
    column_counts = {(schema.owner, schema.table): len(schema.columns) for schema in tables}
    return sum(
        item.stored_bytes
        * len(item.fragment.columns)
        // column_counts[item.fragment.owner, item.fragment.table]
        for item in slices
    )


class SizeSample:
    """Extrapolates each fragment's Arrow size from its complete slices.

    Stored sizes alone say nothing of a filter's selectivity, and row counts are not disclosed.
    """

    def __init__(self, slices: Sequence[Slice]) -> None:
        self._stored_bytes: Counter[str] = Counter()
        self._sampled_bytes: Counter[str] = Counter()
        self._staged_bytes: Counter[str] = Counter()
        for item in slices:
            self._stored_bytes[item.fragment.name] += item.stored_bytes

    def add_slice(self, item: Slice, staged_bytes: int) -> None:
        self._sampled_bytes[item.fragment.name] += item.stored_bytes
        self._staged_bytes[item.fragment.name] += staged_bytes

    def estimate_fragment_bytes(self) -> dict[str, int] | None:
        """Return None until enough of every fragment has arrived."""
        estimates = {}
        for name, stored_bytes in self._stored_bytes.items():
            if self._sampled_bytes[name] < _SAMPLE_SHARE_MIN * stored_bytes:
                return None
            estimates[name] = self._staged_bytes[name] * stored_bytes // self._sampled_bytes[name]
        return estimates
