"""Appends hidden columns to each relation that measure the groups behind its values.

A size counts distinct subjects or distinct table rows, never joined rows, so a join or a union
that repeats a row does not enlarge a group. docs/sql.md states the rules.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace

from consentry.planner.expressions import (
    CallClause,
    Expression,
    combine_predicates,
    create_column,
    create_generated,
    create_list_clause,
    get_column_indexes,
    renumber_columns,
    shift_columns,
)
from consentry.planner.group_sources import (
    SIZE_TYPE,
    SOURCE_COUNT_MAX,
    Feeds,
    Measured,
    Source,
    measure_union,
)
from consentry.planner.lineage import SUMMARIZING_AGGREGATES, is_correlation_key
from consentry.planner.relations import (
    Aggregate,
    DistinctOn,
    Domain,
    Extend,
    Filter,
    Join,
    Limit,
    Project,
    Relation,
    Saved,
    Scan,
    SetOperation,
    Sort,
    Unnest,
    Window,
    WorkingTable,
    list_relations,
)

DISTINCT_COUNT_TEMPLATE = "count(DISTINCT {})"
REPRESENTATIVE_TEMPLATE = "min({})"

# Aggregates that return one input value or one figure, with their greatest number of arguments.
# With more, as in `min(x, 3)`, they return several values, as any unlisted aggregate may.
_SINGLE_VALUE_ARITIES = {
    **dict.fromkeys(
        """any_value arbitrary bit_and bit_or bit_xor bool_and bool_or decimal_average first last
        mad max median min mode""".split(),  # noqa: SIM905
        1,
    ),
    **dict.fromkeys(
        """arg_max arg_max_null arg_max_nulls_last arg_min arg_min_null arg_min_nulls_last argmax
        argmin max_by min_by""".split(),  # noqa: SIM905
        2,
    ),
    **dict.fromkeys(("approx_quantile", "quantile", "quantile_cont", "quantile_disc"), 2),
    "reservoir_quantile": 3,
}


@dataclass(frozen=True)
class SizeRules:
    """Which rows count. The defaults are those of a condition that no owner's policy sets."""

    # Maps a scan's row id or subject to the value that is counted, or to NULL.
    get_identifier: Callable[[Scan, Expression], Expression] = lambda scan, identifier: identifier
    counts_per_call: bool = False  # Only the rows that an aggregate call does not skip
    ignores_empty: bool = False  # A source without a counted row has no size


_DEFAULT_RULES = SizeRules()


def restrict_value(value: Expression, condition: Expression) -> Expression:
    return create_generated(value.type, "CASE WHEN {} THEN {} END", condition, value)


def measure_groups(
    root: Relation, *, shares_ties: bool, rules: SizeRules = _DEFAULT_RULES
) -> tuple[Relation, Expression | None]:
    """Return `root` with hidden columns, and the size of the smallest group behind each row.

    The size is None if some output column is not provably derived from aggregates alone.
    `shares_ties` is for a size query that runs apart from the result query, and so may break ties
    differently: it gives rows that tie under LIMIT or DISTINCT ON the smallest of their sizes.
    """
    relations = list_relations([root])
    truncated = {_find_ordering(item) for item in relations if isinstance(item, Limit)}
    results: dict[Relation, Measured] = {}
    for relation in relations:
        inputs = [results[child] for child in relation.inputs]
        if shares_ties and (relation in truncated or isinstance(relation, DistinctOn)):
            inputs = [_share_sizes(inputs[0], _get_tie_keys(relation))]
        result = _measure_relation(relation, inputs, rules)
        if result is None or len(result.sources) > SOURCE_COUNT_MAX:
            result = _skip_relation(relation, inputs)
        results[relation] = result
    result = results[root]
    sizes = [result.sources[i].size for i in sorted(result.find_sources(*result.visible_columns))]
    known_sizes = [size for size in sizes if size is not None]
    is_provable = sizes and len(known_sizes) == len(sizes)
    return result.relation, _combine_sizes("least", known_sizes) if is_provable else None


def create_size_query(relation: Relation, size: Expression) -> Relation:
    # A row can have no size, if its values come from the unmatched side of an outer join.
    return Aggregate((relation,), (), (create_generated(SIZE_TYPE, "min({})", size),))


def append_size(relation: Relation, column_count: int, size: Expression) -> Relation:
    """Return the first `column_count` columns of `relation`, followed by `size`."""
    return Project((relation,), (*relation.columns[:column_count], size))


def _find_ordering(limit: Limit) -> Relation:
    """Return the sort that decides which rows pass `limit`, or else `limit` itself."""
    child = limit.inputs[0]
    while isinstance(child, Project | Filter | Saved | Limit):
        child = child.inputs[0]
    return child if isinstance(child, Sort) else limit


def _get_tie_keys(relation: Relation) -> Sequence[Expression]:
    if isinstance(relation, Sort):
        return [key.children[0] for key in relation.keys]
    return relation.keys if isinstance(relation, DistinctOn) else ()


def _measure_relation(
    relation: Relation, inputs: list[Measured], rules: SizeRules
) -> Measured | None:
    match relation, inputs:
        case Scan(table=table), []:
            index = relation.names.index(table.subject) if table.subject else relation.row_id_index
            source = Source(
                frozenset([table]), (rules.get_identifier(relation, relation.columns[index]),)
            )
            return Measured(relation, [source], [frozenset([0])] * len(relation.types))
        case Domain(), _:
            return None
        case Project(expressions=expressions), [child]:
            feeds = [child.find_sources(expression) for expression in expressions]
            return _project(child.relation, expressions, child.sources, feeds)
        case Filter() | Saved() | Sort() | Limit() | DistinctOn(), [child]:
            return replace(child, relation=replace(relation, inputs=(child.relation,)))
        case Extend(), [child]:
            return _measure_extension(relation, child)
        case Join(), [left, right]:
            return _measure_join(relation, left, right)
        case Aggregate(), [child]:
            return _measure_aggregate(relation, child, rules)
        case SetOperation(keyword="UNION ALL"), _:
            return measure_union(relation, inputs)
    return None


def _skip_relation(relation: Relation, inputs: list[Measured]) -> Measured:
    """Treat every value of `relation` as the value of one unidentified row."""
    tables = frozenset(table for item in inputs for s in item.sources for table in s.tables)
    if isinstance(relation, Domain):  # Its input is shared with a join, which counts those rows
        return Measured(
            replace(relation, inputs=(inputs[0].relation,)),
            [Source(frozenset())],
            [frozenset([0])] * len(relation.types),
        )
    sources = [Source(tables)] if tables or isinstance(relation, WorkingTable) else []
    children = tuple(Project((item.relation,), item.visible_columns) for item in inputs)
    feeds = [frozenset(range(len(sources)))] * len(relation.types)
    return Measured(replace(relation, inputs=children), sources, feeds)


def _project(
    relation: Relation, visible: Sequence[Expression], sources: list[Source], feeds: Feeds
) -> Measured:
    """Output `visible`, then the expressions of `sources`."""
    outputs = list(visible)

    def append(expression: Expression) -> Expression:
        outputs.append(expression)
        return create_column(len(outputs) - 1, expression.type)

    sources = [
        Source(s.tables, tuple(map(append, s.ids)), s.size and append(s.size)) for s in sources
    ]
    return Measured(Project((relation,), tuple(outputs)), sources, feeds)


def _combine_sizes(function: str, sizes: Sequence[Expression]) -> Expression:
    if len(sizes) == 1:
        return sizes[0]
    return create_generated(SIZE_TYPE, f"{function}({{}})", create_list_clause("", sizes))


def _find_partition_minimum(size: Expression, keys: Sequence[Expression]) -> Expression:
    partition = create_list_clause("PARTITION BY " if keys else "", keys)
    return create_generated(SIZE_TYPE, "min({}) OVER ({})", size, partition)


class _Outputs:
    """Collects the expressions that a relation appends after `offset` other columns."""

    def __init__(self, offset: int, expressions: Iterable[Expression] = ()) -> None:
        self.offset = offset
        self.expressions = list(expressions)

    def append(self, expression: Expression) -> Expression:
        if expression not in self.expressions:
            self.expressions.append(expression)
        return create_column(self.offset + self.expressions.index(expression), expression.type)


def _share_sizes(child: Measured, keys: Sequence[Expression]) -> Measured:
    """Give all rows with equal `keys` the smallest of their sizes."""
    outputs = _Outputs(len(child.relation.types))
    sources = [
        replace(source, size=outputs.append(_find_partition_minimum(source.size, keys)))
        if source.size
        else source
        for source in child.sources
    ]
    if not outputs.expressions:
        return child
    return Measured(Window((child.relation,), tuple(outputs.expressions)), sources, child.feeds)


def _measure_extension(relation: Extend, child: Measured) -> Measured:
    outputs = _Outputs(len(child.relation.types), relation.expressions)
    sources, feeds = list(child.sources), list(child.feeds)
    for call in relation.expressions:
        indexes = set(child.find_sources(call))
        if not isinstance(relation, Unnest):  # A window call can return another row's aggregate
            partition = call.children[CallClause.PARTITION].children
            for index in sorted(child.find_sources(call.children[CallClause.ARGUMENTS])):
                if size := sources[index].size:
                    indexes.add(len(sources))
                    minimum = outputs.append(_find_partition_minimum(size, partition))
                    sources.append(replace(sources[index], size=minimum))
        feeds.append(frozenset(indexes))
    extended = replace(relation, inputs=(child.relation,), expressions=tuple(outputs.expressions))
    added = extended.columns[outputs.offset :][: len(relation.expressions)]
    return _project(extended, child.visible_columns + added, sources, feeds)


def _measure_join(join: Join, left: Measured, right: Measured) -> Measured:
    width, offset = len(left.feeds), len(left.relation.types)
    conditions = tuple(
        renumber_columns(item, lambda index: index if index < width else index - width + offset)
        for item in join.conditions
    )
    joined = replace(join, inputs=(left.relation, right.relation), conditions=conditions)
    visible = left.visible_columns + joined.columns[offset:][: len(join.types) - width]
    if not join.outputs_right:
        mark_feeds: Feeds = []
        if join.kind == "MARK":
            indexes = (i for i in get_column_indexes(*join.conditions) if i < width)
            mark_feeds = [frozenset().union(*(left.feeds[i] for i in indexes))]
        return _project(joined, visible, left.sources, left.feeds + mark_feeds)
    sources = [
        Source(
            s.tables,
            tuple(shift_columns(i, offset) for i in s.ids),
            s.size and shift_columns(s.size, offset),
        )
        for s in right.sources
    ]
    feeds = [frozenset(index + len(left.sources) for index in item) for item in right.feeds]
    return _project(joined, visible, left.sources + sources, left.feeds + feeds)


def _measure_aggregate(relation: Aggregate, child: Measured, rules: SizeRules) -> Measured:
    outputs = _Outputs(len(relation.keys), relation.aggregates)
    sources = [_aggregate_source(source, outputs, rules) for source in child.sources]

    def add_source(source: Source) -> frozenset[int]:
        if source not in sources:
            sources.append(source)
        return frozenset([sources.index(source)])

    group_sources = _find_group_sources(relation, child)
    if len(group_sources) > 1 and not any(sources[i].has_subject for i in group_sources):
        tables = frozenset(table for i in group_sources for table in sources[i].tables)
        sizes = [size for i in sorted(group_sources) if (size := sources[i].size)]
        ids = tuple(item for i in sorted(group_sources) for item in sources[i].ids)
        group_sources = add_source(Source(tables, ids, _combine_sizes("greatest", sizes)))
    feeds = [
        add_source(Source(frozenset()))
        if is_correlation_key(relation.inputs[0], key)
        else group_sources
        for key in relation.keys
    ]
    for call in relation.aggregates:
        indexes = child.find_sources(*call.children[:1])
        if call.name not in SUMMARIZING_AGGREGATES:
            for index in sorted(indexes):
                source = child.sources[index]
                if source.size:  # Returns a value of one inner group, which may be the smallest
                    size = outputs.append(create_generated(SIZE_TYPE, "min({})", source.size))
                    indexes |= add_source(replace(sources[index], size=size))
                elif _collects_values(call):
                    indexes |= add_source(Source(source.tables))
        if rules.counts_per_call and (condition := _find_call_condition(call)):
            counted = child.find_sources(*call.children) or range(len(child.sources))
            for source in (child.sources[index] for index in sorted(counted)):
                ids = tuple(restrict_value(item, condition) for item in source.ids)
                passing = Source(
                    source.tables, ids, source.size and restrict_value(source.size, condition)
                )
                indexes |= add_source(_aggregate_source(passing, outputs, rules))
        feeds.append(indexes | group_sources)
    grouped = replace(relation, inputs=(child.relation,), aggregates=tuple(outputs.expressions))
    return _drop_unused_sources(
        grouped, grouped.columns[: len(relation.types)], sources, feeds, group_sources
    )


def _drop_unused_sources(
    relation: Relation,
    visible: Sequence[Expression],
    sources: list[Source],
    feeds: Feeds,
    kept: frozenset[int],
) -> Measured:
    indexes = sorted(kept.union(*feeds))
    feeds = [frozenset(map(indexes.index, item)) for item in feeds]
    return _project(relation, visible, [sources[index] for index in indexes], feeds)


def _find_call_condition(call: Expression) -> Expression | None:
    """Return the condition of the rows that `call` does not skip, unless that is every row."""
    if call.kind != "aggregate":
        return None
    terms = list(call.children[CallClause.FILTER].children)
    if call.name != "count":
        arguments = filter(get_column_indexes, call.children[CallClause.ARGUMENTS].children)
        terms += [Expression("operator", "BOOLEAN", "IS NOT NULL", (item,)) for item in arguments]
    return combine_predicates("AND", terms) if terms else None


def _aggregate_source(source: Source, outputs: _Outputs, rules: SizeRules) -> Source:
    """Return a lower bound on the distinct rows of `source` in a group, and one of their ids."""
    bounds = [create_generated(SIZE_TYPE, DISTINCT_COUNT_TEMPLATE, item) for item in source.ids]
    if source.size:
        bounds.append(create_generated(SIZE_TYPE, "max({})", source.size))
    bounds = bounds or [create_generated(SIZE_TYPE, "least(count(*), 1)")]
    ids = (create_generated(item.type, REPRESENTATIVE_TEMPLATE, item) for item in source.ids)
    size = _combine_sizes("greatest", list(map(outputs.append, bounds)))
    if rules.ignores_empty:
        size = create_generated(SIZE_TYPE, "nullif({}, 0)", size)
    return Source(source.tables, tuple(map(outputs.append, ids)), size)


def _find_group_sources(relation: Aggregate, child: Measured) -> frozenset[int]:
    """Return the sources that measure the keys and `count(*)`: those with a subject, if any."""
    key_sources = child.find_sources(*relation.keys)
    read_sources = key_sources | child.find_sources(*relation.aggregates)
    if subjects := frozenset(
        index
        for index, source in enumerate(child.sources)
        if source.has_subject and (source.size is None or index in read_sources)
    ):
        return subjects
    # A second read of the table that supplies a key must not enlarge the group.
    key_tables = {table.table for index in key_sources for table in child.sources[index].tables}
    return key_sources | {
        index
        for index, source in enumerate(child.sources)
        if not source.has_subject and key_tables.isdisjoint(t.table for t in source.tables)
    } or frozenset(range(len(child.sources)))


def _collects_values(call: Expression) -> bool:
    """Return whether an aggregate's value can hold the values of many rows, like `list`."""
    arguments = call.children[CallClause.ARGUMENTS].children
    if call.kind != "aggregate" or len(arguments) > _SINGLE_VALUE_ARITIES.get(call.name, 0):
        return True
    # A list of quantiles is one argument, so only the result's type shows it.
    return call.type.endswith("]") and call.type != arguments[0].type
