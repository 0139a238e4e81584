"""The query that enforces `min_group_size` on a safe form, before the contract's own SQL runs.

It returns one row: the smallest size of a group, and the greatest number of times that a join
repeats a summed or counted value. NULL passes. No other form has a check, since a count of rows
does not bound their weights. See journal/group-size-waivers.md.
"""

from collections.abc import Sequence

from consentry.ir.expressions import (
    Expression,
    UnsupportedError,
    combine_predicates,
    create_generated,
    create_list_clause,
    get_column_indexes,
    is_comparison,
)
from consentry.ir.plan import MIN_GROUP_SIZE_PARAMETER, GroupGuard
from consentry.ir.relations import (
    OWNER_COLUMN,
    ROW_ID_COLUMN,
    Aggregate,
    Filter,
    Project,
    Relation,
    Scan,
    Window,
    list_saved,
    replace_relations,
)
from consentry.model.sql import quote_literal
from consentry.planner.analysis.decomposition import (
    DISTINCT_COUNT_TEMPLATE,
    is_distinct_call,
    restrict_value,
)
from consentry.planner.privacy.safe_forms import SafeForm, analyze_form
from consentry.planner.privacy.separate_sums import separate_sums
from consentry.planner.relation_sql import can_format_relation
from consentry.planner.rewrites.equivalences import simplify_row_counts
from consentry.wire.contract import MIN_RESULT_GROUP_SIZE_PARAMETER

CHECK_COLUMN_NAMES = ("size", "repetition_count")

_SIZE_TYPE = "BIGINT"
_THRESHOLD = f"CAST(${MIN_GROUP_SIZE_PARAMETER} AS BIGINT)"
_RESULT_THRESHOLD = f"CAST(${MIN_RESULT_GROUP_SIZE_PARAMETER} AS BIGINT)"
_ZERO = create_generated(_SIZE_TYPE, "0")


def create_group_check(root: Relation, guard: GroupGuard | None) -> Relation:
    """Return the check of the query `root`, which shares its scans.

    If `guard` lists none of them, each group has the size 0, and the check only determines which
    subjects the flows include. Raises `UnsupportedError` for an unsafe form.
    """
    guard = guard or GroupGuard(())
    form = analyze_form(root, guard.tables)
    groups = _measure_form(form, guard)
    if guard.omits_small_groups:
        groups = Filter((groups,), (_test_group(groups),))
    size_filters = list_size_filters(form)
    check = _create_summary(groups, size_filters, allows_no_group=guard.omits_small_groups)
    check = simplify_row_counts(check)
    if not can_format_relation(check, len(CHECK_COLUMN_NAMES)):
        raise UnsupportedError("a key or condition uses an ENUM, a lambda, a row value or COLLATE")
    return check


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
        has_step = bool(list_saved(root))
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
    steps = list_saved(root)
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

    return [
        predicate
        for predicate in form.having
        if is_comparison(predicate, (">=", ">"))
        for count, bound in [predicate.children]
        if count.kind == "column"
        and count.index >= len(form.keys)
        and not get_column_indexes(bound)
        and is_size(count.index)
    ]


def _create_summary(
    groups: Relation, size_filters: Sequence[Expression], *, allows_no_group: bool
) -> Relation:
    """Summarize the rows of `_measure_form` in `groups`.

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
    size, repetition_count = groups.columns[-2:]
    template, operands = "min({})", []
    if not allows_no_group:
        is_dropping = " OR ".join(["{}"] * len(are_effective)) or "false"
        template = f"CASE WHEN count(*) > 0 OR {is_dropping} THEN min({{}}) ELSE 0 END"
        operands = are_effective
    calls = (
        create_generated(_SIZE_TYPE, template, *operands, size),
        create_generated(_SIZE_TYPE, "max({})", repetition_count),
    )
    return Aggregate((Filter((groups,), predicates),), (), calls)


def _measure_form(form: SafeForm, guard: GroupGuard) -> Relation:
    """Return the grouping of `form`, followed by the columns `CHECK_COLUMN_NAMES`."""
    rows = form.rows
    arguments: dict[Scan, list[Expression]] = {s: [] for s in rows.scans if form.is_guarded(s)}
    has_guarded_scan = bool(arguments)
    for argument in form.summed_arguments:
        arguments.setdefault(rows.find_origins(argument)[0].scan, []).append(argument)
    # Repeating one row would show whether its value is NULL. A join shows that for its own keys.
    counted_scans = {
        column.scan
        for column in form.list_counted_columns(is_distinct=False)
        if column not in form.selectors and not (column.is_subject or column.is_owner)
    }
    sizes = [] if has_guarded_scan else [_ZERO]
    for scan, summed in arguments.items() if has_guarded_scan else ():
        values = [create_generated("BOOLEAN", "{} IS NOT NULL", item) for item in summed]
        sizes += [_count_scan(form, guard, scan, item) for item in values or (None,)]
        for item in summed if form.is_guarded(scan) else ():
            is_nonzero = create_generated("BOOLEAN", "CAST({} AS DOUBLE) != 0", item)
            count = _count_scan(form, guard, scan, is_nonzero)
            sizes.append(create_generated(_SIZE_TYPE, "(2 * {} - 1)", count))
    repetitions = [
        create_generated(_SIZE_TYPE, "count({}) OVER (PARTITION BY {})", row_id, row_id)
        for scan, summed in arguments.items()
        if (summed or scan in counted_scans) and len(rows.scans) > 1
        if form.is_guarded(scan)
        for row_id in [rows.find_column(scan, ROW_ID_COLUMN.name)]
    ]
    for scan in rows.scans:  # For the conditions that release 0.6.0 stored
        if scan.table.subject and not form.is_guarded(scan):
            template = (
                f"CASE WHEN {{}} < {_RESULT_THRESHOLD} AND {_RESULT_THRESHOLD} > 1 THEN 0 END"
            )
            sizes.append(
                create_generated(_SIZE_TYPE, template, _count_scan(form, guard, scan, None))
            )
    source = Window((rows.relation,), tuple(repetitions)) if repetitions else rows.relation
    repetition_counts = source.columns[len(rows.relation.types) :] or (_ZERO,)
    measures = _call("least", sizes), _call("max", [_call("greatest", repetition_counts)])
    # A loaded date beyond the range of TIMESTAMP would fail only if it joins a certain row.
    keys = tuple(
        key if key.kind == "column" else create_generated(key.type, "TRY({})", key)
        for key in form.keys
    )
    return Aggregate((source,), keys, separate_sums(form, guard) + measures)


def _test_group(groups: Relation) -> Expression:
    """Return whether a row of `_measure_form` passes the check of its size."""
    template = f"coalesce({{}} >= {_THRESHOLD} OR {_THRESHOLD} <= 1, true)"
    return create_generated("BOOLEAN", template, groups.columns[-2])


def _count_scan(
    form: SafeForm, guard: GroupGuard, scan: Scan, condition: Expression | None
) -> Expression:
    """Count the subjects or rows of `scan` that meet `condition`, as its strictest owner does."""
    identifier = form.rows.find_column(scan, scan.table.subject or ROW_ID_COLUMN.name)
    if condition is not None:
        identifier = restrict_value(identifier, condition)
    counts = [create_generated(_SIZE_TYPE, DISTINCT_COUNT_TEMPLATE, identifier)]
    if scan.table.owner is None and form.is_guarded(scan):
        owner = form.rows.find_column(scan, OWNER_COLUMN.name)
        for members in _list_uncounted_sets(guard):
            is_counted = _test_owner(owner, members)
            template = f"CASE WHEN bool_or({{}}) THEN {DISTINCT_COUNT_TEMPLATE} END"
            counted = restrict_value(identifier, is_counted)
            counts.append(create_generated(_SIZE_TYPE, template, is_counted, counted))
    return _call("least", counts)


def _list_uncounted_sets(guard: GroupGuard) -> list[Sequence[str]]:
    """Return, for each kind of owner, the members whose rows it does not count, if any."""
    members = guard.uncounted_members
    sets = [members, *([other for other in members if other != owner] for owner in members)]
    return [item for item in sets if item]


def _test_owner(owner: Expression, uncounted_members: Sequence[str]) -> Expression:
    literals = ", ".join(map(quote_literal, uncounted_members))
    return create_generated("BOOLEAN", f"{{}} NOT IN ({literals})", owner)


def _call(function: str, arguments: Sequence[Expression]) -> Expression:
    return create_generated(_SIZE_TYPE, f"{function}({{}})", create_list_clause("", arguments))
