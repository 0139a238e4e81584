"""The table rows or subjects behind a relation's values, and how a union combines them."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import combinations

from consentry.model.plan import TableSchema
from consentry.planner.expressions import (
    Expression,
    create_column,
    create_generated,
    create_integer,
    create_null,
    get_column_indexes,
)
from consentry.planner.relations import (
    Project,
    Relation,
    SetOperation,
)

SIZE_TYPE = "BIGINT"
SOURCE_COUNT_MAX = 32  # A chain of self-joins doubles the count at each level

Feeds = list[frozenset[int]]


@dataclass(frozen=True)
class Source:
    """The table rows, or subjects, behind some of a relation's values."""

    tables: frozenset[TableSchema]
    # Each identifies one of them. Values of different expressions may denote the same one.
    ids: tuple[Expression, ...] = ()
    size: Expression | None = None  # None until the rows are aggregated

    @property
    def has_subject(self) -> bool:
        return any(table.subject for table in self.tables)


@dataclass(frozen=True)
class Measured:
    relation: Relation  # The original columns, then hidden ones
    sources: list[Source]
    feeds: Feeds  # Per original column: the indexes of the sources behind it

    @property
    def visible_columns(self) -> tuple[Expression, ...]:
        return self.relation.columns[: len(self.feeds)]

    def find_sources(self, *expressions: Expression) -> frozenset[int]:
        return frozenset().union(*(self.feeds[i] for i in get_column_indexes(*expressions)))


def measure_union(relation: SetOperation, branches: list[Measured]) -> Measured:
    """Merge the branches' sources by position."""
    outputs = [list(branch.visible_columns) for branch in branches]

    def append(values: Sequence[Expression | None]) -> Expression:
        type_name = next(value.type for value in values if value)
        for branch_outputs, value in zip(outputs, values, strict=True):
            branch_outputs.append(value or create_null(type_name))
        return create_column(len(outputs[0]) - 1, type_name)

    sources = []
    for position in range(max(len(branch.sources) for branch in branches)):
        parts = [b.sources[position] if position < len(b.sources) else None for b in branches]
        size = None
        if any(part and part.size for part in parts):
            size = append(
                [(part.size or create_integer(1, SIZE_TYPE)) if part else None for part in parts]
            )
        tables = frozenset(table for part in parts if part for table in part.tables)
        sources.append(Source(tables, tuple(map(append, _merge_ids(parts))), size))
    children = (
        Project((b.relation,), tuple(items)) for b, items in zip(branches, outputs, strict=True)
    )
    feeds = [frozenset().union(*items) for items in zip(*(b.feeds for b in branches), strict=True)]
    return Measured(replace(relation, inputs=tuple(children)), sources, feeds)


def _merge_ids(parts: list[Source | None]) -> list[list[Expression | None]]:
    """Return the id columns of a union, each as its value in every branch."""
    present = [part for part in parts if part]
    if all(len(part.ids) == 1 for part in present):
        ids = [part.ids[0] if part else None for part in parts]
        has_subjects = [table.subject is not None for part in present for table in part.tables]
        if all(has_subjects) and len({part.ids[0].type for part in present}) == 1:
            return [ids]
        if not any(has_subjects) and not any(
            _may_overlap(*pair) for pair in combinations(present, 2)
        ):
            template = f"({{}} * {len(parts)} + %d)"
            return [
                [
                    item and create_generated(item.type, template % i, item)
                    for i, item in enumerate(ids)
                ]
            ]
    # Two reads of one table number its rows differently, so their ids are counted separately.
    return [
        [item if other == index else None for other in range(len(parts))]
        for index, part in enumerate(parts)
        if part
        for item in part.ids
    ][:SOURCE_COUNT_MAX]


def _may_overlap(first: Source, second: Source) -> bool:
    return any(
        a.table == b.table and (a.owner == b.owner or None in (a.owner, b.owner))
        for a in first.tables
        for b in second.tables
    )
