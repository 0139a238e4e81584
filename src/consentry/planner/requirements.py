"""What an operator needs of its inputs, so that partitions can evaluate it independently."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Literal

from consentry.planner.expressions import (
    NOT_DISTINCT,
    Expression,
    create_null,
    find_common_partition,
    get_column_indexes,
    has_exact_equality,
    is_comparison,
    iter_subexpressions,
    shift_columns,
    substitute_columns,
    transform_expression,
)
from consentry.planner.lineage import Demand
from consentry.planner.predicates import find_equivalences, is_exact_equality, is_within
from consentry.planner.relations import (
    Aggregate,
    DistinctOn,
    Domain,
    Filter,
    Join,
    Project,
    Relation,
    SetOperation,
    Unnest,
    Window,
)

_LEFT_PRESERVING_KINDS = ("INNER", "LEFT", "SEMI", "ANTI", "MARK", "SINGLE")
_FINE_TIME_UNITS = ("'millisecond'", "'second'", "'minute'", "'hour'", "'day'")


@dataclass(frozen=True)
class Requirement:
    """On a relation's rows. Under hash and split, each row is in exactly one partition."""

    distribution: Literal["hash", "split", "broadcast"]
    keys: tuple[Expression, ...] = ()  # Their hash selects the partition
    is_coarse: bool = False  # The keys are part of a longer key, and may have few values
    # Predicates that a consumer enforces. A row that fails one may be missing or anywhere.
    facts: tuple[Expression, ...] = ()

    def substitute(self, columns: Sequence[Expression]) -> "Requirement":
        return replace(
            self,
            keys=tuple(substitute_columns(key, columns) for key in self.keys),
            facts=tuple(substitute_columns(fact, columns) for fact in self.facts),
        )


BROADCAST = Requirement("broadcast")
SPLIT = Requirement("split")


def list_input_requirements(
    relation: Relation, demand: Demand, requirement: Requirement
) -> list[tuple[Requirement, ...]]:
    """Return alternatives, each with one requirement per input, that imply `requirement`."""
    if requirement == BROADCAST:
        return [(BROADCAST,) * len(relation.inputs)]
    if isinstance(relation, Join):
        return list(_JoinRules(relation, requirement).iter_requirements())
    options = _list_common_requirements(relation, demand, requirement)
    return [(option,) * len(relation.inputs) for option in options]


def _list_common_requirements(
    relation: Relation, demand: Demand, requirement: Requirement
) -> list[Requirement]:
    match relation:
        case Domain():
            options = _require_whole_groups(requirement, relation.columns)
            return [option.substitute(relation.expressions) for option in options]
        case Project():
            return [requirement.substitute(relation.expressions)]
        case Filter():
            facts = (p for p in relation.predicates if p.kind == "column" or is_exact_equality(p))
            return [replace(requirement, facts=(*requirement.facts, *facts))]
        case Aggregate(grouping_sets=()):
            options = _require_whole_groups(requirement, relation.columns[: len(relation.keys)])
            return [option.substitute(relation.keys) for option in options]
        case SetOperation(keyword="UNION ALL"):
            return [requirement]
        case SetOperation():
            return _require_whole_groups(requirement, relation.columns)
        case DistinctOn():
            return _require_whole_groups(requirement, relation.keys)
        case Window() | Unnest():
            width = len(relation.inputs[0].types)
            calls = [e for i, e in enumerate(relation.expressions, width) if i in demand]
            if isinstance(relation, Window) and calls:
                return _require_whole_groups(requirement, find_common_partition(calls))
            if all(is_within(key, range(width)) for key in requirement.keys):
                facts = (fact for fact in requirement.facts if is_within(fact, range(width)))
                return [replace(requirement, facts=tuple(facts))]
    return []


def _require_whole_groups(
    requirement: Requirement, group_keys: Sequence[Expression]
) -> list[Requirement]:
    """Return the forms of `requirement` that keep rows with equal `group_keys` together."""
    usable_keys = [k for k in group_keys if has_exact_equality(k.type) and get_column_indexes(k)]
    if not requirement.keys:
        return list(_iter_hash_requirements(usable_keys))
    constants = {key: create_null(key.type) for key in usable_keys}
    if get_column_indexes(*(transform_expression(k, constants.get) for k in requirement.keys)):
        return []
    return [replace(requirement, facts=())]


def _iter_hash_requirements(keys: Sequence[Expression]) -> Iterator[Requirement]:
    """Yield the whole key, and each part that other operators or a self-join might share."""
    keys = [key for key in dict.fromkeys(keys) if key.type != "BOOLEAN"]
    if keys:
        yield Requirement("hash", tuple(keys))
    if len(keys) > 1:
        yield from (Requirement("hash", (key,), is_coarse=not _is_fine_time(key)) for key in keys)


def _is_fine_time(key: Expression) -> bool:
    """Return whether `key` is a time that probably has many values of similar frequency."""
    return key.type.startswith(("TIMESTAMP", "DATE")) and all(
        item.name == "date_trunc" and item.children[0].name.lower() in _FINE_TIME_UNITS
        for item in iter_subexpressions(key)
        if item.kind == "function"
    )


class _JoinRules:
    """Expressions read the left columns followed by the right columns, as join conditions do."""

    def __init__(self, join: Join, requirement: Requirement) -> None:
        self._join, self._requirement = join, requirement
        width = len(join.inputs[0].types)
        self._sides = range(width), range(width, width + len(join.inputs[1].types))
        self._is_inner = join.kind == "INNER" and not join.is_asof
        conditions = join.conditions
        if join.kind == "MARK" and join.columns[-1] not in requirement.facts:
            # Under NOT IN, a right row with a NULL key affects left rows that it does not match.
            conditions = tuple(c for c in conditions if is_comparison(c, [NOT_DISTINCT]))
        # Each class holds expressions that are equal in every pair of rows that matters.
        self._classes = find_equivalences(conditions + requirement.facts * self._is_inner)

    def iter_requirements(self) -> Iterator[tuple[Requirement, Requirement]]:
        join, requirement = self._join, self._requirement
        # A row of such a side is in the output only with its own values, whatever it matches.
        is_preserved = (
            join.kind in _LEFT_PRESERVING_KINDS,
            join.kind in ("INNER", "RIGHT") and not join.is_asof,
        )
        is_key_known = False
        for side_index, columns in enumerate(self._sides):
            if is_preserved[side_index] and (
                self._is_inner or all(is_within(key, columns) for key in requirement.keys)
            ):
                is_key_known = True
                if own := self._restrict(requirement, side_index):
                    yield (BROADCAST, own) if side_index else (own, BROADCAST)
        options: Iterable[Requirement] = [requirement] * is_key_known
        if not requirement.keys:
            options = _iter_hash_requirements(self._list_join_keys())
        for option in options:
            left, right = (self._restrict(option, side_index) for side_index in (0, 1))
            if left and right and join.kind != "POSITIONAL":
                yield left, right

    def _list_join_keys(self) -> list[Expression]:
        left, right = self._sides
        return [
            next(member for member in members if is_within(member, left))
            for members in self._classes.values()
            if all(any(is_within(member, side) for member in members) for side in (left, right))
        ]

    def _restrict(self, requirement: Requirement, side_index: int) -> Requirement | None:
        """Return `requirement` in terms of one input, or None if that input lacks a key."""
        columns = self._sides[side_index]

        def find_member(expression: Expression) -> Expression | None:
            members = (expression, *self._classes.get(expression, ()))
            return next((member for member in members if is_within(member, columns)), None)

        keys = [transform_expression(key, find_member) for key in requirement.keys]
        if not all(is_within(key, columns) for key in keys):
            return None
        facts = []
        if self._is_inner or (side_index == 0 and self._join.kind in _LEFT_PRESERVING_KINDS):
            facts = [fact for fact in self._requirement.facts if is_within(fact, columns)]
        if self._is_inner:
            facts += (
                Expression("function", "BOOLEAN", NOT_DISTINCT, pair)
                for members in self._classes.values()
                for pair in pairwise(member for member in members if is_within(member, columns))
            )
        return replace(
            requirement,
            keys=tuple(shift_columns(key, -columns.start) for key in keys),
            facts=tuple(shift_columns(fact, -columns.start) for fact in dict.fromkeys(facts)),
        )
