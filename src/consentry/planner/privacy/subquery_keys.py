"""Finds the tested values of a subquery of which one protected row can affect only one.

A group with many distinct such values cannot owe its presence to one row of the subquery. Any other
tested value proves nothing: in `b.balance = guess + 0 * a.id`, one row of `b` matches every `a.id`.
"""

from collections.abc import Callable, Collection, Iterable, Sequence

from consentry.ir.expressions import (
    NOT_DISTINCT,
    CallClause,
    Expression,
    create_column,
    get_column_indexes,
    is_comparison,
    renumber_columns,
    shift_columns,
)
from consentry.ir.predicates import is_within, strip_casts
from consentry.ir.relations import (
    OWNER_COLUMN,
    Aggregate,
    Domain,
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
    list_relations,
)
from consentry.planner.analysis.lineage import demand_columns, trace_columns

# Expressions that have one value in all the output rows that one row of a table read can affect.
_Keys = frozenset[Expression]


def list_keyed_operands(
    join: Join,
    list_scan_keys: Callable[[Scan], Sequence[Expression]],
    measured_relations: Collection[Relation] = (),
    *,
    includes_aggregates: bool = True,  # Whether an aggregate of one row or subject is a key too
) -> tuple[Expression, ...] | None:
    """Return the expressions over the left input that each protected right row determines.

    `list_scan_keys` returns the columns that a row or subject determines, or none if unprotected.
    `measured_relations` count as constants, so the caller must check their sizes. The result
    is None if the right input has no other protected row.
    """
    reads: dict[Relation, set[_Keys]] = {}  # One item per read of a protected table
    for relation in list_relations(join.inputs[1:]):
        if isinstance(relation, Scan):
            reads[relation] = {frozenset(keys)} if (keys := list_scan_keys(relation)) else set()
        elif isinstance(relation, Domain) or relation in measured_relations:
            reads[relation] = set()  # The outer query measures those rows
        else:
            reads[relation] = {
                _derive_keys(relation, index, item, includes_aggregates)
                for index, child in enumerate(relation.inputs)
                for item in reads[child]
            }
    operands = [_derive_join_keys(join, 1, item) for item in reads[join.inputs[1]]]
    return tuple(sorted(frozenset.intersection(*operands), key=repr)) if operands else None


def list_selective_scans(join: Join) -> list[Scan]:
    """Return the right input's scans whose rows may be selected by more than one key column.

    A value without a match may then be the key of a row that the subquery drops.
    """
    left, right = join.inputs
    indexes = (index - len(left.types) for index in get_column_indexes(*join.conditions))
    demands = trace_columns({right: demand_columns(index for index in indexes if index >= 0)})
    relations = [right]
    for relation in relations:
        if not isinstance(relation, Domain):
            relations += [child for child in relation.inputs if child not in relations]
    scans = [relation for relation in relations if isinstance(relation, Scan)]
    if any(isinstance(relation, Limit | Window) for relation in relations):
        return scans  # These may select rows by their position
    names: dict[str, set[str]] = {scan.table.table: set() for scan in scans}
    for scan in scans:
        read_indexes = {*demands[scan], *get_column_indexes(*scan.filters)}
        names[scan.table.table].update(scan.names[index] for index in read_indexes)
    return [scan for scan in scans if len(names[scan.table.table] - {OWNER_COLUMN.name}) > 1]


def _derive_keys(
    relation: Relation, input_index: int, keys: _Keys, includes_aggregates: bool
) -> _Keys:
    """Translate `keys` of the input at `input_index` to the output of `relation`."""
    match relation:
        case Saved() | Sort() | Unnest() | SetOperation() | Window(is_row_id=True):
            return keys
        case Filter():
            return _add_equal_operands(keys, relation.predicates)
        case Project():
            return _project_keys(keys, relation.expressions)
        case Aggregate(grouping_sets=()):
            if includes_aggregates and all(_is_determined(key, keys) for key in relation.keys):
                return frozenset(relation.columns)
            return _project_keys(keys, relation.keys)
        case Window() if all(call.kind == "window" for call in relation.expressions):
            partitions = (call.children[CallClause.PARTITION] for call in relation.expressions)
            shared = frozenset.intersection(*(frozenset(item.children) for item in partitions))
            return frozenset(item for item in shared if _is_determined(item, keys))
        case Limit() if not any(isinstance(r, Join | Unnest) for r in list_relations([relation])):
            return keys  # A row that is not repeated displaces one other row
        case Join():
            return _derive_join_keys(relation, input_index, keys)
    return frozenset()


def _derive_join_keys(join: Join, input_index: int, keys: _Keys) -> _Keys:
    width = len(join.inputs[0].types)
    keys = frozenset(shift_columns(key, width * input_index) for key in keys)
    if join.kind == "INNER" and not join.is_asof:
        return _add_equal_operands(keys, join.conditions)
    if join.kind == "FULL" and not join.is_asof:
        # A row also affects the unmatched rows of the other input, where its own columns are NULL.
        pairs = (item.children for item in join.conditions if is_comparison(item, ("=",)))
        return frozenset(
            Expression("operator", pair[0].type, "COALESCE", operands)
            for pair in pairs
            if sum(is_within(operand, range(width)) for operand in pair) == 1
            and all(strip_casts(operand).kind == "column" for operand in pair)
            and any(_is_determined(operand, keys) for operand in pair)
            for operands in (pair, pair[::-1])
        )
    if join.kind in ("RIGHT", "FULL", "POSITIONAL"):
        return frozenset()
    if input_index == 0:
        return keys
    conditions = join.conditions
    if join.kind == "MARK" and len(conditions) > 1:  # One NULL makes `=` unknown for each value
        conditions = tuple(item for item in conditions if is_comparison(item, (NOT_DISTINCT,)))
    left_indexes = {  # A correlated subquery has its own copy of each outer column
        right.index: left.index
        for item in conditions
        if is_comparison(item, ("=", NOT_DISTINCT))
        for left, right in [item.children]
        if left.kind == right.kind == "column"
    }
    keys |= {renumber_columns(key, lambda i: left_indexes.get(i, i)) for key in keys}
    return _project_keys(_add_equal_operands(keys, conditions), join.columns[:width])


def _is_determined(expression: Expression, keys: _Keys) -> bool:
    return expression in keys or (
        expression.kind != "column"
        and all(_is_determined(child, keys) for child in expression.children)
    )


def _add_equal_operands(keys: _Keys, predicates: Iterable[Expression]) -> _Keys:
    pairs = [item.children for item in predicates if is_comparison(item, ("=", NOT_DISTINCT))]
    while added := {
        operand
        for pair in pairs
        for operand, other in (pair, pair[::-1])
        if operand not in keys and _is_determined(other, keys)
    }:
        keys |= added
    return keys


def _project_keys(keys: _Keys, outputs: Sequence[Expression]) -> _Keys:
    indexes = {item.index: i for i, item in enumerate(outputs) if item.kind == "column"}
    return frozenset(
        create_column(i, item.type) for i, item in enumerate(outputs) if _is_determined(item, keys)
    ) | {
        renumber_columns(key, indexes.__getitem__)
        for key in keys
        if (columns := get_column_indexes(key)) and columns <= indexes.keys()
    }
