"""The queries that enforce an owner's `min_group_size` before the contract's own SQL runs.

They measure each group before HAVING and LIMIT, and do not count the rows of members that get the
result. Each returns one row: the smallest size, the smallest size under `strict_groups`, and the
greatest number of times that a join repeats a summed or counted value. NULL passes.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace

from msgspec import structs

from consentry.ir.expressions import (
    CallClause,
    Expression,
    UnsupportedError,
    combine_predicates,
    create_generated,
    create_integer,
    create_list_clause,
    create_null,
    get_column_indexes,
    is_comparison,
)
from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER, GroupGuard
from consentry.ir.relations import (
    OWNER_COLUMN,
    ROW_ID_COLUMN,
    Aggregate,
    Filter,
    Limit,
    Project,
    Relation,
    Saved,
    Scan,
    Values,
    Window,
    list_relations,
    list_scans,
    replace_relations,
    rewrite_relations,
)
from consentry.model.sql import quote_literal
from consentry.planner.analysis.column_origins import is_correlation_key
from consentry.planner.analysis.decomposition import is_distinct_call
from consentry.planner.privacy.group_sizes import (
    DISTINCT_COUNT_TEMPLATE,
    SizeRules,
    measure_groups,
    restrict_value,
)
from consentry.planner.privacy.group_sources import SIZE_TYPE
from consentry.planner.privacy.safe_forms import SafeForm, analyze_form
from consentry.planner.privacy.separate_sums import separate_sums
from consentry.planner.relation_sql import can_format_relation
from consentry.wire.contract import MIN_RESULT_GROUP_SIZE_PARAMETER, STRICT_GROUPS_PARAMETER

CHECK_COLUMN_NAMES = ("size", "strict_size", "repetition_count")

_THRESHOLD = f"CAST(${MIN_GROUP_SIZE_PARAMETER} AS BIGINT)"
_RESULT_THRESHOLD = f"CAST(${MIN_RESULT_GROUP_SIZE_PARAMETER} AS BIGINT)"
_IS_STRICT = f"CAST(${STRICT_GROUPS_PARAMETER} AS BOOLEAN)"
_ZERO = create_generated(SIZE_TYPE, "0")
_ONE = create_integer(1, "BIGINT")
FAILING_CHECK: Relation = Values((), (SIZE_TYPE,) * 3, ((_ZERO,) * 3,))

# Whether an aggregate call, given by its index in the aggregate's output, counts a group's size.
_SizeTest = Callable[[int], bool]


def create_group_checks(root: Relation, guard: GroupGuard) -> list[Relation]:
    """Return the checks of the query `root`, which share its scans."""
    with suppress(UnsupportedError):
        form = analyze_form(root, guard.tables)
        if guard.omits_small_groups or any(map(form.is_guarded, form.scans)):
            return [_create_form_check(form, guard)]
    return _create_general_checks(root, guard)


def omit_small_groups(root: Relation, guard: GroupGuard) -> Relation:
    """Return `root` without the groups that fail. Raises `UnsupportedError` for an unsafe form."""
    form = analyze_form(root, guard.tables)
    groups = _measure_form(form, guard)
    kept = _drop_groups(groups, len(form.keys), _test_group(groups))
    visible = Project((kept,), kept.columns[: len(form.aggregate.types)])
    return replace_relations(root, {form.aggregate: visible})


def rewrite_grouping(root: Relation, guard: GroupGuard) -> Relation:
    """Return `root` with `separate_sums`, and with its size filters before all other filters.

    Raises `UnsupportedError` if that has no generated SQL.
    """
    form = analyze_form(root, guard.tables)
    groups: Relation = form.aggregate
    if (calls := separate_sums(form, guard)) != form.calls:
        groups = Aggregate((form.rows.relation,), form.keys, calls)
        has_step = any(isinstance(relation, Saved) for relation in list_relations([root]))
        if has_step or not has_generated_sql(replace_relations(root, {form.aggregate: groups})):
            raise UnsupportedError(
                "it sums floating-point or wide numbers with those of the requester or a "
                "recipient, and also saves a step or uses a lambda, a row value or COLLATE"
            )
    if 0 < len(size_filters := list_size_filters(form)) < form.group_filter_count:
        groups = _drop_groups(groups, len(form.keys), combine_predicates("AND", size_filters))
        if not has_generated_sql(replace_relations(root, {form.aggregate: groups})):
            raise UnsupportedError(
                "it filters groups by their size and by another term, and also uses a lambda, a "
                "row value or COLLATE"
            )
    return root if groups is form.aggregate else replace_relations(root, {form.aggregate: groups})


def has_generated_sql(root: Relation) -> bool:
    steps = (relation for relation in list_relations([root]) if isinstance(relation, Saved))
    return all(can_format_relation(item, len(item.types)) for item in (root, *steps))


def _drop_groups(groups: Relation, key_count: int, is_kept: Expression) -> Relation:
    """DuckDB may evaluate a later filter first, so the dropped groups' aggregates become NULL."""
    values = (restrict_value(column, is_kept) for column in groups.columns[key_count:])
    return Project((Filter((groups,), (is_kept,)),), (*groups.columns[:key_count], *values))


def list_size_filters(form: SafeForm) -> list[Expression]:
    """Return the terms of HAVING that only demand a size, and so may precede the check."""

    def is_size(index: int) -> bool:
        call = form.calls[index - len(form.keys)]
        origins = form.rows.find_origins(call)
        if is_distinct_call(call) and origins and origins[0].is_subject:
            return True
        # The number of one subject's rows is a value of that subject.
        has_subject = any(scan.table.subject for scan in form.rows.scans if form.is_guarded(scan))
        return call.name == "count_star" and not has_subject

    return _find_size_filters(form.aggregate, form.having, is_size)


def _find_size_filters(
    aggregate: Aggregate, predicates: Sequence[Expression], is_size: _SizeTest
) -> list[Expression]:
    return [
        predicate
        for predicate in predicates
        if is_comparison(predicate, (">=", ">"))
        for count, bound in [predicate.children]
        if count.kind == "column"
        and count.index >= len(aggregate.keys)
        and not get_column_indexes(bound)
        and is_size(count.index)
    ]


def _create_summary(
    groups: Relation,
    size_filters: Sequence[Expression],
    measures: tuple[Expression, Expression, Expression],
    *,
    allows_no_group: bool,
) -> Relation:
    """Summarize the `measures` of `groups`.

    No group at all must fail like a small one, or the outcome would show whether one row passes a
    filter. A size filter applies only if its bound is at least the threshold, for the same reason.
    """
    are_effective = [
        create_generated("BOOLEAN", f"({{}} >= {_THRESHOLD} - {int(p.name == '>')})", p.children[1])
        for p in size_filters
    ]
    predicates = tuple(
        create_generated("BOOLEAN", "({} OR NOT coalesce({}, false))", *pair)
        for pair in zip(size_filters, are_effective, strict=True)
    )
    *sizes, repetition_count = measures
    template, operands = "min({})", []
    if not allows_no_group:
        is_dropping = " OR ".join(["{}"] * len(are_effective)) or "false"
        template = f"CASE WHEN count(*) > 0 OR {is_dropping} THEN min({{}}) ELSE 0 END"
        operands = are_effective
    calls = (
        *(create_generated(SIZE_TYPE, template, *operands, size) for size in sizes),
        create_generated(SIZE_TYPE, "max({})", repetition_count),
    )
    return Aggregate((Filter((groups,), predicates),), (), calls)


def _create_form_check(form: SafeForm, guard: GroupGuard) -> Relation:
    groups = _measure_form(form, guard)
    if guard.omits_small_groups:
        groups = Filter((groups,), (_test_group(groups),))
    size, strict_size, repetition_count = groups.columns[-3:]
    return _create_summary(
        groups,
        list_size_filters(form),
        (size, strict_size, repetition_count),
        allows_no_group=guard.omits_small_groups,
    )


def _measure_form(form: SafeForm, guard: GroupGuard) -> Relation:
    """Return the grouping of `form`, followed by the columns `CHECK_COLUMN_NAMES`."""
    rows = form.rows
    arguments: dict[Scan, list[Expression]] = {s: [] for s in rows.scans if form.is_guarded(s)}
    for argument in form.summed_arguments if arguments else ():
        arguments.setdefault(rows.find_origins(argument)[0].scan, []).append(argument)
    # Repeating one row would show whether its value is NULL. A join shows that for its own keys.
    counted_scans = {
        column.scan
        for column in form.list_counted_columns(is_distinct=False)
        if column not in form.selectors and not (column.is_subject or column.is_owner)
    }
    sizes, strict_sizes, repetitions = [], [], []
    for scan, summed in arguments.items():
        values = [create_generated("BOOLEAN", "{} IS NOT NULL", item) for item in summed]
        sizes += [_count_scan(form, guard, scan, item) for item in values or (None,)]
        if not form.is_guarded(scan):
            continue
        for item in summed:
            is_nonzero = create_generated("BOOLEAN", "CAST({} AS DOUBLE) != 0", item)
            count = _count_scan(form, guard, scan, is_nonzero)
            strict_sizes.append(create_generated(SIZE_TYPE, "(2 * {} - 1)", count))
        if (summed or scan in counted_scans) and len(rows.scans) > 1:
            row_id = rows.find_column(scan, ROW_ID_COLUMN.name)
            template = "count({}) OVER (PARTITION BY {})"
            repetitions.append(create_generated(SIZE_TYPE, template, row_id, row_id))
    if not arguments:
        sizes.append(_measure_result(form))
    for scan in rows.scans:
        if scan.table.subject and not form.is_guarded(scan):
            template = (
                f"CASE WHEN {{}} < {_RESULT_THRESHOLD} AND {_RESULT_THRESHOLD} > 1 THEN 0 END"
            )
            sizes.append(
                create_generated(SIZE_TYPE, template, _count_scan(form, guard, scan, None))
            )
    source = Window((rows.relation,), tuple(repetitions)) if repetitions else rows.relation
    repetition_counts = source.columns[len(rows.relation.types) :] or (_ZERO,)
    measures = (
        _call("least", sizes),
        _call("least", sizes + strict_sizes),
        _call("max", [_call("greatest", repetition_counts)]),
    )
    # A loaded date beyond the range of TIMESTAMP would fail only if it joins a certain row.
    keys = tuple(
        key if key.kind == "column" else create_generated(key.type, "TRY({})", key)
        for key in form.keys
    )
    return Aggregate((source,), keys, separate_sums(form, guard) + measures)


def _test_group(groups: Relation) -> Expression:
    """Return whether a row of `_measure_form` passes the check of its size."""
    size = f"CASE WHEN {_IS_STRICT} THEN {{}} ELSE {{}} END"
    template = f"coalesce({size} >= {_THRESHOLD} OR {_THRESHOLD} <= 1, true)"
    return create_generated("BOOLEAN", template, groups.columns[-2], groups.columns[-3])


def _measure_result(form: SafeForm) -> Expression:
    """Return the size that `measure_groups` gives the result row of a group."""
    rows = form.rows

    def list_scans(expressions: Iterable[Expression]) -> list[Scan]:
        return [origin.scan for item in expressions for origin in rows.find_origins(item)]

    def count_each(scans: Iterable[Scan]) -> list[Expression]:
        columns = (rows.find_column(s, s.table.subject or ROW_ID_COLUMN.name) for s in scans)
        return [create_generated(SIZE_TYPE, DISTINCT_COUNT_TEMPLATE, item) for item in columns]

    key_scans = list_scans(form.keys)
    key_tables = [scan.table.table for scan in key_scans]
    joined = (s for s in rows.scans if s in key_scans or s.table.table not in key_tables)
    sizes = count_each(scan for scan in rows.scans if scan.table.subject)
    sizes = sizes or [_call("greatest", count_each(joined))]
    calls = (c for i, c in enumerate(form.calls, len(form.keys)) if i in form.returned_indexes)
    return _call("least", sizes + count_each(list_scans(calls)))


def _count_scan(
    form: SafeForm, guard: GroupGuard, scan: Scan, condition: Expression | None
) -> Expression:
    """Count the subjects or rows of `scan` that meet `condition`, as its strictest owner does."""
    identifier = form.rows.find_column(scan, scan.table.subject or ROW_ID_COLUMN.name)
    if condition is not None:
        identifier = restrict_value(identifier, condition)
    counts = [create_generated(SIZE_TYPE, DISTINCT_COUNT_TEMPLATE, identifier)]
    if scan.table.owner is None and form.is_guarded(scan):
        owner = form.rows.find_column(scan, OWNER_COLUMN.name)
        for members in _list_uncounted_sets(guard):
            is_counted = _test_owner(owner, members)
            template = f"CASE WHEN bool_or({{}}) THEN {DISTINCT_COUNT_TEMPLATE} END"
            counted = restrict_value(identifier, is_counted)
            counts.append(create_generated(SIZE_TYPE, template, is_counted, counted))
    return _call("least", counts)


def _create_general_checks(root: Relation, guard: GroupGuard) -> list[Relation]:
    """Check each outermost aggregate of a query that an officer or a template has to approve."""
    root = rewrite_relations(root, _inline_step)
    root = rewrite_relations(root, _remove_exists_limit)
    rules = SizeRules(limited_tables=guard.tables)
    if measure_groups(root, shares_ties=False, rules=rules)[1] is None:
        return [FAILING_CHECK]
    outer = list_outer_relations(root)
    having = {item.inputs[0]: item.predicates for item in outer if isinstance(item, Filter)}
    consumers = [child for relation in list_relations([root]) for child in relation.inputs]
    return [
        _check_aggregate(
            item, having.get(item, ()) if consumers.count(item) == 1 else (), guard, members
        )
        for item in outer
        if isinstance(item, Aggregate) and not item.is_constant
        for members in [(), *_list_uncounted_sets(guard)]
    ] or [FAILING_CHECK]


def list_outer_relations(root: Relation) -> list[Relation]:
    """Return the outermost aggregates of `root`, and each relation that is not only below them."""
    outer = [root]
    for relation in outer:
        if not isinstance(relation, Aggregate):
            outer += [child for child in relation.inputs if child not in outer]
    return outer


def _inline_step(relation: Relation, inputs: tuple[Relation, ...]) -> Relation:
    return inputs[0] if isinstance(relation, Saved) else replace(relation, inputs=inputs)


def _remove_exists_limit(relation: Relation, inputs: tuple[Relation, ...]) -> Relation:
    """DuckDB binds an uncorrelated EXISTS as `count(*) = 1` over LIMIT 1, which hides subjects."""
    match relation, inputs:
        case Project(expressions=[test]), [
            Aggregate(inputs=[Limit() as limit], keys=(), aggregates=[call]) as aggregate
        ] if (
            call.name == "count_star"
            and not call.children[CallClause.FILTER].children
            and limit.clauses == (create_list_clause("LIMIT ", [_ONE]),)
            and is_comparison(test, ("=",))
            and test.children == (*aggregate.columns, _ONE)
            and any(scan.table.subject for scan in list_scans(limit))
        ):
            unlimited = replace(aggregate, inputs=limit.inputs)
            return Project((unlimited,), (structs.replace(test, name=">="),))
    return replace(relation, inputs=inputs)


def _check_aggregate(
    aggregate: Aggregate,
    having: Sequence[Expression],
    guard: GroupGuard,
    uncounted_members: Sequence[str],
) -> Relation:
    def is_size(index: int) -> bool:
        call = aggregate.aggregates[index - len(aggregate.keys)]
        return (
            call.name in ("count", "count_star") and not call.children[CallClause.FILTER].children
        )

    def test_row(scan: Scan) -> Expression | None:
        if not uncounted_members:
            return None
        if scan.table.owner is None:
            owner = scan.columns[scan.names.index(OWNER_COLUMN.name)]
        else:
            owner = create_generated("VARCHAR", quote_literal(scan.table.owner))
        return _test_owner(owner, uncounted_members)

    outputs = list(aggregate.columns)
    for index, key in enumerate(aggregate.keys):
        if is_correlation_key(aggregate.inputs[0], key):
            outputs[index] = create_null(key.type)
    rules = SizeRules(test_row, counts_per_call=True, limited_tables=guard.tables)
    groups, size = measure_groups(
        Project((aggregate,), tuple(outputs)), shares_ties=False, rules=rules
    )
    if size is None:
        return FAILING_CHECK
    return _create_summary(
        groups,
        _find_size_filters(aggregate, having, is_size),
        (size, _ZERO, _ZERO),
        allows_no_group=bool(uncounted_members),
    )


def _list_uncounted_sets(guard: GroupGuard) -> list[Sequence[str]]:
    """Return, for each kind of owner, the members whose rows it does not count, if any."""
    members = guard.uncounted_members
    sets = [members, *([other for other in members if other != owner] for owner in members)]
    return [item for item in sets if item]


def _test_owner(owner: Expression, uncounted_members: Sequence[str]) -> Expression:
    literals = ", ".join(map(quote_literal, uncounted_members))
    return create_generated("BOOLEAN", f"{{}} NOT IN ({literals})", owner)


def _call(function: str, arguments: Sequence[Expression]) -> Expression:
    return create_generated(SIZE_TYPE, f"{function}({{}})", create_list_clause("", arguments))
