"""The table rows or subjects behind a relation's values, and how a union combines them."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from itertools import combinations, product, zip_longest
from math import prod

from consentry.ir.expressions import (
    Expression,
    create_column,
    create_generated,
    create_integer,
    create_list_clause,
    create_null,
    get_column_indexes,
)
from consentry.ir.plan import TableSchema
from consentry.ir.relations import (
    Project,
    Relation,
    SetOperation,
)

SIZE_TYPE = "BIGINT"
SOURCE_COUNT_MAX = 32  # A chain of self-joins doubles the count at each level
WINDOW_INPUT_COUNT_MAX = 256  # So does a chain of window calls

_SUBQUERY_SIZE_COUNT_MAX = 128  # Each aggregate with a FILTER adds the sizes of every subquery
_PAIRING_COUNT_MAX = 16

ALWAYS_PRESENT = create_integer(1, "INTEGER")

Feeds = list[frozenset[int]]


@dataclass(frozen=True)
class Source:
    """The table rows, or subjects, behind some of a relation's values."""

    tables: frozenset[TableSchema]
    # Each identifies one of them. Values of different expressions may denote the same one.
    ids: tuple[Expression, ...] = ()
    size: Expression | None = None  # None until the rows are aggregated
    # If set, a group in which this is NULL for every row has no size, since it has no such rows.
    presence: Expression | None = None
    is_collection: bool = False  # A value holds cells of other rows, as from `list` or `nth_value`
    defines_rows: bool = True  # It is behind the rows themselves, and not only behind some columns
    # The subjects of a subquery that decide a row. A union merges this apart from other kinds.
    is_subquery_match: bool = False
    is_tested_value: bool = False  # It counts the values that a subquery tests, not its rows
    # It is behind the row of an aggregate without keys, or is a union of filter-only sources.
    is_scalar: bool = False
    is_subquery_value: bool = False  # It is behind the aggregate of a correlated subquery
    is_united: bool = False  # It is behind the rows of a union
    # NULL in a row that lacks this source, as after an outer join or a union. Unlike `presence`, it
    # is not NULL for a row that exists but does not count.
    row_marker: Expression | None = None
    is_window_input: bool = False  # The rows that supply the value of a window call
    frame_size: Expression | None = None  # The count of those rows, for an aggregate over a frame
    counts_own_row: bool = False  # A window input that is the current row if that supplies a value
    tested_id: Expression | None = None  # The subject whose group a join looks up, found or not

    @property
    def is_table_row(self) -> bool:
        return bool(self.tables) and self.size is None and not self.is_collection

    @property
    def is_filter_only(self) -> bool:
        """Whether its subjects only select rows, and so do not bound the number of those."""
        is_subquery = self.is_subquery_match or self.is_tested_value or self.is_scalar
        return is_subquery and self.has_subject

    @property
    def is_from_subquery(self) -> bool:
        return self.is_filter_only or (self.is_subquery_value and self.has_subject)

    def map_expressions(self, function: Callable[[Expression], Expression]) -> "Source":
        return replace(
            self,
            ids=tuple(map(function, self.ids)),
            size=self.size and function(self.size),
            presence=self.presence and function(self.presence),
            row_marker=self.row_marker and function(self.row_marker),
            frame_size=self.frame_size and function(self.frame_size),
            tested_id=self.tested_id and function(self.tested_id),
        )

    @property
    def has_subject(self) -> bool:
        return any(table.subject for table in self.tables)


@dataclass(frozen=True)
class Measured:
    relation: Relation  # The original columns, then hidden ones
    sources: list[Source]
    feeds: Feeds  # Per original column: the indexes of the sources behind it
    # A row can stand for one table row, and show its values by the constants or aggregates that it
    # matches. Only a grouping gives such rows a size.
    has_single_rows: bool = False

    @property
    def visible_columns(self) -> tuple[Expression, ...]:
        return self.relation.columns[: len(self.feeds)]

    @property
    def has_table_rows(self) -> bool:
        return any(source.is_table_row for source in self.sources)

    @property
    def has_too_many_sources(self) -> bool:
        others = [source for source in self.sources if not source.is_window_input]
        subquery_count = sum(s.is_filter_only and s.size is not None for s in others)
        return (
            len(self.sources) - len(others) > WINDOW_INPUT_COUNT_MAX
            or subquery_count > _SUBQUERY_SIZE_COUNT_MAX
            or len(others) - subquery_count > SOURCE_COUNT_MAX
        )

    def find_sources(self, *expressions: Expression) -> frozenset[int]:
        return frozenset().union(*(self.feeds[i] for i in get_column_indexes(*expressions)))


_Pairing = tuple[
    Source | None, ...
]  # Per branch of a union: the source that is counted with the others


def measure_union(relation: SetOperation, branches: list[Measured]) -> Measured:
    """Merge the sources behind each column, and those behind the rows themselves."""
    outputs = [list(branch.visible_columns) for branch in branches]

    def append(values: Sequence[Expression | None]) -> Expression:
        type_name = next(value.type for value in values if value)
        for branch_outputs, value in zip(outputs, values, strict=True):
            branch_outputs.append(value or create_null(type_name))
        return create_column(len(outputs[0]) - 1, type_name)

    def merge_markers(parts: _Pairing, name: str, is_needed: bool = False) -> Expression | None:
        if not is_needed and not any(part and getattr(part, name) for part in parts):
            return None
        return append([(getattr(part, name) or ALWAYS_PRESENT) if part else None for part in parts])

    def is_paired(source: Source) -> bool:
        is_correlation_key = source.is_subquery_value and not source.tables
        return not (source.is_subquery_match or is_correlation_key)

    row_pairings = _list_pairings([list(filter(is_paired, b.sources)) for b in branches])
    positions = {parts: position for position, parts in enumerate(dict.fromkeys(row_pairings))}
    feeds = []
    for index in range(len(relation.types)):
        pairings = _list_pairings(
            [[b.sources[i] for i in sorted(b.feeds[index])] for b in branches]
        )
        feeds.append(frozenset(positions.setdefault(parts, len(positions)) for parts in pairings))
    sources = []
    for parts in positions:
        present = [part for part in parts if part]
        size = None
        if any(part.size for part in present):
            size = append(
                [(part.size or create_integer(1, SIZE_TYPE)) if part else None for part in parts]
            )
        # A column that is a constant in one branch needs no size in a group of that branch's rows.
        presence = merge_markers(parts, "presence", None in parts and parts not in row_pairings)
        tables = frozenset(table for part in present for table in part.tables)
        ids = tuple(map(append, _merge_ids(parts)))
        is_collection = any(part.is_collection for part in present)
        defines_rows = parts in row_pairings and all(part.defines_rows for part in present)
        source = Source(tables, ids, size, presence, is_collection, defines_rows)
        subjects = [part for part in present if part.has_subject]
        frame_sizes = [part.frame_size if part else None for part in parts]
        sources.append(
            replace(
                source,
                is_tested_value={part.is_tested_value for part in subjects} == {True},
                is_scalar={part.is_from_subquery for part in subjects} == {True},
                is_united=defines_rows,
                row_marker=merge_markers(parts, "row_marker"),
                is_window_input=any(part.is_window_input for part in present),
                frame_size=append(frame_sizes) if any(frame_sizes) else None,
            )
        )
    matches = ([s for s in branch.sources if s.is_subquery_match] for branch in branches)
    for parts in zip_longest(*matches):
        tables = frozenset(table for part in parts if part for table in part.tables)
        counted = tuple(
            part or _count_own_rows(branch, tables)
            for part, branch in zip(parts, branches, strict=True)
        )
        ids = tuple(map(append, _merge_ids(counted)))
        size = append([part.size for part in counted])
        presence = merge_markers(counted, "presence")
        sources.append(Source(tables, ids, size, presence, is_subquery_match=True, is_united=True))
    children = (
        Project((b.relation,), tuple(items)) for b, items in zip(branches, outputs, strict=True)
    )
    has_single_rows = any(source.size is None for b in branches for source in b.sources)
    return Measured(replace(relation, inputs=tuple(children)), sources, feeds, has_single_rows)


def _count_own_rows(branch: Measured, tables: frozenset[TableSchema]) -> Source:
    """Return what a branch without a subquery on `tables` adds to the subjects of another's."""
    sources = [source for source in branch.sources if source.tables and source.defines_rows]
    sources = [source for source in sources if not source.is_filter_only] or sources
    ids = tuple(  # The prefix keeps a row id apart from a subject with the same text
        create_generated("VARCHAR", "{}::VARCHAR" if source.has_subject else "('#' || {})", item)
        for source in sources
        for item in source.ids
    )
    sizes = [create_integer(0, SIZE_TYPE), *(source.size for source in sources if source.size)]
    size = create_generated(SIZE_TYPE, "greatest({})", create_list_clause("", sizes))
    markers = [source.presence for source in sources if source.presence]
    presence = None
    if markers and len(markers) == len(sources):
        presence = create_generated(
            markers[0].type, "coalesce({})", create_list_clause("", markers)
        )
    return Source(tables, ids or (create_null("VARCHAR"),), size, presence)


def _list_pairings(branches: Sequence[Sequence[Source]]) -> list[_Pairing]:
    """Pair the sources that read tables of the same name, and then the others.

    If a branch has several candidates, as in a self-join, each pairing has to be large enough.
    """

    def get_names(source: Source) -> frozenset[tuple[str, bool]]:
        return frozenset((table.table, source.is_from_subquery) for table in source.tables)

    names = [set(map(get_names, sources)) for sources in branches if sources]
    candidates: dict[frozenset[tuple[str, bool]] | None, list[list[Source | None]]] = {}
    for position, sources in enumerate(branches):
        for source in sources:
            key = get_names(source) if all(get_names(source) in item for item in names) else None
            candidates.setdefault(key, [[] for _ in branches])[position].append(source)
    pairings: list[_Pairing] = []
    for choices in candidates.values():
        if all(source and source.is_from_subquery for items in choices for source in items):
            for items, sources in zip(choices, branches, strict=True):
                if not items:  # A branch without a subquery counts its own rows instead
                    items.extend(sources)
        reads = [[s for s in items if not (s and s.counts_own_row)] or [None] for items in choices]
        if prod(len(items) or 1 for items in choices) <= _PAIRING_COUNT_MAX:
            pairings += product(*(items or [None] for items in choices))
        elif all(sum(not (s and s.is_window_input) for s in items) <= 1 for items in choices):
            pairings += _pair_by_index(choices)  # Each branch has one read
        elif prod(map(len, reads)) <= _PAIRING_COUNT_MAX:
            pairings += (*filter(any, product(*reads)), *_pair_by_index(choices))
        else:  # Without ids, the rows of the branches do not add up
            pairings += zip_longest(
                *([s and replace(s, ids=()) for s in items] for items in choices)
            )
    return pairings


def _pair_by_index(choices: Sequence[Sequence[Source | None]]) -> list[_Pairing]:
    """Count the nth sources of the branches together. A shorter branch repeats its last."""
    return [
        tuple(items[min(index, len(items) - 1)] if items else None for items in choices)
        for index in range(max(map(len, choices)))
    ]


def _merge_ids(parts: _Pairing) -> list[list[Expression | None]]:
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
