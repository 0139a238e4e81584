"""Rewrites fragments to omit the rows that cannot affect the result. Their columns are kept."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from consentry.dialect.expression_sql import has_sql_form
from consentry.ir.expressions import (
    PLACEHOLDER,
    Expression,
    UnsupportedError,
    combine_predicates,
    create_generated,
    get_column_indexes,
    has_exact_equality,
    split_terms,
)
from consentry.ir.plan import Fragment, Plan
from consentry.ir.predicates import rejects_nulls
from consentry.ir.relations import Relation, Scan
from consentry.ir.scans import ColumnOrder, Distinct, Limit, Output, ScanExpression
from consentry.planner.analysis.lineage import Demand
from consentry.planner.analysis.total_expressions import find_partial_operation
from consentry.planner.inference.duplicates import find_observed_expressions, merge_observed
from consentry.planner.inference.limits import ROW_COUNT_SUM_TEMPLATE, RowLimit, find_row_limits
from consentry.planner.inference.ranges import Bound, ignore_failed_bounds, list_bounds
from consentry.planner.inference.reads import FragmentReads
from consentry.planner.inference.restrictions import Predicates, merge_restrictions
from consentry.planner.inference.row_order import find_ordered_relations
from consentry.planner.inference.time_units import TimeUnit, find_time_units, require_units
from consentry.planner.rewrites.partial_aggregation import CONTINUOUS_TYPES
from consentry.planner.scan_terms import (
    create_inferred_term,
    create_owner_expression,
    find_column,
)

_TERM_COUNT_MAX = 16
_DISTINCT_KEY_COUNT_MAX = 4

# By the template of a sort key: whether it is descending, and whether NULLs come first
_DIRECTIONS = {
    f"{PLACEHOLDER} {direction} NULLS {position}": (direction == "DESC", position == "FIRST")
    for direction in ("ASC", "DESC")
    for position in ("FIRST", "LAST")
}


def add_inferred_terms(plan: Plan, reads: FragmentReads, sources: Collection[str]) -> Plan:
    """Fewer join keys would tell their receivers which rows pass a term, so `sources` get none."""
    fragments = (f if f.name in sources else _add_terms(f, reads) for f in plan.fragments)
    return replace(plan, fragments=tuple(fragments))


def add_row_reductions(
    plan: Plan, reads: FragmentReads, outputs: Mapping[Relation, Demand], sources: Collection[str]
) -> Plan:
    """`outputs` holds the columns of each query, without those that measure groups."""
    observed, limits = find_observed_expressions(outputs), find_row_limits(list(outputs))

    def narrow_fragment(fragment: Fragment) -> Fragment:
        scans, widest = reads.scans[fragment.name], reads.get_widest_scan(fragment)
        reduction: Distinct | Limit | None = None
        with suppress(UnsupportedError):
            if fragment.spec.is_aggregated:
                pass
            elif (expressions := merge_observed(observed[scan] for scan in scans)) is not None:
                expressions += (
                    f for scan in scans for f in scan.filters if f not in widest.filters
                )
                reduction = _create_distinct(fragment, widest, expressions)
            elif len(scans) == 1 and widest in limits and fragment.name not in sources:
                reduction = _create_limit(widest, limits[widest])
        return replace(fragment, reduction=reduction)

    return replace(plan, fragments=tuple(map(narrow_fragment, plan.fragments)))


def add_encoding_hints(plan: Plan, reads: FragmentReads) -> Plan:
    """Set `is_unordered` and each `time_unit`, by what all reads of each fragment permit."""
    ordered, required_units = find_ordered_relations(reads.roots), find_time_units(reads.roots)

    def add_hints(fragment: Fragment) -> Fragment:
        scans, widest = reads.scans[fragment.name], reads.get_widest_scan(fragment)
        for scan in scans:  # The escrow evaluates the filters that the fragment lacks.
            filters = (item for item in scan.filters if item not in widest.filters)
            require_units(required_units[scan], filters)

        def add_time_unit(output: Output) -> Output:
            if output.expression is not None or output.column.type != "TIMESTAMP":
                return output
            unit = max(required_units[s][s.names.index(output.column.name)] for s in scans)
            return replace(output, time_unit=None if unit == TimeUnit.EXACT else unit.name.lower())

        outputs = tuple(map(add_time_unit, fragment.spec.outputs))
        spec = replace(fragment.spec, outputs=outputs, is_unordered=ordered.isdisjoint(scans))
        return replace(fragment, spec=spec)

    return replace(plan, fragments=tuple(map(add_hints, plan.fragments)))


def _add_terms(fragment: Fragment, reads: FragmentReads) -> Fragment:
    scan = reads.get_widest_scan(fragment)
    # The rows that a term drops disclose the columns that it reads.
    names = fragment.source_columns
    if fragment.spec.is_aggregated:
        keys = (output.expression for output in fragment.spec.grouping_keys)
        names = tuple(key.columns[0] for key in keys if key and key.is_column)
    indexes = {i for i, name in enumerate(scan.names) if name in names or name == "_owner"}
    alternatives = [
        [
            term
            for item in (*reads.restrictions.by_leaf[read], *read.filters)
            if (term := find_evaluable_part(item, indexes)) and not _is_stated(term, scan)
        ]
        for read in reads.scans[fragment.name]
    ]
    merged = [
        term
        for item in merge_restrictions(alternatives)
        for term in split_terms(item)
        if not _is_weak(term)
    ]
    inferred = (
        create_inferred_term(scan, item)
        for item in _drop_implied_null_tests(merged)[:_TERM_COUNT_MAX]
        if has_sql_form(ignore_failed_bounds(item))
    )
    return replace(fragment, spec=replace(fragment.spec, terms=(*fragment.spec.terms, *inferred)))


def find_evaluable_part(predicate: Expression, indexes: Collection[int]) -> Expression | None:
    """Return a consequence of `predicate` that reads only `indexes`, and fails for no row."""
    if predicate.kind == "operator" and predicate.name in ("AND", "OR"):
        terms = [part for c in predicate.children if (part := find_evaluable_part(c, indexes))]
        is_complete = predicate.name == "AND" or len(terms) == len(predicate.children)
        return combine_predicates(predicate.name, terms) if terms and is_complete else None
    is_readable = all(index in indexes for index in get_column_indexes(predicate))
    return predicate if is_readable and not find_partial_operation(predicate) else None


def _is_weak(term: Expression) -> bool:
    """Return whether `term` would drop too few rows to repay its evaluation."""
    if term.name == "IS NOT NULL":
        return term.children[0].kind != "column"
    return term.name == "OR" and any(
        all(item.name == "IS NOT NULL" for item in split_terms(child)) for child in term.children
    )


def _is_stated(term: Expression, scan: Scan) -> bool:
    """Return whether `term` only repeats a filter of `scan`."""
    if term.name == "IS NOT NULL" and _is_null_rejected(term, scan.filters):
        return True
    stated = [bound for item in scan.filters for bound in list_bounds(item)]
    bounds = list_bounds(term)
    return term in scan.filters or (
        bool(bounds) and all(any(_has_same_origin(b, s) for s in stated) for b in bounds)
    )


def _has_same_origin(derived: Bound, stated: Bound) -> bool:
    """Return whether `derived` is `stated`, possibly after a round trip through other tables."""
    constants = [derived.constant]
    for constant in constants:
        constants += constant.children
    return (
        derived.is_lower == stated.is_lower
        and get_column_indexes(derived.operand) == get_column_indexes(stated.operand)
        and stated.constant in constants
    )


def _is_null_rejected(test: Expression, predicates: Sequence[Expression]) -> bool:
    index = test.children[0].index
    return index >= 0 and any(
        item != test and rejects_nulls(item, range(index, index + 1)) for item in predicates
    )


def _drop_implied_null_tests(terms: Predicates) -> Predicates:
    return [
        term
        for term in dict.fromkeys(terms)
        if not (term.name == "IS NOT NULL" and _is_null_rejected(term, terms))
    ]


def _create_output_expression(scan: Scan, expression: Expression) -> ScanExpression:
    """Return `expression` over the output of a fragment that selects columns."""
    if scan.row_id_index in get_column_indexes(expression):
        raise UnsupportedError("only the escrow numbers rows")
    return create_owner_expression(scan, expression)


def _iter_group_keys(expression: Expression) -> Iterator[Expression]:
    """Yield expressions of one column each that determine `expression`, and fail for no row."""
    if expression.kind == "column" or (
        len(get_column_indexes(expression)) == 1
        and has_exact_equality(expression.type)
        and not find_partial_operation(expression)
        and has_sql_form(expression)
    ):
        yield expression
    else:
        yield from (key for child in expression.children for key in _iter_group_keys(child))


def _create_distinct(fragment: Fragment, scan: Scan, observed: Sequence[Expression]) -> Distinct:
    """One row stands for all that agree on `observed`, such as `amount > 10` of many amounts."""
    keys = list(dict.fromkeys(key for item in observed for key in _iter_group_keys(item)))
    columns = {key.index for key in keys if key.kind == "column"}
    keys = [k for k in keys if k.kind == "column" or not get_column_indexes(k) <= columns]
    names = {scan.names[index] for index in get_column_indexes(*keys)}
    if not all(has_exact_equality(column.type) for column in fragment.columns):
        raise UnsupportedError("equal values of a column can be distinguished")
    if len(keys) > _DISTINCT_KEY_COUNT_MAX or any(
        key.kind == "column" and key.type.startswith(CONTINUOUS_TYPES) for key in keys
    ):
        raise UnsupportedError("almost no row would be a duplicate")
    if not names <= {*fragment.source_columns, "_owner"}:
        raise UnsupportedError("a key reads a column that the fragment does not have")
    grouped_names = {scan.names[index] for index in columns}
    table_keys = (key for key in keys if max(get_column_indexes(key)) < len(scan.table.columns))
    return Distinct(
        tuple(_create_output_expression(scan, key) for key in table_keys),
        tuple(column.name for column in fragment.columns if column.name not in grouped_names),
    )


def _create_limit(scan: Scan, limit: RowLimit) -> Limit:
    template = ROW_COUNT_SUM_TEMPLATE if len(limit.counts) > 1 else "CAST({} AS BIGINT)"
    keys = [key for key in limit.sort_keys if get_column_indexes(key)]
    return Limit(
        create_owner_expression(scan, create_generated("BIGINT", template, *limit.counts)),
        tuple(_create_output_expression(scan, key) for key in keys),
        _find_column_order(scan, keys[0]) if keys else None,
    )


def _find_column_order(scan: Scan, sort_key: Expression) -> ColumnOrder | None:
    direction, column = _DIRECTIONS.get(sort_key.name), find_column(scan, sort_key.children[0])
    return None if direction is None or column is None else ColumnOrder(column, *direction)
