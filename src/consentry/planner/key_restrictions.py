"""Proves that a scan's rows matter only if a column's value occurs in a column of another scan.

A fact holds for every output row of a relation. A restriction on a relation permits it to drop the
rows that violate it. Facts flow from the scans to the joins, and return as restrictions.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from consentry.planner.expressions import Expression
from consentry.planner.predicates import find_equivalences, is_exact_equality
from consentry.planner.pushdown import find_separable_columns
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
    Scan,
    SetOperation,
    Sort,
    list_relations,
)


class KeySource(NamedTuple):
    fragment_name: str
    column_name: str


# (column index, source): the value is NULL or occurs in the source. Without a source: is not NULL.
_Claims = frozenset[tuple[int, KeySource | None]]

_NO_CLAIMS: _Claims = frozenset()


def find_key_restrictions(
    roots: Sequence[Relation], get_fragment_name: Callable[[Scan], str]
) -> dict[Scan, set[tuple[str, KeySource]]]:
    """Return, for each scan, the (column name, source) pairs that a row must match to matter."""
    relations = list_relations(roots)
    facts: dict[Relation, _Claims] = {}
    for relation in relations:
        if isinstance(relation, Scan):
            name = get_fragment_name(relation)
            columns = enumerate(relation.table.columns)
            facts[relation] = frozenset((i, KeySource(name, column.name)) for i, column in columns)
        else:
            facts[relation] = _derive_facts(relation, facts)
    received: dict[Relation, list[_Claims]] = defaultdict(list, {r: [_NO_CLAIMS] for r in roots})
    required_marks = find_required_marks(relations)
    results = {}
    for relation in reversed(relations):
        claims = frozenset.intersection(*received[relation] or [_NO_CLAIMS])
        if isinstance(relation, Scan):
            results[relation] = {
                (relation.names[index], source)
                for index, source in claims
                if source and (index, None) in claims and index < len(relation.table.columns)
            }
        elif isinstance(relation, Join):
            sides = _restrict_join_inputs(relation, claims, facts, relation in required_marks)
            for child, side in zip(relation.inputs, sides, strict=True):
                received[child].append(side)
        elif not isinstance(relation, Domain):  # Its join decides which rows of its input matter
            for child in relation.inputs:
                received[child].append(_restrict_input(relation, claims, facts))
    return results


def _apply_equalities(claims: _Claims, predicates: Iterable[Expression]) -> _Claims:
    """Add the claims that follow for the rows that satisfy `predicates`."""
    equalities = [
        item
        for item in predicates
        if is_exact_equality(item) and all(child.kind == "column" for child in item.children)
    ]
    claims |= {(c.index, None) for item in equalities if item.name == "=" for c in item.children}
    classes = {column.index: members for column, members in find_equivalences(equalities).items()}
    return claims | {
        (member.index, source) for index, source in claims for member in classes.get(index, ())
    }


def _shift(claims: _Claims, offset: int) -> _Claims:
    return frozenset((index + offset, source) for index, source in claims if index + offset >= 0)


def _select(claims: _Claims, indexes: Iterable[int]) -> _Claims:
    selected = set(indexes)
    return frozenset(claim for claim in claims if claim[0] in selected)


def _get_forwarded_outputs(relation: Project | Aggregate) -> dict[int, int]:
    """Map each output that is a column of the input to the index of that column."""
    if isinstance(relation, Aggregate):
        outputs = () if relation.grouping_sets else relation.keys
    else:
        outputs = relation.expressions
    return {index: item.index for index, item in enumerate(outputs) if item.kind == "column"}


def _derive_pair_facts(join: Join, facts: dict[Relation, _Claims]) -> _Claims:
    """Return the facts of the pairs of rows that satisfy the conditions of `join`."""
    left, right = join.inputs
    return _apply_equalities(facts[left] | _shift(facts[right], len(left.types)), join.conditions)


def _derive_facts(relation: Relation, facts: dict[Relation, _Claims]) -> _Claims:
    match relation:
        case Filter(inputs=[child]):
            return _apply_equalities(facts[child], relation.predicates)
        case Project(inputs=[child]) | Aggregate(inputs=[child]):
            sources = defaultdict(list)
            for child_index, source in facts[child]:
                sources[child_index].append(source)
            outputs = _get_forwarded_outputs(relation).items()
            return frozenset((i, s) for i, child_index in outputs for s in sources[child_index])
        case Join(kind="INNER" | "SEMI"):
            return _select(_derive_pair_facts(relation, facts), range(len(relation.types)))
        case Join(kind="LEFT" | "ANTI" | "MARK" | "SINGLE"):
            return facts[relation.inputs[0]]
        case Extend() | Sort() | Limit() | DistinctOn():
            return facts[relation.inputs[0]]
    return _NO_CLAIMS


def find_required_marks(relations: Sequence[Relation]) -> set[Relation]:
    """Return the MARK joins of which only the rows with a true mark are used: the semi joins."""
    received: dict[Relation, list[set[int]]] = defaultdict(list)
    joins: set[Relation] = set()
    for relation in reversed(relations):
        indexes = set.intersection(*received[relation] or [set()])
        passed: set[int] = set()
        if isinstance(relation, Filter):
            passed = indexes | {p.index for p in relation.predicates if p.kind == "column"}
        elif type(relation) is Project:
            passed = {c for i, c in _get_forwarded_outputs(relation).items() if i in indexes}
        elif isinstance(relation, Join) and relation.kind in ("MARK", "SINGLE"):
            passed = indexes & set(range(len(relation.inputs[0].types)))
            if relation.kind == "MARK" and len(relation.types) - 1 in indexes:
                joins.add(relation)
        if not isinstance(relation, Domain):
            for position, child in enumerate(relation.inputs):
                received[child].append(set() if position else passed)
    return joins


def _restrict_join_inputs(
    join: Join, claims: _Claims, facts: dict[Relation, _Claims], is_mark_required: bool
) -> tuple[_Claims, _Claims]:
    width = len(join.inputs[0].types)
    if join.kind in ("RIGHT", "FULL", "POSITIONAL"):
        return _NO_CLAIMS, _NO_CLAIMS
    if join.kind != "INNER":
        claims = _select(claims, range(width))
    if join.is_asof or not (join.kind in ("INNER", "SEMI") or is_mark_required):
        return _select(claims, range(width)), _NO_CLAIMS
    claims = _apply_equalities(claims | _derive_pair_facts(join, facts), join.conditions)
    return _select(claims, range(width)), _shift(claims, -width)


def _restrict_input(relation: Relation, claims: _Claims, facts: dict[Relation, _Claims]) -> _Claims:
    if isinstance(relation, Filter):
        return _apply_equalities(claims | facts[relation], relation.predicates)
    if isinstance(relation, Project | Aggregate):
        outputs = _get_forwarded_outputs(relation)
        return frozenset((outputs[index], source) for index, source in _select(claims, outputs))
    if isinstance(relation, SetOperation) and relation.keyword == "UNION ALL":
        return claims
    return _select(claims, find_separable_columns(relation) or ())
