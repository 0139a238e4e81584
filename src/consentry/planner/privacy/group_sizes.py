"""Appends hidden columns to each relation that measure the groups behind its values.

A size counts distinct subjects or distinct table rows, never joined rows, so a join or a union
that repeats a row does not enlarge a group. docs/sql.md states the rules.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial, reduce

from msgspec import structs

from consentry.ir.expressions import (
    NOT_DISTINCT,
    UNKNOWN_TYPE_PREFIX,
    CallClause,
    Expression,
    combine_predicates,
    create_column,
    create_generated,
    create_integer,
    create_list_clause,
    get_column_indexes,
    is_comparison,
    renumber_columns,
    shift_columns,
)
from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER, TableSchema
from consentry.ir.predicates import is_within, strip_casts
from consentry.ir.relations import (
    Aggregate,
    DistinctOn,
    Domain,
    Extend,
    Filter,
    Join,
    Limit,
    Project,
    Recursion,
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
from consentry.planner.analysis.column_origins import is_correlation_key, trace_origin
from consentry.planner.analysis.lineage import SUMMARIZING_AGGREGATES
from consentry.planner.privacy.group_sources import (
    ALWAYS_PRESENT,
    SIZE_TYPE,
    Feeds,
    Measured,
    Source,
    measure_union,
)
from consentry.planner.privacy.subquery_keys import list_keyed_operands, list_selective_scans

DISTINCT_COUNT_TEMPLATE = "count(DISTINCT {})"
REPRESENTATIVE_TEMPLATE = "min({})"

_SINGLE_SIZE = create_integer(1, SIZE_TYPE)
_UNBOUNDED_SIZE = create_integer(2**63 - 1, SIZE_TYPE)
_REQUIRED_SIZE = Expression("parameter", SIZE_TYPE, MIN_GROUP_SIZE_PARAMETER)
_SAMPLE_FACTORS = (4, 64, 1024)  # Subjects per sample, as multiples of the required size

# Calls that return the cell of the row with an extreme key. The first skip NULL cells.
_KEYED_CALLS = ("arg_max", "arg_min", "argmax", "argmin", "max_by", "min_by")
_NULL_KEYED_CALLS = ("arg_max_null", "arg_max_nulls_last", "arg_min_null", "arg_min_nulls_last")
# Calls that return one input value or one figure, with their greatest number of arguments.
# With more, as in `min(x, 3)`, they return several values, as any unlisted aggregate may.
_SINGLE_VALUE_ARITIES = {
    **dict.fromkeys(
        """any_value arbitrary bit_and bit_or bit_xor bool_and bool_or decimal_average first last
        mad max median min mode""".split(),  # noqa: SIM905
        1,
    ),
    **dict.fromkeys(_KEYED_CALLS + _NULL_KEYED_CALLS, 2),
    **dict.fromkeys(("approx_quantile", "quantile", "quantile_cont", "quantile_disc"), 2),
    "reservoir_quantile": 3,
    **dict.fromkeys(
        """cume_dist dense_rank fill first_value lag last_value lead nth_value ntile percent_rank
        rank rank_dense row_number""".split(),  # noqa: SIM905
        3,
    ),
}
_NULL_SKIPPING_CALLS = ("any_value", *_KEYED_CALLS)
# Window calls that return the cell of one row, which they select by its position or by a key.
_SELECTING_CALLS = (
    *("arbitrary", "first", "first_value", "lag", "last", "last_value", "lead", "nth_value"),
    *_NULL_SKIPPING_CALLS,
    *_NULL_KEYED_CALLS,
)
# Window calls that have the size of their frame, since the order of its rows selects no cell.
_FRAME_CALLS = SUMMARIZING_AGGREGATES.union(
    """approx_quantile bit_and bit_or bit_xor bool_and bool_or decimal_average mad max median min
    ntile quantile quantile_cont quantile_disc""".split()  # noqa: SIM905
)


@dataclass(frozen=True)
class SizeRules:
    """Which rows count. The defaults are those of a condition that no owner's policy sets."""

    # Returns the condition under which a row of a scan counts, or None if each does. A group
    # without such a row has no size.
    test_row: Callable[[Scan], Expression | None] = lambda scan: None
    counts_per_call: bool = False  # Only the rows that an aggregate call does not skip
    limited_tables: Collection[tuple[str | None, str]] = ()  # (owner, table) pairs

    def is_limited(self, source: Source) -> bool:
        keys = ((table.owner, table.table) for table in source.tables)
        return any(key in self.limited_tables for key in keys)

    def is_protected(self, source: Source) -> bool:
        """Return whether `source` is a row of a table with a subject or a limit."""
        return source.is_table_row and (source.has_subject or self.is_limited(source))


_DEFAULT_RULES = SizeRules()

_Results = Mapping[Relation, Measured]  # By original relation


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
        result = _measure_relation(relation, inputs, rules, results)
        if result is None or result.has_too_many_sources:
            result = _skip_relation(relation, inputs)
        if isinstance(relation, Join) and not relation.outputs_right:
            inputs = inputs[:1]
        if not isinstance(relation, Aggregate) and any(item.has_single_rows for item in inputs):
            result = replace(result, has_single_rows=True)
        results[relation] = result
    result = results[root]
    sizes = [result.sources[i].size for i in sorted(result.find_sources(*result.visible_columns))]
    if sizes:  # The constants that match a small group show it, even if none of its columns does
        sizes += (s.size for s in result.sources if s.size and s.has_subject and s.defines_rows)
    sizes = list(dict.fromkeys(sizes))
    known_sizes = [size for size in sizes if size is not None]
    is_provable = sizes and len(known_sizes) == len(sizes) and not result.has_single_rows
    return result.relation, _combine_sizes("least", known_sizes) if is_provable else None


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
        keys = (key.children[0] for key in relation.keys)  # With fewer keys, more rows tie
        return [key for key in keys if UNKNOWN_TYPE_PREFIX not in key.type]
    return relation.keys if isinstance(relation, DistinctOn) else ()


def _measure_relation(
    relation: Relation, inputs: list[Measured], rules: SizeRules, results: _Results
) -> Measured | None:
    match relation, inputs:
        case Scan(table=table), []:
            index = relation.names.index(table.subject) if table.subject else relation.row_id_index
            source = Source(frozenset([table]), (relation.columns[index],))
            if (is_counted := rules.test_row(relation)) is not None:
                source = replace(source, presence=ALWAYS_PRESENT)
                source = source.map_expressions(lambda item: restrict_value(item, is_counted))
            if rules.is_limited(source):
                source = replace(source, row_marker=ALWAYS_PRESENT)
            return Measured(relation, [source], [frozenset([0])] * len(relation.types))
        case Domain(), _:
            return None
        case Project(expressions=expressions), [child]:
            feeds = [child.find_sources(expression) for expression in expressions]
            return _project(child.relation, expressions, *_drop_unread_frames(child.sources, feeds))
        case Filter() | Saved() | Sort() | Limit() | DistinctOn(), [child]:
            child = _promote_compared_sources(child, _list_selectors(relation), rules)
            return replace(child, relation=replace(relation, inputs=(child.relation,)))
        case Extend(), [child]:
            return _measure_extension(relation, child, rules)
        case Join(), _:
            return _measure_join(relation, results, rules)
        case Aggregate(), [child]:
            return _measure_aggregate(relation, child, rules)
        case SetOperation(keyword="UNION ALL"), _:
            return measure_union(relation, inputs)
    return None


def _drop_unread_frames(sources: list[Source], feeds: Feeds) -> tuple[list[Source], Feeds]:
    """Remove each source with `counts_own_row` that is behind neither `feeds` nor the rows."""
    read = frozenset(i for i, source in enumerate(sources) if source.defines_rows).union(*feeds)
    indexes = [i for i, source in enumerate(sources) if i in read or not source.counts_own_row]
    return [sources[i] for i in indexes], [frozenset(map(indexes.index, item)) for item in feeds]


def _list_selectors(relation: Relation) -> Sequence[Expression]:
    """Return the expressions by which `relation`, or a LIMIT above it, selects rows."""
    if isinstance(relation, DistinctOn):
        return relation.keys + relation.sort_keys
    if isinstance(relation, Sort):
        return relation.keys
    return relation.predicates if isinstance(relation, Filter) else ()


def _promote_compared_sources(
    rows: Measured, selectors: Sequence[Expression], rules: SizeRules
) -> Measured:
    """Let each aggregate that `selectors` compare with other rows bound the selected rows.

    Those rows show its value, and a FILTER can make it narrower than its group.
    """
    sources = list(rows.sources)
    for selector in selectors if rules.counts_per_call else ():
        read = {index: rows.sources[index] for index in rows.find_sources(selector)}
        has_other_rows = len({(s.tables, s.size is None) for s in read.values()}) > 1 or not all(
            rows.feeds[index] for index in get_column_indexes(selector)
        )
        for index, source in read.items():
            if source.size and rules.is_limited(source) and (has_other_rows or source.is_scalar):
                sources[index] = replace(source, defines_rows=True)
    return replace(rows, sources=sources)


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

    sources = [source.map_expressions(append) for source in sources]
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


def _measure_extension(relation: Extend, child: Measured, rules: SizeRules) -> Measured | None:
    outputs = _Outputs(len(child.relation.types), relation.expressions)
    sources, feeds = list(child.sources), list(child.feeds)
    for column_index, call in enumerate(relation.expressions, outputs.offset):
        indexes = set(child.find_sources(call))
        if not isinstance(relation, Unnest):  # A window call can return another row's aggregate
            if call.kind != "window":
                return None
            if rules.counts_per_call and (condition := _find_window_condition(call)):
                restrict = partial(restrict_value, condition=condition)
                for index in [i for i in sorted(indexes) if sources[i].is_table_row]:
                    indexes ^= {index, len(sources)}
                    sources.append(sources[index].map_expressions(restrict))
                if call.children[CallClause.FILTER].children:  # It may test a subquery
                    sources += (
                        replace(source.map_expressions(restrict), is_window_input=True)
                        for source in child.sources
                        if source.is_filter_only
                        and not (source.is_scalar or source.is_window_input)
                    )
            partition = call.children[CallClause.PARTITION].children
            for index in sorted(child.find_sources(call.children[CallClause.ARGUMENTS])):
                if size := sources[index].size:
                    indexes.add(len(sources))
                    minimum = outputs.append(_find_partition_minimum(size, partition))
                    sources.append(replace(sources[index], size=minimum, defines_rows=False))
            if collection := _find_collection(call, child):
                indexes.add(len(sources))
                sources.append(collection)
            cell = create_column(column_index, call.type)
            for source in _list_selected_rows(call, cell, child, outputs, rules):
                if source not in sources:
                    sources.append(source)
                indexes.add(sources.index(source))
        feeds.append(frozenset(indexes))
    extended = replace(relation, inputs=(child.relation,), expressions=tuple(outputs.expressions))
    added = extended.columns[outputs.offset :][: len(relation.expressions)]
    result = _project(extended, child.visible_columns + added, sources, feeds)
    return replace(result, has_single_rows=result.has_table_rows)


def _list_selected_rows(
    call: Expression, cell: Expression, child: Measured, outputs: _Outputs, rules: SizeRules
) -> list[Source]:
    """Return the limited rows whose value the window `call` copies to its output column `cell`."""
    name, _, modifier = call.name.partition(" ")
    if name not in SUMMARIZING_AGGREGATES and _collects_values(call):
        return []
    if name in _FRAME_CALLS or not call.children[CallClause.ARGUMENTS].children:
        return _list_frame_rows(call, child, outputs, rules)
    if name not in _SELECTING_CALLS:
        return _list_proved_rows(call, cell, child, outputs, rules)
    value, *options = call.children[CallClause.ARGUMENTS].children
    condition = " FILTER ({})" if call.children[CallClause.FILTER].children else "{}"
    template = f"{name}({{}}{{}} {modifier}){condition} OVER ({{}}{{}}{{}})"

    def select_item(item: Expression) -> Expression:
        argument = item
        if modifier or name in _NULL_SKIPPING_CALLS:  # The modifier is IGNORE NULLS
            argument = restrict_value(item, create_generated("BOOLEAN", "{} IS NOT NULL", value))
        arguments = create_list_clause("", [argument, *options[:1]])
        selected = outputs.append(
            create_generated(item.type, template, arguments, *call.children[1:])
        )
        return create_generated(item.type, "coalesce({}, {})", selected, item)

    return [source.map_expressions(select_item) for source in _list_inputs(value, child, rules)]


def _list_proved_rows(
    call: Expression, cell: Expression, child: Measured, outputs: _Outputs, rules: SizeRules
) -> list[Source]:
    """Return the limited rows behind a `call` that may copy any value of its frame, like `mode`.

    A row counts only if `cell` is NULL or its own value, or if its partition has one subject.
    """
    arguments, partition = call.children[CallClause.ARGUMENTS], call.children[CallClause.PARTITION]
    template = "({} IS NULL OR {} IS NOT DISTINCT FROM {} OR {} = {})"

    def select_item(item: Expression) -> Expression:
        minimum, maximum = (
            outputs.append(create_generated(item.type, name + "({}) OVER ({})", item, partition))
            for name in ("min", "max")
        )
        operands = (cell, cell, arguments.children[0], minimum, maximum)
        return restrict_value(item, create_generated("BOOLEAN", template, *operands))

    return [
        replace(
            source.map_expressions(partial(_select_frame_item, call, outputs)),
            ids=tuple(map(select_item, source.ids)),
            counts_own_row=True,
        )
        for source in _list_inputs(arguments, child, rules)
    ]


def _list_frame_rows(
    call: Expression, child: Measured, outputs: _Outputs, rules: SizeRules
) -> list[Source]:
    """Return the limited rows in the frame of `call`, if it may lack or skip the current row."""
    frame = call.children[CallClause.FRAME]
    is_one_sided = any(frame.name.count(side) > 1 for side in ("PRECEDING", "FOLLOWING"))
    has_literal_offsets = all(strip_casts(item).kind == "constant" for item in frame.children)
    is_inclusive = has_literal_offsets and not is_one_sided and "EXCLUDE" not in frame.name
    condition = _find_call_condition(call)
    inputs = _list_inputs(call.children[CallClause.ARGUMENTS], child, rules)
    if is_inclusive and not condition:
        inputs = list(filter(_has_mixed_rows, inputs))
    # `_measure_extension` has already restricted the ungrouped rows to a window condition.
    if is_inclusive and _find_window_condition(call):
        inputs = [source for source in inputs if source.size or _has_mixed_rows(source)]

    def select_item(item: Expression, has_mixed_rows: bool) -> Expression:
        selected = _select_frame_item(call, outputs, item)
        if is_inclusive and has_mixed_rows:  # A row that does not count shows those that do
            own_item = restrict_value(item, condition) if condition else item
            return create_generated(item.type, "coalesce({}, {})", own_item, selected)
        if is_inclusive and condition:
            template = "CASE WHEN {} THEN {} ELSE {} END"
            return create_generated(item.type, template, condition, item, selected)
        return selected

    sources = []
    for source in inputs:
        sizes = [
            _aggregate_frame(call, outputs, DISTINCT_COUNT_TEMPLATE, SIZE_TYPE, item)
            for item in source.ids
        ]
        selected = source.map_expressions(
            partial(select_item, has_mixed_rows=_has_mixed_rows(source))
        )
        if is_inclusive and selected.frame_size:  # The argument is itself a window call's result
            sizes.append(selected.frame_size)
        size = _combine_sizes("greatest", sizes) if sizes else None
        sources.append(replace(selected, frame_size=size, counts_own_row=is_inclusive))
    return sources


def _has_mixed_rows(source: Source) -> bool:
    """Return whether `source` may unite rows that count with another owner's rows that do not."""
    owners = {table.owner for table in source.tables}
    return source.presence is not None and (None in owners or len(owners) > 1)


def _aggregate_frame(
    call: Expression, outputs: _Outputs, template: str, type_name: str, item: Expression
) -> Expression:
    """Aggregate `item` over the rows of the frame that `call` does not skip."""
    condition = _find_call_condition(call)
    argument = restrict_value(item, condition) if condition else item
    clauses = call.children[CallClause.PARTITION :]
    return outputs.append(
        create_generated(type_name, template + " OVER ({}{}{})", argument, *clauses)
    )


def _select_frame_item(call: Expression, outputs: _Outputs, item: Expression) -> Expression:
    """Return `item` of one row in the frame of `call`, or of the current row if it is empty."""
    selected = _aggregate_frame(call, outputs, REPRESENTATIVE_TEMPLATE, item.type, item)
    return create_generated(item.type, "coalesce({}, {})", selected, item)


def _list_inputs(value: Expression, child: Measured, rules: SizeRules) -> list[Source]:
    """Return the limited rows or groups behind `value`, an argument of a window call."""
    sources = (child.sources[index] for index in sorted(child.find_sources(value)))
    return [
        replace(source, is_collection=True, defines_rows=False, is_window_input=True)
        for source in sources
        if (source.size is None or rules.counts_per_call) and rules.is_limited(source)
    ]


def _measure_join(join: Join, results: _Results, rules: SizeRules) -> Measured:
    left, right = (results[child] for child in join.inputs)
    width, offset = len(left.feeds), len(left.relation.types)
    conditions = tuple(
        renumber_columns(item, lambda index: index if index < width else index - width + offset)
        for item in join.conditions
    )
    joined = replace(join, inputs=(left.relation, right.relation), conditions=conditions)
    visible = left.visible_columns + joined.columns[offset:][: len(join.types) - width]
    if not join.outputs_right:
        return _measure_semi_join(join, joined, visible, results, rules)
    is_subquery = join.kind == "SINGLE" or join.is_correlated
    sources = [
        replace(s, is_subquery_value=True) if is_subquery and not s.is_table_row else s
        for s in _shift_sources(right.sources, offset)
    ]
    if any(s.size for s in sources) and (tested_id := _find_tested_id(join, left, rules)):
        sources = [
            replace(s, tested_id=tested_id)
            if s.size and s.has_subject and rules.is_limited(s) and not s.is_collection
            else s
            for s in sources
        ]
    feeds = [frozenset(index + len(left.sources) for index in item) for item in right.feeds]
    sources = [  # A test on a collection selects the rows of the other input by single values
        replace(s, defines_rows=True) if s.is_collection and rules.is_limited(s) else s
        for s in left.sources + sources
    ]
    result = _project(joined, visible, sources, left.feeds + feeds)
    result = _promote_compared_sources(result, join.conditions, rules)
    # The rows of a lookup table may select or name groups, but they must not select constants.
    has_rows = right.has_table_rows or (left.has_table_rows and not is_subquery)
    is_protected = any(map(rules.is_protected, result.sources))
    return replace(result, has_single_rows=is_protected or (has_rows and not all(result.feeds)))


def _find_tested_id(join: Join, left: Measured, rules: SizeRules) -> Expression | None:
    """Return the only left value that a right subject can affect, if limited subjects supply it."""

    def list_scan_keys(scan: Scan) -> Sequence[Expression]:
        table = scan.table
        if not table.subject or (table.owner, table.table) not in rules.limited_tables:
            return ()
        return [scan.columns[scan.names.index(table.subject)]]

    for operand in list_keyed_operands(join, list_scan_keys, includes_aggregates=False) or ():
        if is_within(operand, range(len(left.feeds))):
            sources = [left.sources[index] for index in left.find_sources(operand)]
            if (
                len(sources) == 1
                and sources[0] in _list_limited_subjects(left, rules)
                and sources[0].ids
            ):
                is_counted = create_generated("BOOLEAN", "{} IS NOT NULL", sources[0].ids[0])
                return restrict_value(operand, is_counted)
    return None


def _count_tested_subjects(source: Source) -> Source:
    """Identify a row without a match in `source` by its tested value, as under NOT EXISTS."""
    if source.tested_id is None:
        return source
    ids = tuple(
        create_generated(
            item.type, f"coalesce({{}}, TRY_CAST({{}} AS {item.type}))", item, source.tested_id
        )
        for item in source.ids
    )
    return replace(source, ids=ids)


def _measure_semi_join(
    original: Join,
    join: Join,
    visible: Sequence[Expression],
    results: _Results,
    rules: SizeRules,
) -> Measured:
    """The right rows are not output, but the left values that match them show their values."""
    left, right = (results[child] for child in original.inputs)
    indexes = sorted(i for i in get_column_indexes(*join.conditions) if i < len(left.feeds))
    tested = [left.feeds[index] for index in indexes]
    mark_feeds = [frozenset[int]().union(*tested)] if join.kind == "MARK" else []
    has_single_rows = not left.has_table_rows and (
        (right.has_table_rows and not all(tested)) or any(map(rules.is_protected, right.sources))
    )
    tables = frozenset(table for source in right.sources for table in source.tables)
    sources = list(left.sources)
    relation: Relation = join
    if has_single_rows:
        sources.append(Source(tables))
    elif _list_limited_subjects(right, rules):
        relation, tested_sources = _measure_subquery(original, join, results, tables, rules)
        sources += tested_sources
    result = _project(relation, visible, sources, left.feeds + mark_feeds)
    return replace(result, has_single_rows=has_single_rows)


def _measure_subquery(
    original: Join, join: Join, results: _Results, tables: frozenset[TableSchema], rules: SizeRules
) -> tuple[Relation, list[Source]]:
    """Return `join` with hidden columns, and the sources that bound the subjects of its right."""
    outer_subjects, subjects = (_list_limited_subjects(results[c], rules) for c in original.inputs)
    subjects = [replace(s, defines_rows=True) if s.counts_own_row else s for s in subjects]
    has_ids = all(source.ids for source in subjects)  # EXCEPT and the like keep none

    def list_scan_keys(scan: Scan) -> Sequence[Expression]:
        table = scan.table
        if not table.subject or (table.owner, table.table) not in rules.limited_tables:
            return ()
        return scan.columns if has_ids else [scan.columns[scan.names.index(table.subject)]]

    scalars: list[Relation] = []
    if not (keyed := list_keyed_operands(original, list_scan_keys)):
        scalars = _list_scalar_aggregates(original.inputs[1])
        keyed = list_keyed_operands(original, list_scan_keys, scalars)
    if keyed is None:
        return _join_scalars(join, [results[item] for item in scalars], rules)

    def list_unmatched_ids(
        ambiguous_scans: Collection[Scan], key_names: Collection[str] = ()
    ) -> tuple[Expression, ...]:
        def list_unmatched_keys(scan: Scan) -> Sequence[Expression]:
            if scan.table.subject and scan in ambiguous_scans:
                names = (scan.table.subject, *key_names)
                return [scan.columns[i] for i, name in enumerate(scan.names) if name in names]
            return list_scan_keys(scan)

        return list_keyed_operands(original, list_unmatched_keys, scalars) or ()

    relation: Relation = join
    matches: list[Source] = []
    operands, keys = _split_equalities(join)
    if keys:
        relation, matches = _join_matches(join, join.inputs[1], join.conditions, keys, subjects)
    elif has_ids and join.kind != "ANTI" and (keyed or (join.kind == "SEMI" and _list_keys(join))):
        # One subject may have many keyed values.
        relation, matches = _join_residual_matches(join, subjects)
    is_unmatched = create_generated("BOOLEAN", "{} IS NULL", relation.columns[-1])
    outer_sources = _find_outer_sources(original, results[original.inputs[0]], keyed, rules)
    subject_ids = list_unmatched_ids(outer_sources)
    unmatched_ids = list_unmatched_ids([scan for scan, items in outer_sources.items() if not items])
    if unmatched_ids != subject_ids:
        tests = _list_presence_tests(outer_sources)
        matches = [_require_subjects(source, is_unmatched, tests) for source in matches]
        key_names = _list_origin_names(original.inputs[0], unmatched_ids)
        if not set(unmatched_ids).issubset(list_unmatched_ids(outer_sources, key_names)):
            relation, sizes = _join_key_sizes(relation, join, unmatched_ids, outer_sources)
            # Under another column name, a key of several subjects is a third party's, like a payee.
            tests += (create_generated("BOOLEAN", "coalesce({}, 0) <= 1", size) for size in sizes)
        unmatched_ids = tuple(
            item if item in subject_ids else reduce(restrict_value, tests, item)
            for item in unmatched_ids
        )
    compared_size = None
    # Few tested values suffice if the groups that they are compared with are large.
    if all(source.size for source in subjects):
        relation, compared_size = _join_compared_size(relation, join.inputs[1], subjects, matches)
        if not any(source.is_table_row for source in outer_subjects):
            compared_size = _coalesce_size(compared_size, _SINGLE_SIZE)
    sources = [
        _count_matches(s, unmatched_ids, is_unmatched, compared_size) for s in matches if s.ids
    ]
    if keyed:
        relation, scalar_sources = _join_scalars(relation, [results[s] for s in scalars], rules)
        sources += scalar_sources
    presence = compared_size
    if matches and has_ids and all(source.defines_rows for source in subjects):
        # As in an inner join, `sources` suffice for a group in which each row has a match.
        presence = restrict_value(presence or ALWAYS_PRESENT, is_unmatched)
    # Only the subjects behind its matches let a row count by an operand that is not keyed.
    tested = (operands or keyed) if matches and has_ids else unmatched_ids
    values = Source(tables, tested, compared_size, presence, is_tested_value=True)
    return relation, [*sources, values]


def _find_outer_sources(
    join: Join, left: Measured, keyed: Sequence[Expression], rules: SizeRules
) -> dict[Scan, list[Source]]:
    """Return the limited scans in which one subject may have many of the unmatched `keyed` values.

    Each maps to the sources of `left` that supply those values and have the same subject column.
    """
    sources = [left.sources[index] for index in sorted(left.find_sources(*keyed))]

    def has_same_subject(source: Source, inner: TableSchema) -> bool:
        return any(
            table.subject == inner.subject
            and (rules.is_limited(source) or table.owner == inner.owner)
            for table in source.tables
        )

    return {
        scan: [source for source in sources if source.ids and has_same_subject(source, scan.table)]
        for scan in list_selective_scans(join)
        if (scan.table.owner, scan.table.table) in rules.limited_tables
    }


def _list_presence_tests(outer_sources: Mapping[Scan, list[Source]]) -> list[Expression]:
    """Test that an outer row counts, since a requester can invent subjects for another's keys."""
    return [
        create_generated("BOOLEAN", "{} IS NOT NULL", source.presence)
        for scan, sources in outer_sources.items()
        for source in sources
        if source.presence
        and any(table.owner is None or table.owner != scan.table.owner for table in source.tables)
    ]


def _require_subjects(
    source: Source, is_unmatched: Expression, presence_tests: Iterable[Expression]
) -> Source:
    """Give `source` a size in each group with an unmatched row that fails a presence test."""
    presence, is_absent = source.presence, _test_absence(source, is_unmatched)
    for test in presence_tests:
        template = "CASE WHEN {} AND NOT ({}) THEN 1 ELSE {} END"
        presence = presence and create_generated(presence.type, template, is_absent, test, presence)
    return replace(source, presence=presence)


def _test_absence(source: Source, is_unmatched: Expression) -> Expression:
    """Return the condition that a row matches no row of the subquery's `source`."""
    marker = source.row_marker
    return create_generated("BOOLEAN", "{} IS NULL", marker) if marker else is_unmatched


def _list_origin_names(relation: Relation, expressions: Iterable[Expression]) -> list[str]:
    """Return the names of the table columns that `relation` forwards to `expressions`."""
    return [
        origin.names[origin_index]
        for index in get_column_indexes(*expressions)
        for origin, origin_index in trace_origin(relation, index)
        if isinstance(origin, Scan)
    ]


def _join_key_sizes(
    relation: Relation,
    join: Join,
    keys: tuple[Expression, ...],
    outer_sources: Mapping[Scan, list[Source]],
) -> tuple[Relation, list[Expression]]:
    """Append to `relation` the sizes of `outer_sources` per `keys` in the left input of `join`."""
    sources = list(dict.fromkeys(source for items in outer_sources.values() for source in items))
    equalities = [_test_identity(key, key) for key in keys]
    relation, groups = _join_matches(relation, join.inputs[0], equalities, keys, sources)
    return relation, [group.size for group in groups if group.size]


def _list_scalar_aggregates(root: Relation) -> list[Relation]:
    """Return the outermost aggregates under `root` that have one row in the whole query."""
    pending, scalars = [root], list[Relation]()
    for relation in pending:
        if isinstance(relation, Aggregate) and not (relation.keys or relation.grouping_sets):
            scalars.append(relation)
        elif not isinstance(relation, Domain | Recursion):
            pending += [child for child in relation.inputs if child not in pending]
    return scalars


def _join_scalars(
    relation: Relation, scalars: Iterable[Measured], rules: SizeRules
) -> tuple[Relation, list[Source]]:
    """Bound each row of `relation` by the subjects behind every call of `scalars`."""
    sources: list[Source] = []
    for scalar in scalars:
        if subjects := _list_limited_subjects(scalar, rules):
            sources += (
                replace(s, size=s.size or _SINGLE_SIZE, defines_rows=True, is_subquery_match=True)
                for s in _shift_sources(subjects, len(relation.types))
            )
            relation = Join((relation, scalar.relation), "INNER")
    return relation, sources


def _count_matches(
    source: Source,
    keyed: Sequence[Expression],
    is_unmatched: Expression,
    compared_size: Expression | None,
) -> Source:
    """Identify a row by a subject of `source` that it matches, or else by its `keyed` values."""
    ids = tuple(create_generated("VARCHAR", "CAST({} AS VARCHAR)", item) for item in source.ids)
    if keyed:
        is_absent = _test_absence(source, is_unmatched)
        template = "CASE WHEN {} THEN CAST(hash({}) AS VARCHAR) ELSE {} END"
        values = create_list_clause("", keyed)
        ids = tuple(create_generated("VARCHAR", template, is_absent, values, item) for item in ids)
    size = source.size
    if compared_size:
        default_size = _coalesce_size(compared_size, _UNBOUNDED_SIZE)
        size = _coalesce_size(size, restrict_value(default_size, is_unmatched))
    size = _coalesce_size(size, create_integer(0, SIZE_TYPE))
    return replace(source, ids=ids, size=size, row_marker=ALWAYS_PRESENT, is_subquery_match=True)


def _shift_sources(sources: Iterable[Source], offset: int) -> list[Source]:
    return [source.map_expressions(partial(shift_columns, offset=offset)) for source in sources]


def _split_equalities(join: Join) -> tuple[tuple[Expression, ...], tuple[Expression, ...]]:
    """Return the operands over each input of `join`, or none if a condition is no equality."""
    left, right = (len(child.types) for child in join.inputs)
    if not all(
        is_comparison(item, ("=", NOT_DISTINCT))
        and is_within(item.children[0], range(left))
        and is_within(item.children[1], range(left, left + right))
        for item in join.conditions
    ):
        return (), ()
    return (
        tuple(item.children[0] for item in join.conditions),
        tuple(shift_columns(item.children[1], -left) for item in join.conditions),
    )


def _join_matches(
    join: Relation,
    rows: Relation,
    equalities: Sequence[Expression],
    keys: tuple[Expression, ...],
    sources: list[Source],
) -> tuple[Relation, list[Source]]:
    """Append to each row of `join` the aggregated `sources` of its matches, then their count.

    A match is one of `rows` whose `keys` equal the left operands of `equalities`.
    """
    offset = len(join.types)
    outputs = _Outputs(offset + len(keys))
    matches = [_aggregate_source(source, outputs) for source in sources]
    match_count = create_generated(SIZE_TYPE, "count(*)")
    groups = Aggregate((rows,), keys, (*outputs.expressions, match_count))
    conditions = tuple(
        structs.replace(item, children=(item.children[0], create_column(offset + i, keys[i].type)))
        for i, item in enumerate(equalities)
    )
    return Join((join, groups), "LEFT", conditions), matches


def _join_residual_matches(join: Join, sources: list[Source]) -> tuple[Relation, list[Source]]:
    """Like `_join_matches` for any conditions, by the distinct left values that they read."""
    left, right = join.inputs
    width = len(left.types)
    indexes = sorted(i for i in get_column_indexes(*join.conditions) if i < width)
    candidates = join if join.kind == "SEMI" else left
    domain = Aggregate((candidates,), tuple(left.columns[i] for i in indexes), ())
    offset = len(indexes)
    conditions = tuple(
        renumber_columns(item, lambda i: indexes.index(i) if i < width else i - width + offset)
        for item in join.conditions
    )
    samples = _sample_subjects(join, sources)
    sources = _shift_sources(sources, offset)
    outputs = _Outputs(offset)
    sizes = [size for s in sources if (size := _aggregate_source(s, outputs).size)]
    tests = tuple(create_generated("BOOLEAN", "{} >= {}", size, _REQUIRED_SIZE) for size in sizes)
    identities = tuple(_test_identity(key, shift_columns(key, offset)) for key in domain.columns)
    # All pairs can be quadratic in number, so a value gets the first sample with enough subjects.
    unproved: Relation = domain
    branches = []
    for sample in samples:
        sampled_pairs = Join((unproved, sample), "INNER", conditions)
        groups = Aggregate((sampled_pairs,), domain.columns, tuple(outputs.expressions))
        proved = Project((Filter((groups,), tests),), domain.columns)
        branches.append(Join((proved, sample), "INNER", conditions))
        unproved = Join((unproved, proved), "ANTI", identities)
    pairs = SetOperation((*branches, Join((unproved, right), "INNER", conditions)), "UNION ALL")
    equalities = [_test_identity(key, key) for key in domain.keys]
    return _join_matches(join, pairs, equalities, domain.columns, sources)


def _test_identity(left: Expression, right: Expression) -> Expression:
    return Expression("function", "BOOLEAN", NOT_DISTINCT, (left, right))


def _list_keys(join: Join) -> list[Expression]:
    """Return the right operand of each equality among the conditions of `join`."""
    return [
        key
        for item in join.conditions
        for key in _split_equalities(replace(join, conditions=(item,)))[1]
    ]


def _sample_subjects(join: Join, sources: list[Source]) -> list[Relation]:
    """Return a sample of the right rows for each of `_SAMPLE_FACTORS`, taken per equal key."""
    right, keys = join.inputs[1], _list_keys(join)
    partition = create_list_clause("PARTITION BY " if keys else "", keys)
    ids = create_list_clause("", [item for source in sources for item in source.ids])
    rank = create_generated(SIZE_TYPE, "dense_rank() OVER ({} ORDER BY hash({}))", partition, ids)
    ranked = Window((right,), (rank,))
    tests = (
        create_generated("BOOLEAN", f"{{}} // {factor} <= {{}}", ranked.columns[-1], _REQUIRED_SIZE)
        for factor in _SAMPLE_FACTORS
    )
    return [Project((Filter((ranked,), (is_sampled,)),), right.columns) for is_sampled in tests]


def _join_compared_size(
    relation: Relation, subquery: Relation, sources: list[Source], matches: list[Source]
) -> tuple[Relation, Expression]:
    """Give each row the size of its `matches`, or else of the smallest group of `subquery`."""
    size = _combine_sizes("least", [source.size for source in sources if source.size])
    minimum = Aggregate((subquery,), (), (create_generated(SIZE_TYPE, "min({})", size),))
    joined = Join((relation, minimum), "INNER")
    sizes = [source.size for source in matches if source.size]
    matched_size = _combine_sizes("least", sizes) if sizes else None
    return joined, _coalesce_size(matched_size, joined.columns[-1])


def _coalesce_size(size: Expression | None, default: Expression) -> Expression:
    return _combine_sizes("coalesce", [size, default]) if size else default


def _list_limited_subjects(relation: Measured, rules: SizeRules) -> list[Source]:
    return [
        source for source in relation.sources if source.has_subject and rules.is_limited(source)
    ]


def _measure_aggregate(relation: Aggregate, child: Measured, rules: SizeRules) -> Measured:
    outputs = _Outputs(len(relation.keys), relation.aggregates)
    read_indexes = child.find_sources(*relation.keys, *relation.aggregates)
    inputs = [
        s if i in read_indexes else _count_tested_subjects(s) for i, s in enumerate(child.sources)
    ]
    child = replace(child, sources=inputs)
    sources = [_aggregate_source(source, outputs) for source in child.sources]

    def add_source(source: Source) -> frozenset[int]:
        if source not in sources:
            sources.append(source)
        return frozenset([sources.index(source)])

    group_sources = _find_group_sources(relation, child)
    without_subject = [i for i in sorted(group_sources) if not sources[i].has_subject]
    # The frame of a window call has rows of other groups, so it must not be the largest source.
    if merged := [i for i in without_subject if not sources[i].is_window_input]:
        group_sources = group_sources.difference(without_subject).union(merged)
    if len(merged) > 1:
        tables = frozenset(table for i in merged for table in sources[i].tables)
        sizes = [size for i in merged if (size := sources[i].size)]
        ids = tuple(item for i in merged for item in sources[i].ids)
        marks = [mark for i in merged if (mark := sources[i].presence)]
        presence = _combine_sizes("coalesce", marks) if len(marks) == len(merged) else None
        largest = Source(tables, ids, _combine_sizes("greatest", sizes), presence)
        group_sources = group_sources.difference(merged) | add_source(largest)
    key_sources = child.find_sources(*relation.keys)
    group_sources |= {index for index in key_sources if sources[index].is_collection}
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
            if collection := _find_collection(call, child):
                indexes |= add_source(collection)
        if rules.counts_per_call and (condition := _find_call_condition(call)):
            counted = child.find_sources(*call.children) or range(len(child.sources))
            # The call may skip the rows that another branch adds to a subquery's subjects, and its
            # FILTER may test that subquery.
            has_filter = bool(call.children[CallClause.FILTER].children)
            subqueries = (
                i
                for i, s in enumerate(child.sources)
                if s.is_filter_only and (s.is_united or (has_filter and not s.is_scalar))
            )
            for source in (child.sources[index] for index in sorted({*counted, *subqueries})):
                passing = source.map_expressions(partial(restrict_value, condition=condition))
                indexes |= add_source(_aggregate_source(passing, outputs))
        feeds.append(indexes | group_sources)
    if not relation.keys:
        sources = [replace(source, is_scalar=True) for source in sources]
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
    sources = [replace(sources[index], defines_rows=index in kept) for index in indexes]
    return _project(relation, visible, sources, feeds)


def _find_call_condition(call: Expression) -> Expression | None:
    """Return the condition of the rows that `call` does not skip, unless that is every row."""
    if call.kind not in ("aggregate", "window"):
        return None
    terms = list(call.children[CallClause.FILTER].children)
    if call.name != "count":
        arguments = filter(get_column_indexes, call.children[CallClause.ARGUMENTS].children)
        terms += [Expression("operator", "BOOLEAN", "IS NOT NULL", (item,)) for item in arguments]
    return combine_predicates("AND", terms) if terms else None


def _find_window_condition(call: Expression) -> Expression | None:
    """Like `_find_call_condition`, if a FILTER or an expression chooses the rows of `call`."""
    arguments = call.children[CallClause.ARGUMENTS].children
    is_computed = any(get_column_indexes(*strip_casts(item).children) for item in arguments)
    return (
        _find_call_condition(call)
        if is_computed or call.children[CallClause.FILTER].children
        else None
    )


def _aggregate_source(source: Source, outputs: _Outputs) -> Source:
    """Return a lower bound on the distinct rows of `source` in a group, and one of their ids."""
    bounds = [create_generated(SIZE_TYPE, DISTINCT_COUNT_TEMPLATE, item) for item in source.ids]
    inner_sizes = filter(None, (source.size, source.frame_size))
    bounds += (create_generated(SIZE_TYPE, "max({})", size) for size in inner_sizes)
    bounds = bounds or [create_generated(SIZE_TYPE, "least(count(*), 1)")]
    size = _combine_sizes("greatest", list(map(outputs.append, bounds)))

    def append_representative(item: Expression) -> Expression:
        return outputs.append(create_generated(item.type, REPRESENTATIVE_TEMPLATE, item))

    source = replace(source, size=None, frame_size=None, tested_id=None)
    source = source.map_expressions(append_representative)
    if source.presence is not None:
        size = restrict_value(size, create_generated("BOOLEAN", "{} IS NOT NULL", source.presence))
    return replace(source, size=size)


def _find_group_sources(relation: Aggregate, child: Measured) -> frozenset[int]:
    """Return the sources that measure the keys and `count(*)`: those with a subject, if any."""
    key_sources = child.find_sources(*relation.keys)
    read_sources = key_sources | child.find_sources(*relation.aggregates)
    subjects = frozenset(
        index
        for index, source in enumerate(child.sources)
        if source.has_subject
        and (source.is_table_row or source.defines_rows or index in read_sources)
    )
    if any(index in read_sources or not child.sources[index].is_filter_only for index in subjects):
        return subjects
    # A second read of the table that supplies a key must not enlarge the group.
    key_tables = {table.table for index in key_sources for table in child.sources[index].tables}
    return subjects | key_sources | {
        index
        for index, source in enumerate(child.sources)
        if not source.has_subject and key_tables.isdisjoint(t.table for t in source.tables)
    } or frozenset(range(len(child.sources)))


def _find_collection(call: Expression, child: Measured) -> Source | None:
    """Return a source of size 1 if `call` collects values that stand for single table rows."""
    if call.name in SUMMARIZING_AGGREGATES or not _collects_values(call):
        return None
    sources = [child.sources[index] for index in child.find_sources(*call.children[:1])]
    if child.has_single_rows and get_column_indexes(call):
        sources = child.sources
    elif all(source.size for source in sources):
        return None
    return Source(
        frozenset(table for item in sources for table in item.tables),
        is_collection=True,
        defines_rows=False,
    )


def _collects_values(call: Expression) -> bool:
    """Return whether the value of `call` can hold the values of many rows, like `list`."""
    if call.kind not in ("aggregate", "window"):
        return True
    arguments = call.children[CallClause.ARGUMENTS].children
    if len(arguments) > _SINGLE_VALUE_ARITIES.get(call.name.partition(" ")[0], 0):
        return True
    # A list of quantiles is one argument, so only the result's type shows it.
    return call.type.endswith("]") and call.type != arguments[0].type
