"""What is known about the task that holds a row, and how each operator changes it."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, replace

from msgspec import structs

from consentry.ir.expressions import Expression, create_columns, shift_columns
from consentry.ir.predicates import is_key_equality, strip_strict_casts
from consentry.ir.relations import Join
from consentry.planner.distribution.keys import KeyPair

_PARTITIONING_COUNT_MAX = 16


@dataclass(frozen=True)
class HashKeys:
    """The hash by which a fragment or a stage's output is divided."""

    keys: tuple[Expression, ...]
    spreads_nulls: bool = False  # A row with a NULL key may be in any bucket


@dataclass(frozen=True)
class Partitioning:
    """Rows with equal keys are in one task."""

    keys: tuple[tuple[Expression, ...], ...]  # For each key, the expressions that equal it
    spreads_nulls: bool = False  # A row with a NULL key may be in any task
    is_hash: bool = True  # The hash of the keys selects the task. False for a row id.

    def is_within(self, keys: Collection[Expression]) -> bool:
        return all(any(item in keys for item in equals) for equals in self.keys)

    def match_pairs(self, pairs: Sequence[KeyPair], side_index: int) -> tuple[KeyPair, ...] | None:
        """Return the pair of each key, if one input of a join can stay in this partitioning."""
        usable = [pair for pair in pairs if not (pair.matches_nulls and self.spreads_nulls)]
        matches = [[pair for pair in usable if pair[side_index] in equals] for equals in self.keys]
        return tuple(items[0] for items in matches) if self.is_hash and all(matches) else None

    def satisfies(self, required: HashKeys) -> bool:
        return (
            self.is_hash
            and len(self.keys) == len(required.keys)
            and all(key in equals for key, equals in zip(required.keys, self.keys, strict=True))
            and self.spreads_nulls <= required.spreads_nulls
        )


Partitionings = tuple[Partitioning, ...]


def create_partitioning(hash_keys: HashKeys) -> Partitioning:
    return Partitioning(tuple((key,) for key in hash_keys.keys), hash_keys.spreads_nulls)


def is_grouped(partitionings: Partitionings, keys: Collection[Expression]) -> bool:
    """Return whether all rows with equal `keys`, NULL included, are in one task."""
    return any(item.is_within(keys) and not item.spreads_nulls for item in partitionings)


def project_partitionings(
    partitionings: Partitionings, outputs: Sequence[Expression]
) -> Partitionings:
    """Return the partitionings that can be stated in terms of the columns `outputs`."""
    columns: dict[Expression, list[Expression]] = {}
    for output, column in zip(outputs, create_columns([e.type for e in outputs]), strict=True):
        columns.setdefault(output, []).append(column)

    def list_forms(key: Expression) -> list[Expression]:
        forms = list(columns.get(key, ())) if key.kind != "constant" else []
        operands = list(map(list_forms, key.children))
        if key.kind != "column" and all(operands):
            forms.append(structs.replace(key, children=tuple(items[0] for items in operands)))
        return forms

    results = (
        replace(item, keys=tuple(_unite(map(list_forms, equals)) for equals in item.keys))
        for item in partitionings
    )
    return tuple(item for item in results if all(item.keys))


def filter_partitionings(
    partitionings: Partitionings, predicates: Sequence[Expression]
) -> Partitionings:
    """Add what `predicates` prove: equal keys, and keys that are not NULL."""
    equalities = list(filter(is_key_equality, predicates))
    non_null = {key for item in equalities if item.name == "=" for key in item.children}
    results = []
    for item in partitionings:
        keys = tuple(
            _unite([equals, *(e.children for e in equalities if set(e.children) & set(equals))])
            for equals in item.keys
        )
        has_nulls = not all(non_null.intersection(equals) for equals in keys)
        results.append(Partitioning(keys, item.spreads_nulls and has_nulls, item.is_hash))
    return tuple(dict.fromkeys(results))[:_PARTITIONING_COUNT_MAX]


def join_partitionings(join: Join, left: Partitionings, right: Partitionings) -> Partitionings:
    width = len(join.inputs[0].types)
    if not join.outputs_right:
        return left
    right = tuple(
        replace(item, keys=tuple(tuple(shift_columns(k, width) for k in e) for e in item.keys))
        for item in right
    )
    if join.kind == "INNER":
        return filter_partitionings(left + right, join.conditions)
    if join.kind in ("RIGHT", "FULL"):
        left = _allow_unmatched_rows(left)
    return left + (right if join.kind == "RIGHT" else _allow_unmatched_rows(right))


def _allow_unmatched_rows(partitionings: Partitionings) -> Partitionings:
    """An outer join adds rows of NULLs in any task. Only a key that is then NULL still holds."""
    results = (
        Partitioning(
            tuple(tuple(k for k in e if strip_strict_casts(k).kind == "column") for e in item.keys),
            spreads_nulls=True,
            is_hash=item.is_hash,
        )
        for item in partitionings
    )
    return tuple(item for item in results if all(item.keys))


def _unite(groups: Iterable[Iterable[Expression]]) -> tuple[Expression, ...]:
    return tuple(dict.fromkeys(item for group in groups for item in group))
